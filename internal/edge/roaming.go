package edge

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge/proxy"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// visit is the part of a roamer's registration in which a ground node has its partner authenticate it, and then answers
// the home's challenge in its SIM's place. Package roaming is that node's side.
type visit struct {
	partner string
	suci    string
	node    session.NodeID
	number  uint64           // of its requests
	awaits  peer.RoamingStep // or zero
	rand    [16]byte         // of the home's latest challenge
	kamf    [32]byte         // the partner's, once the UE has a phone
}

// groundWait is longer than a ground node gives a partner, so it runs out only if that node has failed.
const groundWait = 6 * time.Second

// partnerFor returns the partner whose subscriber an identity is a SUCI of, or nil.
func (e *Edge) partnerFor(id *ie.MobileId5GS) *federation.Partner {
	p := e.topology.PartnerIn(id.PlmnId.MCC + "-" + id.PlmnId.MNC)
	if p == nil || p.AUSF == "" {
		return nil
	}
	return p
}

// beginVisit asks for the partner's challenge. Partners share half the room for registrations equally, so a slow one crowds out only its own.
func (e *Edge) beginVisit(u *ue, p *federation.Partner, id *ie.MobileId5GS, output []byte) {
	suci, ok := writeSUCI(p, id, output)
	node := e.proxy.AnyGroundNode(e.now)
	switch {
	case !ok:
		e.registrar.reject(u, refusal{cause: ie.Cause5GMM_InvalidMandatoryInfo})
	case node == 0 || e.registrar.visits[p.Name] >= maxRegistering/2/len(e.topology.Partners):
		e.registrar.reject(u, tryLater)
	default:
		e.registrar.visits[p.Name]++
		u.roamer = true
		u.registration.visit = &visit{partner: p.Name, suci: suci, node: node, number: e.newRequestNumber(u.conn)}
		e.askGround(u, peer.AskRoaming{Step: peer.PartnerChallenge, SUCI: suci})
	}
}

func (e *Edge) endVisit(r *registration) {
	if r.visit != nil {
		e.registrar.visits[r.visit.partner]--
		r.visit = nil
	}
}

// writeSUCI gives a SUCI the form of TS 29.503 Annex C. Only the partner can read its scheme's output.
func writeSUCI(p *federation.Partner, id *ie.MobileId5GS, output []byte) (string, bool) {
	text := hex.EncodeToString(output)
	if aka.Scheme(id.ProtectionSchemeId) == aka.Null {
		imsi, err := aka.RevealNull(p.MCC, p.MNC, output)
		if err != nil {
			return "", false
		}
		text = strings.TrimPrefix(imsi.String(), p.Prefix())
	}
	routing := routingIndicator(id.RoutingIndDigit)
	suci := fmt.Sprintf("suci-0-%s-%01s-%x-%d-%s", p.Network(), routing, id.ProtectionSchemeId, id.HomeNwPubKeyId, text)
	return suci, len(output) > 0 && len(output) <= aka.MaxSchemeOutput
}

func (e *Edge) askGround(u *ue, m peer.AskRoaming) {
	v := u.registration.visit
	m.Partner, m.Number = v.partner, v.number
	v.awaits, v.rand = m.Step, m.RAND
	e.registrar.awaitCoreFor(u, groundWait)
	e.proxy.AskRoaming(e.now, v.node, &m)
}

func (e *Edge) groundAnswered(from session.NodeID, m *peer.Roaming) {
	c := e.requester(m.Number)
	if c != nil && c.fetch != nil {
		e.partnerAnswered(c.fetch, from, m)
		return
	}
	if c == nil || c.ue == nil || c.ue.registration == nil {
		return
	}
	u, v := c.ue, c.ue.registration.visit
	if v == nil || v.node != from || v.number != m.Number || v.awaits != m.Step {
		return
	}
	if m.Cause == session.CauseNone && m.Step == peer.HomeChallenge && m.RAND != v.rand {
		return
	}
	v.awaits = 0
	e.registrar.awaitCore(u)
	switch {
	case m.Cause != session.CauseNone:
		e.ended(u, m.Cause)
	case m.Step == peer.HomeChallenge:
		e.proxy.Answer(e.now, u.phone, m.RESStar)
	case m.Step == peer.PartnerConfirm:
		v.kamf = m.KAMF
		e.registrar.attach(u, proxy.Identity{IMSI: m.IMSI, Emergency: u.emergencyOnly})
	default:
		e.authenticator.authenticate(u, m.RAND, m.AUTN)
	}
}
