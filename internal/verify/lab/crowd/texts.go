package crowd

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/phone"
	"baton/internal/texts/text"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// textingBeam is a Beam whose phones send texts.
type textingBeam interface {
	SendText(now mono.Time, p phone.Index, to text.Address, body, label string, terms text.Terms) error
}

// letterBeam is one from which letters must be fetched.
type letterBeam interface {
	Letters(p phone.Index) []text.Letter
	Keep(now mono.Time, p phone.Index, number uint64)
}

// bodies are what texts say after their serial numbers. One text in ten has the second, and one in twenty the third.
var bodies = [...]string{" All well, back in port by Friday", " 海上は晴れ、金曜に帰港します 🌊", strings.Repeat(" Штормовое предупреждение.", 10)}

// texting follows each of a crowd's texts from its sender to its receiver.
type texting struct {
	history.Texts
	random  *rand.Rand
	every   time.Duration
	nextAt  mono.Time
	numbers []text.Address // by phone
	barred  []bool         // likewise
	texts   []sentText     // by serial number
	latest  map[[2]int32]int
	open    int     // texts and reports that are still to come
	arrived []int32 // the phones that have letters
}

type sentText struct {
	at                           mono.Time
	receiverDoubts, senderDoubts uint64 // when the text came, and its report: see Letter
	from, to                     int32
	body                         uint8
	outcome                      text.Outcome

	wantsReport, saved, delivered bool
}

func newTexting(plan *scenario.Plan, crowd int, phones []scenario.Phone) *texting {
	x := &texting{
		random: rand.New(rand.NewPCG(plan.Seed, ^uint64(crowd))), latest: map[[2]int32]int{}, barred: make([]bool, len(phones)),
		every: time.Duration(float64(time.Second) * float64(plan.Phones) / float64(plan.TextsPerS) / float64(len(phones))),
	}
	for i := range phones {
		x.numbers = append(x.numbers, text.Address(scenario.NumberOf(phones[i].IMSI).String()))
	}
	return x
}

func (t *sentText) say(serial int) string { return strconv.Itoa(serial) + bodies[t.body] }

func (t *sentText) isOpen() bool { return t.outcome == 0 && (!t.delivered || t.wantsReport) }

// sendTexts returns when more are due. A phone sends one to three in a row, mostly to one friend, so that their order is put to the test.
// A fifth go to the busiest hundredth of the phones.
func (c *Crowd) sendTexts(until mono.Time) mono.Time {
	x, now := c.texts, c.clock()
	if x == nil || c.start == mono.Never {
		return mono.Never
	}
	x.nextAt = max(x.nextAt, c.start)
	for n, phones := 0, int32(len(x.numbers)); n < burst && x.nextAt < until; n++ {
		from := x.random.Int32N(phones)
		to := (from + phones/2 + 1) % phones
		if x.random.IntN(5) == 0 {
			to = x.random.Int32N(max(phones/100, 1)) * 100 % phones
		}
		for range 1 + x.random.IntN(3) {
			x.nextAt = x.nextAt.Add(x.every)
			if c.handsets[from].active() && !c.handsets[to].silent {
				c.sendText(now, from, to)
			}
		}
	}
	if x.nextAt >= c.end {
		return mono.Never
	}
	return x.nextAt
}

func (c *Crowd) sendText(now mono.Time, from, to int32) {
	x := c.texts
	t := sentText{at: now, from: from, to: to, wantsReport: x.random.IntN(10) == 0, body: [20]uint8{1, 1, 2}[x.random.IntN(20)]}
	beam, at, i := c.reach(now, from)
	serial := len(x.texts)
	if beam.(textingBeam).SendText(at, i, x.numbers[to], t.say(serial), strconv.Itoa(serial), text.Terms{WantsReport: t.wantsReport}) == nil {
		x.texts = append(x.texts, t)
		x.open++
	}
}

// note follows a phone's bar, behind which its letters wait.
func (x *texting) note(p phone.Index, e *phone.Event) {
	if x != nil && (e.Kind == phone.Attached || e.Kind == phone.Arrived || e.Kind == phone.Told) {
		x.barred[p] = e.Barred
	}
}

func (x *texting) find(serial string) (int, *sentText) {
	n, err := strconv.Atoi(serial)
	if err != nil || n < 0 || n >= len(x.texts) {
		return 0, nil
	}
	return n, &x.texts[n]
}

func (x *texting) fail(count *uint64, format string, args ...any) {
	const maxExamples = 5
	*count++
	if len(x.Examples) < maxExamples {
		x.Examples = append(x.Examples, fmt.Sprintf(format, args...))
	}
}

