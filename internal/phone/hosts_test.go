package phone

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
)

// spentVictim is a phone that has paid its limit for strangers.
func spentVictim() *victim {
	v := newVictim()
	v.flood(hostAt(farHost-1), false)
	return v
}

// Bug 401. The forger uses the address of a host that the phone keeps asking, and sends to another port.
func TestAHostCannotDrainAPhoneFromAnAnsweredAddress(t *testing.T) {
	for _, closed := range []bool{false, true} {
		v, host, forger, total := newVictim(), hostAt(farHost), hostAt(farHost), uint64(0)
		v.phone.now = codedAt
		for range 10 {
			host.port += 2
			v.answer(host)
			paid, _ := v.flood(forger, closed)
			total += paid
		}
		if total > v.most || v.welcomes(host, host.packet()) != takenPaid {
			t.Errorf("it has paid for %d bytes, where its plan allows %d, or refuses the true host", total, v.most)
		}
		for _, s := range v.phone.flows.filter.hosts.strangers {
			if s.shunnedAt != 0 {
				t.Error("its replicas are to drop the true host's packets too")
			}
		}
	}
}

func TestAForgerHitsFewPortsHoweverManyNamesThePhoneHasLookedUp(t *testing.T) {
	const first, ports = 32768, 28232 // Linux's for its clients
	v, server, hits := spentVictim(), hostAt(farHost), 0
	answer := func(port int) welcome {
		return v.welcomes(server, pathtest.UDP(farHost, pathtest.Address(0), 53, uint16(port), 1250, false))
	}
	for n := range 5000 {
		v.send(pathtest.UDP(pathtest.Address(0), farHost, uint16(first+2*n), 53, 60, false))
		v.phone.now = v.phone.now.Add(250 * time.Millisecond)
		if answer(first+2*max(n-63, 0)) != takenPaid {
			t.Fatalf("after question %d it refuses a late answer", n)
		}
	}
	for port := first; port < first+ports; port++ {
		if answer(port) == takenPaid {
			hits++
		}
	}
	if hits > ports/100 {
		t.Errorf("it pays for packets to %d ports of %d", hits, ports)
	}
}

// Bug 1541.
func TestAnyNumberOfOpenRequestsGetTheirReplies(t *testing.T) {
	for _, service := range []uint16{53, ntpPort} {
		for _, open := range []uint16{300, 10_000} {
			v, lost := spentVictim(), 0
			for n := range open {
				v.phone.now = v.phone.now.Add(time.Millisecond)
				v.send(pathtest.UDP(pathtest.Address(0), farHost, 32768+n, service, 60, false))
			}
			for n := range open {
				if v.welcomes(hostAt(farHost), pathtest.UDP(farHost, pathtest.Address(0), service, 32768+n, 500, false)) != takenPaid {
					lost++
				}
			}
			if lost > 0 {
				t.Errorf("of %d replies from port %d, %d count as a stranger's", open, service, lost)
			}
		}
	}
}

func fragmentOf(ip session.Packet, id, offset byte) session.Packet {
	ip[5], ip[6], ip[7] = id, 0x20, offset // more follow
	if offset > 0 {
		clear(ip[20:])
	}
	return ip
}

func icmp(from, to session.Address, kind byte, quoted session.Packet) session.Packet {
	ip := pathtest.UDP(from, to, 0, 0, 100, false)
	ip[9], ip[20] = 1, kind
	copy(ip[28:], quoted)
	return ip
}

func TestAnAnswerCoversWhatBelongsToItAndNoMore(t *testing.T) {
	const unreachable, mediaHost = 3, farHost + 2
	own := pathtest.Address(0)
	up := func(port uint16) session.Packet { return pathtest.UDP(own, farHost, port, ntpPort, 1000, false) }
	down := func(port uint16) session.Packet { return pathtest.UDP(farHost, own, ntpPort, port, 1000, false) }
	v := spentVictim()
	for i, ip := range []session.Packet{up(5005), pathtest.UDP(own, mediaHost, 7001, 7001, 100, false), fragmentOf(up(6000), 3, 0), fragmentOf(up(6000), 3, 100)} {
		if !v.send(ip) {
			t.Errorf("it does not send packet %d", i)
		}
	}
	for _, c := range []struct {
		name string
		ip   session.Packet
		paid bool
	}{
		{"the reply", down(5005), true},
		{"a stream, after a report from another port", pathtest.UDP(mediaHost, own, 7000, 7000, 1000, false), true},
		{"a stream from the service's address", pathtest.UDP(farHost, own, 7000, 7000, 1000, false), false},
		{"another port", down(5006), false},
		{"a first fragment", fragmentOf(down(5005), 1, 0), true},
		{"a first fragment for another port", fragmentOf(down(5006), 2, 0), false},
		{"the rest of the one", fragmentOf(down(0), 1, 100), true},
		{"the rest of the other", fragmentOf(down(0), 2, 100), false},
		{"the service's error about its packet", icmp(farHost, own, unreachable, up(5005)), true},
		{"a stranger's error about it (bug 1540)", icmp(farHost+1, own, unreachable, up(5005)), false},
		{"an error about none of its packets", icmp(farHost, own, unreachable, up(5006)), false},
	} {
		if paid := v.welcomes(hostAt(farHost), c.ip) == takenPaid; paid != c.paid {
			t.Errorf("%s: paid for is %v", c.name, paid)
		}
	}
}

func TestAForgerKeepsNoQuestionOpenByTheKernelsRefusals(t *testing.T) {
	const unreachable = 3
	v, own := spentVictim(), pathtest.Address(0)
	v.send(pathtest.UDP(own, farHost, 40000, 53, 60, false))
	forged := pathtest.UDP(farHost, own, 53, 40000, 1250, false)
	for second := range 90 {
		if v.welcomes(hostAt(farHost), forged) == takenPaid && second >= 60 {
			t.Fatalf("it still pays after %d s", second)
		}
		v.send(icmp(own, farHost, unreachable, forged))
		v.phone.now = v.phone.now.Add(time.Second)
	}
}

// The limit of bug 401. The forger has seen one of the phone's packets, and its own then equal the host's.
func TestAForgerThatKnowsAnAnsweredPortGainsOnlyThatPortOfThatHost(t *testing.T) {
	v, host := newVictim(), hostAt(farHost)
	v.answer(host)
	if paid, _ := v.flood(host, true); paid <= v.most {
		t.Fatalf("an answered stream stops at %d bytes", paid)
	}
	var elsewhere uint64
	for n := range uint16(100) {
		otherPort := host
		otherPort.port += 1 + n
		for _, forged := range []sender{otherPort, hostAt(farHost + 1 + session.Address(n))} {
			paid, _ := v.flood(forged, true)
			elsewhere += paid
		}
	}
	if elsewhere > v.most {
		t.Errorf("other ports and addresses cost it %d bytes, and its plan allows %d", elsewhere, v.most)
	}
}
