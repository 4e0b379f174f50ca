package sctp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp/assoc"
)

const (
	testPort = 38412
	testPPID = 60
	patience = 30 * time.Second // for anything that must happen
)

var loopback = netip.MustParseAddr("127.0.0.1")

func anybody(netip.Addr) bool { return true }

// ownAddress is one on loopback that no other test has.
func ownAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 132, byte(rand.Uint32()), 1 + byte(rand.N(254))})
}

func overUDP() Address { return Address{netip.AddrPortFrom(ownAddress(), testPort), 9899} }

func listen(t testing.TB, at Address, admit func(netip.Addr) bool, silence time.Duration) *endpoint {
	t.Helper()
	l, err := listenUser(at, admit, make([]byte, MemoryBytes), silence)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l.(*endpoint)
}

func accept(t testing.TB, l Listener) Association {
	t.Helper()
	giveUp := time.AfterFunc(patience, func() { _ = l.Close() })
	defer giveUp.Stop()
	a, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return bounded(t, a)
}

// bounded has an association end with the test, or once the test has waited too long.
func bounded(t testing.TB, a Association) Association {
	giveUp := time.AfterFunc(3*patience, a.Abort)
	t.Cleanup(func() {
		giveUp.Stop()
		a.Abort()
	})
	return a
}

func dial(t testing.TB, from netip.Addr, to Address) Association {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	a, err := Dial(ctx, from, to)
	if err != nil {
		t.Fatal(err)
	}
	return bounded(t, a)
}

// echo returns how many messages it sent back, and why the association ended.
func echo(a Association) (n int, err error) {
	for ; ; n++ {
		m, err := a.Read()
		if err != nil {
			return n, err
		}
		if err := a.Write(m); err != nil {
			return n, err
		}
	}
}

// checkEcho sends messages of many sizes on every stream, and wants each back on its own stream, in order.
func checkEcho(t *testing.T, a Association, count int) {
	t.Helper()
	message := func(i int) Message {
		size := []int{1, 90, 1300, 5000}[i%4]
		if i%101 == 100 {
			size = MaxMessage
		}
		return Message{Stream: uint16(i) % a.Streams(), PPID: testPPID, Data: bytes.Repeat(fmt.Append(nil, i), size)[:size]}
	}
	go func() {
		for i := 0; i < count && a.Write(message(i)) == nil; i++ {
		}
	}()
	seen := make([]int, a.Streams())
	for range count {
		got, err := a.Read()
		if err != nil {
			t.Fatal(err)
		}
		want := message(seen[got.Stream]*len(seen) + int(got.Stream))
		if got.PPID != want.PPID || !bytes.Equal(got.Data, want.Data) {
			t.Fatalf("message %d of stream %d has PPID %d and is %.20q, not %.20q", seen[got.Stream], got.Stream, got.PPID, got.Data, want.Data)
		}
		seen[got.Stream]++
	}
}

func TestMessagesKeepTheirStreamsAndOrder(t *testing.T) {
	for name, at := range map[string]Address{"udp": overUDP(), "ip": {AddrPort: overUDP().AddrPort}} {
		t.Run(name, func(t *testing.T) {
			l, err := Listen(at, anybody, nil)
			if errors.Is(err, os.ErrPermission) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = l.Close() }()
			gnb := dial(t, loopback, at)
			edge, ended := accept(t, l), make(chan error)
			go func() {
				_, err := echo(edge)
				ended <- err
			}()
			checkEcho(t, gnb, 3000)
			gnb.Abort()
			if err := <-ended; !errors.Is(err, ErrAborted) || edge.Peer().Addr() != loopback {
				t.Errorf("the association with %v ended with %v", edge.Peer(), err)
			}
		})
	}
}

