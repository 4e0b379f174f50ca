// Package model holds the bodies of the operator's API, for its server and its client.
//
// Every route speaks JSON. Those that move millions of items have a compact
// twin, whose bodies are a format byte and then package wire's encoding.
package model

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// CompactFormat is the version of the compact bodies that this build speaks.
const CompactFormat = 1

// SmallBatch is the most subscribers that are not treated as part of an import.
const SmallBatch = 100

// CompactType is the media type of a compact body.
const CompactType = "application/octet-stream"

// RepeatHeader names a request. A change that comes again under the same name, at any node, is not made again.
const RepeatHeader = "Idempotency-Key"

// NodeHeader names the node that gave an answer.
const NodeHeader = "Baton-Node"

// FileHeader has the digest of the federation file that the node goes by, for those who have no token to read that with.
const FileHeader = "Baton-File"

// RevisionHeader has the revision of the federation file that the node went by when a request came.
const RevisionHeader = "Baton-Revision"

// AgeHeader says how many milliseconds ago the request was first sent. A shard
// whose memory does not go back that far then does nothing, and the answer is 503.
const AgeHeader = "Idempotency-Age"

// Subscriber is a subscriber to create or update.
type Subscriber struct {
	admin.Subscriber
	Home session.CoreID // zero: wherever the IMSI lives, or else its default home
}

// Change is an edit of one subscriber.
type Change struct {
	admin.Change
	Home   session.CoreID // zero: the API finds it
	PaidAt int64          // of a top-up, in Unix seconds, or zero
}

// Subscribers is a compact body.
type Subscribers []Subscriber

// Changes is a compact body.
type Changes []Change

// Results is a compact body: one result for each subscriber or change, in order.
type Results []admin.Result

// SubscriberPage is a compact body: a stretch of one home shard, as requests that would recreate it.
type SubscriberPage struct {
	Subscribers []Provisioned
	Next        uint32
	End         bool
	// These are as in admin.SubscriberPage. Backups before format 3 lack them.
	Operations, Serial uint64
	Plans              []admin.Plan
	// Departed and Rehomings are as in admin.SubscriberPage.
	Departed  []admin.Departed
	Rehomings int
}

// Provisioned is a subscriber as a home holds it, less the session.
type Provisioned struct {
	admin.Saved
	Home       session.CoreID
	SealedKeys []byte // in place of K, OPc and TopUps
	// MoreTopUps has those that SealedKeys has no room for. Each piece is the SealedKeys of a copy that is deleted.
	MoreTopUps  [][]byte
	JustDeleted bool // see admin.MovePatience
}

// Opening ends the restore of a home shard.
type Opening struct {
	Serial uint64 `json:"serial" doc:"Sessions' serial numbers begin above this"`
}

// LedgerPage is a compact body.
type LedgerPage admin.LedgerPage

// Encode returns v as a compact body.
func Encode(v wire.Coder) []byte { return wire.Append([]byte{CompactFormat}, v) }

// Decode fills v from a compact body.
func Decode(body []byte, v wire.Coder) error {
	if len(body) == 0 {
		return errors.New("the body is empty")
	}
	if body[0] != CompactFormat {
		return fmt.Errorf("compact format %d is unknown; this build speaks format %d", body[0], CompactFormat)
	}
	return wire.Decode(body[1:], v)
}

// batch codes a list, and refuses one over admin.MaxBatch before making room for it.
func batch[T any](c *wire.Codec, v *[]T, code func(*T, *wire.Codec)) {
	if peek := *c; c.Reading() && peek.Count(0) > admin.MaxBatch {
		c.Fail()
	}
	wire.List(c, v, code)
}

func codeSubscriber(c *wire.Codec, s *admin.Subscriber, home *session.CoreID, sealedKeys *[]byte) {
	c.Fixed(s.IMSI[:])
	c.Fixed(s.MSISDN[:])
	c.Bool(&s.KeepKeys)
	c.Bytes(sealedKeys)
	if !s.KeepKeys && len(*sealedKeys) == 0 {
		c.Fixed(s.K[:])
		c.Fixed(s.OPc[:])
	}
	c.String(&s.Plan)
	wire.Int(c, home)
	wire.Int(c, &s.Anchor)
	c.Bool(&s.Prepaid)
	wire.Int(c, &s.BalanceBytes)
	c.Bool(&s.Barred)
	wire.Int(c, &s.SQN)
	wire.Int(c, &s.Epoch)
	wire.Int(c, &s.Version)
}

