package shard

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/texts/smsc"
	"baton/internal/texts/text"
	"baton/internal/usage/billing"
)

// commands is everything that a log entry can hold, after its format and the agreed time.
var commands = wire.NewUnion(
	&inbound{}, &trim{}, &gobOperation{},
	&home.Issue{}, &home.SessionRequest{}, &home.SetExpired{}, &home.Minute{},
	&serving.Ask{}, &serving.Release{}, &serving.ReportRelease{}, &serving.ActivateAdding{},
	&serving.Surrender{}, &serving.Submit{}, &serving.AddBytes{},
	&operation{}, &home.Resync{}, &home.Authenticated{}, &home.SetSilent{}, &home.Reclaim{},
	&serving.Readings{}, &home.Delivered{}, &home.Beat{}, &home.WriteOff{}, &serving.Activate{},
	&home.SetLongestLease{}, &home.Upgrade{},
	&home.Placed{},
	&receipts{}, &lateReport{},
	&serving.AskBack{}, &serving.GiveBack{}, &serving.Renounced{},
	&serving.RepeatRelease{},
	&serving.Drafts{}, &serving.AgeDrafts{},
	&home.Retired{},
	&serving.Reckon{}, &home.AllReckoned{}, &home.Elapsed{}, &home.ReckonCores{},
	&pass{},
	&outOfStep{},
	&anchor.Shown{},
	&home.SkipAhead{},
).Since(4,
	&home.GiveSecret{},
	&home.RaiseBarrier{},
	&home.PassBarrier{},
	&home.SkipSessions{},
	&lateReceipts{},
	&home.Chore{},
	&serving.Chore{},
	&gatewayPlaces{},
	&home.GiveVector{},
	&setLayout{},
	&keepDocument{},
	&home.ShutOut{},
	&home.Renew{},
	&text.Envelope{},
	&home.Give{},
	&home.Attest{},
	&peer.Relocated{},
)

// inbound logs a batch of another shard's stream.
type inbound struct {
	from  session.ShardID
	batch stream.Batch
}

func (m *inbound) Code(c *wire.Codec) {
	wire.Int(c, &m.from)
	m.batch.Code(c)
}

// trim logs that the receiver of a stream has everything before a position.
type trim struct {
	key    stream.Key
	before stream.Position
}

func (m *trim) Code(c *wire.Codec) {
	m.key.Code(c)
	wire.Int(c, &m.before)
}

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

	failure     error
	unwarranted uint64
	repeated    uint64 // submitted records that the ledger had
	otherBytes  int    // what the last snapshot held beyond tableBytes
	scratch     []byte
}

// holdings passes the serving state's changes to the edge, and keeps a lease for each session held.
type holdings struct {
	Edge
	leases *serving.Leases
}

func (h holdings) Hold(held *serving.Held) {
	h.leases.Want(held.Lessor())
	h.Edge.Hold(held)
}

