package edge

import (
	"fmt"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A session has its 5QI 1 flow only while it carries voice, since a gNB sets radio aside for each such flow. Unless an
// IMS says when a call starts (see grants.go), the first voice packet does. Until the flow is there, or if the gNB has no room for it,
// voice goes on the default flow.
//
// Only an IMS session's gNB is asked to release that flow. Beside a default flow of 5QI 9, OpenAirInterface's gives it a radio bearer
// of its own, and crashes when that is left empty. So there only the UE is told that the flow has gone. The gNB keeps it for the next
// call, until the connection ends or an N2 handover leaves it behind.

// voiceQuiet is how long a session must be without voice, at least, for its flow to be removed.
const voiceQuiet = 10 * time.Second

// voiceWatch is whether a UE is in a call.
type voiceWatch struct {
	heard     mono.Time
	spoke     mono.Time  // when it last sent voice
	listened  mono.Time  // and was last sent some
	awaitedBy *departure // whose command waits for its next frame, or nil
	cadence   cadence
	inCall    bool
	promised  bool             // a place, while it is handed to this edge
	on        session.Networks // the sessions that carry the call
	heardOn   [session.NetworkCount]mono.Time
	peer      session.Address // that it last sent voice to
	heldUntil mono.Time       // its call has been refused: see budget.go
	since     mono.Time       // when its call began here
	toldAt    mono.Time       // when its gateway was last told of a refusal
	// sparedUp and sparedDown are when a stale packet was last read: see shedding.go.
	sparedUp, sparedDown mono.Time
	timer                timer // runs while inCall
	// asked is the change that is being made, and modified whether the gNB has answered for its part.
	asked    pduSession
	modified bool
}

// refusals is what is not asked for again on a connection, until its gNB changes or the UE's call ends.
type refusals struct {
	voiceFlow session.Networks // the gNB has had no room for one, or has given it up
	change    pduSessions      // the last that the UE has refused, or that was never answered
}

// expedited is the first six bits of the IPv4 type of service that marks voice (DSCP 46).
const expedited, protocolUDP = 46 << 2, 17

func isVoice(packet []byte) bool {
	return len(packet) >= 20 && packet[0]>>4 == 4 && packet[1]&^3 == expedited && packet[9] == protocolUDP
}

// voiceHeard is called for each voice packet, also from within the proxy. So it leaves all work to a timer. It reports false if the call has no place.
func (e *Edge) voiceHeard(u *ue, n session.Network, far session.Address) bool {
	if (!u.voice.inCall || !u.service.Voice) && !e.isCall(u, n, far) {
		return true
	}
	if v := &u.voice; !v.inCall || !v.on.Has(n) {
		if !v.inCall {
			v.on = n.Set()
			if !e.admitsCall(u, far) {
				v.on = 0
				return false
			}
			e.setInCall(u, true)
			v.since = e.now
		}
		v.on |= n.Set()
		e.after(&v.timer, 0, func() { e.watchVoice(u) })
	}
	u.voice.heard, u.voice.heardOn[n] = e.now, e.now
	e.budget.current.voice++
	return true
}

// isCall reports whether the core carries a UE's marked packets as voice. Any UE can mark them, and only a call takes a place.
// far is zero if that is not known yet.
func (e *Edge) isCall(u *ue, n session.Network, far session.Address) bool {
	if n == session.SOS || e.topology.ExemptionOf(far) == session.Emergency {
		return true
	}
	if u.service.FreeDestinations && e.topology.ExemptionOf(far) == session.Free {
		return !u.barred
	}
	return u.service.Voice && !u.barred && !u.noCredit && (far == 0 || e.topology.CarriesVoice(&u.service, far))
}

// keepCall takes a UE that has come with a voice flow, from another gNB or an earlier process, to be in its call still.
func (e *Edge) keepCall(u *ue) {
	e.keepGranted(u)
	for _, n := range []session.Network{session.SOS, session.IMS, session.Internet} { // an emergency has a place in any case
		if u.sessions[n].flows.Has(n2.VoiceFlow) && e.marksCount(n) {
			e.voiceHeard(u, n, 0)
		}
	}
}

func (e *Edge) watchVoice(u *ue) {
	e.setInCall(u, u.voice.inCall && e.now.Sub(u.voice.heard) < voiceQuiet)
	for n := range u.voice.on.All() {
		if !u.voice.inCall || e.now.Sub(u.voice.heardOn[n]) >= voiceQuiet {
			u.voice.on &^= n.Set()
		}
	}
	if u.voice.inCall {
		e.after(&u.voice.timer, voiceQuiet, func() { e.watchVoice(u) })
	} else if u.conn != nil {
		u.conn.refusals = refusals{}
		e.touch(u)
	}
	e.resume(u)
}

// modifyIfDue brings a connected UE's sessions into line with its plan and its call, one at a time (TS 24.501 6.3.2, TS 23.502 4.3.3.2).
func (e *Edge) modifyIfDue(u *ue) {
	c := u.conn
	for n := range c.tunnels.active().All() {
		s, inCall := u.sessions[n], u.voice.inCall && u.voice.on.Has(n)
		if s.flows.Has(n2.VoiceFlow) && !c.tunnels[n].flows.Has(n2.VoiceFlow) && inCall {
			c.refusals.voiceFlow |= n.Set()
		}
		want := s
		want.bitsPerS, want.flows, want.filters = rateOf(u.service), onlyData, 0
		if u.wantsVoiceFlow(n) {
			want.flows, want.filters = want.flows.With(n2.VoiceFlow), u.filtersOf(n)
		}
		if want != s && want != c.refusals.change[n] {
			e.modify(u, n, want)
			return
		}
	}
	e.answerIfSettled(u)
}

func (u *ue) wantsVoiceFlow(n session.Network) bool {
	return u.voice.inCall && u.voice.on.Has(n) && (u.service.Voice || n == session.SOS) && !u.conn.refusals.voiceFlow.Has(n)
}

// lacksVoiceFlow reports whether a connected UE's call is due one.
func (u *ue) lacksVoiceFlow() bool {
	for n := range u.conn.tunnels.active().All() {
		if u.wantsVoiceFlow(n) && !u.sessions[n].flows.Has(n2.VoiceFlow) {
			return true
		}
	}
	return false
}

func (e *Edge) modify(u *ue, n session.Network, want pduSession) {
	c, s := u.conn, &u.sessions[n]
	add, remove := want.flows&^s.flows, s.flows&^want.flows
	if s.filters == filtersInDoubt {
		add = want.flows &^ onlyData
	}
	command := e.smf.wrapped(uint8(want.id), e.withFilters(u, n, want, modification(want, add, remove)))
	u.about, u.voice.asked, u.voice.modified = want.id, want, false
	add &^= c.tunnels[n].flows
	remove &= c.tunnels[n].flows
	if !s.signalling {
		remove = 0
	}
	c.tunnels[n].flows &^= remove
	if want.bitsPerS != s.bitsPerS {
		s.bitsPerS = inDoubt(want.bitsPerS)
	}
	if s.flows.Has(n2.VoiceFlow) && (!want.flows.Has(n2.VoiceFlow) || want.filters != s.filters) {
		s.filters = filtersInDoubt
	}
	first := true
	send := func() {
		switch {
		case first:
			e.send(c, &n2.PDUSessionResourceModifyRequest{IDs: c.IDs, Session: want.id, BitsPerS: want.bitsPerS, Add: add, Remove: remove, QoS: want.qos(n), NAS: e.sealed(u, command)})
		case u.voice.modified:
			e.say(u, command)
		}
		first = false
	}
	e.begin(u, modifying, send, func() {
		c.refusals.change[n] = want
		e.resume(u)
	})
}

// inDoubt returns what a context says of a rate that the UE has been sent, and may or may not have. It is as good as that rate
// for a gNB, and equal to neither that nor the one before. So whichever edge has the UE next tells it its plan's rate again.
func inDoubt(bitsPerS uint64) uint64 { return bitsPerS - 1 }

// filtersInDoubt is the like for a voice flow that the UE has been told to change or remove. No digest is even. If the flow is still wanted,
// the UE is told to create it, which replaces any that it has (TS 24.501 6.3.2.4).
const filtersInDoubt = 2

// modifyAfresh forgets what was asked of a connection's last gNB. resume asks again.
func (e *Edge) modifyAfresh(c *connection) {
	c.refusals = refusals{}
	e.touchConn(c)
	if c.ue.procedure == modifying {
		e.finish(c.ue)
	}
}

// voiceRule has the UE send marked UDP on the voice flow.
func voiceRule() ie.QosRule {
	const voice, precedence = uint8(n2.VoiceFlow), 1
	filter := ie.PacketFilter{Dir: ie.PFD_BiDir, Id: voice, Contents: ie.PacketFilterContents{
		RemoteAddr: "any", LocalAddr: "any", HavePIorNH: true, PIorNH: protocolUDP, TosTrafficClass: fmt.Sprintf("%02xfc", expedited),
	}}
	return ie.QosRule{RuleId: voice, OpCode: ie.OpCode_CreateNewQosRule, Precedence: precedence, QFI: voice, PktFilterList: []ie.PacketFilter{filter}}
}

func modification(want pduSession, add, remove n2.Flows) *nas.PDUSessModCmd {
	const voice = uint8(n2.VoiceFlow)
	m := &nas.PDUSessModCmd{PDUSessId: uint8(want.id), SessAMBR: nasRate(want.bitsPerS)}
	switch {
	case add != 0:
		least, most := fmt.Sprint(n2.VoiceBitsPerS/1000, " Kbps"), fmt.Sprint(n2.MaxVoiceBitsPerS/1000, " Kbps")
		m.AuthoQosRules = &ie.QosRules{Rules: []ie.QosRule{voiceRule()}}
		m.AuthoQosFlowDescs = &ie.QosFlowDescs{Descs: []ie.QosFlowDesc{{
			QFI: voice, OpCode: ie.QFD_Create, EBit: 1, FiveQI: n2.QoS{}.FiveQI(n2.VoiceFlow),
			GFBRUplink: least, GFBRDownlink: least, MFBRUplink: most, MFBRDownlink: most,
		}}}
	case remove != 0:
		m.AuthoQosRules = &ie.QosRules{Rules: []ie.QosRule{{RuleId: voice, OpCode: ie.OpCode_DelExistingQosRule}}}
		m.AuthoQosFlowDescs = &ie.QosFlowDescs{Descs: []ie.QosFlowDesc{{QFI: voice, OpCode: ie.QFD_Del}}}
	}
	return m
}

// resourcesModified takes the gNB's part of the answer. One that lists no session has failed as a whole.
func (e *Edge) resourcesModified(u *ue, m *n2.PDUSessionResourceModifyResponse) {
	c := u.conn
	moved, _ := e.usable(c.gnb, u, m.Moved)
	for n := range c.tunnels.active().All() {
		if to := moved[n]; to != nil && to.Downlink != c.tunnels[n].downlink { // TS 38.413 8.2.3.2
			e.setDownlink(c, n, to.Downlink, c.tunnels[n].flows)
		}
	}
	for _, a := range m.Added {
		if n, ok := u.sessions.find(a.ID); ok && u.conn.tunnels[n].downlink.Exists() {
			u.conn.tunnels[n].flows |= a.Flows
		}
		if a.ID != u.about {
			return // the answer to a request that a release has overtaken
		}
	}
	n, ok := u.sessions.find(u.about)
	if u.procedure != modifying || !ok {
		return
	}
	u.voice.modified = true
	if u.voice.asked.flows&^u.sessions[n].flows&^u.conn.tunnels[n].flows != 0 {
		u.conn.refusals.voiceFlow |= n.Set()
		e.modificationAnswered(u, u.about, false)
	}
}

// modificationAnswered takes the UE's part.
func (e *Edge) modificationAnswered(u *ue, id n2.SessionID, taken bool) {
	n, ok := u.sessions.find(id)
	if u.procedure != modifying || id != u.about || !ok {
		return
	}
	if taken {
		u.sessions[n] = u.voice.asked
	} else {
		u.conn.refusals.change[n] = u.voice.asked
		u.conn.tunnels[n].flows &= u.sessions[n].flows
	}
	e.finish(u)
	e.resume(u)
}
