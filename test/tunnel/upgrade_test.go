package tunnel

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/model/level"
	"baton/internal/operator/api/model"
	"baton/internal/verify/previous"
)

const (
	secondIMSI = "001010000000002"
	frameEvery = 20 * time.Millisecond
	dropsAfter = 300 * time.Millisecond
)

// supervise runs a command again whenever it ends, as systemd does, until the test is over.
func (h *host) supervise(args ...string) *process {
	const loop = `trap 'kill -KILL $child; exit' TERM; while :; do "$@" & child=$!; wait $child; sleep 0.1; done`
	p := h.start(append([]string{"sh", "-c", loop, "sh"}, args...)...)
	h.t.Cleanup(func() {
		_ = p.cmd.Process.Signal(syscall.SIGTERM) // fails if it has ended
		p.finish()
	})
	return p
}

// rollout is a federation of the last release. `baton up` has started ground-1 and plane-1. A supervisor runs
// plane-2 and both gateway nodes, from whichever binary is installed.
type rollout struct {
	*network
	old, new, installed string
}

func newRollout(t *testing.T) *rollout {
	n := newNetwork(t)
	r := &rollout{network: n, old: previous.Binary(t), new: n.baton, installed: filepath.Join(n.dir, "installed")}
	if err := os.RemoveAll(filepath.Join(n.dir, "federation")); err != nil {
		t.Fatal(err)
	}
	r.install(r.old)
	n.baton = r.old
	n.write("sims.csv", sims+strings.Replace(strings.SplitN(sims, "\n", 2)[1], imsi, secondIMSI, 1))
	n.operate("init", "--ground", "1", "--planes", "2", "--no-orbit")
	n.addGatewayNode("127.0.0.1")
	n.up()
	n.operate("subscriber", "set-balance", secondIMSI, "100MB")
	n.operate("down", "plane-2")
	for replica := range 3 {
		n.core.supervise(r.installed, "node", "--name", fmt.Sprint("plane-2.0.", replica))
	}
	n.internet.run("ip", "address", "add", farEnd+"/32", "dev", "lo")
	for number := range 2 {
		n.core.supervise(r.installed, "gateway", fmt.Sprint("gateway.0.", number), "--netns", n.gatewayMachine(number).name).says("is up", 1)
	}
	// What the first machine sends back, while its gateway does not run, goes to the second.
	n.internet.run("sysctl", "net.ipv4.ip_forward=1", "net.ipv4.conf.all.accept_local=1")
	n.internet.run("ip", "rule", "add", "iif", "edge0", "to", "100.64.0.0/10", "lookup", "7")
	n.internet.run("ip", "route", "add", "default", "via", "198.51.100.5", "table", "7")
	r.awaitWell(r.old)
	return r
}

func (r *rollout) install(binary string) { r.core.run("ln", "-sfn", binary, r.installed) }

// roll is an operator's whole work on one machine.
func (r *rollout) roll(to string, names ...string) string {
	r.install(to)
	return r.core.run(append([]string{r.new, "upgrade", "--to", to}, names...)...)
}

func (r *rollout) refuses(why string, args ...string) {
	r.t.Helper()
	if p := r.core.start(append([]string{r.new}, args...)...); p.finish() || !strings.Contains(p.output(), why) {
		r.t.Fatalf("want a refusal with %q: %v", why, p)
	}
}

type statusJSON struct {
	model.Status
	Releases []struct {
		Level level.Level
		Who   []string
	}
}

// awaitWell waits until a binary's `status` exits 0. No leader may have had a message that it cannot read.
func (r *rollout) awaitWell(binary string) (status statusJSON) {
	r.t.Helper()
	var p *process
	eventually(r.t, func() bool {
		p = r.core.start(binary, "status", "--json")
		return p.finish()
	}, func() string { return p.String() })
	if err := json.Unmarshal([]byte(p.output()), &status); err != nil {
		r.t.Fatal(err, p)
	}
	for _, shard := range status.Shards {
		if malformed := shard.Leader.Counters["messages_malformed"]; malformed > 0 {
			r.t.Errorf("the leader of %s could not read %d messages", shard.Name, malformed)
		}
	}
	return status
}

