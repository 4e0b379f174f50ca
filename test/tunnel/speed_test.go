package tunnel

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/signed"
)

const (
	benchPhones = 20_000
	benchWindow = 3000 // packets on their way
)

// loader stands in for an anchor and its phones. It keeps a gateway node busy with packets of 88 bytes, which the far end sends back.
type loader struct {
	links   leg.Links
	mesh    *mesh.Mesh
	gossip  *gossip.MeshPeer // a gateway carries nothing until an anchor has answered its poll
	socket  *udp.Conn
	gateway session.NodeID
	class   frame.Class
	perS    int // or zero for as many as it takes

	stamp          frame.Incarnation
	ips            []session.Packet
	room           [session.MTU]byte
	sent, returned int
}

func newLoader(b *testing.B, dir string, t *federation.Topology, anchor session.ShardID, gateway session.NodeID, class frame.Class, perS int) *loader {
	l := &loader{gateway: gateway, class: class, perS: perS}
	credentials, err := deploy.Credentials(dir, t.NodeName(anchor.Node(0)))
	if err == nil {
		l.socket, err = udp.Listen(t.Node(anchor.Node(0)).Address)
	}
	if err == nil {
		l.mesh, err = mesh.New(mesh.Config{Topology: t, Credentials: credentials, Rand: rand.Reader}, l.socket, l)
	}
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = l.socket.Close() })
	l.mesh.SetReady(true)
	l.gossip = gossip.OnMesh(l.mesh, anchor.Node(0), gossip.NewState(t), func(signed.Document) {})
	l.links = leg.Links{Self: anchor.Node(0), Topology: t, Mesh: l.mesh}
	for i := range session.Address(benchPhones) {
		l.ips = append(l.ips, pathtest.UDP(t.PoolsOf(anchor)[0].First+i, pathtest.FarEnd, 5004, 5004, 88, class == frame.Voice))
	}
	return l
}

func (l *loader) Message(now mono.Time, from session.NodeID, msg []byte) {
	l.gossip.Takes(now, from, msg)
}

func (l *loader) Frame(_ mono.Time, _ session.NodeID, b []byte) {
	var f frame.Frame
	switch {
	case !f.Parse(b):
	case !f.Packet.Note() && f.Leg == 0:
		l.returned++
	case f.Packet.Use() != nil:
		l.stamp = f.Packet.Use().To
	}
}

func (l *loader) send(phone int, packet frame.Packet, legs session.Leg) {
	f := frame.Frame{Kind: frame.Outbound, Origin: frame.Origin{ID: uint64(session.NewID(l.links.Self.Shard(), uint64(1+phone))), Epoch: 1, Credit: 1}, Packet: packet}
	for f.Leg = range legs {
		l.links.Send(l.gateway, &f)
	}
}

// run returns how many packets came back.
func (l *loader) run(d time.Duration) int {
	start, sentBefore, before := mono.Now(), l.sent, l.returned
	lost, mark, markAt := l.sent-l.returned, l.sent, start
	for now := start; now.Sub(start) < d; now = mono.Now() {
		l.links.Now = now
		if now.Sub(markAt) > 200*time.Millisecond {
			lost, mark, markAt = max(lost, mark-l.returned), l.sent, now
		}
		until := l.returned + lost + benchWindow
		if l.perS > 0 {
			until = sentBefore + int(now.Sub(start).Seconds()*float64(l.perS))
		}
		if l.stamp == 0 {
			l.send(0, frame.PackNote(l.room[:], l.ips[0].Source(), pathtest.FarEnd, 0, &frame.Ask{}), 1)
			until = 0
		}
		for ; l.sent < until; l.sent++ {
			phone := l.sent % benchPhones
			l.send(phone, frame.Pack(l.room[:], l.stamp, l.class, frame.Number(1+l.sent/benchPhones), l.ips[phone]), 1+session.Leg(l.class))
		}
		l.mesh.Flush(now)
		l.socket.Flush()
		for _, d := range l.socket.Read(now.Add(200*time.Microsecond), now.Add(time.Millisecond)) {
			l.mesh.Receive(mono.Now(), d)
		}
	}
	return l.returned - before
}

