package scenario

import (
	"fmt"
	"math"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Forever is the length of what lasts to the end, and the end of what has none.
const Forever time.Duration = math.MaxInt64

// Scenario is a checked scenario file, with its defaults filled in.
type Scenario struct {
	Path        string
	Text        []byte // YAML that parses to this scenario, overrides included
	Seed        uint64
	Federation  Federation
	Subscribers int
	TextsPerS   int // that all the phones together send each other
	// Paced has a reshape's new nodes start in turn, and not at once.
	Paced    bool
	Pods     int // see pods.go; zero for none
	Links    Links
	Groups   []Group
	RunFor   time.Duration
	Events   []Event
	Expect   []Bound
	Orbit    *Orbit
	Random   *Random
	Sizing   Sizing
	Variants []string // their names, in the order of the file
}

// Federation describes the cores. Ground cores have ids from 1, and planes follow them.
type Federation struct {
	Ground, Planes, Replicas  int
	Gateways                  int // nodes that share each crowd's route
	GroundShards, PlaneShards int // zero: chosen for the load
	Lease                     time.Duration
	Bundle                    time.Duration       // zero: chosen for the machines
	Capacity                  federation.Capacity // of each plane
	ViaHome                   bool
	AddressPool               int  // zero: ample
	Spread                    bool // with three ground cores or more, each has its replicas at different sites

	// Added lists the cores that reshapes add. Their ids count from FirstAdded, which follows those of the crowds.
	Added      []AddedCore
	FirstAdded session.CoreID
}

// minSpreadSites is the fewest sites of which any one can be lost.
const minSpreadSites = 3

// Spreads reports whether the ground cores have replicas away from their own sites.
func (f Federation) Spreads() bool { return f.Spread && f.Ground >= minSpreadSites }

// SiteOf returns a ground node's site, from 1, and zero for any other. Site i is ground-i's own.
func (f Federation) SiteOf(n session.NodeID) int {
	own := int(n.Core())
	if added := f.added(n.Core()); added != nil && added.Ground { // it is spread over the sites that there are with its own
		own, f.Ground = added.Number, added.Number
	}
	switch {
	case own > f.Ground:
		return 0
	case f.Spreads():
		return (own-1+n.Replica())%f.Ground + 1
	default:
		return own
	}
}

// Cores counts the ground cores and the planes.
func (f Federation) Cores() int { return f.Ground + f.Planes }

// IsGround reports whether c is a ground core.
func (f Federation) IsGround(c session.CoreID) bool {
	return int(c) <= f.Ground || f.added(c) != nil && f.added(c).Ground
}

// Plane returns the id of plane-n.
func (f Federation) Plane(n int) session.CoreID { return session.CoreID(f.Ground + n) }

// CoreName returns a name such as "plane-1". The crowds' gateways follow the planes.
func (f Federation) CoreName(c session.CoreID) string {
	switch n, added := int(c), f.added(c); {
	case added != nil && added.Ground:
		return fmt.Sprintf("ground-%d", added.Number)
	case added != nil:
		return fmt.Sprintf("plane-%d", added.Number)
	case n <= f.Ground:
		return fmt.Sprintf("ground-%d", n)
	case n <= f.Cores():
		return fmt.Sprintf("plane-%d", n-f.Ground)
	default:
		return fmt.Sprintf("crowd-%d", n-f.Cores())
	}
}

// Links holds the one-way delays and the loss of every link.
type Links struct {
	Radio, Feeder, Crosslink, Terrestrial, InPlane, Jitter, Retune time.Duration
	Loss                                                           Share
}

// Share is a part of a whole, in millionths.
type Share int64

// Whole is 100%.
const Whole Share = 1_000_000

// Of returns that share of n, to the nearest.
func (s Share) Of(n int) int { return int((int64(n)*int64(s) + int64(Whole)/2) / int64(Whole)) }

// Fraction returns the share as a number from 0 to 1.
func (s Share) Fraction() float64 { return float64(s) / float64(Whole) }

// Weight is a core's part in a weighted choice.
type Weight struct {
	Core   session.CoreID
	Weight int
}

// Group is one entry of `phones`.
type Group struct {
	Name                                     string
	Count                                    int // on each core of At
	At                                       []session.CoreID
	Homes                                    []Weight
	Anchor                                   session.CoreID // zero: the home chooses
	Calls, LocalCalls, Data, Prepaid, Silent Share
	Talk                                     Share // of the time, that each direction of a call speaks; zero: all of it
	DataToPhone                              Share // of those with data
	Emergency                                bool  // its phones have no credit, and their far end is an emergency centre
	Attached                                 bool
	Access                                   Access
	// Of standard UEs:
	IMS         bool          // they hold an IMS session too, which their calls use
	Unbatched   bool          // their gNBs send each N3 packet by a system call of its own
	Conditional time.Duration // about how long each stays after a Handover Command; zero: it leaves at once

	line int
}

// Sizing is how much load the lab gives one process. Larger figures mean fewer processes, fuller datagrams and less
// processor time in all. The defaults are smaller, so that a loop has room for a storm and a dead sibling. Raise them only where
// each process has a fast processor to itself, and lower them on slow machines. See journal/crowd-cost.md.
type Sizing struct {
	ShardFrames, ShardSessions int // voice frames/s and sessions for one shard
	CrowdFrames, CrowdPhones   int // voice frames/s and phones for one crowd
}

// Bound is one entry of `expect`. A side that was not given is infinite.
type Bound struct {
	Field    string // a path in the report, such as "calls.dropped"
	Min, Max float64
	line     int
}

// CheckExpect reports the first bound on a field that the report does not have.
func (s *Scenario) CheckExpect(inReport func(field string) bool) error {
	for _, b := range s.Expect {
		if !inReport(b.Field) {
			return s.errorAt(b.line, "the report has no field %q; go doc ./internal/verify/lab/check lists them", b.Field)
		}
	}
	return nil
}

// errorAt names the line, or the command line for what came from an override.
func (s *Scenario) errorAt(line int, format string, args ...any) error {
	if line == 0 {
		return fmt.Errorf("%s: --set: %s", s.Path, fmt.Sprintf(format, args...))
	}
	return fmt.Errorf("%s:%d: %s", s.Path, line, fmt.Sprintf(format, args...))
}
