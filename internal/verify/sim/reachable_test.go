package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
)

// translator is address translation before one phone. It notes when that last sent to each node.
type translator struct {
	s      scene
	sentAt map[*node]time.Duration
}

func (translator) held(*life, *session.Held)   {}
func (translator) event(*handset, phone.Event) {}

func (t translator) onAir(_ *handset, n *node, uplink bool, _ []byte) {
	if uplink {
		t.sentAt[n] = t.s.now
	}
}

func TestEveryReplicaCanReachAPhoneBehindAddressTranslation(t *testing.T) {
	const mappingLasts = 30 * second
	l := usual()
	l.keepAlive = 15 * second
	for name, every := range map[string]time.Duration{"idle": time.Hour, "sending now and then": 5 * second} {
		stage(t, name, 1, l, func(s scene) {
			nat := translator{s, map[*node]time.Duration{}}
			s.onlooker = nat
			a := s.provisioned(planeA)
			s.setCover(a, cover{planeA, never}, cover{planeB, s.now + time.Hour})
			a.handset.attach()
			s.servedBy(a, planeA, 5*second)
			s.run(second)
			s.stream(&talk{}, a, nil, flow{bytes: 100, every: every})
			for range 40 {
				for _, n := range append(s.nodesOfCore(planeA), s.nodesOfCore(planeB)...) {
					s.require(nat.sentAt[n] != 0 && s.now-nat.sentAt[n] < mappingLasts, "%v is shut out", n.id)
				}
				s.run(second)
			}
		})
	}
}

// fade cuts a phone's radio both ways, and returns what ends that.
func (s scene) fade(a *subscriber) (end func()) {
	return s.afflict([]*link{&a.handset.up, &a.handset.down}, trouble{cuts: 1})
}

func TestAPhoneThatWasParkedInAFadeCanBeCalled(t *testing.T) {
	stage(t, "under its last core", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		end := s.fade(a)
		s.announce(planeA, planeB, a.cell, second, second)
		s.within(15*second, "it is parked", func() bool { return s.describe(a).Session.Owner == 0 })
		s.run(second)
		end()
		since := s.now
		s.stream(&talk{}, nil, a, voiceFlow)
		s.within(second, "it hears the call", func() bool { return s.heardBytes(nil, a, since) > 0 })
	})
}

type lastDatagram []byte

func (d *lastDatagram) Send(_ netip.AddrPort, data []byte) { *d = slices.Clone(data) }

// forge gives a phone a clear message in the name of its core.
func (h *handset) forge(m wire.Coder) {
	var datagram lastDatagram
	w := radio.NewWriter(&datagram, 1)
	w.Clear(radio.Path{To: 1, Node: h.stamp.Node}, m)
	w.Flush()
	h.do(func(b *phone.Beam, now mono.Time) { b.Receive(now, slices.Clone(datagram)) })
}

func TestNobodyWithoutAKeyEndsASession(t *testing.T) {
	stage(t, "in a fade", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		h, id := a.handset, a.handset.session
		h.forge(&radio.Page{Session: id, Fence: 9})
		s.run(100 * ms)
		s.require(h.count(phone.Left) == 0, "it has believed a forged page")

		end := s.fade(a)
		s.send(a, nil, dataFlow)
		s.within(10*second, "it searches", func() bool { return h.count(phone.Left) > 0 })
		for _, proof := range [][]byte{nil, nil, make([]byte, 8), {1}} {
			h.forge(&radio.Refusal{Session: id, Cause: session.CauseSessionGone, Proof: proof})
			s.run(100 * ms)
		}
		end()
		s.servedBy(a, planeA, 5*second)
		s.require(h.session == id && h.count(phone.Ended) == 0, "it has given up its session")
	})
}

func TestSparseFramesCrossShardsWhileTheirReceiversAnchorIsDown(t *testing.T) {
	l := usual()
	l.cores[planeA-1].Shards = 2
	stage(t, "every 450 ms", 1, l, func(s scene) {
		anchorOf := func(sub *subscriber) session.CoreID { return s.topology.AnchorOf(sub.handset.address).Core() }
		var from, to *subscriber
		for range 30 {
			switch sub := s.attached(planeA); {
			case to == nil && anchorOf(sub) == otherGround:
				to = sub
			case to != nil && anchorOf(sub) == ground && sub.handset.stamp.Node.Shard() != to.handset.stamp.Node.Shard():
				from = sub
			}
			if from != nil {
				break
			}
		}
		s.require(from != nil, "no two phones differ in both shard and anchor")
		sparse, talking := voiceFlow, &talk{}
		sparse.every = 450 * ms
		s.stream(talking, from, to, sparse)
		s.run(second)
		for _, n := range s.nodesOfCore(otherGround) {
			n.kill(diskKept)
		}
		s.run(6 * second)
		s.hush(talking)
		s.requireEachPacketOnce()
	})
}

func TestAnIdlePhoneWhoseCoreDiesCanBeCalledAtAnother(t *testing.T) {
	for after, limit := range map[time.Duration]time.Duration{0: 4 * second, 20 * second: 4 * second} {
		for name, f := range map[string]flow{"voice": voiceFlow, "one datagram a second": {bytes: 100, every: second}} {
			stage(t, fmt.Sprint(name, " after ", after), 3, usual(), func(s scene) {
				a := s.attached(planeA)
				s.setCover(a, cover{planeA, never}, cover{planeB, never})
				s.run(second)
				s.strikeCore(planeA, "killed")
				s.run(after)
				s.stream(&talk{}, nil, a, f)
				s.within(limit+2*f.every, "it hears the call", func() bool { return a.down.taken > 0 })
			})
		}
	}
}

func TestAPageTakesNoPhoneFromACoreThatIsOnlyCutOff(t *testing.T) {
	stage(t, "for 20 s", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		s.setCover(a, cover{planeA, never}, cover{planeB, never})
		s.isolate(planeA)
		s.stream(&talk{}, nil, a, dataFlow)
		s.run(20 * second)
		s.require(a.handset.count(phone.Left) == 0, "it has left")
	})
}
