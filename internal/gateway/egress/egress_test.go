package egress_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/gateway/egress"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

const (
	anywhere = "0.0.0.0/0"
	server   = "203.0.113.9"
)

func firewall(chain, rule string) string {
	return "\nnft 'table ip own { chain c { type " + chain + "; " + rule + "; }; }'"
}

func mark(packets string) string {
	return firewall("filter hook prerouting priority mangle", packets+" meta mark set 7") + "; ip rule add fwmark 7 lookup 70\n"
}

func translate(packets, to string) string {
	return firewall("nat hook prerouting priority dstnat", packets+" dnat to "+to)
}

// Bugs 338, 381 and 402. No probe arrives, and a packet does if and only if it is to be billed as forwarded.
func TestAPacketIsAdmittedOnlyIfItMayAndWillGetOut(t *testing.T) {
	const hole = "ip route add blackhole 192.0.0.0/16"
	type verdicts map[string]egress.Verdict
	for name, c := range map[string]struct {
		script, routes, reach string
		want                  verdicts
	}{
		"by default": {"ip address add 192.0.2.1/32 dev lo", anywhere, "", verdicts{
			server: egress.Forward, "198.51.100.2": egress.Forward, "198.51.100.1": egress.Denied, "192.0.2.1": egress.Denied, "198.51.100.255": egress.Denied, "127.0.0.1": egress.Denied,
			"10.1.2.3": egress.Denied, "172.31.0.1": egress.Denied, "192.168.0.1": egress.Denied, "169.254.7.7": egress.Denied, "100.127.0.1": egress.Denied, "224.0.0.5": egress.Denied,
		}},
		"named by routes": {"ip address add 192.0.2.1/32 dev lo; ip address add 10.5.0.1/32 dev uplink", anywhere + " 10.5.0.0/16 192.0.2.0/24 172.0.0.0/8", "", verdicts{
			"10.5.0.2": egress.Forward, "10.5.0.1": egress.Denied, "10.6.0.1": egress.Denied, "192.0.2.1": egress.Deliver, "172.16.0.1": egress.Denied,
		}},
		"named by the flag": {"ip address add 192.0.2.1/32 dev lo", anywhere, "0.0.0.0/0 198.51.100.1/32", verdicts{
			"10.6.0.1": egress.Forward, "198.51.100.1": egress.Deliver, "192.0.2.1": egress.Denied,
		}},
		"translated out of a blackhole": {hole + translate("ip daddr 192.0.3.1", server), anywhere, "", verdicts{"192.0.3.1": egress.Forward, "192.0.3.2": egress.Unroutable}},
		"translated for another phone":  {hole + translate("ip saddr != PHONE", server), anywhere, "", verdicts{"192.0.3.1": egress.Unroutable}},
		"translated for another port":   {hole + translate("udp dport 53", server), anywhere, "", verdicts{"192.0.3.1": egress.Unroutable}},
		"translated with no state":      {hole + firewall("filter hook prerouting priority raw", "ip daddr 192.0.3.1 ip daddr set "+server), anywhere, "", verdicts{"192.0.3.1": egress.Forward}},
		"translated in a zone": {
			hole + translate("ip daddr 192.0.3.1", server) + "; nft 'table ip zone { chain c { type filter hook prerouting priority raw; ct zone set 5; }; }'", anywhere, "", verdicts{"192.0.3.1": egress.Forward},
		},
		"translated out of a private network": {"ip route add blackhole 10.0.0.0/8" + translate("ip daddr 10.5.0.1", server), anywhere, "", verdicts{"10.5.0.1": egress.Forward, "10.5.0.2": egress.Denied}},
		"translated within a private network": {translate("ip daddr 10.5.0.1", "10.6.0.1"), anywhere, "", verdicts{"10.5.0.1": egress.Denied}},
		"translated to the machine":           {translate("ip daddr 10.5.0.1", "198.51.100.1"), anywhere, "", verdicts{"10.5.0.1": egress.Denied}},
		"marked for a table":                  {"ip route delete default; ip route add default via 198.51.100.2 table 70" + mark("ip daddr "+server), anywhere, "", verdicts{server: egress.Forward, "203.0.113.8": egress.Unroutable}},
		"from an address of the machine":      {"ip address add PHONE/32 dev lo", anywhere, "", verdicts{server: egress.Unroutable}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, billed := newMachine(t, c.script, c.routes, c.reach), 0
			for to, want := range c.want {
				got := m.send(datagram(m.phone, to, 9))
				if got != want {
					t.Errorf("%s has the verdict %d, and not %d", to, got, want)
				}
				if got == egress.Forward {
					billed += 100
				}
			}
			if m.await(func() bool { return m.arrived() >= billed }); m.arrived() != billed {
				t.Errorf("%d bytes arrive, and %d are billed", m.arrived(), billed)
			}
		})
	}
}

