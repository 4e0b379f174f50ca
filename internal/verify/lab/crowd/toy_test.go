package crowd

import (
	"slices"
	"sort"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

const (
	toyDelay = 30 * time.Millisecond
	toyTurn  = time.Millisecond
)

// toy stands in for the phones' protocol and the whole federation, on a clock of
// its own, so that a test knows what the crowd and the checker ought to find.
type toy struct {
	udp.Socket // only Flush and Wake are called

	now      mono.Time
	observer phone.Observer
	farEnds  FarEnds
	phones   []toyPhone
	holders  map[session.Address]phone.Index
	agenda   []errand
	recorder *history.Recorder
	bills    []history.Bill

	pause  time.Duration                                // between Left and Arrived; packets wait for its end
	meddle func(to phone.Index, ip []byte) (copies int) // sees every packet that is about to be delivered

	attaching, mostAttaching int
}

type toyPhone struct {
	imsi     session.IMSI
	stamp    phone.Stamp
	address  session.Address
	beacons  []phone.Beacon
	moving   bool
	barred   bool
	records  session.RecordID
	up, down uint64
}

type errand struct {
	at mono.Time
	do func()
}

func (y *toy) at(t mono.Time, do func()) {
	y.agenda = slices.Insert(y.agenda, sort.Search(len(y.agenda), func(i int) bool { return y.agenda[i].at > t }), errand{t, do})
}

func (y *toy) tell(p phone.Index, e phone.Event) {
	h := &y.phones[p]
	e.Stamp, e.Session, e.Address, e.Barred = h.stamp, session.ID(h.address), h.address, h.barred
	y.observer.Event(y.now, p, e)
}

func (y *toy) bill(p phone.Index, u session.Usage) {
	h := &y.phones[p]
	u.IMSI, u.Session, u.Address = h.imsi, session.ID(h.address), h.address
	y.bills = append(y.bills, history.Bill{Home: 1 << 8, Position: uint64(len(y.bills)), Charge: admin.Charge{Usage: u}})
}

func (y *toy) meter(p phone.Index) {
	if h := &y.phones[p]; h.up+h.down > 0 {
		y.bill(p, session.Usage{Kind: session.UsageMetered, UplinkBytes: h.up, DownlinkBytes: h.down})
		h.up, h.down = 0, 0
	}
}

func (y *toy) revoke(p phone.Index) {
	h := &y.phones[p]
	h.barred = true
	h.stamp.Version++
	y.recorder.Action(history.Action{Kind: history.Revoke, IMSI: h.imsi, Requested: y.now.Add(-toyDelay), Answered: y.now, Version: h.stamp.Version})
	y.tell(p, phone.Event{Kind: phone.Told})
}

// carry delivers a packet after toyDelay, or when both its phones are back from their handovers.
func (y *toy) carry(ip []byte) {
	ip = slices.Clone(ip)
	var deliver func()
	deliver = func() {
		from, fromPhone := y.holders[session.Address(be.Uint32(ip[12:]))]
		to, toPhone := y.holders[session.Address(be.Uint32(ip[16:]))]
		switch sender, receiver := &y.phones[from], &y.phones[to]; {
		case !fromPhone && !toPhone, !fromPhone && ip[12] == 10, !toPhone && ip[16] == 10, fromPhone && sender.barred, toPhone && receiver.barred:
			return
		case fromPhone && sender.moving, toPhone && receiver.moving:
			y.at(y.now.Add(toyTurn), deliver)
			return
		}
		if fromPhone {
			y.phones[from].up += uint64(len(ip))
		}
		if !toPhone {
			y.farEnds(y.now, y.phones[from].stamp.Epoch, ip)
			return
		}
		y.phones[to].down += uint64(len(ip))
		for range y.meddle(to, ip) {
			y.observer.Packet(y.now, to, y.phones[to].stamp, 0, ip)
		}
	}
	y.at(y.now.Add(toyDelay), deliver)
}

func (y *toy) Flush() {}
func (y *toy) Wake()  {}

type toyBeam struct{ *toy }

func (y toyBeam) Add(sim phone.SIM, _ session.Cell) phone.Index {
	y.phones = append(y.phones, toyPhone{imsi: sim.IMSI, stamp: phone.Stamp{Version: 1}})
	return phone.Index(len(y.phones) - 1)
}

func (y toyBeam) Cover(now mono.Time, p phone.Index, beacons []phone.Beacon) {
	h := &y.phones[p]
	h.beacons = beacons
	if target := beacons[0].Core; h.address != 0 && target != h.stamp.Node.Core() {
		y.at(now.Add(time.Duration(p)*toyTurn), func() {
			if h.address == 0 {
				return
			}
			y.tell(p, phone.Event{Kind: phone.Left, Target: target, NextEpoch: h.stamp.Epoch + 1})
			h.moving = true
			y.at(y.now.Add(y.pause), func() {
				h.moving = false
				h.stamp.Node, h.stamp.Epoch = target.Shard(0).Node(0), h.stamp.Epoch+1
				y.tell(p, phone.Event{Kind: phone.Arrived})
			})
		})
	}
}

func (y toyBeam) Attach(now mono.Time, p phone.Index) {
	y.attaching++
	y.mostAttaching = max(y.mostAttaching, y.attaching)
	y.at(now.Add(4*toyDelay), func() {
		h := &y.phones[p]
		y.attaching--
		h.stamp.Node, h.stamp.Epoch = h.beacons[0].Core.Shard(0).Node(0), h.stamp.Epoch+1
		h.address = 10<<24 | session.Address(h.stamp.Epoch)<<16 | session.Address(p)
		y.holders[h.address] = p
		y.tell(p, phone.Event{Kind: phone.Attached})
	})
}

func (y toyBeam) Detach(_ mono.Time, p phone.Index) {
	y.meter(p)
	y.tell(p, phone.Event{Kind: phone.Ended})
	y.SwitchOff(p)
}

func (y toyBeam) SwitchOff(p phone.Index) {
	delete(y.holders, y.phones[p].address)
	y.phones[p].address = 0
}

func (y toyBeam) SendPacket(_ mono.Time, _ phone.Index, ip []byte) { y.carry(ip) }

func (y toyBeam) Submit(now mono.Time, p phone.Index, kind session.UsageKind, units uint32) (session.RecordID, bool) {
	h := &y.phones[p]
	h.records++
	id := h.records
	y.bill(p, session.Usage{Kind: kind, ID: id, Units: units})
	var save func()
	save = func() {
		if h.moving {
			y.at(y.now.Add(toyTurn), save)
			return
		}
		y.tell(p, phone.Event{Kind: phone.Saved, Record: id})
	}
	y.at(now.Add(toyTurn), save)
	return id, true
}

func (y toyBeam) Receive(mono.Time, []byte) {}

func (y toyBeam) PrefetchSender(phone.Index, int) {}

func (y toyBeam) Expect([]udp.Datagram, func(phone.Index, int)) {}

func (y toyBeam) Flush(now mono.Time) mono.Time {
	for len(y.agenda) > 0 && y.agenda[0].at <= now {
		next := y.agenda[0]
		y.agenda = y.agenda[1:]
		next.do()
	}
	return now.Add(toyTurn)
}

type toyGateway struct{ *toy }

func (toyGateway) Expect([]session.Address) {}

func (toyGateway) Turned(mono.Time, time.Duration, time.Duration) {}

func (y toyGateway) SendPacket(_ mono.Time, ip []byte) { y.carry(ip) }
func (toyGateway) Receive(mono.Time, udp.Datagram)     {}
func (toyGateway) Flush(mono.Time) mono.Time           { return mono.Never }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stage is a crowd in a toy.
type stage struct {
	*toy
	t     testing.TB
	crowd *Crowd
	out   string
}

func newStage(t testing.TB, text string) *stage {
	plan, err := scenario.Parse("toy.yaml", []byte(text))
	must(t, err)
	y := &toy{now: mono.Time(time.Hour), holders: map[session.Address]phone.Index{}, pause: 8 * toyTurn}
	y.meddle = func(phone.Index, []byte) int { return 1 }
	s := &stage{toy: y, t: t, out: t.TempDir()}
	y.recorder, err = history.NewRecorder(history.Dir(s.out))
	must(t, err)
	s.crowd, err = New(Config{
		Plan: plan, HistoryDir: history.Dir(s.out), Radio: y, Mesh: y, Turn: toyTurn, Clock: func() mono.Time { return y.now },
		Connect: func(phones phone.Observer, farEnds FarEnds) (Beam, Gateway, error) {
			y.observer, y.farEnds = phones, farEnds
			return toyBeam{y}, toyGateway{y}, nil
		},
	})
	must(t, err)
	return s
}

func (s *stage) runFor(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.now = s.now.Add(toyTurn)
		s.crowd.turn(nil)
		s.crowd.gateway.turn(s.now, nil)
	}
}

