package check

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/history"
)

// The cores of every tale.
const (
	ground session.CoreID = iota + 1
	plane1
	plane2
	plane3
)

const (
	taleStart = mono.Time(1000 * time.Second)
	taleEnd   = 60_000 // ms
	taleLease = 20_000 // ms
)

// at converts milliseconds on the scenario's clock.
func at(ms float64) mono.Time { return taleStart.Add(millis(ms)) }

func millis(ms float64) time.Duration { return time.Duration(ms*1000) * time.Microsecond }

// tale is a history made up by a test. Its times are in milliseconds.
type tale struct {
	t       testing.TB
	run     history.Run
	phones  []history.Phone
	events  []history.Event
	totals  history.Totals
	actions []history.Action
	bills   []history.Bill
}

func newTale(t testing.TB) *tale {
	return &tale{t: t, run: history.Run{
		Scenario: "tale.yaml", Crowds: []int{0}, Start: at(0), End: at(taleEnd), Finish: at(taleEnd + 2000),
		Lease: millis(taleLease), Radio: millis(5), Groups: []string{"a", "b"},
		Cores: []history.Core{
			{ID: ground, Name: "ground-1", Replicas: 3, Pools: []history.Pool{{First: 0x0a000001, Size: 1 << 20}}}, {ID: plane1, Name: "plane-1", Replicas: 3},
			{ID: plane2, Name: "plane-2", Replicas: 3}, {ID: plane3, Name: "plane-3", Replicas: 3},
		},
	}}
}

func (s *tale) cut(from, until float64, a []session.CoreID, b ...session.CoreID) *history.Fault {
	s.run.Faults = append(s.run.Faults, history.Fault{Kind: history.Cut, Text: "cut", From: at(from), Until: at(until), A: a, B: b})
	return &s.run.Faults[len(s.run.Faults)-1]
}

func (s *tale) isolate(from, until float64, c session.CoreID) *history.Fault {
	return s.cut(from, until, []session.CoreID{c}, ground, plane1, plane2, plane3)
}

func (s *tale) kill(from, until float64, c session.CoreID, replicas ...int) {
	f := history.Fault{Kind: history.Kill, Text: "kill", From: at(from), Until: at(until)}
	for _, r := range replicas {
		f.Nodes = append(f.Nodes, c.Shard(0).Node(r))
	}
	s.run.Faults = append(s.run.Faults, f)
}

// actor is one phone of a tale, with the stamp that its next answer will have.
type actor struct {
	tale    *tale
	index   int32
	core    session.CoreID
	epoch   session.Epoch
	version session.Version
	session session.ID
	address session.Address
	records session.RecordID
}

// unattached adds a phone that plane-1 covers.
func (s *tale) unattached() *actor {
	n := len(s.phones)
	imsi, err := session.ParseIMSI(fmt.Sprintf("00101%010d", n))
	if err != nil {
		s.t.Fatal(err)
	}
	s.phones = append(s.phones, history.Phone{IMSI: imsi, Home: ground, Partner: history.Nobody})
	a := &actor{tale: s, index: int32(n), core: plane1, version: 1, address: session.Address(0x0a000001 + n)}
	a.cover(-3000, plane1)
	return a
}

// phone adds a phone that attached at plane-1 before the clock started.
func (s *tale) phone() *actor {
	a := s.unattached()
	a.do(history.Attach, -2000)
	a.attached(-1800)
	return a
}

// pair adds the two phones of a local call.
func (s *tale) pair() (a, b *actor) {
	a, b = s.phone(), s.phone()
	a.roster().Partner, b.roster().Partner = b.index, a.index
	a.call()
	b.call()
	return a, b
}

func (a *actor) roster() *history.Phone { return &a.tale.phones[a.index] }

// do adds an event under the phone's stamp. The caller may change it until the next one.
func (a *actor) do(kind history.Kind, ms float64) *history.Event {
	a.tale.events = append(a.tale.events, history.Event{
		Kind: kind, At: at(ms), Phone: a.index,
		Node: a.core.Shard(0).Node(0), Epoch: a.epoch, Version: a.version, Session: a.session, Address: a.address,
	})
	return &a.tale.events[len(a.tale.events)-1]
}

func (a *actor) cover(ms float64, cores ...session.CoreID) { a.do(history.Cover, ms).Cores = cores }

func (a *actor) attached(ms float64) {
	a.epoch++
	a.session = session.NewID(ground.Shard(0), uint64(len(a.tale.events)))
	a.do(history.Attached, ms)
}

// window opens a move from the phone's core.
func (a *actor) window(move int32, opens, closes float64, to session.CoreID) {
	e := a.do(history.Move, opens)
	e.Move, e.Core, e.Target, e.Until = move, a.core, to, at(closes)
	a.cover(opens, to, a.core)
	a.cover(closes, to)
}

func (a *actor) release(ms float64, to session.CoreID) {
	e := a.do(history.Left, ms)
	e.Target, e.NextEpoch = to, a.epoch+1
}

func (a *actor) arrive(ms float64, core session.CoreID) *history.Event {
	a.core, a.epoch = core, a.epoch+1
	return a.do(history.Arrived, ms)
}

// hop is a whole handover of 9 ms, in a window from 10 s to 20 s.
func (a *actor) hop(ms float64) {
	a.window(0, 10_000, 20_000, plane2)
	a.release(ms, plane2)
	a.arrive(ms+9, plane2)
}

