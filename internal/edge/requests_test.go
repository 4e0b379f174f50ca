package edge_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/model/federation"
)

// Bugs 1829 and 1832.
func TestWhatASessionRequestMayAskFor(t *testing.T) {
	play(t, requestStories, federation.Access{}, nil)
}

// askWith has a UE ask for its session again, with some optional elements, and returns the last answer.
func (r *rig) askWith(p *phone, slice *ie.SNSSAI, elements ...byte) (answer nas.Message, coded []byte) {
	p.OnSessionMessage = func(m nas.Message, b []byte) { answer, coded = m, slices.Clone(b) }
	request := sessionRequest(r)
	request.SNSSAI, request.PayloadCntr.Contents = slice, append(request.PayloadCntr.Contents, elements...)
	p.SendProtected(request)
	r.wait(100 * ms)
	return answer, coded
}

func isAccept(m nas.Message) bool { return m != nil && m.MsgType() == nas.MsgTypePDUSessEstAccept }

var requestStories = []story{
	{"DNS servers by IPCP, and a name server of NetBIOS", func(r *rig) {
		p := r.served(r.a1)
		options := []byte{0x80, 0, 0x0d, 0, 0x80, 0x21, 22, 1, 7, 0, 22, 129, 6, 0, 0, 0, 0, 130, 6, 0, 0, 0, 0, 131, 6, 0, 0, 0, 0}
		_, coded := r.askWith(p, nil, append([]byte{0x7b, 0, byte(len(options))}, options...)...)
		want := slices.Concat(
			[]byte{0x80, 0x21, 16, 3, 7, 0, 16, 129, 6}, dns.Prev().AsSlice(), []byte{131, 6}, dns.AsSlice(),
			[]byte{0x80, 0x21, 10, 4, 7, 0, 10, 130, 6, 0, 0, 0, 0})
		r.require(bytes.Contains(coded, want) && p.DNS == dns, "the accept is %x", coded)
		for n := range options { // cut short anywhere
			answer, _ := r.askWith(p, nil, append([]byte{0x7b, 0, byte(n)}, options[:n]...)...)
			r.require(isAccept(answer), "%d octets of options draw %T", n, answer)
		}
	}},
	{"a repeat that crosses the accept", func(r *rig) {
		p := r.served(r.a1)
		p.SendProtected(sessionRequest(r))
		r.askWith(p, nil)
		r.require(p.Sessions == 2 && r.a1.Heard["PDUSessionResourceSetupRequest"] == 2, "%d accepts, and the gNB has heard %v", p.Sessions, r.a1.Heard)
		r.ping(p)
	}},
	{"a session that is always on", func(r *rig) {
		p := r.served(r.a1)
		for element, wanted := range map[byte]bool{0xb1: true, 0xb0: false} {
			answer, _ := r.askWith(p, nil, element)
			r.require(isAccept(answer), "it draws %T", answer)
			told := answer.(*nas.PDUSessEstAccept).AlwaysonPDUSessInd
			r.require((told != nil && !told.APSI) == wanted, "%x draws %+v", element, told)
		}
	}},
	{"each SSC mode", func(r *rig) {
		p := r.served(r.a1)
		for mode := range byte(6) {
			answer, _ := r.askWith(p, nil, 0xa1+mode)
			reject, _ := answer.(*nas.PDUSessEstRej)
			refused := reject != nil && reject.Cause5GSM.Value == ie.Cause5GSM_NotSupportedSSCMode && *reject.AllowedSSCMode == ie.AllowedSSCMode{SSC1: 1}
			r.require(isAccept(answer) == (mode%3 == 0) && refused != isAccept(answer), "mode %d draws %+v", mode+1, answer)
		}
	}},
	{"the network's slice, and others", func(r *rig) {
		p, access := r.served(r.a1), r.file.AccessOrDefault()
		answer, _ := r.askWith(p, &ie.SNSSAI{SST: access.SST, SD: access.SD, MappedHPLMNSST: 2})
		r.require(isAccept(answer), "its own draws %T", answer)
		for _, other := range []ie.SNSSAI{{SST: access.SST + 1, SD: access.SD}, {SST: access.SST, SD: "000009"}} {
			p.MMCause = 0
			answer, _ = r.askWith(p, &other)
			_, returned := answer.(*nas.PDUSessEstReq)
			r.require(returned && p.MMCause == ie.Cause5GMM_PayloadWasNotForwarded, "%+v draws %T, with cause %d", other, answer, p.MMCause)
		}
		r.ping(p)
	}},
	{"a release that it does not confirm is repeated after 16 s", func(r *rig) {
		p := r.served(r.a1)
		p.ReleaseSession()
		p.IgnoresNAS = true
		r.wait(100 * ms)
		before, began := r.a1.Heard["DownlinkNASTransport"], r.Now()
		r.Await(17*second, "the command is repeated", func() bool { return r.a1.Heard["DownlinkNASTransport"] > before })
		r.require(r.Now().Sub(began).Round(time.Second) == 16*second, "it is repeated after %v", r.Now().Sub(began))
		p.IgnoresNAS = false
	}},
}
