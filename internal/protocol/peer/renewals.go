package peer

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// AskRenewals asks the leader of the sender's shard to pass on the homes' answers. It also relates the two replicas' clocks.
type AskRenewals struct {
	Boot    uint64    // tells this life of the process from its others
	AskedAt mono.Time // on the sender's clock
}

// Renewals is the answers that a leader has had since its last. One with none shows that it still asks.
type Renewals struct {
	Boot    uint64
	Answers []PassedAnswer
}

// PassedAnswer is a home's answer to the leader. Its AskedAt is on the follower's clock, and no later than the leader did ask.
type PassedAnswer struct {
	From session.NodeID
	LeaseAnswer
}

// Code implements wire.Coder.
func (m *AskRenewals) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.AskedAt)
}

// Code implements wire.Coder.
func (m *Renewals) Code(c *wire.Codec) {
	wire.Int(c, &m.Boot)
	var last PassedAnswer
	wire.List(c, &m.Answers, func(a *PassedAnswer, c *wire.Codec) {
		a.codeAfter(c, &last)
		last = *a
	})
}

// codeAfter codes only what a follower uses. The answers of a round mostly have the same AskedAt and Length, so it codes how those differ from the last.
func (a *PassedAnswer) codeAfter(c *wire.Codec, last *PassedAnswer) {
	later, longer := a.AskedAt-last.AskedAt, a.Length-last.Length
	wire.Int(c, &later)
	wire.Int(c, &longer)
	a.AskedAt, a.Length = last.AskedAt+later, last.Length+longer
	wire.Int(c, &a.From)
	a.Echo.Code(c)
	c.Bool(&a.Renewed)
	wire.Int(c, &a.FeedEnd)
	wire.Int(c, &a.Witness[stream.Feed].At)
}
