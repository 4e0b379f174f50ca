package model

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// SIM is what JSON says of a subscriber to create or update, less the IMSI.
type SIM struct {
	K             string   `json:"k,omitempty" writeOnly:"true" doc:"32 hex digits. Leave out k, op and opc to keep an existing subscriber's keys"`
	OP            string   `json:"op,omitempty" writeOnly:"true" doc:"32 hex digits; give op or opc, or both if they agree"`
	OPc           string   `json:"opc,omitempty" writeOnly:"true" doc:"32 hex digits; give op or opc, or both if they agree"`
	ReplaceKeys   bool     `json:"replace_keys,omitempty" doc:"Allows keys other than those that the subscriber has, which ends the old SIM's session"`
	MSISDN        *string  `json:"msisdn,omitempty" doc:"Up to 15 digits. A + or 00 before them is dropped. The empty text takes the number away"`
	Plan          string   `json:"plan,omitempty" doc:"Default: the one it has, or else the plan named default"`
	Home          string   `json:"home,omitempty" doc:"A ground core. Default: where it lives, or else by a hash of the IMSI"`
	Anchor        string   `json:"anchor,omitempty" doc:"A ground core. Default: the home's choice"`
	Prepaid       *bool    `json:"prepaid,omitempty"`
	BalanceBytes  *uint64  `json:"balance_bytes,omitempty" doc:"Makes the subscriber prepaid, even if it is 0. One that replaces another includes the allowance and the bundles, as in an answer"`
	Barred        *bool    `json:"barred,omitempty"`
	BarAndBalance Standing `json:"bar_and_balance,omitempty" enum:"refuse,keep,replace" doc:"What to do if the subscriber exists, and differs from barred, prepaid or balance_bytes. Default: refuse"`
	SQN           uint64   `json:"sqn,omitempty" doc:"Raises the sequence number; never lowers it"`
}

// Standing says what to do with a subscriber that exists, and has another bar or balance than a request gives.
// Its bar may be for a theft and its balance paid for, so neither is replaced unasked.
type Standing string

// The choices. The empty one refuses.
const (
	RefuseStanding  Standing = "refuse"
	KeepStanding    Standing = "keep"
	ReplaceStanding Standing = "replace"
)

// Terms returns the terms for a request that gives some of the bar, the way of paying and the balance.
func (s Standing) Terms(given admin.Terms) admin.Terms {
	return when(s != KeepStanding, given) | when(s == ReplaceStanding, admin.ReplaceStanding)
}

func when[T admin.Terms | admin.TariffParts](condition bool, terms T) T {
	if condition {
		return terms
	}
	return 0
}

// NamedSIM is a SIM with its IMSI.
type NamedSIM struct {
	IMSI string `json:"imsi"`
	SIM
}

// Parse converts and checks the subscriber.
func (j NamedSIM) Parse(t *federation.Topology) (s Subscriber, err error) {
	s.Plan, s.BalanceBytes, s.Barred, s.SQN = j.Plan, value(j.BalanceBytes), value(j.Barred), j.SQN
	s.Prepaid = value(cmp.Or(j.Prepaid, new(j.BalanceBytes != nil)))
	if !s.Prepaid && s.BalanceBytes > 0 {
		return s, errors.New("a subscriber that is not prepaid has no balance_bytes")
	}
	given := when(j.Barred != nil, admin.GivesBar) | when(j.Prepaid != nil, admin.GivesPayment) | when(j.BalanceBytes != nil, admin.GivesPayment|admin.GivesBalance|admin.WholeBalance)
	s.Terms = j.BarAndBalance.Terms(given) | when(j.ReplaceKeys, admin.ReplaceKeys) | when(j.MSISDN != nil && *j.MSISDN == "", admin.NoNumber)
	var errs [5]error
	s.IMSI, errs[0] = session.ParseIMSI(j.IMSI)
	s.MSISDN, errs[1] = ParseNumber(value(j.MSISDN))
	s.Home, errs[2] = RealmNamed(t, j.Home)
	s.Anchor, errs[3] = GroundNamed(t, "anchor", j.Anchor)
	s.KeepKeys = j.K+j.OP+j.OPc == ""
	if !s.KeepKeys {
		s.K, s.OPc, errs[4] = ParseKeys(j.K, j.OP, j.OPc)
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return s, WithoutKeys(err)
	}
	return s, s.Check(t)
}

