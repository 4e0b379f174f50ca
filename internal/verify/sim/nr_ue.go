package sim

import (
	"slices"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

// nrUE is a handset's radio in a world of whole edges. It decides what a user and a radio network would, and checks what the UE sees.
type nrUE struct {
	*nr.UE
	h          *handset
	inAir      bool          // it is between two gNBs
	switchOnAt time.Duration // never while it is on, and its user is content
	handOverAt time.Duration // its gNB tries no handover before then
	cancelAt   time.Duration // when it gives up the last, or zero
	patient    bool          // its user does not switch it off and on when it is refused a session
	heard      map[int]bool  // the packets, by number
	reachedAt  time.Duration // when the latest of the far end's was sent
	// strandedAt is when the edge that has its context last did not answer the one that it is under.
	strandedAt time.Duration
}

const (
	// handOverEvery is how soon a gNB tries again after a handover has failed.
	handOverEvery = 300 * ms
	// fetchPatience outlasts an edge's search for the holder of a UE's context.
	fetchPatience = 4 * second
	// registrationTimer is the UE's T3510.
	registrationTimer = 15 * second
	// standardServiceLimit adds the longest back-off that a UE is given, and its own timer for a request, to serviceLimit.
	standardServiceLimit = serviceLimit + 30*second + registrationTimer
)

func (w *world) newNRUE(h *handset) *nrUE {
	u := &nrUE{UE: w.radios.NewUE(h.sim.IMSI, aka.Keys{K: h.sim.K, OPc: h.sim.OPc}), h: h, heard: map[int]bool{}, strandedAt: -time.Hour}
	u.Patch, u.Home, u.OnEvent, u.OnPacket = h.sub.cell, h.sim.Home, u.saw, u.received
	if w.lingers > 0 {
		u.Lingers = func() time.Duration { return w.between(0, w.lingers) }
	}
	u.Camp(w.radios.nowhere)
	u.beginTexting()
	return u
}

// site returns the one that the UE is under, or nil.
func (u *nrUE) site() *site {
	for _, e := range u.h.w.edges {
		if slices.ContainsFunc(e.site.towers, func(t *tower) bool { return t.gnb == u.Cell() && !t.off }) {
			return e.site
		}
	}
	return nil
}

func (u *nrUE) measure() {
	h, w := u.h, u.h.w
	u.inAir = u.inAir && u.Connected() && u.site() != nil
	if u.cancelAt != 0 && w.now >= u.cancelAt {
		u.cancelAt = 0
		u.Cell().Cancel(u.UE)
	}
	u.findHolder()
	var own *edgeNode
	if s := u.site(); s != nil {
		own = s.edgeNode
		if holder := h.sub.holder; holder != nil && holder != s && (s.proxy == nil || !s.proxy.Mesh().Usable(s.now(), holder.id)) {
			u.strandedAt = w.now
		}
	}
	switch best := h.bestEdge(own); {
	case u.inAir || best == own:
	case own == nil || !h.coveredBy(own):
		u.camp(best)
	case best != nil && (own.proxy != nil || w.chance(0.05)):
		u.moveTo(best)
	}
	if h.wanted && w.now >= u.switchOnAt && own != nil {
		u.losePower()
		u.switchOnAt = never
		u.SwitchOn(u.Cell())
	}
}

// findHolder follows a commit that no core has answered yet.
func (u *nrUE) findHolder() {
	h := u.h
	holds := func(e *edgeNode) bool { return e.proxy != nil && e.proxy.Holds(h.session) }
	if last, i := h.sub.holder, slices.IndexFunc(h.w.edges, holds); i >= 0 && last != nil && last.proxy != nil && !holds(last.edgeNode) {
		h.sub.holder = h.w.edges[i].site
	}
}

// moveTo has a UE handed over, if it is served. Any other reselects in its own time.
func (u *nrUE) moveTo(e *edgeNode) {
	w := u.h.w
	switch {
	case !u.Connected() && w.chance(0.1) || u.site().proxy == nil:
		u.camp(e)
	case w.now >= u.handOverAt:
		ending := nr.Completes
		if w.chance(w.ran.returned) {
			ending = oneOf(w, nr.Cancels, nr.Vanishes)
		}
		if to := e.site.anyGNB(); to != w.radios.nowhere && u.Cell().HandOver(u.UE, to, ending) {
			u.handOverAt, u.cancelAt = w.now+handOverEvery, w.now+relocationTimer
		}
	}
}

// camp takes the UE to an edge's gNB, or with nil out of cover. One that was connected registers, to recover its link.
func (u *nrUE) camp(e *edgeNode) {
	w, to := u.h.w, u.h.w.radios.nowhere
	if e != nil {
		to = e.site.anyGNB()
	}
	w.log("%v camps at gNB %d", u.h, to.ID)
	recovers := u.Connected() && u.Registered()
	if recovers && w.chance(0.5) { // or its gNB notices only later
		u.Cell().Release(u.UE)
	}
	u.Camp(to)
	if recovers && !u.Connected() {
		u.Update(false)
	}
}

func (u *nrUE) changeEdge() {
	if s := u.site(); s != nil && !u.inAir && s.twin() != nil {
		u.moveTo(s.twin())
	}
}

func (u *nrUE) losePower() {
	u.LosePower()
	u.switchOnAt, u.h.served, u.h.address = 0, false, 0
}

func (u *nrUE) deregister() {
	u.Deregister(u.h.w.chance(0.5))
	u.switchOnAt, u.h.served, u.h.address = 0, false, 0
}

func (u *nrUE) goIdle()                { u.Cell().Release(u.UE) }
func (u *nrUE) send(ip session.Packet) { u.Send(ip) }

// uplinkMayBunch is always so, since a UE keeps its packets whenever it has no bearer.
func (*nrUE) uplinkMayBunch() bool { return true }

func (u *nrUE) saw(e nr.Event) {
	h, w := u.h, u.h.w
	w.log("%v has event %d: %v", h, e, u.UE)
	u.inAir = e == nr.Commanded
	switch e {
	case nr.SessionAccepted:
		if !h.wanted { // it has crossed a deregistration
			return
		}
		h.served, h.address, h.refusal = true, session.AddressOf(u.Address), session.CauseNone
		u.switchOnAt = never
	case nr.SessionDenied:
		h.served, h.address = false, 0
		if !u.patient {
			u.switchOnAt = w.now + w.between(second, 12*second)
		}
	case nr.Rejected, nr.Dismissed:
		u.sentAway()
	case nr.HandedOver:
		w.mark("handed over between edges")
	case nr.PageAnswered:
		w.mark("a UE is paged")
	case nr.Accepted, nr.Commanded:
	}
}

// sentAway judges the end of a UE's registration. It may lose a session only as docs/design/edges.md says.
func (u *nrUE) sentAway() {
	h, w := u.h, u.h.w
	switch {
	case u.MMCause == ie.Cause5GMM_Congestion:
		h.refusal = session.CausePoolExhausted // or the home is busy, which a UE is not told
	case u.MMCause != 0 && u.MMCause != ie.Cause5GMM_UEIdCannotBeDerivedByTheNw:
		u.switchOnAt = w.now + registerAfter
	}
	switch {
	case h.address == 0 || h.sub.mayLoseSession:
	case h.sub.endedByBar == h.session:
	case h.sub.lostWithEdge == h.session:
		w.mark("a UE loses its session with its edge's machine")
	case w.now-u.strandedAt < fetchPatience:
		w.mark("a UE loses its session, since its edge is out of reach")
	default:
		w.fail("identity_and_address", "%v has lost its session: %v", h, u.UE)
	}
	h.served, h.address = false, 0
}

func (u *nrUE) received(ip []byte) {
	p := u.h.w.packetIn(ip)
	if p.countedFor != u.h.sub {
		u.h.w.fail("identity_and_address", "%v hears %v, which is for %v", u.h, p, p.countedFor.sim.IMSI)
	}
	if p.from == nil {
		u.reachedAt = max(u.reachedAt, p.sentAt)
	}
	if u.heard[p.number] && (p.from == nil || !p.from.lies) {
		u.h.w.fail("each_once", "%v hears %v twice", u.h, p)
	}
	u.heard[p.number] = true
}
