package tunnel

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/operator/deploy"
)

// kill is `kill -9` of a node that `baton up` started.
func (n *network) kill(node string) {
	n.t.Helper()
	text, err := os.ReadFile(filepath.Join(n.dir, "federation", "run", node+".pid"))
	if err != nil {
		n.t.Fatal(err)
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		n.t.Fatal(err)
	}
	err = syscall.Kill(pid, syscall.SIGKILL)
	if err != nil {
		n.t.Fatal(err)
	}
}

// countDelivered has a host's kernel count the IP packets that it takes from Baton's interface. The tunnel would
// join TCP segments, which the kernel then counts with one header. So the host sends each alone, and pushed.
func (h *host) countDelivered(device string) {
	h.run("ip", "link", "set", device, "gso_max_segs", "1")
	h.run("nft", fmt.Sprintf(`table ip test { counter delivered {};
		chain in { type filter hook prerouting priority -450; iifname %q counter name delivered; };
		chain out { type filter hook output priority 0; tcp flags == ack @th,104,8 set 0x18; }; }`, device))
}

func (h *host) delivered() int64 {
	_, counted := h.counter("delivered")
	return counted
}

// export adds up what `baton billing export` has written so far, after one more run of it.
func (n *network) export() (up, down int64) {
	n.operate("billing", "export", "bill", "--format", "jsonl")
	files, err := filepath.Glob(filepath.Join(n.dir, "bill", "*.jsonl"))
	if err != nil {
		n.t.Fatal(err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			n.t.Fatal(err)
		}
		for line := range bytes.Lines(text) {
			var record struct{ DataVolumeUplink, DataVolumeDownlink int64 }
			err := json.Unmarshal(line, &record)
			if err != nil {
				n.t.Fatal(err)
			}
			up, down = up+record.DataVolumeUplink, down+record.DataVolumeDownlink
		}
	}
	return up, down
}

func TestTheExportEqualsTheKernelsCountsThroughTheDeathOfEachNode(t *testing.T) {
	n := newNetwork(t, "iperf3").connect()
	n.handset.countDelivered("baton0")
	n.internet.countDelivered("baton-gw")
	flows := func() {
		t.Helper()
		for _, h := range []*host{n.handset, n.internet} {
			before := h.delivered()
			eventually(t, func() bool { return h.delivered() > before+1e6 }, func() string { return "a stream does not flow" })
		}
	}
	streams := []*process{n.iperf("5201", "--time", "0", "--bitrate", "40M"), n.iperf("5202", "--time", "0", "--bitrate", "40M", "--reverse")}
	flows()
	for _, core := range []string{"plane-1", "ground-1"} {
		for replica := range 3 {
			n.kill(fmt.Sprintf("%s.0.%d", core, replica))
			flows()
			n.operate("up")
			flows()
		}
	}
	for _, stream := range streams {
		if !stream.running() {
			t.Fatalf("a stream has ended: %v", stream)
		}
	}

	// Both stop in mid-stream, so each must hand over its last counts as it goes.
	stop(n.gateway)
	stop(n.phone)
	wantUp, wantDown := n.internet.delivered(), n.handset.delivered()
	var up, down int64
	exported := func() bool {
		up, down = n.export()
		return up >= wantUp && down >= wantDown
	}
	compared := func() string {
		return fmt.Sprintf("the kernels took %d bytes up and %d down, and the export has %d and %d", wantUp, wantDown, up, down)
	}
	eventually(t, exported, compared)
	if up != wantUp || down != wantDown {
		t.Error(compared())
	}
	t.Log(compared())
}

