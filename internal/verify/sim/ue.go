package sim

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// This file plays a standard UE, its gNBs, and the part of each edge that speaks NGAP and NAS.

const (
	// A gNB measures its UEs' cover this often.
	measureEvery = 50 * ms
	// registerAfter is how long a UE waits after a refusal, or the loss of its context.
	registerAfter = 500 * ms
	// A source gNB cancels a handover that has taken relocationTimer.
	relocationTimer = 2 * second
	// A source edge gives up an idle move that has not been committed after idleMoveWait, as edge.sendIdle does.
	idleMoveWait = 10 * second
)

// standardRadio is what a handset has in place of a Beam: a played, or an nrUE.
type standardRadio interface {
	// measure is called every measureEvery.
	measure()
	// losePower has the UE forget its session, with no word to the network.
	losePower()
	deregister()
	// goIdle releases the UE's radio. A packet in either direction brings it back.
	goIdle()
	// changeEdge takes the UE to another edge of the same core, if there is one.
	changeEdge()
	send(ip session.Packet)
	// uplinkMayBunch reports whether the UE's packets wait somewhere, so that they may pass the allowance for voice all at once.
	uplinkMayBunch() bool
}

// played is a handset whose UE this file plays.
type played struct{ *handset }

// standardUE is the state of such a UE.
type standardUE struct {
	at         *ueContext // that its radio is at, or was at last; nil if it is not registered
	inAir      bool       // it is between two gNBs
	idle       bool
	registerAt time.Duration
	// The session and the address that it had when it lost its gNB, if it would still use them.
	lost        session.ID
	lostAddress session.Address
}

// ran is how the gNBs of a world behave.
type ran struct {
	// These are the shares of handovers that the target refuses, that the UE comes back from, and that the source cancels though the UE has gone.
	rejected, returned, raced float64
	standsBy                  bool          // edges keep each other's checkpoints
	airTime                   time.Duration // the longest that a UE is between gNBs
	// onStep, if set, follows each step of a handover at the edge that took it.
	onStep func(*edgeNode)
}

// switchOnStandard gives a subscriber a new standard UE.
func (w *world) switchOnStandard(s *subscriber) *handset {
	h := w.newHandset(s, w.newClock())
	h.sim = s.sim
	if w.layout.wholeEdges {
		h.radio = w.newNRUE(h)
	} else {
		h.radio, h.ue = played{h}, &standardUE{}
	}
	w.every(measureEvery, func() bool {
		h.radio.measure()
		return s.handset == h || h.wanted
	})
	return h
}

// bestEdge returns an edge that is running, of the core that covers the UE for longest, or nil. It prefers the one that the UE is at.
func (h *handset) bestEdge(at *edgeNode) (best *edgeNode) {
	var until time.Duration
	for _, v := range h.sub.cover {
		for _, e := range h.w.edges {
			if e.core == v.core && e.proxy != nil && (v.until > until || v.until == until && e == at) {
				best, until = e, v.until
			}
		}
	}
	return best
}

func (h *handset) coveredBy(e *edgeNode) bool {
	return slices.ContainsFunc(h.sub.cover, func(v cover) bool { return v.core == e.core })
}

// measure registers a UE that wants service, and hands over one whose cover is ending. One that has lost its gNB's cover registers again.
func (h played) measure() {
	u, best := h.ue, h.bestEdge(nil)
	if u.at != nil {
		best = h.bestEdge(u.at.edge)
	}
	switch {
	case !h.wanted || u.inAir:
	case u.at == nil:
		if best != nil && best.stalls == 0 && !h.askForRescue(best) && h.w.now >= u.registerAt {
			h.register(best)
		}
	case u.at.gone: // its edge is restarting
	case !h.coveredBy(u.at.edge):
		h.w.mark("a UE loses its gNB")
		h.abandonContext()
	case best != nil && best != u.at.edge && h.address != 0 && !u.at.asking:
		h.handOverTo(best)
	}
	if u.at != nil && h.address != 0 && !u.at.asking {
		u.at.chooseStandby()
	}
}

func (h *handset) register(e *edgeNode) {
	var ephemeral [32]byte
	_, _ = h.w.entropy.Read(ephemeral[:]) // ChaCha8 never fails
	t := h.w.topology
	who := proxy.Identity{Scheme: aka.ProfileA, Output: aka.Conceal(h.sim.IMSI, len(t.MNC), t.HomeKey, ephemeral), Home: h.sim.Home}
	h.beAt(e.add(h, e.proxy.Register(e.clock.read(), who, h.sub.cell)))
	h.ue.idle, h.ue.lostAddress = false, 0
	e.alarm.wake()
}

