// Package pairtest runs a pair's two members and their three witnesses on simulated time. The caller plays the edge's loop.
// Only tests import it.
package pairtest

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/pair"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/pki"
	"baton/internal/network/witness"
)

// Witnesses is how many there are.
const Witnesses = 3

// delay is how long a datagram takes on a quiet link.
const delay = 100 * time.Microsecond

// World is the time in which a Pair runs.
type World interface {
	Now() mono.Time
	After(d time.Duration, f func())
}

// Loop is the edge, which runs on whichever Machine serves.
type Loop interface {
	// Begin starts it from a Machine's Store. unsent is what an earlier process of that Machine had committed, and left queued.
	Begin(m *Machine, unsent []Output)
	// Runs says whether it may take turns from now on. It may not while it is paused, or may have been replaced.
	Runs(m *Machine, runs bool)
	// Wake asks for a turn.
	Wake(m *Machine)
}

// Pair is made by New.
type Pair struct {
	Machines [2]*Machine
	// OnStep, if it is set, is called before each step of a turn's way out, and as a member begins to serve. It may cause any fault.
	OnStep func(m *Machine)
	// Loss is the share of datagrams that are lost. As many are repeated, and as many come up to LateBy late.
	Loss   float64
	LateBy time.Duration
	// Log, if it is set, is told of each fault and each change of role.
	Log func(format string, args ...any)

	world     World
	random    *rand.Rand
	entropy   *rand.ChaCha8
	loop      Loop
	fail      func(format string, args ...any)
	witnesses [Witnesses]node
	split     int // how many cuts there are between the members
}

// node is a witness's machine.
type node struct {
	*witness.Witness
	id           session.NodeID
	cuts, pauses int
	memory       records.Heap
	inbox        []udp.Datagram
}

type federationOfPair struct {
	*federation.Topology
	edge        session.NodeID
	credentials map[session.NodeID]*pki.Credentials
}

// shared is the same for all pairs, since credentials take long to make.
var shared = sync.OnceValue(func() (f federationOfPair) {
	file := federationtest.File(16, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: Witnesses})
	f.edge = federationtest.AddEdge(&file, federationtest.Ground.Core(), 1)
	federationtest.AddMirror(&file, f.edge)
	var err error
	f.Topology, err = federation.New(file)
	check(err)
	authority, err := pki.NewAuthority(rand.NewChaCha8([32]byte{}))
	check(err)
	f.credentials = map[session.NodeID]*pki.Credentials{}
	for _, id := range f.Nodes() {
		f.credentials[id], err = authority.Issue(id)
		check(err)
	}
	return f
})

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// New starts the witnesses, and both members with no records. Each Machine's clock is that far ahead of the World's.
func New(w World, seed uint64, ahead [2]time.Duration, loop Loop, fail func(format string, args ...any)) *Pair {
	p := &Pair{world: w, random: rand.New(rand.NewPCG(seed, 62)), loop: loop, fail: fail}
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	p.entropy = rand.NewChaCha8(key)
	for i := range p.witnesses {
		p.witnesses[i].id = federationtest.Ground.Shard().Node(i)
		p.RestartWitness(i)
	}
	for i := range p.Machines {
		p.Machines[i] = &Machine{pair: p, id: shared().edge.Shard().Node(i), ahead: ahead[i], due: mono.Never}
	}
	for _, m := range p.Machines {
		m.Start()
	}
	return p
}

func (p *Pair) log(format string, args ...any) {
	if p.Log != nil {
		p.Log("%.4f: "+format, append([]any{time.Duration(p.world.Now()).Seconds()}, args...)...)
	}
}

// Paired returns the members, if one is active and the other is its mirror, and neither is in trouble. Otherwise both are nil.
func (p *Pair) Paired() (active, mirror *Machine) {
	for i, m := range p.Machines {
		other := p.Machines[1-i]
		if m.Role() == pair.Active && other.Role() == pair.Mirror && m.isWell() && other.isWell() && p.split == 0 {
			return m, other
		}
	}
	return nil, nil
}

// RebootWitness gives one a new process, which remembers nothing.
func (p *Pair) RebootWitness(i int) {
	p.log("witness %d loses its memory", i)
	p.witnesses[i].memory = nil
	p.RestartWitness(i)
}

// RestartWitness gives one a new process, with the last one's shared memory.
func (p *Pair) RestartWitness(i int) {
	n := &p.witnesses[i]
	p.log("witness %d starts", i)
	n.inbox = nil
	n.Witness = witness.New(shared().credentials[n.id], p.random.Uint64()|1, socket{p, n.id}, func() witness.Memory { return &n.memory })
}

// PauseWitness stops one for a while. What comes for it meanwhile waits, while its socket has room.
func (p *Pair) PauseWitness(i int, d time.Duration) {
	p.log("witness %d is paused for %v", i, d)
	p.during(&p.witnesses[i].pauses, d)
	p.world.After(d, func() { p.stepWitness(i) })
}

func (p *Pair) stepWitness(i int, arrivals ...udp.Datagram) {
	const room = 200
	n := &p.witnesses[i]
	if len(n.inbox) < room {
		n.inbox = append(n.inbox, arrivals...)
	}
	for ; n.pauses == 0 && len(n.inbox) > 0; n.inbox = n.inbox[1:] {
		n.Receive(p.world.Now(), shared().Topology, n.inbox[0])
	}
}

// CutWitness has nobody reach one for a while.
func (p *Pair) CutWitness(i int, d time.Duration) {
	p.log("witness %d is cut off for %v", i, d)
	p.during(&p.witnesses[i].cuts, d)
}

