package text

import (
	"errors"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// ErrOutboxFull refuses a text while too many wait for a core.
var ErrOutboxFull = errors.New("too many texts wait for a core already")

// Memory is what a phone keeps of texts. One that loses it begins a new run, and may be sent again the letters whose acknowledgement was lost.
type Memory struct {
	Last    ID        // of the last part that it numbered. Its Number is zero in a run that has none yet.
	Parts   []Pending // in order
	Highest uint64    // the number of the last letter that it has kept

	// SavedIn and Generation say in which session, of which federation, its last part was saved.
	SavedIn    session.ID
	Generation uint64
	// Session is its last, and Key that session's report key.
	Session session.ID
	Key     session.Key

	// OwnReports are those that it has made itself, until its host takes them. They are not coded.
	OwnReports []Letter
}

// Pending is a part that is not known to be on its way to the home.
type Pending struct {
	Part
	At    session.ShardID // the last core to have said that it has it, which was cut off; or zero
	Saved bool            // some core has proved that
}

// Add numbers a text's parts, if there is room for them among most. run is for a Memory that has none.
// Parts that are saved give up their places, since they are only kept to spare later ones a wait.
func (m *Memory) Add(parts []Part, run uint64, most int) error {
	if m.Unsaved()+len(parts) > most {
		return ErrOutboxFull
	}
	for len(m.Parts)+len(parts) > most {
		i := slices.IndexFunc(m.Parts, func(p Pending) bool { return p.Saved })
		m.Parts = slices.Delete(m.Parts, i, i+1)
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

// Stub returns what a phone must have stored before it says that a text is saved. Once it has been killed, that puts its next texts behind this one.
// It has the parts that only cut-off cores have saved.
func (m *Memory) Stub() Memory {
	last := m.Last
	if i := slices.IndexFunc(m.Parts, func(p Pending) bool { return !p.Saved }); i >= 0 { // parts are saved in order
		last = ID{m.Parts[i].ID.Run, m.Parts[i].ID.Number - 1}
	}
	saved := slices.DeleteFunc(slices.Clone(m.Parts), func(p Pending) bool { return !p.Saved })
	return Memory{Last: last, Parts: saved, Highest: m.Highest, SavedIn: m.SavedIn, Generation: m.Generation}
}

// NameEarlier fills in a part's Anew and Earlier, before it is handed in.
func (m *Memory) NameEarlier(p *Part) {
	_, follows := PredecessorOf(p.ID.Run)
	p.Earlier = m.SavedIn
	p.Anew = m.SavedIn != 0 && (m.SavedIn != m.Session || follows && p.ID.Number == 1)
}

// Unsaved returns how many parts no core has saved.
func (m *Memory) Unsaved() (n int) {
	for i := range m.Parts {
		if !m.Parts[i].Saved {
			n++
		}
	}
	return n
}

// Next returns the first part that a shard lacks, or nil. A shard that serves the phone is also given those that it has only carried.
func (m *Memory) Next(at session.ShardID, served bool) *Pending {
	for i := range m.Parts {
		if p := &m.Parts[i]; p.At != at || served && !p.Saved {
			return p
		}
	}
	return nil
}

// Place returns where a part is in Parts, or -1.
func (m *Memory) Place(id ID) int {
	return slices.IndexFunc(m.Parts, func(p Pending) bool { return p.ID == id })
}

// Code implements wire.Coder.
func (m *Memory) Code(c *wire.Codec) {
	m.Last.Code(c)
	wire.List(c, &m.Parts, func(p *Pending, c *wire.Codec) {
		p.Code(c)
		wire.Int(c, &p.At)
		c.Bool(&p.Saved)
	})
	wire.Int(c, &m.Highest)
	wire.Int(c, &m.SavedIn)
	wire.Int(c, &m.Generation)
	wire.Int(c, &m.Session)
	c.Fixed(m.Key[:])
}
