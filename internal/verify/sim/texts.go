package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

const (
	textPromise = "texts_once_in_order"

	application = "shore"
	// The application has a short code, and every number that begins with its prefix.
	shortCode     text.Address = "7000"
	outsideNumber text.Address = "4479460000"
	nobodysNumber text.Address = "19990000"
)

// RunTexting is Run in a world whose phones and application send each other texts.
func RunTexting(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace).withTexts()}).result()
}

// RunTextingUEs is RunTexting with whole edges, and mostly standard UEs.
func RunTextingUEs(seed uint64, trace io.Writer) Result {
	return (&chaos{world: newWorld(seed, trace).withTexts(), standard: true, whole: true}).result()
}

// texting is the record of a world's texts. The application is the nil subscriber, and the nil handset.
type texting struct {
	texts       []*sentText
	latest      map[conversation]int    // the last text received
	latestOfSIM map[simConversation]int // likewise, from any phone with the SIM
	deleted     map[*subscriber]bool    // ever
	highest     map[*subscriber]uint64
	billed      map[billedTo]int    // SMS
	submitted   map[*subscriber]int // likewise, by standard UEs
	lastUE      map[*subscriber]*nrUE

	byLabel       map[string]*sentText // the application's
	sending       bool                 // it awaits an answer, since only then are its texts in order
	inboxCursor   uint64
	earlyReports  []text.Letter // that it has read before the answer that gives their labels
	outsideIsDeaf bool
	tellsProgress bool // phones speak of each delivery as an edge does of a long text
}

type conversation struct {
	from *handset
	to   *subscriber
	at   text.Address
}

type simConversation struct {
	from *subscriber
	at   text.Address
}

type billedTo struct {
	*subscriber
	kind session.UsageKind
}

// sentText is one text, whose body begins with its place in texting.texts.
type sentText struct {
	conversation
	place    int
	body     string
	terms    text.Terms
	saved    bool
	ahead    int    // of the texts from this place on, which were sent after it was saved; or zero
	late     bool   // its sender's deletion may have come between its parts, or before a core of level 5 saved it
	number   uint64 // in the receiver's mailbox, if the receiver is told that
	takers   []*handset
	outcome  text.Outcome
	reportAs uint64 // like number
	told     []*handset
}

func (t *sentText) String() string {
	return fmt.Sprintf("text %d from %v to %s", t.place, t.from, t.at)
}

func (t *sentText) sender() *subscriber {
	if t.from == nil {
		return nil
	}
	return t.from.sub
}

func (w *world) withTexts() *world {
	w.texting = &texting{
		latest: map[conversation]int{}, latestOfSIM: map[simConversation]int{}, deleted: map[*subscriber]bool{}, highest: map[*subscriber]uint64{},
		billed: map[billedTo]int{}, submitted: map[*subscriber]int{}, lastUE: map[*subscriber]*nrUE{}, byLabel: map[string]*sentText{},
	}
	return w
}

// numberOf returns a subscriber's, or the application's. Only a world with texts has any.
func (w *world) numberOf(s *subscriber) text.Address {
	switch {
	case w.texting == nil:
		return ""
	case s == nil:
		return shortCode
	}
	return text.Address(fmt.Sprint(15550000 + slices.Index(w.subscribers, s)))
}

// openApplication creates the application, and has it read its inbox from now on.
func (w *world) openApplication() {
	x, home := w.texting, w.topology.Homes[0]
	ask(w, home, admin.PutApplication{Application: admin.Application{Name: application, Numbers: []string{string(shortCode), "44*"}}})
	var read func()
	read = func() {
		call(w, home, admin.ReadMailbox{Application: application, After: x.inboxCursor, Limit: 8}, func(box admin.Mailbox) {
			for i := range box.Letters {
				x.inboxCursor = box.Letters[i].Number
				w.noteLetter(nil, &box.Letters[i].Letter)
			}
			if len(box.Letters) > 0 {
				call(w, home, admin.TakeLetters{Application: application, Through: x.inboxCursor}, func(admin.Done) { read() })
			} else if !x.outsideIsDeaf {
				w.after(second, read)
			}
		})
	}
	read()
}

