package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// awaitAnswer returns as a UE answers the edge's next message.
func (r *rig) awaitAnswer(p *phone) {
	r.Helper()
	last := string(p.LastNAS())
	r.Await(second, "the UE answers", func() bool { return string(p.LastNAS()) != last })
}

func (r *rig) requireSIMIsGood(p *phone, within time.Duration) {
	r.Helper()
	r.Await(within, "the registration ends", func() bool { return p.Serving() || p.AuthRejected })
	r.require(!p.AuthRejected, "the UE is told that its SIM is bad")
	r.ping(p)
}

// Bug 896.
func TestOnlyAWrongKeyGetsAuthenticationReject(t *testing.T) {
	stories := []story{
		{"a UE loses its radio link behind its answer", func(r *rig) {
			p := r.newPhone()
			p.KeepsPartialContext = true
			p.SwitchOn(r.a1.GNB)
			r.awaitAnswer(p)
			r.a1.Reset()
			r.requireSIMIsGood(p, second)
		}},
		{"a SIM refuses many SQNs in a row", func(r *rig) {
			p := r.newPhone()
			p.SwitchOn(r.a1.GNB)
			for range 6 {
				p.SQN += 1 << 20
				r.awaitAnswer(p)
			}
			r.requireSIMIsGood(p, second)
		}},
		{"a wrong RES*", func(r *rig) {
			p := r.newPhone()
			p.IgnoresNAS = true
			p.SwitchOn(r.a1.GNB)
			r.wait(second)
			p.IgnoresNAS = false
			p.SendProtected(&nas.AuthRsp{AuthRspParam: &ie.AuthRspParam{Res: make([]byte, 16)}})
			r.Await(second, "the UE gets Authentication Reject", func() bool { return p.AuthRejected })
		}},
	}
	for _, stall := range []time.Duration{7 * second, 13 * second} {
		for _, sqn := range []uint64{0, 1 << 40} {
			stories = append(stories, story{fmt.Sprintf("N2 stalls for %v, and a slow SIM with SQN %d answers each copy", stall, sqn), func(r *rig) {
				p := r.newPhone()
				p.SQN, p.SIMTakes = sqn, 200*ms
				r.a1.hearsAt = r.Now().Add(stall)
				p.SwitchOn(r.a1.GNB)
				r.requireSIMIsGood(p, 45*second)
				r.wait(40 * second)
			}})
		}
	}
	play(t, stories, federation.Access{}, nil)
}

// Bug 2012. The mesh drops what waits for an edge that has been out of reach for 2 s, and that may be the home's message with K_AMF.
func TestARegistrationEndsSoonAfterACutAtAnyOfItsSteps(t *testing.T) {
	for cutAt := time.Duration(0); cutAt < 60*ms; cutAt += 5 * ms {
		r := newRig(t, federation.Access{}, nil)
		p := r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0]
		p.SwitchOn(r.a1.GNB)
		r.wait(cutAt)
		r.cutOff(r.a.id)
		r.wait(2500 * ms)
		r.Drop = nil
		r.wait(4 * second)
		r.require(p.Serving() && p.MMCause == 0, "after a cut at %v, it is %v", cutAt, p)
		r.ping(p)
		r.wait(20 * second)
		r.require(r.atHome(p).HeldBytes == 0, "after a cut at %v, %d bytes are held", cutAt, r.atHome(p).HeldBytes)
		r.requireExactBills()
	}
}
