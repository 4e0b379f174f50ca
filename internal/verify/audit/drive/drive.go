// Package drive loads a running federation as its users would, and records what they see.
// It plays the phones, the gateway with the far ends, the operator and the billing consumer.
package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/phone"
	"baton/internal/verify/audit/record"
)

// WindDown is how long before the roll call the last fault must end.
const WindDown = 15 * time.Second

const (
	warmUp   = 3 * time.Second // in which the phones attach, before the first move
	rollCall = 4 * time.Second
	// settle outlasts the second in which a phone reports its counts, and the 10 s in which a core saves them.
	settle = 13 * time.Second
	// drainLimit is how long after that the counts may take to reach the ledgers.
	drainLimit = 30 * time.Second
)

// Config is a workload.
type Config struct {
	Dir           string // of a running federation that has no subscribers yet
	Phones        int
	For           time.Duration // until the roll call, unless Enough comes first
	Seed          uint64
	Bulk          bool // a bulk change keeps the first home busy
	Uneven        bool // the ways to the phones and the gateways differ in length, and reorder
	Rebalance     bool // the balances of a few callers are set 80 times a second
	GatewayFaults []GatewayFault
	// TextEvery is how often each phone sends a few texts. Zero is never.
	TextEvery time.Duration
	// Enough says that the faults are over. The roll call then follows after WindDown.
	Enough <-chan struct{}
	// Successor, if it is not empty, has backups taken, and is the directory of the federation that one is restored into. See restore.go.
	Successor string
	// Moves is told of each move as it is planned, so that faults can be aimed at it. A line has the Unix time at
	// which the move opens, and the names of the two cores. The first line has only the time at which the record starts.
	Moves io.Writer
}

// run is what the players share.
type run struct {
	Config
	topology *federation.Topology // as the record began; api has the one in force
	api      *client.Client
	web      *web
	log      *record.Log
	start    mono.Time
	began    time.Time // start, by the wall clock as it was then
	sims     []phone.SIM
	numbers  map[session.IMSI]int
	contest  *contest
	office   *office
	backups  []string                         // the directories of those that exited 0
	end      atomic.Int64                     // the time of the roll call
	sky      atomic.Pointer[[]session.CoreID] // the cores that may come to cover a cell
	serials  atomic.Uint64                    // of the last text
}

func (r *run) length() time.Duration { return time.Duration(r.end.Load()) }

// awaitEnough brings the roll call forward when the faults are over.
func (r *run) awaitEnough(ctx context.Context) {
	select {
	case <-r.Enough:
		r.end.Store(int64(min(r.For, r.clock()+WindDown)))
	case <-time.After(r.For):
	case <-ctx.Done():
	}
}

func (r *run) clock() time.Duration { return mono.Now().Sub(r.start) }

// Run plays a workload to its end. The record is good even with an error.
func Run(ctx context.Context, cfg Config, log *record.Log) (h record.Header, err error) {
	r := &run{Config: cfg, log: log, numbers: map[session.IMSI]int{}}
	if r.api, err = client.Open(cfg.Dir); err != nil {
		return h, err
	}
	api := r.api // a restore replaces that
	defer api.Close()
	r.api.Patience, r.topology = 2*time.Minute, r.api.Topology()
	if len(r.topology.Cores) < 3 {
		return h, errors.New("the federation needs two cores to move between, and a gateway")
	}
	r.end.Store(int64(r.For))
	r.sky.Store(new(r.serving()))
	if r.web, err = newWeb(cfg.Dir, r.api); err != nil {
		return h, err
	}
	if err := r.provision(ctx); err != nil {
		return h, fmt.Errorf("provisioning: %w", err)
	}
	application, err := r.newApplication(ctx)
	if err != nil {
		return h, fmt.Errorf("making an application: %w", err)
	}
	f, err := r.newField(ctx)
	if err != nil {
		return h, err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	r.start, r.began = mono.Now(), time.Now()
	h = record.Header{Start: r.began, Lease: r.topology.Lease, Cores: map[string]session.CoreID{}}
	defer func() { // a reshape may add cores
		for _, c := range api.Topology().Cores {
			h.Cores[c.Name] = c.ID
		}
	}()

	_, _ = fmt.Fprintln(r.Moves, unixSeconds(h.Start))

	var drained, quiet atomic.Bool
	players, playing := errgroup.WithContext(ctx)
	players.Go(func() error { defer quiet.Store(true); return f.play(playing, &drained) })
	players.Go(func() error { defer drained.Store(true); r.awaitEnough(playing); r.awaitDrain(playing); return nil })
	players.Go(func() error { r.contest.play(playing); return nil })
	players.Go(func() error { r.office.play(playing); return nil })
	players.Go(func() error { r.rebalance(playing); return nil })
	players.Go(func() error { r.backUp(playing); return nil })
	players.Go(func() error { return r.watchProcessors(playing) })
	for desk := range desks {
		players.Go(func() error { r.operate(playing, desk); return nil })
	}
	players.Go(func() error { return r.follow(playing, &quiet) })
	players.Go(func() error { return application.play(playing, &quiet) })
	if err := players.Wait(); err != nil {
		return h, err
	}
	if err := r.closeBooks(ctx); err != nil || r.Successor == "" {
		return h, err
	}
	return h, r.restore(ctx, f)
}

func unixSeconds(t time.Time) string { return fmt.Sprintf("%.3f", float64(t.UnixMilli())/1000) }

// working reports whether the operator may still start a change.
func (r *run) working() bool { return r.clock() < r.length()-calmEnd }

// pause waits, and reports whether the run goes on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (r *run) filePath() string { return filepath.Join(r.Dir, federation.FileName) }
