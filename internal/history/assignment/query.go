package assignment

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// View is a register's pages at one moment. Any goroutine may read it, and may then wait for a disk.
type View [Lanes]lane

// View costs no more for a large register than for a small one.
func (g *Register) View() *View { return new(View(g.lanes)) }

// end returns the number after that of the lane's open page.
func (l *lane) end() uint64 { return l.dropped + uint64(len(l.pages)) + 1 }

func (l *lane) page(number uint64) ([]byte, error) {
	if number+1 == l.end() {
		return l.open, nil
	}
	return l.pages[number-l.dropped].records.Bytes()
}

// Find returns all the records of an address.
func (v *View) Find(address session.Address) (found admin.AssignmentPage, err error) {
	err = v[laneOf(address)].each(func(r *Record) {
		if r.Address == address {
			found.Records = wire.Append(found.Records, r)
		}
	})
	return found, err
}

func (l *lane) each(visit func(*Record)) (err error) {
	for number := l.dropped; number < l.end() && err == nil; number++ {
		var data []byte
		data, err = l.page(number)
		err = cmp.Or(err, Each(data, visit))
	}
	return err
}

// readBytes is about the most that Read returns.
const readBytes = 512 << 10

// Read returns whole pages, lane after lane.
func (v *View) Read(from admin.ReadAssignments) (found admin.AssignmentPage, err error) {
	for at := from; at.Lane >= 0 && at.Lane < Lanes; at = (admin.ReadAssignments{Lane: at.Lane + 1}) {
		l := &v[at.Lane]
		for at.Page = max(at.Page, l.dropped); at.Page < l.end(); at.Page++ {
			if len(found.Records) >= readBytes {
				found.Next = &at
				return found, nil
			}
			data, err := l.page(at.Page)
			if err != nil {
				return found, err
			}
			found.Records = append(found.Records, data...)
		}
	}
	return found, nil
}

// Assignment is all that is known of one session's hold on its address.
type Assignment struct {
	// Began is Assigned or the earliest Held, and Ended is Released or BackedUp. Either may be missing, and then has no Kind.
	Began, Ended Record
	// The next holder had the address after latestUnixMs.
	latestUnixMs int64
}

// Latest returns the later of the records.
func (a *Assignment) Latest() *Record {
	if a.Ended.Kind != 0 {
		return &a.Ended
	}
	return &a.Began
}

// From returns when the session began, or zero if that is not known.
func (a *Assignment) From() (unixMs int64) {
	if a.Began.Kind != Assigned {
		return 0
	}
	return a.Began.UnixMs
}

// Epoch returns one under which the session was served, or zero if all its records are from below level 6.
func (a *Assignment) Epoch() session.Epoch { return cmp.Or(a.Began.Epoch, a.Ended.Epoch) }

// A record bears the time at which its log entry was begun, and an entry gathers commands for a quarter of a second or so.
// A session may therefore outlast the date of its end by datedEarlyMs, but not the date of its successor's start, which a later entry has.
const datedEarlyMs = 500

// Overlaps reports whether the session may have had the address at some time from one up to and including another.
// A session's Assigned record may expire before its others. It is then known only to have begun over KeepMinutes before now.
func (a *Assignment) Overlaps(fromUnixMs, toUnixMs, nowUnixMs int64) bool {
	began, ended := a.Began.UnixMs, int64(math.MaxInt64)
	if a.Began.Kind != Assigned {
		began = max(began, nowUnixMs-KeepMinutes*time.Minute.Milliseconds())
	}
	if a.Ended.Kind != 0 {
		ended = max(a.Ended.UnixMs, min(a.Ended.UnixMs+datedEarlyMs, a.latestUnixMs))
	} else if a.latestUnixMs >= a.Began.UnixMs { // its end is at another home, which has not given it
		ended = a.latestUnixMs
	}
	return began <= toUnixMs && fromUnixMs <= ended
}

// Assignments pairs the records of one address, which may be repeated and in any order. The latest comes first.
func Assignments(records []Record) []Assignment {
	type holder struct {
		session session.ID
		imsi    session.IMSI
	}
	var list []Assignment
	places := map[holder]int{}
	for _, r := range records {
		place, known := places[holder{r.Session, r.IMSI}]
		if !known {
			place, list = len(list), append(list, Assignment{latestUnixMs: math.MaxInt64})
			places[holder{r.Session, r.IMSI}] = place
		}
		switch a := &list[place]; {
		case r.Kind == Assigned, r.Kind == Held && (a.Began.Kind == 0 || a.Began.Kind == Held && r.UnixMs < a.Began.UnixMs):
			a.Began = r
		case r.Kind == Released, r.Kind == BackedUp && a.Ended.Kind == 0:
			a.Ended = r
		}
	}
	slices.SortFunc(list, func(a, b Assignment) int {
		return cmp.Or(cmp.Compare(b.Latest().UnixMs, a.Latest().UnixMs), cmp.Compare(b.Latest().Session, a.Latest().Session))
	})
	for i := 1; i < len(list); i++ {
		if next := &list[i-1].Began; next.Kind != 0 {
			list[i].latestUnixMs = next.UnixMs - 1
		}
	}
	return list
}
