package shard

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// code writes the whole state, or reads it into a new machine.
func (m *machine) code(c *wire.Codec) {
	m.streams.Code(c)
	m.serving.Code(c)
	m.gobAnswers.code(c)
	if c.Since(3) {
		m.keyed.code(c)
		wire.List(c, &m.outOfStep, func(peer *session.ShardID, c *wire.Codec) { wire.Int(c, peer) })
	}
	if c.Since(4) {
		m.logged.code(c)
		m.places.Code(c)
		wire.Int(c, &m.layout)
		c.Bool(&m.serving.Closed)
		m.documents.Code(c)
	}
	if m.home != nil {
		m.home.Code(c)
		m.anchor.Code(c)
		m.ledger.Code(c)
	}
	if m.home != nil && c.Since(4) {
		m.home.Assignments.CodeAll(c)
		m.texts.Code(c)
	}
	// A snapshot of format 1 may end before any of these.
	if !c.Reading() || c.More() {
		m.answers.code(c)
	}
	if m.home != nil && (!c.Reading() || c.More()) {
		m.home.Addresses.CodeSilent(c)
	}
	if m.home != nil && (!c.Reading() || c.More()) {
		m.home.Books.Code(c)
	}
	if m.home != nil && (!c.Reading() || c.More()) {
		m.home.Feeds.CodeLongestLease(c)
	}
}

// codeUsage codes what follows the state: the histories' open window of usage. No rule reads it, and a replica that keeps no histories has none.
func codeUsage(c *wire.Codec, usage **event.OpenWindow) {
	if c.Since(6) && wire.Optional(c, usage) {
		(*usage).Code(c)
	}
}

// snapshotStepBytes take about 20 ms to encode. Nothing is applied until the last step, and each
// waits for a turn of the loop, so smaller steps would hold a busy shard up for longer.
const snapshotStepBytes = 8 << 20

// Snapshot returns the state in one chunk, followed by the pages of the home's archive and of the ledger.
func (s *Shard) Snapshot() []*chunk.Chunk { return replicated{s}.Snapshot(func() {}) }

func (r replicated) Snapshot(pause func()) []*chunk.Chunk {
	m := r.machine
	if m.failure != nil { // it lacks entries that the log counts as applied, so no disk or peer may have its state
		refusal := chunk.Of(nil)
		refusal.Move(func() ([]byte, error) { return nil, m.failure })
		return []*chunk.Chunk{refusal}
	}
	// A buffer that had to grow would take three times its size, and the process would keep that memory.
	room := m.tableBytes() + m.otherBytes
	c := wire.Writer(append(make([]byte, 0, room+room/8), m.snapshotFormat()))
	c.SetFormat(m.snapshotFormat())
	c.PauseEvery(snapshotStepBytes, pause)
	m.code(&c)
	var usage *event.OpenWindow
	if r.cfg.History != nil && m.level >= level.V6 {
		usage = r.cfg.History.OpenWindow(pause)
	}
	codeUsage(&c, &usage)
	m.otherBytes = max(len(c.Buffer())-m.tableBytes(), 0)
	chunks := chunk.List(c.Buffer())
	if m.home != nil {
		chunks = slices.Concat(chunks, m.home.Books.ArchivePages(), m.home.Assignments.Pages())
	}
	return append(chunks, m.ledger.Pages()...)
}

// tableBytes is about what the subscribers and sessions take in a snapshot.
func (m *machine) tableBytes() int {
	const heldBytes, routeBytes = 170, 40
	bytes := m.serving.Len()*heldBytes + m.anchor.Len()*routeBytes
	if m.home != nil {
		bytes += m.home.TableBytes()
	}
	return bytes
}

func (r replicated) Restore(chunks []*chunk.Chunk) error {
	if len(chunks) == 0 {
		return errors.New("the snapshot is empty")
	}
	tables, err := chunks[0].Bytes()
	if err != nil {
		return err
	}
	m, old, c := r.newMachine(), r.machine, wire.Reader(tables)
	written, err := m.readFormat(&c, "snapshot")
	if err != nil {
		return err
	}
	m.setLevel(written)
	m.begun = true
	m.code(&c)
	var usage *event.OpenWindow
	codeUsage(&c, &usage)
	if c.Err() != nil || c.More() {
		return fmt.Errorf("snapshot: %w; have the federation file's ground cores changed?", wire.ErrMalformed)
	}
	pages := chunks[1:]
	if m.home != nil {
		pages, err = m.home.Books.SetArchivePages(pages)
		if err == nil {
			pages, err = m.home.Assignments.SetPages(pages)
		}
		if err != nil {
			return err
		}
	}
	if err := m.ledger.SetPages(pages); err != nil {
		return err
	}
	m.otherBytes, m.unwarranted, m.repeated = max(len(tables)-m.tableBytes(), 0), old.unwarranted, old.repeated
	r.machine, r.lead = m, nil
	m.serving.Replace(old.serving)
	m.anchor.Replace(old.anchor)
	if r.cfg.History != nil {
		r.cfg.History.BeginEntry(m.logged.unixMs, m.ledger.End())
	}
	if r.cfg.History != nil && usage != nil {
		r.cfg.History.TakeWindow(usage)
	}
	return nil
}
