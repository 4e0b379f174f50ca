package sim

import (
	"time"

	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	callRetry    = 400 * ms
	callPatience = 30 * second
)

// Gob numbers types in the order in which a process first meets them, and the
// numbers are part of what it writes. Meeting them all here keeps a seed's
// bytes the same whichever seeds ran before it.
func init() {
	for _, v := range []any{
		admin.PutPlan{}, admin.PutSubscribers{}, admin.ChangeSubscribers{}, admin.GetSubscribers{}, admin.NewVector{},
		admin.ReadLedger{}, admin.CommitLedger{}, admin.Announce{}, admin.Drain{}, admin.Inspect{},
		admin.Done{}, admin.Refusal{}, []admin.Result{}, []admin.SubscriberInfo{}, admin.Vector{}, admin.LedgerPage{}, admin.Holding{},
		admin.Publish{}, admin.FindEmergencies{}, admin.AssignmentPage{},
		admin.Survey{}, admin.Surveyed{},
	} {
		if _, err := admin.Encode(v); err != nil {
			panic(err)
		}
	}
}

// operator is the provisioning system and the billing consumer.
type operator struct {
	calls    map[uint64]func(answer any) // that await an answer
	cursors  map[session.ShardID]uint64
	onCharge func(*admin.Charge) // unless it is nil, it is told of each record
}

func newOperator() operator {
	return operator{calls: map[uint64]func(any){}, cursors: map[session.ShardID]uint64{}}
}

// call is request for one that must not be refused.
func call[A any](w *world, to session.ShardID, request admin.Request[A], then func(A)) {
	w.request(to, request, func(got any) {
		answer, ok := got.(A)
		if !ok {
			w.fail("agreement", "%v answered %+v with %+v", to, request, got)
		}
		then(answer)
	})
}

// request repeats a request, through any ground node, until it is answered.
func (w *world) request(to session.ShardID, request any, then func(answer any)) {
	encoded, err := admin.Encode(request)
	if err != nil {
		w.fail("crash", "%v", err)
	}
	id := w.random.Uint64()
	w.calls[id] = then
	doors := w.nodesWhere(func(n *node) bool { return w.topology.Is(n.id.Core(), federation.Ground) })
	try := func() bool {
		l := oneOf(w, doors...).life
		if w.topology.Gone(to) {
			delete(w.calls, id)
		}
		if l != nil && w.calls[id] != nil && w.fileOf(l.id).Replicas(to) > 0 {
			l.driver.Submit(func(s *shard.Shard) { s.Call(to, id, encoded) })
		}
		return w.calls[id] != nil
	}
	try()
	w.every(callRetry, try)
}

func (w *world) answered(id uint64, encoded []byte) {
	then := w.calls[id]
	if then == nil {
		return
	}
	delete(w.calls, id)
	answer, err := admin.Decode(encoded)
	if err != nil {
		w.fail("crash", "an answer does not decode: %v", err)
	}
	w.after(0, func() { then(answer) })
}

// ask is call for a script, which waits.
func ask[A any](w *world, to session.ShardID, request admin.Request[A]) (answer A) {
	done := false
	call(w, to, request, func(a A) { answer, done = a, true })
	if !w.await(callPatience, func() bool { return done }) {
		w.fail("progress", "%v does not answer %T", to, request)
	}
	return answer
}

// finishCalls waits until the operator has every answer.
func (w *world) finishCalls() {
	if !w.await(callPatience, func() bool { return len(w.calls) == 0 }) {
		w.fail("progress", "%d of the operator's requests are not answered", len(w.calls))
	}
	w.run(0)
}

// provision creates the subscriber, or imports it again.
func (w *world) provision(s *subscriber) {
	s.busy, s.barredAt = true, never
	put := admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: s.sim.IMSI, K: s.sim.K, OPc: s.sim.OPc}}}
	copy(put.Subscribers[0].MSISDN[:], w.numberOf(s))
	put.Subscribers[0].Realm = s.realm
	w.callHome(s, put, func(r []admin.Result) {
		w.log("%v is provisioned: %+v", s.sim.IMSI, r[0])
		s.busy, s.deleted = false, false
	})
}

