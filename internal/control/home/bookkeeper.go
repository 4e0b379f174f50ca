package home

import (
	"baton/internal/base/mono"
	"baton/internal/control/billing"
	"baton/internal/protocol/peer"
)

// Bookkeeper is what a home shard's leader keeps for one term, to put the passing of time in the log.
type Bookkeeper struct {
	state     *State
	post      peer.Post
	beatAt    mono.Time
	upgrading bool // it has proposed an Upgrade
}

// NewBookkeeper begins a term.
func NewBookkeeper(s *State, post peer.Post) *Bookkeeper { return &Bookkeeper{state: s, post: post} }

// Tick proposes what is due.
func (b *Bookkeeper) Tick(now mono.Time) {
	if !b.state.books.upgraded && !b.upgrading {
		b.upgrading = true
		b.post.Propose(&Upgrade{}, true)
	}
	if now >= b.beatAt && b.state.needsBeat() {
		b.beatAt = now.Add(billing.BeatEvery)
		b.post.Propose(&Beat{}, false)
	}
}
