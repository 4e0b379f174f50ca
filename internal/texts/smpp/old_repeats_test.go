package smpp

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/model/level"
	modelsession "baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/texts/smsc"
	"baton/internal/texts/text"
)

// centre is an API with a real SMS centre behind it, whose one application texts itself. It is at level 5, where it joins segments.
type centre struct {
	API
	smsc.Home
	mu    sync.Mutex
	state *smsc.State
	level level.Level
	// textOf has, for each id, what sending was when it was given.
	textOf    map[uint64]int
	sending   int
	reference uint16 // of the next segments
}

func (c *centre) Level() level.Level                                              { return c.level }
func (*centre) Full() bool                                                        { return false }
func (*centre) Append(modelsession.ShardID, *modelsession.Usage)                  {}
func (*centre) HomeOfSender(text.Party, modelsession.CoreID) modelsession.ShardID { return 1 }
func (*centre) HolderOf(modelsession.MSISDN) (text.Party, bool)                   { return 0, false }
func (*centre) HoldsNumber(admin.Ballot, modelsession.MSISDN) bool                { return true }
func (*centre) Minutes() uint64                                                   { return 0 }

func newCentre(t *testing.T) *centre {
	c := &centre{level: level.V5, textOf: map[uint64]int{}}
	c.state = smsc.New(1, c, c, nil)
	if _, err := c.state.Write(&admin.GrantApplication{Application: admin.Application{Name: "shore", Numbers: []string{"1"}}}); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *centre) SendTexts(_ context.Context, application string, texts []model.Text) ([]string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	request := admin.SendTexts{Application: application}
	for _, t := range texts {
		part := t.Segment.Part(t.Text)
		part.To = "1"
		request.Parts = append(request.Parts, admin.OutsidePart{Part: part, LongReference: t.Segment.LongReference})
		request.Vias = append(request.Vias, text.Via{Connection: t.Segment.Connection, Breaks: t.Segment.Breaks})
	}
	saved, err := c.state.Write(&request)
	if err == nil {
		c.textOf[saved.(*admin.TextsSaved).First] = c.sending
	}
	return make([]string, len(texts)), err
}

// pause lets ten seconds pass.
func (c *centre) pause() {
	for range 5 {
		c.state.Apply(&text.Elapsed{})
	}
	c.state.Apply(&text.Expire{Party: text.ApplicationParty(1)})
}

func (c *centre) delivered() (bodies []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pause()
	return c.inbox()
}

func (c *centre) inbox() (bodies []string) {
	box, _ := c.state.Mailbox(&admin.ReadMailbox{Application: "shore", Limit: admin.MaxTexts})
	for _, letter := range box.Letters {
		if !letter.IsReport() {
			bodies = append(bodies, letter.Body)
		}
	}
	return bodies
}

// judge demands that only texts which were sent are delivered, first in their order, and that the others are reported. It returns how many those are.
func (c *centre) judge(sent []string) (failed int, wrong error) {
	got, isReported := c.delivered(), map[int]bool{}
	box, _ := c.state.Mailbox(&admin.ReadMailbox{Application: "shore", Limit: admin.MaxTexts})
	for _, letter := range box.Letters {
		for id := range slices.Chunk([]byte(letter.Label), 8) {
			if letter.Outcome == text.Incomplete {
				isReported[c.textOf[binary.BigEndian.Uint64(id)]] = true
			}
		}
	}
	last, isRight := -1, !slices.ContainsFunc(got, func(body string) bool { return !slices.Contains(sent, body) })
	for n, body := range sent {
		place := slices.Index(got, body) // a whole text that is sent again is delivered again
		isRight = isRight && (place > last || place < 0 && isReported[n])
		last = max(last, place)
		if place < 0 {
			failed++
		}
	}
	if !isRight {
		wrong = fmt.Errorf("%s are sent, %s delivered and %v reported", sent, got, isReported)
	}
	return failed, wrong
}

