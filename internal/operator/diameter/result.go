package diameter

import (
	"fmt"

	"github.com/fiorix/go-diameter/v4/diam/avp"
)

// Code is a Result-Code, or an Experimental-Result-Code if it has a vendor. It is made like a Key.
type Code uint64

// Experimental is added to a code of 3GPP's.
const Experimental = Code(TGPP)

// The codes of RFC 6733 7.1.
const (
	Success                Code = 2001
	CommandUnsupported     Code = 3001
	realmNotServed         Code = 3003
	TooBusy                Code = 3004
	applicationUnsupported Code = 3007
	invalidHeaderBits      Code = 3008
	unknownPeer            Code = 3010
	AuthenticationRejected Code = 4001
	avpUnsupported         Code = 5001
	UnknownSession         Code = 5002
	AuthorizationRejected  Code = 5003
	invalidAVPValue        Code = 5004
	MissingAVP             Code = 5005
	noCommonApplication    Code = 5010
	unsupportedVersion     Code = 5011
	UnableToComply         Code = 5012
	invalidAVPLength       Code = 5014
	invalidMessageLength   Code = 5015
)

// AVP returns the code as an answer has it.
func (c Code) AVP() AVP {
	if vendor := Key(c).vendor(); vendor != 0 {
		return Group(avp.ExperimentalResult, Number(avp.VendorID, vendor), Number(avp.ExperimentalResultCode, uint32(c)))
	}
	return Number(avp.ResultCode, uint32(c))
}

// isProtocolError reports whether its answer has the E bit, which lets the peer try another server.
func (c Code) isProtocolError() bool { return c/1000 == 3 }

// Failure is why a request is refused.
type Failure struct {
	Code   Code
	Text   string
	Failed *AVP // that is at fault, or nil
}

func (f *Failure) Error() string { return fmt.Sprintf("%s (%d)", f.Text, uint32(f.Code)) }

// Invalid refuses an AVP's value.
func Invalid(a AVP, text string) *Failure { return &Failure{invalidAVPValue, text, &a} }

func badLength(k Key) *Failure {
	return &Failure{invalidAVPLength, fmt.Sprintf("AVP %d has a wrong length", uint32(k)), &AVP{Key: k, Data: make([]byte, 4)}}
}

func (f *Failure) avps() AVPs {
	l := AVPs{f.Code.AVP(), Bytes(avp.ErrorMessage, f.Text).optional()}
	if f.Failed != nil {
		l = append(l, Group(avp.FailedAVP, *f.Failed))
	}
	return l
}