func TestLostPacketsAreRepeated(t *testing.T) {
	at := overUDP()
	l := listen(t, at, anybody, silentFor)
	relay, err := openUDP(netip.AddrPortFrom(at.Addr(), 9900))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = relay.Close() }()
	go func() {
		edge, gnb, buffer := netip.AddrPortFrom(at.Addr(), at.UDPPort), netip.AddrPort{}, make([]byte, 2000)
		for i := 0; ; i++ {
			n, from, err := relay.receive(buffer)
			if err != nil {
				return
			}
			to := gnb
			if from != edge {
				gnb, to = from, edge
			}
			if i != 1 && i != 5 && i%23 != 22 { // the first INIT ACK, the first COOKIE ACK, and then some of all
				relay.send(to, buffer[:n])
			}
		}
	}()
	gnb := dial(t, loopback, Address{at.AddrPort, 9900})
	edge := accept(t, l)
	go func() { _, _ = echo(edge) }()
	checkEcho(t, gnb, 100)
}

func TestAnAddressThatIsNotListedIsRefused(t *testing.T) {
	at := overUDP()
	l := listen(t, at, func(a netip.Addr) bool { return a != loopback }, silentFor)
	if _, err := Dial(t.Context(), loopback, at); !errors.Is(err, ErrAborted) || len(l.accepted) != 0 {
		t.Errorf("got %v, and %d associations", err, len(l.accepted))
	}
}

func TestAPeerLearnsOfARestartFromItsNextHeartbeat(t *testing.T) {
	at := overUDP()
	l := listen(t, at, anybody, silentFor)
	gnb := dial(t, loopback, at)
	_ = l.link.Close() // as a kill does, with no ABORT
	listen(t, at, anybody, silentFor)
	if _, err := gnb.Read(); !errors.Is(err, ErrAborted) {
		t.Error(err)
	}
}

func TestARestartAbortsWhatAKilledProcessLeftThoughThePeerIsIdle(t *testing.T) {
	at := overUDP()
	l := listen(t, at, anybody, time.Hour)
	gnb, err := openEndpoint(Address{AddrPort: netip.AddrPortFrom(loopback, 0)}, true, time.Hour) // so it sends no heartbeat
	if err != nil {
		t.Fatal(err)
	}
	idle := bounded(t, gnb.add(gnb.state.Dial(mono.Now(), at.AddrPort, at.UDPPort)))
	gnb.start()
	if err := idle.Write(Message{Data: []byte("once it is up")}); err != nil {
		t.Fatal(err)
	}
	if _, err := accept(t, l).Read(); err != nil {
		t.Fatal(err)
	}
	l.mu.Lock()
	left := slices.Clone(l.memory)
	l.mu.Unlock()
	_ = l.link.Close() // as a kill does, with no ABORT
	next, err := Listen(at, anybody, left)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = next.Close() }()
	if _, err := idle.Read(); !errors.Is(err, ErrAborted) {
		t.Error(err)
	}
}

func TestAnIdlePeerIsKeptAndASilentOneGivenUp(t *testing.T) {
	at := overUDP()
	l := listen(t, at, anybody, time.Second)
	gnb := dial(t, loopback, at)
	idle := accept(t, l)
	go func() { _, _ = echo(idle) }()
	for range 2 { // so the idle one has outlived the limit twice
		dead := dial(t, loopback, at)
		_ = dead.(*association).endpoint.link.Close() // as a kill does, with no ABORT
		if _, err := accept(t, l).Read(); !errors.Is(err, ErrSilent) {
			t.Fatal(err)
		}
	}
	checkEcho(t, gnb, 4)
}

func TestWriteWaitsForAPeerThatDoesNotRead(t *testing.T) {
	at := overUDP()
	l := listen(t, at, anybody, silentFor)
	dial(t, loopback, at)
	edge := accept(t, l)
	time.AfterFunc(500*time.Millisecond, edge.Abort)
	written := 0
	for edge.Write(Message{Data: make([]byte, MaxMessage)}) == nil {
		written += MaxMessage
	}
	if _, err := edge.Read(); written > 3*assoc.Window || !errors.Is(err, net.ErrClosed) {
		t.Errorf("%d bytes were taken, and then: %v", written, err)
	}
}
