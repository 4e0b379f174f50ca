package operator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/proctest"
	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
	"baton/internal/verify/nr"
)

// inOwnNetwork runs the test again, in a network namespace of its own, and reports whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	if os.Getenv(builtBinary) != "" {
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root, and iproute2")
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), builtBinary+"="+binary), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := again.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	return false
}

// rack is a bridge with the cores and the gNBs on it, and a network namespace for the machine of each member of the first edge.
type rack struct {
	*site
	running map[string]*exec.Cmd
}

const rackN2, rackN3 = "198.51.100.100", "198.51.100.101"

func machineOf(member string) (namespace string, number int) {
	number = 1 + slices.Index(members[:], member)
	return fmt.Sprintf("baton-test-%d-%d", os.Getpid(), number), number
}

func macOf(member string) string {
	_, number := machineOf(member)
	return fmt.Sprint("02:00:00:00:00:0", number)
}

// sh has $M for a member's namespace, and $N for its number.
func (r rack) sh(member, script string) string {
	r.t.Helper()
	namespace, number := machineOf(member)
	cmd := exec.Command("sh", "-ec", script)
	cmd.Env = append(os.Environ(), "M="+namespace, fmt.Sprint("N=", number))
	out, err := cmd.CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

func newRack(t *testing.T) rack {
	r := rack{newSite(t), map[string]*exec.Cmd{}}
	r.sh("", `ip link set lo up; ip link add br0 address 02:00:00:00:00:09 up type bridge
		for last in 9 11 12 102; do ip address add 198.51.100.$last/24 dev br0; done`)
	r.ok("init", "--ground", "1", "--planes", "2", "--no-orbit", "--host", "198.51.100.9", "--mirror",
		"--gnb", "198.51.100.11,198.51.100.12", "--edge", rackN2+",198.51.100.102", "--n3", rackN3+",198.51.100.102")
	topology := r.topology()
	edge := topology.CoreNamed("edge-1")
	edge.Edge.Address = nil
	for i := range members {
		edge.Shards[0].Nodes[i].Address = netip.MustParseAddrPort(fmt.Sprintf("198.51.100.%d:17100", i+1))
	}
	must(t, topology.Save(filepath.Join(r.dir, federation.FileName)))
	t.Cleanup(func() { r.removeMemory("*") })
	r.up()
	t.Cleanup(func() {
		for member := range r.running {
			r.powerOff(member)
		}
	})
	for _, member := range members {
		r.powerOn(member)
	}
	return r
}

func (r rack) powerOn(member string) {
	r.sh(member, `ip netns add $M; ip link add port$N up master br0 type veth peer name eth0 address `+macOf(member)+` netns $M
		ip -n $M address add 198.51.100.$N/24 dev eth0; ip -n $M link set lo up; ip -n $M link set eth0 up`)
	r.start(member)
}

// start gives a member no more privileges than its systemd unit does.
func (r rack) start(member string) {
	namespace, _ := machineOf(member)
	log, err := os.OpenFile(filepath.Join(r.dir, "run", member+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(r.t, err)
	cmd := exec.Command("ip", "netns", "exec", namespace, "setpriv", "--bounding-set", "-all,+net_raw,+net_admin", binary, "edge", "--dir", r.dir, member)
	cmd.Stderr = log
	must(r.t, errors.Join(cmd.Start(), log.Close()))
	r.running[member] = cmd
}

func (r rack) restart(member string) {
	must(r.t, errors.Join(r.running[member].Process.Signal(deploy.EdgeRestartSignal), r.running[member].Wait()))
	r.start(member)
}

// unplug leaves the member's link up, so that its kernel does not know.
func (r rack) unplug(member string) { r.sh(member, "ip link set port$N nomaster") }

// powerOff ends the member and the keeper of its sockets.
func (r rack) powerOff(member string) {
	r.unplug(member)
	for _, pid := range strings.Fields(r.sh(member, "ip netns pids $M")) {
		number, err := strconv.Atoi(pid)
		must(r.t, err)
		_ = syscall.Kill(number, syscall.SIGKILL) // it may have ended
	}
	_ = r.running[member].Wait() // it has been killed
	delete(r.running, member)
	r.sh(member, "ip link delete port$N; ip netns delete $M")
}

// paired waits until the members' logs say that they are a pair, and the gNBs' machine has the active one's MAC address for N3.
func (r rack) paired() (active string) {
	r.t.Helper()
	roleOf := func(member string) string {
		roles := regexp.MustCompile(`"role":"(\w+)"`).FindAllStringSubmatch(`"role":"none"`+read(r.t, filepath.Join(r.dir, "run", member+".log")), -1)
		return roles[len(roles)-1][1]
	}
	eventually(r.t, func() error {
		known := r.sh("", "ip neighbour show "+rackN3)
		for i := range members {
			if active = members[i]; roleOf(active) == "active" && roleOf(members[1-i]) == "mirror" && strings.Contains(known, macOf(active)) {
				return nil
			}
		}
		return fmt.Errorf("its members are %s and %s, and N3 is known as %s", roleOf(members[0]), roleOf(members[1]), known)
	})
	return active
}

// listen counts each call's silence, either way, in the frames sent meanwhile, so a stall of the test itself is not held against the edge.
// The function that it returns gives the longest since its last call.
func (c *standardCalls) listen() (longest func() time.Duration) {
	type way struct {
		arrived int64
		sinceAt int
	}
	var most int
	var look func()
	ways := make([][2]way, len(c.ues))
	look = func() {
		for i := range ways {
			for direction, arrived := range [2]int64{c.street.handset(i).up, int64(len(c.heard[i]))} {
				w := &ways[i][direction]
				if arrived != w.arrived {
					*w = way{arrived, c.frames}
				}
				most = max(most, c.frames-w.sinceAt)
			}
		}
		c.loop.After(frameEvery/4, look)
	}
	c.loop.Do(look)
	return func() (silence time.Duration) {
		c.loop.Do(func() { silence, most = time.Duration(most)*frameEvery, 0 })
		return silence
	}
}

// shuttle hands every second UE to and fro between two gNBs. The function that it returns waits until each has made two more handovers.
func (c *standardCalls) shuttle(towers [2]*tower) (goOn func()) {
	var next func(turn int)
	next = func(turn int) {
		u := c.ues[2*turn%len(c.ues)]
		for i, from := range towers {
			if u.Cell() == from.GNB && u.Serving() && c.talking {
				from.HandOver(u, towers[1-i].GNB, nr.Completes) // it does nothing while one is under way
			}
		}
		c.loop.After(frameEvery, func() { next(turn + 1) })
	}
	c.loop.Do(func() { next(0) })
	return func() {
		c.site.t.Helper()
		before := map[*nr.UE]int{}
		c.loop.Do(func() {
			for i := 0; i < len(c.ues); i += 2 {
				before[c.ues[i]] = c.ues[i].Handovers + 2
			}
		})
		c.awaitAll("handovers go on", func(u *nr.UE) bool { return u.Handovers >= before[u] })
	}
}

func TestAPairsAddressesMoveWhenAMachineDiesPausesOrIsCutOff(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	r := newRack(t)
	a := r.air()
	towers := [2]*tower{a.tower(1), a.tower(2)}
	a.loop.Do(func() { towers[0].Forwards, towers[1].Forwards = true, true })
	c := a.calls(40, towers[0])
	c.talk()
	longestSilence, handoversGoOn := c.listen(), c.shuttle(towers)

	for _, fault := range []struct {
		name     string
		do, undo func(member string)
	}{
		{"restarts its member", r.restart, func(string) {}},
		{"dies", r.powerOff, func(member string) { r.forgetMemory(member); r.powerOn(member) }},
		{
			"pauses",
			func(member string) { proctest.Signal(t, r.running[member].Process.Pid, syscall.SIGSTOP) },
			func(member string) { proctest.Signal(t, r.running[member].Process.Pid, syscall.SIGCONT) },
		},
		{"is cut off", r.unplug, func(member string) { r.sh(member, "ip link set port$N master br0") }},
	} {
		active := r.paired()
		handoversGoOn()
		fault.do(active)
		handoversGoOn()
		if known := r.sh("", "ip neighbour show "+rackN3); strings.Contains(known, macOf(active)) {
			t.Fatalf("after the machine of %s %s, N3 is still known as %s", active, fault.name, known)
		}
		fault.undo(active)
		r.paired()
		handoversGoOn()
		c.talk()
		silence := longestSilence()
		if t.Logf("the machine of %s %s: the longest silence is %v", active, fault.name, silence); silence >= 300*time.Millisecond {
			t.Error("a call has dropped")
		}
	}

	c.checkSessionsKept()
	a.loop.Do(func() {
		c.talking = false
		for i, heard := range c.heard {
			for frame, copies := range heard {
				if copies > 1 {
					t.Errorf("%v has heard frame %d twice", c.ues[i], frame)
				}
			}
		}
		c.unbilledFrames = r.takeovers()
	})
	c.awaitExactBills()
	a.loop.Do(func() { must(t, errors.Join(towers[0].ended, towers[1].ended)) })
}
