// Command roofline prints the least that calls and handovers can cost on this machine, and how far above that some runs of the lab were.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/roofline"
)

func main() {
	turn := flag.Duration("turn", 3*time.Millisecond, "the time from one turn of a node to the next")
	where := flag.Bool("where", false, "print where each run's time went; it must have been played with --timesheet")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: roofline [-turn 3ms] [-where] [DIR...]\nEach DIR is the --out of a `baton lab run` on this machine. Run it while the machine is idle.")
		flag.PrintDefaults()
	}
	flag.Parse()
	if err := run(os.Stdout, *turn, *where, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "roofline:", err)
		os.Exit(2)
	}
}

func run(out io.Writer, turn time.Duration, where bool, dirs []string) error {
	if turn <= 0 || turn > time.Second {
		return fmt.Errorf("-turn %v must be above 0, and at most 1s", turn)
	}
	reports := make([]check.Report, len(dirs))
	for i, dir := range dirs {
		if err := readReport(filepath.Join(dir, "report.json"), &reports[i]); err != nil && (!where || !errors.Is(err, os.ErrNotExist)) {
			return err
		}
	}
	c, err := roofline.Measure(time.Second/2, turn)
	if err != nil {
		return err
	}
	if where {
		return printWhere(out, c, turn, dirs, reports)
	}
	lines := fmt.Sprintf(`What this machine takes	ns
An empty turn	%.0f
The first datagram of a run, at both ends	%.0f
Each further one	%.0f
Sealing a full datagram	%.0f
Sealing a voice record	%.0f
Deriving a key	%.0f
A cache line that is fetched ahead	%.1f

Node µs for a call-second	serving	relay	anchor	turns	floor	Baton	ratio
`, c.Turn, c.Run, c.Datagram, c.Seal, c.Record, c.Derive, c.Line)
	row := func(name string, f roofline.Floor) string {
		return fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f", name, f.Serving, f.Relay, f.Anchor, f.Turns, f.Total())
	}
	lines += row("5,000 calls on 6 nodes", c.Floor(roofline.Load{Calls: 5000, Nodes: 6, Turn: turn})) + "\t\t\n"
	for i, r := range reports {
		floor, took := c.Floor(nodeLoad(&r, turn)), r.Cost.NodeCPUSeconds*1e6/callSeconds(&r)
		lines += row(dirs[i], floor) + fmt.Sprintf("\t%.0f\t%.1f\n", took, took/floor.Total())
	}
	lines += edgeLines(c, dirs, reports)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, lines); err != nil {
		return err
	}
	return table.Flush()
}

// edgeLines gives the floors of edges, and holds the runs that had any against those.
func edgeLines(c roofline.Costs, dirs []string, reports []check.Report) string {
	const turn = edgeTurn
	lines := "\nEdge µs for a call-second\tgNBs batch\tthey do not\ta mirror adds\n"
	for _, calls := range []int{2500, 25_000} {
		lines += fmt.Sprintf("%d calls\t%.0f\t%.0f\t%.0f\n", calls, c.EdgeFloor(calls, turn, true), c.EdgeFloor(calls, turn, false), c.MirrorFloor(calls, turn))
	}
	lines += fmt.Sprintf("\nEdge µs, with mirrors, for an N2 handover: %.1f; an idle move: %.1f; a page and its release: %.1f\n",
		c.ProcedureFloor(roofline.Handover), c.ProcedureFloor(roofline.IdleMove), c.ProcedureFloor(roofline.Page))
	heading := "\nEdge seconds\tpackets\tprocedures\tfloor\tBaton\tratio\tif gNBs do not batch\n"
	for i, r := range reports {
		if r.Cost.EdgeProcesses == 0 {
			continue
		}
		load := edgeLoad(&r)
		unbatched, _ := c.EdgesFloor(load)
		load.Batched = true
		packets, procedures := c.EdgesFloor(load)
		took := r.Cost.EdgeCPUSeconds
		lines += heading + fmt.Sprintf("%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", dirs[i], packets, procedures, packets+procedures, took, took/(packets+procedures), took/(unbatched+procedures))
		heading = ""
	}
	return lines
}

const edgeTurn = time.Millisecond

func callSeconds(r *check.Report) float64 {
	const framesPerS = 100 // of a call, both ways
	return float64(r.Frames.Sent) / framesPerS
}

func nodeLoad(r *check.Report, turn time.Duration) roofline.Load {
	return roofline.Load{Calls: int(r.Calls.Count), Nodes: r.Cost.NodeProcesses, Turn: turn, Relayed: r.Cost.LinkBytes.Crosslink > 0}
}

func edgeLoad(r *check.Report) roofline.EdgeLoad {
	return roofline.EdgeLoad{
		Calls: int(r.Calls.Count), Packets: r.Frames.Sent + r.Data.Sent, Turn: edgeTurn,
		Handovers: r.NR.Handovers, IdleMoves: r.Handovers.Completed - min(r.NR.Handovers, r.Handovers.Completed), Pages: r.NR.Pages,
	}
}

func readReport(path string, r *check.Report) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, r); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if r.Calls.Count == 0 || r.Frames.Sent == 0 {
		return fmt.Errorf("%s has no calls", path)
	}
	return nil
}
