package federation

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"baton/internal/model/session"
)

// Every session has a subscriber. A UE that cannot prove one is lent a stand-in for an emergency: a barred subscriber whose IMSI begins with Access.UnauthenticatedIMSIs.

const imsiDigits = len(session.IMSI{})

var standInPattern = regexp.MustCompile(`^\d{10,14}$`)

func (f *File) validateStandIns() error {
	switch prefix := f.Access.UnauthenticatedIMSIs; {
	case prefix == "":
	case !standInPattern.MatchString(prefix) || !strings.HasPrefix(prefix, f.MCC+f.MNC):
		return fmt.Errorf("unauthenticated_imsis %.20q must be the first 10 to 14 digits of an IMSI, and begin with %s%s", prefix, f.MCC, f.MNC)
	case !f.HasEmergency():
		return errors.New("unauthenticated_imsis needs emergency destinations")
	}
	return nil
}

// StandIns returns how many there are.
func (a *Access) StandIns() int {
	if a.UnauthenticatedIMSIs == "" {
		return 0
	}
	return int(math.Pow10(imsiDigits - len(a.UnauthenticatedIMSIs)))
}

// StandIn returns one of them, from zero.
func (a *Access) StandIn(n int) session.IMSI {
	return session.IMSI(fmt.Appendf(nil, "%s%0*d", a.UnauthenticatedIMSIs, imsiDigits-len(a.UnauthenticatedIMSIs), n))
}

// IsStandIn reports whether an IMSI is one of them.
func (a *Access) IsStandIn(imsi session.IMSI) bool {
	return a.UnauthenticatedIMSIs != "" && strings.HasPrefix(imsi.String(), a.UnauthenticatedIMSIs)
}
