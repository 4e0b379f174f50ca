package phone

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func TestACountThatIsInBothTheCheckpointAndTheBooksStaysOneCount(t *testing.T) {
	p := &phone{env: &env{}, id: 1, relayed: &relayed{}, flows: &flows{}}
	reading := session.Count{Account: session.Account{Session: 1}, Kind: session.GatewayReceipt, Receiver: 5, Bytes: 100}
	p.usage.counts = []*count{{Count: reading, unsaved: true}}
	reading.Bytes = 160
	p.catchUp(&bookRecord{counts: []session.Count{reading}})
	if len(p.usage.counts) != 1 || p.usage.counts[0].Count != reading {
		t.Errorf("it has %d counts, the first %+v", len(p.usage.counts), p.usage.counts[0].Count)
	}
}

func TestTheBooksDoNotRaiseTheSumOfReceiptsAheadOfItsParts(t *testing.T) {
	p := &phone{env: &env{}, id: 1, relayed: &relayed{}, flows: &flows{}}
	reading := session.Count{Account: session.Account{Session: 1}, Kind: session.TakenByPhones, Bytes: 100}
	p.flows.takenByPhones = &count{Count: reading, unsaved: true}
	p.usage.counts = []*count{p.flows.takenByPhones}
	reading.Bytes = 160
	for range 3 {
		p.catchUp(&bookRecord{counts: []session.Count{reading}})
	}
	if p.flows.takenByPhones.Bytes != 100 || len(p.usage.counts) != 2 || p.usage.counts[1].Count != reading {
		t.Errorf("the sum goes on from %d, among %d counts", p.flows.takenByPhones.Bytes, len(p.usage.counts))
	}
}

// checkpointer is a Relay that notes what each checkpoint would have.
type checkpointer struct {
	Relay
	outdated func()
}

func (c checkpointer) Outdated(Index) { c.outdated() }

func TestAStrangersFirstPacketFollowsOneCheckpointThatHasItsFlowAndItsCost(t *testing.T) {
	const size = 100
	r := newReporter()
	p, checkpoints := r.phone, 0
	p.relayed = &relayed{}
	p.relay = checkpointer{outdated: func() {
		checkpoints++
		if f := p.flows; len(f.sources.fromGateways) != 1 || f.filter.unanswered != size || r.accepted != 0 {
			t.Errorf("a checkpoint has %d flows and a cost of %d, after %d packets", len(f.sources.fromGateways), f.filter.unanswered, r.accepted)
		}
	}}
	packet := frame.Pack(nil, p.incarnation(), frame.Data, 1, pathtest.UDP(farHost, p.address, 9, 9, size, false))
	p.takePacket(Stamp{Node: p.node, Epoch: p.epoch}, true, append((&frame.Origin{ID: 1}).Append(nil), packet.Bytes...))
	p.stepCheckpoint()
	if checkpoints != 1 || r.accepted != 1 {
		t.Errorf("it has taken %d checkpoints and %d packets", checkpoints, r.accepted)
	}
}

// Bug 2270: a checkpoint must have the bytes of an overdue verdict, since books leave out the saved receipts of a sender that has been silent since.
func TestASuccessorGoesOnFromAReceiptThatALateVerdictHasProven(t *testing.T) {
	const size, frames = 88, 16
	sender, far := session.NewID(federationtest.Ground.Shard(), 2), pathtest.Address(1)
	c := newCaller(false, 0, far, frame.PhoneIncarnation(sender, 1))
	p := c.phone
	c.path.Answers = false
	for number := range frame.Number(frames) {
		c.receive(frame.Origin{ID: uint64(sender), Epoch: 1, Credit: 1}, frame.Pack(nil, p.incarnation(), frame.Voice, number+1, pathtest.UDP(far, p.address, 4000, 4000, size, true)))
	}
	p.borrowUnproven([]session.Count{p.flows.sources.fromPhones[0].receipts[0].Count})
	c.now = c.now.Add(2 * time.Second)
	c.endTurn()
	c.beam.VerdictOverdue(c.now, 0)
	c.beam.TakeVerdict(c.now, 0, Verdict{0})
	p.report()
	p.counted(p.usage.reports)
	p.noteBooks()
	c.endTurn()

	next := newCaller(false, 0, far, 0).beam
	next.Remove(0)
	i, err := next.Restore(c.now, Remains{State: c.state, TakenAt: c.now, Books: c.books}, federationtest.Plane.Core())
	if err != nil {
		t.Fatal(err)
	}
	if got := next.phone(i).flows.sources.fromPhones[0].receipts[0].Bytes; got != size*frames {
		t.Errorf("it goes on from %d bytes, and the home has %d", got, size*frames)
	}
}

// Bug 2505.
func TestASuccessorKnowsOfAStayThatBeganAfterItsCheckpoint(t *testing.T) {
	c := newCaller(false, 0, farHost, 0)
	p := c.phone
	p.servedBy = federationtest.Plane.Shard()
	p.outdate()
	p.noteStay(&Event{Kind: Arrived, Stamp: Stamp{Node: p.node, Epoch: p.epoch}})
	c.endTurn()

	next := newCaller(false, 0, farHost, 0).beam
	next.Remove(0)
	i, err := next.Restore(c.now, Remains{State: c.state, TakenAt: c.now, Books: c.books}, federationtest.Plane.Core())
	if err != nil {
		t.Fatal(err)
	}
	if got := next.phone(i).stay; got.epoch != p.epoch || got.core != federationtest.Plane.Core() {
		t.Errorf("it knows of %+v", got)
	}
}
