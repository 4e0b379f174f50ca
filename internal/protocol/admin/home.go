package admin

import "baton/internal/model/session"

// DefaultPlan exists in every home shard from the start, and allows everything.
const DefaultPlan = "default"

// Plan is a named service. Each home shard has its own copy.
type Plan struct {
	Name    string
	Service session.Service
}

// PutPlan creates or changes a plan. Its subscribers get a new profile version.
type PutPlan struct{ Plan Plan }

// ListPlans asks for a home shard's plans.
type ListPlans struct{}

// Subscriber is what provisioning supplies.
type Subscriber struct {
	IMSI   session.IMSI
	MSISDN session.MSISDN // empty keeps what is there
	K, OPc [16]byte
	// KeepKeys leaves K and OPc as they are. A subscriber who is new gets NoSubscriber.
	KeepKeys bool
	Plan     string         // empty keeps what is there, or means DefaultPlan
	Anchor   session.CoreID // zero keeps what is there, or lets the home choose
	// These apply only to a subscriber who is new.
	Prepaid      bool
	BalanceBytes uint64
	Barred       bool
	TopUps       []PastTopUp // from a backup or a former home: those that must not count again
	// These are floors: they raise the home's numbers and never lower them.
	SQN     uint64
	Epoch   session.Epoch
	Version session.Version
}

// MaxPastTopUps is the most top-ups of one subscriber that a backup keeps.
const MaxPastTopUps = 16384

// PastTopUp is what a home remembers of a top-up, so that a repeat adds nothing.
type PastTopUp struct {
	Key   session.Tag // a digest of the operator's
	Bytes uint64
}

// PutSubscribers creates or updates subscribers.
type PutSubscribers struct{ Subscribers []Subscriber }

// Action is what a Change does.
type Action uint8

// The actions.
const (
	Bar          Action = iota + 1
	Unbar               //
	SetPlan             // to Plan
	SetBalance          // to Bytes, and makes the subscriber prepaid
	TopUp               // by Bytes, once for each Key
	SetPostpaid         //
	FixAddress          // to Address, or to any free one if that is zero; from the next attach
	UnfixAddress        //
	Delete              // ends the session and erases the keys
)

// Change is one edit of one subscriber.
type Change struct {
	IMSI    session.IMSI
	Action  Action
	Plan    string
	Bytes   uint64
	Key     string // required for TopUp; a shard remembers its last million
	Address session.Address
}

// ChangeSubscribers makes the changes in order.
type ChangeSubscribers struct{ Changes []Change }

// Outcome says how one subscriber or change fared.
type Outcome uint8

// The outcomes. The first three are successes.
const (
	Created Outcome = iota + 1
	Updated
	Unchanged
	NoSubscriber
	NoPlan
	NotPrepaid
	KeyReused      // the top-up's Key was used for another subscriber or amount
	AddressTaken   // or none is free
	AddressForeign // not in federation.Topology.Blocks of this shard
	FeedFull       // a core that holds the session has been away for too many changes
	Invalid
	OtherHome    // the IMSI lives at another home; the API says this, never a shard
	NumberTaken  // another subscriber has the MSISDN; likewise
	NumberShared // it was stored, and another subscriber got the MSISDN at the same moment; likewise
)

// Result is an Outcome, and the profile version after it.
type Result struct {
	Outcome Outcome
	Version session.Version
}

// GetSubscribers asks for those of the subscribers that this shard holds.
type GetSubscribers struct {
	IMSIs []session.IMSI
	// WithDeleted adds those that were deleted here and have left top-ups behind. See SubscriberInfo.LeftTopUps.
	WithDeleted bool
}

// ScanSubscribers pages through a shard in the order of provisioning. One
// request looks at a bounded stretch, so a page may be empty before the end.
type ScanSubscribers struct {
	Cursor   uint32
	Prefix   string // of the IMSI or the MSISDN
	Limit    int
	WithKeys bool // for backup: fills SealedKeys
}

// SubscriberPage answers ScanSubscribers.
type SubscriberPage struct {
	Subscribers []SubscriberInfo
	Next        uint32
	End         bool
}

// SubscriberInfo is what a home says of a subscriber.
type SubscriberInfo struct {
	IMSI         session.IMSI
	MSISDN       session.MSISDN
	Plan         string
	Anchor       session.CoreID
	Profile      session.Profile
	BalanceBytes int64 // below zero after an overspend
	FixedAddress session.Address
	SQN          uint64
	Epoch        session.Epoch // the highest issued
	SealedKeys   []byte        // K, OPc and the top-ups, under the homes' backup key; see OpenKeys
	Session      SessionInfo
	// LeftTopUps is how many top-ups the home remembers of a deleted subscriber. If it is not zero, only IMSI is set.
	LeftTopUps int
}

// SessionInfo is what a home says of a session. ID is zero if there is none.
type SessionInfo struct {
	ID          session.ID
	Address     session.Address
	Owner       session.ShardID // zero while parked
	Epoch       session.Epoch
	Target      session.ShardID // of the open grant, if any
	TargetEpoch session.Epoch
	Recalled    bool
	Recent      []Transfer // the last few, oldest first
}

// Transfer is one change of owner.
type Transfer struct {
	To     session.CoreID // zero: parked
	How    How
	Epoch  session.Epoch
	UnixMs int64
}

// How says by which path a session changed owner.
type How uint8

// The paths.
const (
	ByAttach How = iota + 1
	ByHandover
	ByResume
	ByParking
	ByRenunciation
)

// NewVector asks for a 5G authentication vector, and uses up an SQN.
type NewVector struct {
	IMSI           session.IMSI
	ServingNetwork string
	Resync         bool // if so, RAND and AUTS are set
	RAND           [16]byte
	AUTS           [14]byte
	// RefusedSQN is for the home's leader to set: the SQN of the challenge that AUTS answers, if that is its latest.
	RefusedSQN uint64
}

// Vector answers NewVector. Cause is CauseNone on success.
type Vector struct {
	Cause    session.Cause
	RAND     [16]byte
	AUTN     [16]byte
	XRESStar [16]byte
	KAUSF    [32]byte
}

// ReadLedger asks for records from a position on, or from the oldest kept if that is later.
type ReadLedger struct {
	From  uint64
	Limit int
}

// LedgerPage answers ReadLedger. A record's home shard and position name it for ever.
type LedgerPage struct {
	First     uint64 // the position of Records[0]
	Committed uint64 // the durable cursor: earlier records are gone
	End       uint64 // the position that the next record will get
	Records   []Charge
}

// Charge is a usage record in the ledger.
type Charge struct {
	Usage  session.Usage
	Served session.ShardID
}

// CommitLedger moves the durable cursor forward, which lets the shard drop earlier records.
type CommitLedger struct{ Position uint64 }

func (PutPlan) answer() (a Done)                    { return a }
func (ListPlans) answer() (a []Plan)                { return a }
func (PutSubscribers) answer() (a []Result)         { return a }
func (ChangeSubscribers) answer() (a []Result)      { return a }
func (GetSubscribers) answer() (a []SubscriberInfo) { return a }
func (ScanSubscribers) answer() (a SubscriberPage)  { return a }
func (NewVector) answer() (a Vector)                { return a }
func (ReadLedger) answer() (a LedgerPage)           { return a }
func (CommitLedger) answer() (a Done)               { return a }