func (h *handset) beAt(c *ueContext) { h.ue.at, h.counter = c, c.counter }

// loseContext has the UE register again, with no word to the edge that had it.
func (h *handset) loseContext() {
	h.ue.lost, h.ue.lostAddress = h.session, h.address
	h.ue.at, h.ue.inAir, h.ue.registerAt = nil, false, h.w.now+registerAfter
	h.served, h.address = false, 0
}

// abandonContext has the UE's gNB release it, which leaves its edge with a UE that it takes to be idle.
func (h *handset) abandonContext() {
	if c := h.ue.at; c != nil {
		c.hold()
		h.loseContext()
	}
}

func (h played) losePower() {
	h.abandonContext()
	h.ue.lostAddress = 0
}

func (h played) changeEdge() {
	if c := h.ue.at; c != nil && !c.asking && !h.ue.inAir && h.address != 0 && c.edge.twin() != nil {
		h.w.mark("a handover within a core")
		h.handOverTo(c.edge.twin())
	}
}

// deregister ends the UE's context, and any handover of it.
func (h played) deregister() {
	if c := h.ue.at; c != nil {
		c.do(func(p *proxy.Proxy, now mono.Time) {
			c.gone = true
			p.Detach(now, c.ue)
		})
		h.loseContext()
	}
	h.ue.registerAt, h.ue.lostAddress = 0, 0
}

func (c *ueContext) hold() {
	c.do(func(p *proxy.Proxy, _ mono.Time) {
		c.holds = true
		p.Hold(c.ue)
	})
}

func (c *ueContext) release() {
	c.do(func(p *proxy.Proxy, now mono.Time) {
		c.holds = false
		p.Release(now, c.ue, session.AllNetworks)
	})
}

func (h played) goIdle() {
	if u := h.ue; u.at != nil && !u.at.asking && h.address != 0 {
		u.idle = true
		u.at.hold()
	}
}

func (h *handset) requestService() {
	if u := h.ue; u.at != nil && u.idle && !u.at.asking {
		u.idle = false
		u.at.release()
	}
}

func (h played) uplinkMayBunch() bool {
	return h.ue.at != nil && (h.ue.at.edge.stalls > 0 || h.ue.at.asking)
}

func (h played) send(ip session.Packet) {
	h.requestService()
	if c := h.ue.at; c != nil && !h.ue.inAir && !h.ue.idle {
		c.do(func(p *proxy.Proxy, now mono.Time) { p.Send(now, c.ue, ip) })
	} else if p := h.w.packetIn(ip); p != nil {
		p.unsent = true
	}
}

func (h *handset) handOverTo(e *edgeNode) {
	c := h.ue.at
	c.asking, c.idle, c.target = true, h.ue.idle, nil
	c.do(func(p *proxy.Proxy, now mono.Time) { p.Prepare(now, c.ue, e.id, c.data()) })
}

// take is the edge's answer to an event.
func (e *edgeNode) take(event *proxy.Event) {
	w, c := e.w, e.contexts[event.UE]
	w.log("edge %v: %x has event %d, cause %d", e.id, event.UE, event.Kind, event.Cause)
	if event.Kind == proxy.Incoming {
		c = e.admit(event)
	}
	switch event.Kind {
	case proxy.Challenged:
		c.answer(event)
	case proxy.Dormant:
		e.dormant[event.Session] = w.contextIn(event.Data).h
	case proxy.DormantDropped:
		if e.proxy.LatestCopy(event.Session).Holder == 0 {
			delete(e.dormant, event.Session)
		}
	case proxy.Authenticated:
		e.proxy.Remember(e.now(), c.ue, c.data())
		if event.IMSI != c.h.sim.IMSI {
			w.fail("identity_and_address", "%v is authenticated as %v", c, event.IMSI)
		}
	case proxy.Attached, proxy.Waiting:
		c.connect(event.Kind == proxy.Waiting)
	case proxy.Prepared:
		c.command(event)
	case proxy.Frozen:
		if c.idle {
			c.notify()
		}
	case proxy.Failed:
		w.mark("a handover between edges fails")
		w.after(w.between(0, 200*ms), func() { c.asking = false })
	case proxy.Ended, proxy.Left:
		c.end(event)
	default:
	}
	if event.Kind >= proxy.Incoming && event.Kind <= proxy.Left {
		e.tookStep()
	}
}

