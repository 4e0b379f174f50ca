package host

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
)

// openN3 returns an edge's N3, whose first queue has little room, and a gNB's.
func openN3(t *testing.T) (n3, gnb *udp.Conn) {
	t.Helper()
	var conns [2]*udp.Conn
	for i := range conns {
		c, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		conns[i] = c
	}
	n3 = conns[0]
	if err := errors.Join(n3.OpenQueueFor(gtpu.Evidence()), unix.SetsockoptInt(n3.Sockets()[0], unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)); err != nil {
		t.Fatal(err)
	}
	return n3, conns[1]
}

// numbered returns a packet of some tunnel.
func numbered(teid, number uint32) []byte {
	return gtpu.AppendDownlink(nil, teid, 1, binary.BigEndian.AppendUint32(make([]byte, 84), number))
}

// readUntil gives take each message, until that has had enough.
func readUntil(t *testing.T, q *n3Queues, take func(gtpu.Message) (enough bool)) {
	t.Helper()
	for giveUp := time.Now().Add(10 * time.Second); time.Now().Before(giveUp); {
		for _, d := range q.Read(0, 0) {
			if m, _ := gtpu.Parse(d.Data); take(m) {
				return
			}
		}
	}
	t.Fatal("some datagrams have been lost")
}

// Bug 3041.
func TestAFloodOfUplinkDisplacesNothingThatABillDependsOn(t *testing.T) {
	const places = 44
	n3, gnb := openN3(t)
	q, to := &n3Queues{socket: n3}, n3.LocalAddr()
	for range 100 {
		gnb.Send(to, numbered(gtpu.Forwarding-1, 0))
		gnb.Flush()
	}
	for place := range places { // at each place of a run
		for i := range places {
			teid := uint32(gtpu.Forwarding - 1)
			if i == place {
				teid = gtpu.Forwarding
			}
			gnb.Send(to, numbered(teid, 1))
		}
		gnb.Flush()
	}
	gnb.Send(to, numbered(1, 1))
	gnb.Send(to, gtpu.AppendErrorIndication(nil, 1, to.Addr()))
	gnb.Flush()
	gnb.Send(to, gtpu.AppendEchoResponse(nil, 1))
	gnb.Flush()
	var flood, forwarded, refusals, answers int
	readUntil(t, q, func(m gtpu.Message) bool {
		switch {
		case m.Type == gtpu.ErrorIndication:
			refusals++
		case m.Type == gtpu.EchoResponse:
			answers++
		case m.TEID == gtpu.Forwarding:
			forwarded++
		case m.Type == gtpu.GPDU && m.Payload[87] == 0:
			flood++
		}
		return flood > 0 && forwarded == places && refusals == 1 && answers == 1
	})
	if flood == 100 {
		t.Error("the first queue has had room for the whole flood")
	}
}

// twoQueues is a socket whose datagrams have all come.
type twoQueues struct {
	queues [2][]arrival
	readAt [2]mono.Time
	full   bool
}

func (s *twoQueues) read(queue int) (batch []udp.Datagram) {
	s.readAt[queue] = mono.Now()
	for q := &s.queues[queue]; len(*q) > 0 && len(batch) < fullBatch; *q = (*q)[1:] {
		batch = append(batch, udp.Datagram{Data: (*q)[0].Data, Waited: s.readAt[queue].Sub((*q)[0].at)})
	}
	return batch
}

func (s *twoQueues) Read(_, _ mono.Time) []udp.Datagram {
	batch := s.read(0)
	s.full = len(batch) == fullBatch
	return batch
}

func (s *twoQueues) ReadPriority() []udp.Datagram { return s.read(1) }
func (s *twoQueues) Backlog() bool                { return s.full }
func (s *twoQueues) ReadAt() mono.Time            { return s.readAt[0] }
func (s *twoQueues) PriorityReadAt() mono.Time    { return s.readAt[1] }

func TestN3IsReadInTheOrderOfArrival(t *testing.T) {
	for seed := range uint64(200) {
		random, socket, began := rand.New(rand.NewPCG(seed, 0)), new(twoQueues), mono.Now().Add(-time.Millisecond)
		count, perCent := random.IntN(600), random.IntN(101)
		for i := range count {
			queue := &socket.queues[min(perCent/(1+random.IntN(100)), 1)]
			*queue = append(*queue, arrival{udp.Datagram{Data: []byte{byte(i)}}, began + mono.Time(i)})
		}
		q, next := n3Queues{socket: socket}, 0
		for more := true; more; more = q.Backlog() {
			for _, d := range q.Read(0, 0) {
				if at := q.ReadAt().Add(-d.Waited); d.Data[0] != byte(next) || at != began+mono.Time(next) {
					t.Fatalf("seed %d: it has read %d, of %v, in place of %d", seed, d.Data[0], at.Sub(began), next)
				}
				next++
			}
		}
		if next != count {
			t.Fatalf("seed %d: it has read %d of %d", seed, next, count)
		}
	}
}
