package home

import (
	"maps"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// A core that is fed a Drop may not have stopped: its phone has renounced it, or has woken a grant that was being withdrawn.
// Until it has applied the Drop, or its lease has ended, it could switch packets on board. So the address goes to nobody else.

// awaited is an address that such cores may still be serving.
type awaited struct {
	drops   int  // that are not confirmed
	retired bool // nothing else keeps it from being freed
}

// await holds an address until a shard has applied everything fed to it so far.
func (s *State) await(shard session.ShardID, a session.Address) {
	h := s.holder(shard)
	if !s.books.upgraded || h.expired {
		return
	}
	h.dropping = append(h.dropping, closing{s.streams.End(feedKey(shard)), a})
	s.noteDrop(a)
}

func (s *State) isAwaited(a session.Address) bool { return s.awaited[a].drops > 0 }

func (s *State) noteDrop(a session.Address) {
	w := s.awaited[a]
	w.drops++
	s.awaited[a] = w
}

// stopAwaiting follows a shard's confirmation of its feed up to a position.
func (s *State) stopAwaiting(h *holder, upTo stream.Position) {
	for ; len(h.dropping) > 0 && h.dropping[0].after <= upTo; h.dropping = h.dropping[1:] {
		a := h.dropping[0].address
		w := s.awaited[a]
		if w.drops--; w.drops > 0 {
			s.awaited[a] = w
			continue
		}
		delete(s.awaited, a)
		if w.retired {
			s.poolOf(a).free(a)
		}
	}
}

// freeUnlessAwaited frees an address that its anchor has dropped, now or when the last core has.
func (s *State) freeUnlessAwaited(a session.Address) {
	if w, waits := s.awaited[a]; waits {
		s.awaited[a] = awaited{w.drops, true}
		return
	}
	s.poolOf(a).free(a)
}

// codeAwaited follows the holders in a snapshot.
func (s *State) codeAwaited(c *wire.Codec) {
	for _, h := range s.holders {
		if h == nil { // the snapshot is malformed
			return
		}
		wire.List(c, &h.dropping, (*closing).code)
		for i := 0; c.Reading() && i < len(h.dropping); i++ {
			s.noteDrop(h.dropping[i].address)
		}
	}
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(s.awaited)), func(a session.Address) bool { return !s.awaited[a].retired })
	wire.Ints(c, &retired)
	for _, a := range retired {
		s.awaited[a] = awaited{s.awaited[a].drops, true}
	}
}
