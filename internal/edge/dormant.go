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
	session   session.ID
	holder    session.NodeID
	context   context
	service   session.Service
	timer     timer
	isDue     bool // the plan has it coming here
	inquiries inquiries
}

// A UE that is still dormant when its window has closed is paged, at some time within lateSpread, so that it shows itself.
// That waits while its holder is still sending others: a UE that has to be fetched costs both edges several times as much.
const lateSpread = 2 * time.Second

func (e *Edge) keepDormant(event *proxy.Event) {
	d := e.dormants[event.Session]
	if d == nil {
		d = new(dormant)
	}
	e.dropDormant(event.Session)
	r := &e.keeper.ue
	*r = record{}
	var content wire.Coder = r
	if event.Sealed {
		content = (*outline)(&r.context)
	}
	if wire.Decode(event.Data, content) != nil {
		return // its edge has kept nothing of it yet
	}
	*d = dormant{session: event.Session, holder: event.Edge, context: r.context, service: r.service, isDue: r.leavesByUnixMs != 0}
	e.dormants[d.session] = d
	for _, name := range d.context.names() {
		e.dormantNames[name] = append(e.dormantNames[name], d)
	}
	for _, f := range slices.Concat(e.fetches[d.context.tmsi], e.fetches[d.context.formerTMSI]) {
		if f.orphaned && f.rescue == nil { // its keeper has passed it on
			e.startRescue(f)
		}
	}
	if d.isDue && e.plan.toldAt != 0 {
		late := max(e.plan.at(r.leavesByUnixMs).Sub(e.now), 0) + fetchWait + e.within(lateSpread)
		e.after(&d.timer, late, func() { e.callLate(d, pagingTries) })
	}
}

// dormantFor returns the copy that verifies a connection's first message, or nil.
func (e *Edge) dormantFor(name n2.TMSI, pdu []byte) *dormant {
	for _, d := range e.dormantNames[name] {
		if e.proxy.PrefersDormant(d.session) && d.context.opensWith(pdu) {
			return d
		}
	}
	return nil
}

func (e *Edge) callLate(d *dormant, tries int) {
	if cameAt := e.plan.cameAt[d.holder]; cameAt != 0 && e.now.Sub(cameAt) < fetchWait {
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

func (e *Edge) dropDormant(id session.ID) {
	d := e.dormants[id]
	if d == nil {
		return
	}
	e.stop(&d.timer)
	delete(e.dormants, id)
	for _, name := range d.context.names() {
		remove(e.dormantNames, name, d)
	}
}