// Bug 396.
func TestANodeIsReadyOnlyWhilePacketsGetOutAndBack(t *testing.T) {
	const unplug, plug = "ip -n FAR link set in down", "ip -n FAR link set in up"
	for name, c := range map[string]struct{ script, fault, cause, repair string }{
		"beside a proxy's table":  {"ip rule add fwmark 7 lookup 70; ip route add local default dev lo table 70", unplug, "uplink, which has no carrier", plug},
		"beside a working proxy":  {mark("ip protocol tcp") + "ip route add local default dev lo table 70", unplug, "uplink, which has no carrier", plug},
		"with a pool's address":   {"ip address add 100.64.0.1/32 dev lo; ip address add 100.64.0.0/32 dev lo", "ip route delete default", "no route", "ip route add default via 198.51.100.2"},
		"a VPN outranks the pool": {"ip route add 100.64.0.0/10 dev spare table 52", "ip rule add lookup 52", "does not get to gw: it is routed to spare", "ip rule delete lookup 52"},
		"a mark leads out":        {"ip route delete default; ip route add default via 198.51.100.2 table 70" + mark("ip protocol udp"), "nft delete table ip own", "no route", mark("ip protocol udp")},
		"the firewall drops all":  {"true", firewall("filter hook forward priority 0", "drop"), "firewall drops it", "nft flush ruleset"},
		"a mark leads to a dead link": {
			"ip route add default dev spare table 70; ip -n FAR link set spare down", mark("iif gw"), "spare, which has no carrier", "nft delete table ip own",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t, c.script, anywhere, "")
			ip := datagram(m.phone.Next(), server, 9)
			m.says("")
			m.run(c.fault)
			m.await(func() bool { m.send(ip); m.Look(nil); return m.Status().Cause != nil })
			for range 100 { // longer than one doubt lasts
				m.Look(nil)
			}
			if cause := m.Status().Cause; cause == nil || !strings.Contains(cause.Error(), c.cause) {
				t.Errorf("the cause is: %v", cause)
			}
			if got := m.send(ip); got == egress.Forward || got == egress.Deliver {
				t.Error("it bills a packet that gets nowhere")
			}
			m.run(c.repair)
			m.says("")
			if got := m.send(ip); got != egress.Forward {
				t.Errorf("after the repair the verdict is %d", got)
			}
		})
	}
}

func TestASoundMachineIsNeverProbed(t *testing.T) {
	t.Parallel()
	m := newMachine(t, "ip route add blackhole 192.0.0.0/16", anywhere, "")
	for range 3 {
		m.send(datagram(m.phone, server, 9))
		m.Look(nil)
		m.Look(nil)
	}
	if m.taken() != 300 {
		t.Errorf("its interface has taken %d bytes", m.taken())
	}
}

// The survey's own flows all fail here.
func TestAFirewallThatPassesOneServerLeavesTheNodeReady(t *testing.T) {
	t.Parallel()
	m := newMachine(t, firewall("filter hook forward priority 0", "ip daddr != "+server+" drop"), anywhere, "")
	m.send(datagram(m.phone, server, 9))
	m.await(func() bool { m.Look(nil); return m.send(datagram(m.phone, "203.0.113.8", 9)) == egress.Unroutable })
	if got := m.send(datagram(m.phone, server, 9)); got != egress.Forward || m.Status().Cause != nil {
		t.Errorf("the verdict is %d, and the cause: %v", got, m.Status().Cause)
	}
}

