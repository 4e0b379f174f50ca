package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
)

// A UE that sends no voice may be on hold, or have lost its radio. If its call is RTP, the UE's own numbers and reports say which.

// slowestRTPClock is the ticks in a second of narrowband audio (RFC 3551 4.5).
const slowestRTPClock = 8000

// rtpStream is what a phone has seen of its user's RTP.
type rtpStream struct {
	last       session.RTPHeader
	runs       bool      // two frames of that source have followed each other
	reportedAt mono.Time // when it last sent RTCP in a silence, or zero if it has sent a frame since
}

// gapKind is what a stream shows of a time in which none of its frames came.
type gapKind uint8

const (
	gapUnexplained gapKind = iota
	gapPaused              // the user sent none
	gapLost                // it sent enough for a drop
	gapBetweenCalls
)

func (s *rtpStream) take(frame session.Packet) {
	h, possible := frame.RTP()
	s.runs = possible && h.SSRC == s.last.SSRC && (s.runs || h.Sequence == s.last.Sequence+1)
	s.last, s.reportedAt = h, 0
}

// code is for a stream that runs.
func (s *rtpStream) code(c *wire.Codec) {
	wire.Int(c, &s.last.SSRC)
	wire.Int(c, &s.last.Timestamp)
	wire.Int(c, &s.last.Sequence)
	s.runs = true
}

// gapBefore judges the silence from some time until the next frame. Frames that were only held up follow each other too,
// but their timestamps do not span the silence, and no report has overtaken them.
func (s *rtpStream) gapBefore(next session.Packet, from, now mono.Time) gapKind {
	h, possible := next.RTP()
	reported := s.reportedAt != 0 && now.Sub(s.reportedAt) >= suspectAfter
	spanned := time.Duration(h.Timestamp-s.last.Timestamp)*time.Second/slowestRTPClock >= now.Sub(from)-suspectAfter
	switch ahead := int16(h.Sequence - s.last.Sequence); {
	case !s.runs || !possible:
		if reported {
			return gapPaused
		}
	case h.SSRC != s.last.SSRC:
		return gapBetweenCalls
	case ahead > int16(flow.FramesInADrop):
		return gapLost
	case ahead == 1 && (reported || spanned):
		return gapPaused
	}
	return gapUnexplained
}
