package links

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	maxHeldBytes  = 256 << 20 // beyond this, arrivals are dropped
	maxPhoneAddrs = 4096      // beyond this, phones' sockets share one order of arrival
	maxBatch      = 512
	headerBytes   = 28 // IPv4 and UDP
	bufferStep    = 256
)

// line holds the datagrams that are on their way to one socket. It is told the time.
type line struct {
	self     session.NodeID
	phones   bool // the socket serves phones, rather than a core
	rand     *rand.Rand
	links    []link // to this socket's core, by sending core
	radios   []link // to this socket's phones, by sending core
	senders  map[uint64]*sender
	stranger sender
	limit    int           // of senders
	shortest time.Duration // no datagram is delayed by less

	held      []parcel // a heap, earliest first
	heldBytes int
	admitted  uint64
	batch     []udp.Datagram
	spare     [udp.MaxPayload/bufferStep + 1][][]byte

	cut, lost, overflowed uint64
}

type link struct {
	condition
	sharers   int       // sockets among which a cap is shared out
	busyUntil mono.Time // when a capped link will have sent what it holds
}

type sender struct {
	core                  session.CoreID
	lastDue, lastRadioDue mono.Time
}

type parcel struct {
	due    mono.Time
	number uint64
	udp.Datagram
}

func (p *parcel) before(q *parcel) bool {
	return p.due < q.due || p.due == q.due && p.number < q.number
}

func newLine(cfg Config) *line {
	l := &line{
		self:    cfg.Self,
		phones:  cfg.Self == 0 || cfg.Topology.Is(cfg.Self.Core(), federation.Gateway),
		rand:    rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Self))),
		senders: map[uint64]*sender{},
	}
	l.configure(cfg.Topology, &cfg.Rules)
	return l
}

func addressKey(a netip.AddrPort) uint64 {
	ip := a.Addr().As4()
	return uint64(binary.BigEndian.Uint32(ip[:]))<<16 | uint64(a.Port())
}

func (l *line) configure(t *federation.Topology, rules *Rules) {
	nodes, siblings, gateways := t.Nodes(), 0, 0
	for _, n := range nodes {
		l.sender(addressKey(t.Node(n).Address), math.MaxInt).core = n.Core()
		if n.Core() == l.self.Core() {
			siblings++
		}
		if t.Is(n.Core(), federation.Gateway) {
			gateways++
		}
	}
	l.limit = len(nodes) + maxPhoneAddrs
	for len(l.links) <= len(t.Cores) {
		l.links, l.radios = append(l.links, link{}), append(l.radios, link{})
	}
	l.shortest = math.MaxInt64
	for core := range l.links {
		k, radio := &l.links[core], &l.radios[core]
		k.condition, k.sharers = rules.between(t, session.CoreID(core), l.self.Core()), max(siblings, 1)
		radio.condition, radio.sharers = rules.between(t, session.CoreID(core), Phones), max(gateways, 1)
		l.shortest = min(l.shortest, k.delay)
	}
}

func (l *line) sender(key uint64, limit int) *sender {
	s := l.senders[key]
	if s == nil {
		if len(l.senders) >= limit {
			return &l.stranger
		}
		s = &sender{core: Phones}
		l.senders[key] = s
	}
	return s
}

// admit copies a datagram that was sent at that time onto its link.
func (l *line) admit(sent mono.Time, d udp.Datagram) {
	s := l.sender(addressKey(d.From), l.limit)
	k, lastDue := &l.links[s.core], &s.lastDue
	if l.self == 0 || len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
		k, lastDue = &l.links[Phones], &s.lastRadioDue
		if l.phones {
			k = &l.radios[s.core]
		}
	}
	switch {
	case k.cut:
		l.cut++
		return
	case l.heldBytes > maxHeldBytes || len(d.Data) > udp.MaxPayload || k.rateBitsPerS != 0 && k.busyUntil.Sub(sent) > QueueTime:
		l.overflowed++
		return
	case k.rateBitsPerS != 0:
		bits := uint64(8 * (len(d.Data) + headerBytes) * k.sharers)
		k.busyUntil = max(k.busyUntil, sent).Add(time.Duration(bits * uint64(time.Second) / k.rateBitsPerS))
		sent = k.busyUntil
	}
	if k.loss > 0 && l.rand.Float64() < k.loss {
		l.lost++
		return
	}
	due := sent.Add(k.delay)
	if k.jitter > 0 {
		due += mono.Time(l.rand.Int64N(int64(k.jitter) + 1))
	}
	*lastDue = max(*lastDue, due)
	l.admitted++
	d.Data = append(l.buffer(len(d.Data)), d.Data...)
	l.push(parcel{*lastDue, l.admitted, d})
}

func (l *line) buffer(size int) []byte {
	class := size / bufferStep
	l.heldBytes += (class + 1) * bufferStep
	spare := l.spare[class]
	if len(spare) == 0 {
		return make([]byte, 0, (class+1)*bufferStep)
	}
	l.spare[class] = spare[:len(spare)-1]
	return spare[len(spare)-1]
}

// next returns when the earliest datagram is due.
func (l *line) next() mono.Time {
	if len(l.held) == 0 {
		return mono.Never
	}
	return l.held[0].due
}

// take returns a batch of what is due. It is valid until the next call.
func (l *line) take(now mono.Time) []udp.Datagram {
	for _, d := range l.batch {
		class := cap(d.Data)/bufferStep - 1
		l.heldBytes -= cap(d.Data)
		l.spare[class] = append(l.spare[class], d.Data[:0])
	}
	l.batch = l.batch[:0]
	for len(l.batch) < maxBatch && l.next() <= now {
		l.held[0].Waited = now.Sub(l.held[0].due)
		l.batch = append(l.batch, l.pop())
	}
	return l.batch
}

// push and pop are written out because container/heap allocates for each element.
func (l *line) push(p parcel) {
	i := len(l.held)
	l.held = append(l.held, p)
	for ; i > 0 && p.before(&l.held[(i-1)/2]); i = (i - 1) / 2 {
		l.held[i] = l.held[(i-1)/2]
	}
	l.held[i] = p
}

func (l *line) pop() udp.Datagram {
	h, n := l.held, len(l.held)-1
	first, last := h[0].Datagram, &h[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && h[child+1].before(&h[child]) {
			child++
		}
		if last.before(&h[child]) {
			break
		}
		h[i] = h[child]
	}
	h[i], l.held = *last, h[:n]
	return first
}
