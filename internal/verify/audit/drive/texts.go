package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"baton/internal/base/mono"
	"baton/internal/phone"
	"baton/internal/texts/text"
	"baton/internal/verify/audit/record"
)

// burst is how many texts a sender has on their way to one receiver at once, which puts their order to the test.
const burst = 3

// numberOf returns the telephone number of a phone, or of record.Application.
func numberOf(party int) text.Address {
	if party == record.Application {
		return "7000"
	}
	return text.Address(fmt.Sprintf("99970%07d", party))
}

// bodyOf returns a text's words, and how many SMS they take. One in eight is long, and one in eight is not in the GSM alphabet.
func bodyOf(sender int, serial uint64) (body string, sms uint32) {
	body = fmt.Sprintf("%d %d ", sender, serial)
	switch serial % 8 {
	case 0:
		return body + strings.Repeat("long text ", 35), 3 // of 153 characters
	case 4:
		return body + strings.Repeat("шторм ", 15), 2 // of 67
	}
	return body, 1
}

// compose returns the next text of a sender, and the event of sending it.
func (r *run) compose(sender, receiver int) (body string, sent record.Event) {
	sent = record.Event{Kind: record.TextSent, At: r.clock(), Phone: sender, Partner: receiver, Position: r.serials.Add(1)}
	body, sent.Units = bodyOf(sender, sent.Position)
	sent.Report = sent.Position%5 == 0
	return body, sent
}

// reading returns the event of reading a text.
func reading(from text.Address, body string) record.Event {
	e := record.Event{Kind: record.TextRead}
	var sender int
	_, _ = fmt.Sscan(body, &sender, &e.Position) // a body that lacks them is not the one that is expected
	if expected, _ := bodyOf(sender, e.Position); body != expected || from != numberOf(sender) {
		e.Text = fmt.Sprintf("%q, from %s", body, from)
	}
	return e
}

// texter has the phones trade texts. It belongs to the field's goroutine.
type texter struct {
	*field
	random *rand.Rand // of its own, so that texts change no other draw
	unread []phone.Index
}

func (f *field) newTexter() *texter {
	return &texter{field: f, random: rand.New(rand.NewPCG(f.Seed, 3000))}
}

// act may have a phone write to one of two others, or to the application. A phone that is to be deleted only reads.
func (t *texter) act(i int) {
	if t.TextEvery == 0 || i%fates == deleting || t.random.Int64N(max(int64(t.TextEvery/tick/frameTicks), 1)) != 0 || t.users[i].address == 0 || !t.working() {
		return
	}
	receivers := [...]int{(i + 1) % t.Phones, (i + 1) % t.Phones, (i + t.Phones/2 + 3) % t.Phones, (i + t.Phones/2 + 3) % t.Phones, record.Application}
	u, to := &t.users[i], receivers[t.random.IntN(len(receivers))]
	for range burst {
		body, sent := t.compose(i, to)
		label, terms := strconv.FormatUint(sent.Position, 10), text.Terms{WantsReport: sent.Report}
		if u.ue != nil {
			u.ue.SendText(numberOf(to), body, label, terms)
		} else if t.beam.SendText(t.now, u.phone, numberOf(to), body, label, terms) != nil {
			return // it is barred, or the federation carries no texts yet
		}
		t.note(i, sent)
	}
}

// serialOf returns zero, which no text has, for a label that is none of the audit's.
func serialOf(label string) uint64 {
	serial, _ := strconv.ParseUint(label, 10, 64)
	return serial
}

func (t *texter) saved(i int, label string) {
	t.note(i, record.Event{Kind: record.TextSaved, Position: serialOf(label)})
}

// Saved implements phone.TextObserver.
func (t *texter) Saved(_ mono.Time, p phone.Index, label string) { t.saved(t.userOf[p], label) }

// Refused implements phone.TextObserver. The phone goes on trying.
func (*texter) Refused(mono.Time, phone.Index, string) {}

// Arrived implements phone.TextObserver.
func (t *texter) Arrived(_ mono.Time, p phone.Index) { t.unread = append(t.unread, p) }

func (t *texter) readLetters() {
	for _, p := range t.unread {
		letters := t.beam.Letters(p)
		for n := range letters {
			t.read(t.userOf[p], &letters[n], 0)
		}
		if len(letters) > 0 {
			t.beam.Keep(t.now, p, letters[len(letters)-1].Number)
		}
	}
	t.unread = t.unread[:0]
}

func (t *texter) read(i int, l *text.Letter, doubts uint64) {
	e := record.Event{Kind: record.TextReport, Position: serialOf(l.Label), Text: l.Outcome.String()}
	if !l.IsReport() {
		e = reading(l.From, l.Body)
	}
	e.Bytes = int64(doubts)
	t.note(i, e)
}

func (r *run) noteMailbox(ctx context.Context, i int) error {
	if r.TextEvery == 0 {
		return nil
	}
	box, err := r.api.Mailbox(ctx, r.sims[i].IMSI)
	r.log.Add(record.Event{Kind: record.Mailbox, At: r.clock(), Phone: i, Units: uint32(box.Texts), Bytes: int64(box.Reports)})
	return err
}
