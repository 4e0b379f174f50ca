package addresses

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp"
)

// lan is three network namespaces on a bridge: the members a and b, which forward packets as a container host does, and gnb.
type lan struct {
	*testing.T
	prefix string
}

var gnbAddress = netip.MustParseAddr("192.0.2.3")

func newLAN(t *testing.T) lan {
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root, and iproute2")
	}
	t.Parallel()
	l := lan{t, fmt.Sprintf("baton-%08x-", rand.Uint32())}
	t.Cleanup(func() { l.sh("for n in hub a b gnb; do ip netns del $P$n; done") })
	l.sh(`for n in hub a b gnb; do ip netns add $P$n; ip -n $P$n link set lo up; done
		ip -n ${P}hub link add br0 up type bridge
		i=1; for n in a b gnb; do
			ip -n ${P}hub link add to-$n up master br0 type veth peer name eth0 address 02:00:00:00:00:0$i netns $P$n
			ip -n $P$n address add 192.0.2.$i/24 dev eth0; ip -n $P$n link set eth0 up; i=$((i + 1))
		done
		for n in a b; do ip netns exec $P$n sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'; done`)
	return l
}

func (l lan) sh(script string) string {
	l.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Env = append(os.Environ(), "P="+l.prefix)
	out, err := cmd.CombinedOutput()
	if err != nil {
		l.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// in opens something in a namespace.
func in[T any](l lan, name string, open func() (T, error)) (opened T, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // for good, so that the thread ends with this
		var space int
		if space, err = unix.Open("/run/netns/"+l.prefix+name, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			defer func() { _ = unix.Close(space) }()
			err = unix.Setns(space, unix.CLONE_NEWNET)
		}
		if err == nil {
			opened, err = open()
		}
	}()
	<-done
	return opened, err
}

func onLink(n2 string) Config {
	return Config{
		Core: netip.MustParseAddrPort("192.0.2.100:17100"), N3: netip.MustParseAddrPort("192.0.2.100:2152"),
		N2: sctp.Address{AddrPort: netip.AddrPortFrom(netip.MustParseAddr(n2), 38412)}, Sharing: OneLink,
	}
}

func (l lan) open(name string, c Config) *member {
	l.Helper()
	s, err := in(l, name, func() (*Set, error) { return Open(c) })
	m := &member{T: l.T, Set: s}
	m.must(err)
	l.Cleanup(func() { m.close(Parting{}) })
	return m
}

func (l lan) dial(m *member, c Config) sctp.Association {
	return m.accept(func() (sctp.Association, error) {
		return in(l, "gnb", func() (sctp.Association, error) { return sctp.Dial(l.Context(), gnbAddress, c.N2) })
	})
}

// exchange has a machine send to N3 until the member has it, and wants its answer from the same address.
func (l lan) exchange(from string, m *member, c Config) {
	l.Helper()
	peer, err := in(l, from, func() (*udp.Conn, error) {
		return udp.Listen(netip.AddrPortFrom(netip.MustParseAddr(map[string]string{"a": "192.0.2.1", "b": "192.0.2.2", "gnb": "192.0.2.3"}[from]), 0))
	})
	m.must(err)
	defer func() { m.must(peer.Close()) }()
	m.until("N3 passes both ways with "+from, func() bool {
		peer.Send(c.N3, []byte{1})
		peer.Flush()
		for _, d := range m.N3.Read(0, 0) {
			m.N3.Send(d.From, d.Data)
		}
		m.N3.Flush()
		answers := peer.Read(0, 0)
		return len(answers) > 0 && answers[0].From == c.N3
	})
}

func (l lan) macAtGNB(address netip.Addr) string {
	_, rest, _ := strings.Cut(l.sh("ip -n ${P}gnb neighbour show "+address.String()), "lladdr ")
	mac, _, _ := strings.Cut(rest, " ")
	return mac
}

func TestTheAddressesMoveOnALinkAndAreDefended(t *testing.T) { moveAndDefend(t, 0) }

// Bug 4037.
func TestAMirrorOverhearsSCTPInUDP(t *testing.T) { moveAndDefend(t, 9899) }

func moveAndDefend(t *testing.T, udpPort uint16) {
	l, c, store := newLAN(t), onLink("192.0.2.101"), records.Open(new(records.Heap))
	c.N2.UDPPort = udpPort
	a, b := l.open("a", c), l.open("b", c)
	a.takeOver(store)
	gnb := l.dial(a, c)
	for _, from := range []string{"gnb", "a", "b"} {
		l.exchange(from, a, c)
	}
	if mac := l.macAtGNB(c.N3.Addr()); mac != "02:00:00:00:00:01" {
		t.Fatalf("N3 is at %s", mac)
	}

	// a is paused. The mirror has what it never read, without the gNB's repeating that.
	say(t, gnb, "overheard")
	overheard := false
	for giveUp := mono.Now().Add(patience); !overheard && mono.Now() < giveUp; time.Sleep(time.Millisecond) {
		b.stopOverhearing()
		b.tape.replay(mono.Now(), func(_ netip.AddrPort, packet []byte) {
			overheard = overheard || strings.Contains(string(packet), "overheard")
		})
		b.must(b.overhear())
	}
	if mac := l.macAtGNB(c.N3.Addr()); !overheard || mac != "02:00:00:00:00:01" {
		t.Fatalf("overheard: %v; before the takeover N3 is at %s", overheard, mac)
	}
	b.takeOver(store)
	b.expect("overheard")
	l.exchange("gnb", b, c)
	l.exchange("b", b, c)

	// It wakes, and sends the one answer that its gate had let pass. By now b announces only seldom.
	b.link.speakers[0].mu.Lock()
	b.link.speakers[0].timer.Stop()
	b.link.speakers[0].due.Store(false)
	b.link.speakers[0].mu.Unlock()
	a.link.speakers[0].due.Store(true)
	a.Answer()
	a.must(a.Leave())
	if mac := l.macAtGNB(c.N3.Addr()); mac != "02:00:00:00:00:01" {
		t.Fatalf("the stale announcement has not reached the gNB, which has %s", mac)
	}
	b.until("it has defended N3", func() bool { return l.macAtGNB(c.N3.Addr()) == "02:00:00:00:00:02" })
	l.exchange("a", b, c)
	l.sh("ip -n ${P}gnb neighbour flush all; ip -n ${P}gnb link set eth0 mtu 600")
	long := strings.Repeat("in fragments ", 90)
	say(t, gnb, long)
	b.expect(long)
}

func TestAMemberThatYieldsPassesOnWhatStillComes(t *testing.T) {
	l, c, store := newLAN(t), onLink("192.0.2.101"), records.Open(new(records.Heap))
	a, b := l.open("a", c), l.open("b", c)
	a.takeOver(store)
	l.exchange("gnb", a, c)
	gnb, err := in(l, "gnb", func() (*udp.Conn, error) { return udp.Listen(netip.AddrPortFrom(gnbAddress, 9)) })
	a.must(err)
	defer func() { a.must(gnb.Close()) }()
	b.takeOver(store)
	gnb.Send(c.N3, []byte("uplink"))
	gnb.Send(c.Core, []byte{0, 0})
	gnb.Send(c.Core, []byte{0, udp.Priority})
	gnb.Flush()
	b.Answer()
	a.must(a.Leave())
	var got []string
	b.until("it has all three", func() bool {
		for _, batch := range [][]udp.Datagram{b.N3.Read(0, 0), b.Core.ReadPriority()} {
			for _, d := range batch {
				if d.From == gnb.LocalAddr() {
					got = append(got, string(d.Data))
				}
			}
		}
		counters := map[string]uint64{}
		b.Core.Counters(counters)
		return len(got) == 2 && counters["udp_datagrams_received"] == 2
	})
	if !slices.Contains(got, "uplink") {
		t.Errorf("it has %q", got)
	}
}

func TestAMemberOutlivesItsInterfacesGoingDown(t *testing.T) {
	l, c := newLAN(t), onLink("192.0.2.101")
	a := l.open("a", c)
	a.takeOver(records.Open(new(records.Heap)))
	l.sh("ip -n ${P}a link set eth0 down; sleep 0.1; ip -n ${P}a link set eth0 up")
	l.exchange("gnb", a, c)
	say(t, l.dial(a, c), "still there")
	a.expect("still there")
}

// Bugs 4034 and 4035.
func TestAMemberKnowsWhenItsInterfaceHasNoCarrierOrHasBeenReplaced(t *testing.T) {
	l, c := newLAN(t), onLink("192.0.2.101")
	var replaced atomic.Bool
	c.Replaced = func() { replaced.Store(true) }
	a := l.open("a", c)
	a.takeOver(records.Open(new(records.Heap)))
	for _, step := range [][2]string{
		{"ip -n ${P}hub link set to-a down", "eth0 has no carrier"},
		{"ip -n ${P}hub link set to-a up", ""},
		{"ip -n ${P}a address flush dev eth0", "no interface is on the link of 192.0.2.100"},
		{"ip -n ${P}a link del eth0", "eth0 has been deleted"},
	} {
		l.sh(step[0])
		a.until("it says: "+step[1], func() bool { return a.Lame() == step[1] })
	}
	if replaced.Load() {
		t.Error("it is told of a new interface too soon")
	}
	l.sh(`ip -n ${P}hub link add to-a up master br0 type veth peer name eth0 netns ${P}a
		ip -n ${P}a address add 192.0.2.1/24 dev eth0; ip -n ${P}a link set eth0 up`)
	a.until("it is told of the new interface", replaced.Load)
	a.close(Parting{})
	a = l.open("a", c)
	a.takeOver(records.Open(new(records.Heap)))
	l.exchange("gnb", a, c)
	say(t, l.dial(a, c), "heard again")
	a.expect("heard again")
}

// Fault 2402.
func TestAMemberFollowsItsInterfacesMACAddress(t *testing.T) {
	l, c := newLAN(t), onLink("192.0.2.101")
	a := l.open("a", c)
	l.sh("ip -n ${P}a link set eth0 address 02:00:00:00:00:11")
	a.takeOver(records.Open(new(records.Heap)))
	l.exchange("gnb", a, c)
	l.sh("ip -n ${P}a link set eth0 address 02:00:00:00:00:21")
	l.exchange("gnb", a, c)
}

func TestN2BehindARouteMovesWithTheNextHop(t *testing.T) {
	l, c, store := newLAN(t), onLink("198.51.100.1"), records.Open(new(records.Heap))
	l.sh("ip -n ${P}gnb route add 198.51.100.1 via 192.0.2.100; for n in a b; do ip -n $P$n route add default via 192.0.2.3; done")
	a, b := l.open("a", c), l.open("b", c)
	a.takeOver(store)
	gnb := l.dial(a, c)
	a.must(a.Leave())
	b.takeOver(store)
	say(t, gnb, "routed")
	b.expect("routed")
	if forwarded := l.sh("for n in a b; do ip netns exec $P$n awk '/^Ip: [0-9]/ {printf $7}' /proc/net/snmp; done"); forwarded != "00" {
		t.Errorf("the members' kernels have forwarded %s packets", forwarded)
	}
}

func TestAddressesThatCannotMoveAreRefusedWithTheCause(t *testing.T) {
	l := newLAN(t)
	for address, want := range map[string]string{"192.0.2.1": "is this machine's own", "198.51.100.1": "is on no Ethernet link"} {
		c := onLink(address)
		c.N3, c.Core = netip.AddrPortFrom(c.N2.Addr(), 2152), netip.AddrPortFrom(c.N2.Addr(), 17100)
		if _, err := in(l, "a", func() (*Set, error) { return Open(c) }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", address, err)
		}
	}
	l.sh("ip netns exec ${P}a sh -c 'echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind'")
	if sharing, err := in(l, "a", func() (Sharing, error) { return SharingOf(netip.MustParseAddr("192.0.2.100")) }); sharing != OneLink {
		t.Error(sharing, err)
	}
}

func FuzzARP(f *testing.F) {
	own := station{netip.MustParseAddr("192.0.2.1"), [macBytes]byte(net.HardwareAddr{2, 0, 0, 0, 0, 1})}
	f.Add(arp{request, own, own}.bytes())
	f.Fuzz(func(t *testing.T, frame []byte) {
		if a, ok := parseARP(frame); ok && !strings.HasPrefix(string(frame), string(a.bytes())) {
			t.Errorf("it reads %x as %v", frame, a)
		}
	})
}
