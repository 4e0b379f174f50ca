package event

import (
	"cmp"
	"encoding/gob"
	"slices"

	"baton/internal/model/session"
)

// Span is the time from From up to Until, in Unix milliseconds.
type Span struct{ From, Until int64 }

// Has reports whether a time is in the span.
func (s Span) Has(unixMs int64) bool { return s.From <= unixMs && unixMs < s.Until }

// Widened returns the span with a margin at both ends.
func (s Span) Widened(ms int64) Span { return Span{s.From - ms, s.Until + ms} }

// Gaps returns the parts of a span that are in none of some others.
func Gaps(within Span, whole []Span) (gaps []Span) {
	whole = slices.SortedFunc(slices.Values(whole), func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	from := within.From
	for _, s := range append(whole, Span{From: within.Until}) {
		if until := min(s.From, within.Until); from < until {
			gaps = append(gaps, Span{From: from, Until: until})
		}
		from = max(from, s.Until)
	}
	return gaps
}

// Query asks one replica for the events of a span, and for the outages and the shedding in it. It is answered with a Page.
type Query struct {
	Span
	// IMSI names a subscriber. The answer has whole hours from the latest back, until it has Limit events.
	IMSI session.IMSI
	// OnlyCreations leaves out all of that IMSI's events but those that gave it a new holder. A replica of level 4 ignores it.
	OnlyCreations bool
	// CreationsOf, in place of IMSI, asks the same of many.
	CreationsOf []session.IMSI
	// ServedBy is a core whose outages are wanted, besides those of the cores that the events name.
	ServedBy session.CoreID
	// With no IMSI, the answer has the silences of the first Limit subscribers above After that have any.
	After session.IMSI
	Limit int
}

// Page answers a Query. Its events are in no order, and may be repeated.
type Page struct {
	Events []Event
	// More says that the Limit was reached. Events before Floor, or of subscribers above Last, are then left out.
	More  bool
	Floor int64
	Last  session.IMSI
	// Whole lists the times of which the replica has every event, oldest first.
	Whole []Span
	// Lapsed says that the last of those is not being extended: the replica is out of touch with its shard, or has missed events.
	Lapsed bool
}

func init() {
	gob.RegisterName("event.Query", Query{})
	gob.RegisterName("event.Page", Page{})
}
