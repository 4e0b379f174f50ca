package driver

import (
	"fmt"
	"time"

	"baton/internal/control/shard"
	"baton/internal/protocol/admin"
)

const publishEvery = 250 * time.Millisecond

// publish makes the loop's figures known to other goroutines.
func (l *PacketLoop) publish() {
	l.publishAt = l.now.Add(publishEvery)
	st := &admin.NodeStatus{Counters: map[string]uint64{"tasks_shed": l.shed, "late_turns": l.lateTurns, "datagrams_swamped": l.swamped}, Doubtful: l.mesh.Doubts(l.now)}
	l.counters(st.Counters)
	for _, link := range l.mesh.Links(l.now) {
		st.Links = append(st.Links, admin.Link{Core: link.Core, Up: link.Up, Via: link.Via, Heard: link.Heard, Joined: link.Joined})
	}
	for replica := range l.replicas {
		st.ReplicasUp = append(st.ReplicasUp, l.mesh.Reachable(l.self.Shard().Node(replica)))
	}
	if mark, to := l.mesh.DroppedMark(l.now); mark != "" {
		text := fmt.Sprintf("the network drops what is marked %s on the way to node %v, so that is sent unmarked", mark, to)
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.MarkDropped, Text: text})
	}
	l.shareSteal()
	l.forecast(st)
	l.describeNewAnchors(&st.Reanchoring)
	l.figures.Store(st)
	l.logLoad()
}

// logLoad has the control loop log a change, since writing the log may block.
func (l *PacketLoop) logLoad() {
	if level := l.governor.Level(); level != l.logged && l.log != nil {
		l.logged = level
		l.submit(func(*shard.Shard) { l.log.Info("the load of packets has changed", "level", int(level)) }, l.now)
	}
}

// describe adds the figures that were last published to a status. Any goroutine may call it.
func (l *PacketLoop) describe(st *admin.NodeStatus) {
	l.governor.Counters(st.Counters)
	if level := l.governor.Level(); level != 0 {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.Overloaded, Text: "it is short of processor time, and sheds " + level.String()})
	}
	figures := l.figures.Load()
	if figures == nil {
		return
	}
	st.Links, st.ReplicasUp = append(st.Links, figures.Links...), append(st.ReplicasUp, figures.ReplicasUp...)
	st.Warnings, st.Doubtful = append(st.Warnings, figures.Warnings...), figures.Doubtful
	st.Admission = figures.Admission
	st.Reanchoring.Unreached, st.Reanchoring.UnheardGateways = figures.Reanchoring.Unreached, figures.Reanchoring.UnheardGateways
	for name, n := range figures.Counters {
		st.Counters[name] += n
	}
}

// counters adds the counts of the path, the mesh and the socket to others of the same names.
func (l *PacketLoop) counters(byName map[string]uint64) {
	l.path.Counters(byName)
	l.mesh.Counters(byName)
	if counting, ok := l.socket.(interface{ Counters(map[string]uint64) }); ok {
		counting.Counters(byName)
	}
}