// awaitUpgraded waits until `status` shows this release on so many processes, and the last on the others.
func (r *rollout) awaitUpgraded(want int) (status statusJSON) {
	r.t.Helper()
	eventually(r.t, func() bool {
		status = r.awaitWell(r.new)
		has := map[level.Level]int{}
		for _, release := range status.Releases {
			has[release.Level] += len(release.Who)
		}
		return has[level.Newest] == want && has[level.Previous] == 11-want
	}, func() string { return fmt.Sprintf("want %d upgraded: %v", want, status.Releases) })
	return status
}

// caller is a phone that moves from plane to plane in a call, which is a ping marked as voice. It has 1 s for each move.
type caller struct {
	imsi, address string
	host          *host
	phone, call   *process
}

func (r *rollout) startCaller(binary, imsi string, flags ...string) *caller {
	c := &caller{imsi: imsi, host: newHost(r.t, r.dir)}
	c.phone = r.core.start(append([]string{binary, "phone", "sims.csv", "--imsi", imsi, "--netns", c.host.name,
		"--at", "plane-1,plane-2", "--every", "2s", "--overlap", "1s"}, flags...)...)
	c.phone.says("attached at", 1)
	c.address = regexp.MustCompile(`address (\S+) `).FindStringSubmatch(c.phone.output())[1]
	c.host.run("nft", `table ip test { counter down {}; chain in { type filter hook prerouting priority -450; iifname "baton0" counter name down; }; }`)
	r.internet.run("nft", fmt.Sprintf(`table ip test { counter up%[1]s {}; chain in { type filter hook input priority 0; ip saddr %[2]s counter name up%[1]s; }; }`, imsi, c.address))
	c.call = c.host.start("ping", "-Q", "0xb8", "-i", fmt.Sprint(frameEvery.Seconds()), farEnd)
	c.call.says("bytes from", 1)
	return c
}

func (c *caller) awaitHandovers(n int) {
	c.phone.says("handed over to", strings.Count(c.phone.output(), "handed over to")+n)
}

// longestLoss returns the longest run of frames that did not come back in time, and how many were sent.
func longestLoss(t testing.TB, pings string) (longest time.Duration, sent int64) {
	sent = numbers(t, `(\d+) packets transmitted`, pings)[0]
	answered := []int64{0, sent + 1}
	for _, match := range regexp.MustCompile(`icmp_seq=(\d+) ttl=\d+ time=([\d.]+) ms`).FindAllStringSubmatch(pings, -1) {
		frame, _ := strconv.ParseInt(match[1], 10, 64) // digits, by the pattern
		if took, _ := time.ParseDuration(match[2] + "ms"); took <= dropsAfter {
			answered = append(answered, frame)
		}
	}
	slices.Sort(answered)
	for i := range answered[1:] {
		longest = max(longest, time.Duration(answered[i+1]-answered[i]-1)*frameEvery)
	}
	return longest, sent
}

// hangUp checks that the call never dropped, and that the bill is what arrived.
func (r *rollout) hangUp(c *caller) {
	r.t.Helper()
	pings := c.call.interrupt()
	longest, sent := longestLoss(r.t, pings)
	r.t.Logf("%s sent %d frames through %d handovers; the longest loss was %v", c.imsi, sent, strings.Count(c.phone.output(), "handed over to"), longest)
	if longest >= dropsAfter || strings.Contains(pings, "DUP!") || strings.Count(c.phone.output(), "attached") != 1 {
		r.t.Errorf("the call dropped, had a frame twice, or lost its session: %v", c.phone)
	}
	stop(c.phone)
	_, down := c.host.counter("down")
	var billed []int64
	var up int64
	eventually(r.t, func() bool {
		_, up = r.internet.counter("up" + c.imsi)
		billed = numbers(r.t, `uplink bytes\s+([\d,]+)\s+downlink bytes\s+([\d,]+)`, r.core.run(r.new, "billing", "show", c.imsi))
		return billed[0] == up && billed[1] == down
	}, func() string {
		return fmt.Sprintf("%s is billed %v, and %d and %d bytes arrived", c.imsi, billed, up, down)
	})
}

func TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls(t *testing.T) {
	r := newRollout(t)
	callers := []*caller{r.startCaller(r.old, imsi), r.startCaller(r.new, secondIMSI)}

	r.roll(r.new, "ground-1.0.1", "plane-1.0.2", "plane-2.0.0", "gateway.0.1")
	status := r.awaitUpgraded(4)
	r.refuses(fmt.Sprint("of level ", level.Previous), "upgrade", "finalise")
	r.kill(fmt.Sprint("ground-1.0.", status.Shards[0].Leader.Leader))
	callers[0].awaitHandovers(1)
	r.roll(r.new)
	r.awaitUpgraded(11)
	r.core.run(r.new, "subscriber", "top-up", secondIMSI, "1MB", "--key", "upgraded")

	r.roll(r.old)
	r.awaitWell(r.old)
	r.core.run(r.old, "subscriber", "top-up", secondIMSI, "1MB", "--key", "upgraded")

	r.roll(r.new)
	if again := r.roll(r.new); !strings.Contains(again, "Restarted 0 ") {
		t.Errorf("a second run says: %s", again)
	}
	r.baton = r.new
	r.operate("backup", "before")
	if said := r.operate("upgrade", "finalise"); !strings.Contains(said, "billing job") { // bug 502
		t.Errorf("finalise does not say that old billing jobs stop: %s", said)
	}
	for _, shard := range r.awaitUpgraded(11).Shards {
		if shard.Leader.Level != level.Newest {
			t.Errorf("%s is at level %d", shard.Name, shard.Leader.Level)
		}
	}
	r.refuses("has been finalised", "upgrade", "--to", r.old)
	callers[0].phone.says("of the federation file, by radio", 1)
	for _, c := range callers {
		c.awaitHandovers(1)
	}
	for _, c := range callers {
		r.hangUp(c)
	}
	r.wantBalance(callers[1], 101_000_000)

	r.core.run("mkdir", "old-phones")
	r.write("old-phones/federation.yaml", r.operate("bundle", "--phone", "--out", "-"))
	late := r.startCaller(r.old, imsi, "--dir", "old-phones")
	late.call.says("bytes from", 10)

	r.goBackBy("before")
}

// goBackBy takes the manual's way back from a finalised federation (bug 501).
func (r *rollout) goBackBy(backup string) {
	r.core.run("mkdir", "keys")
	r.core.run("cp", "-a", "federation/secrets", "keys")
	spare := r.internet // a machine on which none of its nodes runs
	spare.run(r.old, "init", "--dir", "back", "--from-backup", backup, "--keys-from", "keys", "--stopped-at", "now", "--pool", "10.64.0.0/10", "--pool-never-used")
	r.t.Cleanup(func() { spare.run(r.old, "down", "--dir", "back") })
	spare.run(r.old, "up", "--dir", "back")
	if said := spare.run(r.old, "restore", "--dir", "back", backup); !strings.Contains(said, "Restored 2 subscribers") {
		r.t.Errorf("the earlier release says: %s", said)
	}
}

// wantBalance waits until a caller that has hung up has that credit left, less the bytes that arrived.
func (r *rollout) wantBalance(c *caller, credit int64) {
	r.t.Helper()
	_, up := r.internet.counter("up" + c.imsi)
	_, down := c.host.counter("down")
	var view model.SubscriberView
	eventually(r.t, func() bool {
		return json.Unmarshal([]byte(r.operate("subscriber", "show", c.imsi, "--json")), &view) == nil && view.BalanceBytes == credit-up-down
	}, func() string { return fmt.Sprintf("the balance is %d, want %d", view.BalanceBytes, credit-up-down) })
}

// No election fits in this overlap, so each leader must pass its shard on as it stops.
func TestRestartsDropNoCallInShortMovesThatNobodyForesaw(t *testing.T) {
	r := &rollout{network: newNetwork(t).up()}
	r.new = r.baton
	r.core.start(r.baton, "gateway", "--netns", r.internet.name, "--address", farEnd).says("is up", 1)
	c := r.startCaller(r.baton, imsi, "--every", "600ms", "--overlap", "600ms")
	r.operate("restart")
	c.awaitHandovers(1)
	r.hangUp(c)
	for _, shard := range r.awaitWell(r.baton).Shards {
		if shard.Leader.Counters["replica_campaigns"] > 0 {
			t.Errorf("the leader of %s came by an election", shard.Name)
		}
	}
	if strings.Contains(c.phone.output(), "resumed") {
		known.BugByChance(t, 1311, fmt.Errorf("a move was missed: %v", c.phone))
	}
}
