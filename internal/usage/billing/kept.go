package billing

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// keptFigures is the replicas' figures from before a session was rescued. The rescuer never had those counts, so its reports cover none of them.
type keptFigures struct {
	downlink, uplink unreported
	below            session.Epoch // the latest rescuer's
}

// anyMissed is for figures whose reports have no common order.
const anyMissed = ^Missed(0)

// KeepFiguresBelow says that a phone goes on under an epoch without knowing what it took and sent under the earlier ones.
func (t *Tab) KeepFiguresBelow(e session.Epoch) {
	first := t.kept == nil
	if first {
		t.kept = &keptFigures{}
	}
	t.kept.below = e
	t.kept.downlink.keep(t.unreported, first)
	t.kept.uplink.keep(t.unconfirmed, first)
}

func (u *unreported) keep(present *unreported, first bool) {
	if present == nil {
		return
	}
	if first {
		u.since = present.since
	}
	for _, f := range present.figures {
		u.merge(f)
	}
	u.merged = min(u.merged+present.merged, MaxCount)
}

// note takes a figure, if it is of one of those epochs. A nil keptFigures takes none.
func (k *keptFigures) note(n session.Count, e session.Epoch) {
	if k == nil || e >= k.below {
		return
	}
	u := &k.downlink
	if n.Kind == session.Unconfirmed {
		u = &k.uplink
	}
	if e >= u.since {
		u.merge(figure{e, n.Receiver, n.Bytes})
	}
}

// KeptFigures returns the most that the phone took and sent under those epochs, and has not reported. A nil Tab has none.
func (t *Tab) KeptFigures() (downlink, uplink uint64) {
	if t == nil || t.kept == nil {
		return 0, 0
	}
	return t.kept.downlink.sum(0, anyMissed), t.kept.uplink.sum(0, anyMissed)
}

// KeptToPhones returns the part of that uplink which went to phones.
func (t *Tab) KeptToPhones() uint64 {
	if t == nil || t.kept == nil {
		return 0
	}
	return t.kept.uplink.sum(session.ToPhones, anyMissed)
}

func (k *keptFigures) code(c *wire.Codec) {
	k.downlink.code(c)
	k.uplink.code(c)
	wire.Int(c, &k.below)
}
