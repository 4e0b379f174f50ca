// Package home is the role that 5G calls UDM, UDR and AUSF: subscribers and
// their keys, profiles, addresses, and who owns each session under which epoch.
//
// State is replicated, and changes only by applying log entries. Leader is what
// the leader of the day keeps beside it: challenges and lease clocks. Both are
// pure: no clock, socket, goroutine or map order.
package home

import (
	"time"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// Row is a subscriber's place in its shard. It never changes: a deleted
// subscriber keeps its row, so that its epochs and SQN cannot start again.
type Row uint32

type subscriber struct {
	imsi          session.IMSI
	msisdn        session.MSISDN
	barred        bool
	prepaid       bool
	deleted       bool
	inSession     bool           // latest has not ended
	slowed        bool           // see denial.go
	maybeDoubled  bool           // see copies.go
	gone          bool           // to another home. It counts as deleted.
	unlisted      bool           // another row stands for its IMSI: see State.list
	realm         session.CoreID // zero is the core of this shard
	k, opc        [16]byte
	plan          uint16
	month         session.Month // for which it last got its plan's allowance
	anchor        session.CoreID
	epoch         session.Epoch // the highest issued
	version       session.Version
	planChanges   session.Version // how many of its plan's changes version includes: see subscribers.at
	creditVersion session.Version
	fixed         session.Address
	sqn           uint64
	monthSize     uint64 // of that allowance
	monthBytes    uint64 // what is left of it
	allowance     uint64
	spent         uint64 // billed
	own           uint64 // of that, to its live session
	reported      uint64 // the greatest spend of that session that an owner has reported
	earlier       uint64 // the most that its other sessions may have spent: see hold.go
	writtenOff    uint64 // by the old rules
	denied        int64  // downlink that its phone was sent and says that it did not get, less what is tolerated
	arrears       billing.Arrears
	latest        session.ID // its last session, which may have ended
	edited        uint64     // the last operation that edited it: see desk
}

// live is a session that has not ended.
type live struct {
	id          session.ID
	row         Row
	address     session.Address
	owner       session.ShardID // zero while parked
	epoch       session.Epoch
	proved      session.Epoch // the highest that the phone is known to have used
	attempt     uint32        // of the last resumption granted
	grant       session.Grant
	spare       session.Grant // see spare.go
	sought      session.Epoch // of the last spare that the phone asked for
	unheard     unheard
	recalled    bool
	doomed      bool // its subscriber was deleted, or given other keys
	whereabouts session.Whereabouts
	root        session.RootKey
	secrets     *secrets // nil unless an edge relays it
	ticketKey   session.TicketKey
	recent      [4]admin.Transfer
	waiter      *Claim
}

// holder is a shard that this home feeds.
type holder struct {
	shard session.ShardID
	// expired means that its lease has ended and is not being renewed: see servesNothing.
	expired bool
	// closing lists the addresses that wait for this anchor to drop them.
	closing []closing
	// dropping lists those that wait for this core to drop an epoch: see await.go.
	dropping []drop
	reckoned uint64   // its latest answer: see reckon.go
	crossing crossing // see barrier.go
	// inherited is what the givers of its sessions have yet to say of it, oldest first.
	inherited []inheritance
	// away is how long the log has seen it expired, until that is past reclaimAfter.
	away time.Duration
}

type closing struct {
	after   stream.Position
	address session.Address
}

type parking struct {
	ref    session.Ref
	minute uint64
}

// State is a home shard's replicated state.
type State struct {
	self     session.ShardID
	founding *federation.Topology  // only what is the same in every revision may be consulted
	layout   federation.HomeLayout // as the log has it
	key      [32]byte
	streams  *stream.Set
	old      bool // it is applying the log of an earlier release: see upgrade.go
	level    level.Logged

	subscribers  subscribers
	deleted      int
	maybeDoubled int
	plans        []admin.Plan
	topUps       topUps
	desk         desk
	books        books
	assignments  assignments
	rehoming     rehoming
	reanchoring  reanchoring
	history      event.Recorder // not replicated, and may be nil
	mailboxes    Mailboxes

	serial    uint64
	sessions  table.Table[session.ID, *live]
	parked    int
	parkings  []parking // oldest first; stale ones are skipped
	minute    uint64
	elapsed   time.Duration // of that minute
	addresses addresses
	abroad    map[federation.Anchorage]bool // an index of the layout: the anchors that have ranges of another core's pools
	awaited   map[session.Address]awaited
	ended     succession
	holders   []*holder
	holderOf  map[session.ShardID]*holder
	silent    map[session.ShardID]bool // by anchor

	longestLease time.Duration // zero until the first leader has logged it

	chosenAnchor session.ShardID // only while a Placed is applied

	settlements []settlement
	scratch     []byte
	prefetcher  prefetcher
}

// New returns the state of a home shard with no subscribers. key is the homes' private key.
func New(self session.ShardID, t *federation.Topology, key [32]byte, streams *stream.Set) *State {
	s := &State{
		self: self, founding: t, key: key, streams: streams, mailboxes: noMailboxes{},
		plans:    []admin.Plan{{Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true}}},
		books:    books{open: true, upgraded: true, ledger: &billing.Ledger{}},
		desk:     desk{closed: t.StartsClosed(self)},
		awaited:  map[session.Address]awaited{},
		holderOf: map[session.ShardID]*holder{},
		silent:   map[session.ShardID]bool{},
	}
	s.rehoming = rehoming{
		arrivals: map[session.ID][]arrival{}, fragments: map[session.ShardID][]byte{}, loans: loans{lastUsers: map[session.Address]session.ID{}},
	}
	s.reanchoring.closingTwice = map[session.Address]struct{}{}
	s.books.tabs.Withdrawn = func(row uint32) bool { return s.subscribers.at(Row(row)).gone }
	s.numberPlans()
	s.SetLayout(t.FoundingLayout(self))
	return s
}

