package anchorpath

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/protocol/frame"
)

// A former owner's ticket opens a detour too, since only the anchor has the fence. So a replica that carries one asks every other core
// for that address, in the centre's name. A phone that holds it answers by a detour of its own, whose later epoch fences the former.

const (
	rollCallEvery = 5 * time.Second
	// rollCallFrames is about the most that a replica sends for those in one round of announcements.
	rollCallFrames = 500
)

// holdRollCalls takes the detours that are due, the longest waiting first.
func (p *Path) holdRollCalls(inUse []*detour) {
	slices.SortStableFunc(inUse, func(a, b *detour) int { return cmp.Compare(a.calledAt, b.calledAt) })
	frames := 0
	for _, d := range inUse {
		if frames < rollCallFrames && !d.relayed && (d.calledAt == 0 || p.links.Now.Sub(d.calledAt) >= rollCallEvery) {
			d.calledAt = p.links.Now
			frames += p.callRoll(d)
		}
	}
}

func (p *Path) callRoll(d *detour) (frames int) {
	t := p.links.Topology
	f := frame.Frame{Kind: frame.Downlink, Packet: frame.PackNote(p.note[:], d.centre, d.Address, 0, &frame.Ask{})}
	for i := range t.Cores {
		for index := range t.Cores[i].Shards {
			if shard := t.Cores[i].ID.Shard(index); shard != d.Owner && t.MayServe(shard) {
				p.links.Send(p.links.Pick(shard, d.Address, 0, 0), &f)
				frames++
			}
		}
	}
	return frames
}
