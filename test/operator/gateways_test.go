package operator

import (
	bin "encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netns"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/phone"
)

const listenPort = 5004

// edges is a data network behind gateway nodes that are processes of their own. Each has a network namespace, with the far end in it.
type edges struct {
	site   *site
	street *street

	mu    sync.Mutex
	sent  uint32             // frames, by each phone
	heard []map[uint32][]int // by phone and frame, the nodes that sent it out
}

// open makes a node's namespace, and listens in it.
func (e *edges) open(node int) (namespace string) {
	t := e.site.t
	namespace = fmt.Sprintf("baton-edge-%d-%d", os.Getpid(), node)
	if out, err := exec.Command("ip", "netns", "add", namespace).CombinedOutput(); err != nil {
		t.Skipf("cannot make a network namespace, which takes root and iproute2: %v: %s", err, out)
	}
	t.Cleanup(func() { must(t, exec.Command("ip", "netns", "delete", namespace).Run()) })
	var socket *net.UDPConn
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with this goroutine
		handle, err := netns.GetFromName(namespace)
		if err == nil {
			defer func() { _ = handle.Close() }()
			err = netns.Set(handle)
		}
		if err == nil {
			socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: listenPort})
		}
		opened <- err
	}()
	must(t, <-opened)
	must(t, socket.SetReadBuffer(4<<20))
	t.Cleanup(func() { must(t, socket.Close()) })
	go func() {
		for payload := make([]byte, 100); ; {
			if _, err := socket.Read(payload); err != nil {
				return
			}
			e.mu.Lock()
			frames, n := e.heard[bin.BigEndian.Uint32(payload)], bin.BigEndian.Uint32(payload[4:])
			frames[n] = append(frames[n], node)
			e.mu.Unlock()
		}
	}()
	return namespace
}

// run starts a gateway node, and returns what ends it with a signal.
func (e *edges) run(node int, namespace string) (end func(syscall.Signal)) {
	cmd := e.site.command("gateway", fmt.Sprint("gateway.0.", node), "--netns", namespace, "--address", farEnd.Addr().String())
	must(e.site.t, cmd.Start())
	end = func(signal syscall.Signal) {
		_ = cmd.Process.Signal(signal) // fails if it has ended
		_ = cmd.Wait()
	}
	e.site.t.Cleanup(func() { end(syscall.SIGKILL) })
	return end
}

// speak has every phone send a numbered frame. It runs under the street's lock.
func (e *edges) speak(now mono.Time) {
	e.mu.Lock()
	n := e.sent
	e.sent++
	e.mu.Unlock()
	for i, h := range e.street.handsets {
		ip := pathtest.UDP(h.Address, farEnd, listenPort, listenPort, uplinkBytes, true)
		bin.BigEndian.PutUint32(ip[28:], uint32(i))
		bin.BigEndian.PutUint32(ip[32:], n)
		e.street.beam.SendPacket(now, phone.Index(i), ip)
	}
}

func (e *edges) frames() uint32 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sent
}

// carrying waits until each of these nodes, and no other, carries about an equal share of the phones.
func (e *edges) carrying(nodes ...int) {
	e.site.t.Helper()
	eventually(e.site.t, func() error {
		latest, shares := e.frames()-10, map[int]int{}
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, frames := range e.heard {
			for _, node := range frames[latest] {
				shares[node]++
			}
		}
		even := len(e.heard) / len(nodes)
		if len(shares) != len(nodes) || slices.ContainsFunc(nodes, func(node int) bool { return shares[node] < even*2/3 || shares[node] > even*4/3 }) {
			return fmt.Errorf("the nodes carry %v of %d phones, want %v to share them", shares, len(e.heard), nodes)
		}
		return nil
	})
}

