package home

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// A subscriber changes homes in mid-session. The session keeps its id, epochs, grants, keys and address, and no packet changes its path.
// model/federation/rehoming.go says which slots move and when, and spec/rehoming.pml is the model.
//
//	giver                       taker                     each core that holds the session
//	  |------- parcel ----------->|                              |
//	  |---------------------- Left ----------------------------->|  goes by the taker's lease
//	  |                           |---------- Adopted ---------->|  reports to the taker
//	  |<-------------------- EndMarker --------------------------|
//	  |---- forwards that ------->|  applies the reports that it has parked
//	  |------- cleared ---------->|  may take the session when the core's lease ends
//	  |------- flushed ---------->|  may believe the core's reckonings
//
// One log entry removes the subscriber and sends its parcel (give.go), and one takes it (adopt.go). The giver keeps a note of each
// session, and forwards whatever still comes for it (forward.go). Addresses are lent and ceded in cession.go.

// rehoming is a home's replicated part of all that.
type rehoming struct {
	prefix session.ShardID // of the sessions that it begins
	notes  notes

	// finished lists the givers of the pending round that have sent this home everything. It includes itself, if it is one.
	finished []session.ShardID
	giving   giving

	arrivals map[session.ID][]arrival
	// forwarders lists the prefixes of the sessions that it has adopted, and their givers'. Counts may come through their issuers.
	forwarders []session.ShardID
	// adoptedAt is a time, by the clock of the operator's requests, after which it has adopted nobody. It is zero if it never has.
	adoptedAt time.Duration
	requests  []requestNames // that it has inherited

	loans     loans
	fragments map[session.ShardID][]byte // of each home's next message

	unreadable error // not replicated
}

func (r *rehoming) code(c *wire.Codec) {
	wire.Int(c, &r.prefix)
	r.notes.code(c)
	wire.Ints(c, &r.finished)
	r.giving.code(c)
	wire.Map(c, &r.arrivals, func(list *[]arrival, c *wire.Codec) { wire.List(c, list, (*arrival).code) })
	wire.Ints(c, &r.forwarders)
	wire.Int(c, &r.adoptedAt)
	wire.List(c, &r.requests, (*requestNames).code)
	r.loans.code(c)
	wire.Map(c, &r.fragments, codeCopy)
}

// codeCopy codes bytes that must outlast the buffer that they are read from.
func codeCopy(data *[]byte, c *wire.Codec) {
	c.Bytes(data)
	if c.Reading() {
		*data = slices.Clone(*data)
	}
}

// betweenHomes is every message of one home to another.
var betweenHomes = wire.NewUnion(
	&parcel{}, &forwarded{}, &forwardedReceipts{}, &cleared{}, &flushed{}, &allGiven{},
	&cededPool{}, &returnedAddress{}, &bequest{}, &vouched{}, &forwardedText{},
)

// fragmentBytes keeps a feed's entries far below the size of a log entry, however much a subscriber has.
const fragmentBytes = 32 << 10

// send puts a message in another home's feed.
func (s *State) send(to session.ShardID, message wire.Coder, urgent bool) {
	for data := betweenHomes.Append(nil, message); len(data) > 0; {
		size := min(len(data), fragmentBytes)
		s.feed(to, &peer.Fragment{Data: data[:size], More: size < len(data)}, urgent)
		data = data[size:]
	}
}

// FedFragment applies an entry of another home's feed. b is nil unless this replica leads.
func (s *State) FedFragment(from session.ShardID, f *peer.Fragment, b *Bookkeeper) {
	r, data := &s.rehoming, f.Data
	if earlier := r.fragments[from]; f.More || earlier != nil {
		data = append(earlier, f.Data...)
	}
	if f.More {
		r.fragments[from] = data
		return
	}
	delete(r.fragments, from)
	switch m := betweenHomes.Decode(data).(type) {
	case *parcel:
		s.adopt(from, m)
	case *forwarded:
		s.takeForwarded(m)
	case *forwardedText:
		s.mailboxes.Accept(m.from, m.Body)
	case *forwardedReceipts:
		s.LateReceipts(&m.LateReceipts)
	case *cleared:
		s.holder(m.core).clear(from)
	case *flushed:
		s.holder(m.core).flush(from)
	case *allGiven:
		s.takeAllGiven(from, m)
	case *cededPool:
		s.takeCeded(m)
	case *returnedAddress:
		s.release(*m)
	case *bequest:
		s.inherit(m)
	case *vouched:
		b.takeVouched(from, m)
	default:
		r.unreadable = fmt.Errorf("this build cannot read a message of the home %v; run the release that wrote it", from)
	}
}

// HasRehomed reports whether any subscriber of the federation has changed homes, or is about to.
func (s *State) HasRehomed() bool { return len(s.layout.Issuers) > 0 }

