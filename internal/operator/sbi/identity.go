package sbi

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// suciPattern is an IMSI-based SUCI of TS 29.503 Annex C: MCC, MNC, routing
// indicator, protection scheme, key identifier and scheme output.
var suciPattern = regexp.MustCompile(`^suci-0-(\d{3})-(\d{2,3})-(\d{1,4})-([0-9a-fA-F])-\d{1,3}-([0-9a-fA-F]+)$`)

func supi(imsi session.IMSI) string { return "imsi-" + imsi.String() }

func parseSUPI(text string) (session.IMSI, *problem) {
	digits, ok := strings.CutPrefix(text, "imsi-")
	imsi, err := session.ParseIMSI(digits)
	if !ok || err != nil {
		return session.IMSI{}, incorrect("the subscriber must be a SUPI such as imsi-001010000000001, or the SUCI of one")
	}
	return imsi, nil
}

// identify reads a SUPI or a SUCI. The routing indicator is zero for a SUPI.
func identify(text string, homeKey [32]byte) (imsi session.IMSI, routing session.CoreID, p *problem) {
	if text == "" {
		return imsi, 0, missing("supiOrSuci")
	}
	parts := suciPattern.FindStringSubmatch(text)
	if parts == nil {
		imsi, p = parseSUPI(text)
		return imsi, 0, p
	}
	mcc, mnc, scheme, output := parts[1], parts[2], parts[4], parts[5]
	indicator, _ := strconv.Atoi(parts[3]) // four digits at most, by the pattern
	concealed, err := hex.DecodeString(output)
	if err != nil { // only the null scheme may have an odd number of digits
		concealed = nil
	}
	switch scheme {
	case "0":
		imsi, err = session.ParseIMSI(mcc + mnc + output)
	case "1":
		imsi, err = aka.Reveal(mcc, mnc, concealed, homeKey)
	case "2":
		imsi, err = aka.RevealB(mcc, mnc, concealed, aka.ProfileBKey(homeKey))
	default:
		return imsi, 0, refuse(http.StatusNotImplemented, "UNSUPPORTED_PROTECTION_SCHEME", "this home reads profiles A and B, and the null scheme")
	}
	if err != nil {
		return imsi, 0, refuse(http.StatusForbidden, "INVALID_SCHEME_OUTPUT", session.CauseBadSUCI.String())
	}
	return imsi, session.CoreID(indicator), nil
}

// unhex fills into from a field of exactly that many bytes in hex.
func unhex(field, text string, into []byte) *problem {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(into) {
		return incorrect(fmt.Sprintf("%s must be %d hex digits", field, 2*len(into)))
	}
	copy(into, decoded)
	return nil
}
