package simfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// Opening is what a subscriber brings from another core. The SQN raises the home's.
type Opening struct {
	SQN, BalanceBytes uint64
	Prepaid, Barred   bool
	Given             admin.Terms // which of the bar and the balance have a cell
}

var barredWords = map[string]bool{
	"": false, "false": false, "no": false, "0": false, "active": false,
	"true": true, "yes": true, "1": true, "inactive": true,
}

// zeroFraction is how a spreadsheet may end a whole number. Three zeros could be thousands.
var zeroFraction = regexp.MustCompile(`[.,](00?|0{4,})$`)

// sqnHexDigits is how SIM vendors and srsRAN write an SQN.
const sqnHexDigits = 12

func parseOpening(sqn string, sqnBase int, barred, balance string) (o Opening, err error) {
	var known bool
	o.Barred, known = barredWords[strings.ToLower(barred)]
	if !known {
		return o, fmt.Errorf("barred is %s; it must be true or false", shown(barred))
	}
	if barred != "" {
		o.Given |= admin.GivesBar
	}
	if sqn != "" {
		digits, isHex := strings.CutPrefix(strings.ToLower(sqn), "0x")
		base := cmp.Or(sqnBase, 10)
		if isHex || sqnBase == 0 && len(digits) == sqnHexDigits {
			base = 16
		}
		o.SQN, err = strconv.ParseUint(digits, base, 64)
		if err != nil || o.SQN > aka.MaxSQN {
			return o, errors.New("the SQN must fit 48 bits: 12 hex digits, 0x and fewer, or a decimal number")
		}
		if o.SQN > model.MaxGivenSQN {
			return o, errors.New("the SQN is the last there is, so no challenge could follow it; leave the cell empty, and the SIM will tell its own")
		}
	}
	if balance != "" {
		o.Prepaid, o.Given = true, o.Given|admin.GivesPayment|admin.GivesBalance
		o.BalanceBytes, err = strconv.ParseUint(zeroFraction.ReplaceAllString(balance, ""), 10, 64)
		if err != nil || o.BalanceBytes > model.MaxBytes {
			return o, fmt.Errorf("balance_bytes is %s; it must be digits only, up to 2^53", shown(balance))
		}
	}
	return o, nil
}
