package sctp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp/assoc"
)

const (
	testPort = 38412
	testPPID = 60
	patience = 90 * time.Second // for anything that must happen
)

var loopback = netip.MustParseAddr("127.0.0.1")

// ownAddress is one on loopback that no other test has.
func ownAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 132, byte(rand.Uint32()), 1 + byte(rand.N(254))})
}

func overUDP() Address { return Address{netip.AddrPortFrom(ownAddress(), testPort), 9899} }

// server is an edge's end of one association, on the test's goroutine.
type server struct {
	*testing.T
	link     *Link
	store    *records.Store
	endpoint *assoc.Endpoint
	a        *assoc.Association
	admit    func(netip.Addr) bool

	// If it has dice, one packet in troubleOneIn is lost each way, and as many are late. It is then taken over every few turns too.
	dice      *rand.Rand
	late      [2]func()
	takeovers int
	turns     int        // with arrivals
	dead      netip.Addr // nothing passes to or from it
}

const troubleOneIn, takeoverEvery = 40, 10

func serve(t *testing.T, at Address) *server {
	t.Helper()
	link, err := Open(at)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = link.Close() })
	s := &server{T: t, link: link, store: records.Open(new(records.Heap)), admit: func(netip.Addr) bool { return true }}
	s.endpoint = assoc.NewEndpoint(mono.Now(), at.Port(), [32]byte{1}, patience)
	s.endpoint.Keep(s.store)
	return s
}

func (s *server) pass(direction int, deliver Take) func(netip.AddrPort, []byte) {
	return func(way netip.AddrPort, packet []byte) {
		switch packet = slices.Clone(packet); {
		case way.Addr() == s.dead || s.unlucky():
		case s.unlucky():
			s.late[direction] = func() { deliver(way, packet) }
		default:
			deliver(way, packet)
			if late := s.late[direction]; late != nil {
				s.late[direction] = nil
				late()
			}
		}
	}
}

func (s *server) unlucky() bool { return s.dice != nil && s.dice.IntN(troubleOneIn) == 0 }

// until takes turns until done says so.
func (s *server) until(what string, done func() bool) {
	s.Helper()
	for giveUp := mono.Now().Add(patience); !done(); {
		s.endpoint.Flush(mono.Now(), s.pass(0, s.link.Send))
		s.store.Commit()
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.link.Sockets()[0]), Events: unix.POLLIN}}, 5)
		if s.turns += max(ready, 0); ready > 0 && s.dice != nil && s.a != nil && s.a.Err() == nil && s.turns%takeoverEvery == 0 {
			s.endpoint = assoc.Resume(mono.Now(), s.store)
			s.a = s.endpoint.Associations()[0]
			s.takeovers++
		}
		s.link.Read(math.MaxInt, s.pass(1, func(way netip.AddrPort, packet []byte) {
			if made := s.endpoint.Receive(mono.Now(), way, packet, s.admit); made != nil {
				s.a = made
			}
		}))
		if mono.Now() > giveUp {
			s.Fatalf("it has waited in vain until %s", what)
		}
	}
	s.endpoint.Flush(mono.Now(), s.link.Send)
}

func (s *server) accept() {
	s.Helper()
	s.until("a peer comes", func() bool { return s.a != nil })
}

func (s *server) awaitEnd(want error) {
	s.Helper()
	if s.until("the association ends", func() bool { return s.a.Err() != nil }); !errors.Is(s.a.Err(), want) {
		s.Fatalf("the association ended with %v", s.a.Err())
	}
}

// checkEcho sends messages of many sizes on every stream, and wants each back on its own stream, in order.
func (s *server) checkEcho(count int) {
	s.Helper()
	message := func(i int) Message {
		size := []int{1, 90, 1300, 5000}[i%4]
		if i%101 == 100 {
			size = assoc.MaxMessage
		}
		return Message{Stream: uint16(i) % s.a.Streams(), PPID: testPPID, Data: bytes.Repeat(fmt.Append(nil, i), size)[:size]}
	}
	seen, written, read := make([]int, s.a.Streams()), 0, 0
	s.until("all messages have come back", func() bool {
		for written < count && s.a.Write(message(written)) == nil {
			written++
		}
		for got, ok := s.a.Read(); ok; got, ok = s.a.Read() {
			want := message(seen[got.Stream]*len(seen) + int(got.Stream))
			if got.PPID != want.PPID || !bytes.Equal(got.Data, want.Data) {
				s.Fatalf("message %d of stream %d has PPID %d and is %.20q, not %.20q", seen[got.Stream], got.Stream, got.PPID, got.Data, want.Data)
			}
			seen[got.Stream]++
			read++
		}
		if read < count && s.a.Err() != nil {
			s.Fatalf("after %d messages: %v", read, s.a.Err())
		}
		return read == count
	})
}

