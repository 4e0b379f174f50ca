package check

import (
	"baton/internal/verify/lab/explain"
	"baton/internal/verify/lab/history"
)

// ReportFile is the report's name in a run's output directory.
const ReportFile = "report.json"

// Report is the verdict on a run. doc.go defines every field.
type Report struct {
	Format   int     `json:"format" expect:"-"`
	Scenario string  `json:"scenario"`
	Seed     uint64  `json:"seed" expect:"-"`
	Transfer string  `json:"transfer"`
	Phones   uint64  `json:"phones"`
	RunForS  float64 `json:"run_for_s"`

	// Passed says that something was judged, and that every promise and every bound held.
	Passed   bool     `json:"passed"`
	Failures []string `json:"failures"` // why not, for people
	Verdict  Verdict  `json:"verdict"`

	Promises Promises `json:"promises"`
	Figures
	Silences       explain.Report     `json:"silences"`
	NR             NR                 `json:"nr"`
	Sessions       Sessions           `json:"sessions"`
	Addresses      Addresses          `json:"addresses"`
	Prepaid        Prepaid            `json:"prepaid"`
	Attach         Attach             `json:"attach"`
	AttachMs       Distribution       `json:"attach_ms"`
	ReshapeS       Distribution       `json:"reshape_s"`
	RevocationMs   Distribution       `json:"revocation_ms"`
	Usage          Usage              `json:"usage"`
	Data           Data               `json:"data"`
	DataDelayMs    Distribution       `json:"data_delay_ms"`
	Texts          history.TextCounts `json:"texts"`
	TextSavingMs   Distribution       `json:"text_saving_ms"`
	TextDeliveryMs Distribution       `json:"text_delivery_ms"`
	GeneratorLagMs Distribution       `json:"generator_lag_ms"`
	Lab            Lab                `json:"lab"`
	Machines       Machines           `json:"machines"`
	Anchors        Anchors            `json:"anchors"`
	Cost           Cost               `json:"cost"`

	Groups       map[string]Figures `json:"groups"`
	Refusals     map[string]uint64  `json:"refusals" expect:"-"` // that phones were given, by cause
	Stranded     []Stranding        `json:"stranded,omitempty"`  // the first few
	Expect       []Expectation      `json:"expect"`
	GapHistogram []Bar              `json:"voice_gap_histogram"`
	Timeline     Timeline           `json:"timeline" expect:"-"`
}

// Promises holds the verdict on each promise.
type Promises struct {
	SingleOwner        Promise `json:"single_owner"`
	StaleRejected      Promise `json:"stale_rejected"`
	IdentityAndAddress Promise `json:"identity_and_address"`
	AtomicHandover     Promise `json:"atomic_handover"`
	UsageExactlyOnce   Promise `json:"usage_exactly_once"`
	CutOff             Promise `json:"cut_off"`
	ProfileOrder       Promise `json:"profile_order"`
	Revocation         Promise `json:"revocation"`
	TextsOnceInOrder   Promise `json:"texts_once_in_order"`
}

// Promise says how many cases were judged and how many failed. With none
// checked, the run says nothing about the promise.
type Promise struct {
	Checked    uint64   `json:"checked"`
	Violations uint64   `json:"violations"`
	Late       uint64   `json:"late"`               // those of them that are only a deadline missed
	Examples   []string `json:"examples,omitempty"` // the first few violations
}

// Named is a promise with its name in the report.
type Named struct {
	Name string
	*Promise
}

// All lists the promises in the report's order.
func (p *Promises) All() []Named {
	return []Named{
		{"single_owner", &p.SingleOwner}, {"stale_rejected", &p.StaleRejected},
		{"identity_and_address", &p.IdentityAndAddress}, {"atomic_handover", &p.AtomicHandover},
		{"usage_exactly_once", &p.UsageExactlyOnce}, {"cut_off", &p.CutOff},
		{"profile_order", &p.ProfileOrder}, {"revocation", &p.Revocation},
		{"texts_once_in_order", &p.TextsOnceInOrder},
	}
}

// Figures are the fields that the report gives for the whole run and for each group of phones.
type Figures struct {
	Handovers      Handovers    `json:"handovers"`
	VoiceGapMs     Distribution `json:"voice_gap_ms"`
	VoiceDelayMs   Distribution `json:"voice_delay_ms"`
	InterruptionMs Distribution `json:"interruption_ms"`
	StormS         Distribution `json:"storm_s"`
	Calls          Calls        `json:"calls"`
	Frames         Frames       `json:"frames"`
}

