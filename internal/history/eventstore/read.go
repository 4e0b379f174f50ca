package eventstore

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/replica/store"
)

// maxHours bounds the span of a query.
const maxHours = 10 * 24

var errStopped = errors.New("its history has stopped")

// reader reads the disk and the memory together. An event that is being flushed may be in both.
type reader struct {
	*event.Query
	page event.Page
	err  error

	disk      *pebble.Iterator
	unwritten map[uint16]runs
	opener    *store.Opener
	plain     []byte
}

// Read answers a query. It may wait for the disk.
func (s *Store) Read(q *event.Query) (page event.Page, err error) {
	select {
	case <-s.opened:
	case <-s.failed:
	}
	s.reading.RLock()
	defer s.reading.RUnlock()
	if s.db == nil {
		return page, errStopped
	}
	// The spans are read first and the disk last, so nothing that they cover can be missed on its way there.
	r := reader{Query: q, page: event.Page{Whole: s.spans(), Lapsed: s.lapsed()}, opener: store.NewOpener(s.cfg.Keys), unwritten: map[uint16]runs{}}
	for _, bucket := range []uint16{bucketOf(q.IMSI), silencesBucket, stopsBucket, outagesBucket, creationsBucket} {
		r.unwritten[bucket] = s.unwritten(bucket)
	}
	r.disk, err = s.db.NewIter(nil)
	if err != nil {
		return page, err
	}
	switch {
	case len(q.CreationsOf) > 0:
		r.readCreations()
	case q.IMSI.Key() != 0:
		r.readSubscriber()
	default:
		r.readSilences(s)
	}
	r.readOutages()
	return r.page, errors.Join(r.err, r.disk.Close())
}

// hours yields those of the query that have not been cut off, latest first.
func (r *reader) hours(yield func(int64) bool) {
	last := max(r.Until-1, 0) / hourMs
	for hour := last; hour >= max(r.From/hourMs, r.page.Floor/hourMs, last-maxHours) && r.err == nil; hour-- {
		if !yield(hour) {
			return
		}
	}
}

// gather adds the wanted events of a bucket's hour to the page.
func (r *reader) gather(hour int64, bucket uint16, only uint64, wanted func(*event.Event) bool) {
	r.err = r.scan(slot{uint32(hour), bucket}, only, func(e *event.Event) {
		if r.Has(e.UnixMs) && wanted(e) {
			r.page.Events = append(r.page.Events, *e)
		}
	})
}

func (r *reader) readSubscriber() {
	for hour := range r.hours {
		if floor := (hour + 1) * hourMs; len(r.page.Events) >= r.Limit && floor < r.Until-hourMs { // every page makes an hour's headway
			r.page.More, r.page.Floor = true, floor
			return
		}
		r.gather(hour, bucketOf(r.IMSI), r.IMSI.Key(), func(e *event.Event) bool { return !r.OnlyCreations || e.Kind == event.Created })
	}
}

func (r *reader) readCreations() {
	wanted := map[session.IMSI]bool{}
	for _, imsi := range r.CreationsOf {
		wanted[imsi] = true
	}
	for hour := range r.hours {
		r.gather(hour, creationsBucket, 0, func(e *event.Event) bool { return wanted[e.IMSI] })
	}
}

// readSilences adds what may explain them: their subscribers' bars and the like, and the moves that may undo one.
func (r *reader) readSilences(s *Store) {
	page := &r.page
	for hour := range r.hours {
		r.gather(hour, silencesBucket, 0, func(e *event.Event) bool {
			const sortFrom = 1 << 14
			if len(page.Events) == cap(page.Events) && len(page.Events) >= sortFrom { // rather than hold every silence of a bad day
				keepFirstSubscribers(page, r.Limit)
				page.Events = slices.Grow(page.Events, len(page.Events))
			}
			return bytes.Compare(e.IMSI[:], r.After[:]) > 0 && (!page.More || bytes.Compare(e.IMSI[:], page.Last[:]) <= 0)
		})
	}
	keepFirstSubscribers(page, r.Limit)
	silent, missed, buckets := map[session.IMSI]bool{}, map[session.IMSI]bool{}, map[slot]bool{}
	for i := range page.Events {
		e := &page.Events[i]
		if silent[e.IMSI] = true; e.MayBeOfDeparted() || e.Symptom == session.SymptomUnarrived {
			missed[e.IMSI] = true
			for _, ms := range []int64{e.UnixMs - time.Second.Milliseconds(), e.UnixMs + time.Minute.Milliseconds()} {
				buckets[slot{uint32(ms / hourMs), bucketOf(e.IMSI)}] = true
			}
		}
	}
	for hour := range r.hours {
		r.gather(hour, stopsBucket, 0, func(e *event.Event) bool { return silent[e.IMSI] })
	}
	for at := range buckets {
		if r.err == nil {
			r.unwritten[at.bucket] = s.unwritten(at.bucket)
			r.gather(int64(at.hour), at.bucket, 0, func(e *event.Event) bool {
				return (e.Kind == event.Moved || e.Kind == event.Stayed) && missed[e.IMSI]
			})
		}
	}
}

// readOutages adds those of the cores that some silence or move names, and the times at which anybody's events were shed.
func (r *reader) readOutages() {
	if r.OnlyCreations {
		return
	}
	named := map[session.CoreID]bool{r.ServedBy: true}
	for i := range r.page.Events {
		if e := &r.page.Events[i]; e.Kind == event.Silence || e.Kind == event.Moved {
			named[e.Core], named[e.Other] = true, true
		}
	}
	for hour := range r.hours {
		r.gather(hour, outagesBucket, 0, func(e *event.Event) bool { return named[e.Core] || e.Kind == event.Shed })
	}
}

// keepFirstSubscribers cuts a page to the events of its lowest IMSIs.
func keepFirstSubscribers(page *event.Page, limit int) {
	slices.SortFunc(page.Events, func(a, b event.Event) int { return bytes.Compare(a.IMSI[:], b.IMSI[:]) })
	for i := 1; i < len(page.Events); i++ {
		if page.Events[i].IMSI == page.Events[i-1].IMSI {
			continue
		}
		limit--
		if limit <= 0 {
			page.Events, page.More, page.Last = page.Events[:i], true, page.Events[i-1].IMSI
			return
		}
	}
}

func (r *reader) scan(at slot, only uint64, visit func(*event.Event)) (err error) {
	r.disk.SetBounds(at.key(0), at.key(math.MaxUint64))
	for found := r.disk.First(); found; found = r.disk.Next() {
		r.plain, err = r.opener.Open(r.plain[:0], r.disk.Key(), r.disk.Value())
		err = cmp.Or(err, eachIn(r.plain, at.hour, only, visit))
		if err != nil {
			return err
		}
	}
	return cmp.Or(r.disk.Error(), eachIn(r.unwritten[at.bucket][at], at.hour, only, visit))
}
