package tunnel

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"baton/internal/base/proctest"
	"baton/internal/model/federation"
)

// inside calls do on a thread in the host's namespace. The sockets that it opens stay there.
func (h *host) inside(do func() error) {
	h.t.Helper()
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		handle, err := netns.GetFromName(h.name)
		if err == nil {
			defer func() { _ = handle.Close() }()
			err = netns.Set(handle)
		}
		if err == nil {
			err = do()
		}
		done <- err
	}()
	if err := <-done; err != nil {
		h.t.Fatal(err)
	}
}

// udp opens a socket, whose datagrams are marked as voice or not.
func (h *host) udp(port int, voice bool) (conn *net.UDPConn) {
	h.inside(func() (err error) {
		if conn, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port}); err != nil {
			return err
		}
		h.t.Cleanup(func() { _ = conn.Close() })
		raw, err := conn.SyscallConn()
		if err == nil && voice {
			_ = raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, syscall.IP_TOS, 46<<2) })
		}
		return err
	})
	return conn
}

// sendNumbered sends a datagram that begins with its number.
func sendNumbered(t testing.TB, conn *net.UDPConn, address string, port, number, size int) {
	datagram := binary.BigEndian.AppendUint32(nil, uint32(number))
	_, err := conn.WriteToUDPAddrPort(append(datagram, make([]byte, size-4)...), netip.AddrPortFrom(netip.MustParseAddr(address), uint16(port)))
	if err != nil {
		t.Fatal(err)
	}
}

// receiveNumbered returns the numbers that arrive, up to last or a long silence.
func receiveNumbered(conn *net.UDPConn, last int) (arrived []int) {
	for room := make([]byte, 4096); len(arrived) == 0 || arrived[len(arrived)-1] != last; {
		_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second)) // fails only once it is closed
		if _, err := conn.Read(room); err != nil {
			break
		}
		arrived = append(arrived, int(binary.BigEndian.Uint32(room)))
	}
	return arrived
}

// get returns the status and the text of a page that is served on the host's loopback.
func (h *host) get(port uint16, path string) string {
	var conn net.Conn
	h.inside(func() (err error) { conn, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)); return err })
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}}
	answer, err := client.Get("http://127.0.0.1" + path)
	if err != nil {
		h.t.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	text, _ := io.ReadAll(answer.Body) // what is missing fails the caller's check
	return answer.Status + "\n" + string(text)
}

func (p *process) signal(s syscall.Signal) { proctest.Signal(p.t, p.cmd.Process.Pid, s) }

// addGatewayNode gives the gateway a second node at an address, and returns the ports of both.
func (n *network) addGatewayNode(address string) [2]uint16 { return n.addGatewayNodeAt(address, "") }

// addGatewayNodeAt also puts both at a site, unless that is empty.
func (n *network) addGatewayNodeAt(address, site string) (ports [2]uint16) {
	path := filepath.Join(n.dir, "federation", federation.FileName)
	t, err := federation.Load(path)
	if err != nil {
		n.t.Fatal(err)
	}
	file := t.Clone()
	nodes := &file.Cores[len(file.Cores)-1].Shards[0].Nodes
	first := (*nodes)[0].Address.Port()
	*nodes = append(*nodes, federation.Node{Address: netip.AddrPortFrom(netip.MustParseAddr(address), first+1)})
	if site != "" {
		(*nodes)[0].Site, (*nodes)[1].Site = site, site
	}
	if t, err = federation.New(file); err == nil {
		err = t.Save(path)
	}
	if err != nil {
		n.t.Fatal(err)
	}
	n.operate("enrol")
	return [...]uint16{first, first + 1}
}

func (n *network) pings(address string) bool {
	return n.handset.start("ping", "-c", "1", "-i", "0.1", "-w", "3", address).finish()
}

