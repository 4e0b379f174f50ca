package operator

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/console/browsertest"
	"baton/internal/operator/roaming"
	"baton/internal/usage/charging"
	"baton/internal/verify/nr"
)

// 5GMM causes.
const (
	networkNotAllowed = 11
	roamingNotAllowed = 13
	congestion        = 22
)

// agreeWith makes another federation a partner, whose AUSF takes a token.
func (s *site) agreeWith(name string, other *site) {
	own, theirs := s.topology(), other.topology()
	token := other.ok("token", "create", "visited", "--role", "amf", "--network", own.MCC+"-"+own.MNC)
	must(s.t, os.MkdirAll(filepath.Join(s.dir, roaming.CredentialsDir), 0o700))
	must(s.t, os.WriteFile(filepath.Join(s.dir, roaming.CredentialsDir, name+".token"), []byte(token), 0o600))
	s.ok("plan", "set", "visitors")
	s.addPartner(federation.Partner{Name: name, MCC: theirs.MCC, MNC: theirs.MNC, Plan: "visitors", AUSF: "http://" + theirs.Node(theirs.Homes[0].Node(0)).API})
}

// agreeWithMute adds a partner whose AUSF never answers, and returns its network.
func (s *site) agreeWithMute() *federation.Topology {
	ausf, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	s.t.Cleanup(func() { must(s.t, ausf.Close()) })
	mute := s.topology()
	mute.MCC, mute.MNC = "999", "71"
	s.addPartner(federation.Partner{Name: "mute", MCC: mute.MCC, MNC: mute.MNC, Plan: "default", AUSF: "http://" + ausf.Addr().String()})
	return mute
}

func (s *site) addPartner(p federation.Partner) {
	s.shows(`edge-1.0.0 +plane-1 +up .*\nedge-2.0.0 +plane-2 +up `) // `apply` waits only for the edges that have reported
	s.says(0, "Add the partner "+p.Name, "apply", s.wish(func(f *federation.File) { f.Partners = append(f.Partners, p) }))
}

// roamer returns a UE with a SIM of another network.
func (a *air) roamer(issuer *federation.Topology, subscriber int) *nr.UE {
	imsi, err := session.ParseIMSI(imsiOf(issuer, subscriber))
	must(a.site.t, err)
	u := a.network.NewUE(imsi, a.ue(0).Keys)
	u.Issuer = &nr.Network{MCC: issuer.MCC, MNC: issuer.MNC, HomeKey: issuer.HomeKey}
	return u
}

func (a *air) awaitRejection(u *nr.UE, at *tower, cause uint8) {
	a.site.t.Helper()
	a.loop.Do(func() {
		u.MMCause = 0
		u.SwitchOn(at.GNB)
	})
	a.await("the UE is rejected with its cause", func() bool { return u.MMCause == cause })
}

