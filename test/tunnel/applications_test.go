package tunnel

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/model/session"
)

const (
	icmpOverhead = 28 // the IPv4 and ICMP headers
	callSeconds  = 16
	framesPerS   = 50
)

// tour has ten handovers of every kind, and starts and ends at plane-1.
var tour = []string{"plane-2", "plane-1", "plane-2", "plane-1", "plane-2", "ground-1", "plane-1", "ground-1", "plane-2", "plane-1"}

func TestApplicationsRunThroughTenHandoversAndAFeederCut(t *testing.T) {
	n := newNetwork(t, "iperf3", "sipp").connect()
	n.core.run("nft", `table ip test { counter fragments {}; chain path { type filter hook prerouting priority -450;
		ip frag-off & 0x3fff != 0 counter name fragments; }; }`)

	call, seconds := n.dial(), fmt.Sprint(callSeconds)
	applications := map[string]*process{
		"call":     call,
		"ping":     n.handset.start("ping", "-D", "-Q", "0xb8", "-i", "0.02", "-w", seconds, farEnd),
		"upload":   n.iperf("5201", "--time", seconds, "--bitrate", "10M"),
		"download": n.iperf("5202", "--time", seconds, "--bitrate", "10M", "--reverse"),
	}
	for i, core := range tour {
		n.move(core)
		n.sweep(i)
		if i == 3 { // under plane-1; it later takes the phone back twice with its feeder still cut
			n.cutFeeder("plane-1")
			n.sweep(i)
		}
	}
	for name, application := range applications {
		if !application.running() {
			t.Fatalf("the %s ended before the last handover: %v", name, application)
		}
	}

	t.Logf("TCP: %d kbit/s up and %d down", receivedKbitPerS(applications["upload"]), receivedKbitPerS(applications["download"]))
	call.wait()
	sent, _ := n.handset.counter("rtp_sent")
	echoed, _ := n.handset.counter("rtp_echoed")
	t.Logf("RTP: %d of %d frames came back", echoed, sent)
	if sent < callSeconds*framesPerS*9/10 || echoed < sent*95/100 || echoed > sent {
		t.Errorf("%d of %d RTP frames came back", echoed, sent)
	}
	pings := applications["ping"].wait()
	count := numbers(t, `(\d+) packets transmitted, (\d+) received`, pings)
	t.Logf("ping: %d of %d answered; longest silence %v", count[1], count[0], longestSilence(pings))
	if count[1] < count[0]*95/100 || strings.Contains(pings, "DUP!") {
		t.Errorf("pings were lost or doubled:\n%s", pings)
	}

	if cut, _ := n.core.counter("cut"); cut == 0 {
		t.Error("the feeder cut dropped nothing")
	}
	if fragments, _ := n.core.counter("fragments"); fragments != 0 {
		t.Errorf("the 1,500-byte path carried %d fragments", fragments)
	}
	story := n.phone.output()
	if strings.Count(story, "attached") != 1 || strings.Count(story, "with address "+n.address) != 1+len(tour) ||
		!strings.Contains(n.handset.run("ip", "-4", "address", "show", "baton0"), n.address+"/32") {
		t.Errorf("the phone did not keep one session on %s", n.address)
	}
	t.Log(story)
}

// dial starts a SIPp call whose far end echoes the RTP. Both hosts mark RTP as voice, as a phone's stack would.
func (n *network) dial() *process { return n.dialFor(callSeconds) }

func (n *network) dialFor(seconds int) *process {
	n.handset.run("nft", `table ip test { counter rtp_sent {}; counter rtp_echoed {};
		chain out { type filter hook output priority 0; udp dport 6000 ip dscp set ef counter name rtp_sent; };
		chain in { type filter hook input priority 0; udp sport 6000 counter name rtp_echoed; }; }`)
	n.internet.run("nft", `table ip test { chain out { type filter hook output priority 0; udp sport 6000 ip dscp set ef; }; }`)
	n.internet.start("sipp", "-nostdin", "-sn", "uas", "-i", farEnd, "-mi", farEnd, "-p", "5060", "-mp", "6000", "-rtp_echo")
	n.internet.listens("udp", "5060")
	n.write("silence.alaw", strings.Repeat("\xd5", 8000))
	scenario, err := filepath.Abs("testdata/call.xml")
	if err != nil {
		n.t.Fatal(err)
	}
	return n.handset.start("sipp", "-nostdin", "-sf", scenario, "-i", n.address, "-mi", n.address, "-mp", "7000", "-m", "1", "-d", fmt.Sprint(seconds*1000), farEnd)
}