// Split cuts the members off from each other for a while, and from nobody else.
func (p *Pair) Split(d time.Duration) {
	p.log("the members are split for %v", d)
	p.during(&p.split, d)
}

func (p *Pair) during(count *int, d time.Duration) {
	*count++
	p.world.After(d, func() { *count-- })
}

// socket is a member's own, or a witness's.
type socket struct {
	*Pair
	from session.NodeID
}

func (s socket) Send(address netip.AddrPort, data []byte) {
	t := shared()
	nodes := t.Nodes()
	to := nodes[slices.IndexFunc(nodes, func(n session.NodeID) bool { return t.Node(n).Address == address })]
	if s.isCut(s.from) || s.split > 0 && to.Core() == s.from.Core() || s.chance() || s.linkLoses(s.from) || s.linkLoses(to) {
		return
	}
	for again := true; again; again = s.chance() {
		wait, d := delay, udp.Datagram{From: t.Node(s.from).Address, Data: slices.Clone(data)}
		if s.chance() {
			wait += time.Duration(s.random.Int64N(int64(s.LateBy) + 1))
		}
		s.world.After(wait, func() {
			switch {
			case s.isCut(to), s.loses(to):
			case to.Core() == t.edge.Core():
				s.Machines[to.Replica()].receive(d)
			default:
				s.stepWitness(to.Replica(), d)
			}
		})
	}
}

// loses reports whether a fault of one member's keeps a datagram from its end.
func (s socket) loses(to session.NodeID) bool {
	if to.Core() != shared().edge.Core() {
		return s.Machines[s.from.Replica()].coreless > 0
	}
	m := s.Machines[to.Replica()]
	return m.deaf > 0 || m.coreless > 0 && s.from.Core() != to.Core()
}

func (p *Pair) linkLoses(n session.NodeID) bool {
	if n.Core() != shared().edge.Core() {
		return false
	}
	loss := p.Machines[n.Replica()].loss
	return loss > 0 && p.random.Float64() < loss
}

func (p *Pair) chance() bool { return p.Loss > 0 && p.random.Float64() < p.Loss }

func (p *Pair) isCut(n session.NodeID) bool {
	if n.Core() == shared().edge.Core() {
		return p.Machines[n.Replica()].cuts > 0
	}
	return p.witnesses[n.Replica()].cuts > 0
}

// Fault is one that a pair must outlive, with no loss but a moment's silence.
type Fault struct {
	Name  string
	Cause func(p *Pair, active, mirror *Machine)
}

// away is how long a fault lasts.
const away = 300 * time.Millisecond

// Faults lists them all.
var Faults = []Fault{
	{"the active member's machine dies", func(_ *Pair, active, _ *Machine) { active.Die(away) }},
	{"the active member is killed", func(_ *Pair, active, _ *Machine) { active.Kill(away) }},
	{"the active member is restarted at once", func(_ *Pair, active, _ *Machine) { active.Kill(5 * time.Millisecond) }},
	{"the active member is paused", func(_ *Pair, active, _ *Machine) { active.Pause(away) }},
	{"the active member stalls", func(_ *Pair, active, _ *Machine) { active.Pause(pair.MirrorPatience - time.Millisecond) }},
	{"the active member is cut off", func(_ *Pair, active, _ *Machine) { active.Cut(away) }},
	{"the active member yields", func(_ *Pair, active, _ *Machine) { active.Yield() }},
	{"the mirror's machine dies", func(_ *Pair, _, mirror *Machine) { mirror.Die(away) }},
	{"the mirror is restarted at once", func(_ *Pair, _, mirror *Machine) { mirror.Kill(5 * time.Millisecond) }},
	{"the mirror is paused", func(_ *Pair, _, mirror *Machine) { mirror.Pause(away) }},
	{"the mirror is cut off", func(_ *Pair, _, mirror *Machine) { mirror.Cut(away) }},
	{"the members are split", func(p *Pair, _, _ *Machine) { p.Split(away) }},
	{"the mirror dies as the active member yields", func(_ *Pair, active, mirror *Machine) { active.Yield(); mirror.Die(away) }},
	{"both stall", func(_ *Pair, active, mirror *Machine) {
		active.Pause(pair.MirrorPatience)
		mirror.Pause(pair.MirrorPatience)
	}},
	{"both are killed", func(p *Pair, active, mirror *Machine) { active.Kill(p.moment()); mirror.Kill(p.moment()) }},
	{"both are killed with every witness", func(p *Pair, active, mirror *Machine) {
		active.Kill(p.moment())
		mirror.Kill(p.moment())
		for i := range Witnesses {
			p.RebootWitness(i)
		}
	}},
	{"a witness reboots", func(p *Pair, _, _ *Machine) { p.RebootWitness(p.random.IntN(Witnesses)) }},
	{"a witness reboots as the active member's machine dies", func(p *Pair, active, _ *Machine) {
		p.RebootWitness(p.random.IntN(Witnesses))
		active.Die(away)
	}},
	{"a witness is cut off with the mirror", func(p *Pair, _, mirror *Machine) {
		p.CutWitness(p.random.IntN(Witnesses), away)
		mirror.Cut(away)
	}},
}

func (p *Pair) moment() time.Duration {
	return time.Duration(1 + p.random.Int64N(int64(pair.MirrorPatience/2)))
}

// Settled is how long after a Fault a pair has made a pairing with all its witnesses again.
const Settled = away + 700*time.Millisecond
