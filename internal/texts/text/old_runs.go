package text

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Below level 6 a core saves parts, and the home puts them in order. A phone cannot tell the level, so it still gives what that needs.
//
// A sender that may have numbered more parts than it remembers begins a new run. That run's name says which part it follows, so that
// the home keeps the order, and no message needs another field. From the high bit down, it has
//
//	22 bits   the low bits of that part's run, above the lowest
//	14 bits   the low bits of that part's number
//	27 bits   drawn at random
//	 1 bit    zero. The name of a run that follows nothing is odd.
const (
	runBits, numberBits, ownBits = 22, 14, 28
)

// Predecessor is as much of a part's ID as the name of a run that follows it has.
type Predecessor struct{ run, number uint64 }

func predecessorFrom(id ID) Predecessor {
	return Predecessor{id.Run >> 1 % (1 << runBits), uint64(id.Number) % (1 << numberBits)}
}

// PredecessorOf returns the part that a run follows, if there is one.
func PredecessorOf(run uint64) (p Predecessor, follows bool) {
	return Predecessor{run >> (numberBits + ownBits), run >> ownBits % (1 << numberBits)}, run%2 == 0 && run>>ownBits != 0
}

// Covers reports whether a part is the predecessor, or an earlier one of its run.
func (p Predecessor) Covers(id ID) bool {
	other := predecessorFrom(id)
	return other.run == p.run && (p.number-other.number)%(1<<numberBits) < 1<<(numberBits-1)
}

// Precedes reports whether a part is a later one of the predecessor's run.
func (p Predecessor) Precedes(id ID) bool { return predecessorFrom(id).run == p.run && !p.Covers(id) }

// BeginRun is for a Memory that may be out of date. Its next parts reuse no ID, and still follow Last.
func (m *Memory) BeginRun(random uint64) {
	p, follows := predecessorFrom(m.Last), m.Last.Run != 0
	if m.Last.Number == 0 {
		p, follows = PredecessorOf(m.Last.Run)
	}
	m.Last = ID{}
	if follows {
		m.Last.Run = (p.run<<numberBits|p.number)<<ownBits | random%(1<<ownBits)&^1
	}
}

// nameEarlier fills in a part's Anew and Earlier, before it is handed in under that session.
func (m *Memory) nameEarlier(p *Part, in session.ID) {
	_, follows := PredecessorOf(p.ID.Run)
	if !p.Anew && m.HandedIn != 0 && (m.HandedIn != in || follows && p.ID.Number == 1) {
		p.Anew, p.Earlier = true, m.HandedIn
	}
}

// Reckoning is a home's request to a core, whose answer comes behind all the parts that the core had saved. The zero Reckoning counts as answered.
type Reckoning struct {
	Shard  session.ShardID
	Number uint64
}

// Code implements wire.Coder.
func (r *Reckoning) Code(c *wire.Codec) {
	wire.Int(c, &r.Shard)
	wire.Int(c, &r.Number)
}
