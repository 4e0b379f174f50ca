package smpp

import (
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"baton/internal/operator/api/model"
	"baton/internal/texts/text"
)

// SMPP cannot mark a repeat, and two long texts under one reference may have a segment in common. But a client repeats only a submit_sm
// whose answer it has not had. Only the server can know which those may be, so it tells the home, which joins the segments.

const (
	// So many references are remembered, each with so many of its last segments.
	maxReferences = 1 << 14
	maxSegments   = 2 * text.MaxSegments
	// clientPatience is less than any client waits for an answer.
	clientPatience = time.Second
	// readLag is how far behind its connection a client may be in reading answers, while it still writes.
	readLag = 5 * time.Second
	// closeLag is how long a connection's end may take to show, after its client has turned to another.
	closeLag = 50 * time.Millisecond
)

// connection is what is remembered of a session. history's lock guards all but its first two fields.
type connection struct {
	openedAt time.Time
	ended    <-chan struct{}

	heardAt    time.Time
	unbound    bool      // its client has, after the last segment's answer
	unanswered int       // segments
	decidedAt  time.Time // when the last one's answer was ready
	pipelines  bool      // its client has sent a segment before the last one's answer
}

func (c *connection) hasEnded() bool {
	select {
	case <-c.ended:
		return true
	default:
		return false
	}
}

// reference is what the segments of one text share.
type reference struct {
	from, to string
	group    uint16
	count    uint8
}

// segment is one that a client has submitted.
type segment struct {
	reference
	number             uint8
	digest             uint32
	over               *connection
	cameAt, answeredAt time.Time
	isLikelyRepeat     bool
	text               uint32   // which of its reference's texts it is of
	latest             progress // of its reference, once it had come

	afterRepeats bool // its connection has carried nothing under its reference but likely repeats of later segments, in order
	inSequence   bool // its connection has just carried all before it in order
}

// follow notes what a segment's connection has carried before it.
func (s *segment) follow(earlier []*segment) {
	var last *segment
	for _, had := range earlier {
		if had.over == s.over {
			last = had
		}
	}
	s.inSequence = s.number == 1 || last != nil && last.inSequence && s.number == last.number+1
	s.afterRepeats = last == nil || last.afterRepeats && last.number > 1 && last.isLikelyRepeat && s.number == last.number%s.count+1
}

// progress is the latest text under a reference, and which of its segments have come, repeats apart.
type progress struct {
	text, numbers uint32
	outOfOrder    bool // that text
	// This process may have begun in the middle of a text. Until a segment has failed to follow the last, a first one begins each later text.
	last      uint8
	hasJumped bool
}

func (p *progress) add(s *segment) {
	bit := uint32(1) << (s.number - 1)
	p.hasJumped = p.hasJumped || p.last != 0 && s.number != p.last%s.count+1
	if p.numbers&bit != 0 || s.number == 1 && !p.hasJumped && p.text > 0 {
		p.text, p.numbers, p.outOfOrder = p.text+1, 0, false
	}
	p.outOfOrder = p.outOfOrder || p.numbers != bit-1
	p.numbers |= bit
	p.last = s.number
}

// isAligned is false while texts that look out of order may be the ends and beginnings of some in order.
func (p *progress) isAligned() bool { return p.hasJumped || !p.outOfOrder }

// segmentOf returns nil for a whole text.
func segmentOf(t *model.Text, over *connection, cameAt time.Time) *segment {
	g := t.Segment
	if g == nil {
		return nil
	}
	digest := crc32.ChecksumIEEE(append([]byte(t.Text), g.UTF16...))
	return &segment{reference: reference{t.From, t.To, g.Group, g.Count}, number: g.Number, digest: digest, over: over, cameAt: cameAt}
}

// mayLackAnswer reports whether a client may have had no answer to a segment when it sent the same again.
func (s *segment) mayLackAnswer(again *segment) bool {
	answeredAt := s.answeredAt
	if answeredAt.IsZero() {
		answeredAt = again.cameAt
	}
	switch {
	case min(answeredAt.Sub(s.cameAt), again.cameAt.Sub(s.cameAt)) >= clientPatience:
		return true
	case s.over == again.over || s.over.heardAt.Sub(answeredAt) >= readLag:
		return false
	}
	return s.over.hasEnded() || s.over.heardAt.Before(again.over.openedAt) // a connection that the network has lost stays open here
}