func (s *State) realmOf(sub *subscriber) session.CoreID { return cmp.Or(sub.realm, s.self.Core()) }

func (s *State) slotOf(sub *subscriber) federation.Slot {
	return s.layout.Directory.SlotOf(s.realmOf(sub), sub.imsi)
}

// HomeOf returns the shard to ask about an IMSI in a realm. While its slot moves, that is the giver until the subscriber has left it,
// and the taker once the subscriber has arrived. In between, each names the other.
func (s *State) HomeOf(realm session.CoreID, imsi session.IMSI) session.ShardID {
	holder, next := s.layout.Directory.Homes(s.layout.Directory.SlotOf(realm, imsi))
	if holder == next || slices.Contains(s.rehoming.finished, holder) {
		return next
	}
	row, known := s.subscribers.rowOf(imsi)
	if !known || s.realmOf(s.subscribers.at(row)) != realm {
		return holder
	}
	if gone := s.subscribers.at(row).gone; gone && s.self == holder || !gone && s.self == next {
		return next
	}
	return holder
}

// mayCreate reports whether a subscriber may be created here. No attach or request would find one that was at another shard.
// Only one shard ever creates in a slot: its giver until that has finished, and then its taker.
func (s *State) mayCreate(in *admin.Subscriber) bool {
	realm := cmp.Or(in.Realm, s.self.Core())
	holder, _ := s.layout.Directory.Homes(s.layout.Directory.SlotOf(realm, in.IMSI))
	return !s.AtLevel(level.V4) ||
		s.HomeOf(realm, in.IMSI) == s.self && (holder == s.self || slices.Contains(s.rehoming.finished, holder))
}

// MovedTo returns where to send what comes for a subscriber that this home has given away, or zero if it has not.
func (s *State) MovedTo(imsi session.IMSI) session.ShardID {
	row, known := s.subscribers.rowOf(imsi)
	if !known || !s.subscribers.at(row).gone {
		return 0
	}
	return s.route(s.slotOf(s.subscribers.at(row)))
}

// Refer adds to the answer of a survey what its caller needs to follow subscribers that have changed homes.
func (s *State) Refer(q *admin.GetSubscribers, found *admin.Surveyed) {
	if !s.HasRehomed() {
		return
	}
	found.Adopted = s.rehoming.adoptedAt != 0 && s.rehoming.adoptedAt >= found.Since
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		for i := range s.layout.Directory {
			found.Referrals = append(found.Referrals, s.HomeOf(s.layout.Directory[i].Realm, imsi))
		}
	}
}

// rowFor returns the row in which to create a subscriber, which is a deleted one. A row stays in its realm, and one that is gone stays so.
func (s *State) rowFor(in *admin.Subscriber) Row {
	old, known := s.subscribers.rowOf(in.IMSI)
	if known && !s.subscribers.at(old).gone && s.realmOf(s.subscribers.at(old)) == cmp.Or(in.Realm, s.self.Core()) {
		return old
	}
	row := s.subscribers.add()
	s.subscribers.name(row, in.IMSI)
	s.subscribers.at(row).deleted, s.subscribers.at(row).realm = true, in.Realm
	s.deleted++
	if known {
		s.succeed(old, row)
	}
	return row
}

// succeed has one row of an IMSI go on from where another has come.
func (s *State) succeed(old, row Row) {
	was := s.subscribers.at(old)
	floors := admin.Subscriber{SQN: was.sqn, Epoch: was.epoch, Version: was.version}
	if aka.UsedUp(was.sqn) {
		floors.SQN = 0
	}
	s.subscribers.at(row).raise(&floors)
	s.books.ledger.ShareSeen(uint32(old), uint32(row))
}

// fewUnsettled is how many subscribers may be left when the operator is told of one.
const fewUnsettled = 8

// describeRehoming says how far this home has come with the pending round.
func (s *State) describeRehoming() admin.Rehoming {
	r := &s.rehoming
	st := admin.Rehoming{Given: r.giving.given, RestingAddresses: len(r.loans.resting)}
	if s.IsGiving() {
		st.Giving, st.Unvisited, st.Unsettled = true, s.subscribers.rows-int(r.giving.next), len(r.giving.later)
		st.Awaits = s.awaitedByGiver()
	}
	if st.Unvisited == 0 && st.Unsettled > 0 && st.Unsettled <= fewUnsettled {
		st.Busy = s.subscribers.at(slices.Min(r.giving.later)).imsi.String()
	}
	return st
}

// Parcels answers admin.GetParcels.
func (s *State) Parcels() admin.Parcels {
	all := admin.Parcels{Begun: s.layout.Finished}
	if s.layout.Open {
		all.Begun++
	}
	for _, p := range s.rehoming.giving.parcels {
		all.InFlight = append(all.InFlight, admin.Parcel{Taker: p.shard, End: uint64(p.end)})
	}
	return all
}
