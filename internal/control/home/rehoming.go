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
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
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
// session, and forwards whatever still comes for it (directory.go). Addresses are lent and ceded in cession.go.

// rehoming gives subscribers to other homes, and adopts theirs.
//
// Invariant: at every point of the two logs, a subscriber is at its giver, in a parcel in the giver's feed, or at its taker.
type rehoming struct {
	*env
	subscribers  *subscribers
	sessions     *sessions
	tabs         *billing.Tabs
	feeds        *feeds
	addresses    *addresses
	directory    *directory
	plans        *plans
	bundles      *bundles
	profiles     *profiles
	allowances   *allowances
	topUps       *topUps
	holds        *holds
	assignments  *assignments
	books        *books
	consumers    *consumers
	claims       *claims
	mobility     *mobility
	provisioning *provisioning

	giving giving

	arrivals map[session.ID][]arrival
	// forwarders lists the prefixes of the sessions that it has adopted, and their givers'. Counts may come through their issuers.
	forwarders []session.ShardID
	// adoptedAt is a time, by the clock of the operator's requests, after which it has adopted nobody. It is zero if it never has.
	adoptedAt time.Duration
	requests  []requestNames // that it has inherited

	fragments map[session.ShardID][]byte // of each home's next message

	unreadable error // not replicated
}

func (rh *rehoming) code(c *wire.Codec) {
	wire.Int(c, &rh.prefix)
	rh.directory.notes.code(c)
	wire.Ints(c, &rh.directory.finished)
	rh.giving.code(c, &rh.feeds.quiet)
	wire.Map(c, &rh.arrivals, func(list *[]arrival, c *wire.Codec) { wire.List(c, list, (*arrival).code) })
	wire.Ints(c, &rh.forwarders)
	wire.Int(c, &rh.adoptedAt)
	wire.List(c, &rh.requests, (*requestNames).code)
	rh.addresses.loans.code(c)
	if c.Since(7) {
		wire.List(c, &rh.addresses.quarantine, (*quarantined).code)
	}
	wire.Map(c, &rh.fragments, codeCopy)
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
	&cededPool{}, &returnedAddress{}, &bequest{}, &attestation{}, &forwardedText{},
).Since(5, &forgottenConsumers{}).Since(6,
	&forwardedSiblingReceipts{},
)

// fragmentBytes keeps a feed's entries far below the size of a log entry, however much a subscriber has.
const fragmentBytes = 32 << 10

// send puts a message in another home's feed, in the format of this home's level. The kind of its fragments raises that home to the level.
func (fs *feeds) send(to session.ShardID, message wire.Coder, urgent bool) {
	format := uint8(max(fs.level.Level(), level.V4))
	for data := betweenHomes.AppendAs(format, nil, message); len(data) > 0; {
		size := min(len(data), fragmentBytes)
		fragment := peer.Fragment{Data: data[:size], More: size < len(data)}
		if fs.level.Has(level.V5) {
			fs.feed(to, &peer.FormattedFragment{Fragment: fragment, Format: format}, urgent)
		} else {
			fs.feed(to, &fragment, urgent)
		}
		data = data[size:]
	}
}

// FedFragment applies an entry of another home's feed. b is nil unless this replica leads.
func (rh *rehoming) FedFragment(from session.ShardID, f *peer.FormattedFragment, b *Bookkeeper) {
	data := f.Data
	if earlier := rh.fragments[from]; f.More || earlier != nil {
		data = append(earlier, f.Data...)
	}
	if f.More {
		rh.fragments[from] = data
		return
	}
	delete(rh.fragments, from)
	c := wire.Reader(data)
	c.SetFormat(f.Format)
	switch m := betweenHomes.Read(&c).(type) {
	case *parcel:
		rh.adopt(from, m)
	case *forwarded:
		rh.takeForwarded(m)
	case *forwardedText:
		rh.mailboxes.Accept(m.from, m.Body)
	case *forwardedReceipts:
		rh.books.LateReceipts(&m.LateReceipts)
	case *forwardedSiblingReceipts:
		rh.books.ReceiptsOf(m.Of, &m.LateReceipts)
	case *cleared:
		rh.feeds.holder(m.core).clear(from)
	case *flushed:
		rh.feeds.holder(m.core).flush(from)
	case *allGiven:
		rh.takeAllGiven(from, m)
	case *cededPool:
		rh.addresses.takeCeded(m)
	case *returnedAddress:
		rh.addresses.release(*m)
	case *bequest:
		rh.inherit(m)
	case *forgottenConsumers:
		rh.consumers.learnForgotten(m)
	case *attestation:
		b.takeAttestation(from, m)
	default:
		rh.unreadable = fmt.Errorf("this build cannot read a message of the home %v; run the release that wrote it", from)
	}
}

// HasRehomed reports whether any subscriber of the federation has changed homes, or is about to.
func (en *env) HasRehomed() bool { return len(en.layout.Issuers) > 0 }

func (en *env) realmOf(sub *subscriber) session.CoreID { return cmp.Or(sub.realm, en.self.Core()) }

func (en *env) slotOf(sub *subscriber) federation.Slot {
	return en.layout.Directory.SlotOf(en.realmOf(sub), sub.imsi)
}

// Refer adds to the answer of a survey what its caller needs to follow subscribers that have changed homes.
func (rh *rehoming) Refer(q *admin.GetSubscribers, found *admin.Surveyed) {
	if !rh.HasRehomed() {
		return
	}
	found.Adopted = rh.adoptedAt != 0 && rh.adoptedAt >= found.Since
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		for i := range rh.layout.Directory {
			found.Referrals = append(found.Referrals, rh.directory.HomeOf(rh.layout.Directory[i].Realm, imsi))
		}
	}
}

// fewUnsettled is how many subscribers may be left when the operator is told of one.
const fewUnsettled = 8

// describe says how far this home has come with the pending round.
func (rh *rehoming) describe() admin.Rehoming {
	st := admin.Rehoming{Given: rh.giving.given, RestingAddresses: len(rh.addresses.loans.resting), Resting: rh.addresses.loans.listResting(), FreeSample: rh.addresses.sampleFree()}
	st.Quarantined = rh.addresses.listQuarantined()
	if rh.IsGiving() {
		st.Giving, st.Unvisited, st.Unsettled = true, rh.subscribers.rows-int(rh.giving.next), len(rh.giving.later)
		st.Awaits = rh.awaitedByGiver()
	}
	if st.Unvisited == 0 && st.Unsettled > 0 && st.Unsettled <= fewUnsettled {
		st.Busy = rh.subscribers.at(slices.Min(rh.giving.later)).imsi.String()
	}
	return st
}

// Parcels answers admin.GetParcels.
func (rh *rehoming) Parcels() admin.Parcels {
	all := admin.Parcels{Begun: rh.layout.Finished}
	if rh.layout.Open {
		all.Begun++
	}
	for _, p := range rh.giving.parcels {
		all.InFlight = append(all.InFlight, admin.Parcel{Taker: p.shard, End: uint64(p.end)})
	}
	return all
}
