package addresses

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp"
	"baton/internal/edge/sctp/assoc"
)

const patience = 30 * time.Second // for anything that must happen

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != KeeperCommand {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := Keep(ctx, os.Args[2:]); err != nil {
		panic(err)
	}
}

func onLoopback(sharing Sharing, udpPort uint16) Config {
	own := netip.AddrFrom4([4]byte{127, 133, byte(rand.Uint32()), 1 + byte(rand.N(254))})
	return Config{
		Core: netip.AddrPortFrom(own, 17100), N3: netip.AddrPortFrom(own, 2152), N2: sctp.Address{AddrPort: netip.AddrPortFrom(own, 38412), UDPPort: udpPort},
		Sharing: sharing, Owner: "test",
	}
}

// member is a process of an edge that only has an association.
type member struct {
	*testing.T
	*Set
	endpoint *assoc.Endpoint
	closed   bool
}

func open(t *testing.T, c Config) *member {
	t.Helper()
	s, err := Open(c)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	m := &member{T: t, Set: s}
	t.Cleanup(func() { m.close(Parting{}) })
	return m
}

func (m *member) close(p Parting) {
	if m.Helper(); !m.closed {
		m.closed = true
		m.must(m.Close(p))
	}
}

func (m *member) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *member) takeOver(store *records.Store) {
	if m.endpoint = assoc.Resume(mono.Now(), store); m.endpoint == nil {
		m.endpoint = assoc.NewEndpoint(mono.Now(), 38412, [32]byte{1}, patience)
		m.endpoint.Keep(store)
	}
	m.must(m.Take(m.Core.Wake))
}

func (m *member) until(what string, done func() bool) {
	m.Helper()
	for giveUp := mono.Now().Add(patience); !done(); {
		m.Core.Read(0, mono.Now().Add(10*time.Millisecond))
		m.ReadN2(mono.Now(), 64, func(way netip.AddrPort, packet []byte) {
			m.endpoint.Receive(mono.Now(), way, packet, func(netip.Addr) bool { return true })
		})
		m.endpoint.Flush(mono.Now(), m.SendN2)
		if m.Answer(); mono.Now() > giveUp {
			m.Fatalf("it has waited in vain until %s", what)
		}
	}
}

// accept returns the gNB's end.
func (m *member) accept(dial func() (sctp.Association, error)) sctp.Association {
	m.Helper()
	var gnb sctp.Association
	dialled := make(chan error, 1)
	go func() {
		var err error
		gnb, err = dial()
		dialled <- err
	}()
	m.until("a gNB has come", func() bool { return len(dialled) > 0 })
	m.must(<-dialled)
	m.Cleanup(gnb.Abort)
	time.AfterFunc(2*patience, gnb.Abort)
	return gnb
}

func (m *member) acceptOnLoopback(c Config) sctp.Association {
	return m.accept(func() (sctp.Association, error) {
		return sctp.Dial(m.Context(), netip.MustParseAddr("127.0.0.1"), c.N2)
	})
}

func (m *member) expect(text string) {
	m.Helper()
	var got assoc.Message
	m.until("it has "+text, func() (ok bool) {
		got, ok = m.endpoint.Associations()[0].Read()
		return ok
	})
	if string(got.Data) != text {
		m.Fatalf("it has %q, and not %q", got.Data, text)
	}
	m.endpoint.Flush(mono.Now(), m.SendN2)
}

func say(t *testing.T, gnb sctp.Association, text string) {
	if t.Helper(); gnb.Write(sctp.Message{Data: []byte(text)}) != nil {
		t.Fatalf("the gNB cannot say %q", text)
	}
}

// readAndDie reads a packet, as a process does that is killed before its commit.
func (m *member) readAndDie() (lost []byte) {
	for giveUp := mono.Now().Add(patience); lost == nil && mono.Now() < giveUp; time.Sleep(time.Millisecond) {
		m.ReadN2(mono.Now(), 1, func(_ netip.AddrPort, packet []byte) { lost = slices.Clone(packet) })
	}
	return lost
}

// keeperOf returns the process id of N2's keeper.
func keeperOf(t *testing.T, c Config) int {
	t.Helper()
	want := fmt.Sprintf("%s\x00%s\x00%v\x00%d\x00", os.Args[0], KeeperCommand, c.N2.AddrPort, c.N2.UDPPort)
	for giveUp := time.Now().Add(patience); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		all, _ := os.ReadDir("/proc")
		for _, entry := range all {
			var pid int
			if line, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); string(line) == want {
				_, _ = fmt.Sscan(entry.Name(), &pid)
				return pid
			}
		}
	}
	t.Fatal("it has no keeper")
	return 0
}

