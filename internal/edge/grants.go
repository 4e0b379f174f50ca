package edge

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Where the federation file lists a P-CSCF as a Diameter peer, the IMS says what a call is (TS 29.214). Its grants are in the UE's context,
// so they move with it. A UE is in a call for as long as it has a live one. The edge marks the packets that fall under it, which is how cores
// know voice, and takes the mark off the others of that session. spec/voicegrants.pml is the model.

const (
	// checkGrantsEvery is under voiceQuiet, since each check keeps the call going though it may only be ringing.
	checkGrantsEvery = 5 * time.Second
	// Only a gNB's refusal refuses a call. After flowPatience with no answer the call goes ahead, on the default flow. UERANSIM never answers.
	flowPatience = 800 * time.Millisecond
	// A gNB also refuses while it hands its UE over (TS 38.413 8.2.3.3). So a refusal stands only after movePatience, and the next gNB is asked.
	movePatience = 300 * time.Millisecond
)

// grantWatch is what need not last of a UE's grants.
type grantWatch struct {
	timer   timer
	running bool
	carried uint8 // a bit for each grant that has carried a packet since the last check
	// order is answered once the gNB and the UE have its flow. If that is forgotten, it is repeated.
	order   *peer.VoiceOrder
	via     session.NodeID
	takenAt mono.Time // when the last new one was
}

// voiceOrdered takes an order. Neither edge of a handover does, since the context has been copied: the order is repeated until one has the UE.
func (e *Edge) voiceOrdered(u *ue, via session.NodeID, m *peer.VoiceOrder) {
	if !u.registered || u.inHandover() {
		return
	}
	u.granted.order, u.granted.via = m, via
	if g := m.Grant; !u.grants.Knows(&g) {
		if outcome := e.judgeOrder(u, m); outcome != peer.VoiceDone {
			e.answerOrder(u, outcome)
			if had := u.grants.Of(g.Call); !had.Live() { // or a late copy might be granted
				g.Media = session.Media{}
				e.setGrants(u, u.grants.With(g))
			}
			return
		}
		u.granted.takenAt = e.now
		e.setGrants(u, u.grants.With(g))
	}
	e.answerIfSettled(u)
}

func (e *Edge) judgeOrder(u *ue, m *peer.VoiceOrder) peer.VoiceOutcome {
	g := &m.Grant
	switch {
	case !g.Live():
	case !u.sessions[g.Network].exists():
		return peer.VoiceNoSession
	case g.Network == session.SOS:
	case !u.service.Voice || u.barred || u.noCredit:
		return peer.VoiceNotAllowed
	case !u.voice.inCall && (m.Full || !e.admitsCall(u, g.Far)):
		return peer.VoiceNoRoom
	}
	return peer.VoiceDone
}

func (e *Edge) answerOrder(u *ue, outcome peer.VoiceOutcome) {
	e.proxy.AnswerVoice(e.now, u.granted.via, u.granted.order, outcome)
	u.granted.order = nil
}

// answerIfSettled answers the order that waits, if there is one, unless its flow is still being set up. An idle UE gets that when it connects.
func (e *Edge) answerIfSettled(u *ue) {
	if u.granted.order == nil || u.inHandover() {
		return
	}
	ordered := u.granted.order.Grant
	held, n := u.grants.Of(ordered.Call), ordered.Network
	switch {
	case !ordered.Live():
	case !held.Live():
		e.answerOrder(u, peer.VoiceNoRoom)
		return
	case u.conn == nil || !u.conn.tunnels.active().Has(n):
	case n != session.SOS && u.conn.refusals.voiceFlow.Has(n): // an emergency call goes on the default flow
		if e.now.Sub(u.granted.takenAt) >= movePatience {
			e.answerOrder(u, peer.VoiceNoRoom)
			held.Media = session.Media{}
			e.setGrants(u, u.grants.With(held))
		}
		return
	case u.conn.refusals.voiceFlow.Has(n), e.now.Sub(u.granted.takenAt) >= flowPatience:
	case u.procedure == modifying, u.sessions[n].filters != u.filtersOf(n):
		return
	}
	e.answerOrder(u, peer.VoiceDone)
}

func (x *context) grantedOn() (set session.Networks) {
	for i := range x.grants {
		if x.grants[i].Live() {
			set |= x.grants[i].Network.Set()
		}
	}
	return set
}

// setGrants begins and ends the UE's call at once.
func (e *Edge) setGrants(u *ue, grants session.VoiceGrants) {
	before := u.grantedOn()
	u.grants = grants
	e.touch(u)
	e.keepGranted(u)
	for n := range (before &^ u.grantedOn()).All() {
		u.voice.heardOn[n] = e.now.Add(-voiceQuiet)
		u.voice.heard = slices.Max(u.voice.heardOn[:])
	}
	e.watchVoice(u)
}