// Distribution sums up a set of values. With a Count of zero, the rest are zero.
type Distribution struct {
	Count uint64  `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Handovers counts the moves that live, entitled phones had to make.
type Handovers struct {
	Due       uint64 `json:"due"`
	Completed uint64 `json:"completed"`
	Resumed   uint64 `json:"resumed"`
	Stranded  uint64 `json:"stranded"`
}

// Stranding names a stranded phone, and says when it was last served.
type Stranding struct {
	IMSI   string  `json:"imsi"`
	SinceS float64 `json:"since_s"`
}

// Calls counts calls. A local call is two phones and one call.
type Calls struct {
	Count            uint64       `json:"count"`
	Dropped          uint64       `json:"dropped"`
	Clear            uint64       `json:"clear"` // not dropped, and under 1% of the frames lost each way
	LongestSilenceMs float64      `json:"longest_silence_ms"`
	SilenceMs        Distribution `json:"silence_ms"` // each call's longest
}

// Frames counts voice frames in both directions.
type Frames struct {
	Sent       uint64 `json:"sent"`
	Lost       uint64 `json:"lost"`
	Late       uint64 `json:"late"` // of Lost, those that did arrive in the end
	Duplicated uint64 `json:"duplicated"`
	Delayed    uint64 `json:"delayed"` // heard over history.DelayedBy later than their call's median
}

// Data counts the data packets of entitled phones, in both directions.
type Data struct {
	Sent       uint64 `json:"sent"`
	Lost       uint64 `json:"lost"`
	Duplicated uint64 `json:"duplicated"`
}

// Sessions says how well sessions lasted.
type Sessions struct {
	Reattached      uint64  `json:"reattached"`
	LongestOutageMs float64 `json:"longest_outage_ms"`
	StaleMessages   uint64  `json:"stale_messages"` // that phones rejected
}

// Addresses counts the addresses that two sessions held at once.
type Addresses struct {
	Duplicated uint64 `json:"duplicated"`
}

// Prepaid counts the bytes served beyond a balance.
type Prepaid struct {
	OverspentBytes uint64 `json:"overspent_bytes"`
}

// Attach counts full authentications.
type Attach struct {
	Count uint64  `json:"count"`
	PerS  float64 `json:"per_s"` // over the time in which an attach was under way
	// Unfinished counts the phones that were still trying at the end.
	Unfinished uint64 `json:"unfinished"`
	// Unanswered counts those of them that had been trying for over a second, and were not barred.
	Unanswered uint64 `json:"unanswered"`
}

// Usage compares the phones' counts with the billing export.
type Usage struct {
	Submitted    uint64 `json:"submitted"`
	Acknowledged uint64 `json:"acknowledged"`
	Billed       uint64 `json:"billed"`
	Lost         uint64 `json:"lost"`
	Duplicated   uint64 `json:"duplicated"`

	SentBytes        uint64 `json:"sent_bytes"`
	DeliveredBytes   uint64 `json:"delivered_bytes"`
	MeteredBytes     uint64 `json:"metered_bytes"`
	UnmeteredBytes   uint64 `json:"unmetered_bytes"`   // delivered but not billed, summed over phones and directions
	UndeliveredBytes uint64 `json:"undelivered_bytes"` // billed but not delivered, likewise
	OverbilledBytes  uint64 `json:"overbilled_bytes"`  // billed but never sent, likewise
}

// Cost is what the nodes used.
type Cost struct {
	history.Cost
	FramesPerDatagram float64 `json:"frames_per_datagram"`
}

// Expectation is one bound of the scenario, and how it fared.
type Expectation struct {
	Field string `json:"field"`
	history.Bound
	Value float64 `json:"value"`
	Held  bool    `json:"held"`
}

// Bar is one bar of a histogram: the values above the last bar's bound and up to its own.
type Bar struct {
	UpToMs float64 `json:"up_to_ms"`
	Count  uint64  `json:"count"`
}

// Timeline is the run against the scenario's clock.
type Timeline struct {
	StepS   float64  `json:"step_s"`
	Steps   []Step   `json:"steps"` // Steps[i] begins at i*StepS; they go on past run_for, until the phones finished
	Marks   []Mark   `json:"marks"`
	Samples []Sample `json:"samples"`
}

// Step is what began in one stretch of the timeline.
type Step struct {
	Handovers      uint64  `json:"handovers"`
	Resumed        uint64  `json:"resumed"` // of Handovers, those that the home granted afresh
	WorstGapMs     float64 `json:"worst_gap_ms"`
	WorstSilenceMs float64 `json:"worst_silence_ms"` // of any call; zero unless a frame was over 20 ms late or near a handover
	WorstOutageMs  float64 `json:"worst_outage_ms"`  // of any phone, in a handover or not
}

// SkyCut is the kind of a Mark for a cut that the orbit calls for.
const SkyCut = "sky cut"

// Mark is a fault, a move or an operator's action.
type Mark struct {
	Kind   string  `json:"kind"` // the scenario's name for the action, or SkyCut
	Text   string  `json:"text"`
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"`
}

// Sample is the memory and disk of one host's nodes at one moment.
type Sample struct {
	AtS       float64 `json:"at_s"`
	Host      int     `json:"host"`
	RSSBytes  uint64  `json:"rss_bytes"`
	DiskBytes uint64  `json:"disk_bytes"`
}
