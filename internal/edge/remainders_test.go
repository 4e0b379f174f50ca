package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
)

// withAndWithout demands that a story finds nothing wrong without its trigger, and returns what it finds with it.
func withAndWithout(t *testing.T, story func(r *rig, trigger bool) error) error {
	t.Helper()
	if wrong := story(newRig(t, federation.Access{}, nil), false); wrong != nil {
		t.Fatalf("without the trigger, %v", wrong)
	}
	return story(newRig(t, federation.Access{}, nil), true)
}

func TestACallOutlivesItsEdgesMachine(t *testing.T) {
	known.Bug(t, 1160, withAndWithout(t, func(r *rig, machineDies bool) error {
		r.a1.Retains = true
		p := r.served(r.a1)
		r.call(p)
		r.wait(second)
		if machineDies {
			r.killWithItsMachine(func() {
				p.Camp(r.b1.GNB)
				r.wait(3 * second)
			})
		} else {
			r.restart(0)
		}
		r.wait(5 * second)
		if lost := p.down.sent - len(p.down.heard); lost > 15 || p.Sessions != 1 {
			return fmt.Errorf("%d frames of downlink are lost, and the UE has had %d sessions", lost, p.Sessions)
		}
		return nil
	}))
}

// The gNB takes each packet and answers Echo. A fade is played by the UE's taking no packet.
func TestAUEPaysForNoDownlinkThatItsRadioLoses(t *testing.T) {
	known.Bug(t, 1161, withAndWithout(t, func(r *rig, fades bool) error {
		p, received := r.served(r.a1), uint64(0)
		p.OnPacket = func(packet []byte) { received += uint64(len(packet)) }
		r.download(p, second)
		if fades {
			p.OnPacket = nil
		}
		r.download(p, second)
		r.wait(second)
		r.require(received > 0, "nothing has arrived")
		if billed := r.finalBills()[p.IMSI][1]; billed != received {
			return fmt.Errorf("%d bytes are billed, and %d arrived", billed, received)
		}
		return nil
	}))
}

func TestAllDownlinkThatAUEHeardIsBilled(t *testing.T) {
	for name, fault := range map[string]func(r *rig, p *phone){
		"its edge's machine dies": func(r *rig, _ *phone) { r.killWithItsMachine(func() { r.wait(second) }) },
		"its gNB dies":            func(r *rig, _ *phone) { r.a1.dead = true },
		"its gNB is not heard": func(r *rig, p *phone) {
			r.a1.mute = true
			r.trickle(p, second)
		},
		"an Echo Request is lost": func(r *rig, p *phone) {
			r.a1.mute = true
			r.trickle(p, 20*ms)
			r.a1.mute = false
			r.trickle(p, second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, 1480, withAndWithout(t, func(r *rig, faulty bool) error {
				p := r.served(r.a1)
				r.trickle(p, 1490*ms)
				if faulty {
					fault(r, p)
				}
				r.wait(15 * second)
				if billed, heard := r.finalBills()[p.IMSI][1], uint64(len(p.down.heard))*88; billed != heard {
					r.require(billed < heard, "%d bytes are billed, and only %d arrived", billed, heard)
					return fmt.Errorf("%d bytes are billed, and %d arrived", billed, heard)
				}
				return nil
			}))
		})
	}
}

func TestARoamerIsRescued(t *testing.T) {
	known.Bug(t, 1485, withAndWithout(t, func(r *rig, roams bool) error {
		p := r.served(r.a1)
		if roams {
			r.a.MakeRoamer()
		}
		r.announce(r.a, r.b, 0, 60*second, 10*second)
		r.wait(5 * second)
		r.a.kill()
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(20 * second)
		if p.Sessions != 1 || !p.Serving() {
			return fmt.Errorf("it has had %d sessions, and is now %v", p.Sessions, p)
		}
		return nil
	}))
}
