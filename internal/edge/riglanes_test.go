package edge_test

import (
	"flag"
	"io"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/records"
	"baton/internal/network/mesh"
)

var sideBySide = flag.Bool("sidebyside", false, "runs each lane on a goroutine of its own, for -race; no seed then replays")

var benchLanes = flag.Int("lanes", 1, "over how many lanes a benchmark spreads its UEs")

// Edge is a whole edge, whose UEs are spread over its lanes.
type Edge = edge.Lanes

func (*rig) newEdge(cfg mesh.Config, core udp.Sender, out edge.Output) (*Edge, error) {
	cfg.Rand = &lockedReader{Reader: cfg.Rand}
	return edge.NewLanes(cfg, core, out, edge.LanesConfig{Crew: new(crew), Processors: records.Lanes, UEsPerLane: 1})
}

type crew struct{ begun sync.WaitGroup }

func (c *crew) Run(step edge.Step, jobs, size int, do func(int)) {
	c.Start(step, jobs, size, do)
	c.Finish()
}

func (c *crew) Start(_ edge.Step, jobs, _ int, do func(int)) {
	for job := range jobs {
		if *sideBySide {
			c.begun.Go(func() { do(job) })
		} else {
			do(job)
		}
	}
}

func (c *crew) Finish() { c.begun.Wait() }

type lockedReader struct {
	sync.Mutex
	io.Reader
}

func (r *lockedReader) Read(b []byte) (int, error) {
	r.Lock()
	defer r.Unlock()
	return r.Reader.Read(b)
}

func oneAtATime(onSeal func([32]byte, uint32)) func([32]byte, uint32) {
	var mutex sync.Mutex
	return func(key [32]byte, count uint32) {
		mutex.Lock()
		defer mutex.Unlock()
		onSeal(key, count)
	}
}

// FromCore returns how many packets the lanes have shed. So does FromGNBs.
func (s *site) FromCore(now mono.Time, batch []udp.Datagram, patience time.Duration) uint64 {
	return s.read(now, batch, func() { s.Edge.FromCore(now, batch, patience) })
}

func (s *site) FromGNBs(now mono.Time, batch []udp.Datagram, patience time.Duration) uint64 {
	return s.read(now, batch, func() { s.Edge.FromGNBs(now, batch, patience) })
}

// read has the lanes act at once. If the site overlaps, the front sorts a fresh datagram while they carry the last, and leaves it for the turn.
func (s *site) read(now mono.Time, batch []udp.Datagram, sort func()) (shed uint64) {
	if !s.overlaps || s.turnsEvery != 0 || len(batch) != 1 || batch[0].Waited != 0 {
		sort()
		return s.Carry(now)
	}
	s.StartCarrying(now)
	sort()
	return s.Join(now)
}

// inOneLane has all further UEs register in the first lane, for a story about one lane's queues.
func (r *rig) inOneLane() { r.a.Processors, r.b.Processors = 1, 1 }
