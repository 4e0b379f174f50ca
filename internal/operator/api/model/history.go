package model

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/protocol/admin"
)

// History is a part of one subscriber's history.
type History struct {
	IMSI   string    `json:"imsi"`
	MSISDN string    `json:"msisdn,omitempty" doc:"The number that it has now"`
	Events []Event   `json:"events" doc:"The latest first"`
	Next   time.Time `json:"next,omitzero" required:"false" doc:"The until of the next page, if there are earlier events"`
	Coverage
}

// Coverage says what an answer may lack.
type Coverage struct {
	KeptSince   time.Time `json:"kept_since,omitzero" required:"false" doc:"Set if events from before this time may be missing"`
	Gaps        []Gap     `json:"gaps,omitempty"`
	Unreachable []string  `json:"unreachable,omitempty" doc:"Home shards that did not answer"`
}

// Add adds what another page lacks.
func (c *Coverage) Add(page *Coverage) {
	c.KeptSince, c.Gaps, c.Unreachable = cmp.Or(c.KeptSince, page.KeptSince), union(c.Gaps, page.Gaps), union(c.Unreachable, page.Unreachable)
}

func union[T comparable](some, more []T) []T {
	for _, item := range more {
		if !slices.Contains(some, item) {
			some = append(some, item)
		}
	}
	return some
}

// Gap is a time in which no replica that answered was recording a home shard's events, or in which some were shed.
type Gap struct {
	Shard string    `json:"shard"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// Event is one line of a history.
type Event struct {
	At       time.Time `json:"at"`
	Kind     string    `json:"kind" enum:"attach,move,park,end,drop,pause,refusal,change,usage,credit,emergency,outage,loss"`
	Core     string    `json:"core,omitempty"`
	Cell     *uint32   `json:"cell,omitempty"`
	Cause    string    `json:"cause,omitempty" doc:"A word for programs"`
	Text     string    `json:"text" doc:"A sentence for people"`
	From     string    `json:"from,omitempty" doc:"The core that a move left"`
	Address  string    `json:"address,omitempty"`
	LengthMs uint32    `json:"length_ms,omitempty" doc:"Of a silence or an outage"`
	Lasting  bool      `json:"lasting,omitempty" doc:"Nobody saw it end, so it was at least that long"`
	Usage    *Usage    `json:"usage,omitempty"`

	EarlierHolder bool `json:"earlier_holder,omitempty" doc:"It is of a deleted subscriber, whose IMSI has been given out again"`
}

// Usage sums up to five minutes of charging records.
type Usage struct {
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
	CallSeconds   uint32 `json:"call_seconds"`
	Events        uint32 `json:"events"`
	SMS           uint32 `json:"sms" doc:"Sent by the subscriber, or to it by an application"`
}

// Drops is some subscribers' dropped calls.
type Drops struct {
	Drops []Drop `json:"drops" doc:"By IMSI, and then by time"`
	Next  string `json:"next,omitempty" doc:"The cursor of the next page, if there is one"`
	Coverage
}

// Drop is a dropped call and its subscriber.
type Drop struct {
	IMSI string `json:"imsi"`
	Event
}

// Assignments says who had an address.
type Assignments struct {
	Assignments []Assignment `json:"assignments" doc:"The latest first"`
	Unreachable []string     `json:"unreachable,omitempty" doc:"Home shards that did not answer"`
}

// Assignment is one session's hold on an address.
type Assignment struct {
	IMSI     string    `json:"imsi"`
	Session  string    `json:"session"`
	From     time.Time `json:"from,omitzero" required:"false" doc:"Left out if it began before the records that are kept"`
	Until    time.Time `json:"until,omitzero" required:"false" doc:"Left out while it lasts"`
	BackedUp bool      `json:"backed_up,omitempty" doc:"It still lasted at until, when the backup was made that has been restored"`
	Core     string    `json:"core,omitempty" doc:"Where it attached"`
	Cell     *uint32   `json:"cell,omitempty"`

	Holder
}

// Holder says which of an IMSI's holders a record is of. It is zero for the last.
type Holder struct {
	EarlierHolder bool `json:"earlier_holder,omitempty" doc:"It is of a deleted subscriber, whose IMSI has been given out again"`
	HolderUnknown bool `json:"holder_unknown,omitempty" doc:"It may be. The record is from before level 6, and the histories that would tell are gone"`
}

var howNames = map[admin.How]string{admin.ByAttach: "attach", admin.ByHandover: "handover", admin.ByResume: "resume", admin.ByParking: "parking", admin.ByRenunciation: "renunciation"}

// HowName returns the API's word for a way of changing owner.
func HowName(how admin.How) string { return howNames[how] }
