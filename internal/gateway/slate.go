package gateway

import (
	"encoding/binary"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A node sends a packet out before anybody else can know of it, and on a slow or overloaded link that is long before. So it also writes each
// count that its home has yet to log on a slate: memory that outlives the process. The next process on that machine hands in what it finds there.
// Counts merge by maximum, so one that had been logged after all does no harm.

// A slot holds a tally's session, life, credit version and epoch, and then its bytes. Those are written last, and are zero in a free slot.
const (
	lifeAt, creditAt, epochAt, takenAt = 8, 12, 16, 24
	slotBytes                          = 32
)

// Memory outlives a process.
type Memory interface {
	// Bytes returns all of it. It is zero where it has never been written.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could.
	Grow() bool
}

// slate is the slots in a Memory. The zero slate has none.
type slate struct {
	memory Memory // nil once it cannot grow
	bytes  []byte
	free   []uint32 // numbered from one
}

// KeepCountsIn gives a new node its slate, and takes over the counts that earlier lives have left there. It returns how many those are.
func (g *Gateway) KeepCountsIn(now mono.Time, m Memory) (left int) {
	s := &g.counts.slate
	*s = slate{memory: m, bytes: m.Bytes()}
	for n := s.slots(); n > 0; n-- {
		t := s.read(n, g.links.Self)
		if t.Taken == 0 || !g.links.Topology.IsHome(g.links.Topology.Issuer(t.session)) {
			s.erase(&t)
			continue
		}
		g.counts.add(now, new(t))
		left++
	}
	return left
}

func (s *slate) slots() uint32 { return uint32(len(s.bytes) / slotBytes) }

func (s *slate) slot(n uint32) []byte { return s.bytes[(n-1)*slotBytes:][:slotBytes] }

func (s *slate) read(n uint32, node session.NodeID) tally {
	b, order := s.slot(n), binary.LittleEndian
	ack := frame.Ack{
		By:     frame.GatewayIncarnation(node, frame.Life(order.Uint32(b[lifeAt:]))),
		Credit: session.Version(order.Uint32(b[creditAt:])),
		Taken:  order.Uint64(b[takenAt:]),
	}
	return tally{Ack: ack, session: session.ID(order.Uint64(b)), epoch: session.Epoch(order.Uint32(b[epochAt:])), slot: n}
}

// write keeps a tally's count, if there is room.
func (s *slate) write(t *tally) {
	if t.slot == 0 {
		if len(s.free) == 0 && !s.grow() {
			return
		}
		t.slot, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
	}
	b, order := s.slot(t.slot), binary.LittleEndian
	order.PutUint64(b, uint64(t.session))
	order.PutUint32(b[lifeAt:], uint32(t.By.Life()))
	order.PutUint32(b[creditAt:], uint32(t.Credit))
	order.PutUint32(b[epochAt:], uint32(t.epoch))
	order.PutUint64(b[takenAt:], t.Taken)
}

// erase frees a tally's slot, if it has one.
func (s *slate) erase(t *tally) {
	if t.slot != 0 {
		binary.LittleEndian.PutUint64(s.slot(t.slot)[takenAt:], 0)
		t.slot, s.free = 0, append(s.free, t.slot)
	}
}

func (s *slate) grow() bool {
	if s.memory == nil || !s.memory.Grow() {
		s.memory = nil
		return false
	}
	had := s.slots()
	s.bytes = s.memory.Bytes()
	for n := s.slots(); n > had; n-- {
		s.free = append(s.free, n)
	}
	return true
}
