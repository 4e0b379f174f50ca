package home

import (
	"maps"
	"math"
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// A core that is fed a Drop may not have stopped: its phone has renounced it or has woken a grant that was being withdrawn,
// or a replica of a source lags behind its release. Until it has applied the Drop, or its lease has ended, two things wait:
//
//   - The address goes to no other session, since any of those cores could switch packets to it on board.
//   - The home names no owner by its own word beside a withdrawn grant that the phone may be using.
//     It does not wait for the epochs that the phone is known to have left, whose cores are often dead.

// drop is a Drop that its core has not confirmed.
type drop struct {
	closing
	grant session.Epoch // if it withdraws one
}

func (d *drop) code(c *wire.Codec) {
	d.closing.code(c)
	if c.Since(3) {
		wire.Int(c, &d.grant)
	}
}

// awaited is an address that such cores may still be serving.
type awaited struct {
	grants  []session.Grant // those that the drops withdraw
	drops   int
	retired bool // nothing else keeps it from being freed
}

// await holds an address until a shard has applied everything fed to it so far, which withdraws a grant unless that is zero.
func (as *addresses) await(shard session.ShardID, a session.Address, grant session.Epoch) {
	h := as.feeds.holder(shard)
	if !as.upgraded || h.servesNothing() {
		return
	}
	d := drop{closing{as.feeds.end(shard), a}, grant}
	if as.old {
		d.grant = 0
	}
	h.dropping = append(h.dropping, d)
	as.noteDrop(shard, d)
}

func (as *addresses) isAwaited(a session.Address) bool { return as.awaited[a].drops > 0 }

// mayBeAwake reports whether a withdrawn grant between two epochs may still be served.
func (as *addresses) mayBeAwake(l *liveSession, above, below session.Epoch) bool {
	return slices.ContainsFunc(as.awaited[l.address].grants, func(g session.Grant) bool { return above < g.Epoch && g.Epoch < below })
}

// mayBeAwakeAbove is mayBeAwake with no upper bound.
func (as *addresses) mayBeAwakeAbove(l *liveSession, e session.Epoch) bool {
	return as.mayBeAwake(l, e, math.MaxUint32)
}

// withdrawn returns the withdrawn grants that a phone may be using. A shard whose log stands still goes on serving them, so it must hear
// of a bar or of new keys as an owner does.
func (as *addresses) withdrawn(l *liveSession) []session.Grant {
	if !as.AtLevel(level.V6) {
		return nil
	}
	return as.awaited[l.address].grants
}

func (as *addresses) noteDrop(shard session.ShardID, d drop) {
	w := as.awaited[d.address]
	w.drops++
	if d.grant != 0 {
		w.grants = append(w.grants, session.Grant{Target: shard, Epoch: d.grant})
	}
	as.awaited[d.address] = w
}

// stopAwaiting follows a shard's confirmation of its feed up to a position.
func (as *addresses) stopAwaiting(h *holder, upTo stream.Position, left *quota.Left) {
	for ; left.Any() && len(h.dropping) > 0 && h.dropping[0].after <= upTo; h.dropping = h.dropping[1:] {
		left.Change()
		d := h.dropping[0]
		w := as.awaited[d.address]
		if i := slices.Index(w.grants, session.Grant{Target: h.shard, Epoch: d.grant}); i >= 0 {
			w.grants = slices.Delete(w.grants, i, i+1)
		}
		w.drops--
		if w.drops > 0 {
			as.awaited[d.address] = w
			continue
		}
		delete(as.awaited, d.address)
		if w.retired {
			as.free(d.address)
		}
	}
}

// freeUnlessAwaited frees an address that its anchor has dropped, now or when the last core has.
func (as *addresses) freeUnlessAwaited(a session.Address) {
	if w, waits := as.awaited[a]; waits {
		w.retired = true
		as.awaited[a] = w
		return
	}
	as.free(a)
}

// codeAwaited follows the holders in a snapshot.
func (as *addresses) codeAwaited(c *wire.Codec) {
	for _, h := range as.feeds.holders {
		if h == nil { // the snapshot is malformed
			return
		}
		wire.List(c, &h.dropping, (*drop).code)
		for i := 0; c.Reading() && i < len(h.dropping); i++ {
			as.noteDrop(h.shard, h.dropping[i])
		}
	}
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(as.awaited)), func(a session.Address) bool { return !as.awaited[a].retired })
	wire.Ints(c, &retired)
	for _, a := range retired {
		w := as.awaited[a]
		w.retired = true
		as.awaited[a] = w
	}
}