func (a *actor) submit(ms float64) session.RecordID {
	a.records++
	e := a.do(history.Submit, ms)
	e.Record, e.Units = a.records, 7
	return a.records
}

// usage is a record that was submitted, acknowledged 20 ms later, and billed that many times.
func (a *actor) usage(ms float64, bills int) {
	id := a.submit(ms)
	a.do(history.Saved, ms+20).Record = id
	for range bills {
		a.bill(session.Usage{Kind: session.UsageEvent, ID: id, Units: 7})
	}
}

func (a *actor) bill(u session.Usage) *history.Bill {
	u.IMSI, u.Session, u.Address = a.roster().IMSI, a.session, a.address
	s := a.tale
	s.bills = append(s.bills, history.Bill{Home: ground.Shard(0), Position: uint64(len(s.bills)), Charge: admin.Charge{Usage: u}})
	return &s.bills[len(s.bills)-1]
}

// packets adds a history.Up or history.Down of data.
func (a *actor) packets(kind history.Kind, from, until float64, bytes uint64) *history.Event {
	e := a.do(kind, until)
	e.Since, e.DataBytes = at(from), bytes
	return e
}

func (a *actor) sent(uplink bool, bytes uint64) {
	e := a.do(history.Sent, taleEnd+2000)
	e.Uplink, e.DataBytes = uplink, bytes
}

// talk has one direction carry voice at 1,000 bytes a second throughout, of which some is delivered and some billed.
func (a *actor) talk(uplink bool, delivered, billed uint64) {
	sent := a.do(history.Sent, taleEnd+2000)
	sent.Uplink, sent.VoiceBytes = uplink, taleEnd
	if uplink {
		a.packets(history.Up, 0, 1, delivered)
		a.bill(session.Usage{Kind: session.UsageMetered, UplinkBytes: billed})
	} else {
		a.packets(history.Down, 0, 1, delivered)
		a.bill(session.Usage{Kind: session.UsageMetered, DownlinkBytes: billed})
	}
}

// call lasts from before the clock starts to the end.
func (a *actor) call() {
	a.do(history.Dial, -1000)
	a.do(history.Answer, -950).Since = at(-1000)
	a.do(history.HangUp, taleEnd)
}

func (a *actor) heard(ms float64, gaps ...float64) *history.Event {
	e := a.do(history.Heard, ms)
	for _, gap := range gaps {
		e.Gaps = append(e.Gaps, millis(gap))
	}
	return e
}

// operate records an action that was answered after 30 ms. It makes the next profile version.
func (a *actor) operate(kind history.ActionKind, ms float64) *history.Action {
	s, version := a.tale, session.Version(2)
	for _, earlier := range s.actions {
		if earlier.IMSI == a.roster().IMSI {
			version++
		}
	}
	s.actions = append(s.actions, history.Action{
		Kind: kind, IMSI: a.roster().IMSI, Requested: at(ms), Answered: at(ms + 30), Version: version, Voice: true, Data: true,
	})
	return &s.actions[len(s.actions)-1]
}

func (a *actor) told(ms float64) *history.Event {
	a.version++
	return a.do(history.Told, ms)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// write puts the tale in real files, and returns the run's output directory.
func (s *tale) write() string {
	out := s.t.TempDir()
	recorder, err := history.NewRecorder(history.Dir(out))
	must(s.t, err)
	for _, a := range s.actions {
		recorder.Action(a)
	}
	for _, b := range s.bills {
		must(s.t, recorder.Bill(b))
	}
	recorder.Sample(history.Sample{At: at(500), RSSBytes: 1, DiskBytes: 2})
	must(s.t, recorder.Close(s.run))
	log, err := history.NewLog(history.CrowdDir(history.Dir(out), 0), s.phones)
	must(s.t, err)
	for _, e := range s.events {
		log.Add(e)
	}
	must(s.t, log.Close(s.totals))
	return out
}

func (s *tale) report() *Report {
	s.t.Helper()
	r, err := Run(s.write())
	must(s.t, err)
	return r
}

// figuresWanted maps report fields to their values.
type figuresWanted map[string]float64

// check requires those values, and no violation of any promise that they do not name.
func (s *tale) check(want figuresWanted) {
	s.t.Helper()
	r := s.report()
	got, passes := r.values(), want["frames.duplicated"] == 0
	for _, p := range r.Promises.All() {
		n := want["promises."+p.Name+".violations"]
		if passes = passes && n == 0; float64(p.Violations) != n || p.Violations > p.Checked || len(p.Examples) != min(int(n), maxExamples) {
			s.t.Errorf("%s: %d violations in %d cases, want %v: %q", p.Name, p.Violations, p.Checked, n, p.Examples)
		}
	}
	for field, value := range want {
		if have, ok := got[field]; !ok || have != value {
			s.t.Errorf("%s is %v (present: %v), want %v", field, have, ok, value)
		}
	}
	if r.Passed != passes {
		s.t.Errorf("passed is %v: %q", r.Passed, r.Failures)
	}
}

// tales runs each story on a new tale, and checks the figures that it returns.
func tales(t *testing.T, stories map[string]func(*tale) figuresWanted) {
	for name, tell := range stories {
		t.Run(name, func(t *testing.T) {
			s := newTale(t)
			s.check(tell(s))
		})
	}
}
