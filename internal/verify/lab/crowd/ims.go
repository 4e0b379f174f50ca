package crowd

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/pcscf"
	"baton/internal/verify/lab/scenario"
)

// The calls of a group with `ims: true` are between IMS addresses, and unmarked. Each begins when its parties' flows have been granted.

// voiceFlows is a crowd's requests for those.
type voiceFlows struct {
	pcscf   *pcscf.PCSCF
	of      map[int32]*voiceFlow // by phone
	granted tray[int32]
	taken   []int32
}

type voiceFlow struct {
	own, far session.Address // that it was last asked for between, or zero
	hangUp   func()
	granted  bool // it stays so if the UE loses its session, since its call goes on in silence
}

func (c *Crowd) usesIMS(s *stream) bool { return c.plan.Groups[s.group].IMS }

// onIMS turns the address of a call's party into that of its IMS session, or back.
func onIMS(party int32, a session.Address) session.Address {
	if party == history.Nobody {
		return a
	}
	return a ^ scenario.IMSBits
}

// readdress does so for both ends of a packet, if it is of such a call, and reports whether it is.
func (c *Crowd) readdress(p *packet) bool {
	if !p.voice || !c.usesIMS(&c.streams[p.stream]) {
		return false
	}
	p.source, p.destination = onIMS(p.from, p.source), onIMS(p.to, p.destination)
	return true
}

// reviewFlow asks for a phone's flow or releases it, and reports whether its call has had one.
func (c *Crowd) reviewFlow(p int32, wanted bool) bool {
	all, partner := &c.voiceFlows, c.streams[c.handsets[p].speaks].to
	f := all.of[p]
	if f == nil {
		f = &voiceFlow{hangUp: func() {}}
		all.of[p] = f
	}
	own, far := c.addressOf(p, partner), c.addressOf(partner, p)
	switch {
	case !wanted:
		f.hangUp()
		f.own, f.granted = 0, false
	case own == 0 || far == 0 || own == f.own && far == f.far:
	default:
		f.hangUp()
		f.own, f.far = own, far
		f.hangUp = all.pcscf.Dial(onIMS(p, own), onIMS(partner, far), voicePort, func() { all.granted.put([]int32{p}) })
	}
	return f.granted
}

// loseFlow follows a registration, which begins with no grant.
func (c *Crowd) loseFlow(p int32) {
	if f := c.voiceFlows.of[p]; f != nil {
		f.own = 0
	}
}

// takeGrants begins the calls whose flows have come.
func (c *Crowd) takeGrants(now mono.Time) {
	all := &c.voiceFlows
	if all.pcscf == nil {
		return
	}
	all.taken = all.granted.take(all.taken)
	for _, p := range all.taken {
		all.of[p].granted = all.of[p].own != 0
		c.reviewCall(now, p)
	}
}
