package phone

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// caller is a relayed phone in a call, with its edge and its core.
type caller struct {
	Relay
	beam  *Beam
	phone *phone
	path  Path
	core  *radio.Writer
	now   mono.Time

	down         session.ReplicaSet
	intervals    bool // its edge lets it begin them
	state, books []byte
	steps        []Step
	tallied      int
	counter      uint32
	carried      [][]byte // the packets that it has sent and delivered
}

// toPhone is a caller's core, as a udp.Sender.
type toPhone struct{ *caller }

func (c toPhone) Send(_ netip.AddrPort, data []byte) { c.beam.Receive(c.now, slices.Clone(data)) }

func (c *caller) Send(_ netip.AddrPort, data []byte) {
	var r radio.Reader
	for r.Reset(slices.Clone(data)); r.Next(); {
		var packet frame.Packet
		if r.Kind != radio.KindPacket && r.Kind != radio.KindRepeat {
			continue
		}
		if body, _ := r.Open(c.phone.cipher); packet.Parse(body) && !packet.Note() {
			c.carried = append(c.carried, body)
		}
	}
}

func (c *caller) Packet(_ mono.Time, _ Index, _ Stamp, _ session.Epoch, ip []byte) {
	c.carried = append(c.carried, slices.Clone(ip))
}

func (*caller) Event(mono.Time, Index, Event) {}

func (*caller) LastStop() (from, until mono.Time) { return 0, 0 }

func (c *caller) Outdated(i Index) { c.state = c.beam.Checkpoint(nil, i) }

func (c *caller) Tallied(_ Index, s Step) { c.steps, c.tallied = append(c.steps, s), c.tallied+1 }

func newCaller(intervals bool, allowance uint64, far session.Address, to frame.Incarnation) *caller {
	return newCallerIn(federationtest.Small(), intervals, allowance, far, to)
}

func newCallerIn(t *federation.Topology, intervals bool, allowance uint64, far session.Address, to frame.Incarnation) *caller {
	c := &caller{intervals: intervals, now: mono.Time(time.Hour), path: Path{GNB: 7, Answers: true, Before: 100}}
	c.beam, c.core = NewBeam(Config{Topology: t, Rand: rand.NewChaCha8([32]byte{})}, c, c), radio.NewWriter(toPhone{c}, 1)
	c.beam.SetRelay(1, c)
	c.beam.advance(c.now)
	p := &phone{id: session.NewID(federationtest.Ground.Shard(), 1), address: pathtest.Address(0), version: 1, alarms: noAlarms, relayed: &relayed{}}
	c.beam.place(p, federationtest.Plane.Core())
	c.phone, p.state, p.heardAt = p, served, c.now
	c.beam.bySession.Put(p.id, p)
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	profile := session.Profile{Version: 1, Service: session.Service{Voice: true, Data: true}, Prepaid: allowance > 0, AllowanceBytes: allowance, CreditVersion: 1}
	p.wallet.takeProfile(p, &radio.Status{Profile: profile})
	p.active().uplink.Learn(c.now, p.cfg.Topology.PeerOf(far), far, to)
	c.beam.SetPath(p.index, &c.path)
	c.beam.Release(c.now, p.index, session.AllNetworks)
	return c
}

func (c *caller) receive(origin frame.Origin, packet frame.Packet) {
	c.counter++
	h := radio.Header{Kind: radio.KindPacket, Hears: true, Session: c.phone.id, Epoch: 1, Version: 1, Counter: c.counter}
	c.core.Packet(radio.Path{Node: c.phone.node}, c.phone.cipher, h, &origin, &packet)
	c.core.Flush()
}

func (c *caller) endTurn() {
	c.beam.Flush(c.now)
	c.phone.flows.interval.unused = c.phone.flows.interval.unused || !c.intervals
	c.beam.TakeBooks(func(_ Index, books []byte, _ bool) { c.books, c.steps = slices.Clone(books), nil })
}

func withThreeReplicas(t *testing.T) *federation.Topology {
	t.Helper()
	ground, plane := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	topology, err := federation.New(federationtest.File(1<<15, ground, plane, plane))
	if err != nil {
		t.Fatal(err)
	}
	return topology
}

