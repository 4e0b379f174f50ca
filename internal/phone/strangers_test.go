package phone

import (
	"testing"
	"time"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/usage/meter"
)

const (
	farHost = session.Address(192<<24 | 2<<8 | 1)
	ntpPort = 123
)

// victim is a phone under the default plan.
type victim struct {
	phone *phone
	most  uint64
}

func newVictim() *victim {
	p := &phone{env: &env{cfg: Config{Topology: &federation.Topology{}}}, flows: &flows{}}
	return &victim{phone: p, most: p.wallet.profile.Service.MostUnanswered()}
}

// sender is another phone's session, or a host of the data network.
type sender struct {
	origin  frame.Origin
	address session.Address
	port    uint16 // the victim's
}

func phoneAt(address session.Address, nth uint64) sender {
	return sender{origin: frame.Origin{ID: frame.MaxGatewayOrigin + nth}, address: address}
}

func hostAt(address session.Address) sender {
	return sender{origin: frame.Origin{ID: 1}, address: address, port: 40000}
}

func (s sender) packet() session.Packet {
	return pathtest.UDP(s.address, pathtest.Address(0), ntpPort, s.port, 1250, false)
}

func (v *victim) welcomes(from sender, ip session.Packet) welcome {
	return v.phone.flows.filter.welcomes(v.phone, &from.origin, &frame.Packet{Source: ip.Source(), Size: len(ip), Bytes: []byte{0}}, ip)
}

func (v *victim) send(ip session.Packet) bool { return v.phone.flows.filter.mayAnswer(v.phone, ip, 0) }

func (s sender) receiver() frame.Incarnation {
	if s.origin.Phone() {
		return frame.PhoneIncarnation(session.ID(s.origin.ID), 1)
	}
	return 0
}

// flood sends until a packet is turned away, or twice the limit is taken. The victim's kernel refuses each packet if its port is closed.
func (v *victim) flood(from sender, closed bool) (paid, free uint64) {
	ip := from.packet()
	refusal := pathtest.UDP(pathtest.Address(0), from.address, 0, 0, 576, false)
	refusal[9], refusal[20] = 1, 3 // ICMP, destination unreachable
	copy(refusal[28:], ip)
	for paid+free < 2*v.most {
		switch v.welcomes(from, ip) {
		case turnedAway:
			return paid, free
		case takenPaid:
			paid += uint64(len(ip))
		case takenFree:
			free += uint64(len(ip))
		}
		if closed && v.phone.flows.filter.mayAnswer(v.phone, refusal, from.receiver()) {
			paid += uint64(len(refusal))
		}
	}
	return paid, free
}

func (v *victim) answer(to sender) {
	v.phone.flows.filter.mayAnswer(v.phone, pathtest.UDP(pathtest.Address(0), to.address, to.port, ntpPort, 100, false), to.receiver())
}

// strangers gives the nth of each kind of stranger.
var strangers = map[string]func(n int) sender{
	"a phone that attaches again on its address": func(n int) sender { return phoneAt(pathtest.Address(1), uint64(n)) },
	"a phone that attaches again on another":     func(n int) sender { return phoneAt(pathtest.Address(1+n), uint64(n)) },
	"hosts of the data network":                  func(n int) sender { return hostAt(farHost + session.Address(n)) },
}

// Bugs 377 and 401.
func TestStrangersCannotDrainAPhoneHoweverManyTheyAre(t *testing.T) {
	for name, nth := range strangers {
		for _, closed := range []bool{false, true} {
			v, total := newVictim(), uint64(0)
			for n := range 1000 {
				paid, _ := v.flood(nth(n), closed)
				total += paid
			}
			if total < v.most*9/10 || total > v.most {
				t.Errorf("%s: it has paid for %d bytes, and its plan allows %d", name, total, v.most)
			}
		}
	}
}

func TestAfterAFloodANewCallerIsGreetedFree(t *testing.T) {
	for name, nth := range strangers {
		v := newVictim()
		v.flood(nth(0), false)
		for n := 1; n <= 4; n++ {
			v.phone.now = v.phone.now.Add(5 * time.Second)
			if paid, free := v.flood(nth(n), false); paid > 0 || free < 2*session.MTU || free > meter.GreetingBytes {
				t.Errorf("%s: of the next it takes %d bytes paid and %d free", name, paid, free)
			}
		}
	}
}

func TestWhatAnAnsweredSenderHadSentLeavesRoomForOthers(t *testing.T) {
	for name, pair := range map[string][2]sender{
		"phones": {phoneAt(pathtest.Address(1), 0), phoneAt(pathtest.Address(2), 1)},
		"hosts":  {hostAt(farHost), hostAt(farHost + 1)},
	} {
		v := newVictim()
		first, _ := v.flood(pair[0], false)
		v.answer(pair[0])
		if again, _ := v.flood(pair[0], true); again < 2*v.most {
			t.Errorf("%s: it takes only %d bytes of one that it has answered", name, again)
		}
		if next, _ := v.flood(pair[1], false); next != first {
			t.Errorf("%s: it takes %d bytes of the next stranger, and %d of the first", name, next, first)
		}
	}
}

func TestForgedAddressesGetLittleFreeAndDisplaceNoAnsweredHost(t *testing.T) {
	v, server, total := newVictim(), hostAt(farHost-1), uint64(0)
	v.answer(server)
	for n := range 10_000 {
		v.phone.now = v.phone.now.Add(time.Millisecond)
		_, free := v.flood(hostAt(farHost+session.Address(n)), false)
		total += free
	}
	if most := uint64(10*1000 + meter.GreetingBytes + session.MTU); total > most {
		t.Errorf("%d bytes are free in 10 s", total)
	}
	if paid, _ := v.flood(server, false); paid < 2*v.most || len(v.phone.flows.filter.hosts.strangers) > keptStrangers {
		t.Errorf("it takes %d bytes of its server, and keeps %d strangers", paid, len(v.phone.flows.filter.hosts.strangers))
	}
}

func TestAStreamStaysAnsweredHoweverManyOtherHostsThePhoneAsks(t *testing.T) {
	v, server := newVictim(), hostAt(farHost-1)
	v.flood(hostAt(farHost-2), false)
	v.answer(server)
	for n := range 10 * keptHosts {
		v.answer(hostAt(farHost + session.Address(n)))
		if n%100 == 0 && v.welcomes(server, server.packet()) != takenPaid {
			t.Fatalf("it has forgotten its server after %d others", n)
		}
	}
	if h := &v.phone.flows.filter.hosts; len(h.young)+len(h.aging) > 2*keptHosts {
		t.Errorf("it keeps %d hosts", len(h.young)+len(h.aging))
	}
}

// Bug 401.
func TestAHostCannotDrainAPhoneByPingingItFirst(t *testing.T) {
	for name, nth := range strangers {
		v, pinger := newVictim(), nth(0)
		for _, offset := range []byte{0, 160} { // the reply has two fragments
			reply := pathtest.UDP(pathtest.Address(0), pinger.address, 0, 0, 84, false)
			reply[7], reply[9], reply[20] = offset, 1, offset // ICMP, echo reply
			if !v.phone.flows.filter.mayAnswer(v.phone, reply, pinger.receiver()) {
				t.Errorf("%s: the ping is not answered", name)
			}
		}
		if paid, _ := v.flood(pinger, false); paid > v.most {
			t.Errorf("%s: it has paid for %d bytes, and its plan allows %d", name, paid, v.most)
		}
	}
}
