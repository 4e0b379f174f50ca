package tunnel

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

// The keys have the bytes that SIPp could take for a keyword, an escape, or the end of a line or a string.
const (
	imsK, imsOP  = "465b5c78b1000a9faa5f0d2ee2385dbc", "cdc2005b123e20f62b6d0a6ac72cb318"
	calleeIMSI   = "001010000000002"
	calleeNumber = "447700900002"
)

// imsNetwork is a federation with two edges, and deploy/kamailio at its gateway's address.
type imsNetwork struct {
	*air
	keys    aka.Keys
	scripts string
}

func newIMSNetwork(t *testing.T) (_ *imsNetwork, capture *process) {
	n := newNetwork(t, "kamailio", "sipp", "sqlite3", "tshark")
	dir := filepath.Join(n.dir, "federation")
	must(t, os.RemoveAll(dir))
	n.operate("init", "--ground", "1", "--planes", "2", "--no-orbit", "--mirror", "--edge", "127.0.1.1,127.0.1.2", "--gnb", "127.0.1.11,127.0.1.12")
	topology, err := deploy.Load(dir)
	must(t, err)
	for _, id := range topology.Edges() {
		topology.EdgeOf(id).SCTPOverUDP = 9899
	}
	topology.Access.NullCiphering = true // for tshark
	local, realm, nodes := netip.MustParseAddr("127.0.0.1"), topology.IMSDomain(), []string{"127.0.0.2:3868", "127.0.0.3:3868"}
	topology.Access.IMS = federation.IMS{PCSCF: []netip.Addr{netip.MustParseAddr(farEnd)}, Diameter: federation.Diameter{
		Listen: []federation.DiameterListener{{Node: "ground-1.0.0", At: netip.MustParseAddrPort(nodes[0])}, {Node: "ground-1.0.1", At: netip.MustParseAddrPort(nodes[1])}},
		Peers: []federation.DiameterPeer{
			{Host: "pcscf." + realm, Role: federation.PCSCF, Address: local}, {Host: "icscf." + realm, Role: federation.ICSCF, Address: local},
			{Host: "scscf." + realm, Role: federation.SCSCF, Address: local, URI: "sip:" + farEnd + ":6060"},
		},
	}}
	must(t, topology.Save(filepath.Join(dir, federation.FileName)))
	n.write("sims.csv", fmt.Sprintf("imsi,k,op,msisdn\n%s,%[2]s,%[3]s,447700900001\n%[4]s,%[2]s,%[3]s,%[5]s\n", imsi, imsK, imsOP, calleeIMSI, calleeNumber))
	capture = n.core.start("dumpcap", "-q", "-i", "lo", "-f", "tcp port 3868 or udp port 9899", "-w", "signalling.pcapng")
	n.up()
	n.gateway = n.core.start(n.baton, "gateway", "--address", farEnd)
	n.gateway.says("is up", 1)
	capture.says("File:", 1)

	ims := &imsNetwork{air: n.air(topology)}
	ims.scripts, err = filepath.Abs("../../deploy/kamailio")
	must(t, err)
	k, _ := hex.DecodeString(imsK)
	op, _ := hex.DecodeString(imsOP)
	ims.keys = aka.Keys{K: [16]byte(k), OPc: aka.DeriveOPc([16]byte(k), [16]byte(op))}
	kamailio := n.core.start(append([]string{ims.scripts + "/run", farEnd}, nodes...)...)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(kamailio)
		}
		_ = kamailio.cmd.Process.Signal(syscall.SIGTERM)
		kamailio.finish()
	})
	eventually(t, func() bool {
		connected := 0
		for _, node := range []string{"ground-1.0.0", "ground-1.0.1"} {
			log, _ := os.ReadFile(filepath.Join(dir, "run", node+".log"))
			connected += bytes.Count(log, []byte("a Diameter peer has connected"))
		}
		return connected >= 6
	}, kamailio.String)
	return ims, capture
}

func (n *imsNetwork) ueOf(digits string) *nr.UE {
	id, err := session.ParseIMSI(digits)
	must(n.t, err)
	return n.radio.NewUE(id, n.keys)
}

