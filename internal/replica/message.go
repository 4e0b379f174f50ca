package replica

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/wire"
)

// wireVersion is the first byte of every message.
const wireVersion = 4

// life is a random, non-zero name for one run of a replica's process.
type life uint64

// stamp is a time on one replica's clock, counted from its start. Zero is none.
type stamp uint64

type kind uint8

const (
	kindHello kind = iota + 1
	kindPulse
	kindQuery
	kindAnswer
	kindFetch
	kindFetched
	kindPull
	kindPiece
	kindPledge
	kindNudge
	kindNudged
)

type body interface {
	wire.Coder
	kind() kind
}

// envelope names the two lives that a message passes between.
type envelope struct {
	from, to life
	body     body
}

// Code implements wire.Coder.
func (e *envelope) Code(c *wire.Codec) {
	var k kind
	if !c.Reading() {
		k = e.body.kind()
	}
	wire.Int(c, &k)
	wire.Int(c, &e.from)
	wire.Int(c, &e.to)
	if c.Reading() {
		e.body = newBody(k)
		if e.body == nil || e.from == 0 {
			c.Fail()
			return
		}
	}
	e.body.Code(c)
}

func newBody(k kind) body {
	switch k {
	case kindHello:
		return new(hello)
	case kindPulse:
		return new(pulse)
	case kindQuery:
		return new(query)
	case kindAnswer:
		return new(answer)
	case kindFetch:
		return new(fetch)
	case kindFetched:
		return new(fetched)
	case kindPull:
		return new(pull)
	case kindPiece:
		return new(piece)
	case kindPledge:
		return new(pledge)
	case kindNudge:
		return new(nudge)
	case kindNudged:
		return new(nudged)
	}
	return nil
}

// encode expects e to carry about payload bytes of entries or chunks.
func encode(e envelope, payload int) []byte {
	return wire.Append(append(make([]byte, 0, 112+payload), wireVersion), &e)
}

func decode(msg []byte) (e envelope, err error) {
	if len(msg) == 0 {
		return e, wire.ErrMalformed
	}
	if msg[0] != wireVersion {
		return e, fmt.Errorf("replication message has format version %d, and this build reads version %d", msg[0], wireVersion)
	}
	err = wire.Decode(msg[1:], &e)
	return e, err
}

// Code implements wire.Coder.
func (p *Position) Code(c *wire.Codec) {
	wire.Int(c, &p.Index)
	wire.Int(c, &p.Term)
}

// Code implements wire.Coder.
func (n *Incarnations) Code(c *wire.Codec) {
	for i := range n {
		wire.Int(c, &n[i])
	}
}

// hello proves that its sender is alive by echoing the receiver's nonce.
type hello struct {
	nonce, echo uint64
	mine, yours uint32 // the sender's incarnation, and the highest that it knows of the receiver
}

func (*hello) kind() kind { return kindHello }

// Code implements wire.Coder.
func (h *hello) Code(c *wire.Codec) {
	wire.Int(c, &h.nonce)
	wire.Int(c, &h.echo)
	wire.Int(c, &h.mine)
	wire.Int(c, &h.yours)
}

// pulse is the lease protocol. It rides on every Raft message, and travels
// alone when a follower has applied entries and has nothing else to say.
type pulse struct {
	term uint64
	// sent asks the leader for a lease, or a follower for an acknowledgement.
	sent stamp
	// echo is the latest sent of the receiver that the sender grants or acknowledges.
	echo stamp
	// index is what a grant requires to be applied, or what a follower has applied.
	index uint64
	// synced is the last entry of its term that a leader has on its disk, or zero.
	synced uint64
	// lag is the age of a leader's quorum, or how slow a follower's disk is.
	lag    time.Duration
	unrest unrest // from a leader
	prompt bool   // from a leader: answer at once
	// shadowed means that an earlier incarnation of a follower may still forward, with less applied.
	shadowed     bool
	incarnations Incarnations
	raft         *pb.Message // may be nil
}

