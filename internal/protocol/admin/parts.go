package admin

import (
	"encoding/gob"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// What a batch asks of a shard depends on where its subscribers live, and the batch itself may change that. So a
// repeat cannot be known by its content. A shard takes its share of a batch in numbered parts, each under the
// batch's Once.Key, and remembers which of the batch's items each part had.

// Part is some items of a batch: changes to make, subscribers to put, or refusals to remember.
// If the shard has had a part of this Number, that one's answer is given, whichever items it had.
type Part struct {
	Number int
	Places []int // of the items, in the batch, rising
	Change ChangeSubscribers
	Put    PutSubscribers
	// Ballot must have claimed each IMSI that Put creates, and each number that it gives.
	Ballot Ballot
	// Refusals are what the API has made of several shards' answers.
	Refusals []Outcome
}

// PartDone answers Part. It is empty if the part lacked a claim, and then nothing was changed.
// It leaves out the items whose subscribers have gone to another home.
type PartDone struct {
	Places  []int
	Results []Result
}

// Survey asks which of some subscribers a shard holds, and what it has done of the batch with that key.
type Survey struct {
	Key string
	Age time.Duration // as in Once
	Get GetSubscribers
	// Removed lists the former homes that the caller cannot ask. A batch that one of them has done any of is in doubt.
	Removed []session.ShardID
}

// Surveyed answers Survey.
type Surveyed struct {
	Held []SubscriberInfo
	Done []PartDone // in the order of their numbers
	// Inherited is what the Survey's removed homes had done, if the shard is their heir. It is from level 5.
	Inherited []PartsDone
	// Marked says that an attempt at the batch has looked here in vain, so another home may have its answers.
	Marked bool
	// Since is a time by the shard's own clock before which the batch was not sent.
	Since time.Duration
	// Adopted says that subscribers have come from other homes since then, which may have the batch's answers.
	Adopted bool
	// Referrals has, for each IMSI and each realm in turn, the shard to ask. It is empty if no subscriber has ever changed homes.
	Referrals []session.ShardID
	// Round is the highest of any Claim.
	Round uint64
	// RestoredUnixMs is when the shard was restored, if it was. It has no answers from before.
	RestoredUnixMs int64
	// UnixMs is the present, by the same clocks. The previous release leaves it zero.
	UnixMs int64
}

// PartsDone is what one home has done of a batch.
type PartsDone struct {
	Home session.ShardID
	Done []PartDone
}

func (Part) answer() (a PartDone)   { return a }
func (Survey) answer() (a Surveyed) { return a }

func init() {
	for _, v := range []any{Part{}, PartDone{}, Survey{}, Surveyed{}} {
		gob.Register(v)
	}
}

// Code implements wire.Coder.
func (r *Part) Code(c *wire.Codec) {
	wire.Int(c, &r.Number)
	codePlaces(c, &r.Places)
	r.Ballot.Code(c)
	wire.Ints(c, &r.Refusals)
	r.Change.Code(c)
	for i := range r.Change.Changes {
		wire.Int(c, &r.Change.Changes[i].IfVersion)
	}
	r.Put.Code(c)
}

// Code implements wire.Coder.
func (a *PartDone) Code(c *wire.Codec) {
	codePlaces(c, &a.Places)
	(*Results)(&a.Results).Code(c)
}

// codePlaces codes the steps between places, which take a byte each.
func codePlaces(c *wire.Codec, places *[]int) {
	last := 0
	wire.List(c, places, func(place *int, c *wire.Codec) {
		step := *place - last
		wire.Int(c, &step)
		last += step
		if c.Reading() {
			*place = last
		}
	})
}
