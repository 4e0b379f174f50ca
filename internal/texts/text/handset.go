package text

import (
	"errors"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// ErrOutboxFull refuses a text while too many wait to be saved.
var ErrOutboxFull = errors.New("too many texts wait in the outbox already")

// Memory is what a phone keeps of texts. One that loses it begins a new run, and may be sent again the letters whose acknowledgement was lost.
type Memory struct {
	Last    ID        // of the last part that it numbered. Its Number is zero in a run that has none yet.
	Parts   []Pending // the outbox, in order
	Highest uint64    // the number of the last letter that it has kept
	// HandedIn is the session in which it last handed a part in.
	HandedIn session.ID
}

// Pending is a part that its home is not known to have.
type Pending struct {
	Part
	InDoubt bool // a core may have passed it on
}

// Add numbers a text's parts, if there is room for them among most. run is for a Memory that has none.
func (m *Memory) Add(parts []Part, run uint64, most int) error {
	if len(m.Parts)+len(parts) > most {
		return ErrOutboxFull
	}
	if m.Last.Run == 0 {
		m.Last = ID{Run: run}
	}
	for _, p := range parts {
		m.Last.Number++
		p.ID = m.Last
		m.Parts = append(m.Parts, Pending{Part: p})
	}
	return nil
}

// EnterSession precedes the handing in of a part. The new session's home may be another, or restored, and so not know a repeat.
// So a native phone's texts that may have gone out whole are marked Again, and name the session in which that was.
func (m *Memory) EnterSession(id session.ID) {
	mayHaveGone := false
	for i := len(m.Parts) - 1; i >= 0 && m.HandedIn != id && m.HandedIn != 0; i-- {
		p := &m.Parts[i]
		if p.EndsText() {
			mayHaveGone = p.InDoubt
		}
		if mayHaveGone && p.Digest == 0 && !p.Again {
			p.Again, p.Anew, p.Earlier = true, true, m.HandedIn
		}
	}
	m.nameEarlier(&m.Parts[0].Part, id)
	m.HandedIn = id
}

// Checkpoint returns what a running phone stores, in case it is killed. It may have handed in any of the parts by then.
func (m *Memory) Checkpoint() Memory {
	stored := *m
	stored.Parts = slices.Clone(m.Parts)
	for i := range stored.Parts {
		stored.Parts[i].InDoubt = true
	}
	return stored
}

// Code implements wire.Coder. It has the form that every release has stored, and passes over the fields that are no longer used.
func (m *Memory) Code(c *wire.Codec) {
	m.Last.Code(c)
	wire.List(c, &m.Parts, func(p *Pending, c *wire.Codec) {
		p.Code(c)
		wire.Int(c, new(session.ShardID))
		c.Bool(&p.InDoubt)
	})
	wire.Int(c, &m.Highest)
	wire.Int(c, &m.HandedIn)
	wire.Int(c, new(uint64))
	wire.Int(c, new(session.ID))
	c.Fixed(new(session.Key)[:])
}