// dialAndUse dials on a goroutine, and gives the error that ends use, or the dialling.
func dialAndUse(t *testing.T, to Address, use func(Association) error) <-chan error {
	ended := make(chan error, 1)
	go func() {
		a, err := Dial(t.Context(), loopback, to)
		if err == nil {
			defer a.Abort()
			context.AfterFunc(t.Context(), a.Abort)
			err = use(a)
		}
		ended <- err
	}()
	return ended
}

func echo(a Association) error {
	for {
		m, err := a.Read()
		if err != nil {
			return err
		}
		if err := a.Write(m); err != nil {
			return err
		}
	}
}

func (s *server) awaitPeer(ended <-chan error, want error) {
	s.Helper()
	s.until("the peer has ended", func() bool { return len(ended) > 0 })
	if err := <-ended; !errors.Is(err, want) {
		s.Errorf("the peer ended with %v", err)
	}
}

func TestMessagesKeepTheirStreamsAndOrderUntilAShutdown(t *testing.T) {
	for name, at := range map[string]Address{"udp": overUDP(), "ip": {AddrPort: overUDP().AddrPort}} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, at)
			ended := dialAndUse(t, at, echo)
			s.accept()
			s.checkEcho(3000)
			s.a.Shutdown()
			s.awaitEnd(net.ErrClosed)
			s.awaitPeer(ended, io.EOF)
		})
	}
}

func TestLostPacketsAreRepeated(t *testing.T) {
	t.Parallel()
	at := overUDP()
	s := serve(t, at)
	s.dice = rand.New(rand.NewPCG(1, 0))
	dialAndUse(t, at, echo)
	s.accept()
	s.checkEcho(100)
}

func TestAnAddressThatIsNotListedIsRefused(t *testing.T) {
	at := overUDP()
	s := serve(t, at)
	s.admit = func(a netip.Addr) bool { return a != loopback }
	if s.awaitPeer(dialAndUse(t, at, echo), ErrAborted); s.a != nil {
		t.Error("it has an association")
	}
}

func TestAPeerLearnsOfALostAssociationFromItsNextHeartbeat(t *testing.T) {
	t.Parallel()
	at := overUDP()
	s := serve(t, at)
	ended := dialAndUse(t, at, echo)
	s.accept()
	s.checkEcho(1)
	s.endpoint = assoc.NewEndpoint(mono.Now(), at.Port(), [32]byte{2}, patience)
	s.awaitPeer(ended, ErrAborted)
}

func TestWriteWaitsForAPeerThatDoesNotRead(t *testing.T) {
	t.Parallel()
	at, written := overUDP(), 0
	s := serve(t, at)
	s.awaitPeer(dialAndUse(t, at, func(a Association) (err error) {
		time.AfterFunc(500*time.Millisecond, a.Abort)
		for ; err == nil; written += assoc.MaxMessage {
			err = a.Write(Message{Data: make([]byte, assoc.MaxMessage)})
		}
		return err
	}), net.ErrClosed)
	if s.awaitEnd(ErrAborted); written > 3*assoc.Window {
		t.Errorf("%d bytes were taken", written)
	}
}

// FuzzIP gives the link any frame, as its packet socket may.
func FuzzIP(f *testing.F) {
	f.Add(append([]byte{0x45, 0, 0, 36}, make([]byte, 42)...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		takeIP(frame, func(_ netip.AddrPort, packet []byte) {
			if len(packet)+20 > int(be.Uint16(frame[2:])) {
				t.Errorf("it takes %d bytes, with the padding", len(packet))
			}
		})
	})
}
