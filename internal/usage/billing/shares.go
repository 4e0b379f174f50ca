package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// keptShares is how many shares a tab remembers, unless they are all of its latest epoch.
	keptShares = 8
	// maxShare is above that of any replica.
	maxShare = 16
)

// witnessed is bytes that both a phone and its replicas count. The greater figure stands. It limits what receipts can
// bill. For downlink the replicas' figure is one that an old log has left, and never rises again.
type witnessed struct{ byPhone, byReplicas uint64 }

func (w *witnessed) bytes() uint64 { return max(w.byPhone, w.byReplicas) }

// shares is the greatest reading of each part of the replicas' sums. Only the latest
// epochs' are kept. Earlier ones are ignored from then on, which only a lying phone gains by.
type shares struct {
	since session.Epoch
	list  []share
}

type share struct {
	epoch  session.Epoch
	credit session.Version
	kind   session.CountKind
	index  uint8
	bytes  uint64
}

// witness merges a phone's or a replica's count, and returns by how much that has raised w.
func (t *Tab) witness(w *witnessed, n session.Count, by Source) uint64 {
	before := w.bytes()
	if n.Kind == session.Received || n.Kind == session.SentToPhones {
		t.raise(&w.byPhone, n.Bytes, by)
	} else {
		w.byReplicas = min(w.byReplicas+t.raiseShare(n, by), MaxCount)
	}
	return w.bytes() - before
}

// raiseShare merges a replica's count, and returns by how much that has raised the sum of the replicas' counts of its kind.
func (t *Tab) raiseShare(n session.Count, by Source) uint64 {
	if by.Epoch < t.shares.since || n.Receiver >= maxShare {
		return 0
	}
	part := t.shares.find(share{epoch: by.Epoch, credit: n.Credit, kind: n.Kind, index: uint8(n.Receiver)})
	rise := t.raise(&part.bytes, n.Bytes, by)
	t.shares.trim()
	return rise
}

// raise merges a reading that a core has sent into a count, and returns by how much that rose.
func (t *Tab) raise(count *uint64, reading uint64, by Source) uint64 {
	if t.old != nil {
		return t.oldRaise(count, reading, by)
	}
	return raise(count, reading)
}

// find returns the share of that name, which it adds if need be. The list is in order of epoch.
func (s *shares) find(name share) *share {
	place := 0
	for i, other := range s.list {
		other.bytes = 0
		if other == name {
			return &s.list[i]
		}
		if other.epoch <= name.epoch {
			place = i + 1
		}
	}
	s.list = slices.Insert(s.list, place, name)
	return &s.list[place]
}

func (s *shares) trim() {
	for len(s.list) > keptShares && s.list[0].epoch < s.list[len(s.list)-1].epoch {
		s.since = s.list[0].epoch + 1
		s.list = slices.DeleteFunc(s.list, func(old share) bool { return old.epoch < s.since })
	}
}

func (w *witnessed) code(c *wire.Codec) {
	wire.Int(c, &w.byPhone)
	wire.Int(c, &w.byReplicas)
}

func (s *shares) code(c *wire.Codec) {
	wire.Int(c, &s.since)
	wire.List(c, &s.list, func(x *share, c *wire.Codec) {
		wire.Int(c, &x.epoch)
		wire.Int(c, &x.credit)
		wire.Int(c, &x.kind)
		wire.Int(c, &x.index)
		wire.Int(c, &x.bytes)
	})
}
