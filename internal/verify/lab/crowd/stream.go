package crowd

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

const (
	// recalled is how many times of hearing a stream keeps. A frame that is heard is
	// at most history.HeardWithin late, so this is more than history.WatchMargin holds.
	recalled = 128
	// seenFrames is how far back a stream can tell a late frame from a second copy: 20 s.
	seenFrames = 1024
	// inFlight is the most frames that a bar or an empty balance may stop before the phone has heard of it: 100 ms.
	inFlight = 5
)

// stream is one direction of a call. It records every time between two frames
// that is long or near a handover, and the longest of the rest.
type stream struct {
	phase    time.Duration
	from, to int32 // phones, or history.Nobody for the far end
	group    int32
	talk     talk

	sending  bool // frames if answered, otherwise a tone
	live     bool // dialled, and not hung up
	answered bool // heard since it was dialled
	watchers uint8

	counts  history.FrameCounts
	highest uint64 // the latest turn of the stream whose packet has arrived
	arrived uint32 // the highest frame that has
	stopped bool   // it was hung up for a bar or an empty balance

	last        mono.Time // when it was last heard, or else dialled
	unsentUntil mono.Time // the end of the turns with no frame, after the newest that was heard
	watchUntil  mono.Time
	longest     time.Duration
	newest      int // the index of the last time of hearing
	delays      delays

	// A frame needs all of the above, and one word each of the next two.
	seen      [seenFrames / 64]uint64
	times     [recalled]mono.Time
	longestAt mono.Time
	written   int    // while watched, the times up to this index are in the log
	barred    uint32 // frames that earlier hang-ups for a bar or an empty balance stopped on their way
}

// event begins a record about the stream. A far end's stream is filed under the phone that speaks.
func (s *stream) event(kind history.Kind, at mono.Time) history.Event {
	if s.to == history.Nobody {
		return history.Event{Kind: kind, At: at, Phone: s.from, Uplink: true}
	}
	return history.Event{Kind: kind, At: at, Phone: s.to}
}

// settle sets apart the last frames of a call that a bar or an empty balance ended. The core
// is bound to refuse those that were still on their way, so they count as tones and not as lost.
func (s *stream) settle() {
	if s.stopped {
		s.barred += min(s.counts.Sent-s.arrived, inFlight)
		s.stopped, s.arrived = false, s.counts.Sent
	}
}

// frames returns what became of the stream's frames.
func (s *stream) frames() history.FrameCounts {
	s.settle()
	counts := s.counts
	counts.Sent -= s.barred
	return counts
}

func (s *stream) dial(now mono.Time) {
	s.settle()
	s.live, s.answered, s.last, s.longest = true, false, now, 0
}

// isFirst reports whether a packet, frame or tone, is the first copy of the one that was due then.
func (s *stream) isFirst(due mono.Time) bool {
	turn := turnOf(due)
	if turn > s.highest+seenFrames {
		s.highest = turn - seenFrames
	}
	for s.highest < turn {
		s.highest++
		s.seen[s.highest%seenFrames/64] &^= 1 << (s.highest % 64)
	}
	word, bit := &s.seen[turn%seenFrames/64], uint64(1)<<(turn%64)
	if s.highest-turn >= seenFrames || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

func (s *stream) watched() bool { return s.watchers > 0 || s.last < s.watchUntil }

// hear notes a sound on a live stream.
func (s *stream) hear(now mono.Time, log *history.Log) {
	if !s.answered {
		e := s.event(history.Answer, now)
		e.Since = s.last
		log.Add(e)
		s.answered, s.last, s.newest, s.written, s.times[0] = true, now, 0, 0, now
		return
	}
	watched, before, gap := s.watched(), s.last, now.Sub(s.last)
	s.newest++
	s.last, s.times[s.newest%recalled] = now, now
	switch {
	case watched && (s.newest-s.written >= recalled/2 || !s.watched()):
		s.flush(log)
	case watched:
	case gap > history.LongSilence:
		s.write(log, before, gap)
	case gap > s.longest:
		s.longest, s.longestAt = gap, before
	}
}

func (s *stream) write(log *history.Log, at mono.Time, gaps ...time.Duration) {
	e := s.event(history.Heard, at)
	e.Gaps = gaps
	log.Add(e)
}

// flush writes the times of hearing that follow the last one written.
func (s *stream) flush(log *history.Log) {
	if s.written == s.newest {
		return
	}
	gaps := make([]time.Duration, 0, s.newest-s.written)
	for i := s.written; i < s.newest; i++ {
		gaps = append(gaps, s.times[(i+1)%recalled].Sub(s.times[i%recalled]))
	}
	s.write(log, s.times[s.written%recalled], gaps...)
	s.written = s.newest
}

// watch starts recording every frame, from history.WatchMargin ago.
func (s *stream) watch(now mono.Time, log *history.Log) {
	if s.live && s.answered && !s.watched() {
		oldest := max(s.written, s.newest-recalled+1)
		for s.written = s.newest; s.written > oldest && s.times[s.written%recalled] > now.Add(-history.WatchMargin); {
			s.written--
		}
		s.flush(log)
	}
	s.watchers++
}

// unwatch lets the recording end history.WatchMargin from now.
func (s *stream) unwatch(now mono.Time) {
	s.watchers--
	s.watchUntil = now.Add(history.WatchMargin)
}

func (s *stream) hangUp(now mono.Time, log *history.Log) {
	s.hearUnsent(now, log)
	if s.answered && s.watched() {
		s.flush(log)
	}
	if s.longest > 0 {
		s.write(log, s.longestAt, s.longest)
	}
	if s.last < now {
		e := s.event(history.Silent, now)
		e.Since = s.last
		log.Add(e)
	}
	s.live, s.answered, s.unsentUntil = false, false, 0
}