func (s *Shard) newMachine() *machine {
	m := &machine{streams: &stream.Set{}, anchor: anchor.New(s.cfg.Edge)}
	m.serving = serving.New(s.cfg.Self, m.streams, holdings{s.cfg.Edge, s.leases})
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
	m.raiseLevel(written)
	unixMs := m.readTime(&c)
	if m.home != nil {
		m.home.BeginEntry(unixMs)
		m.texts.BeginEntry(unixMs)
	}
	if r.cfg.History != nil {
		r.cfg.History.BeginEntry(unixMs)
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

func (s *Shard) apply(command wire.Coder, index uint64, unixMs int64) {
	m := s.machine
	if s.lead != nil {
		s.lead.awaited.applying(command)
		if s.lead.bulk.arrived(command) {
			defer s.lead.watchFeeds()()
		}
	}
	switch c := command.(type) {
	case *inbound:
		s.accept(c, index, unixMs)
	case *trim:
		if m.streams.To(c.key).Trim(c.before); c.key.Lane == stream.Feed {
			m.home.Addresses.FeedTrimmed(c.key.Peer)
		}
	case *pass:
		m.streams.Pass(c.home, c.before)
	case *gatewayPlaces:
		m.places.apply(c)
	case *setLayout:
		m.setLayout(c)
	case *keepDocument:
		s.keepDocument(c.Document)
	case *outOfStep:
		m.fallOutOfStep(c.peer)
	case *anchor.Shown:
		m.anchor.Shown(c)
	case *home.SkipAhead:
		m.home.SkipAhead(c, &m.ledger, m.agreedUnixMs)
	case *home.SkipSessions:
		m.home.Authentication.SkipSessions(m.agreedUnixMs)
	case *operation:
		m.halt(index, s.operate(c, unixMs))
	case *gobOperation:
		m.halt(index, m.operateGob(c, unixMs))
	case *home.Issue:
		if id, sqn := m.home.Authentication.Issue(c); s.lead != nil {
			s.lead.home.Issued(c, id, sqn)
		}
	case *home.SessionRequest:
		m.home.Mobility.Request(c, unixMs)
	case *home.Authenticated:
		m.home.Mobility.Authenticated(c, unixMs)
	case *home.Placed:
		if m.home.Mobility.Placed(c, unixMs); s.lead != nil {
			s.lead.home.Placed(c)
		}
	case *home.GiveVector:
		s.applyGiveVector(c)
	case *home.GiveSecret:
		s.applyGiveSecret(c)
	case *home.Resync:
		m.home.Authentication.Resync(c)
	case *home.SetSilent:
		m.home.Addresses.SetSilent(c)
	case *home.ShutOut:
		m.home.Mobility.ShutOut(c, unixMs)
	case *home.Reclaim:
		m.home.Mobility.Reclaim(c, unixMs)
	case *home.SetExpired:
		m.home.SetExpired(c)
	case *home.SetLongestLease:
		m.home.Feeds.SetLongestLease(c)
	case *home.Upgrade:
		m.home.Upgrade()
	case *home.Chore:
		m.home.Chore(c)
	case *home.Give:
		m.home.Rehoming.Give(c, home.Answered{Forgotten: m.keyed.forgotten, Names: m.keyed.order})
		if s.lead != nil {
			s.lead.home.Given()
		}
	case *home.Attest:
		m.home.Feeds.Attest(c)
	case *home.Renew:
		m.home.Allowances.Renew(c)
	case *home.Minute:
		m.home.Minute()
	case *home.Delivered:
		m.home.Books.Deliver(c)
	case *receipts:
		m.home.Books.Receipts(&c.Receipts)
		s.answerReceipts(&c.Receipts)
	case *lateReceipts:
		m.home.Books.LateReceipts(&c.LateReceipts)
		s.answerReceipts(&c.Receipts)
	case *text.Envelope:
		s.applyText(c.Body, unixMs)
	case *lateReport:
		s.applyLate(c, unixMs)
	case *home.Beat:
		m.home.Books.Beat(&m.ledger, unixMs)
	case *home.RaiseBarrier:
		m.home.Barriers.Raise(c)
	case *home.PassBarrier:
		m.home.Barriers.Pass(c)
	case *home.AllReckoned:
		m.home.Holds.AllReckoned(c)
	case *home.ReckonCores:
		m.home.Feeds.ReckonCores(c)
	case *home.Elapsed:
		m.home.Elapsed()
	case *home.Retired:
		m.home.Holds.Retired(c)
	case *home.WriteOff:
		m.home.Books.WriteOff(c)
	case *serving.Readings:
		m.serving.Apply(c, index, unixMs)
		s.readingsApplied(c)
	case *serving.Drafts:
		m.serving.Apply(c, index, unixMs)
		s.readings.standby.drafted(c)
	default:
		m.serving.Apply(command, index, unixMs)
	}
}

func (s *Shard) accept(in *inbound, index uint64, unixMs int64) {
	m, key := s.machine, stream.Key{Peer: in.from, Lane: in.batch.Lane}
	inbox := m.streams.From(key)
	switch key.Lane {
	case stream.Feed:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(entries []wire.Coder) {
			s.feed(in.from, entries, index)
			s.offerSpares(entries)
		})
		s.leases.Fed(in.from)
	case stream.Report:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(reports []wire.Coder) { m.report(in.from, reports, unixMs) })
	case stream.Counts:
		acceptSome(inbox, &in.batch, s.ahead.entries[:], m.decoder(key.Lane, index), func(entries []wire.Coder) { m.count(in.from, entries) })
	case stream.Usage:
		if !m.ledger.Full() {
			acceptSome(inbox, &in.batch, s.ahead.bills[:], decodeBill, func(bills []peer.Bill) { m.bill(in.from, bills) })
		}
	}
	if s.lead != nil {
		s.lead.accepted(key, inbox.Next < in.batch.End())
	}
}