func (w *world) newText(c conversation, rest string, terms text.Terms) *sentText {
	t := &sentText{conversation: c, place: len(w.texting.texts), terms: terms}
	t.body = fmt.Sprint(t.place, " ", rest)
	w.texting.texts = append(w.texting.texts, t)
	w.log("%v is sent", t)
	return t
}

// sendText has a phone, or else the application, send a text. Either may refuse it.
func (w *world) sendText(c conversation, rest string, terms text.Terms) *sentText {
	x, t := w.texting, w.newText(c, rest, terms)
	switch {
	case c.from != nil && c.from.radio != nil:
		x.submitted[c.from.sub] += text.Segments(t.body)
		if x.submitted[c.from.sub] <= 256 { // a report names its SMS by one octet
			c.from.radio.(*nrUE).SendText(c.at, t.body, strconv.Itoa(t.place), terms)
		}
	case c.from != nil:
		c.from.do(func(b *phone.Beam, now mono.Time) { _ = b.SendText(now, 0, c.at, t.body, strconv.Itoa(t.place), terms) })
	case !x.sending:
		x.sending = true
		request := admin.SendTexts{Application: application}
		parts, _ := text.Split(c.at, t.body, terms) // no script's text is too long
		for _, part := range parts {
			request.Parts = append(request.Parts, admin.OutsidePart{From: shortCode, Part: part, Whole: true})
		}
		call(w, w.topology.Homes[0], request, func(saved admin.TextsSaved) {
			x.sending, t.saved = false, true
			x.byLabel[string(binary.BigEndian.AppendUint64(nil, saved.First))] = t
			for _, report := range slices.Clone(x.earlyReports) {
				w.noteLetter(nil, &report)
			}
			x.earlyReports = nil
		})
	}
	return t
}

// textObserver returns nil in a world with no texts.
func (h *handset) textObserver() phone.TextObserver {
	if h.w.texting == nil {
		return nil
	}
	return texter{h}
}

// texter is a handset as a phone.TextObserver.
type texter struct{ *handset }

func (h texter) Saved(_ mono.Time, _ phone.Index, label string) { h.w.noteSaved(label, true) }

func (w *world) noteSaved(label string, saved bool) {
	t := w.textNamed(label)
	t.saved, t.late = saved, w.texting.deleted[t.sender()] && text.Segments(t.body) > 1
	if saved && t.ahead == 0 {
		t.ahead = len(w.texting.texts)
	}
}

func (h texter) Refused(mono.Time, phone.Index, string) { h.w.mark("a text is refused for now") }

func (h texter) Arrived(mono.Time, phone.Index) {
	h.w.after(0, func() {
		letters := h.beam.Letters(0)
		for i := range letters {
			h.w.noteLetter(h.handset, &letters[i])
		}
		if len(letters) > 0 {
			last := letters[len(letters)-1].Number
			h.w.texting.highest[h.sub] = max(h.w.texting.highest[h.sub], last)
			if h.w.texting.tellsProgress {
				h.do(func(b *phone.Beam, now mono.Time) { b.KeepPart(now, 0, text.Partial{Number: last, Taken: 1}) })
			}
			h.do(func(b *phone.Beam, now mono.Time) { b.Keep(now, 0, last) })
		}
	})
}

func (h *handset) unsavedParts() int {
	if u, standard := h.radio.(*nrUE); standard {
		return u.UnsentSMS()
	}
	return h.beam.UnsavedParts(0)
}

