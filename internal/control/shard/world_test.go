package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/replica/memdisk"
)

// step is how long a message or a write takes in a world.
const step = 5 * time.Millisecond

// world is a few shards with no packet path, whose nodes all take a turn at each step.
type world struct {
	t        *testing.T
	topology *federation.Topology
	random   *rand.Rand
	now      mono.Time
	nodes    []*member
	mail     []letter
	// lost says which messages do not arrive.
	lost  func(from, to session.NodeID) bool
	calls map[uint64]func(answer any)
}

type letter struct {
	from, to session.NodeID
	msg      []byte
}

// member is a node of a world.
type member struct {
	*Shard
	void
	w           *world
	id          session.NodeID
	disk        memdisk.Disk
	acceptsLoss bool
	told        []peer.Relay // what it would have sent to phones
}

var (
	threeOnGround = federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}
	oneOnGround   = federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	oneInOrbit    = federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 1}
)

func newWorld(t *testing.T, seed uint64, cores ...federationtest.Core) *world {
	t.Helper()
	return newWorldOf(t, seed, federationtest.File(1<<10, cores...))
}

func newWorldOf(t *testing.T, seed uint64, file federation.File) *world {
	t.Helper()
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, topology: topology, random: rand.New(rand.NewPCG(seed, 0)), now: 1, calls: map[uint64]func(any){}}
	w.heal()
	for _, id := range topology.Nodes() {
		if !topology.Stateless(id) {
			m := &member{w: w, id: id}
			m.start(true)
			w.nodes = append(w.nodes, m)
		}
	}
	w.run(3 * time.Second)
	return w
}

func (m *member) start(first bool) {
	w := m.w
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(w.random.Uint32())
	}
	var err error
	m.Shard, err = New(w.now, Config{
		Self: m.id, Topology: w.topology, HomeKey: federationtest.HomeKey, FirstStart: first, AcceptLoss: m.acceptsLoss, LogBytes: 1 << 20, Rand: rand.NewChaCha8(seed),
		UnixMs: func() int64 { return 1 }, Edge: m, Network: m, Disk: &m.disk, Answered: w.answered, DescribeEdge: func(*admin.NodeStatus) {},
	}, m.disk.Saved())
	if err != nil {
		w.t.Fatal(err)
	}
}

func (m *member) Answer(to session.Endpoint, message wire.Coder) {
	m.told = append(m.told, peer.Relay{Radio: to, Message: message})
}

func (m *member) ToNode(to session.NodeID, _ bool, msg []byte) {
	m.w.mail = append(m.w.mail, letter{m.id, to, msg})
}

func (m *member) InPassing(to session.NodeID, _, bulk bool, msg []byte) { m.ToNode(to, bulk, msg) }

func (m *member) InTurn(to session.ShardID, preferred int, _ session.Endpoint, msg []byte) {
	m.ToShard(to, preferred, false, msg)
}

// ToShard passes over the replicas that it has no way to, as the mesh does.
func (m *member) ToShard(to session.ShardID, preferred int, bulk bool, msg []byte) {
	replicas := m.w.topology.Replicas(to)
	for i := range replicas {
		node := to.Node((preferred + i) % replicas)
		if !m.w.lost(m.id, node) {
			m.ToNode(node, bulk, msg)
			return
		}
	}
}

func (w *world) node(id session.NodeID) *member {
	return w.nodes[slices.IndexFunc(w.nodes, func(m *member) bool { return m.id == id })]
}

func (w *world) leader(of session.ShardID) *member {
	w.t.Helper()
	i := slices.IndexFunc(w.nodes, func(m *member) bool { return m.id.Shard() == of && m.status.Quorum })
	if i < 0 {
		w.t.Fatalf("%v has no leader", of)
	}
	return w.nodes[i]
}

func (w *world) heal() { w.lost = func(_, _ session.NodeID) bool { return false } }

func (w *world) run(d time.Duration) {
	for range d / step {
		w.now = w.now.Add(step)
		mail := w.mail
		w.mail = nil
		for _, m := range w.nodes {
			m.turn(mail)
		}
	}
}

func (m *member) turn(mail []letter) {
	m.Advance(m.w.now)
	for _, id := range m.disk.Sync() {
		m.Written(id)
	}
	for _, l := range mail {
		if l.to == m.id && !m.w.lost(l.from, l.to) {
			m.Receive(l.from, l.msg)
		}
	}
	_, err := m.Flush()
	if err != nil {
		m.w.t.Fatal(err)
	}
}

func (w *world) answered(id uint64, encoded []byte) {
	answer, err := admin.Decode(encoded)
	if err != nil {
		w.t.Fatal(err)
	}
	then := w.calls[id]
	if then != nil {
		delete(w.calls, id)
		then(answer)
	}
}

// send makes one attempt at a call, and returns what makes another.
func (w *world) send(door *member, to session.ShardID, request any, then func(answer any)) (repeat func()) {
	id, data := w.random.Uint64(), encoded(w.t, request)
	w.calls[id] = then
	repeat = func() { door.Call(to, id, data) }
	repeat()
	return repeat
}

// ask repeats a request through a node until it is answered.
func (w *world) ask(door *member, to session.ShardID, request any) (answer any) {
	w.t.Helper()
	repeat := w.send(door, to, request, func(a any) { answer = a })
	for i := 1; answer == nil; i++ {
		w.run(step)
		if i%80 == 0 {
			repeat()
		}
		if i > 2000 {
			w.t.Fatalf("%v does not answer %T", to, request)
		}
	}
	return answer
}
