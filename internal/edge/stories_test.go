package edge_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

// A story is played on a new rig. When it ends, every UE deregisters, and nothing of them may be left.
type story struct {
	name string
	play func(r *rig)
}

func play(t *testing.T, stories []story, access federation.Access, c *capture) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, access, c)
			s.play(r)
			r.requireNoLeak()
		})
	}
}

func TestGNBs(t *testing.T)          { play(t, gnbStories, federation.Access{}, nil) }
func TestRegistration(t *testing.T)  { play(t, registrationStories, federation.Access{}, nil) }
func TestSessions(t *testing.T)      { play(t, sessionStories, federation.Access{}, nil) }
func TestIdleUEs(t *testing.T)       { play(t, idleStories, federation.Access{}, nil) }
func TestIdleMoves(t *testing.T)     { play(t, idleMoveStories, federation.Access{}, nil) }
func TestEdgesThatFail(t *testing.T) { play(t, failureStories, federation.Access{}, nil) }
func TestHandovers(t *testing.T)     { play(t, handoverStories, federation.Access{}, nil) }

// capture is one of each shape of message that edges have sent, as text2pcap reads them. A nil capture keeps nothing.
type capture struct {
	sync.Mutex
	n2, n3 bytes.Buffer
	seen   map[string]bool
}

func (c *capture) ngap(b []byte) {
	if c != nil {
		c.add(&c.n2, string(b), b)
	}
}

func (c *capture) gtp(b []byte) {
	if c != nil {
		c.add(&c.n3, fmt.Sprintf("%x %x", b[:4], b[min(len(b), 8):min(len(b), 16)]), b)
	}
}

func (c *capture) add(to *bytes.Buffer, shape string, b []byte) {
	c.Lock()
	defer c.Unlock()
	if !c.seen[shape] {
		c.seen[shape] = true
		fmt.Fprintf(to, "0000 % x\n", b)
	}
}

// dissect returns the names of all the fields and values that tshark finds in some messages, and fails for each that it objects to.
func dissect(t *testing.T, messages []byte, headers ...string) string {
	file := filepath.Join(t.TempDir(), "capture.pcap")
	wrap := exec.Command("text2pcap", append(headers, "-q", "-", file)...)
	wrap.Stdin = bytes.NewReader(messages)
	if out, err := wrap.CombinedOutput(); err != nil {
		t.Fatalf("text2pcap, of Debian's tshark: %v: %s", err, out)
	}
	read := exec.Command("tshark", "-n", "-r", file, "-T", "pdml", "-o", "nas-5gs.null_decipher:TRUE", "-o", "sctp.tsn_analysis:FALSE")
	read.Env = append(os.Environ(), "HOME="+t.TempDir())
	out, err := read.Output()
	if err != nil {
		t.Fatalf("tshark: %v", err)
	}
	var shown strings.Builder
	decoder := xml.NewDecoder(bytes.NewReader(out))
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		element, _ := token.(xml.StartElement)
		attributes := map[string]string{}
		for _, a := range element.Attr {
			attributes[a.Name.Local] = a.Value
		}
		if name := attributes["name"]; name == "_ws.malformed" || name == "_ws.expert" {
			text := shown.String()
			t.Errorf("tshark: %s, after\n%s", attributes["showname"], text[max(len(text)-600, 0):])
		}
		fmt.Fprintln(&shown, attributes["showname"], attributes["show"])
	}
	return shown.String()
}

func TestTsharkFindsNothingMalformed(t *testing.T) {
	c := &capture{seen: map[string]bool{}}
	t.Run("stories", func(t *testing.T) {
		play(t, slices.Concat(gnbStories, registrationStories, sessionStories, idleStories, handoverStories, failureStories, overloadStories, smsStories, ueStories, conformanceStories, requestStories), federation.Access{NullCiphering: true, SD: "00a1b2"}, c)
	})
	shown := dissect(t, c.n2.Bytes(), "-S", "38412,38412,60") + dissect(t, c.n3.Bytes(), "-u", "2152,2152")
	for _, want := range []string{
		"NGSetupResponse", "NGSetupFailure", "RANConfigurationUpdateAcknowledge", "RANConfigurationUpdateFailure", "NGResetAcknowledge", "ErrorIndication",
		"InitialContextSetupRequest", "PDUSessionResourceSetupRequest", "PDUSessionResourceModifyRequest", "PDUSessionResourceReleaseCommand",
		"UEContextReleaseCommand", "Paging", "HandoverRequest", "HandoverCommandTransfer", "HandoverPreparationFailure", "HandoverCancelAcknowledge",
		"DownlinkRANStatusTransfer", "OverloadStart", "OverloadStop", "PathSwitchRequestAcknowledge", "PathSwitchRequestFailure",
		"Identity request", "Authentication request", "Authentication reject", "Security mode command", "Registration accept", "Registration reject",
		"Service accept", "Service reject", "Configuration update command", "Deregistration accept (UE originating)", "Deregistration request (UE terminated)",
		"5GMM status", "PDU session establishment accept", "PDU session establishment reject", "PDU session modification command", "PDU session release command",
		"SMS over NAS: Allowed", "CP-ACK", "RP-DATA (Network to MS)", "RP-ACK (Network to MS)", "RP-ERROR (Network to MS)", "SMS-DELIVER", "SMS-STATUS REPORT",
		"Gale warning {€}", "шторм", "Concatenated short messages", "Short message received by the SME", "Not obtainable",
		"Echo request", "Echo response", "Error indication", "End Marker", "QoS Flow Identifier (QFI): 2", "5QI: 1", "IPv4 link MTU size: ", dns.Prev().String(), dns.String(), "DNN: internet",
		"Configuration Nak", "Secondary DNS Address: " + dns.String(), "Configuration Reject", "Always-on PDU session: not allowed", "Not supported SSC mode", "Payload was not forwarded",
	} {
		if !strings.Contains(strings.ToLower(shown), strings.ToLower(want)) {
			t.Errorf("tshark saw no %q", want)
		}
	}
}

// Bug 895. NGAP and NAS order the digits of such an MNC differently.
func TestTsharkReadsAnMNCOfThreeDigitsInEveryMessage(t *testing.T) {
	c, file := &capture{seen: map[string]bool{}}, rigFile(1, federation.Access{NullCiphering: true}, federationtest.Other.Core())
	file.MCC, file.MNC = "310", "412"
	r := newRigOf(t, file, c)
	p := r.served(r.a1)
	r.handOver(p, r.b1)
	r.sleep(p)
	r.sendDown(p, p.Address, false)
	r.Await(second, "the UE is paged", func() bool { return len(p.down.heard) == 1 })

	// A line of tshark's ends in the field's value.
	codes := regexp.MustCompile(`(?m)^Mobile (Country|Network) Code.* (\d+)$`).FindAllStringSubmatch(dissect(t, c.n2.Bytes(), "-S", "38412,38412,60"), -1)
	r.require(len(codes) >= 2*7, "tshark saw only %d codes", len(codes))
	for _, code := range codes {
		r.require(code[2] == map[string]string{"Country": file.MCC, "Network": file.MNC}[code[1]], "tshark read %q", code[0])
	}
}