// beginTexting has a new standard UE take texts. It may be given a letter again only if its acknowledgement can have been lost.
func (u *nrUE) beginTexting() {
	w, x := u.h.w, u.h.w.texting
	if x == nil {
		return
	}
	if last := x.lastUE[u.h.sub]; last != nil {
		u.TakeSIMOf(last.UE)
	}
	x.lastUE[u.h.sub] = u
	had := map[text.Letter]uint64{}
	u.OnSent = func(label string, cause uint8) { w.noteSaved(label, cause == 0) }
	u.OnLetter = func(l *text.Letter) {
		then, again := had[*l]
		had[*l] = u.Doubts()
		if again && then != had[*l] {
			w.mark("a UE is given a letter again")
			return
		}
		w.noteLetter(u.h, l)
	}
}

func (w *world) textNamed(digits string) *sentText {
	place, err := strconv.Atoi(digits)
	if err != nil || place >= len(w.texting.texts) {
		w.fail(textPromise, "nobody has sent a text %q", digits)
	}
	return w.texting.texts[place]
}

// noteLetter checks what a phone or the application has been given.
// A SIM that is in two phones may get one letter in each, under one number.
func (w *world) noteLetter(by *handset, l *text.Letter) {
	if l.IsReport() {
		w.noteReport(by, l)
		return
	}
	digits, _, _ := strings.Cut(l.Body, " ")
	x, t := w.texting, w.textNamed(digits)
	w.log("%v reaches %v as letter %d", t, by, l.Number)
	last, some := x.latest[t.conversation]
	ofSIM := simConversation{t.sender(), t.at}
	switch {
	case l.Body != t.body || l.From != w.numberOf(t.sender()) || (by == nil) != (t.to == nil) || by != nil && by.sub != t.to:
		w.fail(textPromise, "%v reaches %v as %+v", t, by, *l)
	case slices.Contains(t.takers, by) || len(t.takers) > 0 && t.number != l.Number:
		w.fail(textPromise, "%v is delivered twice", t)
	case len(t.takers) == 0 && some && last > t.place:
		w.fail(textPromise, "%v is delivered after text %d", t, last)
	case len(t.takers) == 0 && t.ahead != 0 && x.latestOfSIM[ofSIM] >= t.ahead:
		w.fail(textPromise, "%v is delivered after text %d of its SIM", t, x.latestOfSIM[ofSIM])
	}
	x.latestOfSIM[ofSIM] = max(x.latestOfSIM[ofSIM], t.place)
	t.takers, t.number, x.latest[t.conversation] = append(t.takers, by), l.Number, max(last, t.place)
	w.mark("a text is delivered")
}

func (w *world) noteReport(by *handset, l *text.Letter) {
	x := w.texting
	t := x.byLabel[l.Label]
	switch {
	case by != nil:
		t = w.textNamed(l.Label)
	case t == nil && x.sending:
		x.earlyReports = append(x.earlyReports, *l)
		return
	case t == nil:
		w.fail(textPromise, "the application is told of a text that it did not send: %+v", *l)
		return
	}
	w.log("%v is reported as %v", t, l.Outcome)
	if slices.Contains(t.told, by) || len(t.told) > 0 && t.reportAs != l.Number || l.To != t.at {
		w.fail(textPromise, "%v is reported twice, or wrongly: %+v", t, *l)
	}
	t.told, t.outcome, t.reportAs = append(t.told, by), l.Outcome, l.Number
	if !x.isTrue(t) {
		w.fail(textPromise, "%v is reported as %v, and has reached %v", t, l.Outcome, t.takers)
	}
	w.mark("a text is reported: " + l.Outcome.String())
}

func (t *sentText) timedOut() bool { return t.outcome == text.Expired || t.outcome == text.Unconfirmed }

// isTrue reports whether a text's report can be right.
func (x *texting) isTrue(t *sentText) bool {
	switch t.outcome {
	case text.Delivered:
		return len(t.takers) > 0 && t.terms.WantsReport
	case text.Expired, text.Unconfirmed:
		return t.terms.Validity != 0
	case text.ReceiverGone:
		return x.deleted[t.to]
	case text.UnknownNumber:
		return len(t.takers) == 0 && (t.at == nobodysNumber || x.deleted[t.to])
	case text.NoNumber:
		return len(t.takers) == 0 && x.deleted[t.sender()]
	case text.Incomplete:
		return !t.saved
	}
	return false
}

