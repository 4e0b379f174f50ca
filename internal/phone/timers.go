package phone

import "baton/internal/mono"

// timerBatch bounds the timers that one Flush runs, so that voice never waits long behind them.
const timerBatch = 1024

type timer struct {
	at    mono.Time
	phone Index
}

// timers is a binary heap. container/heap would allocate for every entry.
type timers []timer

func (h timers) next() mono.Time {
	if len(h) == 0 {
		return mono.Never
	}
	return h[0].at
}

func (h *timers) push(t timer) {
	*h = append(*h, t)
	s, i := *h, len(*h)-1
	for ; i > 0 && s[(i-1)/2].at > t.at; i = (i - 1) / 2 {
		s[i] = s[(i-1)/2]
	}
	s[i] = t
}

func (h *timers) pop() timer {
	s, n := *h, len(*h)-1
	first, last, i := s[0], s[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && s[child+1].at < s[child].at {
			child++
		}
		if s[child].at >= last.at {
			break
		}
		s[i], i = s[child], child
	}
	s[i], *h = last, s[:n]
	return first
}