// Bug 1820.
func TestN2IsHeldBetweenTwoProcessesAndShutDownAfterTheLast(t *testing.T) {
	for name, udpPort := range map[string]uint16{"udp": 9899, "ip": 0} {
		t.Run(name, func(t *testing.T) {
			c, store := onLoopback(Alone, udpPort), records.Open(new(records.Heap))
			first := open(t, c)
			first.takeOver(store)
			gnb := first.acceptOnLoopback(c)
			first.close(Parting{Outline: first.endpoint.Outline(), Awaited: true})
			say(t, gnb, "between two")

			second := open(t, c)
			second.takeOver(store)
			second.expect("between two")
			second.close(Parting{Outline: second.endpoint.Outline()})
			if _, err := gnb.Read(); !errors.Is(err, io.EOF) {
				t.Errorf("the gNB's association ended with %v", err)
			}
			c.Owner = "another edge"
			open(t, c)
		})
	}
}

// Bug 4040.
func TestAKeeperAnswersHeartbeatsAndKeepsWhatItHasRead(t *testing.T) {
	t.Parallel()
	c, store := onLoopback(Alone, 9899), records.Open(new(records.Heap))
	first := open(t, c)
	first.takeOver(store)
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	first.must(err)
	defer func() { first.must(socket.Close()) }()
	now := mono.Time(time.Hour) // the gNB's, which moves only when this test says so
	gnb := assoc.NewEndpoint(now, 1, [32]byte{2}, time.Second)
	association := gnb.Dial(now, c.N2.AddrPort, c.N2.UDPPort)
	exchange := func() (answers int) {
		gnb.Flush(now, socket.Send)
		socket.Flush()
		for _, d := range socket.Read(0, mono.Now().Add(10*time.Millisecond)) {
			gnb.Receive(now, d.From, d.Data, nil)
			answers++
		}
		return answers
	}
	first.until("the gNB has its association", func() bool { return exchange() == 0 && association.IsOpen() })
	first.SetTags(first.endpoint.AppendTags(nil))
	first.close(Parting{Awaited: true})

	first.must(association.Write(sctp.Message{Data: []byte("said once")}))
	exchange()
	for range 15 { // ten heartbeats with no answer would end it
		for range 2 { // it probes in the second turn after an answer
			now = now.Add(100 * time.Millisecond)
			gnb.Flush(now, socket.Send)
		}
		for giveUp := mono.Now().Add(KeptFor); exchange() == 0; {
			if mono.Now() > giveUp {
				t.Fatal("a heartbeat has no answer")
			}
		}
	}
	second := open(t, c)
	second.takeOver(store)
	if second.expect("said once"); !association.IsOpen() {
		t.Errorf("the association has ended: %v", association.Err())
	}
}

func TestWhatComesBetweenTwoProcessesWaitsAndWhatWasJustReadIsReadAgain(t *testing.T) {
	c := onLoopback(Alone, 9899)
	gnb, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	first := open(t, c)
	first.must(errors.Join(err, first.Take(nil)))
	defer func() { first.must(gnb.Close()) }()
	send := func(text string) {
		gnb.Send(netip.AddrPortFrom(c.N2.Addr(), c.N2.UDPPort), []byte(text))
		gnb.Flush()
	}
	send("read")
	readAt := mono.Now()
	first.readAndDie()
	first.close(Parting{Awaited: true})
	send("between")

	second := open(t, c)
	second.must(second.Take(nil))
	var got []string
	second.ReadN2(readAt, 64, func(way netip.AddrPort, packet []byte) {
		got = append(got, fmt.Sprint(way == gnb.LocalAddr(), " ", string(packet)))
	})
	if !slices.Equal(got, []string{"true read", "true between"}) {
		t.Errorf("it reads %q", got)
	}
}

func TestASuccessorBringsBackNoAssociationThatHasJustEnded(t *testing.T) {
	c, store := onLoopback(Alone, 9899), records.Open(new(records.Heap))
	first := open(t, c)
	first.takeOver(store)
	began := mono.Now()
	first.acceptOnLoopback(c).Abort()
	first.until("it has ended", func() bool { return len(first.endpoint.Associations()) == 0 })
	first.close(Parting{Awaited: true})

	second := open(t, c)
	second.takeOver(store)
	second.ReadN2(began, 64, func(way netip.AddrPort, packet []byte) {
		if second.endpoint.Receive(mono.Now(), way, packet, func(netip.Addr) bool { return true }) != nil {
			t.Error("it is back")
		}
	})
}

