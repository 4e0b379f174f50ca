package sim

import "testing"

// These tests bound what docs/promises.md leaves unpromised, and fail if a limit no longer exists.

// The next replica cannot know whether the silent one metered a packet.
func TestDeadReplicaOfTheTargetLeavesOnlyItsOwnPacketsUnbilled(t *testing.T) {
	stage(t, "it has been dead for a while", 10, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		s.stageGrant(a, planeB)
		dead := s.onPath(planeB.Shard(0), a)
		dead.kill(diskKept)
		s.run(4 * second)
		s.stream(upload, a, nil, dataFlow)
		s.handOver(planeB, a)
		s.hush(upload)
		dead.start()
		s.demandRest()
		s.requireEachPacketOnce()
		// The phone sends that replica a radio round trip of packets that the source refused, and 30 ms of new ones.
		unbilled, most := int(s.heardBytes(a, nil, 0)-a.billedUp)/dataFlow.bytes, int((2*radioDelay+30*ms)/dataFlow.every)+1
		s.require(unbilled > 0 && unbilled <= most, "%d packets were not billed", unbilled)
	})
}

// The source switched it on board, so the anchor sees only the repeat, and data has no numbers at the phone.
func TestDataBetweenPhonesThatArrivesTwiceIsBilledOnce(t *testing.T) {
	stage(t, "the sender leaves the receiver's core", 10, usual(), func(s scene) {
		a, b, upload := s.attached(planeA), s.attached(planeA), &talk{}
		s.stream(upload, a, b, dataFlow)
		s.run(500 * ms)
		s.handOver(planeB, a)
		s.hush(upload)
		twice := 0
		for _, p := range s.packets {
			s.require(p.copies == 1 || p.copies == 2, "%v was heard %d times", &p, p.copies)
			twice += p.copies - 1
		}
		s.require(twice > 0 && twice <= int(80*ms/dataFlow.every), "%d packets were heard twice", twice)
		s.requireEachArrivalBilledOnce()
	})
}
