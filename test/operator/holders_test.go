package operator

import (
	bin "encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
	"baton/internal/texts/text"
)

const oldSecret = "of the old holder"

// answer decodes the answer to a GET, which must succeed.
func answer[T any](d desk, path string) (value T) {
	d.t.Helper()
	must(d.t, json.Unmarshal([]byte(strings.TrimPrefix(d.gets(200, "", "GET", path, ""), "200 ")), &value))
	return value
}

// deskOf is the desk of a site that `as` has returned.
func deskOf(s *site) desk {
	d := s.desk("ground-1.0.0")
	d.token = strings.TrimPrefix(s.env[0], "BATON_TOKEN=")
	return d
}

// sendFirstText is the same request, under the same key, for each application named "shore".
func (d desk) sendFirstText() {
	d.named("1").gets(200, "ids", "POST", "/v1/applications/shore/texts", fmt.Sprintf(`{"texts":[{"to":%q,"text":"ahoy"}]}`, numberOf(0)))
}

// firstBySMPP binds to an application's SMPP server as a receiver, and returns the first thing that it delivers.
func (s *site) firstBySMPP(t *testing.T, application string) string {
	const bindReceiver, deliverSM = 1, 5
	port := freePorts(t)
	address := fmt.Sprint("127.0.0.1:", port)
	background(t, s.command("text", "smpp", application, "--listen", address, "--password-file", write(t, "secret\n")), port)
	conn, err := net.Dial("tcp", address)
	must(t, err)
	defer func() { must(t, conn.Close()) }()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	body := []byte(application + "\x00secret\x00\x00\x34\x00\x00\x00")
	head := struct{ Length, Command, Status, Sequence uint32 }{16 + uint32(len(body)), bindReceiver, 0, 1}
	must(t, bin.Write(conn, bin.BigEndian, head))
	must(t, bin.Write(conn, bin.BigEndian, body))
	for head.Command != deliverSM {
		must(t, bin.Read(conn, bin.BigEndian, &head))
		body = make([]byte, head.Length-16)
		_, err = io.ReadFull(conn, body)
		must(t, err)
	}
	return string(body)
}

// liveFully gives subscriber 0 and the application "shore" every kind of state. It returns the phone's address, and the application's desk.
func (s *site) liveFully() (address string, shore desk) {
	d, path, centre := s.desk("ground-1.0.0"), "/v1/subscribers/"+s.imsi(0), farEnd+111
	s.ok("apply", s.wish(func(f *federation.File) {
		f.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(centre.Addr(), 32)}
	}))
	s.ok("plan", "set", "monthly", "--allowance", "10MB")
	d.gets(200, "created", "PUT", path, fmt.Sprintf(`{%s,"msisdn":%q,"home":"ground-1","anchor":"ground-1","plan":"monthly","balance_bytes":7000000}`, simKeys, numberOf(0)))
	d.gets(200, "created", "PUT", "/v1/subscribers/"+s.imsi(1), fmt.Sprintf(`{%s,"msisdn":%q}`, simKeys, numberOf(1)))
	d.gets(200, "updated", "POST", path+"/top-ups", `{"bytes":1000,"key":"a payment"}`)
	d.gets(200, "updated", "POST", path+"/bundles", fmt.Sprintf(`{"bytes":2000,"key":"a bundle","expires":%q}`, time.Now().Add(48*time.Hour).Format(time.RFC3339)))
	s.ok("application", "put", "shore", "7000", "Shore")
	application := s.as("shore", "texts")

	old := s.street(1)
	old.attach("ground-1")
	old.call()
	old.submit(2)
	old.each(func(now mono.Time, p phone.Index, h *handset) {
		old.beam.SendPacket(now, p, voice(h.Address, centre, uplinkBytes))
	})
	s.awaitEmergencies(1)
	for _, to := range []string{numberOf(1), "7000"} {
		old.text(0, to, oldSecret, text.Terms{WantsReport: true})
	}
	old.stop() // in mid-call, with no detach
	deskOf(application).sendFirstText()
	for _, to := range []string{numberOf(1), "999"} {
		application.ok("text", "send", to, oldSecret, "--application", "shore", "--report")
	}
	eventually(s.t, func() error {
		own, friends := answer[model.Mailbox](d, path+"/mailbox"), answer[model.Mailbox](d, "/v1/subscribers/"+s.imsi(1)+"/mailbox")
		if waiting := answer[model.Applications](d, "/v1/applications").Applications[0].Waiting; own.Texts != 1 || friends.Texts != 2 || waiting != 2 {
			return fmt.Errorf("%d, %d and %d letters wait", own.Texts, friends.Texts, waiting)
		}
		return nil
	})
	address = old.handset(0).Address.String()
	d.gets(200, "", "PUT", path+"/address", fmt.Sprintf(`{"address":%q}`, address))
	d.gets(200, "", "POST", path+"/bar", "")
	return address, deskOf(application)
}

