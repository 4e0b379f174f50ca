package model

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Tariff is what a plan sells.
type Tariff struct {
	AllowanceBytes   uint64 `json:"allowance_bytes,omitempty" maximum:"1000000000000000" doc:"What each subscriber gets for each month"`
	RenewsOn         uint8  `json:"renews_on,omitempty" maximum:"31" doc:"The day on which a month begins, or the last of a shorter month. Default: 1"`
	TimeZone         string `json:"time_zone,omitempty" maxLength:"64" doc:"Of that day, by its IANA name. Default: UTC"`
	SlowedBitsPerS   uint64 `json:"slowed_bits_per_s,omitempty" maximum:"1000000000000" doc:"Cap on the data of a postpaid subscriber with no allowance or bundle left; 0 is none"`
	SlowPrepaid      bool   `json:"slow_prepaid,omitempty" doc:"A prepaid subscriber whose balance is gone goes on at that rate, and does not stop"`
	NotifyAt         []int  `json:"notify_at_percent,omitempty" doc:"Up to four shares of the allowance, from 1 to 100, whose use makes a notice"`
	NotifyBelowBytes uint64 `json:"notify_below_bytes,omitempty" maximum:"1000000000000000" doc:"A prepaid balance that falls below this makes a notice"`
}

// Terms is all of a plan but its name.
type Terms struct {
	Service
	Tariff
}

// Plan converts it for a shard.
func (t Terms) Plan(name string) admin.Plan {
	return admin.Plan{Name: name, Service: session.Service(t.Service), Tariff: session.Tariff{
		AllowanceBytes: t.AllowanceBytes, RenewsOn: t.RenewsOn, Zone: t.TimeZone, SlowedBitsPerS: t.SlowedBitsPerS, SlowsPrepaid: t.SlowPrepaid,
		NotifyAt: thresholds(t.NotifyAt), NotifyBelowBytes: t.NotifyBelowBytes,
	}}
}

func tariffOf(t session.Tariff) Tariff {
	view := Tariff{AllowanceBytes: t.AllowanceBytes, RenewsOn: t.RenewsOn, TimeZone: t.Zone, SlowedBitsPerS: t.SlowedBitsPerS, NotifyBelowBytes: t.NotifyBelowBytes}
	view.SlowPrepaid = t.SlowsPrepaid
	for _, percent := range t.NotifyAt {
		if percent != 0 {
			view.NotifyAt = append(view.NotifyAt, int(percent))
		}
	}
	return view
}

// thresholds converts what CheckThresholds has accepted.
func thresholds(percents []int) (sorted [session.MaxThresholds]uint8) {
	for i, percent := range slices.Compact(slices.Sorted(slices.Values(percents[:min(len(percents), len(sorted))]))) {
		sorted[i] = uint8(percent)
	}
	return sorted
}

// CheckThresholds says what is wrong with a Tariff's NotifyAt, if anything.
func CheckThresholds(percents []int) error {
	if len(percents) > session.MaxThresholds || slices.ContainsFunc(percents, func(percent int) bool { return percent < 1 || percent > 100 }) {
		return fmt.Errorf("a plan may notify at up to %d percentages, each from 1 to 100", session.MaxThresholds)
	}
	return nil
}

// TariffEdit changes what is given of a Tariff.
type TariffEdit struct {
	AllowanceBytes   *uint64 `json:"allowance_bytes,omitempty" maximum:"1000000000000000"`
	RenewsOn         *uint8  `json:"renews_on,omitempty" minimum:"1" maximum:"31"`
	TimeZone         *string `json:"time_zone,omitempty" maxLength:"64"`
	SlowedBitsPerS   *uint64 `json:"slowed_bits_per_s,omitempty" maximum:"1000000000000"`
	SlowPrepaid      *bool   `json:"slow_prepaid,omitempty"`
	NotifyAt         []int   `json:"notify_at_percent,omitzero" required:"false"`
	NotifyBelowBytes *uint64 `json:"notify_below_bytes,omitempty" maximum:"1000000000000000"`
}

func (e TariffEdit) tariff() session.Tariff {
	return session.Tariff{
		AllowanceBytes: value(e.AllowanceBytes), RenewsOn: value(e.RenewsOn), Zone: value(e.TimeZone), SlowedBitsPerS: value(e.SlowedBitsPerS),
		NotifyAt: thresholds(e.NotifyAt), NotifyBelowBytes: value(e.NotifyBelowBytes), SlowsPrepaid: value(e.SlowPrepaid),
	}
}

func (e TariffEdit) sets() admin.TariffParts {
	return when(e.AllowanceBytes != nil, admin.SetsAllowance) | when(e.RenewsOn != nil, admin.SetsDay) |
		when(e.TimeZone != nil, admin.SetsZone) | when(e.SlowedBitsPerS != nil, admin.SetsSlowed) | when(e.SlowPrepaid != nil, admin.SetsSlowsPrepaid) |
		when(e.NotifyAt != nil, admin.SetsNotifyAt) | when(e.NotifyBelowBytes != nil, admin.SetsNotifyBelow)
}

// CheckVoiceRate says what is wrong with a cap on voice, if anything.
func CheckVoiceRate(kbitPerS uint8) error {
	if kbitPerS != 0 && kbitPerS < session.LeastVoiceKbitPerS {
		return ErrVoiceRate
	}
	return nil
}

// ErrVoiceRate refuses a cap on voice.
var ErrVoiceRate = fmt.Errorf("a cap on voice must be a whole number of kbit/s from %d to 255, or 0 for the usual 256", session.LeastVoiceKbitPerS)

// CheckZone fails unless a name means one time zone on every machine.
func CheckZone(name string) error {
	if _, err := time.LoadLocation(name); err != nil || name == "Local" || name == "localtime" {
		return fmt.Errorf("%.70q is not a time zone, such as Europe/London", name)
	}
	return nil
}

// Allowances is what a subscriber has left of the bytes that expire. A prepaid balance includes them.
type Allowances struct {
	Month          string   `json:"month,omitempty" doc:"In which its plan's present allowance began, as 2027-01"`
	AllowanceBytes uint64   `json:"allowance_bytes,omitempty" doc:"What is left of that"`
	Bundles        []Bundle `json:"bundles,omitempty"`
	Slowed         bool     `json:"slowed,omitempty" doc:"It has none of either left, nor any balance, and its plan slows it"`
}

// Bundle is the bytes that are left of a bundle, and when they expire.
type Bundle struct {
	Bytes   uint64    `json:"bytes"`
	Expires time.Time `json:"expires"`
}

// AllowancesOf converts a shard's.
func AllowancesOf(info *admin.SubscriberInfo) Allowances {
	view := Allowances{AllowanceBytes: info.Allowances.MonthBytes, Slowed: info.PastAllowance}
	if info.Allowances.Month != 0 {
		view.Month = info.Allowances.Month.String()
	}
	for _, b := range info.Allowances.Bundles {
		view.Bundles = append(view.Bundles, Bundle{b.Bytes, time.Unix(b.ExpiresUnix, 0).UTC()})
	}
	return view
}
