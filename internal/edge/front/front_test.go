package front

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/free5gc/ngap/aper"
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp/assoc"
)

var (
	edgeAt = netip.MustParseAddrPort("192.0.2.1:38412")
	gnbWay = netip.MustParseAddrPort("192.0.2.2:0")
)

// stub is an Edge that notes what it is given, and answers each UE's release.
type stub struct {
	up    map[edge.Association]bool
	given []string
	front *Front
}

func (s *stub) Associations() []edge.Association { return slices.Sorted(maps.Keys(s.up)) }

func (s *stub) AssociationUp(_ mono.Time, a edge.Association, _ netip.Addr, _ uint16) bool {
	s.up[a] = true
	return true
}

func (s *stub) AssociationDown(_ mono.Time, a edge.Association) {
	delete(s.up, a)
	s.given = append(s.given, "down")
}

func (s *stub) N2(_ mono.Time, from edge.Association, m n2.Message) {
	switch m := m.(type) {
	case *n2.HandoverNotify:
		s.given = append(s.given, fmt.Sprint("urgent ", m.RAN))
	case *n2.UEContextReleaseRequest:
		s.given = append(s.given, fmt.Sprint("ordinary ", m.RAN))
		s.front.N2(from, 1, &n2.UEContextReleaseCommand{IDs: m.IDs, Cause: n2.ReleasedByCore})
	default:
		s.given = append(s.given, fmt.Sprintf("%T", m))
	}
}

func (s *stub) QueueOpening(_ mono.Time, _ edge.Association, m *n2.InitialUEMessage) {
	s.given = append(s.given, fmt.Sprint("opening ", m.RAN))
}

// bench is a Front and one gNB.
type bench struct {
	testing.TB
	*Front
	now     mono.Time
	memory  records.Heap
	edge    *stub
	gnb     *assoc.Endpoint
	link    *assoc.Association
	answers []int64 // the RAN IDs in what the gNB has read
	deaf    bool    // it reads nothing
}

func newBench(t testing.TB) *bench {
	b := &bench{TB: t, now: mono.Time(time.Hour), edge: &stub{up: map[edge.Association]bool{}}}
	b.start()
	b.gnb = assoc.NewEndpoint(b.now, 7, [32]byte{2}, assoc.Patience)
	for b.link = b.gnb.Dial(b.now, edgeAt, 0); b.link.IsDialling(); {
		b.turn(0)
	}
	return b
}

// start begins a process, from the last commit.
func (b *bench) start() {
	b.Front = New(b.now, Config{
		Edge: b.edge, Store: records.Open(&b.memory), Port: edgeAt.Port(), Secret: [32]byte{1}, Admit: func(netip.Addr) bool { return true }, Log: slog.New(slog.DiscardHandler),
	})
	b.edge.front = b.Front
}

// uncommitted takes a turn up to its commit.
func (b *bench) uncommitted(room int) Batch {
	b.now = b.now.Add(time.Millisecond)
	b.gnb.Flush(b.now, func(_ netip.AddrPort, packet []byte) { b.Receive(b.now, gnbWay, packet) })
	if room >= 0 {
		b.Deliver(b.now, room)
	}
	batch, _ := b.Flush(b.now)
	return batch
}

// turn delivers nothing if room is negative.
func (b *bench) turn(room int) {
	batch := b.uncommitted(room)
	b.Store.Commit()
	batch.Send(func(_ netip.AddrPort, packet []byte) {
		b.gnb.Receive(b.now, netip.AddrPortFrom(edgeAt.Addr(), 0), packet, nil)
	})
	for !b.deaf {
		m, ok := b.link.Read()
		if !ok {
			return
		}
		parsed, err := ngap.Parse(m.Data)
		if err != nil {
			b.Fatal(err)
		}
		b.answers = append(b.answers, parsed.(*ngap.UEContextReleaseCommand).UENGAPIDs.Choice.(*ie.UENGAPIDPair).RANUENGAPID.Value)
	}
}

func (b *bench) turns(n, room int) {
	for range n {
		b.turn(room)
	}
}

