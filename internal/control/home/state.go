// Package home is the role that 5G calls UDM, UDR and AUSF: subscribers and
// their keys, profiles, addresses, and who owns each session under which epoch.
//
// State is replicated, and changes only by applying log entries. Leader is what
// the leader of the day keeps beside it: challenges and lease clocks. Both are
// pure: no clock, socket, goroutine or map order.
package home

import (
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// State is a home shard's replicated state. It is made of parts, each with its own fields and invariants.
// A part has pointers to the parts that it uses, and those all come before it in this list. State itself has only what
// concerns several: the snapshot, the layout, the passing of time, and chores.
type State struct {
	env
	elapsed    time.Duration // of the present minute
	losses     uint64        // see loss.go
	prefetcher prefetcher

	subscribers    *subscribers    // rows, and their indexes
	sessions       *sessions       // those that have not ended
	tabs           *billing.Tabs   // each session's counts
	Feeds          *feeds          // streams to other shards
	Addresses      *addresses      // pools, and when an address is free again
	Directory      *directory      // which home has whom
	Plans          *plans          // the catalogue
	bundles        *bundles        // bytes that expire
	profiles       *profiles       // what cores are told of a subscriber
	Notices        *notices        // thresholds that were crossed
	TopUps         *topUps         // their idempotency keys
	Barriers       *barriers       // how far saved usage has come
	Holds          *holds          // credit kept back for ended sessions
	Allowances     *allowances     // changes of credit
	Assignments    *assignments    // who had which address when
	Books          *books          // from counts to the ledger
	Consumers      *consumers      // the ledger's readers
	Ballots        *claims         // IMSIs and numbers that requests have reserved
	Authentication *authentication // SQNs and session serials
	HSS            *hss            // registrations with the IMS
	Mobility       *mobility       // owners, grants and epochs
	Provisioning   *provisioning   // the operator's requests
	reanchoring    *reanchoring    // ranges that change anchors
	Rehoming       *rehoming       // subscribers that change homes
}

// New returns the state of a home shard with no subscribers. key is the homes' private key.
func New(self session.ShardID, t *federation.Topology, key [32]byte, streams *stream.Set) *State {
	s := &State{env: env{
		self: self, founding: t, key: key, closed: t.StartsClosed(self), booksOpen: true, upgraded: true,
		ledger: &billing.Ledger{}, mailboxes: noMailboxes{},
	}}
	s.makeParts(streams)
	s.tabs.Withdrawn = func(row uint32) bool { return s.subscribers.at(Row(row)).gone }
	s.Plans.index()
	s.SetLayout(t.FoundingLayout(self))
	return s
}

// makeParts makes each part from those before it.
func (s *State) makeParts(streams *stream.Set) {
	s.subscribers = &subscribers{}
	s.sessions = &sessions{env: &s.env}
	s.tabs = &billing.Tabs{}
	s.Feeds = &feeds{level: &s.level, streams: streams, holderOf: map[session.ShardID]*holder{}}
	s.Addresses = &addresses{
		env: &s.env, feeds: s.Feeds, silent: map[session.ShardID]bool{}, awaited: map[session.Address]awaited{},
		closingTwice: map[session.Address]struct{}{}, loans: loans{lastUsers: map[session.Address]session.ID{}},
	}
	s.Directory = &directory{env: &s.env, subscribers: s.subscribers, sessions: s.sessions, tabs: s.tabs, feeds: s.Feeds}
	s.Plans = &plans{
		monthOf: func(plan int) session.Month { return s.Allowances.renewals.of(plan).present() },
		env:     &s.env, feeds: s.Feeds, list: []admin.Plan{{Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true}}},
		changed: func(plan int, was admin.Plan) { s.Allowances.planChanged(plan, was) },
	}
	s.bundles = &bundles{}
	s.profiles = &profiles{
		withdrawn:  func(l *liveSession) []session.Grant { return s.Addresses.withdrawn(l) },
		anyPending: func(sub *subscriber) bool { return s.Holds.anyPending(sub) },
		tellSpend:  func(sub *subscriber) session.Spend { return s.Holds.tellSpend(sub) },
		remainder:  func(sub *subscriber) session.Remainder { return s.Holds.remainder(sub) },
		env:        &s.env, subscribers: s.subscribers, sessions: s.sessions, feeds: s.Feeds, plans: s.Plans, bundles: s.bundles,
	}
	s.Notices = &notices{env: &s.env, plans: s.Plans}
	s.TopUps = &topUps{env: &s.env}
	s.Barriers = &barriers{env: &s.env, tabs: s.tabs, feeds: s.Feeds}
	s.Holds = &holds{
		abandonRescue: func(l *liveSession) { s.Mobility.abandonRescue(l) },
		env:           &s.env, subscribers: s.subscribers, sessions: s.sessions, tabs: s.tabs, feeds: s.Feeds, profiles: s.profiles,
		barriers: s.Barriers, bundles: s.bundles,
	}
	s.Allowances = &allowances{
		env: &s.env, subscribers: s.subscribers, plans: s.Plans, bundles: s.bundles, profiles: s.profiles, notices: s.Notices,
		holds: s.Holds, newCredit: func(sub *subscriber, allowance uint64) { s.Books.newCredit(sub, sub.version+1, allowance) },
		newRating: func(sub *subscriber) { s.Books.newRating(sub) },
	}
	s.Assignments = &assignments{env: &s.env, subscribers: s.subscribers, sessions: s.sessions}
	s.Books = &books{
		env: &s.env, subscribers: s.subscribers, sessions: s.sessions, tabs: s.tabs, feeds: s.Feeds, addresses: s.Addresses,
		directory: s.Directory, profiles: s.profiles, notices: s.Notices, allowances: s.Allowances, barriers: s.Barriers,
		holds: s.Holds, assignments: s.Assignments,
	}
	s.Consumers = &consumers{env: &s.env}
	s.Ballots = &claims{}
	s.Authentication = &authentication{env: &s.env, subscribers: s.subscribers, sessions: s.sessions}
	s.HSS = &hss{env: &s.env, subscribers: s.subscribers, directory: s.Directory, auth: s.Authentication}
	s.Mobility = &mobility{
		env: &s.env, subscribers: s.subscribers, sessions: s.sessions, feeds: s.Feeds, addresses: s.Addresses, profiles: s.profiles,
		holds: s.Holds, assignments: s.Assignments, books: s.Books,
	}
	s.Provisioning = &provisioning{
		env: &s.env, subscribers: s.subscribers, sessions: s.sessions, addresses: s.Addresses, directory: s.Directory, plans: s.Plans,
		bundles: s.bundles, profiles: s.profiles, allowances: s.Allowances, topUps: s.TopUps, books: s.Books, claims: s.Ballots,
		auth: s.Authentication, mobility: s.Mobility,
	}
	s.reanchoring = &reanchoring{
		env: &s.env, subscribers: s.subscribers, sessions: s.sessions, feeds: s.Feeds, addresses: s.Addresses,
	}
	s.Rehoming = &rehoming{
		env: &s.env, subscribers: s.subscribers, sessions: s.sessions, tabs: s.tabs, feeds: s.Feeds, addresses: s.Addresses,
		directory: s.Directory, plans: s.Plans, bundles: s.bundles, profiles: s.profiles, allowances: s.Allowances, topUps: s.TopUps,
		holds: s.Holds, assignments: s.Assignments, books: s.Books, consumers: s.Consumers, claims: s.Ballots, mobility: s.Mobility,
		provisioning: s.Provisioning, arrivals: map[session.ID][]arrival{}, fragments: map[session.ShardID][]byte{},
	}
}