// Bugs 919, and 1291 to 1293.
func TestTheNextHoldersOfANameGetNothingOfTheLast(t *testing.T) {
	t.Parallel()
	for _, home := range []string{"ground-1", "ground-2"} {
		t.Run(home, func(t *testing.T) {
			t.Parallel()
			s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1")
			d, path := s.desk("ground-1.0.0"), "/v1/subscribers/"+s.imsi(0)
			oldAddress, oldShore := s.liveFully()

			s.ok("subscriber", "delete", s.imsi(0))
			s.ok("application", "delete", "shore")
			s.says(2, "an earlier application", "application", "put", "shore", "7000", "Shore")
			s.ok("token", "revoke", "shore")
			s.ok("application", "put", "shore", "7000", "Shore")
			shore := s.as("shore", "texts")
			for _, i := range []int{0, 2} {
				d.gets(200, "created", "PUT", "/v1/subscribers/"+s.imsi(i), fmt.Sprintf(`{%s,"msisdn":%q,"home":%q}`, simKeys, numberOf(i), home))
			}

			// It is like the holder of an IMSI that nobody has had, but for the counters that must never fall.
			counters := regexp.MustCompile(`"(version|epoch|sqn)":\d+`)
			asUnused := strings.NewReplacer(s.imsi(0), s.imsi(2), numberOf(0), numberOf(2))
			for _, route := range []string{path, path + "/session", path + "/mailbox", "/v1/subscribers?prefix=" + numberOf(0), "/v1/subscribers?whole=true&prefix=" + numberOf(0)} {
				got, want := asUnused.Replace(d.send("GET", route, "")), d.send("GET", asUnused.Replace(route), "")
				if counters.ReplaceAllString(got, "") != counters.ReplaceAllString(want, "") {
					t.Errorf("%s answers %s, and for an unused IMSI %s", route, got, want)
				}
			}
			oldShore.gets(401, "", "GET", "/v1/applications/shore/inbox", "")

			// The friend takes the old holders' texts, whose reports then have nobody to go to. Its own follow those.
			phones := s.street(2)
			phones.attach("ground-1")
			eventually(t, func() error {
				phones.mu.Lock()
				for _, l := range slices.Clone(phones.beam.Letters(1)) {
					phones.beam.Keep(mono.Now(), 1, l.Number)
				}
				phones.mu.Unlock()
				if left := answer[model.Mailbox](d, "/v1/subscribers/"+s.imsi(1)+"/mailbox").Texts; left > 0 {
					return fmt.Errorf("%d texts wait", left)
				}
				return nil
			})
			phones.text(1, numberOf(0), "welcome", text.Terms{})
			phones.text(1, "7000", "welcome", text.Terms{})
			phones.awaitLetters(0, numberOf(1)+": welcome")
			deskOf(shore).sendFirstText()
			phones.awaitLetters(0, "7000: ahoy")
			if first := shore.firstBySMPP(t, "shore"); !strings.Contains(first, "welcome") {
				t.Errorf("SMPP delivers %q", first)
			}
			shore.awaitInbox("shore", numberOf(1)+": welcome")
			if h := phones.handset(0); h.barred || h.Address.String() == oldAddress {
				t.Errorf("the phone has the last holder's bar, or its address and so its downlink: %+v", h)
			}
			phones.call()
			s.requireHistoriesApart(oldAddress)
		})
	}
}

