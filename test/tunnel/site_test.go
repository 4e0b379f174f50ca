package tunnel

import (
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

// edge runs a gateway node on a host of its own, which routes between it and the far end.
// The far end prefers the edge with the lower number for as long as its link is up.
func (n *network) edge(number int) (*process, *host) {
	h := n.gatewayMachine(number)
	gateway := n.core.start(n.baton, "gateway", fmt.Sprint("gateway.0.", number), "--netns", h.name)
	gateway.says("is up", 1)
	return gateway, h
}

func (n *network) gatewayMachine(number int) *host {
	h, link := newHost(n.t, n.dir), fmt.Sprint("edge", number)
	near, far := fmt.Sprintf("198.51.100.%d", 4*number+1), fmt.Sprintf("198.51.100.%d", 4*number+2)
	n.internet.run("ip", "link", "add", link, "type", "veth", "peer", "name", "uplink", "netns", h.name)
	n.internet.run("ip", "address", "add", far+"/30", "dev", link)
	n.internet.run("ip", "link", "set", link, "up")
	n.internet.run("ip", "route", "add", "100.64.0.0/10", "via", near, "metric", fmt.Sprint(1+number))
	h.run("ip", "address", "add", near+"/30", "dev", "uplink")
	h.run("ip", "link", "set", "uplink", "up")
	h.run("ip", "route", "add", "default", "via", far)
	h.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
	return h
}

// nodesAt returns the process ids of a site's ground nodes.
func (n *network) nodesAt(site string) (pids []int) {
	dir := filepath.Join(n.dir, "federation")
	t, err := deploy.Load(dir)
	if err != nil {
		n.t.Fatal(err)
	}
	for _, id := range deploy.GroundNodesAt(t, site) {
		text, err := os.ReadFile(filepath.Join(dir, "run", t.NodeName(id)+".pid"))
		if err != nil {
			n.t.Fatal(err)
		}
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			n.t.Fatal(err)
		}
		pids = append(pids, pid)
	}
	return pids
}

func TestApplicationsSurviveTheLossOfTheirSiteAndItsGateway(t *testing.T) {
	n := newNetwork(t, "iperf3", "sipp")
	if err := os.RemoveAll(filepath.Join(n.dir, "federation")); err != nil {
		t.Fatal(err)
	}
	n.operate("init", "--ground", "4", "--planes", "2", "--no-orbit", "--lease", "5s")
	n.write("sims.csv", strings.NewReplacer("opc\n", "opc,home,anchor\n", "baf\n", "baf,ground-1,ground-1\n").Replace(sims))
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	first, _ := n.edge(0)
	n.edge(1)
	n.attach("1s")

	seconds := fmt.Sprint(callSeconds)
	call, download := n.dial(), n.iperf("5202", "--time", seconds, "--bitrate", "10M", "--reverse")
	ping := n.handset.start("ping", "-D", "-i", "0.02", "-w", seconds, farEnd)
	n.move("plane-2")
	for _, pid := range append(n.nodesAt("site-1"), first.cmd.Process.Pid) {
		if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	n.internet.run("ip", "link", "set", "edge0", "down")
	time.Sleep(2 * time.Second) // the home has a new leader, and the next grant can be staged
	n.move("plane-1")
	n.operate("repair", "site-1")
	n.move("plane-2")
	if !call.running() || !download.running() {
		t.Fatalf("an application ended before the last handover: %v\n%v", call, download)
	}

	rate := receivedKbitPerS(download)
	call.wait()
	sent, _ := n.handset.counter("rtp_sent")
	echoed, _ := n.handset.counter("rtp_echoed")
	t.Logf("TCP: %d kbit/s. RTP: %d of %d frames came back. The longest silence of a ping was %v", rate, echoed, sent, longestSilence(ping.wait()))
	if sent < callSeconds*framesPerS*9/10 || echoed < sent*95/100 || echoed > sent || rate < 9000 {
		t.Errorf("%d of %d RTP frames came back, and the download ran at %d kbit/s", echoed, sent, rate)
	}
	if story := n.phone.output(); strings.Count(story, "attached") != 1 || strings.Count(story, "with address "+n.address) != 4 {
		t.Errorf("the phone did not keep one session on %s", n.address)
	}
}