func TestTheRestOfADatagramGoesAsItsFirstFragmentDoes(t *testing.T) {
	t.Parallel()
	m := newMachine(t, "ip route add blackhole 192.0.0.0/16"+translate("udp dport 53", server), anywhere, "")
	for port, want := range map[uint16]egress.Verdict{53: egress.Forward, 54: egress.Unroutable} {
		first, last := datagram(m.phone, "192.0.3.1", port), datagram(m.phone, "192.0.3.1", 0)
		first[6], last[7] = 0x20, 10
		for i, ip := range []session.Packet{first, last} {
			if got := m.Admit(m.now, ip); got != want {
				t.Errorf("fragment %d for port %d has the verdict %d", i, port, got)
			}
		}
	}
}

func TestAPhoneThatScansIsProbedOnlySoOftenAndCannotForgeAProbe(t *testing.T) {
	t.Parallel()
	m := newMachine(t, "ip route add blackhole 192.0.0.0/16", anywhere, "")
	for port := range uint16(5000) {
		m.Admit(m.now, datagram(m.phone, "192.0.3.1", port))
	}
	if probes := m.taken() / 32; probes < 100 || probes > 250 {
		t.Errorf("it has sent %d probes", probes)
	}
	forged := datagram(m.phone, server, 9)
	forged[6] = 0x80
	if got := m.Admit(m.now, forged); got != egress.Denied {
		t.Errorf("the verdict is %d", got)
	}
}

// With receive packet steering a probe goes on after its write has returned, on another processor, and is reported too late.
func TestALateProbeTakesNoNodeOut(t *testing.T) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < 2 {
		t.Skip("it takes two processors")
	}
	var own []int
	for cpu := 0; len(own) < 2; cpu++ {
		if allowed.IsSet(cpu) {
			own = append(own, cpu)
		}
	}
	mask := fmt.Sprintf("%x%s", 1<<(own[1]%32), strings.Repeat(",00000000", own[1]/32))
	m := newMachine(t, "echo "+mask+" > /sys/class/net/gw/queues/rx-0/rps_cpus"+firewall("filter hook forward priority 0", "udp dport 9 drop"), anywhere, "")
	runtime.LockOSThread() // for good, so that the thread ends with the test
	allowed.Zero()
	allowed.Set(own[0])
	if err := unix.SchedSetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	m.send(datagram(m.phone, server, 9)) // which is not seen to leave
	m.says("")
	m.await(func() bool {
		m.Look(nil)
		return m.send(datagram(m.phone, server, 9)) == egress.Forward && m.Status().Cause == nil
	})
}

func BenchmarkAdmit(b *testing.B) {
	const flows = 25_000
	for name, c := range map[string]struct {
		script string
		step   time.Duration
	}{"known": {"true", 0}, "asked": {"true", time.Millisecond}, "probed": {"ip route replace blackhole default", 10 * time.Millisecond}} {
		b.Run(name, func(b *testing.B) {
			m, i := newMachine(b, c.script, anywhere, ""), 0
			ip := datagram(m.phone, server, 0)
			for b.Loop() {
				i, m.now = (i+1)%flows, m.now.Add(c.step)
				ip[22], ip[23] = byte(i>>8), byte(i)
				m.Admit(m.now, ip)
			}
		})
	}
}

// Bug 4012.
func TestTheIMSsHostsAreOpenOnlyToItsSessions(t *testing.T) {
	const pcscf, centre, relay, other = "192.168.0.5", "192.168.0.112", "192.168.20.9", "192.168.21.9"
	file := federationtest.Small().File
	file.Destinations.Emergency = parse(centre + "/32")
	file.Access.IMS = federation.IMS{
		PCSCF: []netip.Addr{netip.MustParseAddr(pcscf), netip.MustParseAddr(centre)}, Hosts: parse("192.168.20.0/24"),
		Addresses: new(netip.MustParsePrefix("172.16.0.0/14")), EmergencyAddresses: new(netip.MustParsePrefix("172.20.0.0/14")),
	}
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	m := newMachineIn(t, topology, "", anywhere, "")
	for network, open := range map[session.Network][]string{session.Internet: {centre}, session.IMS: {pcscf, centre, relay}} {
		from := topology.AddressIn(network, session.AddressOf(m.phone)).Addr()
		for _, to := range []string{pcscf, centre, relay, other} {
			if got := m.send(datagram(from, to, 9)); (got == egress.Forward) != slices.Contains(open, to) {
				t.Errorf("a packet from %v to %s has the verdict %d", from, to, got)
			}
		}
	}
}
