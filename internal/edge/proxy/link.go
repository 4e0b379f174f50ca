package proxy

import (
	"sync"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// What a lane sends another edge begins with formatLane plus the lane's number, and goes to the same lane there.
const formatLane = 0x70

// Link is a lane's way to its edge's one mesh. Lanes may use theirs side by side. The front calls the mesh itself, between such times.
type Link struct {
	p     *Proxy
	mesh  *mesh.Mesh
	mutex *sync.Mutex
}

// appendHead appends what precedes the bytes for a node, which is one byte at most.
func (l Link) appendHead(b []byte, to session.NodeID) []byte {
	if l.p.lane == 0 || l.p.topology.CoreOfEdge(to) == 0 {
		return b
	}
	return append(b, formatLane+byte(l.p.lane))
}

// laneIn undoes appendHead. It returns zero for bytes that have none.
func laneIn(b []byte) (records.Lane, []byte) {
	if len(b) == 0 || b[0] <= formatLane || b[0] > formatLane+records.Lanes {
		return 0, b
	}
	return records.Lane(b[0] - formatLane), b[1:]
}

// sendCopy sends another edge the bytes of an envelope and a body, and returns the copy of that body, which must not be changed.
func (l Link) sendCopy(now mono.Time, to session.NodeID, envelope, body []byte) []byte {
	return l.sendCopyOn(now, to, urgent, envelope, body)
}

func (l Link) sendCopyOn(now mono.Time, to session.NodeID, lane mesh.Lane, envelope, body []byte) []byte {
	msg := append(append(l.appendHead(make([]byte, 0, 1+len(envelope)+len(body)), to), envelope...), body...)
	l.Send(now, to, lane, msg)
	return msg[len(msg)-len(body):]
}

// Send is the mesh's, for a node that is no edge.
func (l Link) Send(now mono.Time, to session.NodeID, lane mesh.Lane, msg []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mesh.Send(now, to, lane, msg)
}

// sendInPassing is the mesh's, for an edge.
func (l Link) sendInPassing(now mono.Time, to session.NodeID, msg []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mesh.SendInPassing(now, to, urgent, msg)
}

// maxFrame is the longest that Carry takes.
const maxFrame = mesh.MaxFrame - 1

// Carry sends a frame, which it copies.
func (l Link) Carry(now mono.Time, to session.NodeID, c session.Carriage, frame []byte) {
	head := l.appendHead(make([]byte, 0, 1), to)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	room := l.mesh.Carry(now, to, c, len(head)+len(frame))
	copy(room[copy(room, head):], frame)
}

// Backlog is the mesh's, and so of all lanes.
func (l Link) Backlog(to session.NodeID, lane mesh.Lane) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Backlog(to, lane)
}

// Unsent is the mesh's, and so of all lanes.
func (l Link) Unsent(to session.NodeID, lane mesh.Lane) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Unsent(to, lane)
}

// Pick is the mesh's.
func (l Link) Pick(now mono.Time, shard session.ShardID, preferred int) session.NodeID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Pick(now, shard, preferred)
}

// Warm is the mesh's.
func (l Link) Warm(now mono.Time, shard session.ShardID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mesh.Warm(now, shard)
}

// Usable is the mesh's.
func (l Link) Usable(now mono.Time, id session.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Usable(now, id)
}

// Gone is the mesh's.
func (l Link) Gone(now mono.Time, id session.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Gone(now, id)
}

// Reachable is the mesh's.
func (l Link) Reachable(id session.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Reachable(id)
}

// Confirmations is the mesh's.
func (l Link) Confirmations(id session.NodeID) mesh.Confirmations {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.mesh.Confirmations(id)
}