// begin attaches the phones, brings their calls up and starts the clock.
func (s *stage) begin() {
	p := &s.crowd.progress
	must(s.t, s.crowd.obey(s.now, Command{Do: Attach}))
	s.runFor(time.Second)
	must(s.t, s.crowd.obey(s.now, Command{Do: Dial}))
	s.runFor(100 * time.Millisecond)
	if p.Attached != p.ToAttach || p.CallsUp != p.Calls {
		s.t.Fatalf("not ready to start: %+v", p)
	}
	must(s.t, s.crowd.obey(s.now, Command{Do: Start, At: s.now}))
}

// end plays the rest of the scenario and checks the record.
func (s *stage) end() *check.Report {
	c := s.crowd
	s.runFor(c.end.Sub(s.now) + time.Second)
	must(s.t, c.finish(s.now))
	for p := range s.phones {
		s.meter(phone.Index(p))
	}
	for _, b := range s.bills {
		must(s.t, s.recorder.Bill(b))
	}
	run := history.Run{Crowds: []int{0}, Start: c.start, End: c.end, Finish: s.now, Lease: time.Minute, Groups: []string{"all"}}
	for id := range session.CoreID(c.plan.Federation.Cores()) {
		run.Cores = append(run.Cores, history.Core{ID: id + 1, Name: c.plan.Federation.CoreName(id + 1), Replicas: 3})
	}
	must(s.t, s.recorder.Close(run))
	report, err := check.Run(s.out)
	must(s.t, err)
	return report
}
