package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// The homes of a successor start closed. A restore loads them all, and only then opens any. So a run that
// finds one open knows that everything has been loaded, and a run that finds none open can load it all again.
// A home that loses its disks later starts closed too. It must not be loaded with margins that have been used since,
// so a file in the federation's directory remembers the load even if every home has forgotten it.

const loadedFile = "restored"

const (
	batchSize   = 2500      // small enough that a shard applies one without a stall
	batchBytes  = 900 << 10 // of sealed keys, which hold a subscriber's top-ups, and of bundles
	bundleBytes = 16
	loadsAtOnce = 8
	// unknownSerial stands for the last session's serial in a backup that does not have it.
	unknownSerial = 1 << 36
	// serialRange leaves the new federation half of all serials.
	serialRange = 1 << 39
)

// Loaded says what a restore has loaded.
type Loaded struct {
	Subscribers int
	Losses
	// Barred lists those whose epoch or profile version has no room for a margin, and could be issued again.
	Barred []session.IMSI
	// MissingPlans are plans that subscribers have and the backup has not. They were made as copies of the default.
	MissingPlans []string
}

// Stage is how far a federation's restore has come.
type Stage int

// The stages.
const (
	Closed  Stage = iota // every home is, and may lack something
	Opening              // everything is loaded
	Restored
)