// Describe adds the home's figures to a status.
func (s *State) Describe(st *admin.NodeStatus) {
	st.Subscribers, st.Sessions, st.Parked = s.subscribers.rows-s.subscribers.deleted, s.sessions.Len(), s.sessions.parked
	st.MaybeDoubled = s.subscribers.maybeDoubled
	st.UnrecordedAccounts = s.tabs.Unrecorded()
	st.Counters["counts_refused"] = s.Books.refused
	st.Rehoming, st.Reanchoring = s.Rehoming.describe(), s.reanchoring.describe()
	st.LongestLease = s.Feeds.longestLease
	st.HomeInfo = s.Provisioning.Info()
	if st.Closed {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.NotRestored, Text: "it takes no attach and no change until `baton restore` has finished"})
	}
	s.Notices.warn(st)
	st.FeedBacklog = s.Feeds.streams.Backlog(stream.Feed) + s.profiles.refresh.backlog()
	st.AddressesQuarantined = len(s.Addresses.quarantine)
	for _, share := range s.Addresses.shares {
		st.AddressesHeld += share.held()
		st.AddressesFree += share.size - share.held()
	}
}

// SetLevel says which level's rules the entries that follow obey. It converts nothing, so a snapshot may be read after it.
func (s *State) SetLevel(l level.Level) {
	s.level = level.At(l)
	s.tabs.SetLevel(s.level)
}
