package driver

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/shard"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
)

// More loops mean more turns and thinner bundles. So a node is folded until it is busy: the packet loop
// runs every slice, and the forwarders sleep. Then it spreads, and the packet loop keeps only the mesh.
const (
	// It spreads while there is still room for a dead sibling's calls.
	spreadAtPercent = 50
	// It folds when all its forwarders together have been less busy than foldAtPercent for foldAfter.
	foldAtPercent = 45
	foldAfter     = 5 * time.Second
	// A spread node looks at its forwarders every watchEvery, and is not ready while one has taken no turn for stuckAfter looks.
	watchEvery = 20 * time.Millisecond
	stuckAfter = 4
)

// Spread has the node spread or fold now, whatever its load. It then goes by its load again.
func (d *Driver) Spread(spread bool) { d.Packets.do(func() { d.Packets.forced = &spread }) }

// Pressed reports whether the node is spread or sheds anything. Any goroutine may call it.
func (d *Driver) Pressed() bool {
	return d.slices[0].runner.Load() != &d.Packets.runner || d.governor.Level() > 0
}

// balance spreads or folds if it is time to. It ends a turn.
func (l *PacketLoop) balance() {
	forwarders := l.node.Forwarders
	wanted := l.gauge.busyPercent.Load() >= spreadAtPercent
	if l.spread {
		var busy int32
		for _, f := range forwarders {
			busy += f.gauge.busyPercent.Load()
		}
		if busy >= foldAtPercent {
			l.busyAt = l.now
		}
		wanted = l.now.Sub(l.busyAt) < foldAfter
	}
	if l.forced != nil {
		wanted, l.forced = *l.forced, nil
	}
	returning := !l.spread && len(l.slices) < session.Slices
	if wanted != l.spread && len(forwarders) > 0 && !returning {
		l.setSpread(wanted)
	}
}

func (l *PacketLoop) setSpread(spread bool) {
	forwarders := l.node.Forwarders
	l.spread, l.busyAt, l.describeAt = spread, l.now, mono.Time(0)
	l.node.steer(spread)
	l.wake()
	if spread {
		l.spreads++
		l.mesh.SetSpread(len(forwarders))
		l.handOver(func(s *slice) *runner { return &forwarders[int(s.index)%len(forwarders)].runner })
		return
	}
	l.mesh.SetSpread(0)
	for _, f := range forwarders {
		f.do(func() { f.folding = true })
	}
}

// watchForwarders reports whether they all take turns. Peers hear only the packet loop, and would go on sending to one that is stuck.
// Counting looks, and not time, blames no forwarder for a stall of the whole process.
func (l *PacketLoop) watchForwarders() (sound bool) {
	if !l.spread {
		l.watchAt, l.idleLooks = mono.Never, [session.Slices]int{}
		return true
	}
	if l.now >= l.watchAt || l.watchAt == mono.Never {
		l.watchAt = l.now.Add(watchEvery)
		for i, f := range l.node.Forwarders {
			if l.idleLooks[i]++; f.turned.Swap(false) {
				l.idleLooks[i] = 0
			}
		}
	}
	return slices.Max(l.idleLooks[:]) < stuckAfter
}

// load is what the node's log last said of it.
type load struct {
	spread bool
	level  triage.Level
}

// logLoad has the control loop log a change, since writing the log may block.
func (l *PacketLoop) logLoad() {
	now, log := load{l.spread, l.node.governor.Level()}, l.node.log
	if now != l.logged && log != nil {
		l.logged = now
		l.submit(func(*shard.Shard) {
			log.Info("the load of packets has changed", "spread", now.spread, "level", int(now.level))
		}, l.now)
	}
}
