package operator

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"baton/internal/operator/deploy"
	"baton/internal/verify/nr"
)

var profiles = flag.String("perf", "", "have perf record each phase of the edge's benchmarks, in this directory")

// loadedEdge is an edge with two processors to itself, under a footprint.
type loadedEdge struct {
	*footprint
	b          *testing.B
	processors string
	callers    []*mast
	others     []*mast
}

func hasSession(u *nr.UE) bool { return u.Address.IsValid() }

func newLoadedEdge(b *testing.B, subscribers int) *loadedEdge {
	var allowed unix.CPUSet
	must(b, unix.SchedGetaffinity(0, &allowed))
	var all []string
	for cpu := 0; len(all) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			all = append(all, strconv.Itoa(cpu))
		}
	}
	confine := func(to []string) {
		must(b, exec.Command("taskset", "-acp", strings.Join(to, ","), strconv.Itoa(os.Getpid())).Run())
	}
	if len(all) < 10 {
		b.Skip("it needs ten processors")
	}
	confine(all[2:])
	b.Cleanup(func() { confine(all) })
	e := &loadedEdge{b: b, processors: strings.Join(all[:2], ",")}
	s := startWithEdgesOf(newSite(b), 3, 6)
	s.ok("down", "edge-1")
	e.footprint = &footprint{site: s}
	e.start()
	s.provision(subscribers)
	e.footprint = s.footprint()
	e.callers, e.others = e.masts[:2], e.masts[2:]
	return e
}

func (e *loadedEdge) start() { e.site.under([]string{"taskset", "-c", e.processors}, "up", "edge-1") }

// supervise ends the edge, and starts it again as soon as it has exited.
func (e *loadedEdge) supervise(signal syscall.Signal) {
	pidFile, err := os.OpenFile(filepath.Join(e.site.dir, "run", "edge-1.0.0.pid"), os.O_WRONLY, 0)
	must(e.b, err)
	must(e.b, syscall.Kill(e.pid(), signal))
	must(e.b, syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX))
	next := exec.Command("taskset", "-c", e.processors, binary, "edge", "--dir", e.site.dir, "--pid-file-fd", "3")
	next.ExtraFiles = []*os.File{pidFile}
	must(e.b, errors.Join(next.Start(), pidFile.Close()))
	go func() { _ = next.Wait() }()
}

func (e *loadedEdge) pid() int {
	pid, _ := strconv.Atoi(strings.TrimSpace(read(e.b, filepath.Join(e.site.dir, "run", "edge-1.0.0.pid"))))
	return pid
}

func (e *loadedEdge) stat() procfs.ProcStat {
	process, err := procfs.NewProc(e.pid())
	must(e.b, err)
	stat, err := process.Stat()
	must(e.b, err)
	return stat
}

// measure logs what the edge took for some work, and what the calls heard of it. It fails if one was silent for longer than limit.
func (e *loadedEdge) measure(name string, limit time.Duration, work func()) {
	e.listen()
	if dir := *profiles; dir != "" {
		perf := exec.Command("perf", "record", "-q", "-F", "1999", "-g", "-o", filepath.Join(dir, name+".perf"), "-p", strconv.Itoa(e.pid()))
		must(e.b, perf.Start())
		defer func() {
			_ = perf.Process.Signal(syscall.SIGINT) // it may have ended with the edge
			_ = perf.Wait()
		}()
	}
	began, before := time.Now(), e.stat()
	work()
	took, after := time.Since(began).Seconds(), e.stat()
	if after.PID != before.PID {
		before = procfs.ProcStat{}
	}
	heard, sent := e.listen()
	fmt.Printf("%-10s %5.2f s, %4.2f processors, %4d MB; %d of %d frames, delay p50 %d ms, p99.9 %d ms; longest silence %v\n", name, took,
		(after.CPUTime()-before.CPUTime())/took, after.ResidentMemory()>>20, heard.frames, sent, heard.delayMs(0.5), heard.delayMs(0.999), heard.silence.Round(time.Millisecond))
	if heard.silence > limit {
		e.b.Errorf("%s: a call was silent for %v", name, heard.silence)
	}
}

// register switches n UEs on, and prints how many get a session in each second.
func (e *loadedEdge) register(n int, over time.Duration, masts []*mast) {
	done := count(masts, hasSession)
	all := done + n
	e.switchOn(n, over, masts)
	var perSecond []int
	for began := time.Now(); done < all; time.Sleep(100 * time.Millisecond) {
		second, have := int(time.Since(began).Seconds()), count(masts, hasSession)
		if second == 60 {
			e.b.Fatalf("%d UEs have no session", all-have)
		}
		perSecond = append(perSecond, make([]int, second+1-len(perSecond))...)
		perSecond[second] += have - done
		done = have
	}
	fmt.Println("sessions in each second:", perSecond)
}

func (e *loadedEdge) startCalls() {
	e.register(2500, time.Second, e.callers)
	for _, m := range e.callers {
		e.call(m)
	}
	time.Sleep(time.Second)
}

// callLimit is the longest silence that a call survives.
const callLimit = 300 * time.Millisecond

// BenchmarkEdgeFootprint gives an edge 25,000 UEs, 2,500 calls and 1,000 pages a second, and ends its process in each way.
func BenchmarkEdgeFootprint(b *testing.B) {
	e := newLoadedEdge(b, 25_000)
	settle := func() { time.Sleep(4 * time.Second) }
	after := func(signal syscall.Signal) func() {
		return func() {
			e.supervise(signal)
			settle()
		}
	}
	e.measure("register", callLimit, func() { e.register(22_500, time.Second, e.others) })
	e.startCalls()
	e.measure("calls", callLimit, settle)
	e.page(e.others, 1000)
	e.measure("pages", callLimit, settle)
	e.measure("restart", callLimit, after(deploy.EdgeRestartSignal))
	e.measure("kill", callLimit, after(syscall.SIGKILL))
	e.measure("stop", callLimit, after(syscall.SIGTERM))
	if lost := count(e.masts, func(u *nr.UE) bool { return !hasSession(u) || u.Registrations+u.Sessions != 2 }); lost > 0 {
		b.Errorf("%d UEs lost their session", lost)
	}
}

// BenchmarkEdgeSurge switches 100,000 UEs on within a second, beside 2,500 calls.
func BenchmarkEdgeSurge(b *testing.B) {
	e := newLoadedEdge(b, 102_500)
	e.startCalls()
	e.measure("surge", callLimit, func() { e.register(100_000, time.Second, e.others) })
	for line := range strings.Lines(e.site.edgeMetrics(0)) {
		if strings.HasPrefix(line, "baton_edge_registrations") || strings.HasPrefix(line, "baton_edge_overloads") {
			fmt.Print(line)
		}
	}
}
