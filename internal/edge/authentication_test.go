package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/model/federation"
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
