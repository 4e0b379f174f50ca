package scenario

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"baton/internal/model/session"
)

// maxSteps bounds the occurrences of all events together.
const maxSteps = 200_000

// maxEffort bounds a plan's time and memory, counted in cells looked at and timeline entries made.
const maxEffort = 50_000_000

// entryEffort is what an entry that is kept counts for, against one for a look.
const entryEffort = 5

// maxCrowds is how many far-end networks 198.18.0.0/15 holds.
const maxCrowds = 2048

// compiler carries what Compile needs between steps.
type compiler struct {
	*Plan
	cells   [][]*Cell // by footprint, in the order of their phones
	cursors map[cursor]int
	effort  int
}

// cursor names how far one kind of action has gone round one footprint.
type cursor struct {
	action    string
	footprint int
}

// Compile makes the scenario's Plan.
func Compile(s *Scenario) (*Plan, error) {
	c := compiler{Plan: &Plan{Scenario: s}, cursors: map[cursor]int{}}
	c.imsis = newPermutation(s.Subscribers, hash(s.Seed, drawIMSI))
	for g, group := range s.Groups {
		for _, core := range group.At {
			for part, count := range s.partsOf(&group) {
				f := newFootprint(s, g, core, part, Range{c.Phones, count})
				c.cells = append(c.cells, []*Cell{{Range: f.Range, footprint: len(c.Footprints), site: noSite, Timeline: []Coverage{{Covers: []Cover{lasting(core)}}}}})
				c.Footprints = append(c.Footprints, f)
				c.Phones += f.Count
			}
		}
	}
	if err := c.fillCrowds(); err != nil {
		return nil, err
	}
	events := slices.Clone(s.Events)
	if s.Orbit != nil {
		fromSky, err := c.orbitEvents()
		if err != nil {
			return nil, err
		}
		events = append(events, fromSky...)
	}
	if s.Random != nil {
		events = append(events, c.randomEvents()...)
	}
	if err := c.listSteps(events); err != nil {
		return nil, err
	}
	for i := range c.Steps {
		c.reach(&c.Steps[i])
		if c.effort > maxEffort {
			return nil, c.errorAt(c.Steps[i].line, "the events split the phones too finely to plan; use fewer events, or whole shares")
		}
	}
	c.numberCells()
	c.shortenNotices()
	return c.Plan, cmp.Or(c.listEdges(), c.checkWipes())
}

