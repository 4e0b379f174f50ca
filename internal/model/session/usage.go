package session

import (
	"strings"

	"baton/internal/base/wire"
)

// RecordID names a record that the access side submits: the epoch of the
// phone's first attach since it was switched on, then a count. It is unique
// for the subscriber, and the same on every retry to any core.
type RecordID uint64

// UsageKind says where a usage record comes from.
type UsageKind uint8

// The kinds of usage.
const (
	UsageMetered     UsageKind = iota + 1 // bytes that a core carried; from level 6, Units is the seconds after SavedUnixMs within which it did
	UsageCall                             // Units is seconds. It is submitted, or else has no ID and is a part of calls on an IMS session.
	UsageEvent                            // submitted; Units is a count
	UsageText                             // a text that the subscriber sent; Units is its SMS
	UsageTextIn                           // likewise, one that an application sent to it
	UsageTextRelayed                      // likewise, one between applications. Its IMSI is the sender's ApplicationPayer.
	UsageIMS                              // is UsageMetered for the bytes of an IMS session
)

var (
	hideDigits = strings.NewReplacer("0", "A", "1", "B", "2", "C", "3", "D", "4", "E", "5", "F", "6", "G", "7", "H", "8", "I", "9", "J")
	showDigits = strings.NewReplacer("A", "0", "B", "1", "C", "2", "D", "3", "E", "4", "F", "5", "G", "6", "H", "7", "I", "8", "J", "9")
)

// ApplicationPayer puts an application's name in the place of a record's IMSI. Its digits become capitals, which no name has, so it is no subscriber's.
func ApplicationPayer(name string) (payer IMSI) {
	copy(payer[:], hideDigits.Replace(name))
	return payer
}

// Metered reports whether a record of that kind has bytes.
func (k UsageKind) Metered() bool { return k == UsageMetered || k == UsageIMS }

// Payer names who is charged for a record.
func (u *Usage) Payer() string {
	if u.Kind == UsageTextRelayed {
		return "app-" + showDigits.Replace(u.IMSI.String())
	}
	return "imsi-" + u.IMSI.String()
}

// UsageEmergency is a use of the emergency service, from level 4; Units is the Cell. A replica submits it, and its
// ID is that replica's own. The home puts it in its register of addresses and not in its ledger, since it names a place.
const UsageEmergency UsageKind = 112

// Usage is one usage record.
type Usage struct {
	IMSI          IMSI
	Session       ID
	Epoch         Epoch
	Address       Address
	Kind          UsageKind
	ID            RecordID // zero unless it was submitted: only its place in the ledger then names it
	Units         uint32
	UplinkBytes   uint64
	DownlinkBytes uint64
	CreditVersion Version
	SavedUnixMs   int64 // the serving core's wall clock; for people, never for decisions
}

// Code implements wire.Coder.
func (u *Usage) Code(c *wire.Codec) {
	c.Fixed(u.IMSI[:])
	wire.Int(c, &u.Session)
	wire.Int(c, &u.Epoch)
	wire.Int(c, &u.Address)
	wire.Int(c, &u.Kind)
	wire.Int(c, &u.ID)
	wire.Int(c, &u.Units)
	wire.Int(c, &u.UplinkBytes)
	wire.Int(c, &u.DownlinkBytes)
	wire.Int(c, &u.CreditVersion)
	wire.Int(c, &u.SavedUnixMs)
}
