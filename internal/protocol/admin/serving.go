package admin

import (
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Announce adds lines to a serving shard's coverage plan. Send it to every shard of the core.
type Announce struct{ Moves []session.Move }

// Drain makes a serving shard send its phones away and take no more, or ends that.
type Drain struct {
	On bool
	// Last says that its core is about to be removed. Once the shard is empty it refuses even a phone that has no other cover.
	Last bool
}

// Inspect asks a serving shard about a session.
type Inspect struct{ Session session.ID }

// Holding answers Inspect.
type Holding struct {
	State       string // "absent", "staged", "serving", "released" or "surrendered"
	Epoch       session.Epoch
	Version     session.Version
	Cell        session.Cell
	Target      session.ShardID
	LastRefusal session.Cause // of a handover
}

// GetStatus asks a shard for its leader's NodeStatus.
type GetStatus struct {
	Brief bool // see NodeStatus.Abridge
}

// NodeStatus is one node's view of itself and its shard.
type NodeStatus struct {
	Node             session.NodeID    `json:"node"`
	Leader           int               `json:"leader"` // replica index, or -1
	Term             uint64            `json:"term"`
	Applied          uint64            `json:"applied"`
	Suspect          bool              `json:"suspect"`                     // restarted, and still recovering
	Forwarding       bool              `json:"forwarding"`                  // holds a forwarding lease
	ReplicasUp       []bool            `json:"replicas_up"`                 // by replica index, as this node hears them
	Incarnations     []uint32          `json:"incarnations,omitempty"`      // by replica index, the highest that it knows to have started
	UnixMs           int64             `json:"-"`                           // the time that its shard's clocks agree on
	Doubtful         bool              `json:"-"`                           // a node that it does not hear may only have stalled
	VotedOut         []int             `json:"voted_out,omitempty"`         // replicas that the rest do without, so that one of those may restart
	Forgotten        bool              `json:"forgotten,omitempty"`         // its shard has lost what a home had fed it or taken from it, and can never serve that home again
	DisksStuck       []int             `json:"disks_stuck,omitempty"`       // replicas whose disks have finished no write for 3 s; see Unsound
	FollowerWarnings []FollowerWarning `json:"follower_warnings,omitempty"` // as a leader, if it was asked within the last 5 s too
	Behind           []int             `json:"behind,omitempty"`            // as a leader: followers that are recovering, or too far behind to forward
	Revision         uint64            `json:"revision,omitempty"`          // of the federation file that it goes by
	Tokens           TokensEdition     `json:"tokens,omitzero"`             // only in what the node's own API says
	Release          level.Release     `json:"release,omitzero"`            // that it runs
	Releases         []level.Release   `json:"releases,omitempty"`          // as a leader, by replica index
	Level            level.Level       `json:"level,omitempty"`             // that its log has reached
	LayoutLogged     uint64            `json:"layout_logged,omitempty"`     // the version of the layout in its log
	LayoutInForce    uint64            `json:"layout_in_force,omitempty"`   // from a leader: the version that every replica which can forward has
	Draining         bool              `json:"draining"`
	CopiesHistories  bool              `json:"copies_histories,omitempty"` // a replica that is not known to be down may have subscribers' histories that it lacks
	Warnings         []Warning         `json:"warnings"`

	// Sessions, as a serving core.
	Serving       int     `json:"serving"`
	Staged        int     `json:"staged"`
	Released      int     `json:"released"`
	Granted       int     `json:"granted"` // of Serving, those with an open grant
	OutboxRecords int     `json:"outbox_records"`
	Leases        []Lease `json:"leases"`
	// OutboxAnswers are those of OutboxRecords that hold no usage, but answer a home's reckoning. Homes ask even an empty shard.
	OutboxAnswers int `json:"outbox_answers,omitempty"`
	// Admission is set at a leader, from level 4.
	Admission *Admission `json:"admission,omitempty"`

	// As a home.
	Rehoming    Rehoming    `json:"rehoming,omitzero"`
	Reanchoring Reanchoring `json:"reanchoring,omitzero"`
	HomeInfo
	TextsWaiting int `json:"texts_waiting,omitempty"` // texts and reports, in mailboxes and in transit
	Subscribers  int `json:"subscribers"`
	MaybeDoubled int `json:"maybe_doubled,omitempty"` // see SubscriberInfo
	Sessions     int `json:"sessions"`
	Parked       int `json:"parked"`
	// The two add up to the shard's blocks.
	AddressesFree        int `json:"addresses_free"`
	AddressesHeld        int `json:"addresses_held"`
	AddressesQuarantined int `json:"addresses_quarantined,omitempty" doc:"Of those held, the addresses of deleted subscribers whose IMSIs have attached again"`
	FeedBacklog          int `json:"feed_backlog"`
	// LongestLease is the longest that a lease in force may be.
	LongestLease time.Duration `json:"longest_lease_ns,omitempty"`
	// UnrecordedAccounts have been billed bytes that are not in a record yet.
	UnrecordedAccounts int    `json:"unrecorded_accounts"`
	LedgerRecords      uint64 `json:"ledger_records"` // past the durable cursor
	Anchored           int    `json:"anchored"`       // sessions, as an anchor

	Gateways     []GatewayNode  `json:"gateways,omitempty"` // of the cores that it has had dealings with
	Calls        []GatewayCalls `json:"calls,omitempty"`    // at a ground core's first shard
	GatewayFiles []GatewayFile  `json:"gateway_files,omitempty"`
	PeerFiles    []PeerFile     `json:"peer_files,omitempty"`
	Edges        []HeardEdge    `json:"edges,omitempty"` // at a core's first shard

	Links    []Link            `json:"links"`
	Counters map[string]uint64 `json:"counters"` // since the process started; names are fit for metrics
	// GapBuckets counts activations of phones in calls by how long the phone
	// says it went unserved: up to each of GapBounds, then above them all.
	GapBuckets []uint64 `json:"gap_buckets"`
}

// GapBounds are the upper bounds of NodeStatus.GapBuckets.
var GapBounds = []time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond,
	30 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond,
}

