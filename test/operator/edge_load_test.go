package operator

import (
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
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
	if len(all) < 8 {
		b.Skip("it needs eight processors")
	}
	confine(all[2:])
	b.Cleanup(func() { confine(all) })
	e := &loadedEdge{b: b, processors: strings.Join(all[:2], ",")}
	s := startWithEdges(newSite(b), func(settings *federation.EdgeConfig) {
		for i := range 5 {
			address := settings.GNBs[0].Address.As4()
			address[3] = byte(20 + i)
			settings.GNBs = append(settings.GNBs, federation.GNB{ID: uint32(10 + i), Address: netip.AddrFrom4(address)})
		}
	})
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

func (e *loadedEdge) measure(name string, work func()) {
	e.listen()
	if dir := *profiles; dir != "" {
		perf := exec.Command("perf", "record", "-q", "-F", "1999", "-g", "-o", filepath.Join(dir, name+".perf"), "-p", strconv.Itoa(e.pid()))
		must(e.b, perf.Start())
		defer func() { _ = perf.Process.Signal(syscall.SIGINT); _ = perf.Wait() }()
	}
	began, before := time.Now(), e.stat()
	work()
	took, after := time.Since(began), e.stat()
	heard, sent := e.listen()
	fmt.Printf("%-10s %5.2f s, %4.2f processors, %4d MB; frames %d of %d, delay p50 %d p99.9 %d max %d ms, silence %v\n", name, took.Seconds(), (after.CPUTime()-before.CPUTime())/took.Seconds(),
		after.ResidentMemory()>>20, heard.frames, sent, heard.delayMs(0.5), heard.delayMs(0.999), heard.delayMs(1), heard.silence.Round(time.Millisecond))
}

func (e *loadedEdge) register(n int, over time.Duration, masts []*mast) {
	before := count(masts, hasSession)
	e.switchOn(n, over, masts)
	began, last := time.Now(), 0
	for second := 1; second < 60; time.Sleep(100 * time.Millisecond) {
		have := count(masts, hasSession) - before
		if time.Since(began) > time.Duration(second)*time.Second || have == n {
			fmt.Printf("%d@%.1f ", have-last, time.Since(began).Seconds())
			second, last = int(time.Since(began).Seconds())+1, have
		}
		if have == n {
			break
		}
	}
	fmt.Println()
}

func (e *loadedEdge) startCalls() {
	e.register(2500, time.Second, e.callers)
	for _, m := range e.callers {
		e.call(m)
	}
	time.Sleep(time.Second)
}

func (e *loadedEdge) counters() {
	for _, line := range regexp.MustCompile(`(?m)^baton_(\w+)_total ([1-9].*)$`).FindAllStringSubmatch(e.site.edgeMetrics(0), -1) {
		fmt.Printf("%s=%s ", strings.TrimPrefix(line[1], "edge_"), line[2])
	}
	fmt.Println()
}

func BenchmarkEdgeFootprint(b *testing.B) {
	e := newLoadedEdge(b, 25_000)
	e.measure("register", func() { e.register(22_500, 4500*time.Millisecond, e.others) })
	e.startCalls()
	e.measure("calls", func() { time.Sleep(4 * time.Second) })
	e.page(e.others, 1000)
	e.measure("pages", func() { time.Sleep(4 * time.Second) })
	e.counters()
	e.measure("restart", func() {
		e.site.under([]string{"taskset", "-c", e.processors}, "restart", "edge-1")
		time.Sleep(3 * time.Second)
	})
	e.measure("stop", func() {
		e.supervise(syscall.SIGTERM)
		time.Sleep(3 * time.Second)
	})
	e.measure("kill", func() {
		e.supervise(syscall.SIGKILL)
		time.Sleep(3 * time.Second)
	})
	e.counters()
}

func BenchmarkEdgeSurge(b *testing.B) {
	e := newLoadedEdge(b, 102_500)
	e.startCalls()
	e.measure("surge", func() { e.register(100_000, 4*time.Second, e.others) })
	e.counters()
}