// Bugs 1116 and 1117. "xA1" is the first of two segments, over connection x, and "x" alone breaks that connection.
// Segments with a plus between them are sent without a wait for answers, "." is an unbind, "!" restarts the server, and "~" is a pause.
func TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat(t *testing.T) {
	for script, want := range map[string]string{
		"xA1 yA2 yA2 xB1 yC2 xC1":         "A1A2 B1A2 C1C2",
		"xA1 yA2 xA2 yB1 yC2 xC1":         "A1A2( B1A2 C1C2)?", // y may have broken unseen, and B1 C2 be a text
		"xA1 xA2 xA2 xB1 xC2 xC1":         "A1A2 B1A2 C1C2",
		"xA1 xA2 x zA2 zA1 zB2 zC1 zC2":   "A1A2 A1B2 C1C2",
		"xA1 xA2 x vA1 vA2 v zA1 zA2":     "A1A2 A1A2 A1A2",
		"xA1 xA2 yA2 yB1 yB2":             "A1A2 B1B2", // x has broken unseen
		"xA1 xA2 zA2 zB1 zB2":             "A1A2 B1B2", // the server has not noticed the break
		"xA1+A2+B1 x zA2 zB1 zB2 zC1 zC2": "A1A2 B1B2 C1C2",
		"xA1 xA2 xB1 x zA2 zB1 zB2":       "A1A2 B1B2",         // bug 1222
		"xA1 xA2 xB1 ! zA2 zB1 zB2":       "A1A2 B1B2",         // bug 1231
		"xA1 xA2 xB1 ! zA2 zC1 zA2":       "A1A2( B1A2)? C1A2", // B may have been abandoned
		"xA1 xA2+. zA2 zB1 zB2":           "A1A2 B1B2",         // bug 1340
		"xA1 xA2 x. zA2 zB1 zB2":          "A1A2 B1B2",
		"xA2 xA1 x. zA2 zB1 zC2 zC1":      "A1A2( B1A2 C1C2)?",
		"xA1 xA2 xB1 x zA2 zC1 zC2":       "A1A2( B1A2)? C1C2",
		"xA2 xA1 x zA1 zB2 zB1 zC2 zC1":   "A1A2( B1B2 C1C2)?",
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if got := play(t, script); !regexp.MustCompile("^" + want + "$").MatchString(got) {
					t.Errorf("%s are delivered", got)
				}
			})
		})
	}
}

// distant is an API that takes a millisecond.
type distant struct{ API }

func (d distant) SendTexts(ctx context.Context, application string, texts []model.Text) ([]string, error) {
	time.Sleep(time.Millisecond)
	return d.API.SendTexts(ctx, application, texts)
}

// segmentOf is given a body that ends in its number.
func segmentOf(body string, count byte) pdu {
	m := message{destination: address{text: "1"}, class: classHeader, data: append([]byte{5, 0, 3, 7, count, body[1] - '0'}, body...)}
	return pdu{command: submitSM, body: m.bytes()}
}

func play(t *testing.T, script string) (delivered string) {
	c := newCentre(t)
	bind, count := pipes(t, distant{c}), map[bool]byte{false: 2, true: 3}[strings.Contains(script, "3")]
	over := map[byte]esme{'x': bind(bindTransmitter), 'y': bind(bindTransmitter)}
	for step := range strings.FieldsSeq(script) {
		time.Sleep(time.Millisecond)
		if step == "!" {
			bind = pipes(t, distant{c})
			continue
		}
		if step == "~" {
			c.pause()
			continue
		}
		if over[step[0]].Conn == nil {
			over[step[0]] = bind(bindTransmitter)
		}
		e, bodies := over[step[0]], strings.Split(step[1:], "+")
		if len(step) == 1 {
			_ = e.Close()
			continue
		}
		for _, body := range bodies {
			if body == "." {
				e.send(pdu{command: unbind})
				continue
			}
			e.send(segmentOf(body, count))
		}
		for _, body := range bodies {
			e.expect(map[bool]uint32{false: submitSM, true: unbind}[body == "."]|answerBit, statusOK)
		}
	}
	return strings.Join(c.delivered(), " ")
}

func connectTo(s *Server) *session {
	over := &session{Server: s}
	over.noteBreak()
	return over
}

func (c *centre) submit(t *testing.T, over *session, index, count int, body string) {
	one := model.Text{Text: body, Segment: &model.Segment{Group: c.reference, Number: uint8(index + 1), Count: uint8(count)}}
	over.mark(one.Segment, time.Now())
	if _, err := c.SendTexts(t.Context(), "shore", []model.Text{one}); err != nil {
		t.Fatal(err)
	}
}

