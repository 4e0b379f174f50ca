package crowd

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/history"
)

const (
	// A spurt of talk is spurtTurns frames. Between spurts a codec sends one small frame in every pauseEvery turns.
	spurtTurns = uint64(time.Second / history.FrameSpacing)
	pauseEvery = 8
	pauseBytes = headerBytes + noteBytes
)

// talk says when one direction of a call speaks. It depends on the turn alone, so the listener knows what was never sent. The zero talk never pauses.
type talk struct {
	cycle uint32 // the turns that hold one spurt
	seed  uint32
}

// newTalk returns one that speaks for a share of the time, or always if that is not given.
func newTalk(share float64, seed uint32) talk {
	if share == 0 || share >= 1 {
		return talk{}
	}
	return talk{uint32(float64(spurtTurns)/share + 0.5), seed}
}

func turnOf(due mono.Time) uint64 { return uint64(time.Duration(due) / history.FrameSpacing) }

// bytesAt returns the size of a turn's frame, or zero if it has none.
func (t talk) bytesAt(turn uint64) int {
	if t.cycle == 0 {
		return voiceBytes
	}
	turn += uint64(t.seed)
	cycle := uint64(t.cycle)
	const golden = 0x9e3779b97f4a7c15
	begins := turn / cycle * golden >> 32 % (cycle - spurtTurns + 1)
	switch at := turn % cycle; {
	case at >= begins && at < begins+spurtTurns:
		return voiceBytes
	case turn%pauseEvery == 0:
		return pauseBytes
	}
	return 0
}

// unsentAfter returns how many turns in a row have no frame, after one.
func (t talk) unsentAfter(turn uint64) (turns uint8) {
	for t.bytesAt(turn+uint64(turns)+1) == 0 {
		turns++
	}
	return turns
}

// hearFrame notes the first copy of a turn's frame. One that has been overtaken says nothing of the turns after the newest.
func (s *stream) hearFrame(now mono.Time, turn uint64, log *history.Log) {
	s.hearUnsent(now, log)
	s.hear(now, log)
	if turn == s.highest {
		s.unsentUntil = now.Add(time.Duration(s.talk.unsentAfter(turn)) * history.FrameSpacing)
	}
}

// hearUnsent counts the turns that had no frame, after the newest that was heard, as heard on time up to now.
// A silence is thus how late the next frame that was sent came, and one spacing.
// One that drops the call counts whole, from the last frame that really came.
func (s *stream) hearUnsent(now mono.Time, log *history.Log) {
	if now.Sub(s.last) > history.DropSilence {
		return
	}
	for s.last < s.unsentUntil {
		at := min(s.last.Add(history.FrameSpacing), s.unsentUntil)
		if at > now {
			return
		}
		s.hear(at, log)
	}
}
