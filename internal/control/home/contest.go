package home

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Two devices with one SIM take its session from each other without end. The leader
// notices a subscriber whose attaches keep replacing a session, so that the operator is told.
const (
	// contestGap is the longest between two such attaches. A device that has lost its session backs off for less.
	contestGap   = 3 * time.Minute
	contestAfter = 5
	// maxContests bounds the subscribers who are watched. Others are not, until there is room.
	maxContests = 1 << 14
)

type contest struct {
	attaches int
	lastAt   mono.Time
	replaced session.ID // by the last of those. A phone that has to wait for a session answers many challenges, and they count as one.
}

// contests is the subscribers whose latest attach replaced a session.
type contests struct {
	byRow   map[Row]contest
	sweepAt mono.Time
}

func (cs *contests) note(now mono.Time, row Row, replaced session.ID) {
	if now >= cs.sweepAt {
		cs.sweepAt = now.Add(contestGap)
		maps.DeleteFunc(cs.byRow, func(_ Row, c contest) bool { return now.Sub(c.lastAt) > contestGap })
	}
	c, watched := cs.byRow[row]
	if c.replaced == replaced {
		return
	}
	if now.Sub(c.lastAt) > contestGap {
		c.attaches = 0
	}
	if watched || len(cs.byRow) < maxContests {
		cs.byRow[row] = contest{c.attaches + 1, now, replaced}
	}
}

// Contested returns the subscribers whose SIM seems to be in two devices, in the order of their rows.
func (l *Leader) Contested(now mono.Time) (imsis []session.IMSI) {
	var rows []Row
	for row, c := range l.challenges.contests.byRow {
		if c.attaches >= contestAfter && now.Sub(c.lastAt) <= contestGap {
			rows = append(rows, row)
		}
	}
	slices.Sort(rows)
	for _, row := range rows {
		imsis = append(imsis, l.state.subscribers.at(row).imsi)
	}
	return imsis
}