func TestAPartnersSubscribersRegisterMoveAndAreBilledToIt(t *testing.T) {
	t.Parallel()
	partner := start(t, "--mcc", "999", "--mnc", "070", "--ground", "1", "--planes", "0", "--replicas", "1")
	partner.provision(4)
	acme, stranger := partner.topology(), partner.topology()
	stranger.MNC = "72"

	s := startWithEdges(newSite(t))
	s.provision(1)
	s.agreeWith("acme", partner)
	mute := s.agreeWithMute()
	s.says(0, "999-070", "partners")
	s.says(2, `"vistors", which does not exist`, "apply", s.wish(func(f *federation.File) { f.Partners[0].Plan = "vistors" }))
	s.says(2, "to end the agreement, remove its ausf", "apply", s.wish(func(f *federation.File) { f.Partners = nil }))
	s.says(2, `no partner is named "acne"`, "billing", "export", t.TempDir(), "--partner", "acne")
	theirBills := t.TempDir()
	s.exported(theirBills, "--partner", "acme")
	mutesBills := t.TempDir()
	s.exported(mutesBills, "--partner", "mute")

	a := s.air()
	from, to := a.tower(1), a.tower(2)
	a.loop.Do(func() { from.Forwards, to.Forwards = true, true })
	waiting := a.roamer(mute, 0)
	a.loop.Do(func() { waiting.SwitchOn(from.GNB) })
	ues := []*nr.UE{a.ue(0), a.roamer(acme, 0), a.roamer(acme, 1), a.roamer(acme, 2)}
	ues[2].NullScheme, ues[3].SQN = true, 1<<30
	c := a.callsOf(len(ues), func(i int) *nr.UE { return ues[i] }, from)
	c.talk()
	roamer := partner.imsi(0)
	if view := s.subscriber(roamer); view.Plan != "visitors" || view.Partner != "acme" {
		t.Errorf("the roamer is %+v", view)
	}
	a.awaitRejection(a.roamer(acme, 99), from, roamingNotAllowed)
	a.awaitRejection(a.roamer(stranger, 0), from, networkNotAllowed)
	wrongKey := a.roamer(acme, 0)
	wrongKey.Keys.K[0]++
	a.loop.Do(func() { wrongKey.SwitchOn(from.GNB) })
	a.await("a SIM with the wrong key is refused", func() bool { return wrongKey.AuthRejected })

	partner.ok("down")
	a.awaitRejection(a.roamer(acme, 3), from, congestion)
	c.awaitAll("every UE has moved", func(u *nr.UE) bool {
		if u.Cell() == from.GNB {
			from.HandOver(u, to.GNB, nr.Completes)
		}
		return u.Handovers == 1 && u.Serving()
	})
	c.talk()
	c.checkSessionsKept()
	a.await("the mute partner's subscriber is told to wait", func() bool { return waiting.MMCause == congestion })
	s.shows("subscribers of acme cannot register.*subscribers of mute cannot register")
	c.awaitExactBills()
	want := slices.DeleteFunc(s.exported(c.bills), func(r charging.Record) bool { return r.SubscriberIdentifier == "imsi-"+s.imsi(0) })
	if got := s.exported(theirBills, "--partner", "acme"); len(want) < 6 || !slices.Equal(got, want) {
		t.Errorf("the partner's records are %+v, and not %+v", got, want)
	}
	s.says(0, "Delivered 0 records", "billing", "export", mutesBills, "--partner", "mute", "--format", "parquet")
	s.says(2, "has the records of the consumer partner.acme", "billing", "export", theirBills)

	t.Run("in the console", func(t *testing.T) {
		b := browsertest.Open(t, strings.TrimSpace(s.ok("console")))
		b.Type("#search", roamer)
		b.Shows("body", "roaming from acme")
		b.CheckClean()
	})
	s.barAsPartner(roamer)
	a.await("the roamer is deregistered, and told to try later", func() bool { return !ues[1].Address.IsValid() && ues[1].MMCause == congestion })
	partner.up()
	a.awaitRejection(ues[1], to, roamingNotAllowed)

	a.loop.Do(func() { // no plan has announced this move, so its SIM must be challenged
		ues[2].Camp(from.GNB)
		ues[2].Update(false)
	})
	a.await("it has registered afresh", func() bool { return ues[2].Serving() && ues[2].Sessions == 2 && !ues[2].AuthRejected })

	backup := filepath.Join(t.TempDir(), "backup")
	s.ok("backup", backup)
	if view := s.restoredFrom(backup).subscriber(roamer); !view.Barred || view.Partner != "acme" {
		t.Errorf("after a restore the roamer is %+v", view)
	}
}

func TestAPartnersDatabasePassesOverEverybodyElsesRecords(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.ok("apply", s.wish(func(f *federation.File) {
		f.Partners = []federation.Partner{{Name: "acme", MCC: "999", MNC: "70", Plan: "default"}}
	}))
	s.ok("billing", "load", url, "--partner", "acme")
	s.provision(2)
	phones := s.street(2)
	phones.attach("ground-1")
	phones.submit(3)
	s.awaitUnexported(6)
	s.says(0, "Delivered 0 records", "billing", "load", url, "--partner", "acme")
	s.says(0, "Delivered 6 records", "billing", "export", t.TempDir()) // bug 851
	s.awaitUnexported(0)
}