// lanes says what the streams hold, but for the usage stream.
var lanes = map[stream.Lane]struct {
	what    string
	entries *wire.Union
}{
	stream.Feed:   {"feed entry", peer.FeedEntries},
	stream.Report: {"report", peer.Reports},
	stream.Counts: {"count", peer.CountEntries},
}

// decoder decodes the entries of a logged batch, and halts the replica at one that it cannot read.
func (m *machine) decoder(lane stream.Lane, index uint64) func([]byte) wire.Coder {
	holds := lanes[lane]
	return func(entry []byte) wire.Coder {
		decoded := holds.entries.Decode(entry)
		if decoded == nil {
			m.halt(index, unknown(holds.what, entry))
		}
		return decoded
	}
}

// checkReadable returns the level that a batch's entries need, or says which of them would halt a replica.
func checkReadable(b *stream.Batch) (needed level.Level, err error) {
	holds, listed := lanes[b.Lane]
	if !listed {
		return 0, nil
	}
	for _, entry := range b.Entries() {
		decoded := holds.entries.Decode(entry)
		if decoded == nil {
			return 0, unknown(holds.what, entry)
		}
		needed = max(needed, levelOf(holds.entries, decoded))
	}
	return needed, nil
}

// feed applies entries of a home's feed. Until subscribers change homes, a home may speak only of the sessions that it has issued.
func (s *Shard) feed(from session.ShardID, entries []wire.Coder, index uint64) {
	m := s.machine
	m.serving.Prefetch(entries)
	m.anchor.Prefetch(entries)
	for _, entry := range entries {
		if e, ok := entry.(peer.FeedEntry); ok && (e.Session().Home() == from || m.serving.HasRehomed()) {
			m.serving.Feed(from, e, index)
			m.anchor.Feed(e)
		} else if fragment, ok := entry.(*peer.Fragment); ok && m.home != nil {
			m.home.Provisioning.SetOperations(m.answers.count())
			m.home.Rehoming.FedFragment(from, fragment, s.bookkeeper())
		} else if request, ok := entry.(*peer.Reckon); ok {
			m.serving.FeedReckon(from, request)
		} else if barrier, ok := entry.(*peer.Barrier); ok {
			m.serving.FeedBarrier(from, barrier)
		} else if plan, ok := entry.(*peer.Plan); ok && m.home != nil {
			m.home.Plans.Fed(from, plan)
		} else if plan, ok := entry.(*peer.TariffPlan); ok && m.home != nil {
			m.home.Plans.FedWithTariff(from, plan)
		}
	}
}

func (m *machine) report(from session.ShardID, reports []wire.Coder, unixMs int64) {
	m.home.PrefetchReports(reports)
	for _, report := range reports {
		m.home.Rehoming.Report(from, report, unixMs)
	}
}

func (m *machine) count(from session.ShardID, entries []wire.Coder) {
	m.home.Books.PrefetchCounts(entries)
	for _, entry := range entries {
		switch e := entry.(type) {
		case *peer.Counts:
			m.home.Books.Counts(from, e)
		case *peer.DatedCounts:
			m.home.Books.DatedCounts(from, e)
		case *text.Envelope:
			m.texts.Accept(from, e.Body)
		case *peer.BarrierReached:
			m.home.Barriers.Reached(from, e)
		case *peer.Reckoned:
			m.home.Feeds.Reckoned(from, e)
		}
	}
}

func (m *machine) bill(from session.ShardID, bills []peer.Bill) {
	m.home.PrefetchBills(bills, m.ledger.Prefetch)
	for i := range bills {
		switch warranted, repeat := m.home.Books.Bill(from, &bills[i]); {
		case !warranted:
			m.unwarranted++
		case repeat:
			m.repeated++
		}
	}
}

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
	if m.code(&c); c.Err() != nil || c.More() {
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
	return nil
}

// Applied returns the index of the last log entry that the state reflects.
func (s *Shard) Applied() uint64 { return s.status.Applied }