// owed says what is still to happen to the first text that lacks something, or returns "". A deleted sender has lost its reports.
func (x *texting) owed() string {
	for _, t := range x.texts {
		reportLost := x.deleted[t.sender()]
		mayHaveFailed := t.late || t.terms.Validity != 0 || t.at == nobodysNumber || x.deleted[t.to]
		switch {
		case !t.saved || t.outcome != 0 || reportLost && (mayHaveFailed || len(t.takers) > 0):
		case len(t.takers) == 0:
			return fmt.Sprintf("%v was acknowledged, and is neither delivered nor reported", t)
		case t.terms.WantsReport:
			return fmt.Sprintf("%v is delivered, and not reported", t)
		}
	}
	return ""
}

// demandTexts has every phone served, every mailbox emptied, and every text billed once.
func (w *world) demandTexts() {
	for _, s := range w.subscribers {
		if !s.handset.wanted {
			s.handset.attach()
		}
	}
	w.demandService()
	x, waiting := w.texting, ""
	atRest := func() bool {
		waiting = x.owed()
		for _, n := range w.nodes {
			if st := n.status(); st.TextsWaiting+st.OutboxRecords > 0 {
				waiting += fmt.Sprintf("; %v still has %d texts and %d records", n.id, st.TextsWaiting, st.OutboxRecords)
			}
		}
		for _, s := range w.subscribers {
			if h := s.handset; h.unsavedParts() > 0 {
				waiting += fmt.Sprintf("; %v still has texts", h)
			}
		}
		return waiting == ""
	}
	if !w.await(2*time.Minute, atRest) {
		w.fail(textPromise, "%s", waiting)
	}
	x.outsideIsDeaf = true
	w.demandRest()
	w.checkTextBills()
}

func (w *world) checkTextBills() {
	x, least, most := w.texting, map[billedTo]int{}, map[billedTo]int{}
	for _, t := range x.texts {
		to := billedTo{t.sender(), session.UsageText}
		surely := len(t.takers) > 0 || t.outcome != 0 && t.outcome != text.NoNumber
		if t.from == nil {
			to = billedTo{t.to, session.UsageTextIn}
			surely = surely && t.outcome != text.UnknownNumber && (!t.timedOut() || len(t.takers) > 0)
		}
		if surely {
			least[to] += text.Segments(t.body)
		}
		if surely || x.deleted[t.sender()] || t.timedOut() {
			most[to] += text.Segments(t.body)
		}
	}
	for _, s := range w.subscribers {
		for _, to := range []billedTo{{s, session.UsageText}, {s, session.UsageTextIn}} {
			if x.billed[to] < least[to] || x.billed[to] > most[to] {
				w.fail(textPromise, "%v is billed %d SMS of kind %d, and not %d to %d", s.sim.IMSI, x.billed[to], to.kind, least[to], most[to])
			}
		}
	}
}

var textBodies = []string{"ok", "", "Ahoy {€} é", "海上は晴れ 🌊", strings.Repeat("long ", 100), strings.Repeat("шторм 🌊", 120)}

// sendTexts has somebody send a few texts in a row.
func (c *chaos) sendTexts() {
	w, talk := c.world, conversation{from: c.anyone().handset, to: c.anyone()}
	talk.at = w.numberOf(talk.to)
	switch {
	case c.chance(0.2):
		talk.from = nil
	case c.chance(0.3):
		talk.to, talk.at = nil, oneOf(w, shortCode, outsideNumber, nobodysNumber)
	}
	for range oneOf(w, 1, 1, 2, 5) {
		w.sendText(talk, oneOf(w, textBodies...), text.Terms{WantsReport: c.chance(0.5), Validity: oneOf(w, 0, 0, 0, 3*second)})
	}
}