func (*pulse) kind() kind { return kindPulse }

// Code implements wire.Coder.
func (p *pulse) Code(c *wire.Codec) {
	wire.Int(c, &p.term)
	wire.Int(c, &p.sent)
	wire.Int(c, &p.echo)
	wire.Int(c, &p.index)
	wire.Int(c, &p.synced)
	wire.Int(c, &p.lag)
	// Every message has these, and they are nearly always zero, so they share one byte.
	moved := p.incarnations != Incarnations{}
	flags, packed := [...]*bool{&p.prompt, &p.shadowed, &moved}, uint8(p.unrest)
	for _, flag := range flags {
		packed <<= 1
		if *flag {
			packed |= 1
		}
	}
	wire.Int(c, &packed)
	if c.Reading() {
		for _, flag := range slices.Backward(flags[:]) {
			*flag, packed = packed&1 != 0, packed>>1
		}
		p.unrest = unrest(packed)
	}
	if moved {
		p.incarnations.Code(c)
	}
	if p.lag < 0 || p.unrest > maxUnrest {
		c.Fail()
	}
	if c.Reading() && c.More() {
		p.raft = new(pb.Message)
	}
	if p.raft != nil {
		codeRaft(c, p.raft)
	}
}

// codeRaft codes the fields that pass between replicas. Unlike protobuf it
// leaves entries in the message's buffer, and can express only contiguous ones.
func codeRaft(c *wire.Codec, m *pb.Message) {
	f := struct {
		kind                               uint8
		term, index, logTerm, commit, hint uint64
		reject                             bool
	}{uint8(m.GetType()), m.GetTerm(), m.GetIndex(), m.GetLogTerm(), m.GetCommit(), m.GetRejectHint(), m.GetReject()}
	wire.Int(c, &f.kind)
	for _, v := range [...]*uint64{&f.term, &f.index, &f.logTerm, &f.commit, &f.hint} {
		wire.Int(c, v)
	}
	c.Bool(&f.reject)
	c.Bytes(&m.Context)
	codeEntries(c, Position{f.index, f.logTerm}, &m.Entries)
	if c.Reading() {
		read := f
		m.Type, m.Reject, m.RejectHint = pb.MessageType(read.kind).Enum(), &read.reject, &read.hint
		m.Term, m.Index, m.LogTerm, m.Commit = &read.term, &read.index, &read.logTerm, &read.commit
	}
}

// codeEntries codes the entries that follow prev. Their terms never fall.
func codeEntries(c *wire.Codec, prev Position, entries *[]*pb.Entry) {
	wire.List(c, entries, func(e **pb.Entry, c *wire.Codec) {
		entry := entryOf(*e)
		wire.Int(c, &entry.Term)
		wire.Int(c, &entry.Voters)
		c.Bytes(&entry.Data)
		if c.Reading() {
			if entry.Term < max(prev.Term, 1) || prev.Index+1 == 0 {
				c.Fail()
			}
			entry.Index = prev.Index + 1
			prev, *e = entry.Position, raftEntry(entry)
		}
	})
}

type pledgeStep uint8

const (
	pledgeAsk     pledgeStep = iota // are you still bound?
	pledgeLeave                     // release me
	pledgeGive                      // I am, for PairLease from when you asked
	pledgeRelease                   // I hold no pledge of yours under this entry, and never will
)

// pledge passes between the two voters that an entry names.
type pledge struct {
	entry Position
	step  pledgeStep
	asked stamp // on the asker's clock
}

func (*pledge) kind() kind { return kindPledge }

// Code implements wire.Coder.
func (p *pledge) Code(c *wire.Codec) {
	p.entry.Code(c)
	wire.Int(c, &p.step)
	wire.Int(c, &p.asked)
}

// query is a suspect's request for a peer's term and log.
type query struct {
	round    uint64
	newcomer bool
}

func (*query) kind() kind { return kindQuery }

