package driver

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
)

// steal is how much of their time this node's machine and its siblings' lose. The mesh moves calls by it, and the replica the leadership.
type steal struct {
	meter    mono.StealMeter
	sleep    sleep
	replicas [federation.MaxReplicas]atomic.Uint32 // each is a mono.Steal, for the control loop
}

// sleep is when the last turn ended, and what it returned.
type sleep struct{ at, notBefore, next mono.Time }

func (s *steal) ofReplica(index int) mono.Steal { return mono.Steal(s.replicas[index].Load()) }

// measureSteal takes the start of a turn, and the datagrams that have waited for it.
func (l *PacketLoop) measureSteal(wokeAt mono.Time, datagrams []udp.Datagram) {
	slept := l.steal.sleep
	if len(datagrams) > 0 {
		slept.next = min(slept.next, wokeAt.Add(-datagrams[0].Waited))
	}
	l.steal.meter.Woke(wokeAt, slept.at, max(slept.notBefore, slept.next))
}

// shareSteal tells the mesh and the control loop.
func (l *PacketLoop) shareSteal() {
	l.pace.steal = l.steal.meter.Steal()
	l.mesh.SetSteal(l.pace.steal)
	for replica := range l.replicas {
		l.steal.replicas[replica].Store(uint32(l.mesh.Steal(l.self.Shard().Node(replica))))
	}
}
