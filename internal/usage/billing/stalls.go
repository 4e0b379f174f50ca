package billing

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A prepaid phone cannot spend what it has sent to a receiver that is silent. Its replicas' figures have that, but they also have
// whatever is on its way. So a tab notes since when bytes have been open with none billed. That is only shown, and decides nothing.

// stalledAfterMs is longer than a sound receiver's count takes.
const stalledAfterMs = int64(session.PhoneCountTakes/1e6) + 3000

// stall is of the uplink to one kind of receiver.
type stall struct {
	sinceUnixMs int64 // zero while nothing is open
	billed      uint64
}

type stalls struct{ gateways, phones stall }

func (s *stall) follow(open, billed uint64, unixMs int64) {
	switch {
	case open == 0:
		*s = stall{}
	case s.sinceUnixMs == 0 || billed != s.billed:
		*s = stall{unixMs, billed}
	}
}

func (s *stall) lasts(unixMs int64) bool {
	return s.sinceUnixMs != 0 && unixMs-s.sinceUnixMs > stalledAfterMs
}

// stated returns the most that one replica says is open after the phone's latest report. Each has what the report stated, so a sum would double that.
func (u *unreported) stated(bits uint64) (most uint64) {
	for i := 0; u != nil && i < len(u.figures); i++ {
		f := u.figures[i]
		if _, bytes := session.SplitUnreported(f.value); f.replica&session.ToPhones == bits && !u.overtaken(f, NoneMissed) && !u.concluded(f.epoch) {
			most = max(most, bytes)
		}
	}
	return most
}

// NoteOpen follows a figure of unconfirmed uplink, of that date.
func (t *Tab) NoteOpen(unixMs int64) {
	toGateways, toPhones := t.unconfirmed.stated(0), t.unconfirmed.stated(session.ToPhones)
	if toGateways+toPhones == 0 {
		t.stalls = nil
		return
	}
	if t.stalls == nil {
		t.stalls = &stalls{}
	}
	var taken uint64
	for _, r := range t.latest().gateways {
		taken += r.bytes
	}
	_, receipted := t.ToPhones()
	t.stalls.gateways.follow(toGateways, taken, unixMs)
	t.stalls.phones.follow(toPhones, receipted, unixMs)
}

// Stalled returns the bytes that the phone has open at silent gateways, and at silent phones. A slice counts with the gateways,
// and is not billed, so the caller says whether the phone may have one. A nil Tab has none.
func (t *Tab) Stalled(unixMs int64, mayHaveSlice bool) (toGateways, toPhones uint64) {
	if t == nil {
		return 0, 0
	}
	if mayHaveSlice || t.stalls != nil && t.stalls.gateways.lasts(unixMs) {
		toGateways = t.unconfirmed.stated(0)
	}
	if t.stalls != nil && t.stalls.phones.lasts(unixMs) {
		toPhones = min(t.unconfirmed.stated(session.ToPhones), t.Unreceipted())
	}
	return toGateways, toPhones
}

func (s *stalls) code(c *wire.Codec) {
	for _, kind := range [...]*stall{&s.gateways, &s.phones} {
		wire.Int(c, &kind.sinceUnixMs)
		wire.Int(c, &kind.billed)
	}
}
