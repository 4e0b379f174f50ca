package flow

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A receiver knows that it has heard no voice for a while, but not whether any was sent. The numbers about the silence tell it:
//
//	they follow each other    the sender paused
//	some are missing          frames were lost, or held up by whoever numbers them
//	they leap                 another edge or process has taken over, and they say nothing
//
// Where they leave it open, the call has dropped if its other way went on.

const (
	// FramesInADrop is what a call sends in a silence that is just long enough to drop it.
	FramesInADrop = frame.Number(session.DropsAfter / (20 * time.Millisecond))
	// MostVoiceLost is a minute's frames at 100 a second.
	MostVoiceLost frame.Number = 6000
	// VoiceLeap is how many numbers a successor leaves to its predecessor.
	VoiceLeap frame.Number = 1 << 13
)

// OmitVoice leaves out FramesInADrop numbers. An edge or a gateway numbers frames as it reads them, so it does this after a silence
// that was not its sender's choice.
func (f *Flow) OmitVoice() { f.Last[frame.Voice] += FramesInADrop }

// Leaps reports whether a voice frame's number says nothing of what was sent since the highest that has been taken.
func Leaps(high, next frame.Number) bool { return max(high, next)-min(high, next) > MostVoiceLost }

// LostInSilence reports whether numbers that do not leap show a drop. A few that are missing may be the last of one call, or the
// first of the next.
func LostInSilence(high, next frame.Number, otherWayWentOn bool) bool {
	return next > high+FramesInADrop || next > high+1 && otherWayWentOn
}
