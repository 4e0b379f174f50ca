package operator

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

var backedUp = flag.Int("backed-up", 60_000, "how many subscribers TestABackupTakenAmongChangesRestoresWhole has")

// successor stops a federation, and starts the one that is made from its backup.
func (s *site) successor(backup string) *site {
	s.ok("down")
	next := newSite(s.t)
	next.ok("init", "--from-backup", backup, "--keys-from", s.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
	next.up()
	return next
}

func (s *site) backUp() string {
	dir := filepath.Join(s.t.TempDir(), "backup")
	s.ok("backup", dir)
	return dir
}

func (s *site) client() *client.Client {
	api, err := client.Open(s.dir)
	must(s.t, err)
	s.t.Cleanup(api.Close)
	return api
}

func failureOf(results []admin.Result, err error) error {
	for _, r := range results {
		err = cmp.Or(err, model.Failure(r.Outcome))
	}
	return err
}

// churn changes a federation's subscribers without a pause. Even ones move between homes, and odd ones are topped up.
type churn struct {
	api         *client.Client
	subscribers []model.Subscriber
	moves       atomic.Int64
	paid        atomic.Int64 // rounds of top-ups that have been answered
}

const (
	churnBatch   = 500
	firstBalance = 1000
)

func (c *churn) move(ctx context.Context, _ int) error {
	var deletes []model.Change
	var creates []model.Subscriber
	for _, half := range rand.Perm(len(c.subscribers) / 2)[:churnBatch] {
		s := &c.subscribers[2*half]
		deletes = append(deletes, model.Change{Home: s.Home, Change: admin.Change{IMSI: s.IMSI, Action: admin.Delete}})
		s.Home = 3 - s.Home
		creates = append(creates, *s)
	}
	if err := failureOf(c.api.ChangeSubscribers(ctx, deletes)); err != nil {
		return err
	}
	c.moves.Add(churnBatch)
	return failureOf(c.api.PutSubscribers(ctx, creates))
}

// payers are spread over the rows of both homes.
func (c *churn) payer(n int) *model.Subscriber {
	return &c.subscribers[n*(len(c.subscribers)/churnBatch)|1]
}

func (c *churn) topUp(ctx context.Context, round int) error {
	var changes []model.Change
	for n := range churnBatch {
		changes = append(changes, model.Change{Change: admin.Change{IMSI: c.payer(n).IMSI, Action: admin.TopUp, Bytes: 1, Key: fmt.Sprint(round, "-", n)}})
	}
	defer c.paid.Add(1)
	return failureOf(c.api.ChangeSubscribers(ctx, changes))
}

// replan makes a plan, and gives it to a subscriber.
func (c *churn) replan(ctx context.Context, round int) error {
	name := fmt.Sprint("plan-", round)
	if err := c.api.PutPlan(ctx, admin.Plan{Name: name, Service: session.Service{Data: true}}); err != nil {
		return err
	}
	return failureOf(c.api.ChangeSubscribers(ctx, []model.Change{{Change: admin.Change{IMSI: c.payer(round % churnBatch).IMSI, Action: admin.SetPlan, Plan: name}}}))
}

// during runs work while the churn goes on.
func (c *churn) during(t *testing.T, work func()) {
	var stop atomic.Bool
	var running, begun sync.WaitGroup
	defer running.Wait()
	defer stop.Store(true)
	for _, step := range []func(context.Context, int) error{c.move, c.topUp, c.replan} {
		begun.Add(1)
		running.Go(func() {
			for round := 0; !stop.Load(); round++ {
				if err := step(t.Context(), round); err != nil {
					t.Error(err)
				}
				if round == 0 {
					begun.Done()
				}
			}
		})
	}
	begun.Wait()
	work()
}

func (s *site) churn(n int) *churn {
	c, t := &churn{api: s.client(), subscribers: make([]model.Subscriber, n)}, s.topology()
	for i := range c.subscribers {
		var err error
		c.subscribers[i], err = model.NamedSIM{IMSI: imsiOf(t, i), SIM: model.SIM{K: simK, OPc: simOPc}}.Parse(t)
		must(s.t, err)
		sub := &c.subscribers[i]
		copy(sub.MSISDN[:], fmt.Sprint(4470000000+i))
		sub.Home, sub.Prepaid, sub.BalanceBytes, sub.Barred = t.DefaultHome(sub.IMSI), true, firstBalance, i%100 == 99
	}
	must(s.t, failureOf(c.api.PutSubscribers(s.t.Context(), c.subscribers)))
	return c
}

// exportedRows returns the cells of each subscriber in an export, by IMSI.
func (s *site) exportedRows() map[string][]string {
	rows := map[string][]string{}
	for _, line := range strings.Fields(s.ok("subscriber", "export"))[1:] {
		cells := strings.Split(line, ",")
		if rows[cells[0]] != nil {
			s.t.Fatalf("%s lives at two homes", cells[0])
		}
		rows[cells[0]] = cells
	}
	return rows
}

func TestABackupTakenAmongChangesRestoresWhole(t *testing.T) {
	t.Run("with no fault", func(t *testing.T) { backUpAndRestore(t, func(*site) func() { return func() {} }) })
	t.Run("as leaders die", func(t *testing.T) { backUpAndRestore(t, (*site).killLeadersSoon) })
}

// killLeadersSoon kills the leader of each home in the midst of the next command, and returns what waits for that.
func (s *site) killLeadersSoon() (wait func()) {
	var killing sync.WaitGroup
	for i, shard := range s.leaders().Shards {
		name := s.topology().NodeName(shard.Leader.Node)
		killing.Go(func() {
			time.Sleep(time.Duration(1+i) * 100 * time.Millisecond)
			s.signal(name, syscall.SIGKILL)
		})
	}
	return killing.Wait
}

func backUpAndRestore(t *testing.T, fault func(*site) (wait func())) {
	old := start(t, "--planes", "0")
	c := old.churn(*backedUp)
	phones := old.newStreet([]int{1, 3, 5, 7, 9, 11, 13, 15}, false)
	phones.attach("ground-1")
	var backup string
	var paidBefore, moves int64
	c.during(t, func() {
		defer fault(old)()
		paidBefore, moves = c.paid.Load(), c.moves.Load()
		backup = old.backUp()
		moves = c.moves.Load() - moves
	})
	if moves == 0 {
		t.Fatal("nobody moved during the backup")
	}
	s := old.successor(backup)
	phones.each(func(_ mono.Time, _ phone.Index, h *handset) { h.attaches = 0 })
	faulted := fault(s)
	s.says(0, "Restored", "restore", backup)
	restoredAt := time.Now()
	faulted()
	phones.keepSending()
	phones.await("a new session", func(_ int, h handset) bool { return h.attaches > 0 })
	t.Logf("%d subscribers moved during the backup; phones that stayed on were served %v after the restore", moves, time.Since(restoredAt).Round(time.Millisecond))

	// Whichever top-ups the backup has, repeating those from its start on leaves each counted once.
	c.api = s.client()
	paid := c.paid.Load()
	for round := paidBefore - 1; round < paid; round++ {
		must(t, c.topUp(t.Context(), int(round)))
	}
	for n := range churnBatch {
		c.payer(n).BalanceBytes += uint64(paid)
	}
	rows := s.exportedRows()
	if len(rows) != len(c.subscribers) {
		t.Fatalf("%d of %d subscribers were restored", len(rows), len(c.subscribers))
	}
	for _, sub := range c.subscribers {
		row := rows[sub.IMSI.String()]
		if got, want := fmt.Sprint(row[3], " ", row[7], " ", row[8]), fmt.Sprint(sub.MSISDN, sub.Barred, sub.BalanceBytes); got != want {
			t.Fatalf("%v has the number, bar and balance %s, not %s", sub.IMSI, got, want)
		}
	}
}

// keepSending has every phone that has an address send to nobody, as applications do whether or not the network is there.
func (st *street) keepSending() {
	st.each(func(mono.Time, phone.Index, *handset) {
		st.onFrame = func(now mono.Time) {
			for i, h := range st.handsets {
				if h.Address != 0 && h.attaches == 0 {
					st.beam.SendPacket(now, phone.Index(i), voice(h.Address, farEnd, uplinkBytes))
				}
			}
		}
	})
}

func TestAFederationIsClosedUntilItIsRestoredOnce(t *testing.T) {
	t.Parallel()
	old := start(t, "--planes", "0", "--replicas", "1", "--pool", "10.9.0.0/24")
	sims := old.provision(20)
	for i := range 10 {
		old.ok("subscriber", "fix-address", old.imsi(10+i))
	}
	old.ok("subscriber", "set-balance", old.imsi(1), "5kB")
	old.ok("subscriber", "bar", old.imsi(10))
	old.ok("plan", "set", "default", "--rate", "5Mbit")
	want, backup := old.ok("subscriber", "export"), old.backUp()
	old.ok("down")
	s := newSite(t)
	s.ok("init", "--from-backup", backup, "--keys-from", old.dir, "--stopped-at", "now", "--pool", "10.8.0.0/24")
	s.keepPoolsOf(old)
	s.up()

	phones := s.phonesOnly(10)
	phones.dial("ground-1")
	phones.await("a refusal", func(_ int, h handset) bool { return h.refusal == session.CauseHomeBusy })
	s.says(1, "not_restored", "status")
	for _, args := range [][]string{
		{"subscriber", "import", sims}, {"subscriber", "add", s.imsi(30), "--k", simK, "--opc", simOPc}, {"subscriber", "bar", s.imsi(1)},
		{"subscriber", "show", s.imsi(1)}, {"plan", "set", "gold"}, {"backup", filepath.Join(t.TempDir(), "empty")},
	} {
		s.says(2, "closed until `baton restore` has finished", args...)
	}

	// A run is killed while it waits for one home, and another between opening one home and the next.
	s.signal("ground-2.0.0", syscall.SIGSTOP)
	killed := s.command("restore", backup)
	must(t, killed.Start())
	time.Sleep(300 * time.Millisecond)
	must(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the restore finished without ground-2")
	}
	s.signal("ground-2.0.0", syscall.SIGCONT)
	s.loadAndOpenOneHome(backup)
	s.says(1, "ground-2.0: it takes no attach", "status")
	s.says(0, "Restored 20", "restore", backup)
	phones.servedBy("ground-1")
	if got := s.ok("subscriber", "export"); got != want {
		t.Errorf("the federation had\n%s\nand has\n%s", want, got)
	}
	s.says(0, "5 Mbit/s", "plan", "list")

	s.ok("subscriber", "delete", s.imsi(2))
	s.ok("plan", "set", "default", "--rate", "6Mbit")
	s.ok("down")
	s.ok("up")
	s.says(0, "restored before", "restore", backup)
	s.says(1, "no home has this IMSI", "subscriber", "show", s.imsi(2))
	s.says(0, "6 Mbit/s", "plan", "list")
}

// keepPoolsOf gives a federation that has yet to run the pools that `baton init` allows only after half an hour.
func (s *site) keepPoolsOf(old *site) {
	f := s.topology().File
	for i := range f.Cores {
		f.Cores[i].Pool = old.topology().Cores[i].Pool
	}
	if was := old.topology().Layout; was != nil {
		f.Layout.Realms, f.Layout.Ranges, f.Layout.OpenRanges = was.Realms, was.Ranges, len(was.Ranges)
	}
	must(s.t, f.Save(filepath.Join(s.dir, federation.FileName)))
}

func (s *site) loadAndOpenOneHome(dir string) {
	keys, err := deploy.LoadHomeKeys(s.dir)
	must(s.t, err)
	b, err := backup.Open(dir, backup.Keys{Home: keys.Home, Backup: keys.Backup})
	must(s.t, err)
	api := s.client()
	for range 2 {
		_, err = b.Load(s.t.Context(), api, func(int) {})
		must(s.t, err)
	}
	must(s.t, api.OpenHome(s.t.Context(), s.topology().GroundShards[0], model.Opening{}))
	if _, err = b.Load(s.t.Context(), api, func(int) {}); err == nil || !strings.Contains(err.Error(), "restored already") {
		s.t.Errorf("a late load into an open home ended in %v", err)
	}
}

func TestPhonesThatStayOnAreServedThoughOthersAttachFirst(t *testing.T) {
	t.Parallel()
	old := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	old.provision(20)
	stayed := old.newStreet([]int{10, 11, 12, 13, 14}, false)
	stayed.attach("ground-1")
	stayed.cover(false) // out of coverage, until the others have attached
	backup := old.backUp()
	s := old.successor(backup)
	s.ok("restore", backup)
	s.phonesOnly(10).attach("ground-1")
	stayed.cover(false, "ground-1")
	stayed.await("a new session", func(_ int, h handset) bool { return h.attaches == 2 })
}

func TestABackupIsOfTheFederationThatRuns(t *testing.T) {
	t.Parallel()
	s := start(t, "--planes", "0", "--replicas", "1", "--shards", "2")
	f := s.topology().Clone()
	f.Cores[1].Shards = f.Cores[1].Shards[:1]
	path := filepath.Join(s.dir, federation.FileName)
	inForce := read(t, path)
	must(t, f.Save(path))
	defer func() { must(t, os.WriteFile(path, []byte(inForce), 0o600)) }()
	s.says(2, "than the one in force", "backup", filepath.Join(t.TempDir(), "short"))
}

func TestNoSubscriberKeepsABackupFromRestoring(t *testing.T) {
	t.Parallel()
	const subscribers, topUps = 60, 1500 // their keys fill more than one log entry
	old := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	c := old.churn(subscribers)
	var changes []model.Change
	for i := range subscribers * topUps {
		changes = append(changes, model.Change{Change: admin.Change{IMSI: c.subscribers[i%subscribers].IMSI, Action: admin.TopUp, Bytes: 1, Key: fmt.Sprint(i)}})
	}
	must(t, failureOf(c.api.ChangeSubscribers(t.Context(), changes)))
	c.subscribers[0].Epoch = 1<<32 - 10
	must(t, failureOf(c.api.PutSubscribers(t.Context(), c.subscribers[:1])))
	old.ok("subscriber", "delete", old.imsi(1))

	backup := old.backUp()
	s := old.successor(backup)
	s.says(0, s.imsi(0)+" is barred", "restore", backup)
	api := s.client()
	c.subscribers[1].BalanceBytes += topUps
	must(t, failureOf(api.PutSubscribers(t.Context(), c.subscribers[1:2])))
	must(t, failureOf(api.ChangeSubscribers(t.Context(), changes)))
	for imsi, row := range s.exportedRows() {
		if got, want := row[7]+" "+row[8], fmt.Sprint(imsi == s.imsi(0), firstBalance+topUps); got != want {
			t.Errorf("%s has the bar and balance %s, not %s", imsi, got, want)
		}
	}
}

func TestABackupThatBeginsInTheMidstOfAMoveHasTheSubscriber(t *testing.T) {
	t.Parallel()
	s := start(t, "--planes", "0", "--replicas", "1")
	add := []string{"subscriber", "add", s.imsi(0), "--k", simK, "--opc", simOPc, "--home"}
	s.ok(append(add, "ground-1")...)
	s.ok("subscriber", "delete", s.imsi(0))
	dir := filepath.Join(t.TempDir(), "backup")
	var backingUp sync.WaitGroup
	defer backingUp.Wait()
	backingUp.Go(func() {
		if out, err := s.command("backup", dir).Output(); err != nil || !strings.Contains(string(out), "Backed up 1 subscribers") {
			t.Errorf("the backup ended in %v: %s", err, out)
		}
	})
	eventually(t, func() error { // the first pass has ended
		_, err := os.Stat(filepath.Join(dir, "ground-2.0.records.jsonl.sealed"))
		return err
	})
	s.ok(append(add, "ground-2")...)
}