// during judges the frames that are sent while something is done. Silence is counted in frames, so a stall of the test itself does not add to it.
func (e *edges) during(what string, mostSilence time.Duration, do func()) {
	e.site.t.Helper()
	from := e.frames()
	do()
	until := e.frames()
	time.Sleep(500 * time.Millisecond)
	e.mu.Lock()
	defer e.mu.Unlock()
	longest := frameEvery
	for p, frames := range e.heard {
		silence := frameEvery
		for n := from; n < until; n++ {
			if silence += frameEvery; len(frames[n]) > 0 {
				silence = frameEvery
			}
			longest = max(longest, silence)
			if len(frames[n]) > 1 {
				e.site.t.Errorf("%s: frame %d of phone %d went out by %v", what, n, p, frames[n])
			}
		}
	}
	e.site.t.Logf("%s: at most %v between frames, of %d from each phone", what, longest, until-from)
	if longest > mostSilence || until == from {
		e.site.t.Errorf("%s: %v between frames, want at most %v", what, longest, mostSilence)
	}
}

func TestGatewayNodesShareARouteAndComeAndGoUnderCalls(t *testing.T) {
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		t.Skipf("this machine has no TUN interfaces: %v", err)
	}
	const phones = 90
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(phones)
	e := &edges{site: s}
	for range phones {
		e.heard = append(e.heard, map[uint32][]int{})
	}
	namespaces := []string{e.open(0), e.open(1), e.open(2)}
	ends := []func(syscall.Signal){e.run(0, namespaces[0]), nil, nil}
	e.street = s.phonesOnly(phones)
	e.street.attach("plane-1")
	e.street.mu.Lock()
	e.street.onFrame = e.speak
	e.street.mu.Unlock()
	e.carrying(0)

	gatewayNodes := func(f *federation.File) *[]federation.Node { return &f.Cores[len(f.Cores)-1].Shards[0].Nodes }
	e.during("two nodes are added", frameEvery, func() {
		port := freePorts(t)
		s.says(0, "Add the gateway node gateway.0.2", "apply", s.wish(func(f *federation.File) {
			*gatewayNodes(f) = append(*gatewayNodes(f), federation.Node{Address: onPort(port).Address}, federation.Node{Address: onPort(port + 1).Address})
		}))
		ends[1], ends[2] = e.run(1, namespaces[1]), e.run(2, namespaces[2])
		e.carrying(0, 1, 2)
	})
	s.allIsWell()
	e.during("one is stopped, and started again", frameEvery, func() {
		ends[0](syscall.SIGTERM)
		e.carrying(1, 2)
		e.run(0, namespaces[0])
		e.carrying(0, 1, 2)
	})
	e.during("one dies", 150*time.Millisecond, func() {
		ends[1](syscall.SIGKILL)
		e.carrying(0, 2)
	})
	s.reports("gateway.0.1 does not answer or is not ready; other gateway nodes carry its share (gateway_down)")
	s.says(2, "add `retire: true`", "apply", s.wish(func(f *federation.File) { *gatewayNodes(f) = (*gatewayNodes(f))[:2] }))
	e.during("the dead one and a running one are retired", frameEvery, func() {
		s.says(0, "Retire the gateway node gateway.0.2", "apply", s.wish(func(f *federation.File) {
			(*gatewayNodes(f))[1].Retire, (*gatewayNodes(f))[2].Retire = true, true
		}))
		e.carrying(0)
		ends[2](syscall.SIGTERM)
	})
	s.allIsWell()
	s.says(2, "no gateway node would be left", "apply", s.wish(func(f *federation.File) { (*gatewayNodes(f))[0].Retire = true }))
	e.during("a new one takes the place of the dead one", frameEvery, func() {
		s.says(0, "Add the gateway node gateway.0.1", "apply", s.wish(func(f *federation.File) {
			(*gatewayNodes(f))[1] = federation.Node{Address: onPort(freePorts(t)).Address}
		}))
		e.run(1, namespaces[1])
		e.carrying(0, 1)
	})
	s.allIsWell()
}
