package operator

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

// awaitRound returns once `baton apply` has opened a round.
func (s *site) awaitRound() {
	eventually(s.t, func() error {
		if s.topology().LayoutInForce().OpenRehomings == 0 {
			return errors.New("no round has been opened")
		}
		return nil
	})
}

// setBalanceOnce sends the same request, with the same key, each time.
func (s *site) setBalanceOnce(imsi string) {
	s.t.Helper()
	t := s.topology()
	url := "http://" + t.Node(t.Homes[0].Node(0)).API + "/v1/subscribers/" + imsi + "/balance"
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPut, url, strings.NewReader(`{"bytes": 50000000}`))
	must(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + s.adminToken()}, "Content-Type": {"application/json"}, model.RepeatHeader: {"once"}}
	answer, err := http.DefaultClient.Do(request)
	must(s.t, err)
	must(s.t, answer.Body.Close())
	if answer.StatusCode != http.StatusOK {
		s.t.Fatalf("%s answers %s", url, answer.Status)
	}
}

func TestAHomeIsRetiredAndThenRemoved(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1", "--no-orbit")
	s.provision(4)
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) {
		f.Cores[0].Shards, f.Cores[0].SubscribersAt = append(f.Cores[0].Shards, s.newShard()), []string{"ground-1.1"}
	}))
	s.setBalanceOnce(s.imsi(0))
	phones := s.street(4)
	phones.attach("plane-1")
	phones.submit(1)

	retired := s.wish(func(f *federation.File) { f.Cores[0].Shards[1].Retire, f.Cores[0].SubscribersAt = true, nil })
	s.says(0, "until you apply this file with --remove ground-1.1", "apply", "--wait", "1m", retired)
	eventually(t, func() error {
		if _, stderr, code := s.run("apply", "--wait", "1s", "--remove", "ground-1.1", retired); code != 1 || !strings.Contains(stderr, "no consumer has read them") {
			return fmt.Errorf("removing a home whose ledger is unread exits %d: %s", code, stderr)
		}
		return nil
	})
	bills := t.TempDir()
	s.exported(bills)
	s.ok("apply", "--wait", "1m", "--remove", "ground-1.1", retired)
	s.says(0, "Nothing to change.", "apply", retired)
	if copied := s.removedRecords(); strings.Count(copied, `"recordId":"ground-1.1_`) != 4 { // bug 868
		t.Errorf("the copy of the removed ledger has %s", copied)
	}
	version := s.subscriber(s.imsi(0)).Version
	s.setBalanceOnce(s.imsi(0)) // bug 883
	if s.subscriber(s.imsi(0)).Version != version {
		t.Error("the repeat was carried out again")
	}
	phones.submit(1)
	s.awaitSubmitted(bills, 8)
	s.says(0, s.imsi(1), "subscriber", "who-had", s.subscriber(s.imsi(1)).Session.Address)
	phones.stop()

	backup := s.backUp()
	next := s.successor(backup)
	next.ok("restore", backup)
	next.street(4).attach("plane-1")
	next.ok("billing", "export", bills, "--take-over", "--refill") // it has no ledger of the removed home
}

// removedRecords returns the lines of the copy of the one ledger that has been removed.
func (s *site) removedRecords() string {
	paths, err := filepath.Glob(filepath.Join(s.dir, "removed-ledgers", "*"))
	if err != nil || len(paths) != 1 {
		s.t.Fatalf("the copies are %q: %v", paths, err)
	}
	lines, err := exec.CommandContext(s.t.Context(), "gzip", "-dc", paths[0]).Output()
	must(s.t, err)
	return string(lines)
}

// awaitSubmitted waits until billing has exactly so many of the records that phones submit.
func (s *site) awaitSubmitted(bills string, wanted int) {
	eventually(s.t, func() error {
		events := slices.DeleteFunc(s.exported(bills), func(r charging.Record) bool {
			return r.ServiceSpecificUnits == 0 || r.RatingGroup == int64(session.UsageTextIn)
		})
		if len(events) != wanted {
			return fmt.Errorf("billing has %d submitted records", len(events))
		}
		return nil
	})
}

const lettersLeft = 1000

// leaveLetters spreads them over some subscribers' mailboxes. No phone keeps them.
func (s *site) leaveLetters(subscribers int) {
	s.ok("application", "put", "weather", "7000")
	texts := make([]model.Text, lettersLeft)
	for i := range texts {
		texts[i] = model.Text{To: numberOf(i * subscribers / lettersLeft), Text: "Gale warning"}
	}
	_, err := s.client().SendTexts(s.t.Context(), "weather", texts)
	must(s.t, err)
	s.awaitWaitingTexts(lettersLeft)
}

