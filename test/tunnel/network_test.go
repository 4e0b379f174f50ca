// Package tunnel runs real applications through `baton phone` and `baton gateway`, in network namespaces.
package tunnel

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
)

const (
	imsi   = "001010000000001"
	farEnd = "192.0.2.1"
	sims   = "imsi,k,opc\n" + imsi + ",465b5ce8b199b49faa5f0a2ee238a6bc,cd63cb71954a9f4e48a5994e37a02baf\n"
)

var binDir string

func TestMain(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "baton-tunnel-test"); err == nil {
		m.Run()
		err = os.RemoveAll(binDir)
	}
	if err != nil {
		panic(err)
	}
}

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", binDir, "baton/cmd/baton").CombinedOutput()
})

// network is a federation of one ground core and two planes, set up with the
// operator's commands. Its nodes talk over the loopback of one host, whose MTU
// is 1,500. The phone's interface is on a second host, and the gateway's on a third.
type network struct {
	t                       testing.TB
	dir, baton              string
	core, handset, internet *host
	phone, gateway          *process
	address                 string
	moves                   int
}

func newNetwork(t testing.TB, programs ...string) *network {
	for _, program := range append(programs, "ip", "ss", "nft", "ping") {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed; Debian's packages are iproute2, nftables, iputils-ping, iperf3, sip-tester and those of deploy/kamailio/run", program)
		}
	}
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		t.Skipf("this machine has no TUN interfaces: %v", err)
	}
	dir := t.TempDir()
	n := &network{t: t, dir: dir, baton: filepath.Join(binDir, "baton"), core: newHost(t, dir), handset: newHost(t, dir), internet: newHost(t, dir)}
	if out, err := build(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	n.write("sims.csv", sims)
	n.operate("init", "--ground", "1", "--planes", "2", "--no-orbit")
	return n
}

// up starts the federation, with the subscriber in it.
func (n *network) up() *network {
	n.t.Cleanup(func() {
		if n.t.Failed() && n.phone != nil {
			n.t.Log(n.phone)
		}
		n.operate("down")
	})
	n.operate("up")
	n.operate("subscriber", "import", "sims.csv")
	return n
}

// connect starts the federation and its gateway, and attaches the phone at plane-1.
func (n *network) connect() *network { return n.connectWith("1s") }

// connectWith says for how long both cores cover the phone in a move.
func (n *network) connectWith(overlap string) *network {
	n.up()
	n.gateway = n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd)
	n.gateway.says("is up", 1)
	return n.attach(overlap)
}

// attach starts the phone at plane-1.
func (n *network) attach(overlap string) *network {
	n.phone = n.core.start(n.baton, "phone", "sims.csv", "--netns", n.handset.name, "--at", "plane-1", "--steer", "--overlap", overlap)
	n.phone.says("attached at plane-1", 1)
	n.address = regexp.MustCompile(`address (\S+) `).FindStringSubmatch(n.phone.output())[1]
	return n
}

func (n *network) write(name, text string) {
	if err := os.WriteFile(filepath.Join(n.dir, name), []byte(text), 0o600); err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) operate(args ...string) string {
	n.t.Helper()
	return n.core.run(append([]string{n.baton}, args...)...)
}

// move steers the phone to a core, and waits until it has been handed over.
func (n *network) move(core string) {
	n.t.Helper()
	n.steer(core)
	n.moves++
	n.phone.says("handed over to", n.moves)
}

func (n *network) steer(core string) {
	n.t.Helper()
	if _, err := fmt.Fprintln(n.phone.stdin, core); err != nil {
		n.t.Fatal(err)
	}
}

// cutFeeder drops, and counts as "cut", every datagram between a plane and the ground core.
func (n *network) cutFeeder(plane string) {
	t, err := deploy.Load(filepath.Join(n.dir, "federation"))
	if err != nil {
		n.t.Fatal(err)
	}
	ports := func(core *federation.Core) string {
		var list []string
		for _, shard := range core.Shards {
			for _, node := range shard.Nodes {
				list = append(list, fmt.Sprint(node.Address.Port()))
			}
		}
		return "{" + strings.Join(list, ",") + "}"
	}
	n.core.run("nft", fmt.Sprintf(`table ip test { counter cut {}; chain feeder { type filter hook input priority 0;
		udp sport %[1]s udp dport %[2]s counter name cut drop; udp sport %[2]s udp dport %[1]s counter name cut drop; }; }`,
		ports(t.CoreNamed(plane)), ports(t.CoreNamed("ground-1"))))
}

// iperf starts a TCP stream between the phone and a server of its own at the far end.
func (n *network) iperf(port string, args ...string) *process {
	n.internet.start("iperf3", "--server", "--one-off", "--port", port)
	n.internet.listens("tcp", port)
	return n.handset.start(append([]string{"iperf3", "--client", farEnd, "--port", port, "--format", "k", "--forceflush"}, args...)...)
}

// receivedKbitPerS waits for an iperf3 client to succeed, and returns the rate at its receiver.
func receivedKbitPerS(p *process) int64 {
	p.t.Helper()
	return numbers(p.t, `(\d+) Kbits/sec\s+receiver`, p.wait())[0]
}

// bill returns the subscriber's uplink and downlink bytes, as the ledger has them.
func (n *network) bill() (up, down int64) {
	bytes := numbers(n.t, `uplink bytes\s+([\d,]+)\s+downlink bytes\s+([\d,]+)`, n.operate("billing", "show", imsi))
	return bytes[0], bytes[1]
}

// stop ends the phone or the gateway, and returns the bytes that its interface sent and received.
func stop(p *process) (sent, received int64) {
	bytes := numbers(p.t, `sent (\d+) bytes and received (\d+)`, p.interrupt())
	return bytes[0], bytes[1]
}
