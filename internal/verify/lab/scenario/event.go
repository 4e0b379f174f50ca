package scenario

import (
	"time"

	"baton/internal/model/session"
)

// Event is one entry of `events`.
type Event struct {
	At     time.Duration
	Moved  Share // with Triggered: `when: {moved: …}`, in place of At
	For    time.Duration
	Every  time.Duration
	Times  int
	Action Action

	Triggered bool
	line      int
}

// Action is one of the types below.
type Action interface {
	// Name is the action's key in a scenario file.
	Name() string
}

// AllGroups in Selection.Group selects every group.
const AllGroups = -1

// Selection narrows the phones that an action reaches.
type Selection struct {
	Group int // an index into Scenario.Groups, or AllGroups
	Share Share

	sites []session.Cell // if set, only the phones at these places of the orbit model
}

// Move gives the phones of some cores another core's cover, and ends the old one.
type Move struct {
	Selection
	From   []session.CoreID
	To     []Weight // nil: the next core of the same kind, or with Swaps its partner
	Swaps  bool     // the first and the second core of a kind are partners, and so on
	Window time.Duration
	Notice time.Duration // Forever: from before the clock starts

	ring []session.CoreID // the cores in service, if a reshape that is listed earlier has changed them
}

// Side is the cores and sites at one end of some links.
type Side struct {
	Cores []session.CoreID
	Sites []int
}

// Between is the direct links from A to B, or from A to the phones or the gateways.
type Between struct {
	A, B             Side
	Which            Which // of each core in A
	Phones, Gateways bool
}

// BetweenCores returns all the links between two sets of cores.
func BetweenCores(a, b []session.CoreID) Between {
	return Between{A: Side{Cores: a}, B: Side{Cores: b}, Which: All}
}

// Cut silences links.
type Cut struct {
	Between
	OneWay   bool // only from A
	Reverse  bool // only towards A
	Foreseen bool // the orbit calls for it
}

// Degrade worsens links.
type Degrade struct {
	Between
	Delay         time.Duration
	Loss, Reorder Share
	RateBitsPerS  uint64 // zero: no cap
}

// Stall holds the datagrams on a share of the links of nodes, or of one crowd, until it ends.
type Stall struct {
	Nodes
	Crowd bool // in place of Nodes
	Links Share
}

// Lose cuts the power of every node at some sites.
type Lose struct {
	Sites []int
	Disk  Disk
}

// Which picks nodes of a core.
type Which string

// The ways to pick.
const (
	Leader   Which = "leader"
	Follower Which = "follower"
	Any      Which = "any"
	All      Which = "all"
)

// Nodes picks from each of some cores.
type Nodes struct {
	Cores []session.CoreID
	Which Which
}

// Disk is what a killed node finds on its disk.
type Disk string

// The fates of a disk.
const (
	Keep      Disk = "keep"
	PowerLoss Disk = "power_loss"
	Empty     Disk = "empty"
	Old       Disk = "old"
)

// Kill ends nodes with SIGKILL.
type Kill struct {
	Nodes
	Disk Disk
}

// EndGateway kills one gateway node of every crowd's route, or stops it cleanly.
type EndGateway struct {
	Replica int
	Clean   bool
}

// Pause stops nodes with SIGSTOP.
type Pause struct{ Nodes }

// Skew shifts nodes' wall clocks.
type Skew struct {
	Nodes
	By time.Duration
}

// SlowDisk delays each of the nodes' syncs.
type SlowDisk struct {
	Nodes
	Delay time.Duration
}

// FullDisk makes the nodes' writes fail for want of space.
type FullDisk struct{ Nodes }

// FailDisk makes the nodes' syncs fail with an I/O error.
type FailDisk struct{ Nodes }

// Replay delivers again what cores sent before their releases.
type Replay struct{ Cores []session.CoreID }

// Revoke bars subscribers.
type Revoke struct{ Selection }

// Replan gives subscribers another plan.
type Replan struct {
	Selection
	RateBitsPerS uint64 // its cap on data, or zero
}

// Credit sets the balance of prepaid subscribers.
type Credit struct {
	Selection
	Bytes uint64
}

// Attach makes phones attach, those with a session too.
type Attach struct {
	Selection
	Over  time.Duration
	Cores []session.CoreID // nil: where they are. The cells' timelines already put these first.
}

// Detach makes phones detach.
type Detach struct {
	Selection
	Over  time.Duration
	Cores []session.CoreID // if set, only the phones that these cover
}

// Name implements Action.
func (Move) Name() string { return "move" }

// Name implements Action.
func (Cut) Name() string { return "cut" }

// Name implements Action.
func (Degrade) Name() string { return "degrade" }

// Name implements Action.
func (Stall) Name() string { return "stall" }

// Name implements Action.
func (Lose) Name() string { return "lose" }

// Name implements Action.
func (Kill) Name() string { return "kill" }

// Name implements Action.
func (Pause) Name() string { return "pause" }

// Name implements Action.
func (Skew) Name() string { return "skew" }

// Name implements Action.
func (SlowDisk) Name() string { return "slow_disk" }

// Name implements Action.
func (FullDisk) Name() string { return "full_disk" }

// Name implements Action.
func (FailDisk) Name() string { return "fail_disk" }

// Name implements Action.
func (Replay) Name() string { return "replay" }

// Name implements Action.
func (Revoke) Name() string { return "revoke" }

// Name implements Action.
func (Replan) Name() string { return "replan" }

// Name implements Action.
func (Credit) Name() string { return "credit" }

// Name implements Action.
func (Reshape) Name() string { return "reshape" }

// Name implements Action.
func (Attach) Name() string { return "attach" }

// Name implements Action.
func (Detach) Name() string { return "detach" }

// Name implements Action.
func (e EndGateway) Name() string {
	if e.Clean {
		return "stop_gateway"
	}
	return "kill_gateway"
}
