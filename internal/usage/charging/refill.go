package charging

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A store that is rolled back past a take-over has forgotten which tenures were its own. Only the one that it remembers is certain.
// The records of any other may be in another place, or in none, and only the operator knows.

// rollback is what a store has lost of one ledger.
type rollback struct {
	ledger   string
	position uint64
	cursor   uint64
	from     uint64           // where the tenure that it remembers ended, or its position if that is later
	lost     []admin.TakeOver // since then
}

// upTo returns where the take-over of a tenure found the cursor, or from if that is later. One that moved no cursor has left its place to the next.
func (l *rollback) upTo(tenure uint64) uint64 {
	i := slices.IndexFunc(l.lost, func(t admin.TakeOver) bool { return t.Tenure >= tenure && t.At != admin.UnknownPosition })
	if i < 0 { // it has yet to reach this home
		i = len(l.lost) - 1
	}
	return max(l.from, l.lost[i].At)
}

// before names the records that going on from the take-over of a tenure would leave out.
func before(all []rollback, tenure uint64) string {
	return nameRecords(all, func(l rollback) uint64 { return l.upTo(tenure) })
}

// nameRecords names those from the end of the tenure that the store remembers.
func nameRecords(all []rollback, until func(rollback) uint64) string {
	var runs []string
	for _, l := range all {
		if to := until(l); to > l.from {
			runs = append(runs, fmt.Sprintf("the records %d to %d of %s", l.from, to-1, l.ledger))
		}
	}
	return strings.Join(runs, ", ")
}

// rollbacks lists the ledgers in which the store has lost a take-over.
func (r *round) rollbacks(ctx context.Context, s store, surveyed map[session.ShardID]admin.LedgerPage) (all []rollback, err error) {
	t, remembered := r.src.Topology(), r.tenure
	if r.fresh {
		remembered = firstTenure
	}
	for _, home := range t.Homes {
		at, answered := surveyed[home]
		if !answered {
			return nil, fmt.Errorf("%s may have been rolled back past a take-over, so --refill needs every home, and %s does not answer", r.store, t.ShardName(home))
		}
		l := rollback{ledger: t.LedgerName(home), cursor: r.cursor(at).Position}
		l.lost = slices.DeleteFunc(slices.Clone(r.cursor(at).TakeOvers), func(t admin.TakeOver) bool { return t.Tenure <= remembered })
		if len(l.lost) == 0 {
			continue
		}
		l.position, err = s.position(ctx, r.key(l.ledger))
		if err != nil {
			return nil, err
		}
		l.from = l.position
		if !r.fresh && l.lost[0].At != admin.UnknownPosition {
			l.from = max(l.position, l.lost[0].At)
		}
		all = append(all, l)
	}
	return all, nil
}

// movedHere returns the tenure from which the records are this store's, and fails unless that is certain or the operator has said so.
func (r *round) movedHere(all []rollback) (uint64, error) {
	var tenures []uint64
	for _, l := range all {
		for _, t := range l.lost {
			tenures = append(tenures, t.Tenure)
		}
	}
	slices.Sort(tenures)
	tenures = slices.Compact(tenures)
	var options []option
	for _, tenure := range tenures {
		options = append(options, option{tenure, time.UnixMicro(int64(tenure)).UTC().Format(sinceLayout), before(all, tenure)})
	}
	if r.Since != "" {
		named := distinct(slices.DeleteFunc(slices.Clone(options), func(o option) bool { return !strings.HasPrefix(o.since, r.Since) }))
		if len(named) == 1 {
			return named[0].tenure, nil
		}
	}
	options = distinct(options)
	if len(options) > 1 && options[0].leftOut == "" && !r.fresh { // a store with a position may have been left by the first
		options = options[1:]
	}
	taken := nameRecords(all, func(l rollback) uint64 { return l.cursor })
	if len(options) == 1 && options[0].leftOut == "" && !r.fresh && taken != "" {
		return 0, fmt.Errorf("%s lacks %s, which went to the place that took over at %[3]s. Say which that was:"+
			"\n  --refill --since %[3]s   takes them, if it was this place, before a rollback"+
			"\n  --take-over --force   moves billing back here without them, if it was another; to leave billing there, stop this job", r.store, taken, options[0].since)
	}
	if r.Since == "" && len(options) == 1 && (options[0].leftOut == "") {
		return tenures[len(tenures)-1], nil
	}
	var lines strings.Builder
	for _, o := range options {
		fmt.Fprintf(&lines, "\n  --refill --since %s   leaves out %s", o.since, cmp.Or(o.leftOut, "nothing"))
	}
	return 0, fmt.Errorf("%s has lost records, and some may have gone to another place before billing moved here. Say when that was, with one of these:%s"+
		"\n  --refill --force   takes them all, if no other place has any", r.store, &lines)
}

const sinceLayout = "2006-01-02T15:04:05.000000Z"

// option is a take-over that may have moved the consumer to the store. A tenure is the time at which it was drawn.
type option struct {
	tenure         uint64
	since, leftOut string
}

// distinct keeps the first of each run of options that come to the same.
func distinct(options []option) []option {
	return slices.CompactFunc(options, func(a, b option) bool { return a.leftOut == b.leftOut })
}

// planRefill moves the store's positions past the records that another place has. It comes before the store draws a tenure, which would hide what it has lost.
func (r *round) planRefill(ctx context.Context, s store, surveyed map[session.ShardID]admin.LedgerPage) error {
	all, err := r.rollbacks(ctx, s, surveyed)
	if err != nil || len(all) == 0 {
		return err
	}
	tenure, err := r.movedHere(all)
	if err != nil {
		return err
	}
	positions := map[string]uint64{}
	for _, l := range all {
		switch to := l.upTo(tenure); {
		case to == l.from:
		case l.from > l.position:
			return fmt.Errorf("%s was rolled back past several take-overs: its own records %d to %d of %s lie before %d to %d, which another place may have; "+
				"give --refill --force to take them all, and remove here any that are in both", r.store, l.position, l.from-1, l.ledger, l.from, to-1)
		default:
			positions[r.key(l.ledger)] = to
		}
	}
	if len(positions) == 0 {
		return nil
	}
	r.Note(fmt.Sprintf("%s goes on without %s.", r.store, before(all, tenure)))
	if r.fresh {
		return s.start(ctx, positions)
	}
	for key, position := range positions {
		if err := s.setPosition(ctx, key, position); err != nil {
			return err
		}
	}
	return nil
}
