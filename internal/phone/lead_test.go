package phone

import (
	"testing"
	"time"

	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Bug 2504.
func TestAThawedSourcesBacklogDoesNotHaveItsTargetsRepeatTakenTwice(t *testing.T) {
	for _, voice := range []bool{true, false} {
		far := pathtest.Address(1)
		c := newCaller(false, 0, far, frame.PhoneIncarnation(session.NewID(federationtest.Ground.Shard(), 2), 1))
		send := func(packets int) {
			for range packets {
				c.now = c.now.Add(10 * time.Microsecond)
				c.beam.SendPacket(c.now, 0, pathtest.UDP(c.phone.address, far, 4000, 4000, 32, voice))
				c.beam.Flush(c.now)
			}
		}
		send(1)
		c.beam.Freeze(c.now, 0)
		c.beam.LastState(c.now, 0, true)
		c.beam.Doubt(c.now, 0, c.now.Add(time.Minute))
		c.beam.Thaw(c.now, 0)
		send(1200)

		var receiver flow.Inbound
		var packet frame.Packet
		for _, body := range c.carried {
			if packet.Parse(body) && receiver.Judge(1, &packet) == flow.First {
				receiver.Take(c.now, 1, &packet)
			}
		}
		if packet.Parse(c.carried[0]); receiver.Judge(2, &packet) != flow.Copy || len(c.carried) < 100 {
			t.Errorf("voice %v: after %d packets, the first is not known for a copy", voice, len(c.carried))
		}
		c.beam.Doubt(c.now, 0, 0)
		before := len(c.carried)
		if send(1); len(c.carried) == before {
			t.Errorf("voice %v: it sends nothing once the UE is known to have stayed", voice)
		}
	}
}
