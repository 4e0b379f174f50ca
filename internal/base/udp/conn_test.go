package udp

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
)

var _ Socket = (*Conn)(nil)

const patience = 10 * time.Second

func listen(t testing.TB, address string) *Conn {
	t.Helper()
	c, err := Listen(netip.MustParseAddrPort(address))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func loopback(t testing.TB) *Conn { return listen(t, "127.0.0.1:0") }

func gather(t *testing.T, c Socket, count int) (got []Datagram) {
	t.Helper()
	for deadline := mono.Now().Add(patience); len(got) < count; {
		if mono.Now() > deadline {
			t.Fatalf("%d of %d datagrams arrived", len(got), count)
		}
		for _, d := range c.Read(0, deadline) {
			got = append(got, Datagram{From: d.From, Data: bytes.Clone(d.Data)})
		}
	}
	return got
}

func TestDatagramsKeepTheirBoundsAndOrder(t *testing.T) {
	a, receivers := loopback(t), []*Conn{loopback(t), loopback(t)}
	patterns := [][]int{{1}, {MaxPayload}, {100, 100, 100, 40, 40, 100}, {10, 20, 30}, {300, 200, 100}}
	for _, sizes := range patterns {
		for _, run := range []int{1, 7, 60} { // datagrams in a row for one receiver
			var want [2][][]byte
			for i := range 120 {
				data, to := bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)]), i/run%2
				a.Send(receivers[to].LocalAddr(), data)
				want[to] = append(want[to], data)
			}
			a.Flush()
			for to, c := range receivers {
				for i, d := range gather(t, c, len(want[to])) {
					if d.From != a.LocalAddr() || !bytes.Equal(d.Data, want[to][i]) {
						t.Fatalf("sizes %v in runs of %d: datagram %d has %d bytes from %v", sizes, run, i, len(d.Data), d.From)
					}
				}
			}
		}
	}
}

func TestSendFlushesWhenItsQueueIsFull(t *testing.T) {
	a, receivers := loopback(t), []*Conn{loopback(t), loopback(t), loopback(t)}
	for i := range 3 * 100 {
		a.Send(receivers[i%3].LocalAddr(), []byte{byte(i)})
	}
	a.Flush()
	for _, c := range receivers {
		gather(t, c, 100)
	}
}

func TestWhatWasQueuedBeforeALongStopIsNotSent(t *testing.T) {
	a, b := loopback(t), loopback(t)
	for range 3 {
		a.Send(b.LocalAddr(), make([]byte, MaxPayload))
	}
	a.out.queuedAt = a.out.queuedAt.Add(-2 * heldAtMost)
	a.Flush()
	a.Send(b.LocalAddr(), []byte{1})
	a.Flush()
	if got := gather(t, b, 1); len(got[0].Data) != 1 {
		t.Errorf("a datagram of %d bytes was sent after the stop", len(got[0].Data))
	}
}

func TestAWildcardSocketHearsEveryLocalAddress(t *testing.T) {
	a, b := loopback(t), listen(t, "0.0.0.0:0")
	a.Send(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), b.LocalAddr().Port()), []byte("there"))
	a.Flush()
	b.Send(gather(t, b, 1)[0].From, []byte("back"))
	b.Flush()
	if got := gather(t, a, 1)[0]; string(got.Data) != "back" {
		t.Errorf("got %q", got.Data)
	}
}

func TestBadDatagramsAreCountedAndSpoilNoOthers(t *testing.T) {
	a, b := loopback(t), loopback(t)
	a.Send(b.LocalAddr(), nil)
	a.Send(b.LocalAddr(), make([]byte, MaxPayload+1))
	a.Send(netip.AddrPort{}, []byte("no address"))
	for range 2 {
		a.Send(netip.MustParseAddrPort("127.0.0.1:0"), []byte("no port"))
	}
	a.Send(b.LocalAddr(), []byte("good"))
	a.Flush()
	got, counters := gather(t, b, 1), map[string]uint64{}
	if a.Counters(counters); string(got[0].Data) != "good" || counters["udp_datagrams_refused"] != 5 || counters["udp_datagrams_sent"] != 1 {
		t.Errorf("got %q and %v", got[0].Data, counters)
	}
}

