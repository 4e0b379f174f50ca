package admin

import (
	"encoding/gob"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A home shard of a federation that was made from a backup starts closed. It then takes Load and
// Open, and nothing else that concerns its subscribers or plans. Once open, it never takes Load again.

// GetHome asks a home shard for its HomeInfo, which it gives even while it is closed.
type GetHome struct{}

// HomeInfo answers GetHome.
type HomeInfo struct {
	Closed bool `json:"closed,omitempty"`
	// Loaded says that the shard is closed, and has had some of a backup.
	Loaded bool `json:"loaded,omitempty"`
	// PlanRevision counts the DefinePlans that have reached the shard.
	PlanRevision uint64 `json:"plan_revision,omitempty"`
	// PlanDigest is the same at homes that have the same plans.
	PlanDigest uint32 `json:"plan_digest,omitempty"`
}

// Load gives a closed shard a part of a backup. Loads may come in any order, and again.
// A subscriber's result is a success, or says why it has not got its fixed address.
type Load struct {
	Plans       []Plan
	Subscribers []Saved
}

// Saved is a copy of a subscriber from a backup. One with no IMSI has a home lend its FixedAddress to a subscriber at another.
type Saved struct {
	Subscriber
	DebtBytes    uint64 // by which it had overspent
	FixedAddress session.Address
	Allowances   Allowances
	Holder       session.Holder
	IMS          session.IMSRegistration
	// Deleted leaves only the floors, the Holder, the IMS, the top-ups and a bar to count.
	Deleted bool
}

// Open ends a shard's restore.
type Open struct {
	// Serial is above that of any session of the old federation, whose phones still name theirs.
	Serial uint64
}

func (GetHome) answer() (a HomeInfo) { return a }
func (Load) answer() (a []Result)    { return a }
func (Open) answer() (a Done)        { return a }

func init() {
	for _, v := range []any{GetHome{}, HomeInfo{}, Load{}, Open{}} {
		gob.Register(v)
	}
}

// Code implements wire.Coder.
func (r *Load) Code(c *wire.Codec) {
	wire.List(c, &r.Plans, (*Plan).Code)
	wire.List(c, &r.Subscribers, func(s *Saved, c *wire.Codec) {
		s.codeFirstFields(c)
		wire.List(c, &s.TopUps, (*PastTopUp).Code)
		wire.Int(c, &s.DebtBytes)
		wire.Int(c, &s.FixedAddress)
		c.Bool(&s.Deleted)
	})
	hasRealms := slices.ContainsFunc(r.Subscribers, func(s Saved) bool { return s.Realm != 0 })
	hasIMS := slices.ContainsFunc(r.Subscribers, func(s Saved) bool { return s.IMS.Assigned() })
	hasHolders := hasIMS || slices.ContainsFunc(r.Subscribers, func(s Saved) bool { return s.Holder.Known() })
	if hasRealms || hasHolders || slices.ContainsFunc(r.Subscribers, func(s Saved) bool { return s.Allowances.Any() }) || c.Reading() && c.More() {
		for i := range r.Subscribers {
			r.Subscribers[i].Allowances.Code(c)
		}
	}
	if hasRealms || hasHolders || c.Reading() && c.More() {
		c.Bool(&hasRealms)
	}
	for i := 0; hasRealms && i < len(r.Subscribers); i++ {
		wire.Int(c, &r.Subscribers[i].Realm)
	}
	if hasHolders || c.Reading() && c.More() {
		for i := range r.Subscribers {
			r.Subscribers[i].Holder.Code(c)
		}
	}
	if hasIMS || c.Reading() && c.More() {
		for i := range r.Subscribers {
			r.Subscribers[i].IMS.Code(c)
		}
	}
}

// GobEncode implements gob.GobEncoder.
func (r Load) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *Load) GobDecode(b []byte) error { return wire.Decode(b, r) }

// Code implements wire.Coder.
func (r *Open) Code(c *wire.Codec) { wire.Int(c, &r.Serial) }
