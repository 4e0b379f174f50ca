package sim

import (
	"fmt"
	"testing"

	"baton/internal/protocol/admin"
)

// The source refuses the originals, and the target, which has the change, holds their copies.
func TestServiceRestoredInAHandoverIsBilled(t *testing.T) {
	for name, changes := range map[string][2]admin.Change{
		"top-up": {{Action: admin.SetBalance, Bytes: 1000}, {Action: admin.TopUp, Bytes: 1 << 20, Key: "k"}},
		"unbar":  {{Action: admin.Bar}, {Action: admin.Unbar}},
	} {
		for _, kind := range []string{"far end", "together", "joining", "joined", "leaving", "apart"} {
			for _, voice := range []bool{true, false} {
				stage(t, fmt.Sprintf("%s/%s/voice-%v", name, kind, voice), 30, usual(), func(s scene) {
					s.restoreInAHandover(kind, flow{voice, 60, 20 * ms}, changes[0], changes[1])
				})
			}
		}
	}
}

// restoreInAHandover denies a phone service in a call, and restores it at about the moment of a handover.
func (s scene) restoreInAHandover(kind string, f flow, deny, restore admin.Change) {
	from, to := oneOf(s.world, planeA, ground), oneOf(s.world, planeB, otherGround)
	a := s.attached(from)
	denied, movers := a, []*subscriber{a}
	var b *subscriber
	switch kind {
	case "together":
		b = s.attached(from)
		movers = append(movers, b)
	case "joining":
		b = s.attached(to)
	case "joined":
		b = s.attached(to)
		denied = b
	case "leaving":
		b = s.attached(from)
		denied = oneOf(s.world, a, b)
	case "apart":
		b = s.attached(planeA + ground - from)
		denied = oneOf(s.world, a, b)
	}
	s.edit(denied, deny)
	s.run(500 * ms)
	call := s.converse(a, b, f)
	s.run(500 * ms)
	s.require(denied.handset.barred || denied.handset.noCredit, "the call goes on")
	for _, sub := range movers {
		s.move(sub, 2*second, to)
	}
	s.within(second, "a grant is staged", func() bool { return a.tenures[a.handset.stamp.Epoch+1] != nil })
	s.run(s.between(0, oneOf(s.world, 150*ms, 150*ms, 450*ms)))
	s.edit(denied, restore)
	s.run(2 * second)
	s.hush(call)
	s.require(s.marks["handed over"] == len(movers), "%d phones were handed over", s.marks["handed over"])
	partner := map[*subscriber]*subscriber{a: b, b: a}[denied]
	s.require(s.heardBytes(partner, denied, s.now-2*second) > 0, "the call is not restored")
	s.requireArrivalsBilled()
}

// requireArrivalsBilled demands that a phone pays for just what it heard, and for all of its own that was heard.
func (s scene) requireArrivalsBilled() {
	s.demandRest()
	for _, sub := range s.subscribers {
		var up, down uint64
		for _, p := range s.packets {
			if p.copies > 0 && p.from == sub {
				up += uint64(p.bytes)
			} else if p.copies > 0 && p.to == sub {
				down += uint64(p.bytes)
			}
		}
		s.require(sub.billedUp >= up && sub.billedDown == down, "billed %d up and %d down, for %d and %d", sub.billedUp, sub.billedDown, up, down)
	}
}
