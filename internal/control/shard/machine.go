package shard

import (
	"fmt"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/texts/smsc"
	"baton/internal/usage/billing"
)

// machine is a shard's replicated state. A plane has no home, and its anchor and ledger stay empty.
type machine struct {
	streams *stream.Set
	home    *home.State
	ledger  billing.Ledger
	anchor  *anchor.State
	serving *serving.State
	texts   *smsc.State // nil with home
	answers answers
	keyed   keyedAnswers

	outOfStep []session.ShardID // see witness.go
	places    gatewayPlaces
	layout    uint64 // the version: see layout.go
	documents signed.Set

	logged       loggedTime // see time.go
	agreedUnixMs int64      // of the entry that is being applied

	rules      rules
	level      level.Level
	gobAnswers gobAnswers

	failure error
	// begun is false until it has applied an entry or read a snapshot. raised says that its level has risen after that.
	begun, raised bool
	unwarranted   uint64
	repeated      uint64 // submitted records that the ledger had
	otherBytes    int    // what the last snapshot held beyond tableBytes
	scratch       []byte
}

// holdings passes the serving state's changes to the edge, and keeps a lease for each session held.
type holdings struct {
	Edge
	s *Shard
}

func (s *Shard) holdings() holdings { return holdings{s.cfg.Edge, s} }

func (h holdings) Hold(held *serving.Held) {
	if !h.s.cfg.Topology.Gone(held.Lessor()) { // an entry may be older than the file
		h.s.leases.Want(held.Lessor())
	}
	h.Edge.Hold(h.s.leases.Amend(held))
}

func (s *Shard) newMachine() *machine {
	m := &machine{streams: &stream.Set{}, anchor: anchor.New(s.cfg.Edge)}
	m.serving = serving.New(s.cfg.Self, m.streams, s.holdings())
	if s.ground {
		m.home = home.New(s.cfg.Self.Shard(), s.cfg.Topology, s.cfg.HomeKey, m.streams)
		m.home.SetLedger(&m.ledger)
		m.ledger.Shelve = func(page *chunk.Chunk) { s.cfg.Disk.Shelve(page) }
		m.home.Assignments.Shelve = m.ledger.Shelve
		m.texts = smsc.New(s.cfg.Self.Shard(), m.home, &m.ledger, m.streams)
		m.home.SetMailboxes(m.texts)
	}
	if s.cfg.History != nil {
		m.home.SetHistory(s.cfg.History)
		m.ledger.Added = s.cfg.History.Billed
	}
	m.setLevel(level.Oldest)
	return m
}

// replicated is the Shard as a replica.Machine.
type replicated struct{ *Shard }

func (r replicated) Apply(index uint64, entry []byte) {
	m, c := r.machine, wire.Reader(entry)
	if m.failure != nil {
		return
	}
	written, err := m.readFormat(&c, "log entry")
	if err != nil {
		m.failure = err
		return
	}
	m.begun, m.raised = true, m.raised || m.begun && written > m.level
	m.raiseLevel(written)
	unixMs := m.readTime(&c)
	if m.home != nil {
		m.home.BeginEntry(unixMs, m.agreedUnixMs)
		m.texts.BeginEntry(unixMs)
	}
	if r.cfg.History != nil {
		r.cfg.History.BeginEntry(unixMs, m.ledger.End())
	}
	for c.More() && m.failure == nil {
		rest := c.Buffer()
		batch := readSome(commands, &c, r.ahead.commands[:])
		if c.Err() != nil {
			m.halt(index, unknown("command", skip(commands, rest, len(batch))))
			return
		}
		m.serving.Prefetch(batch)
		for _, command := range batch {
			r.apply(command, index, unixMs)
		}
		clear(batch)
	}
	if m.home != nil {
		m.home.Books.RecordEnded(&m.ledger, unixMs)
		m.home.Assignments.Tend()
		m.home.Logged(m.agreedUnixMs)
		m.halt(index, m.home.Unreadable())
		m.halt(index, m.home.Assignments.Unreadable)
	}
	m.halt(index, c.Err())
}

// skip returns what follows the first n values in buf.
func skip(u *wire.Union, buf []byte, n int) []byte {
	c := wire.Reader(buf)
	for range n {
		u.Read(&c)
	}
	return c.Buffer()
}

// unknown names a member of a union that does not decode.
func unknown(what string, encoded []byte) error {
	if len(encoded) == 0 {
		return fmt.Errorf("an empty %s", what)
	}
	return fmt.Errorf("this build cannot read the %s of kind %d; run the release that wrote it", what, encoded[0])
}

// halt stops the replica for good if err is not nil. To skip what it cannot apply would lose what its shard has acknowledged.
func (m *machine) halt(index uint64, err error) {
	if err != nil && m.failure == nil {
		m.failure = fmt.Errorf("log entry %d: %w", index, err)
	}
}

// Applied returns the index of the last log entry that the state reflects.
func (s *Shard) Applied() uint64 { return s.status.Applied }
