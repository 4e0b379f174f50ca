package shard

import (
	"fmt"
	"time"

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
	call    // whose request is a member of admin.Changes
	origin  session.NodeID
	name    uint64 // the same in every repeat
	after   uint64 // see admin.Once
	random  [16]byte
	keyed   bool
	age     time.Duration // see admin.Once
	elapsed time.Duration // see keyedAnswers.clock
}

func (m *call) Code(c *wire.Codec) {
	wire.Int(c, &m.id)
	c.Bytes(&m.request)
	if len(m.request) > MaxRequestBytes {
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
	wire.Int(c, &m.name)
	wire.Int(c, &m.after)
	c.Fixed(m.random[:])
	if c.Since(3) {
		c.Bool(&m.keyed)
		wire.Int(c, &m.age)
		wire.Int(c, &m.elapsed)
	}
}

// Call sends a request made by admin.Encode to a shard's leader. The caller
// draws id at random, and repeats the call until Config.Answered has that id.
func (s *Shard) Call(to session.ShardID, id uint64, request []byte) {
	s.post.ToLeader(to, &call{id, request})
}

// answer replies to a call. A replica that is halting gives no reply, so that the caller asks its successor: a refusal would be final.
func (s *Shard) answer(to session.NodeID, id uint64, answer any) {
	if s.machine.failure != nil {
		return
	}
	if read, slow := answer.(slowRead); slow {
		s.answerSlowly(id, read, func(r *reply) { s.sendReply(to, r) })
		return
	}
	s.sendReply(to, &reply{id, encodeAnswer(answer)})
}

func encodeAnswer(answer any) []byte {
	encoded, err := admin.Encode(answer)
	if err != nil {
		encoded, _ = admin.Encode(admin.Refusal{Reason: err.Error()}) // a Refusal always encodes
	}
	return encoded
}

func (s *Shard) called(from session.NodeID, c *call) {
	if !s.status.Quorum || s.lead.operating[c.id] {
		return
	}
	request, err := admin.Decode(c.request)
	if err != nil {
		s.answer(from, c.id, admin.Refusal{Reason: "the request does not decode: " + err.Error()})
		return
	}
	if swap, ok := request.(admin.SwapFile); ok && from.Shard() == s.cfg.Self.Shard() {
		s.lead.releases[from] = statedRelease{swap.Release, s.now}
	}
	once, wrapped := request.(admin.Once)
	if !wrapped {
		once.Request = request
	}
	change := admin.AsChange(once.Request)
	switch {
	case s.ground && s.machine.home.Closed() && needsOpenHome(once.Request):
		s.lead.answerWhenConfirmed(from, c.id, false, func() any { return notRestored })
	case change == nil:
		s.lead.answerWhenConfirmed(from, c.id, isBulkRead(c, once.Request), func() any { return s.read(once.Request) })
	case !s.lead.reaches(levelOf(admin.Changes, change), from.Shard()): // its caller repeats it
	case once.Deadline.Term > s.lead.term: // this leader has been succeeded, and its caller will find by whom
	case !s.ground && forHomes(change):
		s.answer(from, c.id, notAHome)
	default:
		s.lead.admit(&operation{call: call{c.id, admin.Changes.Append(nil, change)}, origin: from, after: once.After, keyed: once.Key != "", age: once.Age}, &once, change)
	}
}

var (
	notAHome    = admin.Refusal{Reason: "a plane is not a home"}
	notRestored = admin.Refusal{Reason: "it is closed until `baton restore` has finished"}
)

// needsOpenHome need only be asked before a request is logged, since a home that is open stays so.
func needsOpenHome(request any) bool {
	switch request.(type) {
	case admin.Load, admin.LoadAssignments, admin.LoadNotices, admin.LoadTexts, admin.FindParties,
		admin.Open, admin.GetHome, admin.CountOperations, admin.ReadLedger, admin.CommitLedger,
		admin.GetStatus, admin.SwapFile, admin.Publish, admin.ListMoves, admin.Inspect, admin.Announce, admin.Withdraw, admin.WithdrawPart, admin.Drain:
		return false
	}
	return true
}

func forHomes(change wire.Coder) bool {
	switch change.(type) {
	case *admin.Announce, *admin.Withdraw, *admin.WithdrawPart, *admin.Drain:
		return false
	}
	return true
}

// propose completes an operation and logs it, unless it may be a repeat.
func (s *Shard) propose(op *operation, once *admin.Once, change wire.Coder) {
	op.name = op.id
	_, isClaim := change.(*admin.Claim)
	grant, isGrant := change.(*admin.GrantApplication)
	texts, isTexts := change.(*admin.SendTexts)
	switch part, isPart := change.(*admin.Part); {
	case !op.keyed:
	case isTexts:
		op.name = nameOf(once.Key, admin.Changes.Append(nil, &admin.SendTexts{Application: texts.Application, Parts: texts.Parts}))
	case isGrant:
		op.name = nameOf(once.Key, admin.Changes.Append(nil, &admin.GrantApplication{Application: grant.Application, Round: grant.Round}))
	case isPart:
		op.name = partName(once.Key, part.Number)
	case isClaim:
		op.name = markName(once.Key)
	default:
		op.name = nameOf(once.Key, op.request)
	}
	vector, isVector := change.(*admin.NewVector)
	if isVector {
		s.lead.home.VetVector(s.now, vector)
		op.request = admin.Changes.Append(nil, vector)
	}
	if ims, isIMS := change.(*admin.ChangeIMS); isIMS {
		s.lead.home.VetIMS(s.now, ims)
		op.request = admin.Changes.Append(nil, ims)
	}
	if isTexts {
		op.request = admin.Changes.AppendAs(uint8(s.lead.level), nil, texts)
	}
	switch {
	case len(op.request) > MaxRequestBytes:
		s.answer(op.origin, op.id, admin.Refusal{Reason: fmt.Sprintf("the request takes %d bytes in the log; the most is %d", len(op.request), MaxRequestBytes)})
	case !isClaim && !s.machine.isNew(op, s.clock()):
		s.answerOperation(op)
	case isTexts && texts.Refusal != "":
		s.answer(op.origin, op.id, admin.Refusal{Reason: texts.Refusal})
	case s.machine.answeredFormerly(once.FormerKey, change):
		s.answer(op.origin, op.id, admin.InDoubt{})
	case once.Deadline.Term != 0 && once.Deadline.Term < s.lead.term: // all that its leader logged has been applied here
		s.answer(op.origin, op.id, admin.InDoubt{NewLeader: true})
	case s.lead.isLate(once):
		s.answer(op.origin, op.id, admin.InDoubt{Late: true})
	default:
		op.elapsed, s.lead.operatedAt = s.now.Sub(s.lead.operatedAt), s.now
		_, _ = s.random.Read(op.random[:]) // ChaCha8 never fails
		s.lead.operating[op.id] = true
		s.lead.add(op, true)
	}
}

// read answers a request that changes nothing.
func (s *Shard) read(request any) any {
	m := s.machine
	switch r := request.(type) {
	case admin.GetStatus:
		return s.lead.status(r.Brief)
	case admin.SwapFile:
		return s.swapFile(r)
	case admin.ListMoves:
		if r.FromNow {
			r.After = &session.Move{ClosesUnixMs: s.agreedUnixMs()}
		}
		return m.serving.Moves(&r)
	case admin.Inspect:
		return m.serving.Inspect(r.Session)
	case admin.CountOperations:
		return s.lead.count()
	}
	if !s.ground {
		return notAHome
	}
	switch r := request.(type) {
	case admin.GetHome:
		return m.home.Provisioning.Info()
	case admin.Survey:
		return m.survey(&r, s.clock(), s.agreedUnixMs())
	case admin.Confirm:
		return m.home.Authentication.Confirm(&r)
	case admin.FindIMS:
		return m.home.HSS.Find(&r)
	case admin.FindCallers:
		return m.findCallers(&r)
	case admin.TakeTerminations:
		return s.lead.home.TakeTerminations(s.now, &r)
	case admin.ListPlans:
		return m.home.Plans.List()
	case admin.GetSubscribers:
		return m.home.Provisioning.Get(&r)
	case admin.GetTopUps:
		return m.home.TopUps.Get(&r)
	case admin.FindAssignments:
		view := m.home.Assignments.View()
		return slowRead(func() (any, error) { return view.Find(r.Address) })
	case admin.FindEmergencies:
		view := m.home.Assignments.View()
		return slowRead(func() (any, error) { return view.Emergencies(r) })
	case admin.ReadAssignments:
		view := m.home.Assignments.View()
		return slowRead(func() (any, error) { return view.Read(r) })
	case admin.ReadNotices:
		return m.home.Notices.Read(r.From)
	case admin.ListApplications:
		return m.texts.Applications(r)
	case admin.GetParcels:
		return m.home.Rehoming.Parcels()
	case admin.SaveTexts:
		return m.texts.Save(r)
	case admin.FindParties:
		return m.texts.Find(r)
	case admin.ReadMailbox:
		box, err := m.texts.Mailbox(&r)
		if err != nil {
			return admin.Refusal{Reason: err.Error()}
		}
		return box
	case admin.CheckNumbers:
		return m.texts.AddTakenNumbers(&r, m.home.NumbersTaken(&r))
	case admin.ScanSubscribers:
		r.Lately = s.pastCounts.at(s.now.Add(-admin.MovePatience))
		return m.home.Provisioning.Scan(&r, m.answers.count(), admin.NewKeySealer(s.cfg.BackupKey))
	case admin.ReadLedger:
		page := m.home.Consumers.ReadLedger(&m.ledger, &r)
		if err := m.ledger.Unreadable; err != nil {
			m.failure = err
			return nil
		}
		return page
	}
	return admin.Refusal{Reason: fmt.Sprintf("%T is not a request", request)}
}

// operate applies a logged request, once: a late repeat of a bar must not undo the unbar that followed.
func (s *Shard) operate(op *operation, unixMs int64) error {
	m := s.machine
	change := admin.Changes.Decode(op.request)
	if change == nil {
		return unknown("operator's request", op.request)
	}
	m.keyed.clock += op.elapsed
	if m.home != nil {
		m.home.SetClock(m.keyed.clock)
	}
	if claim, isClaim := change.(*admin.Claim); isClaim { // each round of a batch has one, under the same name
		m.home.Provisioning.ClaimIdentities(claim)
	}
	if m.isNew(op, m.keyed.clock) {
		if m.home != nil {
			m.home.Provisioning.BeginOperation(m.answers.count() + 1)
		}
		answer := m.write(change, op.random, unixMs)
		m.remember(op, admin.Answers.Append(nil, answer))
		vector, isVector := change.(*admin.NewVector)
		if isVector && s.lead != nil {
			s.lead.home.VectorMade(s.now, vector.IMSI, answer.(*admin.Vector))
		}
		if ims, isIMS := change.(*admin.ChangeIMS); isIMS && s.lead != nil {
			s.lead.home.IMSChanged(s.now, ims, answer.(*admin.IMSResults))
		}
	}
	m.noteKeysNotKept(change)
	m.gobAnswers = gobAnswers{} // no gobOperation follows an operation
	if s.lead != nil {
		delete(s.lead.operating, op.id)
		s.answerOperation(op)
	}
	return nil
}

// write carries out a member of admin.Changes, and returns a member of admin.Answers.
func (m *machine) write(change wire.Coder, random [16]byte, unixMs int64) wire.Coder {
	var answer wire.Coder = &admin.Done{OK: true}
	var err error
	switch r := change.(type) {
	case *admin.PutSubscribers:
		return each(r.Subscribers, func(in *admin.Subscriber) admin.Result { return m.home.Provisioning.Provision(in, unixMs) })
	case *admin.ChangeSubscribers:
		return each(r.Changes, func(ch *admin.Change) admin.Result { return m.home.Provisioning.Change(ch, unixMs) })
	case *admin.Part:
		return m.home.Provisioning.Part(r, unixMs)
	case *admin.Claim: // see operate
	case *admin.RememberTopUps:
		m.home.TopUps.Remember(r)
	case *admin.DefinePlan:
		answer, err = m.home.Plans.Define(r)
	case *admin.Load:
		answer, err = m.home.Provisioning.Load(r)
	case *admin.LoadAssignments:
		err = m.home.Assignments.Load(r)
	case *admin.LoadNotices:
		err = m.home.Notices.Load(r)
	case *admin.PutApplication, *admin.GrantApplication, *admin.SendTexts, *admin.TakeLetters, *admin.SettleLetters, *admin.LoadTexts:
		answer, err = m.texts.Write(r)
	case *admin.CommitNotices:
		err = m.home.Notices.Commit(r)
	case *admin.Open:
		m.home.Provisioning.Open(r, m.agreedUnixMs)
	case *admin.NewVector:
		vector := m.home.Authentication.NewVector(r, random)
		return &vector
	case *admin.ChangeIMS:
		return m.home.HSS.Change(r, random)
	case *admin.PutPlan:
		err = m.home.Plans.Put(r.Plan)
	case *admin.CommitLedger:
		err = m.home.Consumers.CommitLedger(&m.ledger, r)
	case *admin.Announce:
		err = m.serving.Announce(r.Moves, m.agreedUnixMs)
	case *admin.Withdraw:
		m.serving.Withdraw(r.Filter)
	case *admin.WithdrawPart:
		return m.serving.WithdrawPart(r)
	case *admin.Publish:
		err = m.publish(r.Document)
	case *admin.Drain:
		m.serving.Drain(r.On, r.Last)
	default:
		err = fmt.Errorf("%T is not a request", change)
	}
	if err != nil {
		return &admin.Refusal{Reason: err.Error()}
	}
	return answer
}

func each[T any](items []T, do func(*T) admin.Result) *admin.Results {
	results := make(admin.Results, len(items))
	for i := range items {
		results[i] = do(&items[i])
	}
	return &results
}
