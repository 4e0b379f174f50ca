package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Time says nothing of whether a count is still to come: the core or the gateway node that has it may be cut off, or have been
// back for only a moment. So the home asks for a reckoning, and a hold waits for the answer, which comes behind the counts.

// reckoning is a request to a core. Its number is its place in that core's feed.
type reckoning struct {
	shard  session.ShardID
	number uint64
}

func (r *reckoning) code(c *wire.Codec) {
	wire.Int(c, &r.shard)
	wire.Int(c, &r.number)
}

// reckon asks a core for the counts of all the epochs that its feed has ended so far.
func (fs *feeds) reckon(shard session.ShardID, urgent bool) reckoning {
	r := fs.nextReckoning(shard)
	fs.feed(shard, &peer.Reckon{Number: r.number, Urgent: urgent}, urgent)
	return r
}

func (fs *feeds) nextReckoning(shard session.ShardID) reckoning {
	return reckoning{shard, uint64(fs.end(shard)) + 1}
}

// Reckoned applies a core's answer.
func (fs *feeds) Reckoned(from session.ShardID, m *peer.Reckoned) {
	if h := fs.holderOf[from]; h != nil && m.Number <= uint64(fs.end(from)) {
		h.reckoned = max(h.reckoned, m.Number)
	}
}

func (fs *feeds) unanswered(r reckoning) bool { return !fs.holderOf[r.shard].hasReckoned(r.number) }

// unheard is the cores that may have carried a prepaid session, without the home's knowing how much.
type unheard struct {
	owners   []lastEpoch // that it was taken from, by a recall or when their leases had ended
	grantees []lastEpoch // whose grants were withdrawn, and its phone may have woken
}

// lastEpoch is the latest that a core had of a session, and the request for its counts.
type lastEpoch struct {
	reckoning
	epoch session.Epoch
}

func (e *lastEpoch) code(c *wire.Codec) {
	e.reckoning.code(c)
	wire.Int(c, &e.epoch)
}

func (u *unheard) code(c *wire.Codec) {
	wire.List(c, &u.owners, (*lastEpoch).code)
	wire.List(c, &u.grantees, (*lastEpoch).code)
}

// stated follows a phone's statement of its spend under an epoch. That says nothing of a later one, which it may have woken since.
func (u *unheard) stated(under session.Epoch) {
	u.owners, u.grantees = nil, slices.DeleteFunc(u.grantees, func(e lastEpoch) bool { return e.epoch <= under })
}

func (u *unheard) empty() bool { return len(u.owners)+len(u.grantees) == 0 }

// noteUnheard follows the end of an epoch at a core, to which the phone may have stated a spend that the home lacks.
func (hs *holds) noteUnheard(l *liveSession, list *[]lastEpoch, core session.ShardID, epoch session.Epoch) {
	if hs.old || !hs.subscribers.at(l.row).prepaid || l.terminated && !hs.tabs.Get(l.id).MayKnowBalance(epoch) {
		return
	}
	*list = slices.DeleteFunc(*list, func(e lastEpoch) bool {
		return !hs.feeds.unanswered(e.reckoning) || e.shard == core && e.epoch <= epoch
	})
	*list = append(*list, lastEpoch{hs.feeds.reckon(core, l.waiter != nil), epoch})
}

// silentCores returns the answers that the hold of a session would wait for. A phone that detaches has woken no later grant.
func (fs *feeds) silentCores(l *liveSession, how ending) (silent []reckoning) {
	cores := l.unheard.owners
	if how == displaced {
		cores = slices.Concat(cores, l.unheard.grantees)
	}
	for _, e := range cores {
		if fs.unanswered(e.reckoning) {
			silent = append(silent, e.reckoning)
		}
	}
	return silent
}

// expectsReckoning reports whether an attach in place of a parked session would find all the credit held, for a core that still has a lease.
func (fs *feeds) expectsReckoning(l *liveSession, k *SessionRequest) bool {
	return k.Last.Session != l.id && !slices.Contains(k.Last.Unused, l.id) &&
		slices.ContainsFunc(fs.silentCores(l, displaced), func(r reckoning) bool { return !fs.holderOf[r.shard].expired })
}