// sender is a client that sends all its texts under one reference, one after another.
type sender struct {
	connections int
	shuffles    bool // each text's segments
	alike       bool // half its segments are like the last text's
	breaks      bool // its connections may break, and it then repeats the last segments of its text
	restarts    bool // the server does, at half the breaks
	pauses      bool // between texts
	rebinds     bool // for each text
}

// play returns the texts that it has sent.
func (s sender) play(t *testing.T, c *centre, random *rand.Rand) (sent []string) {
	server, count := &Server{}, 2+random.IntN(3)
	over := make([]*session, s.connections)
	connect := func(i int) { over[i] = connectTo(server) }
	submit := func(i, index int, body string) { c.submit(t, over[i], index, count, body) }
	for i := range over {
		connect(i)
	}
	bodies := make([]string, count)
	for n := range 12 {
		c.sending = n
		order, unique := random.Perm(count), random.IntN(count)
		if !s.shuffles {
			slices.Sort(order)
		}
		for place, index := range order {
			if n == 0 || index == unique || !s.alike || random.IntN(2) == 0 {
				bodies[index] = fmt.Sprintf("%c%d", 'A'+n, index+1)
			}
			submit(random.IntN(len(over)), index, bodies[index])
			for s.breaks && random.IntN(6) == 0 {
				if s.restarts && random.IntN(2) == 0 {
					server.breaks.Add(1 << 20)
				}
				for i := range over {
					connect(i)
				}
				for _, again := range order[random.IntN(place+1) : place+1] {
					submit(random.IntN(len(over)), again, bodies[again])
				}
			}
		}
		sent = append(sent, strings.Join(bodies, ""))
		if s.rebinds {
			connect(0)
		}
		if s.pauses {
			c.pause()
		}
	}
	return sent
}

// isUnambiguous reports whether no other sender can hand in the same segments and mean other texts.
func (s sender) isUnambiguous() bool {
	if s.breaks {
		return s.pauses && !s.shuffles && !s.alike
	}
	return s.connections == 1 || !s.shuffles || !s.alike
}

var seeds = flag.Uint64("seeds", 200, "how many to play for each random sender")

func (s sender) check(t *testing.T) error {
	for seed := range *seeds {
		c := newCentre(t)
		failed, wrong := c.judge(s.play(t, c, rand.New(rand.NewPCG(seed, 0))))
		if wrong != nil || failed > 0 && s.isUnambiguous() {
			return errors.Join(fmt.Errorf("in seed %d, %d texts are not delivered", seed, failed), wrong)
		}
	}
	return nil
}

// Bugs 870, 1116 and 1117.
func TestSegmentsAreJoinedInRandomOrdersAndWithRepeats(t *testing.T) {
	senders := []sender{{connections: 1, alike: true, rebinds: true}, {connections: 1, alike: true, rebinds: true, pauses: true}}
	for habits := range 64 {
		s := sender{1 + 2*(habits&1), habits&2 != 0, habits&4 != 0, habits&8 != 0, habits&16 != 0, habits&32 != 0, false}
		if s.breaks || !s.restarts {
			senders = append(senders, s)
		}
	}
	for _, s := range senders {
		if err := s.check(t); err != nil {
			t.Errorf("%+v: %v", s, err)
		}
	}
}

// Bug 1472. As Kannel does, the client counts its references up, and after a break sends what was unanswered in any order.
func TestATextWithItsOwnReferenceIsDeliveredAsSoonAsItIsWhole(t *testing.T) {
	const texts = 4
	for seed := range *seeds {
		c, server, random := newCentre(t), &Server{}, rand.New(rand.NewPCG(seed, 0))
		over, count := connectTo(server), 2+random.IntN(3)
		var come [texts]int
		for range 4 * texts * count {
			if random.IntN(4) == 0 {
				over = connectTo(server)
			}
			if random.IntN(8) == 0 {
				c.pause()
			}
			n, index := random.IntN(texts), random.IntN(count)
			c.reference = uint16(n)
			c.submit(t, over, index, count, fmt.Sprint(n))
			come[n] |= 1 << index
			if isWhole := come[n] == 1<<count-1; isWhole != slices.Contains(c.inbox(), strings.Repeat(fmt.Sprint(n), count)) {
				t.Fatalf("in seed %d, text %d has the segments %b, and %s are delivered", seed, n, come[n], c.inbox())
			}
		}
	}
}