// TokensEdition says which list of tokens a node goes by.
type TokensEdition struct {
	Revision uint64 `json:"revision"`
	Digest   string `json:"digest"`
}

// Warning names a cause of trouble. Code is stable.
type Warning struct {
	Code string `json:"code"`
	Text string `json:"text"`
}

// Lease is a node's lease from one home shard.
type Lease struct {
	Home   session.ShardID `json:"home"`
	Left   time.Duration   `json:"left_ns"` // zero once it has ended
	Recent bool            `json:"recent"`  // recent word: attaches and handovers are allowed
}

// GatewayFile is the revision that a running gateway node goes by, and where its machine cannot send to.
type GatewayFile struct {
	Gateway  session.NodeID `json:"gateway"`
	Revision uint64         `json:"revision"`
	Lacks    []peer.Stretch `json:"lacks,omitempty"`
	Release  level.Release  `json:"release,omitzero"`
}

// Unreachable returns those of some routes to which the node has no way at all. It would not be ready with one.
func (f GatewayFile) Unreachable(routes []netip.Prefix) []netip.Prefix {
	return slices.DeleteFunc(slices.Clone(routes), func(route netip.Prefix) bool {
		first, last := session.AddressOf(route.Masked().Addr()), session.AddressOf(netipx.PrefixLastIP(route))
		return !slices.ContainsFunc(f.Lacks, func(s peer.Stretch) bool { return s.First <= first && last <= s.Last })
	})
}

// Link is how a node reaches a core that it talks to.
type Link struct {
	Core session.CoreID `json:"core"`
	Up   bool           `json:"up"`
	Via  session.CoreID `json:"via"` // the first core of a detour, or zero if direct
	// Foreseen says that the orbit calls for the detour. Only the federation's status has it, not a node's own.
	Foreseen bool `json:"foreseen,omitempty"`
	// Heard has a bit for each node of a gateway core that is reached.
	Heard uint8 `json:"-"`
	// Joined has one for each that has been, however briefly.
	Joined uint8 `json:"-"`
}

// Hears reports whether a node of the gateway core is reached.
func (l Link) Hears(gateway session.NodeID) bool { return l.Heard>>gateway.Replica()&1 != 0 }

// HasHeard reports whether such a node is reached, or has been.
func (l Link) HasHeard(gateway session.NodeID) bool {
	return (l.Heard|l.Joined)>>gateway.Replica()&1 != 0
}

// GatewayNode says whether an anchor hears a gateway node.
type GatewayNode struct {
	Gateway session.NodeID `json:"gateway"`
	Up      bool           `json:"up"`
	Joined  bool           `json:"joined"` // it has been heard since the anchor started
}

func (Announce) answer() (a Done)        { return a }
func (Drain) answer() (a Done)           { return a }
func (Inspect) answer() (a Holding)      { return a }
func (GetStatus) answer() (a NodeStatus) { return a }

// Hears reports whether the node hears another of its shard.
func (s *NodeStatus) Hears(n session.NodeID) bool {
	return n.Replica() < len(s.ReplicasUp) && s.ReplicasUp[n.Replica()]
}
