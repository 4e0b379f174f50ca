package judge

import (
	"cmp"
	"maps"
	"slices"

	"baton/internal/verify/audit/record"
)

var textKinds = []record.Kind{record.TextSent, record.TextSaved, record.TextRead, record.TextReport, record.Mailbox}

// letter is what became of one text. read and report are the latest such events.
type letter struct{ sent, saved, read, report *record.Event }

func (t *letter) failed() bool { return t.report != nil && t.report.Text != record.Delivered }

// payer names the charging records of one kind of one subscriber's texts.
type payer struct {
	phone int
	kind  string
}

// charge is a number of texts, and of the SMS that they take.
type charge struct{ texts, sms uint32 }

func (c charge) plus(e *record.Event) charge { return charge{c.texts + 1, c.sms + e.Units} }

func (c charge) covers(other charge) bool { return c.texts >= other.texts && c.sms >= other.sms }

// texts judges all the events about texts, and their bills.
func (c *court) texts(events []*record.Event) {
	var letters []*letter
	bySerial, latest := map[uint64]*letter{}, map[[2]int]*letter{} // latest: of those read, by sender and receiver
	mailboxes, billed := map[int]record.Event{}, map[payer]charge{}
	for _, e := range events {
		if e.Kind == record.TextSent {
			bySerial[e.Position] = &letter{sent: e}
			letters = append(letters, bySerial[e.Position])
		}
	}
	for _, e := range events {
		switch t := bySerial[e.Position]; {
		case e.Kind == record.Mailbox:
			mailboxes[e.Phone] = *e
		case e.Kind == record.Bill:
			billed[payer{e.Phone, e.Text}] = billed[payer{e.Phone, e.Text}].plus(e)
		case t == nil:
			c.hold(TextsIntact, false, e, "%s of a text that nobody sent: %s", e.Kind, e.Text)
		case e.Kind == record.TextSaved:
			t.saved = e
		case e.Kind == record.TextRead:
			c.textRead(t, e, latest)
		case e.Kind == record.TextReport:
			c.hold(TextsOnce, c.mayFollow(e, t.report), e, "text %d was reported again", e.Position)
			t.report = e
		}
	}
	// A deletion empties a mailbox, so those that wait at the end are the latest.
	slices.SortStableFunc(letters, func(a, b *letter) int { return cmp.Compare(cmp.Or(b.saved, b.sent).At, cmp.Or(a.saved, a.sent).At) })
	for _, t := range letters {
		c.textEnded(t, mailboxes)
	}
	c.textBills(letters, billed)
}

// mayFollow reports whether a letter is the first of its kind, or went to a UE whose acknowledgement of the last may have been lost.
func (c *court) mayFollow(e, last *record.Event) bool {
	if last != nil && e.Bytes != last.Bytes {
		c.Figures["letters repeated to a UE that was in doubt"]++
		return true
	}
	return last == nil
}

func (c *court) textRead(t *letter, e *record.Event, latest map[[2]int]*letter) {
	c.hold(TextsIntact, e.Text == "" && e.Phone == t.sent.Partner, e, "text %d, for phone %d, arrived as %s", e.Position, t.sent.Partner, e.Text)
	c.hold(TextsOnce, c.mayFollow(e, t.read), e, "text %d arrived again", e.Position)
	if pair := [2]int{t.sent.Phone, e.Phone}; t.read == nil {
		if latest[pair] == nil || latest[pair].sent.Position < e.Position {
			latest[pair] = t
		}
		c.hold(TextsInOrder, latest[pair] == t || c.mayPass(latest[pair], t), e, "text %d of phone %d arrived after %d", e.Position, t.sent.Phone, latest[pair].sent.Position)
	}
	t.read = e
}