// Bug 1232. The client has up to six submit_sm unanswered at each break, and repeats them in order.
func TestAWindowOfTextsFromOneTemplateIsRepeated(t *testing.T) {
	const count, texts = 3, 30
	for common := range count + 1 {
		var bodies, sent []string
		for i := range count * texts {
			bodies = append(bodies, fmt.Sprintf("%d.%d ", map[bool]int{false: 1 + i/count}[i%count == common], i%count))
		}
		for whole := range slices.Chunk(bodies, count) {
			sent = append(sent, strings.Join(whole, ""))
		}
		failed := 0
		for seed := range *seeds {
			c, server, random := newCentre(t), &Server{}, rand.New(rand.NewPCG(seed, 0))
			for answered := 0; answered < len(bodies); {
				over, until := connectTo(server), answered+1+random.IntN(20)
				for i := answered; i < min(until, len(bodies)); i++ {
					c.sending = i / count
					c.submit(t, over, i%count, count, bodies[i])
				}
				answered = max(answered, until-random.IntN(7))
			}
			if _, wrong := c.judge(sent); wrong != nil {
				failed++
				t.Logf("in seed %d, %v", seed, wrong)
			}
		}
		if failed > 0 {
			t.Errorf("with segment %d in common, %d seeds fail", common+1, failed)
		}
	}
}

// Bug 1340.
func TestTextsWithOneMiddleAreJoinedAcrossTwoBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := play(t, "xA1 xM2 xA3 xB1 xM2 xB3 xC1 x vM2 vA3 v zM2 zA3 zB1 zM2 zB3 zC1 zM2 zC3"); got != "A1M2A3 B1M2B3 C1M2C3" {
			t.Errorf("%s are delivered", got)
		}
	})
}

// slow is an API whose second answer takes two seconds.
type slow struct {
	API
	requests int
}

func (s *slow) SendTexts(ctx context.Context, application string, texts []model.Text) ([]string, error) {
	s.requests++
	if s.requests == 2 {
		time.Sleep(2 * time.Second)
	}
	return s.API.SendTexts(ctx, application, texts)
}

func TestASegmentThatIsRepeatedBehindASlowAnswerSplicesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCentre(t)
		e, bodies := pipes(t, &slow{API: c})(bindTransmitter), []string{"A2", "B1", "A2", "B1", "B2"}
		e.send(segmentOf("A1", 2))
		e.expect(submitSM|answerBit, statusOK)
		for _, body := range bodies {
			e.send(segmentOf(body, 2))
			time.Sleep(400 * time.Millisecond)
		}
		for range bodies {
			e.expect(submitSM|answerBit, statusOK)
		}
		if got := c.delivered(); !slices.Equal(got, []string{"A1A2", "B1B2"}) {
			t.Errorf("%s are delivered", got)
		}
	})
}

// isSplicedBehindOthers has a client repeat an ending once its application has sent 10,000 other segments.
func isSplicedBehindOthers(t *testing.T) bool {
	c, server := newCentre(t), &Server{}
	own, other := connectTo(server), connectTo(server)
	c.submit(t, own, 0, 2, "A1")
	c.submit(t, own, 1, 2, "A2")
	for c.reference = 10_000; c.reference > 0; c.reference-- {
		c.submit(t, other, 0, 2, "x")
	}
	own = connectTo(server)
	c.submit(t, own, 1, 2, "A2")
	c.submit(t, own, 0, 2, "B1")
	c.submit(t, own, 1, 2, "B2")
	return !slices.Equal(c.delivered(), []string{"A1A2", "B1B2"})
}

// Bug 1542.
func TestABusyConnectionCrowdsOutNoOthersLastSegments(t *testing.T) {
	if isSplicedBehindOthers(t) {
		t.Error("the repeat is spliced")
	}
}
