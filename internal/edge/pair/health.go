package pair

import (
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/network/witness"
)

// The plainly sounder member serves. Each tells the other its health, and spec/sounder.pml is the model of what follows.
//
//	no carrier   the active member yields at once, and a mirror takes nothing from one that only stalls
//	heavy loss   the mirror takes the active member for silent, since that may not hear it
//	stolen time, or less loss: the active member yields after a while, and after longer each time.
//
// Every turn waits for the mirror, so a slow one adds its stalls to the active member's own. An edge that already sheds packets
// goes on without it, unless it needs that mirror to take over.
const (
	// A member is slow if it loses slowSteal of its time, and far more than the other.
	slowSteal mono.Steal = 20
	// In a storm, a slow mirror that loses uselessSteal is left unpaired. It could not carry the calls, and the UEs that move have copies at their targets.
	uselessSteal mono.Steal = 45
	// One that is worse yields once that has lasted worseFor. If its own work is the cause, the other will be as bad.
	// So the next wait is worseFactor times as long, until worseForgotten has passed.
	worseFor, worseFactor, worseForgotten = time.Second, 8, time.Hour

	// A member remembers its last stallsKept stalls of activePatience, for stallsFor.
	stallsKept, stallsFor = 3, 3 * time.Second
	// If both members stall, silence is most likely another stall, and a takeover would soon be undone.
	stallingPatience = 3 * MirrorPatience
	// lossyPatience is how long a member whose own link may be at fault leaves its mirror to take over.
	lossyPatience = 250 * time.Millisecond
	// lamePatience is that of a mirror which cannot serve. All that it can save by then is the records.
	lamePatience = time.Second
)

// health is how fit a member's machine is to serve.
type health struct {
	known  bool   // a member of level 6 does not tell
	lame   string // why it cannot serve at all
	gaps   uint8  // in its witnesses' answers
	steal  mono.Steal
	stalls uint8
}

func (h *health) code(c *wire.Codec) {
	c.String(&h.lame)
	wire.Int(c, &h.gaps)
	wire.Int(c, &h.steal)
	wire.Int(c, &h.stalls)
}

// machine is what a process has learnt of its own. It outlasts a Member.
type machine struct {
	lame      string
	steal     mono.StealMeter
	stalls    [stallsKept]mono.Time // when they ended, oldest first
	worseWait time.Duration
	gaveWayAt mono.Time // for being worse
}

// SetLame says why packets for the edge's addresses cannot reach this machine, or nothing if they can.
func (m *Member) SetLame(why string) { m.machine.lame = why }

// SetStorm says whether many UEs are moving to or from the edge.
func (m *Member) SetStorm(is bool) { m.active.inStorm = is }

// SetPressed says whether the edge is so far behind that it sheds packets.
func (m *Member) SetPressed(is bool) { m.active.pressed = is }

// Woke takes each sleep of the Member's goroutine, which was to end at due.
func (m *Member) Woke(now, sleptAt, due mono.Time) { m.machine.steal.Woke(now, sleptAt, due) }

func (m *Member) health() health {
	h := health{known: true, lame: m.machine.lame, gaps: m.panel.gaps(m.now), steal: m.machine.steal.Steal()}
	for _, at := range m.machine.stalls {
		if at != 0 && m.now.Sub(at) < stallsFor {
			h.stalls++
		}
	}
	return h
}

// isWorseThan reports whether it plainly loses more time or more datagrams, and the other is not as plainly worse in any way.
func (h health) isWorseThan(other health) bool {
	return other.known && other.lame == "" && (h.isSlowBeside(other) && other.gaps < manyGaps || h.gaps >= manyGaps && other.gaps == 0 && !other.isSlowBeside(h))
}

func (h health) isSlowBeside(other health) bool {
	return h.steal >= slowSteal && h.steal.FarAbove(other.steal)
}

func (h health) String() string {
	return fmt.Sprintf("loses %d%% of its processor time, and has %d gaps in its core's last answers", h.steal, h.gaps)
}

// patience is how long a mirror hears nothing before it claims the pairing.
func (m *Member) patience() time.Duration {
	switch own, active := m.health(), m.link.partner.health; {
	case own.lame != "":
		return lamePatience
	case own.stalls == stallsKept && (active.stalls > 0 || !active.known) && !active.isWorseThan(own):
		return stallingPatience
	}
	return MirrorPatience
}