// troubleLegs has one of three replicas go down or come back now and then, or the edge be pressed.
func (c *caller) troubleLegs(event int) {
	shard, mon := c.phone.node.Shard(), &c.beam.monitor
	switch {
	case c.phone.shardSize() == 1:
		return
	case event >= 100 && event < 112:
		c.down = 1 << (event % 3)
	case event >= 112 && event < 130:
		c.down = 0
	case event == 130:
		c.beam.Pressed(c.now)
	}
	for replica := range 3 {
		mon.hear(c.now, shard.Node(replica), c.now)
		mon.replica(shard.Node(replica)).SentAt = c.now // so it has room
	}
	mon.shard(shard).down = c.down
}

// figures is what a successor would go on from.
type figures struct {
	Spent            session.Spend
	Counts, Unproven map[session.Count]uint64
	Accounts         []flowAccountMark
	Highest          [frame.Classes]frame.Number
}

func (c *caller) left(t *testing.T) figures {
	k, sound := readBooks(c.books)
	if !sound {
		t.Fatal("its books are malformed")
	}
	k.replay(c.steps, func(_ uint32, round uint64) (*Path, uint64) {
		if round <= c.path.Before+c.path.Settled {
			return nil, 0
		}
		return &c.path, c.path.Asked + 1
	})
	f := figures{Spent: k.spent, Counts: map[session.Count]uint64{}, Unproven: map[session.Count]uint64{}, Accounts: k.flowAccounts}
	for _, n := range k.counts {
		bytes := n.Bytes
		n.Bytes = 0
		f.Counts[n] = max(f.Counts[n], bytes)
	}
	for _, m := range k.rises {
		if bytes := m.Bytes; m.round > c.path.Before+c.path.Settled {
			m.Bytes = m.round
			f.Unproven[m.Count] += bytes
		}
	}
	maps.DeleteFunc(f.Counts, func(_ session.Count, bytes uint64) bool { return bytes == 0 })
	f.Highest = c.phone.flows.interval.highestIn(k.sources)
	return f
}

// highestIn falls back on the flow itself, which a checkpoint has if the books do not.
func (iv *interval) highestIn(marks []sourceMark) (highest [frame.Classes]frame.Number) {
	if len(marks) > 0 {
		return marks[len(marks)-1].highest
	}
	if iv.source != nil {
		return iv.source.Highest()
	}
	return highest
}