func (n *imsNetwork) phoneOf(digits string, on *host, at *nr.GNB) *handset {
	return n.air.handset(on, n.ueOf(digits), at)
}

func (n *imsNetwork) sip(h *handset, args ...string) *process {
	return h.start(append([]string{n.scripts + "/sipp/phone", farEnd, h.address, h.ue.IMSI.String()}, args...)...)
}

// register takes another challenge only after one that SIPp cannot answer: it ends RES at its first zero byte.
func (n *imsNetwork) register(h *handset) {
	for {
		p := n.sip(h, "register", imsK, imsOP, "-trace_logs", "-log_file", "/dev/stderr")
		p.finish()
		found := regexp.MustCompile(`challenged with nonce="([^"]+)"`).FindStringSubmatch(p.output())
		if found == nil {
			n.t.Fatalf("there was no challenge: %v", p)
		}
		nonce, err := base64.StdEncoding.DecodeString(found[1])
		must(n.t, err)
		_, q := aka.RespondToIMS(n.keys, 0, [16]byte(nonce), [16]byte(nonce[16:]))
		if answerable := !slices.Contains(q.XRES[:], 0); q == (aka.Quintet{}) || answerable && p.err != nil {
			n.t.Fatalf("RES is %x: %v", q.XRES, p)
		}
		if p.err == nil {
			return
		}
	}
}

// rtp is what a handset has heard of a call.
type rtp struct {
	frames  map[uint16]int
	last    time.Time
	silence time.Duration
}

const rtpBytes = 200

func isRTP(packet []byte) bool { return len(packet) == rtpBytes && packet[28] == 0x80 }

func (r *rtp) hear(packet []byte) {
	if !isRTP(packet) {
		return
	}
	if len(r.frames) > 0 {
		r.silence = max(r.silence, time.Since(r.last))
	}
	r.frames[uint16(packet[30])<<8|uint16(packet[31])]++
	r.last = time.Now()
}

