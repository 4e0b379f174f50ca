package admin

import (
	"cmp"
	"time"

	"baton/internal/model/session"
)

// Subscriber is what provisioning supplies.
type Subscriber struct {
	IMSI   session.IMSI
	MSISDN session.MSISDN // empty keeps what is there
	K, OPc [16]byte
	// KeepKeys leaves K and OPc as they are. A subscriber who is new gets NoSubscriber.
	KeepKeys bool
	Plan     string         // empty keeps what is there, or means DefaultPlan
	Anchor   session.CoreID // zero keeps what is there, or lets the home choose
	Terms    Terms
	Realm    session.CoreID // of a subscriber who is new; zero is the core of the shard that is asked. From level 4.
	// These apply to a subscriber who is new, and to another as far as Terms say.
	Prepaid      bool
	BalanceBytes uint64
	Barred       bool
	TopUps       []PastTopUp // from a backup or a former home: those that must not count again
	// These are floors: they raise the home's numbers and never lower them.
	SQN     uint64
	Epoch   session.Epoch
	Version session.Version
}

// Terms say what a Subscriber asks beyond its values.
type Terms uint16

// The terms.
const (
	// ReplaceKeys allows keys other than those that the subscriber has. Without it they get OtherKeys.
	ReplaceKeys Terms = 1 << iota
	// NoNumber takes the subscriber's MSISDN away.
	NoNumber
	// These say that Barred, Prepaid and BalanceBytes were given. A subscriber who exists and differs gets OtherStanding.
	GivesBar
	GivesPayment
	GivesBalance
	// ReplaceStanding sets what was given, in place of that refusal.
	ReplaceStanding
	// Moved says that the subscriber, if it is new here, has lived at another home.
	Moved
	// WholeBalance says that a balance which replaces another is given as it is shown, with the allowance and the bundles. It is from level 4.
	WholeBalance
	// Unkeyed says that the request has no Idempotency-Key, and so may be a repeat. It then replaces no balance, and gets KeyNeeded. It is from level 6.
	Unkeyed
)

// Has reports whether one of the terms is among t.
func (t Terms) Has(terms Terms) bool { return t&terms != 0 }

// Limits of one subscriber.
const (
	// MaxTopUps is the most top-ups that it can ever have, since none is forgotten and one page of a backup must hold them all.
	MaxTopUps = 1 << 19
	// TopUpsAtOnce is how many of them one message carries.
	TopUpsAtOnce = 16384
	// MaxBalanceBytes is exact in any JSON reader.
	MaxBalanceBytes = 1 << 53
)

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
	MarkSole            // no other home has a copy: see SubscriberInfo.MaybeDoubled. No operator sends it.
	AddBundle           // of Bytes until ExpiresUnix, once for each Key; from level 4
)

// Change is one edit of one subscriber.
type Change struct {
	IMSI        session.IMSI
	Action      Action
	Plan        string
	Bytes       uint64
	Key         string // required for TopUp
	Address     session.Address
	ExpiresUnix int64 // only AddBundle stores it
	// IfVersion, unless it is zero, refuses a new top-up or an unbar if the profile has another version. Only a Part stores it.
	IfVersion session.Version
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
	OtherHome     // the IMSI lives at another home
	NumberTaken   // another subscriber has the MSISDN
	OtherKeys     // see ReplaceKeys
	OtherStanding // see GivesBar
	TopUpsFull    // see MaxTopUps
	BalanceFull   // see MaxBalanceBytes
	AccountsFull  // its session has had billing.MaxAccounts balances within a week
	OtherVersion  // see Change.IfVersion
	Expired       // the bundle's time is past
	BundlesFull   // see MaxBundles
	Rehomed       // another shard has taken the subscriber, or its slot; ask again
	BalanceTooLow // a WholeBalance is less than the allowance and the bundles
	KeyNeeded     // see Unkeyed
)

// Result is an Outcome, and the profile version after it.
type Result struct {
	Outcome Outcome
	Version session.Version
}

// GetSubscribers asks for those of the subscribers that this shard holds.
type GetSubscribers struct {
	IMSIs []session.IMSI
	// WithDeleted adds those that were deleted here.
	WithDeleted bool
}

// ScanSubscribers pages through a shard in the order of provisioning. One
// request looks at a bounded stretch, so a page may be empty before the end.
type ScanSubscribers struct {
	Cursor uint32
	Prefix string         // of the IMSI or the MSISDN
	Number session.MSISDN // unless it is empty, leaves out all but its holder; from level 4
	Plan   string         // likewise, all but its subscribers
	Limit  int
	// WithKeys is for a backup. It fills SealedKeys, and adds the subscribers that were deleted.
	WithKeys bool
	// MaybeDoubled leaves out all but those that are, and adds the deleted among them.
	MaybeDoubled bool
	// Strays, unless it is nil, leaves out all but those; from level 5.
	Strays *Strays
	// EditedFrom leaves out subscribers that no operation has edited, from the one with that number on. They count from one.
	EditedFrom uint64
	// Lately is for the shard's leader to set: how many operations it had carried out MovePatience ago.
	Lately uint64
}

// MovePatience is how long a backup takes a subscriber that was deleted to be on its way to another home.
const MovePatience = 3 * time.Second

// SubscriberPage answers ScanSubscribers.
type SubscriberPage struct {
	Subscribers []SubscriberInfo
	Next        uint32
	End         bool
	Operations  uint64 // how many the shard had carried out
	Serial      uint64 // of its last session
	Plans       []Plan // on the last page
	// Departed, for a backup, lists those of the stretch that have gone to another home.
	Departed []Departed
	// Rehomings counts those that the federation has finished, and Rehoming says that more are under way. A scan of all homes can miss a subscriber that moves.
	Rehomings int
	Rehoming  bool
}

// SubscriberInfo is what a home says of a subscriber.
type SubscriberInfo struct {
	Realm         session.CoreID // see HomeAt
	IMSI          session.IMSI
	MSISDN        session.MSISDN
	Plan          string
	Anchor        session.CoreID
	Profile       session.Profile
	BalanceBytes  int64  // below zero after an overspend
	HeldBytes     uint64 // of that, what may have been spent, and cannot be used until that is known
	Allowances    Allowances
	PastAllowance bool // its plan slows it
	FixedAddress  session.Address
	SQN           uint64
	Epoch         session.Epoch // the highest issued
	Holder        session.Holder
	IMS           session.IMSRegistration
	SealedKeys    []byte // K, OPc and the first TopUpsAtOnce top-ups, under the homes' backup key; see OpenKeys
	Session       SessionInfo
	MovedAt       time.Duration // when it came from another home, if it did, by the clock of Surveyed.Since
	Deleted       bool
	JustDeleted   bool // after ScanSubscribers.Lately
	TopUps        int  // how many the home remembers, if it is deleted or has SealedKeys
	// MaybeDoubled says that release 0.4.0 created it, and that another home has a copy or has yet to be asked. It outlasts a deletion.
	MaybeDoubled bool
}

// HomeAt returns the realm of a subscriber that a shard has described.
func (i *SubscriberInfo) HomeAt(shard session.ShardID) session.CoreID {
	return cmp.Or(i.Realm, shard.Core())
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
	// OfLastHolder says that it is an earlier SIM's, and lasts only to hold its address.
	OfLastHolder bool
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

func (PutSubscribers) answer() (a []Result)         { return a }
func (ChangeSubscribers) answer() (a []Result)      { return a }
func (GetSubscribers) answer() (a []SubscriberInfo) { return a }
func (ScanSubscribers) answer() (a SubscriberPage)  { return a }
func (NewVector) answer() (a Vector)                { return a }