// fillCrowds splits large footprints evenly, and packs small ones together unless they are of pods.
func (c *compiler) fillCrowds() error {
	var frames int
	for i := range c.Footprints {
		f := &c.Footprints[i]
		last, g, mostFrames := len(c.Crowds)-1, &c.Groups[f.Group], c.Sizing.CrowdFrames
		if g.Unbatched { // a system call for each packet doubles a frame's cost
			mostFrames = ceilDiv(mostFrames, 2)
		}
		f.crowds = min(max(ceilDiv(f.frames(), mostFrames), ceilDiv(f.Count, c.Sizing.CrowdPhones)), ceilDiv(f.Count, 2))
		alike := last >= 0 && c.Crowds[last].Access == g.Access && c.Crowds[last].Unbatched == g.Unbatched
		inPod := c.Pods > 0 && g.Access == NR
		if alike && !inPod && frames+f.frames() <= mostFrames && c.Crowds[last].Phones+f.Count <= c.Sizing.CrowdPhones {
			f.firstCrowd, frames = last, frames+f.frames()
		} else {
			f.firstCrowd, frames = last+1, f.frames()/f.crowds
			c.Crowds = append(c.Crowds, make([]Crowd, f.crowds)...)
		}
		if len(c.Crowds) > maxCrowds {
			return c.errorAt(c.Groups[f.Group].line, "the phones need more than %d crowds; raise sizing.crowd_phones or sizing.crowd_frames", maxCrowds)
		}
		rounds, rest := f.Count/(2*f.crowds), f.Count%(2*f.crowds)
		for k := range f.crowds {
			crowd := &c.Crowds[f.firstCrowd+k]
			crowd.Phones += 2*rounds + min(max(rest-2*k, 0), 2)
			crowd.footprints, crowd.Access, crowd.Unbatched = append(crowd.footprints, i), g.Access, g.Unbatched
		}
	}
	first := session.AddressOf(netip.AddrFrom4([4]byte{198, 18, 0, 0}))
	for i := range c.Crowds {
		c.Crowds[i].Gateway = session.CoreID(c.Federation.Cores() + 1 + i)
		c.Crowds[i].FarEnds = netip.PrefixFrom((first + session.Address(i*64)).Addr(), 26)
	}
	return nil
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// listSteps unrolls repeats, orders the steps and makes room for each move's storms.
func (c *compiler) listSteps(events []Event) error {
	var lastMove []int
	for _, e := range events {
		var trigger *Trigger
		if e.Triggered {
			trigger = &Trigger{lastMove, e.Moved}
		}
		for n, at := 0, e.At; n < e.Times && at <= c.RunFor; n, at = n+1, at+e.Every {
			step := Step{At: at, Trigger: trigger, For: e.For, Action: e.Action, line: e.line}
			if m, ok := e.Action.(Move); ok {
				step.Storms = c.addStorms(m, at)
				if n == 0 {
					lastMove = step.Storms
				}
			}
			c.Steps = append(c.Steps, step)
			if max(len(c.Steps), len(c.Storms)) > maxSteps {
				return c.errorAt(e.line, "the events happen more than %d times in all", maxSteps)
			}
		}
	}
	start := func(s Step) time.Duration {
		if s.Trigger != nil {
			return c.RunFor + 1 + s.At
		}
		return s.At
	}
	slices.SortStableFunc(c.Steps, func(a, b Step) int { return cmp.Compare(start(a), start(b)) })
	for i := range c.Steps {
		c.Steps[i].Index = i
		for _, storm := range c.Steps[i].Storms {
			c.Storms[storm].Step = i
		}
	}
	return nil
}

func (c *compiler) addStorms(m Move, at time.Duration) (indexes []int) {
	for _, from := range m.From {
		indexes = append(indexes, len(c.Storms))
		c.Storms = append(c.Storms, Storm{From: from, Opens: at, Closes: at + m.Window, Notice: m.Notice})
	}
	return indexes
}

// reach fixes the phones of one step.
func (c *compiler) reach(step *Step) {
	switch a := step.Action.(type) {
	case Move:
		c.move(step, a)
	case Revoke:
		c.draw(step, a.Selection, drawRevoke)
	case Replan:
		c.draw(step, a.Selection, drawReplan)
	case Credit:
		c.draw(step, a.Selection, drawPrepaid)
	case Attach:
		if a.Cores == nil {
			c.draw(step, a.Selection, drawAttach)
		} else {
			c.attachAt(step, a)
		}
	case Detach:
		if a.Cores == nil {
			c.draw(step, a.Selection, drawAttach)
		} else {
			c.detachFrom(step, a)
		}
	}
}

// draw takes the next share of each footprint. Each kind of action carries on
// where it last stopped, so repeats reach fresh phones; attach and detach go
// round in the same order, so an attach undoes a detach of the same share.
func (c *compiler) draw(step *Step, sel Selection, order uint64) {
	var seen int
	for i := range c.Footprints {
		f := &c.Footprints[i]
		if !sel.includes(f.Group) {
			continue
		}
		key := cursor{step.Action.Name(), i}
		a := arc{of: f.Range, order: newPermutation(f.Count, hash(c.Seed, order, uint64(f.First))), ring: f.Count, start: c.cursors[key]}
		if order == drawPrepaid {
			a.ring = f.prepaid
		}
		a.count = sel.Share.Of(seen+a.ring) - sel.Share.Of(seen)
		seen, c.effort = seen+a.ring, c.effort+entryEffort
		if a.count > 0 {
			c.cursors[key] = (a.start + a.count) % a.ring
			step.arcs = append(step.arcs, a)
		}
	}
}

func (s Selection) includes(group int) bool { return s.Group == AllGroups || s.Group == group }

// checkWipes refuses a plan in which a majority of a shard's disks may be wiped or rolled back at once.
func (c *compiler) checkWipes() error {
	healed := map[session.CoreID][]time.Duration{}
	steps := slices.Clone(c.Steps)
	for i, s := range steps {
		if s.Trigger != nil {
			// Phones leave in the first half of a window.
			storm := c.Storms[s.Trigger.Storms[0]]
			steps[i].At += storm.Opens + time.Duration(s.Trigger.Moved.Fraction()*float64(storm.Closes-storm.Opens)/2)
		}
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	replicas := c.Federation.Replicas // the fewest that any shard has had
	for _, s := range steps {
		if a, reshapes := s.Action.(Reshape); reshapes && a.Replicas != 0 {
			replicas = min(replicas, a.Replicas)
		}
		disk, cores := c.wipedBy(s.Action)
		for _, core := range cores {
			down := slices.DeleteFunc(healed[core], func(t time.Duration) bool { return t <= s.At })
			healed[core] = append(down, s.At+min(s.For, c.RunFor+1))
			if len(healed[core]) > replicas/2 {
				return c.errorAt(s.line, "`disk: %s` here loses a majority of the %d replicas of %s at once, which no replication survives",
					disk, replicas, c.Federation.CoreName(core))
			}
		}
	}
	return nil
}

// wipedBy lists a core once for each replica of its shards whose disk an action wipes or rolls back.
func (c *compiler) wipedBy(action Action) (disk Disk, cores []session.CoreID) {
	fed := c.Federation
	switch a := action.(type) {
	case Kill:
		disk, cores = a.Disk, a.Cores
		if a.Which == All {
			cores = slices.Repeat(cores, fed.Replicas)
		}
	case Lose:
		disk = a.Disk
		for _, core := range coreRange(1, fed.Ground) {
			for replica := range fed.Replicas {
				if slices.Contains(a.Sites, fed.SiteOf(core.Shard(0).Node(replica))) {
					cores = append(cores, core)
				}
			}
		}
	}
	if disk != Empty && disk != Old {
		return disk, nil
	}
	return disk, cores
}
