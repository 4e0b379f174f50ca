package shard

import (
	"fmt"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// MaxRequestBytes bounds an encoded operator's request, which must fit a log entry.
const MaxRequestBytes = 1400 << 10

// call carries an operator's request, and reply its answer.
type call struct {
	id      uint64
	request []byte
}

type reply struct {
	id     uint64
	answer []byte
}

// operation logs a request that changes something.
type operation struct {
	call
	origin session.NodeID
	random [16]byte
}

func (m *call) Code(c *wire.Codec) {
	wire.Int(c, &m.id)
	if c.Bytes(&m.request); len(m.request) > MaxRequestBytes {
		c.Fail()
	}
}

func (m *reply) Code(c *wire.Codec) {
	wire.Int(c, &m.id)
	c.Bytes(&m.answer)
}

func (m *operation) Code(c *wire.Codec) {
	m.call.Code(c)
	wire.Int(c, &m.origin)
	c.Fixed(m.random[:])
}

// Call sends a request made by admin.Encode to a shard's leader. The caller
// draws id at random, and repeats the call until Config.Answered has that id.
func (s *Shard) Call(to session.ShardID, id uint64, request []byte) {
	s.post.ToLeader(to, &call{id, request})
}

func (s *Shard) answer(to session.NodeID, id uint64, answer any) {
	encoded, err := admin.Encode(answer)
	if err != nil {
		encoded, _ = admin.Encode(admin.Refusal{Reason: err.Error()}) // a Refusal always encodes
	}
	s.post.ToNode(to, &reply{id, encoded})
}

func (s *Shard) called(from session.NodeID, c *call) {
	if earlier := s.machine.answers.byID[c.id]; earlier != nil {
		s.answer(from, c.id, earlier)
		return
	}
	if !s.status.Quorum || s.lead.operating[c.id] {
		return
	}
	request, err := admin.Decode(c.request)
	if err != nil {
		s.answer(from, c.id, admin.Refusal{Reason: "the request does not decode: " + err.Error()})
		return
	}
	if answer := s.read(request); answer != nil {
		s.answer(from, c.id, answer)
		return
	}
	op := &operation{call: *c, origin: from}
	_, _ = s.random.Read(op.random[:]) // ChaCha8 never fails
	s.lead.operating[c.id] = true
	s.lead.add(op, true)
}

// read answers a request that changes nothing, and returns nil for one that must be logged.
func (s *Shard) read(request any) any {
	m := s.machine
	switch r := request.(type) {
	case admin.GetStatus:
		return s.Status()
	case admin.Inspect:
		return m.serving.Inspect(r.Session)
	case admin.Announce, admin.Drain:
		return nil
	}
	if !s.ground {
		return admin.Refusal{Reason: "a plane is not a home"}
	}
	switch r := request.(type) {
	case admin.ListPlans:
		return m.home.Plans()
	case admin.GetSubscribers:
		return m.home.Get(r.IMSIs[:min(len(r.IMSIs), admin.MaxBatch)])
	case admin.ScanSubscribers:
		return m.home.Scan(&r, admin.NewKeySealer(s.cfg.BackupKey))
	case admin.ReadLedger:
		return m.ledger.Read(r.From, r.Limit)
	}
	return nil
}

// operate applies a logged request, once: a late repeat of a bar must not undo the unbar that followed.
func (s *Shard) operate(op *operation, unixMs int64) {
	answers := &s.machine.answers
	answer := answers.byID[op.id]
	if answer == nil {
		request, _ := admin.Decode(op.request) // the leader decoded it before it was logged
		answer = s.machine.write(request, op.random, unixMs)
		answers.add(op.id, answer)
	}
	if s.lead != nil {
		delete(s.lead.operating, op.id)
		s.answer(op.origin, op.id, answer)
	}
}

func (m *machine) write(request any, random [16]byte, unixMs int64) any {
	var err error
	switch r := request.(type) {
	case admin.PutSubscribers:
		results := make([]admin.Result, len(r.Subscribers))
		for i := range results {
			results[i] = m.home.Put(&r.Subscribers[i])
		}
		return results
	case admin.ChangeSubscribers:
		results := make([]admin.Result, len(r.Changes))
		for i := range results {
			results[i] = m.home.Change(&r.Changes[i], unixMs)
		}
		return results
	case admin.NewVector:
		return m.home.NewVector(&r, random)
	case admin.PutPlan:
		err = m.home.PutPlan(r.Plan)
	case admin.CommitLedger:
		err = m.ledger.Commit(r.Position)
	case admin.Announce:
		err = m.serving.Announce(r.Moves, unixMs)
	case admin.Drain:
		m.serving.Draining = r.On
	default:
		err = fmt.Errorf("%T is not a request", request)
	}
	if err != nil {
		return admin.Refusal{Reason: err.Error()}
	}
	return admin.Done{OK: true}
}

// maxAnswerWeight keeps the last 4,096 small operations, or about a quarter of a million results.
const (
	maxAnswerWeight  = 1 << 18
	baseAnswerWeight = 64
)

// answers remembers the latest operations and what they answered.
type answers struct {
	order  []uint64
	byID   map[uint64]any
	weight int
}

func weigh(answer any) int {
	results, _ := answer.([]admin.Result)
	return baseAnswerWeight + len(results)
}

func (a *answers) add(id uint64, answer any) {
	if a.byID == nil {
		a.byID = map[uint64]any{}
	}
	a.order, a.byID[id] = append(a.order, id), answer
	for a.weight += weigh(answer); a.weight > maxAnswerWeight; a.order = a.order[1:] {
		a.weight -= weigh(a.byID[a.order[0]])
		delete(a.byID, a.order[0])
	}
}

func (a *answers) code(c *wire.Codec) {
	order := slices.Clone(a.order)
	wire.List(c, &order, func(id *uint64, c *wire.Codec) {
		var encoded []byte
		if wire.Int(c, id); !c.Reading() {
			encoded, _ = admin.Encode(a.byID[*id]) // write returns only registered types
		}
		if c.Bytes(&encoded); c.Reading() {
			answer, err := admin.Decode(encoded)
			if err != nil {
				c.Fail()
			}
			a.add(*id, answer)
		}
	})
}
