package egress_test

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/base/checksum"
	"baton/internal/base/mono"
	"baton/internal/gateway/egress"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/tun"
)

// machine is a gateway's interface in a namespace of its own, with a default route to a second namespace that counts what arrives and forwards nothing.
type machine struct {
	*egress.Egress
	t         testing.TB
	name, far string
	device    *tun.Device
	phone     netip.Addr
	now       mono.Time
}

var machines atomic.Int32

func (m *machine) in(namespace, script string) string {
	m.t.Helper()
	script = strings.NewReplacer("PHONE", m.phone.String(), "FAR", m.far).Replace(script)
	out, err := exec.Command("ip", "netns", "exec", namespace, "sh", "-ec", script).CombinedOutput()
	if err != nil {
		m.t.Fatalf("%s: %v: %s", script, err, out)
	}
	return string(out)
}

func (m *machine) run(script string) string { m.t.Helper(); return m.in(m.name, script) }

func parse(prefixes string) (list []netip.Prefix) {
	for _, text := range strings.Fields(prefixes) {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

// newMachine runs a script once the interface is there, and then opens the way out.
func newMachine(t testing.TB, script, routes, reach string) *machine {
	return newMachineIn(t, federationtest.Small(), script, routes, reach)
}

func newMachineIn(t testing.TB, topology *federation.Topology, script, routes, reach string) *machine {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("nft is not installed; Debian's package is nftables")
	}
	name := fmt.Sprintf("baton-egress-%d-%d", os.Getpid(), machines.Add(1))
	m := &machine{t: t, name: name, far: name + "-far", phone: topology.Core(topology.Grounds[0]).Pool.First, now: mono.Now()}
	for _, namespace := range []string{m.name, m.far} {
		if out, err := exec.Command("ip", "netns", "add", namespace).CombinedOutput(); err != nil {
			t.Skipf("cannot make a network namespace, which takes root: %v: %s", err, out)
		}
		t.Cleanup(func() { _ = exec.Command("ip", "netns", "delete", namespace).Run() })
	}
	m.run(`echo 1 > /proc/sys/net/ipv4/ip_forward; ip link set lo up; ip link add uplink up type veth peer name in netns FAR; ip link add spare up type veth peer name spare netns FAR
		ip -n FAR link set in up; ip -n FAR link set spare up; ip -n FAR address add 198.51.100.2/24 dev in; ip address add 198.51.100.1/24 dev uplink; ip route add default via 198.51.100.2`)
	m.in(m.far, `nft 'table ip test { chain in { type filter hook prerouting priority 0; counter drop; }; }'`)
	var err error
	if m.device, err = tun.OpenDevice(tun.Place{Name: "gw", Namespace: m.name}, 1, 1); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = m.device.Close() })
	if err := m.device.Route(tun.Prefixes(tun.Pools(topology)), topology); err != nil {
		t.Fatal(err)
	}
	m.run(script)
	m.await(func() bool { return !strings.Contains(m.run("ip route show table all dev uplink"), "linkdown") })
	if m.Egress, err = egress.Open(m.device, &egress.Policy{Topology: topology, Routes: parse(routes), Reach: parse(reach)}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		m.device.StopMending()
		if err := m.Close(); err != nil || strings.Contains(m.run("nft list tables"), "gw-") {
			t.Errorf("its table is left: %v", err)
		}
	})
	return m
}

func (m *machine) await(done func() bool) {
	m.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("it stays as it is: %+v", m.Egress)
		}
	}
}

// says looks until the cause has some text, or with "" until there is none.
func (m *machine) says(text string) {
	m.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		m.Look(nil)
		cause := m.Status().Cause
		if text == "" && cause == nil || text != "" && cause != nil && strings.Contains(cause.Error(), text) {
			return
		}
		if time.Now().After(deadline) {
			m.t.Fatalf("want %q, and the cause is: %v", text, cause)
		}
	}
}

// datagram is a UDP packet of 100 bytes.
func datagram(from netip.Addr, to string, port uint16) session.Packet {
	ip := make([]byte, 100)
	copy(ip, []byte{0x45, 0, 0, 100, 0, 1, 0, 0, 64, 17})
	copy(ip[12:], append(from.AsSlice(), netip.MustParseAddr(to).AsSlice()...))
	binary.BigEndian.PutUint16(ip[10:], ^checksum.Sum(ip[:20], 0))
	for i, field := range []uint16{4000, port, 80} {
		binary.BigEndian.PutUint16(ip[20+2*i:], field)
	}
	return ip
}

// send does with a packet what a gateway would, long enough after the last that it is judged anew.
func (m *machine) send(ip session.Packet) egress.Verdict {
	m.now = m.now.Add(5 * time.Second)
	v := m.Admit(m.now, ip)
	if v == egress.Forward || v == egress.Deliver {
		m.device.Inject(ip)
		m.Written()
	}
	return v
}

func (m *machine) number(namespace, pattern, script string) int {
	n, _ := strconv.Atoi(regexp.MustCompile(pattern).FindStringSubmatch(m.in(namespace, script))[1])
	return n
}

// arrived returns the bytes that have come to the far end.
func (m *machine) arrived() int { return m.number(m.far, `bytes (\d+)`, "nft list table ip test") }

// taken returns the bytes that have been written to the interface.
func (m *machine) taken() int {
	return m.number(m.name, `(\d+)`, "cat /sys/class/net/gw/statistics/rx_bytes")
}