// requireHistoriesApart demands that an operator finds what liveFully did, and only as an earlier holder's.
func (s *site) requireHistoriesApart(oldAddress string) {
	d := s.desk("ground-1.0.0")
	isOld := func(e model.Event) bool {
		return e.Kind == "emergency" || e.Kind == "park" || e.Kind == "end" || e.Address == oldAddress || e.Usage != nil && e.Usage.Events > 0 || strings.Contains(e.Text, "monthly")
	}
	for _, query := range []string{"imsi=" + s.imsi(0), "address=" + oldAddress} {
		found := map[string]bool{}
		for _, e := range answer[model.History](d, "/v1/history?"+query).Events {
			found[e.Kind] = found[e.Kind] || e.EarlierHolder
			if isOld(e) && !e.EarlierHolder {
				s.t.Errorf("by %s, this passes for the new holder's: %+v", query, e)
			}
		}
		if !found["attach"] || !found["usage"] || !found["emergency"] || !found["change"] {
			s.t.Errorf("by %s, the earlier holder has only %v", query, found)
		}
	}
	for _, e := range answer[model.History](d, "/v1/history?number="+numberOf(0)).Events {
		if isOld(e) || e.EarlierHolder {
			s.t.Errorf("the number finds %+v", e)
		}
	}
	for _, route := range []string{"/v1/emergencies", "/v1/emergencies?imsi=" + s.imsi(0), "/v1/addresses/" + oldAddress} {
		d.gets(200, `"earlier_holder":true`, "GET", route, "")
	}
	s.says(0, "earlier holder", "subscriber", "emergencies")
	s.says(0, "earlier holder", "subscriber", "who-had", oldAddress)
	if own := d.send("GET", "/v1/addresses/"+s.subscriber(s.imsi(0)).Session.Address, ""); strings.Contains(own, "earlier_holder") {
		s.t.Errorf("the new holder's address has %s", own)
	}
}

// Bug 1640. Neither a home's heir nor a backup has its histories.
func TestAnEarlierHolderStaysMarkedThroughARemovalAndARestore(t *testing.T) {
	t.Parallel()
	s, centre := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), farEnd+112
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) {
		f.Cores[0].Shards, f.Cores[0].SubscribersAt = append(f.Cores[0].Shards, s.newShard()), []string{"ground-1.1"}
		f.Destinations.Emergency = []netip.Prefix{netip.PrefixFrom(centre.Addr(), 32)}
	}))
	var addresses []string // of the two holders
	for holder := range 2 {
		s.desk("ground-1.0.0").gets(200, "created", "PUT", "/v1/subscribers/"+s.imsi(0), fmt.Sprintf(`{%s,"msisdn":%q}`, simKeys, numberOf(holder)))
		phones := s.street(1)
		phones.attach("ground-1")
		phones.each(func(now mono.Time, p phone.Index, h *handset) {
			phones.beam.SendPacket(now, p, voice(h.Address, centre, uplinkBytes))
		})
		s.awaitEmergencies(holder + 1)
		addresses = append(addresses, phones.handset(0).Address.String())
		phones.stop()
		if holder == 0 {
			s.ok("subscriber", "delete", s.imsi(0))
		}
	}
	requireMarks := func(s *site, when string) {
		d := s.desk("ground-1.0.0")
		for holder, address := range addresses {
			had, history := answer[model.Assignments](d, "/v1/addresses/"+address).Assignments, answer[model.History](d, "/v1/history?address="+address)
			if earlier := holder == 0; len(had) != 1 || had[0].EarlierHolder != earlier || (history.MSISDN == "") != earlier {
				t.Errorf("%s, the address of holder %d gives %+v and the number %q", when, holder, had, history.MSISDN)
			}
		}
		if uses := answer[model.Emergencies](d, "/v1/emergencies").Uses; len(uses) != 2 || uses[0].EarlierHolder || !uses[1].EarlierHolder {
			t.Errorf("%s, the emergencies are %+v", when, uses)
		}
	}
	requireMarks(s, "at first")

	retired := s.wish(func(f *federation.File) { f.Cores[0].Shards[1].Retire, f.Cores[0].SubscribersAt = true, nil })
	s.ok("apply", "--wait", "1m", retired)
	s.exported(t.TempDir())
	s.ok("apply", "--wait", "1m", "--remove", "ground-1.1", retired)
	requireMarks(s, "after the removal")

	backup := s.backUp()
	next := s.successor(backup)
	next.ok("restore", backup)
	requireMarks(next, "after the restore")
}
