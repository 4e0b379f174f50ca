package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// clockSlack is added to the lost time, for wall clocks that disagree.
const clockSlack = time.Hour

// coveredLosses is how many losses a home may have accepted since the backup. Each has skipped for its own slack, as well as for time that had passed.
// More would soon be a step that every SIM refuses: aka.MaxStep is the margin of 23 hours.
const coveredLosses = 8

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
	if err := f.KeepsPartners(&old.File); err != nil {
		return err
	}
	for _, id := range old.Grounds {
		if name := old.Core(id).Name; !slices.ContainsFunc(f.Cores, func(c federation.Core) bool { return c.Name == name && c.Kind == federation.Ground }) {
			return fmt.Errorf("the new federation has no ground core %s, which is a home in the backup", name)
		}
	}
	realms := f.LayoutInForce().Realms
	for _, id := range old.Realms {
		if name := old.Core(id).Name; !slices.ContainsFunc(realms, func(r federation.Realm) bool { return f.Cores[r.Core-1].Name == name }) {
			return fmt.Errorf("%s is a home in the backup, and is not among the realms of the new federation's layout", name)
		}
	}
	// The margins lie above those of any federation that was restored before, from whichever backup.
	var lost uint64
	made := now
	f.FormerPools = nil
	for _, was := range b.forerunners() {
		if err := was.leavePools(f, stopped, now); err != nil {
			return err
		}
		f.Level = max(f.Level, was.Level) // a restore neither finalises an upgrade nor undoes that
		since := now.Sub(b.Began) + clockSlack
		if b.OlderDisks { // the time that a loss has skipped for may begin before the backup
			since += admin.LongestLoss
		}
		if was.Restore.Backup == b.ID { // its own margins have the slack, and the time until it was made
			since = max(now.Sub(was.Made()), 0)
		}
		since += coveredLosses * admin.LossSlack
		lost = max(lost, was.Restore.LostSeconds+uint64(since.Seconds()))
		made = slices.MaxFunc([]time.Time{made, was.Made().Add(time.Second)}, time.Time.Compare)
	}
	if err := leaveIMSRanges(f, now); err != nil {
		return err
	}
	f.InheritIMSRanges(&old.File, now)
	if free := stopped.Add(old.Lease + session.AddressLifetime); b.anyPoolHeld && now.Before(free) {
		return fmt.Errorf("--keys-from has no %s, so an earlier restore cannot be ruled out, whose phones may hold addresses of any pool until %s; "+
			"wait until then, or give a --pool that no federation of these SIMs has had, with --pool-never-used", federation.FileName, free.Add(time.Second).UTC().Format(time.RFC3339))
	}
	if lost > model.MaxLostSeconds {
		return fmt.Errorf("the backup is too old: its margins would cover %d s, and the most is %d s", lost, model.MaxLostSeconds)
	}
	f.Restore = federation.Restore{Backup: b.ID, LostSeconds: lost, StartsClosed: true}
	f.Restore.RanSeconds = uint64(max(stopped.Sub(b.Began), 0)/time.Second) + 1
	f.Revision = b.firstRevision(made)
	f.TopUpsKnownFrom = old.TopUpsKnownFrom
	if b.Format == clearFormat { // it has balances without their top-ups' keys, and does not say when it was finished
		finished := slices.MinFunc([]time.Time{stopped, b.Began.Add(clockSlack)}, time.Time.Compare)
		f.TopUpsKnownFrom = finished.UTC().Truncate(time.Second).Add(time.Second)
	}
	f.Generation = federation.NewGeneration(made)
	f.MakeRoomFor(old)
	return nil
}

// firstRevision is above every revision of a forerunner, since a phone fetches only a higher one than it has.
// The time covers those of which no file is left: no federation averages a revision a second.
func (b *Backup) firstRevision(made time.Time) uint64 {
	revision := uint64(made.Unix())
	for _, was := range b.forerunners() {
		revision = max(revision, was.Revision+1)
	}
	return revision
}