// Saved implements phone.TextObserver.
func (c *Crowd) Saved(_ mono.Time, _ phone.Index, label string) {
	_, t := c.texts.find(label)
	t.saved = true
	c.texts.Saving.Add(c.clock().Sub(t.at))
}

// Refused implements phone.TextObserver. The phone goes on trying.
func (*Crowd) Refused(mono.Time, phone.Index, string) {}

// Arrived implements phone.TextObserver.
func (c *Crowd) Arrived(_ mono.Time, p phone.Index) {
	c.texts.arrived = append(c.texts.arrived, int32(p))
}

func (l *loner) Saved(now mono.Time, _ phone.Index, label string) { l.crowd.Saved(now, l.index, label) }
func (*loner) Refused(mono.Time, phone.Index, string)             {}
func (l *loner) Arrived(now mono.Time, _ phone.Index)             { l.crowd.Arrived(now, l.index) }

func (c *Crowd) readLetters(now mono.Time) {
	if c.texts == nil {
		return
	}
	for _, p := range c.texts.arrived {
		beam, at, i := c.reach(now, p)
		letters := beam.(letterBeam).Letters(i)
		for n := range letters {
			c.Letter(phone.Index(p), &letters[n], 0)
		}
		if len(letters) > 0 {
			beam.(letterBeam).Keep(at, i, letters[len(letters)-1].Number)
		}
	}
	c.texts.arrived = c.texts.arrived[:0]
}

// Letter implements ran.Observer. A phone may be given a letter again only if its doubts have changed, which a native phone's never do.
func (c *Crowd) Letter(p phone.Index, l *text.Letter, doubts uint64) {
	x := c.texts
	name, _, _ := strings.Cut(l.Body+l.Label, " ")
	serial, t := x.find(name)
	if t == nil {
		x.fail(&x.Wrong, "%s is given %+v, which nobody sent", x.numbers[p], *l)
		return
	}
	wasOpen := t.isOpen()
	switch pair := [2]int32{t.from, t.to}; {
	case l.IsReport() && (t.from != int32(p) || l.Outcome != text.Expired && t.delivered != (l.Outcome == text.Delivered)),
		!l.IsReport() && (t.to != int32(p) || l.From != x.numbers[t.from] || l.Body != t.say(serial)):
		x.fail(&x.Wrong, "%s is given %+v for %s", x.numbers[p], *l, c.describe(serial))
	case l.IsReport() && t.outcome == 0:
		t.outcome, t.senderDoubts = l.Outcome, doubts
	case l.IsReport() && doubts != t.senderDoubts, !l.IsReport() && t.delivered && doubts != t.receiverDoubts:
		x.Repeated++
	case l.IsReport() || t.delivered:
		x.fail(&x.Doubled, "%s is given a letter twice for %s", x.numbers[p], c.describe(serial))
	default:
		t.delivered, t.receiverDoubts = true, doubts
		x.Delivery.Add(c.clock().Sub(t.at))
		if x.latest[pair] > serial {
			x.fail(&x.OutOfOrder, "%s comes after text %d", c.describe(serial), x.latest[pair])
		}
		x.latest[pair] = max(x.latest[pair], serial)
	}
	if wasOpen && !t.isOpen() {
		x.open--
	}
}

func (c *Crowd) describe(serial int) string {
	x, t := c.texts, &c.texts.texts[serial]
	return fmt.Sprintf("text %d, sent at %.3f s from %s to %s", serial, t.at.Sub(c.start).Seconds(), x.numbers[t.from], x.numbers[t.to])
}

// sumUpTexts returns nil if the scenario has none.
func (c *Crowd) sumUpTexts() *history.Texts {
	x := c.texts
	if x == nil {
		return nil
	}
	x.Sent, x.LeastSMS, x.MostSMS = uint64(len(x.texts)), make([]uint32, len(x.numbers)), make([]uint32, len(x.numbers))
	served := func(p int32) bool { return c.handsets[p].active() && !x.barred[p] }
	for serial := range x.texts {
		t := &x.texts[serial]
		sms := uint32(text.Segments(t.say(serial)))
		x.MostSMS[t.from] += sms
		if t.saved {
			x.Acknowledged++
		}
		switch {
		case t.delivered:
			x.Delivered++
			x.LeastSMS[t.from] += sms
			if t.isOpen() && served(t.from) {
				x.fail(&x.Lost, "%s is delivered, and not reported", c.describe(serial))
			}
		case t.outcome != 0:
			x.Failed++
		case !t.saved:
		case !served(t.to):
			x.Waiting++
		default:
			x.fail(&x.Lost, "%s was acknowledged, and is neither delivered nor reported", c.describe(serial))
		}
	}
	return &x.Texts
}