// Code implements wire.Coder.
func (q *query) Code(c *wire.Codec) {
	wire.Int(c, &q.round)
	c.Bool(&q.newcomer)
}

// answer replies to a query.
type answer struct {
	round            uint64
	term             uint64
	last             Position
	suspect, leading bool
	refilling        bool // see State
	// founding means that the sender has run since its first start, and has
	// met no other life of the asker.
	founding bool
	// pledge is the entry under which the sender holds a pledge of the asker, or zero.
	pledge Position
	// owing means that an earlier incarnation of the asker may still hold one.
	owing        bool
	newcomer     bool
	incarnations Incarnations
	// again is not sent. It means that the same life had answered an earlier round.
	again bool
}

func (*answer) kind() kind { return kindAnswer }

// Code implements wire.Coder.
func (a *answer) Code(c *wire.Codec) {
	wire.Int(c, &a.round)
	wire.Int(c, &a.term)
	a.last.Code(c)
	c.Bool(&a.suspect)
	c.Bool(&a.leading)
	c.Bool(&a.refilling)
	c.Bool(&a.founding)
	a.pledge.Code(c)
	c.Bool(&a.owing)
	c.Bool(&a.newcomer)
	a.incarnations.Code(c)
}

// fetch is a suspect's request for the entries between after and target.
type fetch struct {
	round         uint64
	after, target Position
}

func (*fetch) kind() kind { return kindFetch }

// Code implements wire.Coder.
func (f *fetch) Code(c *wire.Codec) {
	wire.Int(c, &f.round)
	f.after.Code(c)
	f.target.Code(c)
}

type outcome uint8

const (
	fetchEntries   outcome = iota // here are some
	fetchMore                     // here are some, and another reply follows
	fetchConflict                 // the log does not hold after
	fetchCompacted                // pull a snapshot first
	fetchGone                     // the log no longer holds target
)

// fetched is one of up to fetchWindow replies to a fetch.
type fetched struct {
	round   uint64
	after   Position
	outcome outcome
	entries []*pb.Entry
}

func (*fetched) kind() kind { return kindFetched }

// Code implements wire.Coder.
func (f *fetched) Code(c *wire.Codec) {
	wire.Int(c, &f.round)
	f.after.Code(c)
	wire.Int(c, &f.outcome)
	codeEntries(c, f.after, &f.entries)
}

// pull asks for one piece of a snapshot. A stream number higher than any
// before asks for a new snapshot, and a piece past the last ends the stream.
type pull struct{ stream, seq uint64 }

func (*pull) kind() kind { return kindPull }

// Code implements wire.Coder.
func (p *pull) Code(c *wire.Codec) {
	wire.Int(c, &p.stream)
	wire.Int(c, &p.seq)
}

// piece replies to a pull.
type piece struct {
	pull
	count     uint64 // of pieces in the stream
	at        Position
	fragments []fragment
}

// fragment is part of a chunk, of which rest more bytes follow.
type fragment struct {
	data []byte
	rest uint64
}

func (*piece) kind() kind { return kindPiece }

// Code implements wire.Coder.
func (p *piece) Code(c *wire.Codec) {
	p.pull.Code(c)
	wire.Int(c, &p.count)
	p.at.Code(c)
	wire.List(c, &p.fragments, func(f *fragment, c *wire.Codec) {
		c.Bytes(&f.data)
		wire.Int(c, &f.rest)
	})
}

// nudge asks the source of a copy whether anything is still on its way.
type nudge struct{ number uint64 }

func (*nudge) kind() kind { return kindNudge }

// Code implements wire.Coder.
func (n *nudge) Code(c *wire.Codec) { wire.Int(c, &n.number) }

// nudged replies to a nudge, once on each lane.
type nudged struct {
	nudge
	behind bool // it follows every reply to an earlier request
}

func (*nudged) kind() kind { return kindNudged }

// Code implements wire.Coder.
func (n *nudged) Code(c *wire.Codec) {
	n.nudge.Code(c)
	c.Bool(&n.behind)
}