func TestListenSaysWhatIsWrong(t *testing.T) {
	for address, cause := range map[netip.AddrPort]string{loopback(t).LocalAddr(): "in use", netip.MustParseAddrPort("[::1]:0"): "IPv4"} {
		if _, err := Listen(address); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), address.String()) {
			t.Errorf("%v: %v", address, err)
		}
	}
}

func TestReadWaitsAsAsked(t *testing.T) {
	a, b := loopback(t), loopback(t)
	until := mono.Now().Add(5 * time.Millisecond)
	if got := b.Read(0, until); len(got) > 0 || mono.Now() < until {
		t.Error("an empty Read returned early")
	}
	a.Send(b.LocalAddr(), []byte("early"))
	a.Flush()
	b.Wake()
	notBefore := mono.Now().Add(5 * time.Millisecond)
	if got := b.Read(notBefore, mono.Never); len(got) != 1 || mono.Now() < notBefore {
		t.Error("Read returned before notBefore, or without the datagram")
	}
	for i := range receiveMessages + 1 {
		a.Send(b.LocalAddr(), make([]byte, i+1))
	}
	a.Flush()
	gather(t, b, receiveMessages)
	if got := b.Read(mono.Now().Add(time.Hour), mono.Never); len(got) != 1 {
		t.Errorf("the backlog had %d datagrams", len(got))
	}
}

// With one processor, the waker runs only if the reader's wait lets go of it.
func TestNoWakeIsLost(t *testing.T) {
	for _, processors := range []int{1, 2} {
		before := runtime.GOMAXPROCS(processors)
		c, asked := loopback(t), make(chan struct{})
		go func() {
			for range asked {
				c.Wake()
			}
		}()
		for i := range 2000 {
			asked <- struct{}{}
			if i%2 == 0 {
				c.Doze(0, mono.Never)
			}
			c.Read(0, mono.Never)
		}
		close(asked)
		runtime.GOMAXPROCS(before)
	}
}

func TestAQuietSocketParksAndMissesNothing(t *testing.T) {
	c, sender := loopback(t), loopback(t)
	for c.parking == nil {
		until := mono.Now().Add(20 * time.Millisecond)
		if c.Read(0, until); mono.Now() < until {
			t.Fatal("a wait ended early")
		}
	}
	send := func() {
		sender.Send(c.LocalAddr(), []byte{1})
		sender.Flush()
	}
	for range 20 {
		for datagrams, rouse := range []func(){c.Wake, send} {
			c.usualWait = time.Second
			var rousing sync.WaitGroup
			rousing.Go(func() {
				time.Sleep(time.Millisecond)
				rouse()
			})
			until := mono.Now().Add(time.Minute)
			got := c.Read(0, until)
			rousing.Wait()
			if len(got) != datagrams || mono.Now() >= until {
				t.Fatalf("it read %d datagrams, want %d", len(got), datagrams)
			}
		}
	}
	c.usualWait = 0
	c.ppoll(nil, time.Microsecond)
	if c.parking.watched != [3]int32{-1, -1, -1} {
		t.Error("Go's poller would still hear of each arrival at a busy socket")
	}
}

func TestMarksReachTheIPHeader(t *testing.T) {
	c := loopback(t)
	receiver, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	raw, err := receiver.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) { optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_RECVTOS, 1) })
	if err = errors.Join(err, optionErr); err != nil {
		t.Fatal(err)
	}
	want := map[Mark]byte{MarkNone: 0, MarkVoice: 46, MarkSignalling: 40, MarkControl: 48}
	for range 2 { // so that they go in runs
		for mark := range want {
			c.Send(receiver.LocalAddr().(*net.UDPAddr).AddrPort(), []byte{ProtocolMesh, byte(mark)})
		}
	}
	c.Flush()
	for range 2 * len(want) {
		data, control := make([]byte, 2), make([]byte, 64)
		if _, _, _, _, err := receiver.ReadMsgUDP(data, control); err != nil {
			t.Fatal(err)
		}
		if got := control[unix.CmsgLen(0)] >> 2; got != want[MarkOf(data)] {
			t.Errorf("a datagram with mark %#x has DSCP %d", data[1], got)
		}
	}
}