// find returns a subscriber who exists and has not been deleted, or nil.
func (s *State) find(imsi session.IMSI) (Row, *subscriber) {
	row, ok := s.subscribers.rowOf(imsi)
	if !ok || s.subscribers.at(row).deleted {
		return 0, nil
	}
	return row, s.subscribers.at(row)
}

func (s *State) profile(sub *subscriber) session.Profile {
	return session.Profile{
		Version: sub.version, Barred: sub.barred, Service: s.service(sub),
		Prepaid: sub.prepaid, AllowanceBytes: s.toldAllowance(sub), CreditVersion: sub.creditVersion,
	}
}

func (s *State) holder(shard session.ShardID) *holder {
	h := s.holderOf[shard]
	if h == nil {
		h = &holder{shard: shard}
		s.holderOf[shard], s.holders = h, append(s.holders, h)
	}
	return h
}

func feedKey(to session.ShardID) stream.Key { return stream.Key{Peer: to, Lane: stream.Feed} }

// feed appends an entry to a shard's feed.
func (s *State) feed(to session.ShardID, e wire.Coder, urgent bool) {
	s.holder(to)
	s.rehoming.giving.quiet.note(e)
	s.scratch = peer.FeedEntries.Append(s.scratch[:0], e)
	s.streams.To(feedKey(to)).Append(s.scratch, stream.Options{Urgent: urgent})
}

// Describe adds the home's figures to a status.
func (s *State) Describe(st *admin.NodeStatus) {
	st.Subscribers, st.Sessions, st.Parked = s.subscribers.rows-s.deleted, s.sessions.Len(), s.parked
	st.MaybeDoubled = s.maybeDoubled
	st.UnrecordedAccounts = s.books.tabs.Unrecorded()
	st.Counters["counts_refused"] = s.books.refused
	st.Rehoming, st.Reanchoring = s.describeRehoming(), s.describeReanchoring()
	st.LongestLease = s.longestLease
	if st.HomeInfo = s.Info(); st.Closed {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.NotRestored, Text: "it takes no attach and no change until `baton restore` has finished"})
	}
	s.desk.notices.warn(st)
	st.FeedBacklog = s.streams.Backlog(stream.Feed) + s.desk.refresh.backlog()
	for _, share := range s.addresses.shares {
		st.AddressesHeld += share.held()
		st.AddressesFree += share.size - share.held()
	}
}
