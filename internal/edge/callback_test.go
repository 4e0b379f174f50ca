package edge_test

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

// Bugs 1400 and 1422.
func TestACallerWithNoSIMKeepsItsAddressUnderAnotherEdge(t *testing.T) {
	rescue := func(r *rig, p *phone) {
		r.announce(r.a, r.b, p.Patch, time.Minute, 5*second)
		r.wait(2 * second)
		r.a.kill()
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
	}
	for name, travel := range map[string]func(*rig, *phone){
		"it is called back there": func(r *rig, p *phone) {
			p.Camp(r.b1.GNB)
			r.sendDown(p, p.Address, false)
		},
		"it leaves the security header out": func(r *rig, p *phone) {
			const headerBytes = 7
			r.ping(p)
			request := p.LastNAS()
			r.sleep(p)
			p.Camp(r.b1.GNB)
			p.SendNAS(request[headerBytes:])
			r.wait(second)
			r.sendUp(p, false)
		},
		"its edge has died": rescue,
		"it then returns to that edge, which has restarted": func(r *rig, p *phone) {
			rescue(r, p)
			r.Await(5*second, "it is rescued", p.Serving)
			r.a.start()
			r.a1.connect()
			r.a2.connect()
			r.wait(200 * ms)
			r.sleep(p)
			p.Camp(r.a1.GNB)
			r.sendUp(p, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newEmergencyRig(t, withStandIns)
			p := r.newPhone()
			p.IMSI, p.Patch = session.IMSI{}, 7
			p.DialEmergency(r.a1.GNB)
			r.Await(2*second, "it is served", p.Serving)
			r.ping(p)
			r.sleep(p)
			address := p.Address
			travel(r, p)
			r.Await(15*second, "it is served again", p.Serving)
			r.wait(5 * second)
			r.require(p.Address == address && p.Registrations == 1, "after %d registrations %v has become %v", p.Registrations, address, p.Address)
			r.ping(p)
		})
	}
}