// sweep pings with packets of many sizes, others for each step of the tour.
// Those up to the MTU may not be fragmented, and those above it must be.
func (n *network) sweep(step int) {
	n.t.Helper()
	sizes := []int{session.MTU - step, session.MTU + 1 + step, 1500, 4000}
	for size := icmpOverhead + 13*step; size < session.MTU; size += 130 {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		fragment := map[bool]string{true: "do", false: "dont"}[size <= session.MTU]
		n.handset.run("ping", "-M", fragment, "-s", fmt.Sprint(size-icmpOverhead), "-c", "1", "-i", "0.1", "-w", "3", farEnd)
	}
}

func longestSilence(pings string) (longest time.Duration) {
	var last float64
	for _, match := range regexp.MustCompile(`(?m)^\[([\d.]+)\] \d+ bytes`).FindAllStringSubmatch(pings, -1) {
		at, _ := strconv.ParseFloat(match[1], 64) // digits, by the pattern
		if last != 0 {
			longest = max(longest, time.Duration((at-last)*float64(time.Second)))
		}
		last = at
	}
	return longest.Round(time.Millisecond)
}

func TestABarStopsADownload(t *testing.T) {
	n := newNetwork(t, "iperf3").connect()
	n.handset.run("nft", `table ip test { counter received {}; chain in { type filter hook input priority 0; iifname "baton0" counter name received; }; }`)
	received := func() int64 {
		_, bytes := n.handset.counter("received")
		return bytes
	}
	flows := func() {
		t.Helper()
		before := received()
		eventually(t, func() bool { return received() > before+1e6 }, func() string { return "the download does not flow" })
	}
	download := n.iperf("5201", "--time", "0", "--reverse")
	flows()
	n.move("plane-2")
	flows()

	n.operate("subscriber", "bar", imsi)
	n.phone.says("barred", 1)
	time.Sleep(100 * time.Millisecond) // for the kernel to take what the phone had already received
	before := received()
	if n.handset.start("ping", "-c", "5", "-i", "0.2", "-w", "2", farEnd).finish() || received() != before {
		t.Errorf("a barred phone received %d bytes", received()-before)
	}

	n.operate("subscriber", "unbar", imsi)
	flows()
	if !download.running() {
		t.Errorf("the download did not survive the bar: %v", download)
	}

	// The phone stops with a full TCP window in flight, which is not billed.
	phoneSent, phoneReceived := stop(n.phone)
	gatewaySent, gatewayReceived := stop(n.gateway)
	var up, down int64
	exact := func() bool {
		up, down = n.bill()
		return up == gatewayReceived && down == phoneReceived
	}
	bounds := func() string {
		return fmt.Sprintf("uplink: %d sent, %d billed, %d delivered; downlink: %d sent, %d billed, %d delivered", phoneSent, up, gatewayReceived, gatewaySent, down, phoneReceived)
	}
	eventually(t, exact, bounds)
	t.Log(bounds())
}

func TestTheBillMatchesTheBytes(t *testing.T) {
	n := newNetwork(t).connect()
	var wantUp, wantDown int64
	// ping sends packets of a size that the test knows. A deaf host makes the traffic lopsided.
	ping := func(from *host, to string, count, size int) int64 {
		out := from.run("sh", "-c", fmt.Sprintf("ping -q -c %d -s %d -i 0.002 -W 0.5 %s; true", count, size-icmpOverhead, to))
		counts := numbers(t, `(\d+) packets transmitted, (\d+) received`, out)
		if counts[0] != int64(count) {
			t.Fatal(out)
		}
		return counts[1]
	}
	n.handset.run("sysctl", "net.ipv4.icmp_echo_ignore_all=1")
	for i, core := range tour[4:7] {
		if answered := ping(n.handset, farEnd, 100, 500+i); answered != 100 {
			t.Fatalf("%d of 100 pings were answered", answered)
		}
		ping(n.internet, n.address, 20, session.MTU)
		wantUp += int64(100 * (500 + i))
		wantDown += int64(100*(500+i) + 20*session.MTU)
		n.move(core)
	}
	if sent, received := stop(n.phone); sent != wantUp || received != wantDown {
		t.Errorf("the phone sent %d bytes and received %d, want %d and %d", sent, received, wantUp, wantDown)
	}
	var up, down int64
	eventually(t, func() bool { up, down = n.bill(); return up == wantUp && down == wantDown },
		func() string {
			return fmt.Sprintf("billed %d bytes up and %d down, want %d and %d", up, down, wantUp, wantDown)
		})
	if n.handset.start("ip", "link", "show", "baton0").finish() {
		t.Error("the interface outlived the phone")
	}
}