func TestTwoStandardUEsCallByNumberThroughKamailioAndHandoversAndATakeover(t *testing.T) {
	const talkSeconds = 4
	n, capture := newIMSNetwork(t)
	gnbs := []*nr.GNB{n.gnb(0), n.gnb(1)}
	caller, callee := n.phoneOf(imsi, n.network.handset, gnbs[0]), n.phoneOf(calleeIMSI, n.internet, gnbs[0])
	n.register(caller)
	n.register(callee)

	heard, offFlow := []*rtp{{frames: map[uint16]int{}}, {frames: map[uint16]int{}}}, 0
	n.loop.Do(func() {
		caller.heard, callee.heard = heard[0].hear, heard[1].hear
		for _, g := range gnbs {
			g.OnDownlink = func(_ *nr.UE, qfi uint8, packet []byte) {
				if isRTP(packet) && (qfi != 2 || !session.Packet(packet).Voice()) { // SIPp marks nothing
					offFlow++
				}
			}
		}
	})
	active := n.activeMember("edge-2")
	answering := n.sip(callee, "answer")
	callee.listens("udp", "5060")
	dialling := n.sip(caller, "dial", calleeNumber, fmt.Sprint(talkSeconds))
	for i, h := range []*handset{caller, callee} {
		n.await("they have talked", func() bool { return len(heard[0].frames) > (i+1)*framesPerS || !dialling.running() })
		n.loop.Do(func() {
			if !h.ue.IMS.HasVoiceFlow || len(h.ue.IMS.VoiceTo) != 1 || !gnbs[0].HandOver(h.ue, gnbs[1], nr.Completes) {
				t.Errorf("%v cannot be handed over in its call: %+v", h.ue, h.ue.IMS)
			}
		})
	}
	n.await("they have talked", func() bool { return len(heard[0].frames) > 3*framesPerS || !dialling.running() })
	n.kill(active)
	dialling.wait()
	answering.wait()
	hungUp := time.Now()
	n.await("the flows are released", func() bool { return !caller.ue.IMS.HasVoiceFlow && !callee.ue.IMS.HasVoiceFlow })
	if took := time.Since(hungUp); took > 5*time.Second { // a flow that is only idle stays for 10
		t.Errorf("the flows outlasted the call by %v", took)
	}
	n.loop.Do(func() {
		for i, r := range heard {
			t.Logf("end %d heard %d frames, with a longest silence of %v", i, len(r.frames), r.silence)
			if len(r.frames) < talkSeconds*framesPerS*95/100 || r.silence > 300*time.Millisecond {
				t.Errorf("end %d lost its call", i)
			}
		}
		if offFlow > 0 || caller.ue.Handovers != 1 || callee.ue.Handovers != 1 {
			t.Errorf("%d frames were not carried as voice; the UEs are %v and %v", offFlow, caller.ue, callee.ue)
		}
	})

	n.loop.Do(func() { gnbs[1].Full = true })
	n.sip(callee, "answer")
	callee.listens("udp", "5060")
	if refused := n.sip(caller, "dial", calleeNumber, "1"); refused.finish() || !strings.Contains(refused.output(), "488 No voice flow") {
		t.Errorf("with no room in its cell, %v", refused)
	}

	n.operate("subscriber", "bar", calleeIMSI)
	n.requireSignalling(capture)
	n.loop.Do(func() { caller.ue.Deregister(false) })
	// SIP is free. The callee echoes each frame that it gets, and a takeover may leave one unbilled each way.
	var shown string
	eventually(t, func() (right bool) {
		shown = n.operate("billing", "show", imsi)
		bill := numbers(t, `uplink bytes\s+([\d,]+)\s+downlink bytes\s+([\d,]+)\s+of those, IMS\s+([\d,]+)\s+call seconds\s+(\d+)`, shown)
		n.loop.Do(func() {
			up, down := int64(len(heard[1].frames)*rtpBytes), int64(len(heard[0].frames)*rtpBytes)
			exact := bill[0] <= up && bill[0] >= up-rtpBytes && bill[1] <= down && bill[1] >= down-rtpBytes
			right = exact && bill[2] == bill[0]+bill[1] && bill[3] >= talkSeconds-1 && bill[3] <= talkSeconds+2
		})
		return right
	}, func() string {
		return fmt.Sprintf("the ends heard %d and %d frames, and the caller's bill is\n%s", len(heard[0].frames), len(heard[1].frames), shown)
	})
}

// activeMember waits until an edge has a mirror, and returns the other member.
func (n *imsNetwork) activeMember(edge string) (name string) {
	var status string
	eventually(n.t, func() bool {
		status = n.operate("status")
		line := func(role string) string {
			return regexp.MustCompile(`(?m)^` + edge + `\.0\.\d .*\b` + role + `\b`).FindString(status)
		}
		name, _, _ = strings.Cut(line("active"), " ")
		return name != "" && line("mirror") != ""
	}, func() string { return status })
	return name
}

func (n *imsNetwork) kill(node string) {
	n.core.run("sh", "-ec", `kill -KILL "$(cat "federation/run/$0.pid")"`, node)
}