// ReachesPhones reports whether the phones of every known forerunner can get a successor's file by radio.
// They must trust its key, and find a node of each of its shards where they knew one.
func (b *Backup) ReachesPhones(t *federation.Topology) bool {
	for _, was := range b.forerunners() {
		if was.AuthorityKey == "" || was.AuthorityKey != t.AuthorityKey {
			return false
		}
		stays := func(id session.NodeID) bool {
			return t.Node(id) != nil && t.Node(id).Reached() == was.Node(id).Reached()
		}
		for _, id := range was.Nodes() {
			if t.MayServe(id.Shard()) && !stays(id) && !slices.ContainsFunc(was.Siblings(id), stays) {
				return false
			}
		}
	}
	return true
}

// leavePools fails if f has an address that a phone of the forerunner, or of one before that, may still hold.
// Otherwise f takes note of those, for its own successors.
func (was forerunner) leavePools(f *federation.File, stopped, now time.Time) error {
	remedy := "wait until then, or give the new federation other addresses with --pool"
	if was.path != "" && was.Restore.Backup != "" && stopped.Before(was.Made()) {
		stopped, remedy = now, fmt.Sprintf("--stopped-at is before that federation was made, at %s; say when it stopped, or give the new one other addresses with --pool", was.Made().UTC().Format(time.RFC3339))
	}
	if filepath.Base(filepath.Dir(was.path)) == successorsDir {
		remedy += fmt.Sprintf(". If the federation in %s never served a phone, delete that file", was.path)
	}
	held := slices.DeleteFunc(was.HeldAfter(stopped), func(h federation.FormerPool) bool { return !now.Before(h.Until) })
	for _, c := range f.Cores {
		if h, found := federation.FirstHeld(held, c.Pools(), now); found {
			return fmt.Errorf("phones may hold addresses of the old pool of %d from %v until %s; %s", h.Pool.Size, h.Pool.First, h.Until.UTC().Format(time.RFC3339), remedy)
		}
	}
	for _, h := range held {
		if !slices.Contains(f.FormerPools, h) {
			f.FormerPools = append(f.FormerPools, h)
		}
	}
	return nil
}

// ErrNoIMSRanges means that the private addresses which no phone holds are too few for the IMS and emergency sessions of such wide pools.
var ErrNoIMSRanges = errors.New("no private ranges as wide as the pools are free")

// leaveIMSRanges fails if f's IMS or emergency addresses are among its former pools. It chooses other ranges in place of the default ones.
func leaveIMSRanges(f *federation.File, now time.Time) error {
	h, found := federation.FirstHeld(f.FormerPools, f.DerivedPools(), now)
	defaults := f.Access.IMS.Addresses == nil && f.Access.IMS.EmergencyAddresses == nil
	if !found || defaults && f.ChooseIMSRanges() {
		return nil
	}
	err := fmt.Errorf("phones may hold the %d addresses from %v until %s; wait until then, or give --from a file with other addresses and emergency_addresses under access.ims",
		h.Pool.Size, h.Pool.First, h.Until.UTC().Format(time.RFC3339))
	if defaults {
		return fmt.Errorf("%w: %w", ErrNoIMSRanges, err)
	}
	return err
}

// CheckStopped fails if anything still listens at the API address of a ground node of one of the old federations.
func (b *Backup) CheckStopped(ctx context.Context) error {
	var group errgroup.Group
	for _, was := range b.forerunners() {
		was.probe(ctx, &group)
	}
	return group.Wait()
}

func (was forerunner) probe(ctx context.Context, group *errgroup.Group) {
	for _, id := range was.Nodes() {
		endpoint, err := federation.ParseEndpoint(was.Node(id).API)
		if err != nil || !was.Is(id.Core(), federation.Ground) {
			continue
		}
		group.Go(func() error {
			conn, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, "tcp", endpoint.Address())
			if err != nil {
				return ctx.Err()
			}
			return errors.Join(fmt.Errorf("%s of the old federation still listens at %s; stop every old node for good", was.NodeName(id), endpoint.Address()), conn.Close())
		})
	}
}
