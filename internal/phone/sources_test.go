package phone

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// hub is a relayed phone that has traffic with many others, and what that has cost its edge.
type hub struct {
	*caller
	checkpoints, coded, mostInATurn int // the last two are bytes, of checkpoints and books
}

func newHub(t *federation.Topology, allowance uint64) *hub {
	h := &hub{caller: newCallerIn(t, false, allowance, farHost, 0)}
	h.beam.SetRelay(1, h)
	h.path.Answers = false
	h.phone.wallet.profile.Service.UnansweredBytes = 1 << 30
	h.phone.outdate()
	return h
}

func (h *hub) Outdated(i Index) {
	h.caller.Outdated(i)
	h.checkpoints, h.coded = h.checkpoints+1, h.coded+len(h.state)
}

func (h *hub) turn(input func()) {
	before := h.coded
	h.now, h.books = h.now.Add(2*time.Millisecond), nil
	h.phone.heardFrom(h.phone.node)
	input()
	h.endTurn()
	h.coded += len(h.books)
	h.mostInATurn = max(h.mostInATurn, h.coded-before)
}

func peerID(i int) session.ID { return session.NewID(federationtest.Ground.Shard(), uint64(2+i)) }

// hears reports whether it takes a packet from its i-th peer.
func (c *caller) hears(i int, number frame.Number) bool {
	before, p := len(c.carried), c.phone
	c.receive(frame.Origin{ID: uint64(peerID(i)), Epoch: 1, Credit: 1}, frame.Pack(nil, p.incarnation(), frame.Data, number, pathtest.UDP(p.address+1+session.Address(i), p.address, 9, 9, 60, false)))
	return len(c.carried) > before
}

// flood has so many phones send it a packet each, and returns how many it has taken. Its core saves its counts at once.
func (h *hub) flood(senders int) (taken int) {
	for i := range senders {
		h.turn(func() {
			if h.hears(i, 1) {
				taken++
			}
			h.phone.report()
			h.phone.counted(h.phone.usage.reports)
		})
	}
	return taken
}

func (h *hub) sendTo(i int) {
	p := h.phone
	far := p.address + 1 + session.Address(i)
	p.flows.uplink.Learn(h.now, p.cfg.Topology.PeerOf(far), far, frame.PhoneIncarnation(peerID(i), 1))
	h.beam.SendPacket(h.now, p.index, pathtest.UDP(p.address, far, 9, 9, 60, false))
}

// Bug 4090.
func TestManySendersCostAnEdgeABoundedAmountEach(t *testing.T) {
	const perSender, perTurn = 16 << 10, 640 << 10 // bytes
	for _, senders := range []int{1000, 10_000} {
		h := newHub(federationtest.Small(), 0)
		taken := h.flood(senders)
		if h.coded > perSender*senders || h.mostInATurn > perTurn || taken < min(senders, 1500) {
			t.Errorf("it has taken from %d senders of %d, and coded %d bytes in %d checkpoints, and %d in one turn", taken, senders, h.coded, h.checkpoints, h.mostInATurn)
		}
	}
}

func TestAPhoneThatIsFullStillHearsThoseThatItKnows(t *testing.T) {
	const crowd = 3000
	h := newHub(federationtest.Small(), 0)
	h.flood(crowd)
	h.sendTo(crowd)
	if !h.hears(0, 2) || !h.hears(crowd, 1) || h.hears(crowd+1, 1) {
		t.Error("it is deaf to an earlier sender or to one that it has called, or has room for a stranger")
	}
}

func TestASuccessorTakesNoPacketTwiceOfAFlowThatOnlyTheBooksHave(t *testing.T) {
	const crowd = 150
	for _, at := range []level.Level{level.V6, level.V7} {
		file := federationtest.Small().File
		file.Level = at
		topology, err := federation.New(file)
		if err != nil {
			t.Fatal(err)
		}
		h := newHub(topology, 0)
		h.flood(crowd)
		if books, _ := readBooks(h.books); (books.sources[len(books.sources)-1].address != 0) != (at == level.V7) {
			t.Fatalf("at level %d the books end in %+v", at, books.sources[len(books.sources)-1])
		}
		last := h.caller
		for range 2 { // the first successor dies before it has taken a checkpoint
			next := newCallerIn(topology, false, 0, farHost, 0)
			next.beam.Remove(0)
			i, err := next.beam.Restore(h.now, Remains{State: h.state, TakenAt: h.now, Books: last.books}, federationtest.Plane.Core())
			if err != nil {
				t.Fatal(err)
			}
			next.phone, last = next.beam.phone(i), next
			for n := range crowd {
				flows := next.phone.flows.sources.byAddress[h.phone.address+1+session.Address(n)].flows
				if len(flows) != 1 || !flows[0].Window(frame.Data).Has(1) || flows[0].latestReceipt(1).reading() != 60 {
					t.Fatalf("at level %d it has %d flows from sender %d, or has forgotten its packet", at, len(flows), n)
				}
			}
			last.books = next.phone.appendBooks(nil)
		}
	}
}

// Bug 4222.
func TestAPrepaidUEThatSendsToManyPhonesHasARationOfCheckpoints(t *testing.T) {
	const receivers, perS = 3000, 32 << 20 // bytes
	h := newHub(federationtest.Small(), 1<<30)
	began := h.now
	for i := range receivers {
		h.turn(func() { h.sendTo(i) })
	}
	if rate := float64(h.coded) / h.now.Sub(began).Seconds(); rate > perS || len(h.carried) < 500 {
		t.Errorf("it has sent to %d, and coded %.0f bytes a second", len(h.carried), rate)
	}
}

func TestKnownACheckpointGrowsWithThePhonesThatAUEHasSentTo(t *testing.T) {
	var sizes [2]int
	h := newHub(federationtest.Small(), 0)
	for i := range 2 * (maxAcquaintances + 1000) {
		h.sendTo(i)
		if i%(maxAcquaintances+1000) == maxAcquaintances {
			h.phone.flows.filter.phones = nil
			h.phone.outdate()
			sizes[i/(maxAcquaintances+1000)] = len(h.state)
		}
	}
	var wrong error
	if sizes[1] > sizes[0]*3/2 {
		wrong = fmt.Errorf("it grows from %d bytes to %d", sizes[0], sizes[1])
	}
	known.Bug(t, 4223, wrong)
}
