package federation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// A range moves to another anchor whole, and in mid-call. An anchor holds nothing that the homes cannot say again, and its replicas
// forward with no word to each other. So for a while the range has two anchors, as if it had more replicas, and either may carry any packet.
// spec/reanchoring.pml is the model.

// Reanchoring is the step that the moving ranges are at. Each step is a version of the layout.
type Reanchoring uint8

const (
	// Anchored means that no range is moving.
	Anchored Reanchoring = iota
	// Joining makes the new anchor the second. Homes feed both, and copy their routes to it. Everybody takes frames from both.
	Joining
	// Switched swaps the two, so that senders use the new one. Joining must be in force everywhere, and the copies applied.
	Switched
	// Parting has homes close their routes at the second anchor, which nobody hears any more. Switched must be in force everywhere.
	// Anchored follows once those routes are closed.
	Parting
)

// AnchorsSettle is how long Joining lasts once the routes are copied, for serving cores to claim their sessions at the new anchor,
// and how long Switched lasts once the gateways have it, for the old anchor to hand home the counts that it has kept.
const AnchorsSettle = 2 * time.Second

// Anchorage is where one range is anchored, as a home logs it.
type Anchorage struct {
	Core           session.CoreID // whose pool has the range
	Anchor, Second session.ShardID
}

// Code implements wire.Coder.
func (a *Anchorage) Code(c *wire.Codec) {
	wire.Int(c, &a.Core)
	wire.Int(c, &a.Anchor)
	wire.Int(c, &a.Second)
}

// Reanchoring returns the step that the moving ranges are at.
func (t *Topology) Reanchoring() Reanchoring { return t.layout.Reanchoring }

// Ranges lists every range, with its anchors. The caller must not change the list.
func (t *Topology) Ranges() []Range { return t.layout.Ranges }

// SecondAnchorOf returns the shard that may carry an address's packets beside its anchor, or zero.
func (t *Topology) SecondAnchorOf(a session.Address) session.ShardID {
	if t.layout.Reanchoring == Anchored || t.layout.Reanchoring == Parting {
		return 0
	}
	return t.stretchOf(a).second
}

// AnchorMove is a range on its way from one anchor to another.
type AnchorMove struct {
	Block
	From, To session.ShardID
}

// PendingAnchorMoves lists those that are under way.
func (t *Topology) PendingAnchorMoves() (moves []AnchorMove) {
	for _, r := range t.layout.Ranges {
		switch second := r.Second.ID(); {
		case second == 0:
		case t.layout.Reanchoring == Joining:
			moves = append(moves, AnchorMove{r.Block(), r.Anchor(), second})
		default:
			moves = append(moves, AnchorMove{r.Block(), second, r.Anchor()})
		}
	}
	return moves
}

// CallsOffAnchorMoves reports whether the file no longer wants an anchor that is Joining. Nobody sends to those yet,
// so Parting may follow at once, with no swap. Any of the moves that is still wanted then begins again.
func (t *Topology) CallsOffAnchorMoves() bool {
	return t.layout.Reanchoring == Joining && slices.ContainsFunc(t.layout.Ranges, func(r Range) bool {
		return r.Second.ID() != 0 && !slices.Contains(t.anchorsFor(r.Core, r.Anchor()), r.Second.ID())
	})
}

// WantedAnchorMoves lists those that the file asks for, after any that are under way.
func (t *Topology) WantedAnchorMoves() (moves []AnchorMove) {
	ranges := t.layout.Ranges
	if !t.CallsOffAnchorMoves() {
		ranges = t.layout.rangesAfterMoves()
	}
	for i, to := range t.wantedAnchors(ranges) {
		if r := ranges[i]; to != r.Anchor() {
			moves = append(moves, AnchorMove{r.Block(), r.Anchor(), to})
		}
	}
	return moves
}

// UnfinishedAnchorMoves lists those that are pending, and then those that are wanted.
func (t *Topology) UnfinishedAnchorMoves() []AnchorMove {
	return slices.Concat(t.PendingAnchorMoves(), t.WantedAnchorMoves())
}

// rangesAfterMoves returns a copy of the ranges, as they will be once none is moving.
func (l *Layout) rangesAfterMoves() []Range {
	after := Layout{Ranges: slices.Clone(l.Ranges), Reanchoring: l.Reanchoring}
	for after.Reanchoring != Anchored {
		after.advanceReanchoring()
	}
	return after.Ranges
}