func coded(t testing.TB, c class, id int) []byte {
	plmn := &ie.PLMNIdentity{Value: []byte{0, 0xf1, 0x10}}
	amf, ran := &ie.AMFUENGAPID{Value: 1}, &ie.RANUENGAPID{Value: int64(id)}
	where := &ie.UserLocationInformation{Choice: &ie.UserLocationInformationNR{
		NRCGI: &ie.NRCGI{PLMNIdentity: plmn, NRCellIdentity: &ie.NRCellIdentity{Value: aper.BitString{Bytes: make([]byte, 5), BitLength: 36}}},
		TAI:   &ie.TAI{PLMNIdentity: plmn, TAC: &ie.TAC{Value: []byte{0, 0, 1}}},
	}}
	data, err := [...]ngap.Message{
		urgent:   &ngap.HandoverNotify{AMFUENGAPID: amf, RANUENGAPID: ran, UserLocationInformation: where},
		ordinary: &ngap.UEContextReleaseRequest{AMFUENGAPID: amf, RANUENGAPID: ran, Cause: &ie.Cause{Choice: &ie.CauseNas{}}},
		opening:  &ngap.InitialUEMessage{RANUENGAPID: ran, NASPDU: &ie.NASPDU{Value: []byte{1}}, UserLocationInformation: where, RRCEstablishmentCause: &ie.RRCEstablishmentCause{}},
	}[c].MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (b *bench) send(data []byte, times int) {
	for range times {
		if err := b.link.Write(assoc.Message{Data: data}); err != nil {
			b.Fatal(err)
		}
	}
}

func (b *bench) expect(given ...string) {
	if b.Helper(); !slices.Equal(b.edge.given, given) {
		b.Fatalf("the Edge has been given %.200q, and not %q", b.edge.given, given)
	}
	b.edge.given = nil
}

func TestTheEndOfAHandoverPassesAllOtherMessages(t *testing.T) {
	b := newBench(t)
	for id, c := range []class{opening, ordinary, ordinary, urgent} {
		b.send(coded(t, c, id), 1)
	}
	b.send([]byte{0, byte(ngap.ProcedureCodeInitialUEMessage)}, 1)
	b.turn(1)
	b.expect("urgent 3", "ordinary 1", "opening 0", "*n2.Malformed")
	if room := b.Deliver(b.now, 5); room != 4 || b.Queued() != 0 {
		t.Errorf("it leaves %d messages, and room for %d", b.Queued(), room)
	}
}

func TestAHandoverPassesAFootprintThatIsWaking(t *testing.T) {
	const waking = 75_000 // more than the front's queue and the edge's hold together
	b := newBench(t)
	b.send(coded(t, opening, 0), waking)
	b.send(coded(t, ordinary, 1), 1)
	for turns := 0; len(b.answers) == 0; turns++ {
		if b.turn(1); turns > waking/openingsPerTurn {
			t.Fatalf("it has passed on only %d", len(b.edge.given))
		}
	}
}

func TestAFullQueueHoldsTheGNBBackAndLosesNothing(t *testing.T) {
	const sent = 60_000
	b, message := newBench(t), coded(t, ordinary, 1)
	b.send(message, sent)
	b.turns(500, 0)
	if most := mostWaiting[ordinary] + assoc.Window/len(message); b.Queued() != mostWaiting[ordinary] || b.Store.Len(records.SCTPUnread) > most || b.link.Unacknowledged() == 0 {
		t.Fatalf("%d messages are queued, and %d have records", b.Queued(), b.Store.Len(records.SCTPUnread))
	}
	b.start()
	b.deaf = true
	if b.turns(500, 512); len(b.edge.given) != sent || b.Store.Len(records.SCTPUnread) != 0 {
		t.Errorf("the Edge has had %d messages, and %d have records", len(b.edge.given), b.Store.Len(records.SCTPUnread))
	}
}

func TestAnAssociationEndsAfterItsLastMessage(t *testing.T) {
	b := newBench(t)
	b.send(coded(t, ordinary, 1), 2)
	b.turn(0)
	b.link.Abort()
	b.turns(4, 1)
	if b.expect("ordinary 1", "ordinary 1", "down"); b.Associations() != 0 || b.Uncoded != 0 {
		t.Error(b.Associations(), b.Uncoded)
	}
}

func TestAnAssociationThatTheEdgeEndsIsShutDownInOrder(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"by its word":               func(b *bench) { b.Abort(b.edge.Associations()[0]) },
		"by having lost its record": func(b *bench) { clear(b.edge.up); b.start() },
	} {
		b := newBench(t)
		b.send(coded(t, ordinary, 1), 1)
		b.turn(0)
		end(b)
		b.turns(4, 1)
		if b.expect(); !errors.Is(b.link.Err(), io.EOF) || b.Store.Len(records.SCTPAssociation)+b.Store.Len(records.SCTPUnread) != 0 {
			t.Errorf("%s: the gNB has %v, or records are left", name, b.link.Err())
		}
	}
}

func TestTheEdgeHearsOfAnAssociationThatHasNoRecordAndItsNumberIsNotUsedAgain(t *testing.T) {
	b := newBench(t)
	lost := b.edge.Associations()[0]
	b.memory = nil
	b.start()
	b.expect("down")
	b.link.Abort()
	for b.link = b.gnb.Dial(b.now, edgeAt, 0); b.link.IsDialling(); {
		b.turn(0)
	}
	if now := b.edge.Associations(); len(now) != 1 || now[0] <= lost {
		t.Errorf("after %d the Edge has %v", lost, now)
	}
}