func TestAKeeperThatAwaitsNobodyShutsN2Down(t *testing.T) {
	c := onLoopback(Alone, 9899)
	m := open(t, c)
	m.takeOver(records.Open(new(records.Heap)))
	gnb := m.acceptOnLoopback(c)
	m.close(Parting{Outline: m.endpoint.Outline(), Awaited: true})
	next := open(t, c) // so the keeper runs by now, and takes signals
	next.close(Parting{Outline: m.endpoint.Outline(), Awaited: true})
	m.must(syscall.Kill(keeperOf(t, c), syscall.SIGTERM))
	if _, err := gnb.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("the gNB's association ended with %v", err)
	}
}

// Fault 2407.
func TestAnotherEdgeGetsN2FromAKeeperThatOnlyWaits(t *testing.T) {
	c := onLoopback(Alone, 9899)
	first := open(t, c)
	first.takeOver(records.Open(new(records.Heap)))
	gnb := first.acceptOnLoopback(c)
	c.Owner, c.Core, c.N3 = "another edge", netip.AddrPortFrom(c.Core.Addr(), 17101), netip.AddrPortFrom(c.N3.Addr(), 2153)
	if _, err := Open(c); !errors.Is(err, unix.EADDRINUSE) {
		t.Fatalf("beside an edge that runs, it gets %v", err)
	}
	first.close(Parting{Outline: first.endpoint.Outline(), Awaited: true})
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) { // the keeper may have yet to hear of that
		next, err := Open(c)
		if err == nil {
			first.must(next.Close(Parting{}))
			break
		} else if time.Since(began) > KeptFor/2 {
			t.Fatal(err)
		}
	}
	if _, err := gnb.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("the gNB's association ended with %v", err)
	}
}

func TestAKeeperThatIsKilledIsReplaced(t *testing.T) {
	c := onLoopback(OneMachine, 9899)
	m := open(t, c)
	killed := keeperOf(t, c)
	m.must(syscall.Kill(killed, syscall.SIGKILL))
	for keeperOf(t, c) == killed {
		time.Sleep(time.Millisecond)
	}
	open(t, c)
}

func TestTwoMembersOnOneMachineHoldTheSameSockets(t *testing.T) {
	c := onLoopback(OneMachine, 9899)
	if sharing, err := SharingOf(c.N3.Addr()); sharing != OneMachine {
		t.Fatal(sharing, err)
	}
	first, second := open(t, c), open(t, c)
	for _, d := range []struct {
		to   netip.AddrPort
		data []byte
	}{{c.N3, []byte{1}}, {c.Core, []byte{2, 0}}, {c.Core, []byte{3, udp.Priority}}} {
		first.N3.Send(d.to, d.data)
	}
	first.N3.Flush()
	first.close(Parting{})
	var got []byte
	for _, batch := range [][]udp.Datagram{second.N3.Read(0, 0), second.Core.Read(0, 0), second.Core.ReadPriority()} {
		for _, d := range batch {
			got = append(got, d.Data[0])
		}
	}
	if !slices.Equal(got, []byte{1, 2, 3}) {
		t.Errorf("it reads %v", got)
	}
	c.Sharing = Alone
	if _, err := Open(c); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a third process gets %v", err)
	}
}

func TestATapeHasTheLastSecondInOrder(t *testing.T) {
	file, err := newTapeFile()
	if err != nil {
		t.Fatal(err)
	}
	tape, err := openTape(file)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = tape.close() }()
	way, now := netip.MustParseAddrPort("192.0.2.1:9"), mono.Time(time.Hour)
	for last := range uint64(10_000) {
		now = now.Add(time.Millisecond)
		tape.add(now, way, append(native.AppendUint64(nil, last), make([]byte, last%1000)...))
		if last%333 != 0 {
			continue
		}
		next := last - min(last, 999)
		tape.replay(now, func(from netip.AddrPort, packet []byte) {
			if from != way || native.Uint64(packet) != next || len(packet) != 8+int(next%1000) {
				t.Fatalf("after packet %d it gives %d, and not %d", last, native.Uint64(packet), next)
			}
			next++
		})
		if next != last+1 {
			t.Fatalf("after packet %d it stops before %d", last, next)
		}
	}
}