// advanceReanchoring takes the moving ranges one step further.
func (l *Layout) advanceReanchoring() {
	l.Ranges, l.Reanchoring = slices.Clone(l.Ranges), (l.Reanchoring+1)%(Parting+1)
	for i := range l.Ranges {
		switch r := &l.Ranges[i]; {
		case l.Reanchoring == Anchored:
			r.Second = ShardRef{}
		case l.Reanchoring == Switched && r.Second.ID() != 0:
			r.MovedTo, r.Second = r.Second, refTo(r.Anchor())
		}
	}
}

// stepReanchoring takes the next step in a copy of the layout, and reports false if every range is where the file wants it.
func (t *Topology) stepReanchoring(l *Layout) bool {
	if l.Reanchoring != Anchored {
		l.advanceReanchoring()
		return true
	}
	l.Ranges = slices.Clone(l.Ranges)
	for i, to := range t.wantedAnchors(l.Ranges) {
		if to != l.Ranges[i].Anchor() {
			l.Ranges[i].Second, l.Reanchoring = refTo(to), Joining
		}
	}
	return l.Reanchoring == Joining
}

// NextMoveStep returns the file with the next step of moving subscribers and ranges, or false if all are where it wants them.
//
// Both kinds of move share their versions, and so their waits. But a home walks its sessions in Joining and in Parting,
// and would miss one that was on its way to it. So neither of those steps coincides with an open round.
func (t *Topology) NextMoveStep() (File, bool) {
	f, l := t.Clone(), t.layout
	if t.CallsOffAnchorMoves() {
		l.Reanchoring = Parting
		f.setNextLayout(l)
		return f, true
	}
	stepped := t.stepRehoming(&l)
	if l.OpenRehomings == l.DoneRehomings || l.Reanchoring == Joining || l.Reanchoring == Parting {
		stepped = t.stepReanchoring(&l) || stepped
	}
	if stepped {
		f.setNextLayout(l)
	}
	return f, stepped
}

// wantedAnchors returns the shard that is to anchor each range. A range stays where it may. Any other goes, largest first, to the
// shard with the fewest addresses. Among the shards that its core names, one also moves if that makes their shares more even.
func (f *File) wantedAnchors(ranges []Range) []session.ShardID {
	anchors, order, load := make([]session.ShardID, len(ranges)), make([]int, len(ranges)), map[session.ShardID]int{}
	for i, r := range ranges {
		anchors[i], order[i] = r.Anchor(), i
		load[r.Anchor()] += int(r.Size)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranges[b].Size, ranges[a].Size) })
	for moved := true; moved; {
		moved = false
		for _, i := range order {
			choices, from, size := f.anchorsFor(ranges[i].Core, anchors[i]), anchors[i], int(ranges[i].Size)
			to := slices.MinFunc(choices, func(a, b session.ShardID) int { return cmp.Compare(load[a], load[b]) })
			if !slices.Contains(choices, from) || size > 0 && load[to]+size < load[from] {
				anchors[i], moved = to, true
				load[from] -= size
				load[to] += size
			}
		}
	}
	return anchors
}

// anchorsFor returns the shards that may anchor a range of a core's pool: those that the core names, or else the one that does.
// If all of those are to be retired, it returns the others of that one's core, or else of the pool's, or else every ground shard that stays.
func (f *File) anchorsFor(core session.CoreID, anchor session.ShardID) []session.ShardID {
	t := &Topology{File: *f}
	named, _ := f.groundShardsNamed(t.Core(core).AddressesAt) // the names have been checked
	for _, shards := range [][]session.ShardID{named, {anchor}, t.Core(anchor.Core()).ShardIDs(), t.Core(core).ShardIDs()} {
		shards = slices.DeleteFunc(shards, t.Leaving)
		if len(shards) > 0 {
			return shards
		}
	}
	return f.stayingGroundShards()
}

func (f *File) stayingGroundShards() (shards []session.ShardID) {
	for _, c := range f.Cores {
		if c.Kind == Ground {
			shards = append(shards, c.ShardIDs()...)
		}
	}
	return slices.DeleteFunc(shards, (&Topology{File: *f}).Leaving)
}

// validateWantedAnchors checks each core's addresses_at.
func (f *File) validateWantedAnchors() error {
	if len(f.stayingGroundShards()) == 0 {
		return errors.New("a federation needs a ground core that is not to be retired")
	}
	for i, c := range f.Cores {
		err := f.checkGroundNames(c.AddressesAt, "addresses")
		if len(c.AddressesAt) > 0 && c.Kind != Ground {
			err = errors.New("only a ground core has addresses")
		}
		if err != nil {
			return yamlfile.At(err, "cores", i, "addresses_at")
		}
	}
	return nil
}
