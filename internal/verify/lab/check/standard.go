package check

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// NR counts what the gNBs of standard UEs saw.
type NR struct {
	Handovers uint64 `json:"handovers"` // N2 handovers whose UE reached the target
	Pages     uint64 `json:"pages"`     // that were answered, and the answer accepted
	// AssociationsLost counts the SCTP associations that ended during run_for.
	AssociationsLost uint64 `json:"associations_lost"`
	// Faults counts what edges did against the standard, such as a wrong key or a NAS COUNT used twice. Any fails the run.
	Faults     uint64 `json:"faults"`
	FirstFault string `json:"first_fault,omitempty"`
}

func (n *NR) add(o NR) {
	*n = NR{n.Handovers + o.Handovers, n.Pages + o.Pages, n.AssociationsLost + o.AssociationsLost, n.Faults + o.Faults, max(n.FirstFault, o.FirstFault)}
}

// standard reports whether the phone is a standard UE.
func (l *life) standard() bool { return slices.Contains(l.world.run.Standard, l.Group) }

// emergencies returns when the phone was in an emergency call, or could still be called back after one.
func (l *life) emergencies() periods {
	if !slices.Contains(l.world.run.Emergency, l.Group) {
		return nil
	}
	var calls []period
	for _, e := range l.events {
		switch {
		case e.Kind == history.Dial:
			calls = append(calls, period{e.At, l.world.finish})
		case e.Kind == history.HangUp && len(calls) > 0:
			calls[len(calls)-1].Until = e.At.Add(session.EmergencyLasts)
		}
	}
	return unite(calls)
}

func (l *life) countProcedures() {
	for range l.each(history.HandedOver) {
		l.out.NR.Handovers++
	}
	for range l.each(history.Paged) {
		l.out.NR.Pages++
	}
}

// shown reports whether the phone itself saw a completed transfer work. A standard UE's commit is only its edge's word. The UE must
// then get a packet on its address, under that epoch or a later one: after its N2 handover, or if it had none, after the window.
func (l *life) shown(t *transfer, move *history.Event) bool {
	if !l.standard() {
		return true
	}
	from := move.Until
	for e := range l.each(history.HandedOver) {
		if t.From <= e.At && e.At <= t.Until {
			from = e.At
		}
	}
	return slices.ContainsFunc(l.events, func(e *history.Event) bool {
		return e.Kind == history.Served && e.At >= from && e.Epoch >= t.arrived.Epoch && e.Address == t.from.Address
	})
}

// edgeOutages returns when both members of a core's edge were struck at once, or recovering from that.
func (w *world) edgeOutages(core session.CoreID) periods {
	var down []period
	for i := range w.faults {
		f := &w.faults[i]
		if member, struck := f.MemberStruck(core); struck && member == history.BothMembers {
			down = append(down, period{f.From, f.Until})
		}
	}
	return unite(down).prolonged(recovery)
}

// throughEdge returns how a core stood to a home's standard UEs. Its edge is its radio.
func (r reach) throughEdge(outages periods) *reach {
	r.sure, r.bound = r.sure.and(outages.not()), r.bound.and(outages.not())
	return &r
}
