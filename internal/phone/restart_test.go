package phone

import (
	"testing"

	"baton/internal/dataplane/pathtest"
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
