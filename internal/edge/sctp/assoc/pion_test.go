package assoc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/logging"
	pion "github.com/pion/sctp"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
)

// pipe is pion's connection. What the test does not take at once is lost.
type pipe struct {
	net.Conn
	in, out chan []byte
	done    <-chan struct{}
}

func (p pipe) Read(into []byte) (int, error) {
	select {
	case packet := <-p.in:
		return copy(into, packet), nil
	case <-p.done:
		return 0, io.EOF
	}
}

func offerTo(queue chan<- []byte, packet []byte) {
	select {
	case queue <- packet:
	default:
	}
}

func (p pipe) Write(packet []byte) (int, error) {
	offerTo(p.out, slices.Clone(packet))
	return len(packet), nil
}

func (pipe) Close() error { return nil }

// pionEchoes dials, and sends back what comes on stream 0 until the pipe is done.
func pionEchoes(conn pipe) {
	a, err := pion.ClientWithOptions(pion.WithNetConn(conn), pion.WithEnableInterleaving(false), pion.WithMaxMessageSize(MaxMessage),
		pion.WithRTOMin(50), pion.WithRTOMax(300), pion.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard}))
	if err != nil {
		return
	}
	s, err := a.AcceptStream()
	for buffer := make([]byte, MaxMessage); err == nil; {
		var n int
		var ppid pion.PayloadProtocolIdentifier
		if n, ppid, err = s.ReadSCTP(buffer); err == nil {
			_, err = s.WriteSCTP(buffer[:n], ppid)
		}
	}
}

func TestPionSeesNoTakeoverUnderLossAndReordering(t *testing.T) {
	const pionsPort, messages = 5000, 100
	conn, dice := pipe{in: make(chan []byte, 1024), out: make(chan []byte, 1024), done: t.Context().Done()}, rand.New(rand.NewPCG(1, 0))
	go pionEchoes(conn)
	var late []byte
	send := func(_ netip.AddrPort, packet []byte) {
		switch packet = slices.Clone(packet); dice.IntN(30) {
		case 0:
		case 1:
			late = packet
		default:
			if offerTo(conn.in, packet); late != nil {
				offerTo(conn.in, late)
				late = nil
			}
		}
	}
	e, giveUp := NewEndpoint(mono.Now(), pionsPort, [32]byte{1}, time.Minute), time.After(2*time.Minute)
	e.Keep(records.Open(new(records.Heap)))
	for written, read := 0, 0; read < messages; {
		next := e.Flush(mono.Now(), send)
		e.store.Commit()
		if dice.IntN(40) == 0 {
			e = Resume(mono.Now(), e.store)
			continue
		}
		select {
		case packet := <-conn.out:
			if dice.IntN(30) != 0 {
				e.Receive(mono.Now(), gnbWay, packet, anybody)
			}
		case <-time.After(next.Sub(mono.Now())):
		case <-giveUp:
			t.Fatalf("%d messages have come back", read)
		}
		for _, a := range e.Associations() {
			for written < messages && a.Write(Message{0, testPPID, message(written).Data}) == nil {
				written++
			}
			for m, ok := a.Read(); ok; m, ok = a.Read() {
				if !bytes.Equal(m.Data, message(read).Data) {
					t.Fatalf("message %d came back as %.20q", read, m.Data)
				}
				read++
			}
			if a.Err() != nil {
				t.Fatal(a.Err())
			}
		}
	}
}
