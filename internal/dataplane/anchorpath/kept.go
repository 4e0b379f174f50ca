package anchorpath

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway sends packets out for as long as their anchor hears it, though its Acks may get no further than that.
// So each replica keeps the latest Ack for each session until the gateway says that the homes have it,
// and hands it home if that life of the gateway falls silent first. Counts merge by maximum, so a needless one does no harm.
const (
	// silentAfter is longer than a stall, and shorter than a phone waits before it asks its home for the count.
	silentAfter = 1500 * time.Millisecond
	// keptFor allows for a gateway's word that comes late.
	keptFor = 3 * frame.LoggedWithin
	// A home stops asking an anchor that it has moved its sessions from. So until then that one keeps no Ack for longer than keptWhileParting.
	keptWhileParting = time.Second
	// A count is dated when it is handed home. While the homes do not log a gateway's own, no Ack waits for longer than keptUnlogged.
	keptUnlogged = 7 * time.Second
	// handsPerTurn keeps a turn short when a large gateway dies.
	handsPerTurn = 128
)

// keptAcks is the Acks of each gateway node's latest life.
type keptAcks struct {
	save  func(session.Reading)
	lives []*life
	due   []session.Count // to be handed home
	// parting says that some of this anchor's addresses have been switched to another.
	parting bool
}

// life has its Acks in two generations. Those of the older all came before agedAt.
type life struct {
	by              frame.Incarnation
	heardAt, agedAt mono.Time
	unloggedAt      mono.Time // since when it has said that the homes are behind, or zero
	older, newer    *table.Table[session.Address, keptAck]
}

type keptAck struct {
	session.Account
	address session.Address
	taken   uint64
}

// Dropped takes a frame that this node will not forward. Its Ack is kept all the same, since the gateway goes on sending.
func (p *Path) Dropped(from session.NodeID, f *frame.Frame) {
	if f.Kind == frame.Inbound {
		p.keepAck(from, p.routes.at(f.Packet.Destination), f)
	}
}

// keepAck keeps the Ack in an Inbound, if it has one. r may be nil, or of a later session.
func (p *Path) keepAck(from session.NodeID, r *route, f *frame.Frame) {
	ack, a, now := f.GatewayAck(), f.Packet.Destination, p.links.Now
	if ack.By == 0 || ack.By.Gateway() != from || !p.routes.anchors(a) {
		return
	}
	l := p.kept.lifeOf(now, ack.By)
	l.heardAt, l.unloggedAt = now, cmp.Or(l.unloggedAt, now)
	if f.Logged {
		l.unloggedAt = 0
	}
	if f.Logged && now.Sub(l.agedAt) >= keptFor {
		l.older, l.newer, l.agedAt = l.newer, new(table.Table[session.Address, keptAck]), now
	}
	had := l.newer.At(a)
	// A frame names its session only in short. The last Acks of one that has ended take the rest from those before them.
	account := session.Account{Credit: ack.Credit}
	if r != nil && f.Packet.Receiver.SameReceiver(r.incarnation()) {
		account.Session = r.ID
	} else if account.Session = cmp.Or(had.Session, l.older.Get(a).Session); !f.Packet.Receiver.SameReceiver(frame.PhoneIncarnation(account.Session, 0)) {
		return
	}
	if had.Account != account {
		p.kept.hand(l, *had)
		had.taken = 0
	}
	had.Account, had.address, had.taken = account, a, max(had.taken, ack.Taken)
}

// prefetch starts bringing in the place of a life's Ack for an address.
func (k *keptAcks) prefetch(by frame.Incarnation, a session.Address) {
	for _, l := range k.lives {
		if l.by == by {
			l.newer.Prefetch(a)
		}
	}
}

// lifeOf returns a life, which ends any other of its node.
func (k *keptAcks) lifeOf(now mono.Time, by frame.Incarnation) *life {
	for _, l := range k.lives {
		if l.by == by {
			return l
		}
	}
	k.end(func(l *life) bool { return l.by.SameReceiver(by) })
	l := &life{by: by, agedAt: now, older: new(table.Table[session.Address, keptAck]), newer: new(table.Table[session.Address, keptAck])}
	k.lives = append(k.lives, l)
	return l
}

// end hands home all that is kept of the lives that have gone.
func (k *keptAcks) end(gone func(*life) bool) {
	k.lives = slices.DeleteFunc(k.lives, func(l *life) bool {
		if !gone(l) {
			return false
		}
		for a := range l.older.Values() {
			if later := l.newer.Get(a.address); later.Account != a.Account || later.taken < a.taken {
				k.hand(l, a)
			}
		}
		for a := range l.newer.Values() {
			k.hand(l, a)
		}
		return true
	})
}

func (k *keptAcks) hand(l *life, a keptAck) {
	if a.taken > 0 && a.Session != 0 {
		k.due = append(k.due, session.Count{Account: a.Account, Kind: session.KeptReceipt, Receiver: uint64(l.by), Bytes: a.taken})
	}
}

// endOf returns when what is kept of a life is due to be handed home.
func (k *keptAcks) endOf(l *life) mono.Time {
	if k.parting {
		return l.agedAt.Add(keptWhileParting)
	}
	if l.unloggedAt != 0 {
		return min(l.heardAt.Add(silentAfter), l.unloggedAt.Add(keptUnlogged))
	}
	return l.heardAt.Add(silentAfter)
}

// handAcks hands home the Acks of gateways that have fallen silent, and returns when to call it again.
func (p *Path) handAcks() mono.Time {
	k, now, next := &p.kept, p.links.Now, mono.Never
	k.end(func(l *life) bool { return now >= k.endOf(l) })
	batch := k.due[:min(len(k.due), handsPerTurn)]
	for _, n := range batch {
		k.save(session.Reading{Ref: session.Ref{ID: n.Session}, Counts: []session.Count{n}})
	}
	k.due = k.due[len(batch):]
	if len(k.due) > 0 {
		return now
	}
	k.due = nil
	for _, l := range k.lives {
		next = min(next, k.endOf(l))
	}
	return next
}
