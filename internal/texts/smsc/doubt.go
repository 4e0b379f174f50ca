package smsc

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A core or an edge that is cut off may have delivered a letter, and keeps the answer until the cut ends. So a letter has expired only if
// each core that it was sent to has been heard for a while since, and a standard UE's edge has then said what the UE has had.
// Otherwise its sender is told that it is unconfirmed.

// An edge is asked that every firstRepeat, for askFor.
const askFor = 2 * time.Second

// spell is a time in which a core was never silent.
type spell struct{ from, until mono.Time }

// sentLetters is where a mailbox's letters have gone, up to a number.
type sentLetters struct {
	through uint64
	cores   []sentTo
	edge    edgeWord
	to      text.Correspondent // as it was at the last delivery
	// orphaned is the number up to which they were sent to an edge that the UE has since left with no handover.
	orphaned uint64
}

type sentTo struct {
	core session.ShardID
	at   mono.Time // last
}

// edgeWord is the question to a standard UE's edge, since the last delivery.
type edgeWord struct {
	asked    spell // zero until a letter's time is up
	tries    int
	answered bool
	lost     bool // the session was parked when that delivery was due again, and may have ended since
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
	sent.through, sent.edge = max(sent.through, through), edgeWord{}
	sent.cores = append(slices.DeleteFunc(sent.cores, func(to sentTo) bool { return to.core == core || !l.mayKeepAnswer(to) }), sentTo{core, at})
}

// noteInherited takes an earlier leader or home to have sent a mailbox's letters, up to a number, to each of its session's last owners.
func (l *Leader) noteInherited(p text.Party, to *text.Correspondent, at mono.Time, through uint64) {
	if l.sent[p] != nil || upTo(l.s.waitingFor(p), through) == 0 {
		return
	}
	for _, core := range append(to.Formers[:], to.Owner) {
		if core != 0 {
			l.noteSent(p, core, at, through)
			l.sent[p].to = *to
			l.sent[p].to.Rescued = 0 // any rescue may have followed
		}
	}
}

// recipient describes a mailbox's subscriber, once sent has all that is known of it.
func (l *Leader) recipient(p text.Party) text.Correspondent {
	to, _ := l.s.home.Correspondent(p.IMSI())
	l.noteInherited(p, &to, cmp.Or(l.began, l.now), l.lastInherited)
	if sent := l.sent[p]; sent != nil && sent.to.Relayed && to.Session != 0 && (to.Session != sent.to.Session || to.Rescued != sent.to.Rescued) {
		sent.orphaned = sent.through
	}
	return to
}

// awaitsEdge asks a standard UE's edge what the UE has had, and reports whether its answer may still come. The question is a delivery of
// no letters, which every phone takes for a repeat.
func (l *Leader) awaitsEdge(p text.Party, to *text.Correspondent) bool {
	if l.sent[p] == nil || !to.Relayed {
		return false
	}
	w := &l.sent[p].edge
	w.asked.from = cmp.Or(w.asked.from, l.now)
	if w.answered || l.now.Sub(w.asked.from) >= askFor {
		return false
	}
	if w.asked.until != 0 && l.now.Sub(w.asked.until) < firstRepeat {
		return true
	}
	if l.t.Replicas(to.Owner) == 0 {
		l.post.Page(to.Session)
	} else {
		l.post.ToCore(l.replicaFor(to, w.tries), &text.Deliver{Session: to.Session, Piece: text.Delivery{Home: l.s.self}})
	}
	w.asked.until, w.tries = l.now, w.tries+1
	return true
}

// noteAnswer follows a phone's word of the letters that it has kept.
func (l *Leader) noteAnswer(p text.Party) {
	if sent := l.sent[p]; sent != nil {
		sent.edge.answered, sent.edge.lost = sent.edge.asked.from != 0, false
	}
}

// inDoubt returns the number up to which a subscriber's letters may have been delivered, or zero.
// Only the edge that was last sent them can say that they were not, since the next may lack its last state.
func (l *Leader) inDoubt(p text.Party, to *text.Correspondent) uint64 {
	sent := l.sent[p]
	if sent == nil {
		return 0
	}
	if w := &sent.edge; w.lost || w.asked.from != 0 && (!w.answered || to.Epoch != sent.to.Epoch) || slices.ContainsFunc(sent.cores, l.mayKeepAnswer) {
		return sent.through
	}
	return sent.orphaned
}