// processorTime returns what a process has used, the kernel's forwarding of its packets included.
func processorTime(b *testing.B, pid int) (total time.Duration) {
	tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, task := range tasks {
		text, err := os.ReadFile(task)
		if err != nil {
			b.Fatal(err)
		}
		ns, _ := strconv.ParseInt(strings.Fields(string(text))[0], 10, 64)
		total += time.Duration(ns)
	}
	return total
}

// BenchmarkGateway counts the packets that cross the interfaces of gateway nodes, both ways together.
// BATON_GATEWAY_CPUS gives each node's processors, as "0,1" or as "0 1 2". BATON_GATEWAY_BINARY names another build.
func BenchmarkGateway(b *testing.B) {
	for _, load := range []struct {
		name  string
		class frame.Class
		perS  int
	}{{"data", frame.Data, 0}, {"voice", frame.Voice, 0}, {"voice=20000", frame.Voice, 20_000}} {
		b.Run(load.name, func(b *testing.B) {
			loaders, pids := startGateways(b, load.class, load.perS)
			const span = 3 * time.Second
			run := func(d time.Duration) (packets int, used time.Duration) {
				returned := make(chan int)
				for i, l := range loaders {
					used -= processorTime(b, pids[i])
					go func() { returned <- l.run(d) }()
				}
				for range loaders {
					packets += 2 * <-returned
				}
				for _, pid := range pids {
					used += processorTime(b, pid)
				}
				return packets, used
			}
			run(time.Second)
			for b.Loop() {
				packets, used := run(span)
				if packets == 0 {
					b.Fatal("no packet came back")
				}
				b.ReportMetric(float64(packets)/span.Seconds(), "packets/s")
				b.ReportMetric(used.Seconds()/span.Seconds(), "processors")
				b.ReportMetric(float64(used)/float64(packets), "ns/packet")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// startGateways starts nodes of one route, each with a far end that swaps a packet's addresses, and a loader of its own.
func startGateways(b *testing.B, class frame.Class, perS int) (loaders []*loader, pids []int) {
	cpus := strings.Fields(os.Getenv("BATON_GATEWAY_CPUS"))
	if len(cpus) == 0 {
		cpus = []string{"0"}
	}
	n := newNetwork(b, "taskset")
	dir := filepath.Join(n.dir, "speed")
	baton := func(args ...string) {
		if out, err := exec.Command(n.baton, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
	}
	baton("init", "--ground", fmt.Sprint(len(cpus)), "--planes", "0", "--replicas", "1", "--port", "24500", "--no-orbit")
	t, err := deploy.Load(dir)
	if err != nil {
		b.Fatal(err)
	}
	file := t.Clone()
	nodes := &file.Cores[len(file.Cores)-1].Shards[0].Nodes
	for len(*nodes) < len(cpus) {
		*nodes = append(*nodes, federation.Node{Address: (session.EndpointOf((*nodes)[len(*nodes)-1].Address) + 1).AddrPort()})
	}
	if t, err = federation.New(file); err == nil {
		err = t.Save(filepath.Join(dir, federation.FileName))
	}
	if err != nil {
		b.Fatal(err)
	}
	baton("enrol")
	binary := cmp.Or(os.Getenv("BATON_GATEWAY_BINARY"), n.baton)
	for i, id := range t.GatewaysInService()[:len(cpus)] {
		far := newHost(b, n.dir)
		far.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward; for f in /proc/sys/net/ipv4/conf/*/send_redirects /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done")
		far.run("ip", "route", "add", "default", "dev", "lo") // or it would not be ready
		// The gateway's own probes, which have the reserved flag, must leave as they are.
		far.run("nft", "table ip mirror { chain back { type filter hook prerouting priority -300; ip frag-off & 32768 == 0 ip daddr set ip saddr ip saddr set "+farEnd+"; }; }")
		gateway := exec.Command("taskset", "-c", cpus[i], binary, "gateway", t.NodeName(id), "--netns", far.name, "--dir", dir)
		if err := gateway.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() {
			_ = gateway.Process.Kill()
			_ = gateway.Wait()
		})
		loaders, pids = append(loaders, newLoader(b, dir, t, t.GroundShards[i], id, class, perS)), append(pids, gateway.Process.Pid)
	}
	return loaders, pids
}
