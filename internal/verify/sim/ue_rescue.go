package sim

import (
	"baton/internal/base/mono"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// This file plays a UE whose edge has restarted or died.

// restore gives a context that the gNB has retained to the edge's new process. A handover that was under way is cancelled.
// Expect implements proxy.Heir.
func (*edgeNode) Expect(proxy.Serial, []byte) bool { return true }

// Inherit implements proxy.Heir.
func (e *edgeNode) Inherit(now mono.Time, event *proxy.Event) {
	if event.UE == 0 {
		return
	}
	if event.Edge != 0 { // this edge keeps no record of a handover
		e.proxy.Reject(now, event.UE, nil)
		return
	}
	e.proxy.Cancel(now, event.UE)
	c := e.w.contextIn(event.Data)
	c.ue, c.gone, c.holds, c.asking, c.target, c.standby = event.UE, false, true, false, nil, nil
	e.contexts[c.ue], e.all = c, append(e.all, c)
	if c == c.h.ue.at {
		c.h.served = false
	}
}

// chooseStandby has the edge of the next core in the federation file keep the UE's checkpoints.
func (c *ueContext) chooseStandby() {
	w := c.h.w
	if !w.ran.standsBy || c.standby != nil {
		return
	}
	for _, e := range w.edges {
		if e.core == c.edge.core%session.CoreID(len(w.layout.cores))+1 {
			c.standby = e
			c.edge.refuges = append(c.edge.refuges, e.core)
			c.do(func(p *proxy.Proxy, now mono.Time) { p.Standby(now, c.ue, e.id, true) })
			return
		}
	}
}

// askForRescue has a UE that has lost its gNB go on at another edge, and reports whether that knows it.
func (h *handset) askForRescue(e *edgeNode) bool {
	u := h.ue
	if u.lostAddress == 0 || e.dormant[u.lost] != h {
		return false
	}
	id := e.proxy.Rescue(e.clock.read(), e.proxy.LatestCopy(u.lost))
	e.alarm.wake()
	if id == 0 || e.contexts[id] != nil { // a UE that has lost its gNB does not find its old context again
		return false
	}
	h.w.mark("a UE is rescued")
	c := e.add(h, id)
	c.rescued = true
	h.beAt(c)
	h.address, u.idle = u.lostAddress, false
	c.do(func(p *proxy.Proxy, now mono.Time) { p.Remember(now, id, c.data()) })
	return true
}