// It sends out a few packets after the cut, before it notices. Only its slate has those.
func TestTheExportHasAllThatAGatewayTookBeforeItWasCutOffAndKilled(t *testing.T) {
	n := newNetwork(t).connect()
	n.internet.countDelivered("baton-gw")
	topology, err := deploy.Load(filepath.Join(n.dir, "federation"))
	if err != nil {
		t.Fatal(err)
	}
	stream := n.handset.start("ping", "-q", "-i", "0.003", "-s", "1000", farEnd)
	eventually(t, func() bool { return n.internet.delivered() > 50_000 }, stream.String)
	n.core.run("nft", fmt.Sprintf("table ip test { chain mute { type filter hook input priority 0; udp sport %d drop; }; }",
		topology.Node(topology.GatewaysInService()[0]).Address.Port()))
	stream.interrupt()
	eventually(t, func() bool { return !n.pings(farEnd) }, func() string { return "the gateway is not cut off" })
	n.gateway.signal(syscall.SIGKILL)
	n.gateway.finish()
	want := n.internet.delivered()

	n.core.run("nft", "delete", "table", "ip", "test")
	n.gateway = n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd)
	n.gateway.says("left unsaved", 1)
	var up int64
	compared := func() string { return fmt.Sprintf("the kernel took %d bytes, and %d are billed", want, up) }
	if eventually(t, func() bool { up, _ = n.export(); return up >= want }, compared); up != want {
		t.Error(compared())
	}
	stop(n.gateway)
}

// The same, but the node never runs again. Only its sibling has those.
func TestTheExportHasAllThatAGatewayTookThoughOnlyItsSiblingHeardOfIt(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNodeAt("127.0.0.1", "exchange")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	n.internet.run("nft", `table ip test { counter delivered {}; counter second {}; chain in { type filter hook input priority 0;
		iifname edge1 udp dport 9 counter name second; udp dport 9 counter name delivered drop; }; }`)
	var gateways [2]*process
	for i := range gateways {
		gateways[i], _ = n.edge(i)
	}
	n.attach("1s")
	sender := n.handset.udp(0, false)
	send := func() {
		for range 20 {
			sendNumbered(t, sender, farEnd, 9, 0, 1000)
			time.Sleep(time.Millisecond)
		}
	}
	eventually(t, func() bool { send(); return n.internet.delivered() > 50_000 }, n.phone.String)
	bySecond, _ := n.internet.counter("second")
	own := min(bySecond, 1)
	n.core.run("nft", fmt.Sprintf("table ip test { chain mute { type filter hook input priority 0; udp sport %d udp dport != %d drop; }; }", ports[own], ports[1-own]))
	send()
	time.Sleep(time.Second)
	gateways[own].signal(syscall.SIGKILL)
	gateways[own].finish()

	var up, want int64
	compared := func() string { return fmt.Sprintf("the far end has %d bytes, and %d are billed", want, up) }
	if eventually(t, func() bool { up, _ = n.export(); want = n.internet.delivered(); return up >= want }, compared); up != want {
		t.Error(compared())
	}
}

func TestACallLosesAndDoublesNoFrameThroughHandoversAndTheDeathOfEachNode(t *testing.T) {
	n := newNetwork(t, "sipp").connect()
	call := n.dialFor(600)
	// An RTP header has its sequence number 10 bytes into the datagram.
	n.handset.run("nft", `table ip test { counter doubled {}; set seen { typeof @th,80,16; flags dynamic; size 65536; };
		chain once { type filter hook input priority 1; udp sport 6000 @th,80,16 @seen counter name doubled; udp sport 6000 add @seen { @th,80,16 }; }; }`)
	frames := func(name string) int64 {
		count, _ := n.handset.counter(name)
		return count
	}
	talk := func() {
		t.Helper()
		before := frames("rtp_echoed")
		eventually(t, func() bool { return frames("rtp_echoed") > before+framesPerS/2 }, func() string { return "the call is silent: " + call.String() })
	}
	talk()
	planes := []string{"plane-2", "plane-1"}
	for _, core := range []string{"plane-1", "plane-2", "ground-1"} { // as source and as target, in turn
		for replica := range 3 {
			n.kill(fmt.Sprintf("%s.0.%d", core, replica))
			talk()
			n.operate("up")
			talk()
			n.move(planes[n.moves%2])
			talk()
		}
	}
	err := call.cmd.Process.Kill()
	if err != nil {
		t.Fatal(err)
	}
	call.finish()
	account := func() string {
		return fmt.Sprintf("%d RTP frames were sent, %d came back, and %d of those were copies", frames("rtp_sent"), frames("rtp_echoed"), frames("doubled"))
	}
	eventually(t, func() bool { return frames("rtp_echoed") >= frames("rtp_sent") }, account)
	if frames("doubled") != 0 || frames("rtp_echoed") != frames("rtp_sent") || !strings.Contains(n.handset.run("nft", "list", "set", "ip", "test", "seen"), "elements") {
		t.Error(account())
	}
	t.Log(account())
}
