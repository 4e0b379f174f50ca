package drive

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	followEvery = 500 * time.Millisecond
	// removalSeenIn is how long after the nodes the recorder may learn that a home has been removed.
	removalSeenIn = 5 * time.Second
	// phonesFollowEvery is how often a phone asks for the file in force.
	phonesFollowEvery = 5 * time.Second
)

// follow keeps up with the federation's revisions until the phones are quiet. It reads each home's ledger for as long as that home has nodes.
func (r *run) follow(ctx context.Context, quiet *atomic.Bool) error {
	consumers, ctx := errgroup.WithContext(ctx)
	removals, readySince := map[session.ShardID]context.CancelFunc{}, map[session.CoreID]time.Duration{}
	for more := true; more; more = pause(ctx, followEvery) && !quiet.Load() {
		if saved, err := federation.Load(r.filePath()); err == nil && saved.IsLaterThan(r.api.Topology()) {
			r.api.SetTopology(saved)
		}
		t := r.api.Topology()
		for _, home := range t.Homes {
			if removals[home] != nil {
				continue
			}
			present, remove := context.WithCancel(ctx)
			removals[home] = remove
			consumers.Go(func() error {
				err := r.consume(present, home, quiet)
				if err != nil {
					pause(present, removalSeenIn)
				}
				if r.api.Topology().Gone(home) {
					return nil // what the ledger still had is missing from the bills
				}
				return err
			})
		}
		for home, remove := range removals {
			if t.Gone(home) {
				remove()
			}
		}
		r.sky.Store(new(r.coresInService(ctx, t, readySince)))
	}
	return consumers.Wait()
}

// coresOf lists a file's serving cores that are not being retired.
func coresOf(t *federation.Topology) (cores []session.CoreID) {
	for _, c := range t.Cores {
		if !c.Kind.Stateless() && slices.ContainsFunc(c.ShardIDs(), func(s session.ShardID) bool { return !t.Leaving(s) }) {
			cores = append(cores, c.ID)
		}
	}
	return cores
}

// coresInService is coresOf without any new core that has not been ready for long enough for the phones to know it.
func (r *run) coresInService(ctx context.Context, t *federation.Topology, readySince map[session.CoreID]time.Duration) (cores []session.CoreID) {
	for _, id := range coresOf(t) {
		founding := r.topology.Core(id) != nil
		if !founding && readySince[id] == 0 && r.api.Ready(ctx, id.Shard(0).Node(0)) == nil {
			readySince[id] = r.clock()
		}
		if founding || readySince[id] != 0 && r.clock() > readySince[id]+phonesFollowEvery {
			cores = append(cores, id)
		}
	}
	return cores
}

func (f *field) followFile() {
	if f.now >= f.fileAt {
		f.fileAt = f.now.Add(phonesFollowEvery)
		f.beam.SetTopology(f.api.Topology())
	}
}

// closeReshapedBooks counts the subscribers and the addresses of all homes together, and what each retired shard still has.
func (r *run) closeReshapedBooks(ctx context.Context, listed int64) error {
	t := r.api.Topology()
	census, pool := record.Event{Kind: record.Census, At: r.clock(), Up: listed}, record.Event{Kind: record.Pool, At: r.clock(), Home: t.Homes[0]}
	for _, shard := range t.GroundShards {
		status, err := r.api.NodeStatus(ctx, shard.Node(0))
		if err != nil {
			return err
		}
		for _, block := range t.PoolsOf(shard) {
			pool.Units += block.Size
		}
		pool.Units -= uint32(status.AddressesFree + status.Sessions + status.AddressesQuarantined)
		census.Down += int64(status.Subscribers)
		if t.Leaving(shard) {
			r.log.Add(record.Event{Kind: record.Retired, At: r.clock(), Text: t.ShardName(shard), Units: uint32(status.Subscribers + status.Anchored + status.Serving)})
		}
	}
	r.log.Add(census)
	r.log.Add(pool)
	return nil
}
