package gateway

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// siblingRig is the counts of a node, and of the sibling that it mirrors them to.
type siblingRig struct{ node, sibling *countsRig }

func newSiblingRig() siblingRig {
	r := siblingRig{newCountsRig(), newCountsRig()}
	r.node.mirrors = true
	return r
}

// mirror passes one batch, by way of its encoding.
func (r siblingRig) mirror(latest frame.Incarnation) {
	r.node.now = r.node.now.Add(mirrorEvery)
	batch, _ := r.node.mirror(r.node.now, latest)
	r.sibling.now = r.sibling.now.Add(mirrorEvery)
	r.sibling.keep(r.sibling.now, peer.ReadGatewayMessage(peer.GatewayMessage(batch)).(*peer.Mirror))
}

// answers reports whether the sibling answers a home's request for a reckoning.
func (r siblingRig) answers(home session.ShardID) bool {
	r.sibling.sent = nil
	r.sibling.reckon(r.sibling.now, home.Node(0), &peer.Reckon{Number: 1})
	return len(r.sibling.sent) > 0
}

func TestASiblingAnswersAHomeOnlyOnceWhatItKeepsIsLogged(t *testing.T) {
	cutOff, heard := countsHomes[0], countsHomes[1]
	r := newSiblingRig()
	take := func() {
		for _, home := range countsHomes {
			r.node.take(session.Account{Session: session.NewID(home, 1)}, 100)
		}
		r.mirror(countsLife)
	}
	take()
	if r.answers(cutOff) || r.answers(heard) {
		t.Fatal("it answers while it keeps an unlogged count")
	}
	for range 3 { // the counts never stop rising
		r.node.exchange(func(home session.ShardID) bool { return home == heard })
		take()
	}
	if r.answers(cutOff) || !r.answers(heard) {
		t.Fatalf("it answers the home that is cut off: %v, and the other: %v", r.answers(cutOff), r.answers(heard))
	}

	r.node = newCountsRig()
	r.mirror(frame.GatewayIncarnation(countsLife.Gateway(), countsLife.Life()+1))
	if r.answers(cutOff) {
		t.Fatal("it answers once the node has restarted with no counts")
	}
	own := frame.GatewayIncarnation(countsLife.Gateway()+1, 1)
	r.sibling.flush(r.sibling.now.Add(time.Millisecond), own)
	letter := r.sibling.sent[0]
	batch := peer.ReadGatewayMessage(letter.msg).(*peer.SiblingReceipts)
	if u := batch.Uplinks[0]; frame.GatewayIncarnation(batch.Of, batch.Latest.Life()-u.Before) != countsLife || u.Bytes != 400 {
		t.Errorf("it hands in %+v", batch)
	}
	r.sibling.receive(r.sibling.now, letter.node, &peer.Logged{Number: batch.Number})
	if !r.answers(cutOff) {
		t.Error("it does not answer once that is logged")
	}
}

func TestASiblingKeepsNothingOnceAllIsLogged(t *testing.T) {
	r := newSiblingRig()
	for serial := range uint64(5) {
		r.node.take(session.Account{Session: session.NewID(countsHomes[0], 1+serial)}, 100)
		r.mirror(countsLife)
	}
	r.node.exchange(func(session.ShardID) bool { return true })
	r.mirror(countsLife)
	if r.sibling.hurry(); !r.sibling.saved() {
		t.Error("it still has counts to hand in")
	}
}

// BenchmarkMirror is one batch of 10,000 calls, at both ends.
func BenchmarkMirror(b *testing.B) {
	r := newSiblingRig()
	for serial := range uint64(10_000) {
		r.node.take(session.Account{Session: session.NewID(countsHomes[0], 1+serial)}, 1_000_000)
	}
	for b.Loop() {
		for _, t := range r.node.homes[0].waiting {
			r.node.unmirror(t)
		}
		r.mirror(countsLife)
	}
	r.node.unmirrorAll()
	batch, _ := r.node.mirror(r.node.now, countsLife)
	b.ReportMetric(float64(len(peer.GatewayMessage(batch))), "bytes/batch")
}