// awaitWaitingTexts waits until the homes keep exactly so many, and more than one home has some.
func (s *site) awaitWaitingTexts(wanted int) {
	eventually(s.t, func() error {
		all, most := 0, 0
		for _, leader := range s.leaders().Leaders() {
			all, most = all+leader.TextsWaiting, max(most, leader.TextsWaiting)
		}
		if all != wanted || most == all {
			return fmt.Errorf("%d texts wait, %d of them at one home", all, most)
		}
		return nil
	})
}

func TestSubscribersChangeHomesInMidCall(t *testing.T) {
	const subscribers, callers = 30_000, 20
	s := start(t, "--ground", "2", "--planes", "2", "--replicas", "1", "--no-orbit")
	s.provision(subscribers)
	var movers []string
	for i := range callers {
		if s.subscriber(s.imsi(i)).Home == "ground-2" {
			movers = append(movers, s.imsi(i))
		}
	}
	bills := t.TempDir()
	s.exported(bills)
	s.setBalanceOnce(movers[0])
	phones := s.street(callers)
	phones.attach("plane-1")
	phones.call()
	phones.submit(1)
	for _, imsi := range movers {
		s.ok("subscriber", "fix-address", imsi)
	}
	s.leaveLetters(subscribers)
	rows, version := s.exportedRows(), s.subscriber(movers[0]).Version

	// The second core's subscribers go to a lower shard, and to a new one.
	wish := s.wish(func(f *federation.File) {
		f.Cores[0].Shards = append(f.Cores[0].Shards, s.newShard())
		f.Cores[1].SubscribersAt = []string{"ground-1"}
	})
	s.says(0, "Move 50% of the subscribers of ground-2 from ground-2.0 to ground-1.1", "apply", "--check", wish)
	apply := s.command("apply", "--wait", "1m", wish)
	must(t, apply.Start())
	s.awaitRound()
	must(t, apply.Process.Kill())
	_ = apply.Wait() // it was killed

	// Each of these follows the subscribers as they move.
	api := s.client()
	payments := make([]model.Change, subscribers-callers)
	for i := range payments {
		imsi, _ := session.ParseIMSI(imsiOf(api.Topology(), callers+i))
		payments[i].Change = admin.Change{IMSI: imsi, Action: admin.AddBundle, Bytes: 1, Key: fmt.Sprint(i), ExpiresUnix: time.Now().Unix() + 3600}
	}
	var paying errgroup.Group
	paying.Go(func() error { return failureOf(api.ChangeSubscribers(t.Context(), payments)) })
	backup := s.backUp()
	must(t, paying.Wait())
	phones.cover(true, "plane-1", "plane-2")
	phones.servedBy("plane-2")

	s.says(0, "subscribers have moved.", "apply", "--wait", "1m", wish)
	s.says(0, "Nothing to change.", "apply", wish)
	phones.submit(1)
	phones.noCallDropped("a change of homes")
	if emptied := s.leaders().Leaders()[session.CoreID(2).Shard(0)]; emptied.Subscribers+emptied.Sessions+emptied.AddressesFree != 0 {
		t.Errorf("ground-2.0 is left with %+v", emptied)
	}
	s.setBalanceOnce(movers[0])
	if now := s.subscriber(movers[0]); now.Version != version || now.Home != "ground-2" {
		t.Errorf("after a repeated request at version %d, the subscriber is %+v", version, now)
	}
	s.says(2, "another subscriber has", "subscriber", "add", s.imsi(subscribers), "--k", simK, "--opc", simOPc, "--msisdn", s.subscriber(movers[1]).MSISDN)
	s.awaitHistory(movers[1], "attach attach")
	after := s.exportedRows()
	after[movers[0]] = rows[movers[0]] // which has spent some of its balance
	if !reflect.DeepEqual(after, rows) {
		t.Errorf("the export has changed, from %d rows to %d", len(rows), len(after))
	}
	s.awaitSubmitted(bills, 2*callers)
	phones.stop()

	// Some of the fixed addresses are now in another home's block, which must give them to nobody else.
	s.ok("down")
	next := newSite(t)
	next.ok("init", "--from-backup", backup, "--keys-from", s.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
	next.keepPoolsOf(s)
	next.up()
	next.says(0, "Restored 30,000 subscribers", "restore", backup)
	next.awaitWaitingTexts(lettersLeft)
	held := 0
	for _, leader := range next.leaders().Leaders() {
		held += leader.AddressesHeld
	}
	if held != len(movers) || slices.ContainsFunc(movers, func(imsi string) bool { return next.subscriber(imsi).FixedAddress == "" }) {
		t.Errorf("of %d fixed addresses, the homes hold %d, or a subscriber has lost its own", len(movers), held)
	}
	next.street(callers).attach("plane-1")
}
