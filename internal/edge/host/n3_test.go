package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
)

func listen(t testing.TB) *udp.Conn {
	t.Helper()
	c, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func always() bool { return true }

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
	n3, gnb := listen(t), listen(t)
	if err := errors.Join(n3.OpenQueueFor(gtpu.Evidence()), unix.SetsockoptInt(n3.Sockets()[0], unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)); err != nil {
		t.Fatal(err)
	}
	q, to := &n3Queues{socket: n3, isOwn: always}, n3.LocalAddr()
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
		q, next := n3Queues{socket: socket, isOwn: always}, 0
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

// Bug 2524. On one machine both members have the socket, and a successor would take the answers that it missed for a cut.
func TestAMemberThatWasPausedInATurnLeavesN3ToItsSuccessor(t *testing.T) {
	socket := new(twoQueues)
	socket.queues[1] = []arrival{{Datagram: udp.Datagram{Data: gtpu.AppendEchoResponse(nil, 1)}}}
	l := &loop{gate: new(gate), n3Queues: n3Queues{socket: socket}}
	l.fromGNBs.socket = &l.n3Queues
	l.gate.freshUntil.Store(int64(mono.Now().Add(-time.Second)))
	if l.readN3(mono.Now()); len(socket.queues[1]) == 0 {
		t.Error("it has read its successor's answer")
	}
}

// Bug 3104.
func TestAMemberThatIsPausedBetweenN3sQueuesLeavesTheSecond(t *testing.T) {
	socket := new(twoQueues)
	socket.queues[1] = []arrival{{Datagram: udp.Datagram{Data: gtpu.AppendEchoResponse(nil, 1)}}}
	q := n3Queues{socket: socket, isOwn: func() bool { return socket.readAt[0] == 0 }}
	if q.Read(0, 0); len(socket.queues[1]) == 0 {
		t.Error("it has read its successor's answer")
	}
}

// BenchmarkN3 sends and reads a turn's uplink, with the second queue and without.
func BenchmarkN3(b *testing.B) {
	for _, run := range []int{1, 44} {
		for _, queues := range []int{1, 2} {
			b.Run(fmt.Sprintf("run=%d/queues=%d", run, queues), func(b *testing.B) {
				const perTurn = 3 * 44
				n3, gnb, packet := listen(b), listen(b), numbered(1, 0)
				read := n3.Read
				if queues == 2 {
					if err := n3.OpenQueueFor(gtpu.Evidence()); err != nil {
						b.Fatal(err)
					}
					read = (&n3Queues{socket: n3, isOwn: always}).Read
				}
				for b.Loop() {
					for i := range perTurn {
						if gnb.Send(n3.LocalAddr(), packet); (i+1)%run == 0 {
							gnb.Flush()
						}
					}
					for left := perTurn; left > 0; {
						left -= len(read(0, 0))
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*perTurn), "ns/packet")
			})
		}
	}
}