// mayPass reports whether a sender began a new count between two texts, while a core that was cut off or down may have had the earlier.
// That is allowed only until an upgrade has ended, since level 4 orders each count by itself.
func (c *court) mayPass(later, earlier *letter) bool {
	l := c.lives[later.sent.Phone]
	if l == nil || !slices.ContainsFunc(c.faults, func(f Fault) bool { return f.Kind == Upgrade && earlier.sent.At < f.until }) {
		return false
	}
	counts := l.restarts
	if l.Standard {
		counts = l.attaches
	}
	between := span{earlier.sent.At, cmp.Or(later.saved, later.read).At}
	anew := slices.ContainsFunc(counts, func(e *record.Event) bool { return between.meets(span{e.At, e.At}) })
	return anew && slices.ContainsFunc(c.faults, func(f Fault) bool {
		return f.stopsCore() && f.mended().meets(between) && c.covered(l, f.Core, span{between.from - overlap, between.until})
	})
}

// textEnded checks that a text which was saved has been read, has been reported, or waits in a mailbox. It takes what waits out of mailboxes.
func (c *court) textEnded(t *letter, mailboxes map[int]record.Event) {
	from, to := mailboxes[t.sent.Phone], mailboxes[t.sent.Partner]
	receiver := c.lives[t.sent.Partner]
	mayFail := receiver != nil && receiver.absent(span{t.sent.At, cmp.Or(t.report, &record.Event{At: never}).At})
	reportWaits := func() bool {
		from.Bytes--
		mailboxes[t.sent.Phone] = from
		if from.Bytes >= 0 {
			c.hold(TextsDelivered, !c.alwaysServed(t.sent.Phone), t.sent, "the report of text %d still waits in its mailbox", t.sent.Position)
		}
		return from.Bytes >= 0
	}
	switch {
	case t.report != nil:
		isTrue := t.failed() && mayFail || !t.failed() && t.read != nil
		c.hold(ReportsTrue, isTrue && t.report.Phone == t.sent.Phone, t.report, "text %d to phone %d was reported %s", t.sent.Position, t.sent.Partner, t.report.Text)
	case t.sent.Report && t.saved != nil && t.read != nil && c.alwaysServed(t.sent.Partner):
		c.hold(ReportsTrue, reportWaits(), t.sent, "the delivery of text %d was never reported", t.sent.Position)
	}
	if t.saved == nil {
		return
	}
	ended := t.read != nil || t.failed()
	waits := !ended && to.Units > 0
	c.hold(TextsDelivered, !waits || !c.alwaysServed(t.sent.Partner), t.saved, "text %d still waits in the mailbox of phone %d", t.sent.Position, t.sent.Partner)
	if waits {
		to.Units--
		ended, mailboxes[t.sent.Partner] = true, to
		c.Figures["texts that wait in a mailbox at the end"]++
	}
	c.hold(TextsArrive, ended || mayFail && reportWaits(), t.saved, "text %d to phone %d was saved, and is lost", t.sent.Position, t.sent.Partner)
}

// absent reports whether the subscriber may not have existed at some time of s.
func (l *life) absent(s span) bool {
	return l.during(s, func(change *record.Event) bool { return change.Text == record.Delete })
}

// alwaysServed reports whether nothing may be left in a party's mailbox.
func (c *court) alwaysServed(party int) bool {
	l := c.lives[party]
	return l == nil || l.steady() && len(l.attaches) > 0
}

// textBills holds each bill between the texts that were passed on for certain, and all that were sent. For most senders those are the same.
func (c *court) textBills(letters []*letter, billed map[payer]charge) {
	least, most := map[payer]charge{}, map[payer]charge{}
	for p := range billed {
		most[p] = charge{}
	}
	for _, t := range letters {
		p := payer{t.sent.Phone, record.SentText}
		if p.phone == record.Application {
			p = payer{t.sent.Partner, record.ReceivedText}
		}
		if most[p] = most[p].plus(t.sent); t.read != nil || t.saved != nil && (p.kind == record.SentText || !t.failed()) {
			least[p] = least[p].plus(t.sent)
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(most), func(a, b payer) int { return cmp.Or(a.phone-b.phone, cmp.Compare(a.kind, b.kind)) }) {
		c.hold(TextsBilled, billed[p].covers(least[p]) && most[p].covers(billed[p]), &record.Event{Phone: p.phone, At: c.rollCall},
			"%s: billed %+v, and should be from %+v to %+v", p.kind, billed[p], least[p], most[p])
	}
}