func (c *ueContext) answer(event *proxy.Event) {
	h, w := c.h, c.h.w
	r := aka.Respond(aka.Keys{K: h.sim.K, OPc: h.sim.OPc}, h.sim.SQN, event.RAND, event.AUTN, w.topology.ServingNetwork())
	h.sim.SQN = r.SQN
	w.after(2*radioDelay, func() {
		c.do(func(p *proxy.Proxy, now mono.Time) {
			if r.Outcome == aka.SyncFailure {
				w.mark("a UE resynchronises")
				p.Resync(now, c.ue, r.AUTS)
			} else if c == h.ue.at {
				p.Answer(now, c.ue, r.RESStar)
			}
		})
	})
}

// connect sets up the UE's tunnel, after a page if it is idle.
func (c *ueContext) connect(paged bool) {
	h := c.h
	switch {
	case c != h.ue.at:
	case !h.ue.idle:
		c.release()
	case paged:
		h.w.mark("a UE is paged")
		h.w.after(h.w.between(10*ms, 300*ms), h.answerPage)
	}
}

// answerPage waits out a move that the UE knows nothing of.
func (h *handset) answerPage() {
	h.requestService()
	if h.ue.idle && h.ue.at != nil {
		h.w.after(100*ms, h.answerPage)
	}
}

func (c *ueContext) end(event *proxy.Event) {
	h := c.h
	c.gone = true
	if event.Kind == proxy.Left && c == h.ue.at {
		h.w.fail("atomic_handover", "%v is said to have left, and its radio is still there", c)
	}
	if c == h.ue.at && !h.ue.inAir {
		h.refusal = event.Cause
		h.loseContext()
		h.ue.lostAddress = 0
	}
}

// admit is the target gNB's answer to a handover request.
func (e *edgeNode) admit(event *proxy.Event) *ueContext {
	w := e.w
	source := w.contextIn(event.Data)
	c := e.add(source.h, event.UE)
	c.idle = source.idle
	w.after(w.between(0, 5*ms), func() {
		c.do(func(p *proxy.Proxy, now mono.Time) {
			if w.chance(w.ran.rejected) {
				c.gone = true
				p.Reject(now, c.ue, nil)
			} else {
				p.Remember(now, c.ue, c.data())
				p.Accept(now, c.ue, c.data())
			}
		})
	})
	c.source = source
	return c
}

// command sends the UE to the target's gNB. An idle one is told nothing.
func (c *ueContext) command(event *proxy.Event) {
	h, w := c.h, c.h.w
	target := w.contextIn(event.Data)
	if c != h.ue.at || target.source != c { // a gNB commands only the connection for which it asked
		c.cancel()
		return
	}
	c.target = target
	if !c.edge.proxy.Lend(c.edge.now(), c.ue) {
		return
	}
	c.edge.proxy.Freeze(c.edge.now(), c.ue)
	w.after(relocationTimer, func() {
		if c.target == target && (!c.idle || target.gone) {
			c.cancel()
		}
	})
	if c.idle {
		w.after(idleMoveWait, func() {
			if c.target == target {
				c.cancel()
			}
		})
		return
	}
	h.ue.inAir = true
	if w.chance(w.ran.raced) {
		w.after(w.between(0, w.ran.airTime), c.cancel)
	}
	w.after(w.between(ms, w.ran.airTime), func() {
		if target.gone || w.chance(w.ran.returned) {
			c.comeBack()
		} else {
			target.notify()
		}
	})
}

func (c *ueContext) cancel() {
	c.do(func(p *proxy.Proxy, now mono.Time) {
		c.target, c.asking = nil, false
		p.Cancel(now, c.ue)
	})
}

// comeBack is a UE that has not reached its target, and asks its old gNB to re-establish it.
func (c *ueContext) comeBack() {
	h := c.h
	if c != h.ue.at {
		return
	}
	h.w.mark("a UE comes back from a handover")
	h.ue.inAir = false
	if c.gone {
		h.loseContext()
	}
	c.cancel()
}

// notify tells the target that the UE has come.
func (c *ueContext) notify() {
	h := c.h
	switch {
	case c.source != h.ue.at && h.ue.at != nil || !h.wanted:
	case c.gone:
		c.source.comeBack()
	case c.edge.stalls > 0:
		h.w.after(10*ms, c.notify)
	case h.ue.at != nil:
		h.w.mark("handed over between edges")
		h.beAt(c)
		h.ue.inAir, h.served = false, false
		c.do(func(p *proxy.Proxy, now mono.Time) { p.Commit(now, c.ue) })
		if !c.idle {
			c.release()
		}
	}
}
