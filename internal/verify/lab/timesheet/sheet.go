// Package timesheet shows where a run's time goes. Each host samples its processes while they run, and adds what its history
// says of each phase and each handover. One table is made of all the hosts' sheets. It judges nothing.
//
//	sheet.go    what a host keeps
//	keeper.go   samples of /proc, and of the nodes' progress
//	phases.go   when each process had done its part, from the history
//	gaps.go     the steps of each voice gap
//	table.go    the table
//	last.go     why the last were last
package timesheet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Dir is where a history keeps sheets: its own host's, and on the first host those of all.
const Dir = "timesheets"

// Role is what a process is.
type Role string

// The roles. A crowd is the lab's UEs, gNBs and far ends, and usually their gateways too.
const (
	Edge    Role = "edge"
	Node    Role = "node"
	Gateway Role = "gateway"
	Crowd   Role = "crowd"
	Runner  Role = "runner"
)

// Sheet is one host's record. Its times are on that host's clock, on which Start is the same instant as on any other's.
type Sheet struct {
	Format     int             `json:"format"`
	Host       string          `json:"host"`
	Processors int             `json:"processors"`
	Start      mono.Time       `json:"start_ns"`
	End        mono.Time       `json:"end_ns"`
	Radio      time.Duration   `json:"radio_ns"`  // one way
	Feeder     time.Duration   `json:"feeder_ns"` // likewise
	Faults     []history.Fault `json:"faults"`
	Ticks      []mono.Time     `json:"ticks_ns"` // when each sample ended
	Load       []Load          `json:"load"`     // by tick
	Processes  []*Process      `json:"processes"`
	Phases     []*Phase        `json:"phases"`
	Gaps       []Gap           `json:"gaps"`
}

// Load is the milliseconds that a host's processors spent in each state, in one sample.
type Load [loadStates]int32

const (
	inUser = iota
	inKernel
	inIOWait
	stolen
	idle
	loadStates
)

// Use is the milliseconds that a process's threads spent in each state, in one sample.
type Use [useStates]int32

const (
	computing = iota
	calling   // the kernel
	queued    // for a processor
	// The next two are estimated from the threads' states as the sample ended.
	onDisk
	asleep  // all its threads at once
	busiest // the processor time of the thread that had most
	useStates
)

// Process is one process through all its lives.
type Process struct {
	ID   session.NodeID `json:"id"`
	Name string         `json:"name"`
	Role Role           `json:"role"`
	Core session.CoreID `json:"core,omitempty"` // that it is of, or in front of
	Use  []Use          `json:"use"`            // by tick

	polls []poll
}

// Kind is a kind of phase.
type Kind string

// The kinds, in the order of a storm.
const (
	Attach     Kind = "attach"
	Staging    Kind = "staging"
	Handovers  Kind = "N2 handovers"
	IdleMoves  Kind = "idle moves"
	Paging     Kind = "paging"
	Settlement Kind = "bills"
)

// Phase is work that begins at one time. Its histograms count from then.
type Phase struct {
	Kind     Kind                     `json:"kind"`
	Storm    int                      `json:"storm,omitempty"` // from 1; moves that open together are one storm
	From     mono.Time                `json:"from_ns"`
	Finished history.Histogram        `json:"finished"`
	Took     history.Histogram        `json:"took"`   // for one request
	Undone   int                      `json:"undone"` // those count as finished when the record ends
	Parts    map[session.NodeID]*Part `json:"parts"`
}

// Part is what one process had to do with a phase.
type Part struct {
	Units int           `json:"units"`
	Last  time.Duration `json:"last_ns"`
}

func (s *Sheet) phase(kind Kind, storm int, from mono.Time) *Phase {
	for _, p := range s.Phases {
		if p.Kind == kind && p.Storm == storm {
			return p
		}
	}
	p := &Phase{Kind: kind, Storm: storm, From: from, Parts: map[session.NodeID]*Part{}}
	s.Phases = append(s.Phases, p)
	return p
}

func (p *Phase) credit(id session.NodeID, units int, last time.Duration) {
	if p.Parts[id] == nil {
		p.Parts[id] = new(Part)
	}
	*p.Parts[id] = Part{p.Parts[id].Units + units, max(p.Parts[id].Last, last)}
}

// Save adds a host's sheet to a history.
func Save(dir string, host int, sheet json.RawMessage) error {
	if err := os.MkdirAll(filepath.Join(dir, Dir), 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, Dir, fmt.Sprintf("%03d.json", host)), sheet, 0o644)
}

// Read returns the sheets of a history.
func Read(dir string) (sheets []*Sheet, err error) {
	paths, _ := filepath.Glob(filepath.Join(dir, Dir, "*.json")) // a name that is no pattern finds none
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s has no timesheet: play the run with --timesheet", dir)
	}
	for _, path := range paths {
		s := new(Sheet)
		if err := history.ReadJSON(path, s); err != nil {
			return nil, err
		}
		for _, p := range s.Processes {
			if len(p.Use) != len(s.Ticks) || len(s.Load) != len(s.Ticks) {
				return nil, fmt.Errorf("%s: the samples of %s do not match the ticks", path, p.Name)
			}
		}
		sheets = append(sheets, s)
	}
	return sheets, nil
}