// history has the last segments under each reference that have not been refused, oldest first.
type history struct {
	mu       sync.Mutex
	segments *simplelru.LRU[reference, []*segment]
}

func newHistory() *history {
	segments, _ := simplelru.NewLRU[reference, []*segment](maxReferences, nil) // it fails only for a size of zero
	return &history{segments: segments}
}

// heard notes a client's PDU.
func (h *history) heard(c *connection, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.heardAt = now
}

func (h *history) unbound(c *connection, cameAt time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c.unbound = cameAt.After(c.decidedAt)
}

// sinceLike returns a reference's segments from the last that is like s on, or nil.
func (h *history) sinceLike(s *segment) []*segment {
	earlier, _ := h.segments.Peek(s.reference)
	for i, had := range slices.Backward(earlier) {
		if had.number == s.number && had.digest == s.digest {
			return earlier[i:]
		}
	}
	return nil
}

// hingesOnAnother reports whether a segment would be judged otherwise if another connection turned out to have ended.
func (h *history) hingesOnAnother(s *segment) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := h.sinceLike(s)
	return since != nil && since[0].over != s.over && !since[0].over.hasEnded()
}

// add judges a segment, and remembers it.
func (h *history) add(s *segment) text.Repeat {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.over.pipelines = s.over.pipelines || s.over.unanswered > 0 || s.cameAt.Before(s.over.decidedAt)
	s.over.unanswered++
	earlier, _ := h.segments.Peek(s.reference)
	since := h.sinceLike(s)
	if len(earlier) > 0 {
		s.latest = earlier[len(earlier)-1].latest
	}
	s.follow(earlier)
	s.isLikelyRepeat = isLikelyRepeat(s, since)
	if s.isLikelyRepeat && since != nil && (!s.inSequence || s.latest.outOfOrder) {
		s.text = since[0].text
	} else {
		s.latest.add(s)
		s.text = s.latest.text
	}
	h.segments.Add(s.reference, append(earlier[max(len(earlier)+1-maxSegments, 0):], s))
	if s.isLikelyRepeat && since != nil && since[0].over.unbound { // it could have read the answer, though it need not have
		return text.UnknownRepeat
	}
	return s.mark(since != nil)
}

// isLikelyRepeat goes by a habit of clients that wait for each answer: they repeat nothing of a text once they have sent a later one's segment since the break.
func isLikelyRepeat(s *segment, since []*segment) bool {
	if since == nil { // its beginning may have gone to an earlier process, whose connections have all broken
		return s.number > 1 && s.latest.text == 0 && s.latest.numbers%2 == 0
	}
	original := since[0]
	hasMovedOn := !original.over.pipelines && s.latest.isAligned() && slices.ContainsFunc(since, func(had *segment) bool {
		return had.text > original.text && (had.over.openedAt.After(original.cameAt) || had.cameAt.After(s.over.openedAt))
	})
	return !hasMovedOn && original.mayLackAnswer(s)
}

// mark goes by another: a client repeats all that followed an unanswered submit_sm. So a text in order that it begins again comes whole, and is delivered again.
func (s *segment) mark(hasOriginal bool) text.Repeat {
	switch {
	case s.number == 1 && s.afterRepeats && (s.isLikelyRepeat || !hasOriginal):
		return text.FirstAfterRepeats
	case s.isLikelyRepeat && !s.inSequence:
		return text.LikelyRepeat
	case s.isLikelyRepeat || !hasOriginal:
		return text.NoRepeatIfInOrder
	}
	return text.NoRepeat
}

// decided precedes a segment's answer. One that is refused is forgotten, since its client must send it again.
func (h *history) decided(s *segment, saved bool, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.over.unanswered--
	s.over.decidedAt = now
	if all, _ := h.segments.Peek(s.reference); !saved {
		h.segments.Add(s.reference, slices.DeleteFunc(all, func(had *segment) bool { return had == s }))
	}
}

// answered follows it.
func (h *history) answered(s *segment, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s.answeredAt = now
}
