package shard

import (
	"math"
	"testing"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/history/assignment"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// absence is a home and two planes, of one replica each, and a session that the first plane served until it was cut off.
type absence struct {
	*world
	home, away, other *member
	left              session.Context
}

func (a *absence) session(row int) admin.SessionInfo {
	return a.home.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{numbered(row)}})[0].Session
}

// attach logs a subscriber's attach at a plane, and returns what that serves it with.
func (a *absence) attach(row int, at *member) session.Context {
	id, _ := a.home.machine.home.Authentication.Issue(&home.Issue{Row: home.Row(row)})
	a.home.lead.add(&home.SessionRequest{Row: home.Row(row), ID: id, Shard: at.id.Shard(), Attach: true}, true)
	a.run(time.Second)
	x := session.Context{ID: id, IMSI: numbered(row), Epoch: a.session(row).Epoch, Profile: session.Profile{CreditVersion: 1}}
	x.Warrant = session.NewWarrant(&federationtest.HomeKey, id, x.IMSI, x.Epoch, at.id.Shard())
	if a.session(row).ID != id {
		a.t.Fatalf("%v is not given %v", at.id, id)
	}
	return x
}

// submit has a plane save a call record, the next of a phone that was switched on for that session.
func (a *absence) submit(at *member, x session.Context, number session.RecordID) {
	u := session.Usage{IMSI: x.IMSI, Session: x.ID, Epoch: x.Epoch, Kind: session.UsageCall, ID: session.RecordID(x.Epoch)<<32 | number, Units: 1}
	at.Signal(&serving.Submit{Bill: peer.Bill{Usage: u, Warrant: x.Warrant}})
}

func reading(x session.Context, bytes uint64) []session.Reading {
	n := session.Count{Account: session.Account{Session: x.ID, Credit: x.Profile.CreditVersion}, Kind: session.Received, Bytes: bytes}
	return []session.Reading{{Ref: x.Ref(), IMSI: x.IMSI, Warrant: x.Warrant, Counts: []session.Count{n}}}
}

func newAbsence(t *testing.T) *absence {
	w := newWorld(t, 1, oneOnGround, oneInOrbit, oneInOrbit)
	a := &absence{world: w, home: w.nodes[0], away: w.nodes[1], other: w.nodes[2]}
	w.ask(a.home, a.home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}, {IMSI: numbered(1)}}})
	a.left = a.attach(0, a.away)
	a.submit(a.away, a.left, 1)
	a.run(time.Second)
	w.lost = func(from, to session.NodeID) bool { return from != to && (from == a.away.id || to == a.away.id) }
	a.submit(a.away, a.left, 2)
	a.away.Signal(&serving.Readings{Readings: reading(a.left, 700)})
	a.run(w.topology.Lease + 3*time.Second)
	return a
}

// passDays logs that many days' minutes, and lets the leaders act once a day.
func (a *absence) passDays(days int) {
	for range days {
		for range 24 * 60 {
			a.home.lead.add(&home.Minute{}, false)
		}
		a.run(4 * time.Second)
	}
}

// crowd ends so many sessions of the second subscriber. The home is its own serving core for them.
func (a *absence) crowd(sessions int) {
	state, self := a.home.machine.home, a.home.id.Shard()
	for range sessions + 1 {
		last := a.session(1)
		id, _ := state.Authentication.Issue(&home.Issue{Row: 1})
		state.Mobility.Request(&home.SessionRequest{Row: 1, ID: id, Shard: self, Attach: true}, 0)
		state.Rehoming.Report(self, &peer.Surrender{Ref: session.Ref{ID: last.ID, Epoch: last.Epoch}}, 0)
	}
	a.run(30 * time.Second)
}

func (a *absence) bill() (bytes uint64, calls int) {
	for _, r := range a.home.machine.ledger.Read(0, math.MaxInt32).Records {
		bytes, calls = bytes+r.Usage.DownlinkBytes, calls+int(r.Usage.Units)
	}
	return bytes, calls
}

func (a *absence) remembers() bool { return a.home.machine.home.Books.LateKey(a.left.ID) != nil }

