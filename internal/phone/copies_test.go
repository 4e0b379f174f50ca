package phone

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

var gatewayOfCall = frame.GatewayIncarnation(federationtest.Gateway, 1)

// twoLegs is a caller whose core sends each frame by both legs.
type twoLegs struct {
	*caller
	writer   *radio.Writer
	datagram []byte
	counters [session.Legs]uint32
	number   frame.Number
}

func (c *twoLegs) Send(_ netip.AddrPort, data []byte) { c.datagram = slices.Clone(data) }

// seal returns a leg's next datagram, with the latest frame.
func (c *twoLegs) seal(leg session.Leg) []byte {
	p := c.phone
	f := frame.Frame{Origin: frame.Origin{ID: 1}, Packet: frame.Pack(nil, p.incarnation(), frame.Voice, c.number, pathtest.UDP(farHost, p.address, 4000, 4000, 60, true))}
	f.Origin.Ack = frame.Ack{By: gatewayOfCall, Credit: p.wallet.profile.Rating(), Taken: 60 * uint64(c.number)}
	c.counters[leg]++
	h := radio.Header{Kind: radio.KindPacket, Hears: true, Session: p.id, Epoch: 1, Version: 1, Counter: c.counters[leg]}
	c.writer.Frame(radio.Path{Node: p.node.Shard().Node(p.replicas.Of(leg))}, p.cipher.Packets, &h, &f)
	c.writer.Flush()
	return c.datagram
}

// speak begins the next 20 ms, in which other calls' records show that both replicas hear the Beam.
func (c *twoLegs) speak() {
	c.endTurn()
	c.path.Asked++
	c.path.Settled = c.path.Asked
	c.now, c.number = c.now.Add(20*time.Millisecond), c.number+1
	c.beam.SendPacket(c.now, 0, pathtest.UDP(c.phone.address, farHost, 4000, 4000, 60, true))
	for replica := range c.phone.shardSize() {
		c.beam.monitor.hear(c.now, c.phone.node.Shard().Node(replica), c.now)
	}
	c.carried = nil
}

// inInterval returns a call just after leg 0 has brought a frame, early in an interval.
func inInterval(t *testing.T) *twoLegs {
	t.Helper()
	c := &twoLegs{caller: newCallerIn(withThreeReplicas(t), true, 0, farHost, gatewayOfCall)}
	c.writer = radio.NewWriter(c, 1)
	for range 200 {
		c.speak()
		c.beam.Receive(c.now, c.seal(0))
		if due := c.phone.dueCopies; c.phone.inInterval && c.number > 50 && c.phone.second() != c.phone.node && due.serials[0] != 0 && due.serials[1] == 0 && due.unread < mostUnread {
			return c
		}
		c.beam.Receive(c.now, c.seal(1))
	}
	t.Fatal("no interval has begun")
	return nil
}

func (c *twoLegs) acknowledged() uint32 { return c.phone.streams.slot(c.phone.second()).records.High() }

// delivered counts the downlink since speak. The rest of what was carried is uplink, which a change of legs repeats.
func (c *twoLegs) delivered() (packets int) {
	for _, ip := range c.carried {
		if session.Packet(ip).Valid() && session.Packet(ip).Source() == farHost {
			packets++
		}
	}
	return packets
}

// spoiled returns a datagram that cannot be opened.
func spoiled(datagram []byte) []byte {
	datagram[len(datagram)-1]++
	return datagram
}

func TestASecondCopyIsAcknowledgedUnread(t *testing.T) {
	c := inInterval(t)
	c.beam.Receive(c.now, spoiled(c.seal(1)))
	if c.acknowledged() != c.counters[1] || c.delivered() != 1 || !c.phone.inInterval {
		t.Errorf("it has seen counter %d of %d, and delivered %d packets", c.acknowledged(), c.counters[1], c.delivered())
	}
}

func TestLegOneBringsEveryFrameThatLegZeroLoses(t *testing.T) {
	c := inInterval(t)
	for c.beam.Receive(c.now, c.seal(1)); c.number < 1000; {
		c.speak()
		if first := c.seal(0); c.number%7 != 0 && c.number/130 != 3 { // now and then, and for longer than serials differ
			c.beam.Receive(c.now, first)
		}
		if c.beam.Receive(c.now, c.seal(1)); c.delivered() != 1 {
			t.Fatalf("frame %d was delivered %d times", c.number, c.delivered())
		}
	}
}

func TestForgedCopiesAdvanceAReplayWindowOnlyALittle(t *testing.T) {
	c := inInterval(t)
	sent := c.counters[1]
	c.counters[1] += 2
	if c.beam.Receive(c.now, spoiled(c.seal(1))); c.acknowledged() != sent {
		t.Error("a counter that was not the next has been taken on trust")
	}
	for c.counters[1] = sent; c.number < 500; c.beam.Receive(c.now, c.seal(0)) {
		c.beam.Receive(c.now, spoiled(c.seal(1)))
		c.speak()
	}
	if ahead := c.acknowledged() - sent; ahead == 0 || ahead > mostUnread {
		t.Errorf("the window is %d counters ahead of the replica", ahead)
	}
}

// Bug 4167. Somebody on the path forges a copy under each counter that leg 1 is about to use.
func TestAForgedCopyCostsNoRecord(t *testing.T) {
	c := inInterval(t)
	for range 100 {
		sent := c.counters[1]
		for range mostUnread {
			c.beam.Receive(c.now, spoiled(c.seal(1)))
		}
		c.counters[1] = sent
		c.speak()
		genuine := c.seal(1)
		if c.beam.Receive(c.now, slices.Clone(genuine)); c.delivered() != 1 {
			t.Fatalf("frame %d, which only leg 1 has brought, was delivered %d times", c.number, c.delivered())
		}
		if ahead := c.acknowledged() - c.counters[1]; ahead > mostUnread {
			t.Fatalf("the window is %d counters ahead of the replica", ahead)
		}
		c.speak()
		if c.beam.Receive(c.now, genuine); c.delivered() != 0 {
			t.Fatalf("frame %d was delivered again", c.number)
		}
		c.beam.Receive(c.now, c.seal(0))
	}
}