func TestPhonesLeaveAGatewayNodeThatHasNoWayOut(t *testing.T) {
	n := newNetwork(t)
	ports := n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	var edges [2]*host
	for i := range edges {
		_, edges[i] = n.edge(i)
	}
	n.attach("1s")
	n.internet.run("nft", `table ip test { counter heard {}; chain in { type filter hook input priority 0; udp dport 9 counter name heard drop; }; }`)
	sender := n.handset.udp(0, false)
	getsThrough := func() bool {
		before, _ := n.internet.counter("heard")
		sendNumbered(t, sender, farEnd, 9, 0, 100)
		time.Sleep(50 * time.Millisecond)
		after, _ := n.internet.counter("heard")
		return after > before
	}
	// Each node fails in turn, so the phone's is among them.
	for i, edge := range edges {
		for fault, set := range map[string]func(state string){
			"no carrier": func(state string) { n.internet.run("ip", "link", "set", fmt.Sprint("edge", i), state) },
			"it is down": func(state string) { edge.run("ip", "link", "set", "baton-gw", state) },
		} {
			says := func(text string, page func() string) {
				t.Helper()
				eventually(t, func() bool { return strings.Contains(page(), text) }, func() string { return fmt.Sprintf("%s: no %q in %s", fault, text, page()) })
			}
			set("down")
			says(fmt.Sprintf("gateway.0.%d does not answer or is not ready", i), func() string { p := n.core.start(n.baton, "status"); p.finish(); return p.output() })
			eventually(t, getsThrough, func() string { return fault + ": the phone gets nothing through" })
			says(fault, func() string { return n.core.get(ports[i], "/readyz") })
			says("200 OK", func() string { return n.core.get(ports[i], "/healthz") })
			says(fmt.Sprintf(`baton_gateway_ready{core="gateway",node="gateway.0.%d",shard="gateway.0"} 0`, i), func() string { return n.core.get(ports[i], "/metrics") })
			set("up")
			says("200 OK", func() string { return n.core.get(ports[i], "/readyz") })
		}
	}
}

func TestAConnectionBehindAddressTranslationOutlivesAPauseOfItsGateway(t *testing.T) {
	n := newNetwork(t, "iperf3")
	n.addGatewayNode("127.0.0.1")
	n.up()
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	var gateways [2]*process
	for i := range gateways {
		var edge *host
		gateways[i], edge = n.edge(i)
		edge.run("nft", `table ip nat { chain out { type nat hook postrouting priority srcnat; oifname "uplink" masquerade; }; }`)
	}
	n.attach("1s")
	n.internet.run("nft", `table ip test { counter first {}; counter second {};
		chain in { type filter hook input priority 0; iifname "edge0" counter name first; iifname "edge1" counter name second; }; }`)
	upload := n.iperf("5201", "--time", "0", "--bitrate", "2M", "--length", "1000")
	flows := func() {
		t.Helper()
		taken := func() int64 {
			first, _ := n.internet.counter("first")
			second, _ := n.internet.counter("second")
			if first > 0 && second > 0 {
				t.Fatalf("the connection has left by both nodes: %v", upload)
			}
			return first + second
		}
		before := taken()
		eventually(t, func() bool { return taken() > before+20 }, upload.String)
	}
	flows()
	time.Sleep(time.Second) // by when the anchors have links to both nodes
	for _, gateway := range gateways {
		gateway.signal(syscall.SIGSTOP)
		time.Sleep(600 * time.Millisecond)
		gateway.signal(syscall.SIGCONT)
		flows()
	}
}

