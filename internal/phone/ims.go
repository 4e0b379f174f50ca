package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// imsCounts says how much of a relayed phone's traffic is of its IMS session. They bill nothing: see billing/ims.go.
type imsCounts struct {
	counts   [session.IMSSeconds - session.IMSReceived + 1]*count
	secondTo mono.Time // the end of the last second of a call that has been counted
}

func (x *imsCounts) of(kind session.CountKind) **count { return &x.counts[kind-session.IMSReceived] }

func (x *imsCounts) code(c *stateCoder) {
	for i := range x.counts {
		c.count(&x.counts[i])
	}
	c.Time(&x.secondTo)
}

func (f *flows) imsState() *imsCounts {
	if f.ims == nil {
		f.ims = &imsCounts{}
	}
	return f.ims
}

func (p *phone) imsCount(kind session.CountKind) session.Count {
	return session.Count{Account: session.Account{Session: p.id}, Kind: kind, Receiver: uint64(p.branch())}
}

// imsUplinkTo returns the kind of count for what is sent to a receiver.
func imsUplinkTo(to frame.Incarnation) session.CountKind {
	if to.Phone() {
		return session.IMSToPhones
	}
	return session.IMSToGateways
}

// countIMS counts packets that the phone pays for, of which the last passed at that time. A second that has any voice is one of a call.
func (p *phone) countIMS(kind session.CountKind, class frame.Class, bytes int, at mono.Time) {
	x := p.flows.imsState()
	p.usage.count(p, x.of(kind), p.imsCount(kind), bytes)
	if class != frame.Voice || at < x.secondTo {
		return
	}
	if x.secondTo = x.secondTo.Add(time.Second); x.secondTo <= at { // the call begins, or goes on after a silence
		x.secondTo = at.Add(time.Second)
	}
	p.usage.count(p, x.of(session.IMSSeconds), p.imsCount(session.IMSSeconds), 1)
}

// appendSavedIMS adds to books the counts that they do not list as unsaved.
func (p *phone) appendSavedIMS(w words) words {
	for i := 0; p.flows.ims != nil && i < len(p.flows.ims.counts); i++ {
		w = w.withSaved(p.flows.ims.counts[i])
	}
	return w
}

// appendIMSEntry has an interval's steps add to a count.
func (p *phone) appendIMSEntry(w words, entry uint64, kind session.CountKind) words {
	if !p.flows.interval.tagged {
		return w
	}
	reading := p.imsCount(kind)
	if n := *p.flows.imsState().of(kind); n != nil && n.Same(reading) {
		reading = n.Count
	}
	return w.withCount(entry, &reading)
}