// Kamailio has no IPsec here, and knows a phone by its address (bug 2444).
func TestKamailioKnowsWhoHasAnAddressAndANumberNow(t *testing.T) {
	const nextIMSI, firstNumber, newNumber = "001010000000003", "447700900001", "447700900003"
	n, _ := newIMSNetwork(t)
	gnb := n.gnb(0)
	n.importSIM(nextIMSI, "")
	phone, other := n.phoneOf(imsi, n.network.handset, gnb), n.phoneOf(calleeIMSI, n.internet, gnb)
	n.register(phone)
	n.register(other)
	rung := map[*handset]string{} // by which identity
	n.loop.Do(func() {
		for _, h := range []*handset{phone, other} {
			h.heard = func(packet []byte) {
				if found := regexp.MustCompile(`(?s)INVITE sip:.*P-Asserted-Identity: <sip:\+(\d+)`).FindSubmatch(packet); found != nil {
					rung[h] = string(found[1])
				}
			}
		}
	})
	// calls demands that a call rings a phone under a number, or none if that is empty.
	calls := func(from *handset, number string, to *handset, as string) {
		t.Helper()
		n.loop.Do(func() { clear(rung) })
		answering := n.sip(to, "answer")
		to.listens("udp", "5060")
		dialling := n.sip(from, "dial", number, "0")
		answered := dialling.finish()
		_ = answering.cmd.Process.Kill()
		answering.finish()
		n.loop.Do(func() {
			if rung[to] != as || answered != (as != "") {
				t.Errorf("%s is rung by %q, and not by %q: %v", to.address, rung[to], as, dialling)
			}
		})
	}
	calls(phone, calleeNumber, other, firstNumber)

	first, address, allocated := phone.ue, phone.address, phone.ue.Address.String()
	n.loop.Do(func() { first.Deregister(true) })
	eventually(t, func() bool {
		return n.core.start(n.baton, "subscriber", "fix-address", nextIMSI, allocated).finish()
	}, func() string { return "its address is not free" })
	if n.switchOn(phone, n.ueOf(nextIMSI), gnb); phone.address != address {
		t.Fatalf("the next phone has %s, and not %s", phone.address, address)
	}
	calls(phone, calleeNumber, other, "")
	calls(other, firstNumber, phone, "")

	// The first phone comes back at another address.
	back := n.air.handset(newHost(t, n.dir), first, gnb)
	n.register(back)
	calls(phone, calleeNumber, other, "")
	calls(back, calleeNumber, other, firstNumber)

	n.importSIM(imsi, newNumber)
	calls(back, calleeNumber, other, "")
	n.register(back)
	calls(back, calleeNumber, other, newNumber)
}

func (n *imsNetwork) importSIM(imsi, number string) {
	n.write("new.csv", fmt.Sprintf("imsi,k,op,msisdn\n%s,%s,%s,%s\n", imsi, imsK, imsOP, number))
	n.operate("subscriber", "import", "new.csv")
}

// requireSignalling waits for the answer to RTR, and then demands that tshark finds no fault in Diameter, NGAP or NAS, and no failure but for want of room.
func (n *imsNetwork) requireSignalling(capture *process) {
	tshark := func(filter string, fields ...string) string {
		args := []string{"sh", "-c", `HOME=$PWD tshark "$@" 2>/dev/null || true`, "-", "-n", "-o", "nas-5gs.null_decipher:TRUE", "-r", "signalling.pcapng", "-Y", filter, "-T", "fields"}
		for _, field := range fields {
			args = append(args, "-e", field)
		}
		return n.core.run(args...)
	}
	const noRoom = "4261"
	var answers string
	eventually(n.t, func() bool {
		answers = tshark("diameter.flags.request == 0", "diameter.cmd.code", "diameter.Result-Code", "diameter.Experimental-Result-Code")
		return strings.Contains(answers, "304\t")
	}, func() string { return "the bar has drawn no RTA:\n" + answers })
	capture.interrupt()
	for _, command := range []string{"257", "300", "301", "302", "303", "304", "265", "275"} {
		if !regexp.MustCompile(`(?m)^`+command+`[,\t]`).MatchString(answers) || regexp.MustCompile(`\b[345]\d{3}\b`).MatchString(strings.ReplaceAll(answers, noRoom, "")) {
			n.t.Fatalf("command %s is not answered, or one has failed:\n%s", command, answers)
		}
	}
	if faults := tshark("diameter && tcp.srcport == 3868 && (_ws.malformed || _ws.expert.severity >= warning)", "diameter.cmd.code", "_ws.expert.message"); faults != "" {
		n.t.Errorf("tshark finds:\n%s", faults)
	}
	const modificationCommand = "0xcb"
	if faults := tshark("ngap && (_ws.malformed || _ws.expert.severity >= warning)", "ngap.procedureCode", "_ws.expert.message"); faults != "" ||
		!strings.Contains(tshark("ngap", "nas_5gs.sm.message_type"), modificationCommand) {
		n.t.Errorf("tshark has not read the NAS of a call, or finds:\n%s", faults)
	}
}