// keepGranted keeps a UE with a live grant in its call, here or at an edge that it has just come to.
func (e *Edge) keepGranted(u *ue) {
	for i := range u.grants {
		g := &u.grants[i]
		if !g.Live() {
			continue
		}
		e.voiceHeard(u, g.Network, g.Far)
		if !u.granted.running {
			u.granted.running = true
			e.after(&u.granted.timer, checkGrantsEvery, func() { e.checkGrants(u) })
		}
	}
}

// checkGrants ends those that have lapsed, as when their release was lost.
func (e *Edge) checkGrants(u *ue) {
	carried, grants := u.granted.carried, slices.Clone(u.grants)
	u.granted.running, u.granted.carried = false, 0
	for i := range grants {
		switch g := &grants[i]; {
		case !g.Live() || carried&(1<<i) != 0:
		case !u.sessions[g.Network].exists() || time.Duration(g.Quiet)*checkGrantsEvery >= session.VoiceGrantLasts:
			g.Media, g.Quiet = session.Media{}, 0
		default:
			g.Quiet++
		}
	}
	if u.inHandover() || slices.Equal(grants, u.grants) {
		e.keepGranted(u)
	} else {
		e.setGrants(u, grants)
	}
}

// isGranted reports whether a packet falls under one of a UE's grants.
func (e *Edge) isGranted(u *ue, n session.Network, packet session.Packet, uplink bool) bool {
	i := u.grants.Carrying(n, packet, uplink)
	if i < 0 {
		return false
	}
	u.granted.carried |= 1 << i
	if g := u.grants[i]; g.Quiet != 0 {
		g.Quiet = 0
		u.grants = u.grants.With(g)
		e.touch(u)
	}
	if !u.granted.running {
		e.keepGranted(u)
	}
	return true
}

// marksCount reports whether a network's packets are voice by their marks alone.
func (e *Edge) marksCount(n session.Network) bool { return n != session.IMS || !e.topology.HasRx() }

// markUplink gives a packet the mark that the UE's grants call for.
func (e *Edge) markUplink(u *ue, n session.Network, packet session.Packet) {
	switch {
	case n == session.Internet || u == nil:
	case e.isGranted(u, n, packet, true):
		packet.Mark()
	case !e.marksCount(n):
		packet.Unmark()
	}
}

func (e *Edge) isVoiceFor(u *ue, n session.Network, downlink []byte) bool {
	return n != session.Internet && e.isGranted(u, n, downlink, false) || isVoice(downlink) && e.marksCount(n)
}

// filtersOf returns a digest of what the UE must be told of a network's grants, or zero if it has none.
func (x *context) filtersOf(n session.Network) uint32 {
	if !x.grantedOn().Has(n) {
		return 0
	}
	c := wire.Writer(nil)
	for _, g := range x.grants {
		if g.Live() && g.Network == n {
			wire.Int(&c, &g.Far)
			wire.Int(&c, &g.FarPort)
		}
	}
	return crc32.ChecksumIEEE(c.Buffer()) | 1
}

// withFilters completes a modification, so that the UE sends its granted calls on the voice flow (TS 24.501 9.11.4.13).
func (e *Edge) withFilters(u *ue, n session.Network, want pduSession, m *nas.PDUSessModCmd) *nas.PDUSessModCmd {
	had := &u.sessions[n]
	if !want.flows.Has(n2.VoiceFlow) || had.flows.Has(n2.VoiceFlow) && want.filters == had.filters {
		return m
	}
	rule := voiceRule()
	if had.flows.Has(n2.VoiceFlow) && had.filters != filtersInDoubt {
		rule.OpCode = ie.OpCode_ModifyReplaceAllPktFilters
	}
	if !e.marksCount(n) && want.filters != 0 {
		rule.PktFilterList = nil
	}
	for i, g := range u.grants {
		if !g.Live() || g.Network != n {
			continue
		}
		far := g.Far
		if e.topology.AnchorOf(far) != 0 {
			far = e.topology.AddressIn(n, far)
		}
		rule.PktFilterList = append(rule.PktFilterList, ie.PacketFilter{Dir: ie.PFD_BiDir, Id: uint8(n2.VoiceFlow) + 1 + uint8(i), Contents: ie.PacketFilterContents{
			RemoteAddr: far.String() + "/32", LocalAddr: "any", HavePIorNH: true, PIorNH: protocolUDP, RemotePortRange: fmt.Sprintf("%d-%d", g.FarPort, g.FarPort+1),
		}})
	}
	m.AuthoQosRules = &ie.QosRules{Rules: []ie.QosRule{rule}}
	return m
}