func TestAGatewayBillsOnlyWhatItsInterfaceTakes(t *testing.T) {
	n := newNetwork(t).connect()
	n.internet.countDelivered("baton-gw")
	sender, receiver := n.handset.udp(0, false), n.internet.udp(9, false)
	send := func(first, last int) {
		for number := first; number <= last; number++ {
			sendNumbered(t, sender, farEnd, 9, number, 100)
			time.Sleep(5 * time.Millisecond)
		}
	}
	send(1, 20)
	receiveNumbered(receiver, 20)

	n.gateway.signal(syscall.SIGSTOP)
	send(21, 40)
	time.Sleep(time.Second)
	n.gateway.signal(syscall.SIGCONT)
	n.handset.run("ping", "-c", "1", "-i", "0.1", "-w", "20", farEnd)
	send(41, 41)
	if arrived := receiveNumbered(receiver, 41); len(arrived) != 1 {
		t.Errorf("after a pause, the gateway sends out %v", arrived)
	}

	n.internet.run("ip", "link", "set", "baton-gw", "down")
	send(42, 140)
	stop(n.gateway)
	stop(n.phone)
	var up int64
	want := n.internet.delivered()
	compared := func() string { return fmt.Sprintf("the kernel took %d bytes, and %d are billed", want, up) }
	if eventually(t, func() bool { up, _ = n.export(); return up >= want }, compared); up != want {
		t.Error(compared())
	}
}

func TestPhonesReachTheFederationsAddressesOnlyIfTheyAreAllowedTo(t *testing.T) {
	const node = "192.0.2.7"
	n := newNetwork(t)
	n.addGatewayNode(node)
	n.connect().internet.run("ip", "address", "add", node+"/32", "dev", "lo")
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
	if n.pings(node) {
		t.Error("a phone reaches a node's address")
	}
	stop(n.gateway)
	n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd, "--reach-federation").says("is up", 1)
	n.handset.run("ping", "-c", "1", "-w", "20", node)
}

// A gateway that is stopped stands for one that is short of processor time: its interface's queues fill.
func TestAGatewayThatIsBehindKeepsVoiceAndOrder(t *testing.T) {
	t.Setenv("GOMAXPROCS", "4")
	n := newNetwork(t).connect()
	n.handset.run("ping", "-c", "1", "-w", "20", farEnd)
	whileStopped := func(send func()) {
		n.gateway.signal(syscall.SIGSTOP)
		send()
		n.gateway.signal(syscall.SIGCONT)
	}
	const last = 20
	requireAll := func(what string, receiver *net.UDPConn) {
		arrived := receiveNumbered(receiver, last)
		for i := range last {
			if len(arrived) != last || arrived[i] != i+1 {
				t.Errorf("%s: %v arrive", what, arrived)
				return
			}
		}
	}
	for port := 7000; port < 7004; port++ {
		sender, receiver := n.internet.udp(port, false), n.handset.udp(port, false)
		whileStopped(func() {
			for number := 1; number <= last; number++ {
				sendNumbered(t, sender, n.address, port, number, 100+number%2*2000)
			}
		})
		requireAll("fragments among whole datagrams", receiver)
	}
	flooder, caller, callee := n.internet.udp(0, false), n.internet.udp(5004, true), n.handset.udp(5004, true)
	whileStopped(func() {
		other := netip.MustParseAddr(n.address)
		for i := range 40_000 {
			if i%5000 == 0 {
				other = other.Next()
			}
			sendNumbered(t, flooder, other.String(), 1+i%1000, i, 100)
		}
		for number := 1; number <= last; number++ {
			sendNumbered(t, caller, n.address, 5004, number, 60)
		}
	})
	requireAll("voice beside a flood", callee)
}

func TestAFloodAtAClosedPortCostsAPhoneAMegabyte(t *testing.T) {
	n := newNetwork(t)
	const other = "001010000000002"
	n.write("sims.csv", sims+strings.Replace(strings.SplitN(sims, "\n", 2)[1], imsi, other, 1))
	n.connect()
	stranger := newHost(t, n.dir)
	n.core.start(n.baton, "phone", "sims.csv", "--imsi", other, "--netns", stranger.name, "--at", "plane-1").says("attached at plane-1", 1)
	sender := stranger.udp(0, false)
	for number := range 3000 {
		sendNumbered(t, sender, n.address, 9, number, 1200)
		time.Sleep(500 * time.Microsecond)
	}
	if _, received := stop(n.phone); received < 900_000 || received > 1_000_000 {
		t.Errorf("it took %d bytes", received)
	}
}
