package mesh

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// A sliced datagram is sealed under the same keys as the others. Its nonce begins with kindSliced where theirs has a zero, and
// ends with the branch that sealed it and that branch's own count. So no two goroutines can ever make the same nonce.
const (
	slicedHeader = 4
	maxBranches  = 8
	countBits    = 29
)

// branchedKeys is the branches' use of one peer's keys. Each part has one goroutine at a time.
type branchedKeys struct {
	sent [maxBranches]struct {
		count uint32
		_     [60]byte // so that no two share a cache line
	}
	seen [session.Slices][maxBranches]*inflow // by the slice that it is for, and the peer's branch
	worn atomic.Bool
}

// inflow is what has come from one branch for one slice.
type inflow struct {
	window
	latest   stamp
	latestAt mono.Time
}

// worn reports whether it is time for new keys.
func (k *keys) worn() bool { return k.sent >= renewAfter || k.branched.worn.Load() }

// seal returns a sliced datagram, which is valid until the next call. It is nil if there are no keys, or they have no nonce left.
func (b *Branch) seal(k *keys, c session.Carriage, plain []byte) []byte {
	if k == nil || k.branched.sent[b.index].count == 1<<countBits-1 {
		return nil
	}
	count := &k.branched.sent[b.index].count
	if *count++; *count == renewAfter/maxBranches {
		k.branched.worn.Store(true)
	}
	mark := udp.MarkNone
	if c.Voice {
		mark = udp.MarkVoice
	}
	header := appendLinkHeader(b.sealing[:0], udp.Handling(mark, udp.Slot(1+c.Slice))|kindSliced, b.self, k.id)
	header = binary.BigEndian.AppendUint32(header, b.index<<countBits|*count)
	return k.send.Seal(header, b.nonceOf(header), plain, header)
}

func (b *Branch) nonceOf(header []byte) []byte {
	b.nonce[0] = kindSliced
	copy(b.nonce[8:], header[linkHeader:])
	return b.nonce[:]
}

// open returns the sender and the chunks of a sliced datagram that is authentic and new, or else no chunks.
func (b *Branch) open(now mono.Time, data []byte) (from session.NodeID, body []byte) {
	slice, ok := SliceOf(data)
	if !ok || len(data) < sealedHeader+slicedHeader+tagSize {
		b.count[malformed]++
		return 0, nil
	}
	from, id := session.NodeID(binary.BigEndian.Uint32(data[2:])), keysID(binary.BigEndian.Uint32(data[6:]))
	all := b.trunk.link(from).all[:]
	i := slices.IndexFunc(all, func(k *keys) bool { return k != nil && k.id == id })
	if i < 0 { // its escorts will bring about a handshake
		b.count[unknownKeys]++
		return 0, nil
	}
	plain, err := all[i].open.Open(b.opening[:0], b.nonceOf(data), data[sealedHeader:], data[:sealedHeader])
	if err != nil {
		b.count[forged]++
		return 0, nil
	}
	number := binary.BigEndian.Uint32(data[linkHeader:])
	seen := &all[i].branched.seen[slice][number>>countBits]
	if *seen == nil {
		*seen = new(inflow)
	}
	if !(*seen).admit(uint64(number%(1<<countBits))) || (*seen).heldBack(now, stamp(binary.BigEndian.Uint32(plain))) {
		b.count[replayed]++
		return 0, nil
	}
	return from, plain[slicedHeader:]
}

// heldBack notes a stamp, and reports whether it comes so long after a later one that somebody must have held it back.
func (s *inflow) heldBack(now mono.Time, at stamp) bool {
	behind, since := s.latest.sub(at), now.Sub(s.latestAt)
	if s.latestAt == 0 || behind <= 0 || since >= wantedFor {
		s.latest, s.latestAt = at, now
		return false
	}
	return behind+since >= staleAfter
}