// Bug 390.
func TestUsageThatAPlaneSavedIsBilledOnceAfterAMonthAwayFromACrowdedHome(t *testing.T) {
	t.Parallel()
	a := newAbsence(t)
	for range 2 { // the phone is switched on again, twice
		a.submit(a.other, a.attach(0, a.other), 1)
	}
	a.crowd(270_000)
	a.passDays(30)
	succeed(t, replicated{a.home.Shard}.Restore(a.home.Snapshot()))
	a.run(time.Second)
	if bytes, calls := a.bill(); bytes != 0 || calls != 3 || !a.home.warns("usage_awaited") || len(a.home.machine.home.Books.ArchivePages()) < 700 {
		t.Fatalf("%d bytes and %d calls are billed meanwhile, and it warns of %v", bytes, calls, a.home.Status().Warnings)
	}
	a.heal()
	a.run(10 * time.Second)
	if bytes, calls := a.bill(); bytes != 700 || calls != 4 || a.home.warns("usage_awaited") {
		t.Fatalf("%d bytes of 700 and %d calls of 4 are billed, and it warns of %v", bytes, calls, a.home.Status().Warnings)
	}
	for _, days := range []int{0, 9} {
		a.passDays(days)
		a.run(20 * time.Second)
		a.submit(a.away, a.left, 2)
		a.away.Signal(&serving.Readings{Readings: reading(a.left, 700)})
		a.run(5 * time.Second)
		if bytes, calls := a.bill(); bytes != 700 || calls != 4 || a.remembers() != (days == 0) {
			t.Fatalf("after repeats %d days later, %d bytes and %d calls are billed; it has the session: %v", days, bytes, calls, a.remembers())
		}
	}
	if pages := len(a.home.machine.home.Books.ArchivePages()); pages != 0 {
		t.Errorf("%d pages are kept for ever", pages)
	}
}

// Bug 390. The plane is back, and its counts are in, but its records cannot be.
func TestARecordThatWaitsForAFullLedgerIsBilledAfterAMonth(t *testing.T) {
	a := newAbsence(t)
	for range 2 {
		a.submit(a.other, a.attach(0, a.other), 1)
	}
	a.run(time.Second)
	ledger := &a.home.machine.ledger
	a.setPending(billing.MaxBytes)
	a.heal()
	a.passDays(30)
	if _, calls := a.bill(); !ledger.Full() || calls != 3 {
		t.Fatalf("%d calls are billed meanwhile", calls)
	}
	a.setPending(0)
	a.run(10 * time.Second)
	if bytes, calls := a.bill(); bytes != 700 || calls != 4 {
		t.Errorf("%d bytes of 700 and %d calls of 4 are billed", bytes, calls)
	}
}

// Bug 950. A call record waits ahead of it.
func TestAnEmergencyIsListedWhileTheLedgerIsFull(t *testing.T) {
	a := newAbsence(t)
	x := a.attach(1, a.other)
	a.setPending(billing.MaxBytes)
	a.submit(a.other, x, 1)
	u := session.Usage{IMSI: x.IMSI, Session: x.ID, Epoch: x.Epoch, Kind: session.UsageEmergency, ID: 2, Units: 77}
	a.other.Signal(&serving.Submit{Bill: peer.Bill{Usage: u, Warrant: x.Warrant}})
	a.run(2 * time.Second)
	view := a.home.machine.home.Assignments.View()
	page, err := view.Emergencies(admin.FindEmergencies{UntilUnixMs: 1 << 60, Limit: 10})
	succeed(t, err)
	var uses []assignment.Record
	succeed(t, assignment.Each(page.Records, func(r *assignment.Record) { uses = append(uses, *r) }))
	if len(uses) != 1 || uses[0].IMSI != x.IMSI || uses[0].Cell != 77 || !a.home.machine.ledger.Full() {
		t.Errorf("it lists %+v", uses)
	}
}

// setPending changes how many bytes the ledger thinks are waiting for its consumers. That is the fourth number of its state.
func (a *absence) setPending(bytes uint64) {
	ledger := &a.home.machine.ledger
	r, w := wire.Reader(wire.Append(nil, ledger)), wire.Writer(nil)
	var numbers [4]uint64
	for i := range numbers {
		wire.Int(&r, &numbers[i])
	}
	numbers[3] = bytes
	for i := range numbers {
		wire.Int(&w, &numbers[i])
	}
	succeed(a.t, wire.Decode(append(w.Buffer(), r.Buffer()...), ledger))
}

func TestAHomeForgetsOnceAPlaneThatIsLostHasBeenRetired(t *testing.T) {
	a := newAbsence(t)
	a.attach(0, a.other)
	a.passDays(9)
	kept := a.remembers()
	file := federationtest.File(1<<10, oneOnGround, oneInOrbit, oneInOrbit)
	file.Cores[1].Kind, file.Cores[1].Shards = federation.Retired, nil
	without, err := federation.New(file)
	succeed(t, err)
	a.home.SetTopology(without)
	a.passDays(2)
	if !kept || a.remembers() || a.home.warns("usage_awaited") {
		t.Errorf("it has the session before: %v, and after: %v", kept, a.remembers())
	}
}

// Bug 435.
func TestAReplicaThatHasHaltedGivesNoSnapshot(t *testing.T) {
	home := newWorld(t, 1, oneOnGround).nodes[0]
	replicated{home.Shard}.Apply(home.Applied()+1, []byte{200})
	if _, err := chunk.Contents(home.Snapshot()); err == nil {
		t.Error("a restart would take its state for that of the entry which it could not apply")
	}
}