// Code implements wire.Coder.
func (v *Subscribers) Code(c *wire.Codec) {
	var sealedKeys []byte
	batch(c, (*[]Subscriber)(v), func(s *Subscriber, c *wire.Codec) {
		codeSubscriber(c, &s.Subscriber, &s.Home, &sealedKeys)
		if len(sealedKeys) > 0 { // only a restore brings them
			c.Fail()
		}
	})
	if !c.Reading() || c.More() {
		for i := range *v {
			wire.Int(c, &(*v)[i].Terms)
		}
	}
}

// Code implements wire.Coder.
func (v *Changes) Code(c *wire.Codec) {
	batch(c, (*[]Change)(v), func(x *Change, c *wire.Codec) {
		c.Fixed(x.IMSI[:])
		wire.Int(c, &x.Home)
		wire.Int(c, &x.Action)
		c.String(&x.Plan)
		wire.Int(c, &x.Bytes)
		c.String(&x.Key)
		wire.Int(c, &x.Address)
		if x.Action == admin.AddBundle {
			wire.Int(c, &x.ExpiresUnix)
		}
	})
	dated := func(x Change) bool { return x.PaidAt != 0 }
	conditional := slices.ContainsFunc(*v, func(x Change) bool { return x.IfVersion != 0 })
	if conditional || slices.ContainsFunc(*v, dated) || c.Reading() && c.More() {
		for i := range *v {
			wire.Int(c, &(*v)[i].PaidAt)
		}
	}
	if conditional || c.Reading() && c.More() {
		for i := range *v {
			wire.Int(c, &(*v)[i].IfVersion)
		}
	}
}

// Code implements wire.Coder.
func (v *Results) Code(c *wire.Codec) {
	batch(c, (*[]admin.Result)(v), func(x *admin.Result, c *wire.Codec) {
		wire.Int(c, &x.Outcome)
		wire.Int(c, &x.Version)
	})
}

// Code implements wire.Coder.
func (p *SubscriberPage) Code(c *wire.Codec) {
	batch(c, &p.Subscribers, func(x *Provisioned, c *wire.Codec) {
		codeSubscriber(c, &x.Subscriber, &x.Home, &x.SealedKeys)
		wire.Int(c, &x.FixedAddress)
	})
	wire.Int(c, &p.Next)
	c.Bool(&p.End)
	if c.Reading() && !c.More() {
		return
	}
	for i := range p.Subscribers {
		wire.Int(c, &p.Subscribers[i].DebtBytes)
		c.Bool(&p.Subscribers[i].Deleted)
		c.Bool(&p.Subscribers[i].JustDeleted)
		wire.List(c, &p.Subscribers[i].MoreTopUps, func(piece *[]byte, c *wire.Codec) { c.Bytes(piece) })
	}
	wire.Int(c, &p.Operations)
	wire.Int(c, &p.Serial)
	batch(c, &p.Plans, (*admin.Plan).Code)
	rehomed := len(p.Departed)+p.Rehomings > 0
	hasIMS := slices.ContainsFunc(p.Subscribers, func(s Provisioned) bool { return s.IMS.Assigned() })
	hasHolders := hasIMS || slices.ContainsFunc(p.Subscribers, func(s Provisioned) bool { return s.Holder.Known() })
	if rehomed || hasHolders || slices.ContainsFunc(p.Subscribers, func(s Provisioned) bool { return s.Allowances.Any() }) || c.Reading() && c.More() {
		for i := range p.Subscribers {
			p.Subscribers[i].Allowances.Code(c)
		}
	}
	if rehomed || hasHolders || c.Reading() && c.More() {
		wire.List(c, &p.Departed, (*admin.Departed).Code)
		wire.Int(c, &p.Rehomings)
	}
	if hasHolders || c.Reading() && c.More() {
		for i := range p.Subscribers {
			p.Subscribers[i].Holder.Code(c)
		}
	}
	if hasIMS || c.Reading() && c.More() {
		for i := range p.Subscribers {
			p.Subscribers[i].IMS.Code(c)
		}
	}
}

// Code implements wire.Coder.
func (p *LedgerPage) Code(c *wire.Codec) {
	wire.Int(c, &p.First)
	wire.Int(c, &p.Committed)
	wire.Int(c, &p.End)
	batch(c, &p.Records, func(x *admin.Charge, c *wire.Codec) {
		x.Usage.Code(c)
		wire.Int(c, &x.Served)
	})
	c.Bool(&p.Known)
	c.Bool(&p.Forgotten)
	batch(c, &p.Cursors, (*admin.Cursor).Code)
	p.Holes.Code(c)
}