var actionNames = []string{
	admin.Bar: "bar", admin.Unbar: "unbar", admin.SetPlan: "set_plan", admin.SetBalance: "set_balance", admin.TopUp: "top_up",
	admin.SetPostpaid: "set_postpaid", admin.FixAddress: "fix_address", admin.UnfixAddress: "unfix_address", admin.Delete: "delete",
	admin.AddBundle: "add_bundle",
}

// ActionName returns an action's name in JSON, which is empty if there is no such action.
func ActionName(a admin.Action) string {
	if int(a) >= len(actionNames) {
		return ""
	}
	return actionNames[a]
}

// Edit is what JSON says of a change.
type Edit struct {
	IMSI      string    `json:"imsi"`
	Action    string    `json:"action" enum:"bar,unbar,set_plan,set_balance,top_up,set_postpaid,fix_address,unfix_address,delete,add_bundle"`
	Plan      string    `json:"plan,omitempty" doc:"For set_plan"`
	Bytes     *uint64   `json:"bytes,omitempty" doc:"For set_balance, top_up and add_bundle"`
	Key       string    `json:"key,omitempty" doc:"For top_up and add_bundle: the same on every retry"`
	PaidAt    time.Time `json:"paid_at,omitzero" required:"false" doc:"For top_up: when the payment was made. Needed only after restoring a backup of format 1"`
	IfVersion uint32    `json:"if_version,omitempty" minimum:"1" doc:"For top_up and unbar: refuse it, unless it has been made or the profile has this version"`
	Address   string    `json:"address,omitempty" doc:"For fix_address. Default: any free one"`
	Expires   time.Time `json:"expires,omitzero" required:"false" doc:"For add_bundle"`
}

// Parse converts and checks the change.
func (j Edit) Parse(t *federation.Topology) (c Change, err error) {
	c.Action, c.Plan, c.Key = admin.Action(max(slices.Index(actionNames, j.Action), 0)), j.Plan, j.Key
	c.IMSI, err = session.ParseIMSI(j.IMSI)
	if err != nil {
		return c, err
	}
	if j.Bytes != nil {
		c.Bytes = *j.Bytes
	} else if c.Action == admin.SetBalance || c.Action == admin.TopUp {
		return c, errors.New(j.Action + " needs bytes")
	}
	c.IfVersion = session.Version(j.IfVersion)
	switch {
	case c.IfVersion == 0 || c.Action == admin.TopUp:
	case c.Action != admin.Unbar:
		return c, errors.New("only top_up and unbar take if_version")
	}
	if !j.PaidAt.IsZero() {
		c.PaidAt = j.PaidAt.Unix()
	}
	if !j.Expires.IsZero() {
		c.ExpiresUnix = j.Expires.Unix()
	}
	if j.Address != "" {
		addr, err := netip.ParseAddr(j.Address)
		if err != nil || !addr.Is4() || addr.IsUnspecified() {
			return c, fmt.Errorf("address %.70q is not an IPv4 address", j.Address)
		}
		c.Address = session.AddressOf(addr)
	}
	return c, c.Check(t)
}

// Edit is the inverse of Edit.Parse.
func (c *Change) Edit() Edit {
	j := Edit{IMSI: c.IMSI.String(), Action: ActionName(c.Action), Plan: c.Plan, Key: c.Key, IfVersion: uint32(c.IfVersion)}
	if c.Action == admin.SetBalance || c.Action == admin.TopUp {
		j.Bytes = &c.Bytes
	}
	if c.Action == admin.AddBundle {
		j.Bytes, j.Expires = &c.Bytes, time.Unix(c.ExpiresUnix, 0).UTC()
	}
	if c.PaidAt != 0 {
		j.PaidAt = time.Unix(c.PaidAt, 0).UTC()
	}
	if c.Address != 0 {
		j.Address = c.Address.String()
	}
	return j
}