func TestAGNBThatDoesNotReadIsAborted(t *testing.T) {
	b := newBench(t)
	b.deaf = true
	for id := b.edge.Associations()[0]; b.NotReading == 0; b.turn(1) {
		b.N2(id, 0, &n2.DownlinkNASTransport{NAS: make([]byte, 16_000)})
	}
	b.turn(1)
	if b.expect("down"); !errors.Is(b.link.Err(), assoc.ErrAborted) || b.Store.Len(records.SCTPWritten) != 0 {
		t.Error(b.link.Err(), b.Store.Len(records.SCTPWritten))
	}
}

func TestNoMessageIsLostOrDoubledByAKillAtAnyTurn(t *testing.T) {
	for seed := range uint64(30) {
		b, dice := newBench(t), rand.New(rand.NewPCG(seed, 0))
		var want []string
		var answers []int64
		for id := 0; len(b.edge.given) < len(want) || len(b.answers) < len(answers) || id < 200; {
			for n := dice.IntN(4); n > 0 && id < 200; n, id = n-1, id+1 {
				c := class(dice.IntN(int(classes)))
				b.send(coded(t, c, id), 1)
				want = append(want, fmt.Sprint([...]string{"urgent ", "ordinary ", "opening "}[c], id))
				if c == ordinary {
					answers = append(answers, int64(id))
				}
			}
			switch room, given := dice.IntN(4)-1, len(b.edge.given); dice.IntN(10) {
			case 0: // before the commit, which takes the Edge back too
				b.uncommitted(room)
				b.edge.given = b.edge.given[:given]
				b.start()
			case 1: // after it, and before the packets leave
				b.uncommitted(room)
				b.Store.Commit()
				b.start()
			default:
				b.turn(room)
			}
			if b.link.Err() != nil || b.now > mono.Time(time.Hour+time.Minute) {
				t.Fatalf("seed %d: after %d messages the gNB has %v", seed, len(b.edge.given), b.link.Err())
			}
		}
		slices.Sort(want)
		slices.Sort(b.edge.given)
		if b.expect(want...); !slices.Equal(b.answers, answers) {
			t.Fatalf("seed %d: the gNB has the answers %v", seed, b.answers)
		}
	}
}

// BenchmarkTurn is the loop's work for a turn of 8 messages and their answers, with the gNB's SCTP too.
func BenchmarkTurn(b *testing.B) {
	bench, message := newBench(b), coded(b, ordinary, 1)
	bench.deaf = true
	for b.Loop() {
		bench.send(message, 8)
		bench.turn(64)
		for _, more := bench.link.Read(); more; _, more = bench.link.Read() {
		}
		bench.edge.given = bench.edge.given[:0]
	}
}

// Fault 2406.
func TestAnUnknownAssociationIsAbortedUnlessItMayBeTheOtherMembers(t *testing.T) {
	b := newBench(t)
	b.memory = nil
	b.start()
	for _, ignore := range []bool{true, false} {
		b.IgnoreStrays(ignore)
		for range 2000 { // until after a heartbeat
			b.turn(0)
		}
		if b.link.IsOpen() != ignore {
			t.Errorf("it ignores strays: %v, and the association is open: %v", ignore, b.link.IsOpen())
		}
	}
}

// Bug 4051.
func TestWhatGivesOrFreesARANIDKeepsItsPlaceAmongFirstMessages(t *testing.T) {
	const crowd = 3 * openingsPerTurn
	reset, err := (&ngap.NGReset{Cause: &ie.Cause{Choice: &ie.CauseMisc{}}, ResetType: &ie.ResetType{Choice: &ie.ResetAll{}}}).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	pathSwitch := []byte{0, byte(ngap.ProcedureCodePathSwitchRequest)}
	acknowledge := []byte{0x20, byte(ngap.ProcedureCodeHandoverResourceAllocation)}
	for _, message := range [][]byte{reset, pathSwitch, acknowledge} {
		b := newBench(t)
		b.send(coded(t, opening, 1), crowd)
		b.send(message, 1)
		b.turns(100, -1)
		b.turns(5, 1)
		if at := slices.IndexFunc(b.edge.given, func(s string) bool { return s != "opening 1" }); at != crowd {
			t.Errorf("%x comes after %d first messages of %d", message[:2], at, crowd)
		}
	}
	b := newBench(t)
	b.send(reset, 1)
	b.send(coded(t, opening, 1), 1)
	b.turn(0)
	b.turn(1)
	b.expect("*n2.NGReset", "opening 1")
}