// barAsPartner bars a roamer with its partner's token, and checks what else that can do.
func (s *site) barAsPartner(roamer string) {
	s.says(2, "needs its network", "token", "create", "acme", "--role", "partner")
	token := strings.TrimSpace(s.ok("token", "create", "acme", "--role", "partner", "--network", "999-070,001-01"))
	s.ok("subscriber", "add", s.imsi(7), "--k", simK, "--opc", simOPc, "--msisdn", "9990701234")
	t := s.topology()
	for request, want := range map[string]int{
		"GET /" + roamer: 200, "GET ?prefix=999070": 200, "GET ?prefix=" + roamer: 200, "POST /" + roamer + "/bar": 200, "GET /999070000000099": 404,
		"POST /" + roamer + "/unbar": 403, "DELETE /" + roamer: 403, "GET /" + roamer + "/session?cell=true": 403, "GET ": 403, "GET ?prefix=99907": 403,
		"GET /" + s.imsi(0): 403, "GET ?prefix=" + s.imsi(0): 403, "POST /" + s.imsi(0) + "/bar": 403, "GET /999710000000000": 403,
	} {
		method, path, _ := strings.Cut(request, " ")
		r, err := http.NewRequest(method, "http://"+t.Node(t.Homes[0].Node(0)).API+"/v1/subscribers"+path, nil)
		must(s.t, err)
		r.Header.Set("Authorization", "Bearer "+token)
		answer, err := http.DefaultClient.Do(r)
		must(s.t, err)
		body, err := io.ReadAll(answer.Body)
		must(s.t, errors.Join(err, answer.Body.Close()))
		if answer.StatusCode != want || strings.Contains(string(body), s.imsi(7)) {
			s.t.Errorf("%s got %d %s, and not %d", request, answer.StatusCode, body, want)
		}
	}
}

// BenchmarkRoamersBesideAMutePartner switches on 24,000 phones in 10 s beside 200 calls, and kills the home's leader meanwhile.
func BenchmarkRoamersBesideAMutePartner(b *testing.B) {
	const calls, each, over = 200, 4000, 10 * time.Second
	partner := start(b, "--mcc", "999", "--mnc", "70", "--ground", "1", "--planes", "0", "--replicas", "1")
	s := startWithEdgesOf(newSite(b), 3, 4)
	partner.provision(calls + 2*each)
	s.provision(calls + 2*each)
	s.agreeWith("acme", partner)
	mute, f := s.agreeWithMute(), s.footprint()
	callers, own, roamers, waiting := f.masts[:1], f.masts[1:2], f.masts[2:3], f.masts[3:]
	allServed := func(m *mast) bool { return !slices.ContainsFunc(m.ues, func(u *nr.UE) bool { return !hasSession(u) }) }
	f.switchOnSIMsOf(partner.topology(), calls, time.Second, callers)
	f.await("the callers have sessions", callers, allServed)
	f.call(callers[0])
	leader, began := s.topology().NodeName(s.leaders().Shards[0].Leader.Node), time.Now()
	f.switchOn(each, over, own)
	f.switchOnSIMsOf(partner.topology(), each, over, roamers)
	f.switchOnSIMsOf(mute, 4*each, over, waiting)
	time.Sleep(over / 2)
	b.ReportMetric(float64(count(roamers, hasSession)), "roamers-halfway")
	s.signal(leader, syscall.SIGKILL)
	f.await("its own subscribers have sessions", own, allServed)
	b.ReportMetric(time.Since(began).Seconds(), "own-s")
	b.ReportMetric(float64(count(roamers, hasSession)), "roamers-by-then")
	f.await("the roamers have sessions", roamers, allServed)
	b.ReportMetric(time.Since(began).Seconds(), "roamers-s")
	f.do(func() { b.ReportMetric(float64(f.ear.silence.Milliseconds()), "up-silence-ms") })
	callers[0].do(func() { b.ReportMetric(float64(callers[0].ear.silence.Milliseconds()), "down-silence-ms") })
}