// compare has a member that serves give way to a mirror that is plainly sounder.
func (m *Member) compare() {
	a, own, mirror, past := &m.active, m.health(), m.link.partner.health, &m.machine
	if !own.isWorseThan(mirror) || !m.link.hears(m.now) {
		a.notWorseAt = m.now
	}
	if past.gaveWayAt == 0 || m.now.Sub(past.gaveWayAt) > worseForgotten {
		past.worseWait = worseFor
	}
	isDue := m.now.Sub(a.notWorseAt) >= past.worseWait
	a.outruns = a.inStorm && mirror.isSlowBeside(own) && mirror.isWorseThan(own) && (a.outruns || mirror.steal >= uselessSteal)
	a.shuns = (a.outruns || a.pressed && m.mirrorHoldsUp()) && !isDue && own.lame == "" && a.givesWay == "" && !a.yielding
	switch {
	case a.givesWay != "" || m.Role() != Active || m.claims || a.wantsOut || !mirror.known || mirror.lame != "":
	case own.lame != "":
		a.givesWay = own.lame
	case isDue:
		a.givesWay = fmt.Sprintf("it %v; its mirror %v", own, mirror)
		past.worseWait, past.gaveWayAt = min(worseFactor*past.worseWait, worseForgotten), m.now
	}
}

// mirrorHoldsUp leaves out a mirror whose stalls are many, but short. That costs calls little, and is always there to take over.
func (m *Member) mirrorHoldsUp() bool {
	a, steal := &m.active, m.link.partner.health.steal
	hasParted := a.pairAt != 0 && m.now.Sub(a.pairAt) < stallsFor
	return hasParted && steal >= slowSteal || a.shuns && steal >= mono.MuchSteal
}

// GivesWay returns the pairing in which the loop is to stop for a sounder mirror, and why, or else zero. The loop goes on if that changes.
func (m *Member) GivesWay() (_ witness.PairingID, why string) {
	if m.active.givesWay == "" {
		return 0, ""
	}
	return m.seat.terms.id, m.active.givesWay
}

// Stopped says that the loop has posted its last turn of a pairing that GivesWay has returned.
func (m *Member) Stopped(in witness.PairingID) {
	if is, _ := m.GivesWay(); is != 0 && is == in && !m.active.stopped {
		m.active.stopped = true
		m.link.hurry()
	}
}

// missesCore reports whether the active member's link loses most of what it carries, or all.
func (m *Member) missesCore() bool {
	return m.role() == Active && m.now.Sub(m.panel.wholeAt) >= missedAfter
}

// aloneHearsCore reports whether the active member has run, and missed its core, for some time since most witnesses answered this one
// with no gap.
func (m *Member) aloneHearsCore(p *status) bool {
	r := &m.mirror
	switch {
	case !p.missesCore || m.machine.lame != "":
		r.missedAt = 0
		return false
	case r.missedAt == 0:
		r.missedAt, r.provenAt, m.panel.askAt = m.now, 0, m.now
	case m.now.Sub(m.panel.wholeAt) >= missedAfter: // they may have answered it once, between two stalls
		r.missedAt, r.provenAt = max(r.missedAt, m.panel.wholeAt), 0
	case !m.panel.hasSoundLink(m.now, m.witnesses(), r.missedAt):
		r.provenAt = 0
	case r.provenAt == 0:
		r.provenAt = m.now
	}
	return r.provenAt != 0 && p.echo.Sub(r.provenAt) >= provenAfter
}

// awaitMirror claims the pairing of a mirror that is late, and returns when to look again. The fault may be this member's own link,
// and one that went on alone behind that would keep the edge. So it first sees its link whole, or leaves the mirror time to take over.
func (m *Member) awaitMirror() (next mono.Time) {
	p := &m.panel
	switch {
	case m.claims:
		return mono.Never
	case m.silent < suspectAfter:
		p.suspectsAt = 0
		return m.now.Add(suspectAfter - m.silent)
	case p.suspectsAt == 0:
		p.suspectsAt, p.askAt = m.now, m.now
	}
	switch a := &m.active; {
	case !p.couldClaim(m.seat.terms, p.suspectsAt):
		return m.await(lossyPatience)
	case (a.yielding || a.stopped) && m.link.partner.health.steal >= slowSteal: // it has stopped for this mirror, whose stalls are known
		return m.await(yieldPatience)
	}
	return m.await(activePatience)
}
