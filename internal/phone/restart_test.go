package phone

import (
	"testing"

	"baton/internal/model/session"
)

func TestACountThatIsInBothTheCheckpointAndTheBooksStaysOneCount(t *testing.T) {
	b, p := &Beam{}, &phone{id: 1, relayed: &relayed{}, flows: &flows{}}
	reading := session.Count{Account: session.Account{Session: 1}, Kind: session.GatewayReceipt, Receiver: 5, Bytes: 100}
	p.counts = []*count{{Count: reading, unsaved: true}}
	reading.Bytes = 160
	b.catchUp(p, &bookRecord{counts: []session.Count{reading}})
	if len(p.counts) != 1 || p.counts[0].Count != reading {
		t.Errorf("it has %d counts, the first %+v", len(p.counts), p.counts[0].Count)
	}
}

func TestTheBooksDoNotRaiseTheSumOfReceiptsAheadOfItsParts(t *testing.T) {
	b, p := &Beam{}, &phone{id: 1, relayed: &relayed{}, flows: &flows{}}
	reading := session.Count{Account: session.Account{Session: 1}, Kind: session.TakenByPhones, Bytes: 100}
	p.flows.takenByPhones = &count{Count: reading, unsaved: true}
	p.counts = []*count{p.flows.takenByPhones}
	reading.Bytes = 160
	for range 3 {
		b.catchUp(p, &bookRecord{counts: []session.Count{reading}})
	}
	if p.flows.takenByPhones.Bytes != 100 || len(p.counts) != 2 || p.counts[1].Count != reading {
		t.Errorf("the sum goes on from %d, among %d counts", p.flows.takenByPhones.Bytes, len(p.counts))
	}
}