func TestMistakesAreNamed(t *testing.T) {
	n := newNetwork(t)
	n.write("foreign.csv", strings.Replace(sims, imsi, "310150000000001", 1))
	for want, args := range map[string][]string{
		"has no subscriber 001010000000009":   {"phone", "sims.csv", "--imsi", "001010000000009"},
		"not of this federation's network":    {"phone", "foreign.csv"},
		"has no orbit":                        {"phone", "sims.csv"},
		`no plane or ground core named "gate`: {"phone", "sims.csv", "--at", "gateway"},
		"need --at":                           {"phone", "sims.csv", "--steer"},
		"not an IPv4 prefix":                  {"phone", "sims.csv", "--route", "192.0.2.1"},
		"`ip netns add` makes one":            {"phone", "sims.csv", "--at", "plane-1", "--netns", n.core.name + "-absent"},
		"it exists":                           {"gateway", "--interface", "lo"},
		"no gateway node":                     {"gateway", "plane-1.0.0"},
		"outside the phones' pools":           {"gateway", "--address", "100.64.1.1"},
	} {
		p := n.core.start(append([]string{n.baton}, args...)...)
		if p.finish(); p.cmd.ProcessState.ExitCode() != 2 || !strings.Contains(p.output(), want) {
			t.Errorf("want exit 2 and %q, got %v: %v", want, p.err, p)
		}
	}
}

func TestAPhoneThatCannotAttachSaysWhy(t *testing.T) {
	n := newNetwork(t).up()
	phone := func(file string, args ...string) *process {
		return n.core.start(append([]string{n.baton, "phone", file}, args...)...)
	}
	n.write("wrong.csv", strings.Replace(sims, "opc", "op", 1))
	wrongKey := phone("wrong.csv", "--at", "plane-1")
	wrongKey.says("OP was not given as OPc", 1)
	wrongKey.interrupt()

	n.operate("drain", "plane-2")
	drained := phone("sims.csv", "--at", "plane-2")
	drained.says("the core is draining", 1)
	drained.interrupt()

	n.core.run("ip", "route", "add", "192.0.2.0/24", "dev", "lo")
	clash := phone("sims.csv", "--at", "plane-1", "--route", "192.0.2.0/24")
	if clash.finish() || !strings.Contains(clash.output(), "routing 192.0.2.0/24") {
		t.Errorf("a route of the machine was taken over: %v", clash)
	}
}

func TestADeletedSubscriberLosesItsAddressAndCanReturn(t *testing.T) {
	n := newNetwork(t).connect()
	n.operate("subscriber", "delete", imsi)
	n.phone.says("no home has this IMSI", 1)
	if addresses := n.handset.run("ip", "-4", "address", "show", "baton0"); addresses != "" {
		t.Errorf("the interface still has %s", addresses)
	}
	n.operate("subscriber", "import", "sims.csv")
	n.phone.says("attached at", 2)
	n.handset.run("ping", "-c", "1", "-w", "10", farEnd)
}

// BenchmarkTCP runs one uncapped iperf3 stream for as long as a tour takes, standing still or on that tour.
func BenchmarkTCP(b *testing.B) {
	for _, direction := range []string{"upload", "download"} {
		for _, stops := range [][]string{nil, tour} {
			b.Run(fmt.Sprintf("%s/handovers=%d", direction, len(stops)), func(b *testing.B) {
				n := newNetwork(b, "iperf3").connect()
				args := []string{"--time", fmt.Sprint(len(tour))}
				if direction == "download" {
					args = append(args, "--reverse")
				}
				for b.Loop() {
					stream := n.iperf("5201", args...)
					for _, core := range stops {
						n.move(core)
					}
					b.ReportMetric(float64(receivedKbitPerS(stream))/1000, "Mbit/s")
					b.ReportMetric(float64(numbers(b, `(\d+)\s+sender`, stream.output())[0]), "retransmits")
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
