package timesheet

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func ms(n int) mono.Time { return mono.Time(time.Duration(n) * time.Millisecond) }

func TestASilenceIsSplitByTheHandoversSteps(t *testing.T) {
	marks := []mono.Time{ms(100), ms(120), ms(127)}
	for name, c := range map[string]struct {
		from, to int
		uplink   bool
		marks    []mono.Time
		want     [gapSteps]int32
	}{
		"downlink":                        {95, 133, false, marks, [gapSteps]int32{beforeLeaving: 5000, retuning: 20000, committing: 7000, resuming: 6000}},
		"heard before the commit is told": {100, 125, false, marks, [gapSteps]int32{retuning: 20000, committing: 5000}},
		"uplink, heard later":             {130, 170, true, marks, [gapSteps]int32{retuning: 20000, committing: 7000, phaseAndPath: 13000}},
		"at another time":                 {600, 650, false, marks, [gapSteps]int32{elsewhere: 50000}},
		"never handed over":               {95, 4095, false, nil, [gapSteps]int32{elsewhere: 4000000}},
	} {
		g := Gap{Uplink: c.uplink}
		if g.split(ms(c.from), ms(c.to), c.marks); g.Steps != c.want {
			t.Errorf("%s: %v, not %v", name, g.Steps, c.want)
		}
	}
}

func TestStagingEndsBeforeTheLastSpares(t *testing.T) {
	p := &Process{ID: 7, polls: []poll{{ms(0), 500, 0}, {ms(1200), 3500, 0}, {ms(1400), 5500, 0}, {ms(1600), 5400, 0}, {ms(9000), 5503, 0}, {ms(12000), 9000, 0}}}
	var s Sheet
	s.staging(p, 1, storm{known: ms(1000), closes: ms(10000)})
	if got, want := *s.Phases[0].Parts[7], (Part{5000, 400 * time.Millisecond}); got != want {
		t.Errorf("%+v, not %+v", got, want)
	}
}

// hosts returns ten that have each attached 100 UEs in a second, at half of their two processors.
func hosts() (sheets []*Sheet) {
	for i := range 10 {
		p := &Process{ID: session.CoreID(i + 1).Shard(0).Node(0), Core: session.CoreID(i + 1), Role: Crowd}
		s := &Sheet{Host: fmt.Sprint("host", i), Processors: 2, Start: ms(1000 * i), Processes: []*Process{p}}
		for tick := range 5 {
			s.Ticks, s.Load = append(s.Ticks, s.Start+ms(1000*tick)), append(s.Load, Load{inUser: 600, inKernel: 400, idle: 1000})
			p.Use = append(p.Use, Use{computing: 600, calling: 400, queued: 300, busiest: 500})
		}
		s.phase(Attach, 0, s.Start).credit(p.ID, 100, time.Second)
		sheets = append(sheets, s)
	}
	return sheets
}

func TestTheTableSaysWhyTheLastWasLast(t *testing.T) {
	for want, spoil := range map[string]func(*Sheet){
		"waiting": func(*Sheet) {},
		"kill": func(s *Sheet) {
			s.Faults = []history.Fault{{Kind: history.Kill, From: s.Start, Until: s.Start + 1, Nodes: []session.NodeID{s.Processes[0].ID}}}
		},
		"25% stolen":         func(s *Sheet) { s.Load[2] = Load{inUser: 600, inKernel: 400, stolen: 1000} },
		"50% queued":         func(s *Sheet) { s.Processes[0].Use[3][queued] = 2400 },
		"83% busy":           func(s *Sheet) { s.Processes[0].Use[2][busiest], s.Processes[0].Use[3][busiest] = 1000, 1000 },
		"3.0 times the work": func(s *Sheet) { s.Phases[0].credit(s.Processes[0].ID, 200, 0) },
	} {
		sheets := hosts()
		sheets[4].Phases[0].credit(sheets[4].Processes[0].ID, 0, 3*time.Second)
		spoil(sheets[4])
		table := Table(sheets, nil)
		for _, cell := range []string{"| host4: " + want + " |", "| 1.0/1.0/3.0 of 10 |", "| 30/20/0/0/50 |", "| 6.0/4.0/0.0/3.0 |"} {
			if !strings.Contains(table, cell) {
				t.Errorf("no %q in\n%s", cell, table)
			}
		}
	}
}

func TestTheKeeperTellsWorkFromSleep(t *testing.T) {
	var subjects []Subject
	for _, script := range []string{"while :; do :; done", "exec sleep 60"} {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", script)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
		subjects = append(subjects, Subject{PID: func() int { return cmd.Process.Pid }})
	}
	ctx, stop := context.WithCancel(t.Context())
	samples := 0
	subjects = append(subjects, Subject{PID: func() int {
		if samples++; samples == 5 {
			stop()
		}
		return 0
	}})
	s, err := Keep(ctx, "here", []int{0}, subjects)
	if err != nil {
		t.Fatal(err)
	}
	whole := window{s.Ticks[0].Sub(0), s.Ticks[4].Sub(0)}
	worker, sleeper, down := s.use(s.Processes[0], whole), s.use(s.Processes[1], whole), s.use(s.Processes[2], whole)
	if worker[busiest] == 0 || worker[asleep] != 0 || sleeper[asleep] == 0 || sleeper[busiest] >= worker[busiest] || down != [useStates]float64{} {
		t.Errorf("the worker has %v, the sleeper %v, and the one that is down %v", worker, sleeper, down)
	}
}
