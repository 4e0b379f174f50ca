package edge

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// dormant is the record of a UE that another edge has. This edge can rescue the UE from it: see rescue.go.
type dormant struct {
	proxy.Copy
	seal      proxy.Seal
	context   context // or its outline, if it has a seal
	service   session.Service
	timer     timer
	isDue     bool // the plan has it coming here
	inquiries inquiries
}

// A UE that is still dormant when its window has closed is paged, at some time within lateSpread, so that it shows itself.
// That waits while its holder is still sending others: a UE that has to be fetched costs both edges several times as much.
const lateSpread = 2 * time.Second

func (e *Edge) keepDormant(event *proxy.Event) {
	d := e.dormants[event.Copy()]
	if d == nil {
		d = new(dormant)
	}
	e.dropDormant(event.Copy())
	r := &e.keeper.ue
	*r = record{}
	var content wire.Coder = r
	if event.Seal != proxy.Unsealed {
		content = &outline{&r.context, event.Seal}
	}
	if wire.Decode(event.Data, content) != nil {
		return // its edge has kept nothing of it yet
	}
	*d = dormant{Copy: event.Copy(), seal: event.Seal, context: r.context, service: r.service, isDue: r.leavesByUnixMs != 0}
	if d.seal == proxy.Sealed && d.PassedBy != 0 && !slices.Contains(e.keepersOf(d.context.tmsi), d.PassedBy) {
		return // any edge can get such a copy, and pass it on when it is stale
	}
	e.dormants[d.Copy] = d
	for _, name := range d.context.names() {
		if count(e.dormantNames[name], func(other *dormant) bool { return other.Holder == d.Holder && other.PassedBy == d.PassedBy }) < maxLeads {
			e.dormantNames[name] = append(e.dormantNames[name], d)
		}
	}
	for _, f := range slices.Concat(e.fetches[d.context.tmsi], e.fetches[d.context.formerTMSI]) {
		if f.orphaned && f.rescue == nil && (!f.coming || f.overrules()) { // its keeper has passed it on
			e.startRescue(f)
		}
	}
	if d.isDue && e.plan.toldAt != 0 {
		late := max(e.plan.at(r.leavesByUnixMs).Sub(e.now), 0) + fetchWait + e.within(lateSpread)
		e.after(&d.timer, late, func() { e.callLate(d, pagingTries) })
	}
}

// dormantsFor returns the copies that verify a connection's first message, and those under its name that have no keys to tell by. The latest is first.
func (e *Edge) dormantsFor(name n2.TMSI, pdu []byte) (found []*dormant) {
	for _, d := range slices.Backward(e.dormantNames[name]) {
		if e.proxy.IsAhead(d.Copy) && (d.seal == proxy.Sealed && isProtected(pdu) || d.seal != proxy.Sealed && d.context.opensWith(pdu)) {
			found = append(found, d)
		}
	}
	return found
}

// staysSealed reports whether it is a keeper's copy of a roamer from below level 7, which does not say whom its partner is to challenge.
func (d *dormant) staysSealed() bool { return d.context.roamer && d.seal == proxy.KeysInTheClear }

func (e *Edge) callLate(d *dormant, tries int) {
	if cameAt := e.plan.cameAt[d.Holder]; cameAt != 0 && e.now.Sub(cameAt) < fetchWait {
		e.after(&d.timer, pagingWait, func() { e.callLate(d, tries) })
		return
	}
	for _, g := range e.gnbs {
		e.pageAt(g, &pageNote{name: d.context.tmsi, formerName: d.context.formerTMSI})
	}
	if tries > 1 {
		e.after(&d.timer, pagingWait, func() { e.callLate(d, tries-1) })
	}
}

func (e *Edge) dropDormant(c proxy.Copy) {
	d := e.dormants[c]
	if d == nil {
		return
	}
	e.stop(&d.timer)
	delete(e.dormants, c)
	for _, name := range d.context.names() {
		remove(e.dormantNames, name, d)
	}
}
