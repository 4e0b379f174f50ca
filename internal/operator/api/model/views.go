package model

import (
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Service is what a plan allows.
type Service struct {
	Voice            bool   `json:"voice" doc:"Carry packets marked DSCP 46"`
	Data             bool   `json:"data" doc:"Carry all other packets"`
	FreeDestinations bool   `json:"free_destinations,omitempty" doc:"Traffic with the free destinations is not billed, and needs no credit"`
	ListedVoice      bool   `json:"listed_voice,omitempty" doc:"Only traffic with the voice destinations can be voice"`
	VoiceKbitPerS    uint8  `json:"voice_kbit_per_s,omitempty" maximum:"255" doc:"Cap on voice in each direction, from 16; 0 is 256"`
	RateBitsPerS     uint64 `json:"rate_bits_per_s" required:"false" maximum:"1000000000000" doc:"Cap on data in each direction; 0 is none"`
	UnansweredBytes  uint64 `json:"unanswered_bytes,omitempty" doc:"What a phone takes, and pays for, from all the phones and hosts that it has not answered; 0 is 1,000,000"`
}

// Plan is a named service.
type Plan struct {
	Name string `json:"name"`
	Terms
}

// PlanOf converts a shard's plan.
func PlanOf(p admin.Plan) Plan {
	return Plan{Name: p.Name, Terms: Terms{Service(p.Service), tariffOf(p.Tariff)}}
}

// ServiceEdit changes what is given of a plan. A new plan starts by allowing everything.
type ServiceEdit struct {
	Voice            *bool   `json:"voice,omitempty"`
	Data             *bool   `json:"data,omitempty"`
	RateBitsPerS     *uint64 `json:"rate_bits_per_s,omitempty" maximum:"1000000000000"`
	UnansweredBytes  *uint64 `json:"unanswered_bytes,omitempty"`
	FreeDestinations *bool   `json:"free_destinations,omitempty"`
	ListedVoice      *bool   `json:"listed_voice,omitempty"`
	VoiceKbitPerS    *uint8  `json:"voice_kbit_per_s,omitempty" maximum:"255"`
	TariffEdit
}

// Definition returns the request that makes the edit.
func (e ServiceEdit) Definition(name string) admin.DefinePlan {
	voice := value(e.Voice) || e.Voice == nil && e.VoiceKbitPerS != nil // a Service without it has no cap
	return admin.DefinePlan{
		Plan: admin.Plan{Name: name, Service: session.Service{
			FreeDestinations: value(e.FreeDestinations), ListedVoice: value(e.ListedVoice), VoiceKbitPerS: value(e.VoiceKbitPerS),
			Voice: voice, Data: value(e.Data), RateBitsPerS: value(e.RateBitsPerS), UnansweredBytes: value(e.UnansweredBytes),
		}, Tariff: e.tariff()},
		Sets: e.sets() | when(e.FreeDestinations != nil, admin.SetsFreeDestinations) |
			when(e.ListedVoice != nil, admin.SetsListedVoice) | when(e.VoiceKbitPerS != nil, admin.SetsVoiceRate),
		KeepVoice: e.Voice == nil, KeepData: e.Data == nil, KeepRate: e.RateBitsPerS == nil, KeepUnanswered: e.UnansweredBytes == nil,
	}
}

// value returns what JSON gave, or zero if it gave nothing.
func value[T any](given *T) (v T) {
	if given != nil {
		return *given
	}
	return v
}

// Plans lists the federation's plans.
type Plans struct {
	Plans []Plan `json:"plans"`
}

// SubscriberView is what the API tells of a subscriber. It holds no keys.
type SubscriberView struct {
	IMSI         string       `json:"imsi"`
	MSISDN       string       `json:"msisdn"`
	Plan         string       `json:"plan"`
	Partner      string       `json:"partner,omitempty" doc:"The carrier whose roamer this is"`
	Home         string       `json:"home"`
	Anchor       string       `json:"anchor"`
	Barred       bool         `json:"barred"`
	Prepaid      bool         `json:"prepaid"`
	BalanceBytes int64        `json:"balance_bytes" doc:"As of the usage that has reached the ledger; below zero after an overspend"`
	HeldBytes    uint64       `json:"held_bytes,omitempty" doc:"The part of the balance that cannot be used yet, because an earlier session or edge may have spent it, or it was sent to a receiver that is silent"`
	FixedAddress string       `json:"fixed_address,omitempty"`
	Version      uint32       `json:"version" doc:"The profile version"`
	Epoch        uint32       `json:"epoch" doc:"The highest epoch issued"`
	SQN          uint64       `json:"sqn"`
	Session      *SessionView `json:"session,omitempty"`
	Allowances
}

// SubscriberList is a page of a search.
type SubscriberList struct {
	Subscribers []SubscriberView `json:"subscribers"`
	Next        string           `json:"next" doc:"The cursor of the next page; empty at the end"`
	Unreachable []string         `json:"unreachable,omitempty" doc:"Home shards that did not answer, whose subscribers a search has left out"`
}

// SessionView is a session as its home sees it.
type SessionView struct {
	ID          string     `json:"id"`
	Address     string     `json:"address"`
	Anchor      string     `json:"anchor" doc:"The shard that anchors the address"`
	Owner       string     `json:"owner" doc:"The serving shard; empty while parked"`
	Epoch       uint32     `json:"epoch"`
	Target      string     `json:"target,omitempty" doc:"The shard that holds the open grant"`
	TargetEpoch uint32     `json:"target_epoch,omitempty"`
	Parked      bool       `json:"parked"`
	Recalled    bool       `json:"recalled"`
	Recent      []Transfer `json:"recent" doc:"The last few changes of owner, oldest first"`
	Holdings    []Holding  `json:"holdings,omitempty" doc:"What the owner and the target themselves say"`
}

// Transfer is one change of owner.
type Transfer struct {
	To    string    `json:"to" doc:"Empty when parked"`
	How   string    `json:"how" enum:"attach,handover,resume,parking"`
	Epoch uint32    `json:"epoch"`
	At    time.Time `json:"at"`
}

// Holding is a serving shard's word on a session.
type Holding struct {
	Shard       string  `json:"shard"`
	State       string  `json:"state,omitempty"`
	Epoch       uint32  `json:"epoch,omitempty"`
	Version     uint32  `json:"version,omitempty"`
	Cell        *uint32 `json:"cell,omitempty"`
	LastRefusal string  `json:"last_refusal,omitempty" doc:"Why it last refused a handover"`
	Error       string  `json:"error,omitempty" doc:"Set if the shard did not answer"`
}

// Move is one line of a core's coverage plan.
type Move struct {
	Cells  []session.Cell `json:"cells" minItems:"1"`
	To     string         `json:"to" doc:"The core that also covers the cells from opens on"`
	Opens  time.Time      `json:"opens"`
	Closes time.Time      `json:"closes" doc:"When this core stops covering them"`
}

// Moves adds to a core's coverage plan.
type Moves struct {
	Moves []Move `json:"moves" maxItems:"10000"`
}

// Drain turns a core's draining on or off.
type Drain struct {
	On   bool `json:"on"`
	Last bool `json:"last,omitempty" doc:"The core is about to be removed. Once empty, it refuses even a phone that has no other cover"`
}

// Status is every shard's own word on itself.
type Status struct {
	Shards   []ShardStatus   `json:"shards"`
	Sites    []SiteStatus    `json:"sites"`
	Gateways []GatewayStatus `json:"gateways"`
	Edges    []EdgeStatus    `json:"edges,omitempty"`
	Risks    []admin.Warning `json:"risks,omitempty" doc:"What the loss of one site would take with it"`
}

// ShardStatus is the status of a shard's leader, or why there is none.
type ShardStatus struct {
	Name   string            `json:"name"`
	Core   string            `json:"core"`
	Kind   string            `json:"kind"`
	Error  string            `json:"error,omitempty"`
	Leader *admin.NodeStatus `json:"leader,omitempty"`
}

// NodeFile is the federation file that a node goes by.
type NodeFile struct {
	YAML string `json:"yaml"`
}

// Credentials is the part of that file which an application's machine needs, to show its token to no revoked node.
type Credentials struct {
	Credentials []federation.Credential `json:"credentials"`
}

// ReplicasUp counts the replicas that a node hears, itself included.
func ReplicasUp(status *admin.NodeStatus) (n int) {
	for _, up := range status.ReplicasUp {
		if up {
			n++
		}
	}
	return n
}

// SignedFile is a federation file, or its tokens, that the federation's authority vouches for.
type SignedFile struct {
	YAML      string `json:"yaml"`
	Signature []byte `json:"signature"`
}
