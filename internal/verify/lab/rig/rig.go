// Package rig is what the lab wraps round a process of the federation: the
// links below its socket, its wall clock and its disk. The runner describes
// them in one file for each host, and signals when the file has changed.
package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/scenario"
)

// Format is the version of the rig file that this build writes and reads.
const Format = 1

// Reread tells a process to read the rig file again. Unlike the usual signals
// for that, it is harmless to a process that has only just started.
const Reread = syscall.SIGWINCH

// Setup is the rig file.
type Setup struct {
	Format     int
	Seed       uint64
	Links      scenario.Links
	Federation scenario.Federation
	Phones     links.Phones
	WholeFile  string                 // the path of a federation file that has the nodes of all reshapes too, or empty
	WatchDisk  bool                   // some fault needs the disk that knows what was synced
	Profiles   string                 // the directory for CPU and heap profiles, or empty for none
	Timed      bool                   // the scenario's clock runs
	Taping     map[session.CoreID]int // above zero: the core may release soon, so keep what it sends for a replay
	Faults     map[int]history.Fault  // in force, by step; a skew or a slow disk has its amount in Delay
}

// Save replaces the rig file in a single step.
func (s *Setup) Save(path string) error {
	s.Format = Format
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func load(path string) (*Setup, error) {
	var s Setup
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Format != Format {
		return nil, fmt.Errorf("%s: rig format %d is unknown; this build reads format %d", path, s.Format, Format)
	}
	return &s, nil
}

// rules returns the state of the links.
func (s *Setup) rules() links.Rules {
	rules := links.Rules{Links: s.Links}
	for _, step := range slices.Sorted(maps.Keys(s.Faults)) {
		rules.Faults = append(rules.Faults, s.Faults[step])
	}
	return rules
}

// Rig is one process's surroundings. It lasts as long as the process.
type Rig struct {
	Socket    *links.Socket
	FS        vfs.FS
	WallClock func() time.Time
	ViaHome   bool
	Phones    links.Phones

	self    session.NodeID
	name    string
	rules   atomic.Pointer[links.Rules]
	disk    *disk // nil unless Setup.WatchDisk
	skew    atomic.Int64
	struck  atomic.Pointer[map[string]bool] // by the kind of fault
	spare   bool                            // it is not the first Rig of its process
	applied *Setup
	profile *os.File // while one is being taken
}

// Open binds the address of a node or a gateway, and follows the rig file from then on.
func Open(rigFile string, t *federation.Topology, self session.NodeID) (*Rig, error) {
	return OpenAt(rigFile, t, self, t.Node(self).Address)
}

// ReadPhones returns where the crowds are.
func ReadPhones(rigFile string) (links.Phones, error) {
	setup, err := load(rigFile)
	if err != nil {
		return nil, err
	}
	return setup.Phones, nil
}

// OpenAt is Open at another address, for the phones of the crowd whose first gateway node is self. Its port may be zero.
func OpenAt(rigFile string, t *federation.Topology, self session.NodeID, address netip.AddrPort) (*Rig, error) {
	conn, err := udp.Listen(Bound(address))
	if err != nil {
		return nil, err
	}
	r, err := Surround(rigFile, t, self, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return r, nil
}

// Surround is Open for a socket that is bound already.
func Surround(rigFile string, t *federation.Topology, self session.NodeID, conn *udp.Conn) (*Rig, error) {
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, Reread)
	setup, err := load(rigFile)
	if err != nil {
		return nil, err
	}
	r := &Rig{FS: vfs.Default, ViaHome: setup.Federation.ViaHome, Phones: setup.Phones, self: self, name: t.NodeName(self), applied: setup}
	r.spare = t.Is(self.Core(), federation.Gateway) && (self.Replica() > 0 || conn.LocalAddr().Port() != t.Node(self).Address.Port())
	if _, apart := setup.Phones[self.Core()]; apart {
		isRadio := conn.LocalAddr().Port() == setup.Phones.RadioAddress(t, self).Port()
		r.spare = !isRadio && conn.LocalAddr().Port() != t.Node(self).Address.Port()
		if isRadio {
			r.name = t.Core(self.Core()).Name
		}
	}
	r.WallClock = func() time.Time { return time.Now().Add(time.Duration(r.skew.Load())) }
	if setup.WatchDisk && !t.Stateless(self) {
		r.disk, err = newDisk(marksDir(rigFile, r.name))
		if err != nil {
			return nil, err
		}
		r.FS = r.disk
	}
	if setup.WholeFile != "" {
		t, err = federation.Load(setup.WholeFile)
		if err != nil {
			return nil, err
		}
	}
	r.Socket = links.Shape(conn, links.Config{Topology: t, Self: t.Identity(self), SiteOf: setup.Federation.SiteOf, Phones: setup.Phones, Seed: setup.Seed, Rules: setup.rules()})
	if err := r.apply(setup); err != nil {
		return nil, err
	}
	go r.follow(rigFile, changed)
	return r, nil
}

// Bound returns what a process binds to be reached at an address. Another host may know it by one that it does not have.
func Bound(address netip.AddrPort) netip.AddrPort {
	if address.Addr().IsLoopback() {
		return address
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
}

// follow ends the process if it cannot do as it is told: a run without its faults would prove nothing.
func (r *Rig) follow(rigFile string, changed <-chan os.Signal) {
	for range changed {
		setup, err := load(rigFile)
		if err == nil {
			err = r.apply(setup)
		}
		if err != nil {
			slog.Error("the lab's rig failed", "error", err)
			os.Exit(2)
		}
	}
}

func (r *Rig) apply(s *Setup) error {
	r.rules.Store(new(s.rules()))
	r.Socket.SetRules(*r.Rules())
	r.Socket.Record(s.Taping[r.self.Core()] > 0)
	amounts, struck := map[string]time.Duration{}, map[string]bool{}
	for step, f := range s.Faults {
		if slices.Contains(f.Nodes, r.self) {
			amounts[string(f.Kind)] += f.Delay
			struck[string(f.Kind)] = true
		}
		if _, seen := r.applied.Faults[step]; !seen && f.Kind == history.Replay && slices.Contains(f.A, r.self.Core()) {
			r.Socket.Replay()
		}
	}
	r.skew.Store(int64(amounts[scenario.Skew{}.Name()]))
	if r.disk != nil {
		r.disk.delay.Store(int64(amounts[scenario.SlowDisk{}.Name()]))
		r.disk.full.Store(struck[scenario.FullDisk{}.Name()])
		r.disk.failing.Store(struck[scenario.FailDisk{}.Name()])
	}
	r.struck.Store(&struck)
	r.applied = s
	return r.setProfiling(s.Timed && s.Profiles != "" && !r.spare, filepath.Join(s.Profiles, r.name))
}

// Rules returns the state of the links now. Each change makes a new one.
func (r *Rig) Rules() *links.Rules { return r.rules.Load() }

// Struck reports whether a fault of that kind names this node now.
func (r *Rig) Struck(kind history.FaultKind) bool { return (*r.struck.Load())[string(kind)] }

// setProfiling starts a CPU profile, or ends it and adds a heap profile.
func (r *Rig) setProfiling(on bool, stem string) (err error) {
	if on == (r.profile != nil) {
		return nil
	}
	if on {
		r.profile, err = os.Create(stem + ".cpu.pprof")
		if err != nil {
			return err
		}
		return pprof.StartCPUProfile(r.profile)
	}
	pprof.StopCPUProfile()
	closed := r.profile.Close()
	r.profile = nil
	heap, err := os.Create(stem + ".heap.pprof")
	if err != nil {
		return err
	}
	return errors.Join(closed, pprof.WriteHeapProfile(heap), heap.Close())
}