// change edits a subscriber, and tells the checker what the home has then committed.
func (w *world) change(s *subscriber, ch admin.Change) *admin.Result {
	result := &admin.Result{}
	s.busy, ch.IMSI = true, s.sim.IMSI
	if setsBalance(ch) {
		s.settled = never
	}
	switch ch.Action {
	case admin.FixAddress:
		w.fixings++
	case admin.Unbar:
		s.barredAt = never
	case admin.Delete:
		w.deletions++
		s.deleted, s.mayLoseSession = true, true
		if w.texting != nil {
			w.texting.deleted[s] = true
		}
	}
	w.callHome(s, admin.ChangeSubscribers{Changes: []admin.Change{ch}}, func(r []admin.Result) {
		w.log("%v is changed by %+v: %+v", s.sim.IMSI, ch, r[0])
		s.busy, *result = false, r[0]
		s.noteChange(w.now, ch, r[0])
		s.revisions = append(s.revisions, revision{r[0].Version, w.now, ch.Action == admin.Delete})
		if ch.Action == admin.Bar || ch.Action == admin.Delete {
			s.barredAt = min(s.barredAt, w.now)
		}
	})
	return result
}

// putPlan gives every home a plan.
func (w *world) putPlan(name string, service session.Service) {
	if w.anyDestination {
		service.FreeDestinations = w.chance(0.7)
	}
	for _, home := range w.topology.Homes {
		call(w, home, admin.PutPlan{Plan: admin.Plan{Name: name, Service: service}}, func(admin.Done) {})
	}
}

// tellCore sends a request to every shard of a core.
func (w *world) tellCore(c session.CoreID, request admin.Request[admin.Done]) {
	w.log("core %d is told %T%+[2]v", c, request)
	for _, shard := range w.topology.Core(c).ShardIDs() {
		call(w, shard, request, func(admin.Done) {})
	}
}

// announce tells a core that a cell's window opens after lead.
func (w *world) announce(from, to session.CoreID, cell session.Cell, lead, window time.Duration) {
	opens := startUnixMs + (w.now + lead).Milliseconds()
	for _, e := range w.edges {
		if e.core == from {
			e.refuges = append(e.refuges, to)
		}
		if e.core == to {
			e.refuges = append(e.refuges, from)
		}
	}
	w.tellCore(from, admin.Announce{Moves: []session.Move{
		{Cells: []session.Cell{cell}, To: to, OpensUnixMs: opens, ClosesUnixMs: opens + window.Milliseconds()},
	}})
}

// export reads what is new in a home's ledger, and commits the cursor.
func (w *world) export(home session.ShardID) {
	from := w.cursors[home]
	call(w, home, admin.ReadLedger{From: from, Limit: admin.MaxBatch}, func(page admin.LedgerPage) {
		if page.First > w.cursors[home] {
			w.fail("usage_exactly_once", "%v has dropped records %d to %d unread", home, w.cursors[home], page.First)
		}
		for i := range page.Records {
			if page.First+uint64(i) == w.cursors[home] {
				w.cursors[home]++
				w.checkCharge(&page.Records[i])
			}
		}
		if len(page.Records) > 0 {
			call(w, home, admin.CommitLedger{Position: w.cursors[home]}, func(admin.Done) {})
		}
	})
}

// describe asks the home about a subscriber who exists.
func (w *world) describe(s *subscriber) admin.SubscriberInfo {
	located := false
	w.findHome(s, func() { located = true })
	if !located && !w.await(callPatience, func() bool { return located }) {
		w.fail("progress", "no home answers for %v", s.sim.IMSI)
	}
	found := ask(w, s.home, admin.GetSubscribers{IMSIs: []session.IMSI{s.sim.IMSI}})
	if len(found) != 1 {
		w.fail("agreement", "%v has lost %v", s.home, s.sim.IMSI)
	}
	return found[0]
}