func TestAClosedSocketIsInert(t *testing.T) {
	c := loopback(t)
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	c.Send(c.LocalAddr(), []byte("late"))
	c.Flush()
	if got := c.Read(0, mono.Never); len(got) > 0 {
		t.Errorf("got %v", got)
	}
	c.Wake()
}

func TestArrivalsAreTheKernelsNotTheReaders(t *testing.T) {
	a, b := loopback(t), loopback(t)
	// The kernel turns stamping on in the background, and until then stamps at the read.
	for deadline := mono.Now().Add(patience); mono.Now() < deadline; {
		before := mono.Now()
		a.Send(b.LocalAddr(), []byte("one"))
		a.Send(b.LocalAddr(), []byte("two"))
		a.Flush()
		read := mono.Now().Add(50 * time.Millisecond)
		got := b.Read(read, mono.Never)
		at := func(i int) mono.Time { return b.ReadAt().Add(-got[i].Waited) }
		if len(got) == 2 && at(0) > before.Add(-time.Millisecond) && at(1) < read.Add(-25*time.Millisecond) {
			return
		}
	}
	t.Error("no arrival was stamped near when it was sent")
}

func TestSettingTheWallClockMakesNoDatagramLate(t *testing.T) {
	a, b := loopback(t), loopback(t)
	start := mono.Now()
	defer func() { wallClock = time.Now }()
	for _, step := range []time.Duration{0, 0, time.Hour} {
		wallClock = func() time.Time { return time.Now().Add(step) }
		a.Send(b.LocalAddr(), []byte("one"))
		a.Flush()
		if got := b.Read(0, mono.Never); got[0].Waited > mono.Now().Sub(start) {
			t.Errorf("after a step of %v, a datagram has waited %v", step, got[0].Waited)
		}
	}
}

func TestAPauseBetweenTheTwoClocksIsPartOfADatagramsWait(t *testing.T) {
	const pause = 50 * time.Millisecond
	a, b := loopback(t), loopback(t)
	defer func() { wallClock = time.Now }()
	wallClock = func() time.Time {
		defer time.Sleep(pause)
		return time.Now()
	}
	a.Send(b.LocalAddr(), []byte("one"))
	a.Flush()
	if waited := b.Read(0, mono.Never)[0].Waited + mono.Now().Sub(b.ReadAt()); waited < pause {
		t.Errorf("after a pause of %v, a datagram has waited %v", pause, waited)
	}
}

func TestATurnAllocatesNothing(t *testing.T) {
	a, b, data := loopback(t), loopback(t), make([]byte, 200)
	allocations := testing.AllocsPerRun(100, func() {
		for range 10 {
			a.Send(b.LocalAddr(), data)
		}
		a.Flush()
		b.Read(mono.Now().Add(10*time.Microsecond), 0)
		b.Read(0, mono.Now().Add(10*time.Microsecond))
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIdle measures the processor time of a loop that has nothing to do but wake now and then.
func BenchmarkIdle(b *testing.B) {
	for _, period := range []time.Duration{20 * time.Millisecond, 500 * time.Millisecond} {
		b.Run(period.String(), func(b *testing.B) {
			c, before := loopback(b), processorTime(b)
			for b.Loop() {
				c.Read(0, mono.Now().Add(period))
			}
			b.ReportMetric(100*float64(processorTime(b)-before)/float64(b.Elapsed()), "cpu-%")
		})
	}
}

// BenchmarkTurn runs a loop that turns every millisecond and sends to itself.
// Its cpu-ns/op is the whole process's, so it includes the Go runtime's threads.
func BenchmarkTurn(b *testing.B) {
	for _, load := range []struct{ datagrams, size, run int }{{0, 0, 1}, {20, 200, 1}, {20, 1400, 1}, {20, 1400, 4}, {176, 1400, 44}} {
		b.Run(fmt.Sprintf("%dx%dB,runs=%d", load.datagrams, load.size, load.run), func(b *testing.B) {
			c, data := listen(b, "0.0.0.0:0"), make([]byte, load.size)
			before := processorTime(b)
			for b.Loop() {
				for i := range load.datagrams {
					c.Send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + i/load.run)}), c.LocalAddr().Port()), data)
				}
				c.Flush()
				next := mono.Now().Add(time.Millisecond)
				c.Read(next, next)
			}
			b.ReportMetric(float64(processorTime(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
