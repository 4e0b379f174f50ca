package check

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// How much of a phone's own traffic may go wrong, each time that something happens on its own path.
const (
	unbilledPerLoss     = time.Second            // a majority of a shard dies, or the phone is switched off
	unbilledPerGateway  = 100 * time.Millisecond // a gateway node dies; uplink only
	unbilledPerTakeover = 5 * time.Millisecond   // its edge's active member fails; downlink only
	overspentPerDeath   = 100 * time.Millisecond // a node dies
)

// route is the shards that carried a phone's packets for some time.
type route struct {
	period
	serving session.ShardID
	address session.Address
}

// routes lists the phone's routes. Each lasts until the next core has answered, so two overlap in a handover.
func (l *life) routes() []route {
	routes := make([]route, len(l.tenures))
	for i, t := range l.tenures {
		routes[i] = route{t.period, t.began.Node.Shard(), t.began.Address}
		if out := l.transferFrom(t); out != nil {
			routes[i].Until = max(t.Until, out.Until)
		}
		for _, in := range l.transfers {
			if in.arrived == t.began {
				routes[i].From = in.From
			}
		}
	}
	return routes
}

// path is the phone's routes, and those of the other phone of its local call.
func (l *life) path() []route {
	if l.partner == nil {
		return l.routes()
	}
	return append(l.routes(), l.partner.routes()...)
}

// carriers returns when each shard was on the phone's path.
func (l *life) carriers() map[session.ShardID]periods {
	when := map[session.ShardID]periods{}
	for _, r := range l.path() {
		when[r.serving] = unite(when[r.serving], periods{r.period})
		for _, a := range l.world.anchorsOf(r.address) {
			when[a.shard] = unite(when[a.shard], periods{r.period}.and(periods{a.period}))
		}
	}
	return when
}

// anchoring is when one shard may have anchored an address. Two overlap during the reshape that moves it.
type anchoring struct {
	period
	shard session.ShardID
}

// anchorsOf lists an address's anchors in order.
func (w *world) anchorsOf(a session.Address) []anchoring {
	all := []anchoring{{period{dawn, forever}, w.firstAnchorOf(a)}}
	for _, reshape := range w.run.Reshapes {
		for _, r := range reshape.Ranges {
			if last := &all[len(all)-1]; r.Contains(a) && r.Anchor != last.shard {
				last.Until = min(reshape.Until, w.run.Finish) - w.run.Start
				all = append(all, anchoring{period{reshape.From - w.run.Start, forever}, r.Anchor})
			}
		}
	}
	return all
}

// anchorOf returns an address's anchor at a time: the old one, during a reshape that moves it.
func (w *world) anchorOf(a session.Address, at mono.Time) session.ShardID {
	all := w.anchorsOf(a)
	for len(all) > 1 && all[0].Until <= at {
		all = all[1:]
	}
	return all[0].shard
}

func (w *world) firstAnchorOf(a session.Address) session.ShardID {
	for _, c := range w.run.Cores {
		for shard, pool := range c.Pools {
			if pool.Contains(a) {
				return c.ID.Shard(shard)
			}
		}
	}
	return 0
}

func (w *world) nodesOf(shard session.ShardID) []history.Party {
	return slices.DeleteFunc(slices.Clone(w.cores[shard.Core()].nodes), func(p history.Party) bool { return p.Node.Shard() != shard })
}

// deaths returns when a node was dead. A node with a full or failing disk may stop, and is restarted.
func (w *world) deaths(n session.NodeID) periods {
	var dead []period
	for i := range w.faults {
		f := &w.faults[i]
		if slices.Contains([]history.FaultKind{history.Kill, history.Lose, history.FullDisk, history.FailDisk}, f.Kind) && slices.Contains(f.Nodes, n) {
			dead = append(dead, period{f.From, f.Until + 1})
		}
	}
	return unite(dead)
}

// nodeDeaths counts the deaths, within a period, of nodes on the phone's path.
func (l *life) nodeDeaths(within period) (count int) {
	for shard, when := range l.carriers() {
		for _, node := range l.world.nodesOf(shard) {
			for _, dead := range l.world.deaths(node.Node) {
				if when.has(dead.From) && within.has(dead.From) {
					count++
				}
			}
		}
	}
	return count
}

// gatewayDeaths counts the kills, within a period, of a node of the phone's route. Each strikes every crowd.
func (w *world) gatewayDeaths(within period) (count int) {
	for i := range w.faults {
		if f := &w.faults[i]; f.Kind == history.KillGateway && within.has(f.From) {
			count++
		}
	}
	return count
}

// losses counts the times that a majority of a shard on the phone's path died, or the phone was switched off.
func (l *life) losses() (count int) {
	for shard, when := range l.carriers() {
		var nodes []periods
		for _, node := range l.world.nodesOf(shard) {
			nodes = append(nodes, l.world.deaths(node.Node))
		}
		down := shardDown(nodes, len(nodes))
		for _, p := range down {
			if when.has(p.From) {
				count++
			}
		}
	}
	for range l.each(history.SwitchOff) {
		count++
	}
	return count
}

// struckWithin is how long after its recorded time a fault may take hold.
const struckWithin = 50 * time.Millisecond

// takeovers counts the times that a standard UE's edge lost its active member. One that is stopped hands over, and loses nothing.
func (l *life) takeovers() (count uint64) {
	for i := range l.world.faults {
		f := &l.world.faults[i]
		strikes := func(r route) bool {
			member, struck := f.MemberStruck(r.serving.Core())
			return struck && member != history.Mirror && r.From <= f.From.Add(struckWithin) && f.From <= r.Until
		}
		if l.standard() && f.Kind != history.StopEdge && slices.ContainsFunc(l.routes(), strikes) {
			count++
		}
	}
	return count
}

// traffic returns the bytes that were sent in one direction in a time of that length, at the phone's own mean rate.
// Traffic comes in whole packets, so any time above zero holds the largest one too.
func (l *life) traffic(uplink bool, d time.Duration) uint64 {
	mean, largest := l.meanTraffic(uplink, d)
	return mean + largest
}

// wholePackets is that mean, rounded up to a number of the largest packets.
func (l *life) wholePackets(uplink bool, d time.Duration) uint64 {
	mean, largest := l.meanTraffic(uplink, d)
	return max((mean+largest-1)/max(largest, 1), 1) * largest
}

func (l *life) meanTraffic(uplink bool, d time.Duration) (mean, largest uint64) {
	if d == 0 {
		return 0, 0
	}
	var present []period
	for _, r := range l.routes() {
		present = append(present, r.period)
	}
	sending := max(unite(present).within(period{0, l.world.end}).total(), d)
	for e := range l.each(history.Sent) {
		if e.Uplink != uplink {
			continue
		}
		largest = history.VoiceBytes
		if e.DataBytes > 0 {
			largest = session.MTU
		}
		mean += uint64(float64(e.VoiceBytes+e.DataBytes) * d.Seconds() / sending.Seconds())
	}
	return mean, largest
}
