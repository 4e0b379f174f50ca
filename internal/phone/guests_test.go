package phone

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/usage/meter"
)

const dnsPort, firstQueryPort = 53, 32768

// move takes the filter to another edge, whose clock differs.
func (v *victim) move(t *testing.T) {
	code := func(codec *wire.Codec) {
		c := &stateCoder{Coder: flow.Coder{Codec: codec, Now: v.phone.now}}
		v.phone.flows.filter.codeHosts(c)
		v.phone.flows.filter.codePhones(c)
	}
	writer := wire.Writer(nil)
	code(&writer)
	v.phone.flows.filter, v.phone.now = strangerFilter{}, v.phone.now.Add(time.Hour)
	reader := wire.Reader(writer.Buffer())
	if code(&reader); reader.Err() != nil {
		t.Fatal(reader.Err())
	}
}

func (v *victim) lists(s flow.Sender) bool {
	list, _ := v.phone.guests()
	return slices.Contains(list, uint64(s))
}

// Bug 1565. The forger sends all the time, to a port that the phone never used and to its last one.
func TestABurstOfQuestionsOpensItsHostForAMinuteOnly(t *testing.T) {
	const questions, unusedPort = 5000, 7
	for _, moves := range []bool{false, true} {
		v := spentVictim()
		v.phone.now = codedAt
		pays := func(port uint16) bool {
			return v.welcomes(hostAt(farHost), pathtest.UDP(farHost, pathtest.Address(0), dnsPort, port, 1250, false)) == takenPaid
		}
		for n := range uint16(questions) {
			v.send(pathtest.UDP(pathtest.Address(0), farHost, firstQueryPort+n, dnsPort, 60, false))
			v.phone.now = v.phone.now.Add(time.Millisecond)
			if moves && n%500 == 0 {
				v.move(t)
			}
		}
		for second := range 120 {
			if moves {
				v.move(t)
			}
			listed := v.lists(flow.HostSender(farHost))
			first, last, unused := pays(firstQueryPort), pays(firstQueryPort+questions-1), pays(unusedPort)
			if second < 20 && (!first || !listed) {
				t.Fatalf("with moves %v, after %d s: the first reply is paid for: %v, and its host listed: %v", moves, second, first, listed)
			}
			if second >= 60 && (last || unused || listed) {
				t.Fatalf("with moves %v, after %d s it pays at the last port: %v, at an unused one: %v, and lists the host: %v", moves, second, last, unused, listed)
			}
			v.phone.now = v.phone.now.Add(time.Second)
		}
	}
}

// Bug 377. One guest was answered first of all, and has been sending since.
func TestAPhoneWithAnyNumberOfGuestsListsTheLatest(t *testing.T) {
	const guests = 2 * meter.MaxGuests
	v, regular := spentVictim(), phoneAt(pathtest.Address(1), 1)
	nth := func(n int) sender { return phoneAt(pathtest.Address(2+n), uint64(2+n)) }
	v.answer(regular)
	for n := range guests {
		v.phone.now = v.phone.now.Add(time.Millisecond)
		v.answer(nth(n))
		v.answer(hostAt(farHost + session.Address(n)))
		v.welcomes(regular, regular.packet())
	}
	v.move(t)
	for n := range guests { // strangers, who displace none of the latest
		v.welcomes(nth(guests+n), nth(guests+n).packet())
	}
	list, digest := v.phone.guests()
	if digest == 0 || len(list) > meter.MaxGuests {
		t.Fatalf("its list has %d guests, and the digest %d", len(list), digest)
	}
	for _, c := range []struct {
		name  string
		from  sender
		guest bool
	}{{"the regular", regular, true}, {"the newest", nth(guests - 1), true}, {"the 3,000th newest", nth(guests - 3000), true}, {"the oldest", nth(0), false}} {
		listed, paid := v.lists(flow.PhoneSender(c.from.address, c.from.receiver())), v.welcomes(c.from, c.from.packet()) == takenPaid
		if listed != c.guest || paid != c.guest {
			t.Errorf("%s is listed: %v, and paid for: %v", c.name, listed, paid)
		}
	}
}
