package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/aka"
)

// clockSlack is added to the lost time, for wall clocks that disagree.
const clockSlack = time.Hour

// Successor checks that the federation laid out in f may take over from the
// backup's, which stopped for good at that time, and marks f as its successor.
func (b *Backup) Successor(f *federation.File, homeKey [32]byte, stopped, now time.Time) error {
	old := b.Topology
	public := aka.PublicKey(homeKey)
	switch {
	case hex.EncodeToString(public[:]) != old.HomePublicKey:
		return errWrongKeys
	case f.MCC != old.MCC || f.MNC != old.MNC:
		return fmt.Errorf("the backup's SIMs are of MCC %s and MNC %s", old.MCC, old.MNC)
	case stopped.After(now):
		return fmt.Errorf("the old federation cannot have stopped at %s, which is yet to come", stopped.Format(time.RFC3339))
	case stopped.Before(b.Began.Truncate(time.Second)):
		return fmt.Errorf("the old federation still ran at %s, when the backup began", b.Began.Format(time.RFC3339))
	}
	// A plane serves for a lease after its homes have gone, and a phone keeps its address for longer still.
	free := stopped.Add(old.Lease + session.AddressLifetime)
	for _, id := range old.Grounds {
		was := old.Core(id)
		if !slices.ContainsFunc(f.Cores, func(c federation.Core) bool { return c.Name == was.Name && c.Kind == federation.Ground }) {
			return fmt.Errorf("the new federation has no ground core %s, which is a home in the backup", was.Name)
		}
		for _, c := range f.Cores {
			if now.Before(free) && overlap(c.Pool, was.Pool) {
				return fmt.Errorf("phones may hold addresses of the old pool of %s until %s; wait until then, or give the new federation other addresses with --pool",
					was.Name, free.UTC().Format(time.RFC3339))
			}
		}
	}
	lost := old.Restore.LostSeconds + uint64((now.Sub(b.Began) + clockSlack).Seconds())
	if lost > model.MaxLostSeconds {
		return fmt.Errorf("the backup is too old: its margins would cover %d s, and the most is %d s", lost, model.MaxLostSeconds)
	}
	f.Restore = federation.Restore{Backup: b.ID, LostSeconds: lost, StartsClosed: true}
	f.TopUpsKnownFrom = old.TopUpsKnownFrom
	if b.Format == clearFormat { // it has balances without their top-ups' keys, and does not say when it was finished
		finished := slices.MinFunc([]time.Time{stopped, b.Began.Add(clockSlack)}, time.Time.Compare)
		f.TopUpsKnownFrom = finished.UTC().Truncate(time.Second).Add(time.Second)
	}
	f.Generation = max(now.Unix(), old.Generation+1)
	return nil
}

func overlap(a, b federation.Pool) bool {
	if !a.First.Is4() || !b.First.Is4() {
		return false
	}
	x, y := session.AddressOf(a.First), session.AddressOf(b.First)
	return federation.Block{First: x, Size: a.Size}.Contains(y) || federation.Block{First: y, Size: b.Size}.Contains(x)
}

// CheckStopped fails if anything still listens at the API address of one of the old federation's ground nodes.
func (b *Backup) CheckStopped(ctx context.Context) error {
	var group errgroup.Group
	for _, id := range b.Topology.Nodes() {
		endpoint, err := federation.ParseEndpoint(b.Topology.Node(id).API)
		if err != nil || !b.Topology.Is(id.Core(), federation.Ground) {
			continue
		}
		group.Go(func() error {
			conn, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, "tcp", endpoint.Address())
			if err != nil {
				return ctx.Err()
			}
			return errors.Join(fmt.Errorf("%s of the old federation still listens at %s; stop every old node for good", b.Topology.NodeName(id), endpoint.Address()), conn.Close())
		})
	}
	return group.Wait()
}
