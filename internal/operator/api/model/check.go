package model

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// Limits on what a request may name.
const (
	MaxPlanName = 64                    // bytes
	MaxTopUpKey = 128                   // bytes
	MaxBytes    = admin.MaxBalanceBytes // of a balance or a top-up
)

// A name begins with a letter or digit, so that no spreadsheet takes it for a formula.
var planPattern = regexp.MustCompile(`^[\pL\pN]([\pL\pM\pN\pP\pS ]*[\pL\pM\pN\pP\pS])?$`)

// CheckPlanName says what is wrong with a plan's name, if anything.
func CheckPlanName(name string) error {
	if strings.ContainsRune(name, utf8.RuneError) {
		return fmt.Errorf("plan %.70q is not UTF-8 text; in a spreadsheet, save as \"CSV UTF-8\"", name)
	}
	if len(name) > MaxPlanName || !planPattern.MatchString(name) {
		return fmt.Errorf("plan %.70q must begin with a letter or digit, and be printable text of at most %d bytes", name, MaxPlanName)
	}
	return nil
}

// ParseNumber reads a telephone number, which may have + or 00 before its country code.
func ParseNumber(text string) (session.MSISDN, error) {
	if len(text) > 1 {
		text = strings.TrimPrefix(text, "+")
	}
	if len(text) > 2 && text[:2] == "00" && text[2] != '0' {
		text = text[2:]
	}
	return session.ParseMSISDN(text)
}

// KeyPattern matches text that may be a SIM key.
var KeyPattern = regexp.MustCompile(`[0-9A-Fa-f]{32}`)

// ParseKey reads 32 hex digits. Its error does not quote them.
func ParseKey(what, text string) (key [16]byte, err error) {
	if text == "" {
		return key, fmt.Errorf("%s is empty; it must be 32 hex digits", what)
	}
	if n := utf8.RuneCountInString(text); n != 2*len(key) {
		return key, fmt.Errorf("%s has %d characters; it must be 32 hex digits", what, n)
	}
	decoded, err := hex.DecodeString(text)
	if err != nil {
		return key, fmt.Errorf("%s has a character that is not a hex digit", what)
	}
	return [16]byte(decoded), nil
}

// ParseKeys reads K and either OP or OPc, or both if they agree, and returns K and OPc.
func ParseKeys(kText, opText, opcText string) (k, opc [16]byte, err error) {
	k, err = ParseKey("k", kText)
	switch {
	case err != nil:
		return k, opc, err
	case opText == "" && opcText == "":
		return k, opc, errors.New("neither op nor opc is given; give one")
	case opcText != "":
		opc, err = ParseKey("opc", opcText)
	}
	if err != nil || opText == "" {
		return k, opc, err
	}
	op, err := ParseKey("op", opText)
	derived := aka.DeriveOPc(k, op)
	if err == nil && opcText != "" && derived != opc {
		err = errors.New("both op and opc are given, and they disagree: one is wrong, they are swapped, or k is still encrypted")
	}
	return k, derived, err
}

// CheckNetwork refuses an IMSI that the federation's SIMs could not conceal in a SUCI.
func CheckNetwork(t *federation.Topology, imsi session.IMSI) error {
	if t.PartnerOf(imsi.String()) != nil { // a backup or an export has its roamers too
		return nil
	}
	network := len(t.MCC) + len(t.MNC)
	if string(imsi[:len(t.MCC)]) != t.MCC || string(imsi[len(t.MCC):network]) != t.MNC || imsi[network] == 0 {
		return fmt.Errorf("IMSI %v is not of this network: it must be MCC %s, MNC %s and then the subscriber's number, or its SIM could never attach", imsi, t.MCC, t.MNC)
	}
	return nil
}

// GroundNamed returns the ground core with that name, or zero for an empty name.
func GroundNamed(t *federation.Topology, what, name string) (session.CoreID, error) {
	if name == "" {
		return 0, nil
	}
	c := t.CoreNamed(name)
	if c == nil || c.Kind != federation.Ground {
		return 0, fmt.Errorf("%s %.70q is not a ground core, such as %s", what, name, t.Core(t.Grounds[0]).Name)
	}
	return c.ID, nil
}

// RealmNamed is GroundNamed for a subscriber's home.
func RealmNamed(t *federation.Topology, name string) (session.CoreID, error) {
	id, err := GroundNamed(t, "home", name)
	if id != 0 && !t.IsRealm(id) {
		return 0, fmt.Errorf("%s was added later, and can be an anchor but no home; choose one such as %s", name, t.Core(t.Realms[0]).Name)
	}
	return id, err
}

// Check says what is wrong with a subscriber, if anything. The plan's name
// is left to the home, which knows only plans with valid names.
func (s *Subscriber) Check(t *federation.Topology) error {
	switch {
	case !digitsOnly(s.IMSI) || !digitsOnly(s.MSISDN):
		return errors.New("an IMSI or MSISDN holds something other than digits")
	case s.Home != 0 && !t.IsRealm(s.Home), s.Anchor != 0 && !t.Is(s.Anchor, federation.Ground):
		return fmt.Errorf("the home and anchor of %v must be ground cores", s.IMSI)
	case len(s.Plan) > MaxPlanName:
		return CheckPlanName(s.Plan)
	case s.BalanceBytes > MaxBytes || s.SQN > MaxGivenSQN:
		return fmt.Errorf("the balance of %v is above 2^53, or its SQN not below 2^48 − 1", s.IMSI)
	}
	return CheckNetwork(t, s.IMSI)
}

// Check says what is wrong with a change, if anything.
func (c *Change) Check(t *federation.Topology) error {
	switch {
	case ActionName(c.Action) == "":
		return fmt.Errorf("action %d is unknown", c.Action)
	case c.Home != 0 && !t.IsRealm(c.Home):
		return fmt.Errorf("the home of %v must be a ground core", c.IMSI)
	case c.Bytes > MaxBytes:
		return fmt.Errorf("%d bytes are more than the most, 2^53", c.Bytes)
	case c.Action == admin.AddBundle && (c.Bytes == 0 || c.Key == "" || c.ExpiresUnix <= 0 || time.Unix(c.ExpiresUnix, 0).UTC().Year() > 9999):
		return errors.New("a bundle needs bytes, a key and expires")
	case c.Action != admin.AddBundle && c.ExpiresUnix != 0:
		return errors.New("only a bundle expires")
	case c.Action == admin.TopUp && c.Key == "", len(c.Key) > MaxTopUpKey:
		return fmt.Errorf("a top-up needs a key of 1 to %d bytes, the same on every retry", MaxTopUpKey)
	case strings.ContainsRune(c.Key, utf8.RuneError): // JSON reads every bad byte as that, so two keys would be one
		return errors.New("the top-up's key is not UTF-8 text")
	case c.Action == admin.TopUp && c.PaidAt < t.TopUpsKnownFrom.Unix():
		return fmt.Errorf("this top-up may be a repeat: the restored backup has balances from before %s, but not their top-ups' keys. "+
			"Give paid_at (--paid-at) for a later payment; look for an earlier one in the old audit logs", t.TopUpsKnownFrom.Format(time.RFC3339))
	case c.Action == admin.SetPlan && (c.Plan == "" || len(c.Plan) > MaxPlanName):
		return CheckPlanName(c.Plan)
	}
	return nil
}

func digitsOnly(d [15]byte) bool {
	for _, b := range bytes.TrimRight(d[:], "\x00") {
		if b < '0' || b > '9' {
			return false
		}
	}
	return true
}
