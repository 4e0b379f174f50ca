package phone

import (
	"testing"

	"baton/internal/model/session"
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
