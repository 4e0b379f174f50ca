package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/verify/audit/record"
)

// With Config.Successor the recorder runs `baton backup` all through the record. When that has ended it prints "restore" and the directory
// of one backup. Whoever runs the nodes then stops them, makes the successor from that backup, and starts its nodes. The phones stay on.

const (
	// Bystanders are subscribers that nobody touches. They make a backup last long enough for changes to fall within it.
	bystanders     = 60_000
	firstBystander = 2_000_000
	backupEvery    = 6 * time.Second
	// successorLimit is how long the successor may take to be made and started.
	successorLimit = 2 * time.Minute
	// returnWait outlasts the time in which the phones must be served again.
	returnWait = 12 * time.Second
)

func (r *run) addBystanders(ctx context.Context) error {
	var all []model.Subscriber
	for i := 0; r.Successor != "" && i < bystanders; i++ {
		all = append(all, model.Subscriber{Subscriber: admin.Subscriber{IMSI: r.imsi(firstBystander + i), K: [16]byte{1}, OPc: [16]byte{1}}})
	}
	return create(ctx, r.api, all)
}

// baton runs the product's command, from the PATH. It does not inherit the recorder's priority.
func baton(ctx context.Context, args ...string) error {
	said, err := exec.CommandContext(ctx, "nice", append([]string{"-n", "10", "baton"}, args...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(said)))
	}
	return nil
}

// backUp takes one backup after another. One that fails promises nothing.
func (r *run) backUp(ctx context.Context) {
	for n := 0; r.Successor != "" && pause(ctx, backupEvery) && r.working(); n++ {
		dir, began := fmt.Sprintf("%s-backup-%d", r.Successor, n), r.clock()
		if err := baton(ctx, "backup", "--dir", r.Dir, dir); err != nil {
			_, _ = fmt.Fprintf(os.Stderr, "the backup at %.1f s failed: %v\n", began.Seconds(), err)
			continue
		}
		r.backups = append(r.backups, dir)
		r.log.Add(record.Event{Kind: record.Backup, Since: began, At: r.clock()})
	}
}

// restore follows the federation's loss, for phones and for the operator.
func (r *run) restore(ctx context.Context, f *field) error {
	if len(r.backups) == 0 {
		return errors.New("no backup succeeded")
	}
	reshaped := r.api.Topology().LayoutVersion() > 0
	chosen := rand.New(rand.NewPCG(r.Seed, 2000)).IntN(len(r.backups))
	_, _ = fmt.Fprintln(r.Moves, "restore", r.backups[chosen])
	if err := r.joinSuccessor(ctx); err != nil {
		return fmt.Errorf("the successor: %w", err)
	}
	defer r.api.Close()
	if err := f.joinSuccessor(ctx, reshaped); err != nil {
		return err
	}
	phones, stop := context.WithCancel(ctx)
	var players errgroup.Group
	players.Go(func() (err error) {
		for err == nil && phones.Err() == nil {
			err = f.turn(phones)
		}
		return err
	})
	err := r.restoreAndGoOn(ctx, chosen)
	stop()
	return errors.Join(err, players.Wait())
}

func (r *run) joinSuccessor(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, successorLimit)
	defer cancel()
	for { // a node makes its data directory, which shows that `baton init` has finished
		if _, err := os.Stat(filepath.Join(r.Successor, "data")); err == nil {
			break
		}
		if !pause(ctx, 100*time.Millisecond) {
			return fmt.Errorf("no node of %s has started", filepath.Join(r.Successor, federation.FileName))
		}
	}
	api, err := client.Open(r.Successor)
	if err != nil {
		return err
	}
	r.Dir, r.api, r.topology = r.Successor, api, api.Topology()
	if r.web, err = newWeb(r.Dir, r.api); err != nil {
		return err
	}
	for _, home := range r.topology.Homes {
		if err := r.api.WaitReady(ctx, home.Node(0)); err != nil {
			return err
		}
	}
	return nil
}

// joinSuccessor gives the phones the new file, and starts the gateway nodes with their new credentials.
func (f *field) joinSuccessor(ctx context.Context, reshaped bool) error {
	if err := f.closeGateways(); err != nil {
		return err
	}
	f.log, f.returning, f.gateways, f.GatewayFaults, f.due = &record.Log{}, true, nil, nil, mono.Now()
	if reshaped {
		f.restartPhones()
	} else {
		f.beam.SetTopology(f.topology)
	}
	return f.openGateways(ctx)
}

// restartPhones does as `baton phone` does after a restore. The successor may lack cores and shards that the phones were tuned to.
func (f *field) restartPhones() {
	f.now, f.userOf = mono.Now(), nil
	f.newBeam()
	cores := coresOf(f.topology)
	for i := range f.users {
		u := &f.users[i]
		u.address = 0
		f.switchOn(i)
		f.beam.Cover(f.now, u.phone, []phone.Beacon{{Core: cores[int(u.cell)%len(cores)], Until: mono.Never}})
		if u.wanted {
			f.attach(i)
		}
	}
}

// restoreAndGoOn does what a hurried operator might. It creates accounts before the restore, kills that and runs it again,
// changes accounts afterwards, and runs it once more.
func (r *run) restoreAndGoOn(ctx context.Context, chosen int) error {
	const hurried, changed = 20, 40
	o, restore := r.office, []string{"restore", "--dir", r.Dir, r.backups[chosen]}
	for n := 1; n <= hurried; n++ {
		e := o.errandFor(record.Event{Account: n, Text: record.Create, Core: o.topology.DefaultHome(o.imsiOf(n)), Plan: "default", Bytes: 1})
		o.web.send(ctx, n, &e.call) // the restore must bring the backup's account, whatever the answer
	}
	random := rand.New(rand.NewPCG(r.Seed, 2001))
	done := record.Event{Kind: record.Restore, Since: r.clock(), Position: uint64(chosen)}
	killed, kill := context.WithTimeout(ctx, time.Duration(100+random.IntN(400))*time.Millisecond)
	defer kill()
	if baton(killed, restore...) != nil {
		if err := baton(ctx, restore...); err != nil {
			done.Text = err.Error()
		}
	}
	done.At = r.clock()
	missing, err := r.missingBystanders(ctx)
	if err != nil && done.Text == "" {
		return err
	}
	done.Units = missing
	r.log.Add(done)
	o.readAll(ctx, record.Restored)
	for n := 1; n <= changed; n++ {
		o.request(ctx, n, o.draw(random, n))
	}
	_ = baton(ctx, restore...) // it may refuse
	for n := 1; n <= changed; n++ {
		o.read(ctx, n, n, record.Shown)
	}
	pause(ctx, done.At+returnWait-r.clock())
	return ctx.Err()
}

func (r *run) missingBystanders(ctx context.Context) (missing uint32, err error) {
	first, end := r.imsi(firstBystander).String(), r.imsi(firstBystander+bystanders).String()
	missing = bystanders
	err = r.eachSubscriber(ctx, func(_ session.IMSI, view model.SubscriberView) error {
		if view.IMSI >= first && view.IMSI < end {
			missing--
		}
		return nil
	})
	return missing, err
}