// Two phones have the same call, with losses, copies, pauses, data, changes of legs, late proofs and write-offs, until the credit of some runs out.
// One counts each frame by itself. After every turn both have carried the same packets, and would leave a successor the same figures.
func TestIntervalsChangeNeitherThePacketsNorWhatASuccessorFinds(t *testing.T) {
	var frames, tallied, lone, loneTallied, turned int
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 63))
		allowance := [...]uint64{0, 1 << 30, 40_000 + random.Uint64N(80_000)}[seed%3]
		far, origin, to := farHost, frame.Origin{ID: 1}, frame.GatewayIncarnation(federationtest.Gateway, 1)
		if seed%2 == 1 {
			id := session.NewID(federationtest.Ground.Shard(), 2)
			far, origin, to = pathtest.Address(1), frame.Origin{ID: uint64(id), Epoch: 1, Credit: 1}, frame.PhoneIncarnation(id, 1)
		}
		topology := federationtest.Small()
		if seed%4 >= 2 {
			topology = withThreeReplicas(t)
		}
		both := [...]*caller{newCallerIn(topology, true, allowance, far, to), newCallerIn(topology, false, allowance, far, to)}
		do := func(f func(c *caller)) {
			for _, c := range both {
				f(c)
			}
		}
		own := both[0].phone
		var numbers [frame.Classes]frame.Number
		var last frame.Packet
		var acked uint64
		for turn := range 1500 {
			wait, size, event := 10*time.Millisecond, 40+random.IntN(160), random.IntN(1000)
			if event < 5 {
				wait *= time.Duration(random.IntN(40))
			}
			class := frame.Voice
			if event >= 990 {
				class = frame.Data
			}
			sent := both[1].phone.wallet.flowAccounts
			if len(sent) > 0 && random.IntN(3) == 0 {
				acked = sent[0].sent
			}
			ack := frame.Ack{By: to, Credit: own.wallet.profile.Rating(), Taken: acked}
			do(func(c *caller) { c.now = c.now.Add(wait) })
			legs := own.replicas
			do(func(c *caller) { c.troubleLegs(event) })
			switch {
			case turn%2 == 0:
				do(func(c *caller) {
					c.beam.SendPacket(c.now, 0, pathtest.UDP(own.address, far, 4000, 4000, size, class == frame.Voice))
				})
				frames++
			case !to.Phone() && turn/60%4 == 3 && turn%16 != 1: // the far end pauses, so Acks come by themselves, and now and then close a loss
				answer := frame.Answer{Ack: ack}
				if event%50 == 0 {
					answer.Closed = acked
				}
				do(func(c *caller) {
					c.receive(frame.Origin{ID: origin.ID}, frame.PackNote(nil, far, own.address, own.incarnation(), &answer))
				})
				lone++
				if own.inInterval {
					loneTallied++
				}
			case event%20 == 0 && last.Number != 0: // a copy
				do(func(c *caller) { c.receive(origin, last) })
			default:
				numbers[class] += 1 + frame.Number(random.IntN(50)/49)
				last = frame.Pack(nil, own.incarnation(), class, numbers[class], pathtest.UDP(far, own.address, 4000, 4000, size, class == frame.Voice))
				if !to.Phone() {
					origin.Ack = ack
				}
				do(func(c *caller) { c.receive(origin, last) })
				frames++
			}
			behind := [...]uint64{0, 1, 1, 2, 9}[turn/100%5]
			do(func(c *caller) {
				switch {
				case event >= 5 && event < 10:
					c.beam.WriteOff(c.now, 0, &c.path, c.path.Asked)
					c.path.Settled = c.path.Asked
				case event >= 10 && event < 30 && to.Phone():
					c.beam.at(c.now, 0).acknowledged(far, ack, 0)
				case event%2 == 0:
					c.path.Asked++
					c.path.Settled = max(c.path.Settled, c.path.Asked-min(behind, c.path.Asked))
				}
				c.endTurn()
			})
			if own.replicas != legs {
				turned++
			}
			if own.replicas != both[1].phone.replicas {
				t.Fatalf("seed %d, turn %d: one has the legs %v, and the other %v", seed, turn, own.replicas, both[1].phone.replicas)
			}
			if !reflect.DeepEqual(both[0].carried, both[1].carried) {
				t.Fatalf("seed %d, turn %d: one has carried %x, and the other %x", seed, turn, both[0].carried, both[1].carried)
			}
			do(func(c *caller) { c.carried = nil })
			if both[1].books == nil {
				continue
			}
			if got, want := both[0].left(t), both[1].left(t); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, turn %d: it would leave\n%+v, and not\n%+v", seed, turn, got, want)
			}
		}
		tallied += both[0].tallied
	}
	if tallied < frames/4 {
		t.Errorf("only %d of %d frames were tallied", tallied, frames)
	}
	if turned < 100 {
		t.Errorf("the legs changed only %d times", turned)
	}
	if loneTallied < lone/4 {
		t.Errorf("only %d of %d lone Acks left an interval going", loneTallied, lone)
	}
	t.Logf("%d of %d frames were tallied", tallied, frames)
}

// talking returns a call whose interval has just begun.
func talking(t *testing.T) *twoLegs {
	c := inInterval(t)
	c.phone.endInterval()
	c.endTurn()
	if !c.phone.inInterval {
		t.Fatal("it has begun no interval")
	}
	c.books = nil
	return c
}

func TestATimerWithNothingDueEndsNoInterval(t *testing.T) {
	c := talking(t)
	c.phone.remind(c.now.Add(time.Millisecond))
	c.now = c.now.Add(time.Millisecond)
	if c.endTurn(); c.books != nil {
		t.Fatal("it has stored its books")
	}
	if due := c.beam.Flush(c.now); due > c.phone.usage.reportAt {
		t.Fatalf("its next timer is %v after its report is due", due.Sub(c.phone.usage.reportAt))
	}
	c.phone.wake(c.now)
	if c.endTurn(); c.books == nil {
		t.Fatal("a timer that was due has left the interval going")
	}
}

func TestAWatchOnASilentCoreRingsOnlyIfThatStaysSilent(t *testing.T) {
	for _, heard := range []bool{false, true} {
		c := talking(t)
		at := c.now.Add(5 * time.Millisecond)
		c.phone.remindIfSilent(at)
		if c.now = c.now.Add(time.Millisecond); heard {
			c.beam.monitor.hear(c.now, c.phone.node, 0)
		}
		if due := c.beam.Flush(c.now); due == at == heard {
			t.Errorf("heard is %v, and the Beam is next due %v after the watch", heard, due.Sub(at))
		}
		if c.beam.timers.runWatches(at); c.phone.alarms.first == at == heard {
			t.Errorf("heard is %v, and the phone's timer is %v after the watch", heard, c.phone.alarms.first.Sub(at))
		}
	}
}
