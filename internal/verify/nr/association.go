package nr

import (
	"context"
	"net/netip"
	"time"

	ngap "github.com/free5gc/ngap/message"

	"baton/internal/edge/sctp"
)

const (
	// ngapPPID is NGAP's payload protocol identifier (TS 38.412 clause 7).
	ngapPPID = 60
	// dialEvery is how often a gNB with no association tries for one.
	dialEvery = 250 * time.Millisecond
	// waitingMessages is the most that wait for an edge to read them. Beyond it the gNB aborts the association.
	waitingMessages = 1 << 16
)

// association is a gNB's way to its edge over real SCTP. Its own goroutines code NGAP, so that packets do not wait for that.
type association struct {
	sctp.Association
	queue chan outgoing
}

type outgoing struct {
	stream  uint16
	message ngap.Message
}

// Connect keeps the gNB set up at an edge until ctx ends, over real SCTP and in place of its Link's N2. It dials again whenever
// the association ends. Run it on a goroutine of its own. post must have a function run on the Network's goroutine, in order.
func (g *GNB) Connect(ctx context.Context, from netip.Addr, edge sctp.Address, post func(func())) {
	post(func() { g.dials = true })
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, dialEvery)
		if dialled, err := sctp.Dial(attempt, from, edge); err == nil {
			g.serve(ctx, &association{dialled, make(chan outgoing, waitingMessages)}, post)
		}
		<-attempt.Done()
		cancel()
	}
}

// serve reads an association until it ends.
func (g *GNB) serve(ctx context.Context, a *association, post func(func())) {
	defer a.Abort()
	defer context.AfterFunc(ctx, a.Abort)()
	go g.write(a, post)
	post(func() {
		g.association = a
		g.SetUp()
	})
	for m, err := a.Read(); err == nil; m, err = a.Read() {
		parsed, malformed := ngap.Parse(m.Data)
		post(func() { g.take(m.Data, parsed, malformed) })
	}
	post(func() {
		g.association, g.Ready = nil, false
		close(a.queue)
		if !g.Retains {
			g.dropAll()
		}
		if g.OnAssociationLost != nil {
			g.OnAssociationLost()
		}
	})
}

func (g *GNB) write(a *association, post func(func())) {
	for out := range a.queue {
		data, err := out.message.MarshalBinary()
		if err != nil {
			post(func() { g.network.Fault(err) })
		} else if a.Write(sctp.Message{Stream: out.stream, PPID: ngapPPID, Data: data}) != nil {
			a.Abort()
			return
		}
	}
}

// sendOn sends an NGAP message, which must not change afterwards. A gNB that dials sends nothing about a UE until it is set up.
func (g *GNB) sendOn(stream uint16, m ngap.Message) {
	if !g.dials {
		g.link.N2(stream, g.network.must(m.MarshalBinary()))
		return
	}
	a := g.association
	if a == nil || stream == ueStream && !g.Ready {
		return
	}
	select {
	case a.queue <- outgoing{stream, m}:
	default:
		g.association = nil
		go a.Abort()
	}
}
