package operator

import (
	"bufio"
	"encoding/json"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// Bug 947. To prepare its heap, a process maps 4 GiB in one piece.
func TestAnEdgeListensBeforeItPreparesItsHeap(t *testing.T) {
	t.Parallel()
	s := startWithEdgesOf(newSite(t), 1, 1)
	s.ok("down", "edge-1")
	edge := exec.Command(binary, "edge", "--dir", s.dir)
	log, err := edge.StderrPipe()
	must(t, err)
	must(t, edge.Start())
	defer func() {
		must(t, edge.Process.Signal(syscall.SIGTERM))
		must(t, edge.Wait())
	}()
	var line struct {
		Time time.Time
		Msg  string
	}
	for lines := bufio.NewScanner(log); line.Msg != "listening"; {
		lines.Scan()
		must(t, json.Unmarshal(lines.Bytes(), &line))
	}
	process, err := procfs.NewProc(edge.Process.Pid)
	must(t, err)
	prepared := func() bool {
		maps, err := process.ProcMaps()
		must(t, err)
		for _, m := range maps {
			if m.Perms.Write && m.Perms.Private && m.EndAddr-m.StartAddr >= 1<<28 {
				return true
			}
		}
		return false
	}
	for !prepared() {
		if time.Since(line.Time) > time.Minute {
			t.Fatal("it never prepares its heap")
		}
		time.Sleep(20 * time.Millisecond)
	}
	if after := time.Since(line.Time); after < time.Second {
		t.Errorf("its heap is prepared %v after it listens", after)
	}
}
