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
	K            string `json:"k,omitempty" writeOnly:"true" doc:"32 hex digits. Leave out k, op and opc to keep an existing subscriber's keys"`
	OP           string `json:"op,omitempty" writeOnly:"true" doc:"32 hex digits; give op or opc, or both if they agree"`
	OPc          string `json:"opc,omitempty" writeOnly:"true" doc:"32 hex digits; give op or opc, or both if they agree"`
	MSISDN       string `json:"msisdn,omitempty" doc:"Up to 15 digits, with no plus sign"`
	Plan         string `json:"plan,omitempty" doc:"Default: the one it has, or else the plan named default"`
	Home         string `json:"home,omitempty" doc:"A ground core. Default: where it lives, or else by a hash of the IMSI"`
	Anchor       string `json:"anchor,omitempty" doc:"A ground core. Default: the home's choice"`
	Prepaid      bool   `json:"prepaid,omitempty" doc:"Applies to a new subscriber only"`
	BalanceBytes uint64 `json:"balance_bytes,omitempty" doc:"Applies to a new subscriber only, and makes it prepaid"`
	Barred       bool   `json:"barred,omitempty" doc:"Applies to a new subscriber only"`
	SQN          uint64 `json:"sqn,omitempty" doc:"Raises the sequence number; never lowers it"`
}

// NamedSIM is a SIM with its IMSI.
type NamedSIM struct {
	IMSI string `json:"imsi"`
	SIM
}

// Parse converts and checks the subscriber.
func (j NamedSIM) Parse(t *federation.Topology) (s Subscriber, err error) {
	s.Plan, s.Prepaid, s.BalanceBytes, s.Barred, s.SQN = j.Plan, j.Prepaid || j.BalanceBytes > 0, j.BalanceBytes, j.Barred, j.SQN
	var errs [5]error
	s.IMSI, errs[0] = session.ParseIMSI(j.IMSI)
	s.MSISDN, errs[1] = session.ParseMSISDN(j.MSISDN)
	s.Home, errs[2] = GroundNamed(t, "home", j.Home)
	s.Anchor, errs[3] = GroundNamed(t, "anchor", j.Anchor)
	if s.KeepKeys = j.K+j.OP+j.OPc == ""; !s.KeepKeys {
		s.K, s.OPc, errs[4] = ParseKeys(j.K, j.OP, j.OPc)
	}
	if err := cmp.Or(errs[:]...); err != nil {
		return s, err
	}
	return s, s.Check(t)
}

var actionNames = []string{
	admin.Bar: "bar", admin.Unbar: "unbar", admin.SetPlan: "set_plan", admin.SetBalance: "set_balance", admin.TopUp: "top_up",
	admin.SetPostpaid: "set_postpaid", admin.FixAddress: "fix_address", admin.UnfixAddress: "unfix_address", admin.Delete: "delete",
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
	IMSI    string    `json:"imsi"`
	Action  string    `json:"action" enum:"bar,unbar,set_plan,set_balance,top_up,set_postpaid,fix_address,unfix_address,delete"`
	Plan    string    `json:"plan,omitempty" doc:"For set_plan"`
	Bytes   *uint64   `json:"bytes,omitempty" doc:"For set_balance and top_up"`
	Key     string    `json:"key,omitempty" doc:"For top_up: the same on every retry"`
	PaidAt  time.Time `json:"paid_at,omitzero" required:"false" doc:"For top_up: when the payment was made. Needed only after restoring a backup of format 1"`
	Address string    `json:"address,omitempty" doc:"For fix_address. Default: any free one"`
}

// Parse converts and checks the change.
func (j Edit) Parse(t *federation.Topology) (c Change, err error) {
	c.Action, c.Plan, c.Key = admin.Action(max(slices.Index(actionNames, j.Action), 0)), j.Plan, j.Key
	if c.IMSI, err = session.ParseIMSI(j.IMSI); err != nil {
		return c, err
	}
	if j.Bytes != nil {
		c.Bytes = *j.Bytes
	} else if c.Action == admin.SetBalance || c.Action == admin.TopUp {
		return c, errors.New(j.Action + " needs bytes")
	}
	if !j.PaidAt.IsZero() {
		c.PaidAt = j.PaidAt.Unix()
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
	j := Edit{IMSI: c.IMSI.String(), Action: ActionName(c.Action), Plan: c.Plan, Key: c.Key}
	if c.Action == admin.SetBalance || c.Action == admin.TopUp {
		j.Bytes = &c.Bytes
	}
	if c.PaidAt != 0 {
		j.PaidAt = time.Unix(c.PaidAt, 0).UTC()
	}
	if c.Address != 0 {
		j.Address = c.Address.String()
	}
	return j
}
