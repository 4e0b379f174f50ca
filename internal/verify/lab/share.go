package lab

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// A machine is crowded if more than crowdedAbove processes share each processor.
	crowdedAbove = 4
	// A turn of a packet loop costs about as much as thirty frames, so there they take fewer and fuller turns.
	crowdedBundle = 4 * time.Millisecond
	// A process that wakes on any processor finds none of its state in the caches. So there
	// each keeps to a group of processors: enough that one of them is usually free.
	groupProcessors = 8
)

func crowded(processes, processors int) bool { return processes > crowdedAbove*processors }

// share is a process's part of its machine.
type share struct {
	niceness   int
	processors *unix.CPUSet // nil for all
}

// needs says how much work each kind of process does, and how it yields when processors are short.
var needs = map[federation.Kind]struct{ work, niceness int }{
	federation.Gateway: {7, 0},
	federation.Edge:    {7, 0},
	federation.Ground:  {5, 1},
	federation.Plane:   {2, 3},
}

// shareOut gives each of a machine's processes its share of the processors that are allowed.
func shareOut(t *federation.Topology, processes []session.NodeID, allowed []int) map[session.NodeID]share {
	groups := make([]unix.CPUSet, 1)
	if crowded(len(processes), len(allowed)) {
		groups = make([]unix.CPUSet, max(len(allowed)/groupProcessors, 1))
	}
	for i, processor := range allowed {
		groups[i*len(groups)/len(allowed)].Set(processor)
	}
	work, shares := make([]int, len(groups)), map[session.NodeID]share{}
	workOf := func(id session.NodeID) int { return needs[t.Core(id.Core()).Kind].work }
	slices.SortFunc(processes, func(a, b session.NodeID) int { return cmp.Or(workOf(b)-workOf(a), cmp.Compare(a, b)) })
	for _, id := range processes {
		s := share{niceness: needs[t.Core(id.Core()).Kind].niceness}
		if len(groups) > 1 {
			least := 0
			for g := range groups {
				if work[g]*groups[least].Count() < work[least]*groups[g].Count() {
					least = g
				}
			}
			s.processors, work[least] = &groups[least], work[least]+workOf(id)
		}
		shares[id] = s
	}
	return shares
}

// allowedProcessors lists those that the lab may use.
func allowedProcessors() (allowed []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(os.Getpid(), &set)
	for i := 0; len(allowed) < set.Count(); i++ {
		if set.IsSet(i) {
			allowed = append(allowed, i)
		}
	}
	return allowed, err
}

// take gives the share to the calling thread, whose children inherit it.
func (s share) take() error {
	err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), s.niceness)
	if errors.Is(err, unix.EACCES) { // the lab itself was started nicer still
		err = nil
	}
	if err == nil && s.processors != nil {
		err = unix.SchedSetaffinity(0, s.processors)
	}
	return err
}