// Stage checks that the federation in dir was made for the backup, and asks its homes.
func (b *Backup) Stage(ctx context.Context, c *client.Client, dir string) (Stage, error) {
	t := c.Topology()
	switch {
	case t.Restore.Backup != b.ID:
		return 0, errors.New("this federation was not made for this backup; make a new one with `baton init --from-backup`")
	case !t.Restore.StartsClosed:
		return 0, errors.New("an earlier release made this federation, which may be in use; to restore again, make a new one with `baton init --from-backup`")
	}
	mark, err := os.ReadFile(filepath.Join(dir, loadedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	var open int
	var empty []string
	for _, home := range t.Homes {
		info, err := c.Home(ctx, home)
		if err != nil {
			return 0, err
		}
		if !info.Closed {
			open++
		} else if !info.Loaded {
			empty = append(empty, t.ShardName(home))
		}
	}
	switch {
	case open == len(t.Homes):
		return Restored, nil
	case open == 0 && !bytes.Equal(mark, markOf(t)):
		return Closed, nil
	case len(empty) > 0:
		return 0, fmt.Errorf("this federation was restored before, and %s has lost its state since; loading it again would issue SQNs and record ids twice, "+
			"so put its disks back, or make a new federation with `baton init --from-backup`", strings.Join(empty, ", "))
	}
	return Opening, nil
}

func markOf(t *federation.Topology) []byte { return fmt.Appendln(nil, "generation", t.Generation) }

// OpenHomes ends the restore of the federation in dir. Everything must have been loaded.
func (b *Backup) OpenHomes(ctx context.Context, c *client.Client, dir string) error {
	if err := durable.WriteFile(filepath.Join(dir, loadedFile), markOf(c.Topology()), 0o644); err != nil {
		return err
	}
	serial := b.Serial
	if b.Format != format {
		serial = unknownSerial
	}
	opening := model.Opening{Serial: (serial + admin.SessionsPerSecond*b.lostSeconds(c)) % serialRange}
	return eachHome(ctx, c.Topology(), func(ctx context.Context, home session.ShardID) error { return c.OpenHome(ctx, home, opening) })
}

func (b *Backup) lostSeconds(c *client.Client) uint64 {
	return c.Topology().Restore.LostSeconds - b.Topology.Restore.LostSeconds
}

// loader sends what merging yields to the homes, in batches.
type loader struct {
	client     *client.Client
	margins    model.Margins
	renumbered map[session.CoreID]session.CoreID // the old federation's ground cores, to the new one's
	plans      map[string]bool                   // those that the homes have
	fallback   session.Service                   // of a plan that is missing
	batches    map[session.ShardID]*batch
	blocks     []federation.Allotment
	sending    *errgroup.Group
	progress   func(subscribers int)

	mu     sync.Mutex
	loaded Loaded
}

type batch struct {
	model.SubscriberPage
	bytes, living int
}

// Load gives the closed homes all that the backup has.
func (b *Backup) Load(ctx context.Context, c *client.Client, progress func(subscribers int)) (Loaded, error) {
	l := &loader{
		client: c, margins: model.MarginsFor(b.lostSeconds(c)), progress: progress,
		renumbered: map[session.CoreID]session.CoreID{}, plans: map[string]bool{}, batches: map[session.ShardID]*batch{},
	}
	for _, id := range b.Topology.Grounds {
		var err error
		if l.renumbered[id], err = model.GroundNamed(c.Topology(), "home", b.Topology.Core(id).Name); err != nil {
			return Loaded{}, err
		}
	}
	if err := l.loadPlans(ctx, b.homePlans()...); err != nil {
		return Loaded{}, err
	}
	if err := b.loadConsumers(ctx, c); err != nil {
		return Loaded{}, err
	}
	if err := b.loadAssignments(ctx, c); err != nil {
		return Loaded{}, err
	}
	if err := loadPages(ctx, b, c.Topology(), noticesExt, c.LoadNotices); err != nil {
		return Loaded{}, err
	}
	whole := ctx
	l.sending, ctx = errgroup.WithContext(ctx)
	l.sending.SetLimit(loadsAtOnce)
	losses, err := b.merge(func(s *model.Provisioned) error { return l.add(ctx, s) })
	for shard := range l.batches {
		if err == nil {
			l.send(ctx, shard)
		}
	}
	if err := cmp.Or(l.sending.Wait(), err); err != nil {
		return Loaded{}, err
	}
	losses.Unfixed = slices.Concat(losses.Unfixed, l.loaded.Unfixed)
	l.loaded.Losses = losses
	return l.loaded, b.loadTexts(whole, c)
}

// loadConsumers has the new ledgers keep their records for each old consumer, whichever runs first.
// A shard that the backup does not have gets those that all its shards had.
func (b *Backup) loadConsumers(ctx context.Context, c *client.Client) error {
	common := slices.Clone(b.Consumers[b.Topology.ShardName(b.Topology.Homes[0])])
	for _, consumers := range b.Consumers {
		common = slices.DeleteFunc(common, func(name string) bool { return !slices.Contains(consumers, name) })
	}
	return eachHome(ctx, c.Topology(), func(ctx context.Context, home session.ShardID) error {
		consumers, was := b.Consumers[c.Topology().ShardName(home)]
		if !was {
			consumers = common
		}
		for _, consumer := range consumers {
			if err := c.RestoreConsumer(ctx, home, consumer, b.Tenures[consumer]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *loader) loadPlans(ctx context.Context, plans ...admin.Plan) error {
	page := model.SubscriberPage{Plans: plans}
	for _, p := range plans {
		l.plans[p.Name] = true
		if p.Name == admin.DefaultPlan {
			l.fallback = p.Service
		}
	}
	return eachHome(ctx, l.client.Topology(), func(ctx context.Context, home session.ShardID) error {
		_, err := l.client.Load(ctx, home, &page)
		return err
	})
}

func (l *loader) add(ctx context.Context, s *model.Provisioned) error {
	if !s.Deleted && !l.plans[s.Plan] { // before format 3 a backup had the plans of one home only
		l.loaded.MissingPlans = append(l.loaded.MissingPlans, s.Plan)
		if err := l.loadPlans(ctx, admin.Plan{Name: s.Plan, Service: l.fallback}); err != nil {
			return err
		}
	}
	s.Home, s.Anchor = l.renumbered[s.Home], l.renumbered[s.Anchor]
	if l.margins.Raise(&s.Subscriber) != nil {
		s.Barred, l.loaded.Barred = true, append(l.loaded.Barred, s.IMSI)
	}
	shard := l.client.Topology().HomeShard(s.Home, s.IMSI)
	l.enqueue(ctx, shard, s)
	if lender := l.lenderOf(s.FixedAddress); lender != 0 && lender != shard {
		l.enqueue(ctx, lender, &model.Provisioned{Saved: admin.Saved{FixedAddress: s.FixedAddress, Deleted: true}})
	}
	return ctx.Err()
}

// lenderOf returns the home that allocates an address, if a subscriber of another may have that, and otherwise zero.
func (l *loader) lenderOf(a session.Address) session.ShardID {
	t := l.client.Topology()
	if a == 0 || !t.LendsAddresses() {
		return 0
	}
	if l.blocks == nil {
		l.blocks = t.Allotments()
	}
	for _, block := range l.blocks {
		if block.Contains(a) {
			return block.Home
		}
	}
	return 0
}

func (l *loader) enqueue(ctx context.Context, shard session.ShardID, s *model.Provisioned) {
	size := len(s.SealedKeys) + len(s.Allowances.Bundles)*bundleBytes
	if next := l.batches[shard]; next != nil && (len(next.Subscribers) == batchSize || next.bytes+size > batchBytes) {
		l.send(ctx, shard)
	}
	next := l.batches[shard]
	if next == nil {
		next = &batch{SubscriberPage: model.SubscriberPage{Subscribers: make([]model.Provisioned, 0, batchSize)}}
		l.batches[shard] = next
	}
	if next.Subscribers, next.bytes = append(next.Subscribers, *s), next.bytes+size; !s.Deleted {
		next.living++
	}
}

// send starts a shard's batch on its way, once few enough others are.
func (l *loader) send(ctx context.Context, shard session.ShardID) {
	sent := l.batches[shard]
	delete(l.batches, shard)
	l.sending.Go(func() error {
		results, err := l.client.Load(ctx, shard, &sent.SubscriberPage)
		if err != nil {
			return err
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for i, r := range results {
			switch imsi, failure := sent.Subscribers[i].IMSI, model.Failure(r.Outcome); {
			case r.Outcome == admin.AddressTaken || r.Outcome == admin.AddressForeign:
				l.loaded.Unfixed = append(l.loaded.Unfixed, imsi)
			case failure != nil:
				return fmt.Errorf("%v: %w", imsi, failure)
			}
		}
		l.loaded.Subscribers += sent.living
		l.progress(sent.living)
		return nil
	})
}
