package smsc

import (
	"cmp"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A core that is cut off may have delivered a letter, and keeps the answer until the cut ends. So a letter has expired only if each
// core that it was sent to has been heard for a while since. Otherwise its sender is told that it is unconfirmed.

// spell is a time in which a core was never silent.
type spell struct{ from, until mono.Time }

// sentLetters is where a mailbox's letters have gone, up to a number.
type sentLetters struct {
	through uint64
	cores   []sentTo
}

type sentTo struct {
	core session.ShardID
	at   mono.Time // last
}

// mayKeepAnswer reports whether a core has not been heard for long enough to pass one on.
func (l *Leader) mayKeepAnswer(to sentTo) bool {
	heard := l.heard[to.core]
	return heard.until.Sub(max(heard.from, to.at)) < answerWait-silence
}

func (l *Leader) noteSent(p text.Party, core session.ShardID, at mono.Time, through uint64) {
	if l.sent[p] == nil {
		l.sent[p] = &sentLetters{}
	}
	sent := l.sent[p]
	sent.through = max(sent.through, through)
	sent.cores = append(slices.DeleteFunc(sent.cores, func(to sentTo) bool { return to.core == core || !l.mayKeepAnswer(to) }), sentTo{core, at})
}

// inDoubt returns the number up to which a subscriber's letters may have been delivered, or zero.
func (l *Leader) inDoubt(p text.Party) uint64 {
	letters := l.s.waitingFor(p)
	if p.IsApplication() || len(letters) == 0 {
		return 0
	}
	if to, _ := l.s.home.Correspondent(p.IMSI()); l.sent[p] == nil && to.Owner != 0 && !to.Barred { // an earlier leader or home has sent them
		l.noteSent(p, to.Owner, cmp.Or(l.began, l.now), letters[len(letters)-1].Number)
	}
	if sent := l.sent[p]; sent != nil && slices.ContainsFunc(sent.cores, l.mayKeepAnswer) {
		return sent.through
	}
	return 0
}
