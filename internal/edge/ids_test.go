package edge_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// requireOwnDownlink demands that a UE gets all its packets, and another UE none of them.
func (r *rig) requireOwnDownlink(owner, other *phone) {
	r.Helper()
	r.download(owner, second)
	r.wait(second)
	r.require(len(owner.down.heard) == owner.down.sent && len(other.down.heard) == 0,
		"of %d packets their UE got %d, and another UE %d", owner.down.sent, len(owner.down.heard), len(other.down.heard))
}

// Bug 891.
func TestNoIDGivesAUEAnothersSession(t *testing.T) {
	play(t, []story{
		{"a path switch from another edge, which has drawn the same random numbers", func(r *rig) {
			r.a.SetRand(rand.NewChaCha8([32]byte{}))
			r.b.SetRand(rand.NewChaCha8([32]byte{}))
			moves, stays := r.served(r.a1), r.served(r.b1)
			r.a1.HandOverXn(moves.UE, r.b1.GNB)
			r.wait(100 * ms)
			r.requireOwnDownlink(stays, moves)
			r.ping(moves)
		}},
		{"a path switch from a gNB that has yet to notice its edge's reboot", func(r *rig) {
			moves := r.served(r.a1)
			r.reboot(r.a)
			r.a2.connect()
			r.wait(second)
			stays := r.served(r.a2)
			r.a1.HandOverXn(moves.UE, r.a2.GNB)
			r.wait(100 * ms)
			r.requireOwnDownlink(stays, moves)
			r.a1.connect()
		}},
		{"a gNB gives a tunnel that it has lost to another UE", func(r *rig) {
			before := r.a1.LastTEID
			first := r.served(r.a1)
			r.a1.LoseTunnel(first.UE)
			r.a1.LastTEID = before
			r.requireOwnDownlink(first, r.served(r.a1))
		}},
	}, federation.Access{}, nil)
}

// Bug 891. The federation grows past 64 cores while a UE is connected. A new edge then tries to give its own UE that one's ID.
func TestAnEdgeOfAGrownFederationGivesOutNoOlderEdgesID(t *testing.T) {
	small := rigFile(1, federation.Access{}, federationtest.Other.Core())
	grown := rigFile(1, federation.Access{}, federationtest.Other.Core())
	for len(grown.Cores) < 140 {
		federationtest.AddEdge(&grown, federationtest.Other.Core(), uint32(100+len(grown.Cores)))
	}
	given := map[n2.AMFID]session.NodeID{}
	for _, file := range []federation.File{small, grown} {
		topology, err := federation.New(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, id := range topology.Edges() {
			for top := range uint64(256) {
				made := edge.IDAfter(topology, id, top<<20|1)
				if other := given[made]; other != 0 && other != id || made >= 1<<32 {
					t.Fatalf("edge %v gives out %#x, and so has %v", id, made, other)
				}
				given[made] = id
			}
		}
	}
}

// Bug 891. A gNB that has yet to notice its edge's reboot hands a UE over. If the new process guesses, it hits that UE's ID.
func TestAnEdgeThatHasRebootedGivesOutNoIDAgain(t *testing.T) {
	for name, c := range map[string]struct{ diskLost, diskOld, coreSlow bool }{
		"with its disk":                  {},
		"with none":                      {diskLost: true},
		"with an old one":                {diskOld: true},
		"with none, and before its core": {diskLost: true, coreSlow: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			r.served(r.a2)
			r.restart(0)
			old := r.a.names
			r.wait(second)
			moves, stays := r.served(r.a1), r.newPhone()
			r.a.kill()
			switch {
			case c.diskLost:
				r.a.names = nil
			case c.diskOld:
				r.a.names = old
			}
			r.reboot(r.a)
			r.a.SetRand(io.MultiReader(bytes.NewReader(guessing(moves.AMFID())), rand.NewChaCha8([32]byte{})))
			r.a2.connect()
			if c.coreSlow {
				r.cutOff(r.a.id)
				r.After(100*ms, func() { r.Drop = nil })
				r.wait(10 * ms)
			} else {
				r.wait(second)
			}
			r.switchOn(stays, r.a2)
			r.require((stays.AMFID() == moves.AMFID()) == c.coreSlow, "the two UEs have the IDs %d and %d", moves.AMFID(), stays.AMFID())
			r.a1.HandOverXn(moves.UE, r.a2.GNB)
			r.wait(100 * ms)
			r.requireOwnDownlink(stays, moves)
		})
	}
}

// Bug 891. The serial comes round to a connection's ID just as the edge reboots.
func TestNoConnectionOutlastsTheSerials(t *testing.T) {
	for _, inCall := range []bool{false, true} {
		r := newRig(t, federation.Access{}, nil)
		moves := r.served(r.a1)
		first, hangUp := moves.AMFID(), func() {}
		if inCall {
			hangUp = r.call(moves)
		}
		const serials = 1 << 22
		for sixteenths := 1; sixteenths < 16; sixteenths++ {
			r.a.SkipSerials(serials / 16)
			r.wait(200 * ms)
			r.ping(moves)
			due := sixteenths >= 8 && !inCall || sixteenths >= 14
			r.require((moves.AMFID() != first) == due, "after %d sixteenths of the serials its ID is %d, and was %d", sixteenths, moves.AMFID(), first)
		}
		hangUp()
		r.requireUnbroken(moves)
	}
}

// Bug 2980. Half of all guessed IDs are old as soon as the core has answered. A UE that is released as it asks for its session waits for T3580.
func TestAnOldIDIsKeptUntilItsUEHasAttached(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	for offset := time.Duration(0); offset < 100*ms; offset += ms {
		p := r.newPhone()
		r.wait(offset)
		opened := r.a.Serial()
		p.SwitchOn(r.a1.GNB)
		r.Await(second, "the UE has an ID", func() bool { return r.a.Serial() != opened })
		r.a.SkipSerials(5 << 22 / 8)
		r.Await(second, "the old connection ends", func() bool { return !p.Connected() })
		r.require(p.Address.IsValid(), "a UE that was switched on at %v is released before it has a session", offset)
	}
}

// Bug 4225. Half of all guessed IDs are old as soon as the core has answered.
func TestAUEThatComesBeforeItsEdgeHasASerialKeepsItsConnectionForAWhile(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	last, p := r.served(r.a1).AMFID(), r.newPhone()
	r.a.kill()
	r.a.names = nil
	r.reboot(r.a)
	r.a.SetRand(io.MultiReader(bytes.NewReader(guessing(last+1<<20)), rand.NewChaCha8([32]byte{})))
	r.a2.connect()
	r.cutOff(r.a.id)
	r.After(100*ms, func() { r.Drop = nil })
	r.wait(10 * ms)
	id := r.switchOn(p, r.a2).AMFID()
	r.wait(30 * second)
	r.require(id == last+1<<20 && p.Serving() && p.AMFID() == id, "its ID was %d, after %d, and it is %v", id, last, p)
	r.Await(40*second, "its old connection ends", func() bool { return !p.Connected() })
}

// Bug 891. A new federation is in the same position: neither its edge nor that one's core has a serial.
func TestAnEdgeThatKnowsOfNoSerialSwitchesNoPathWhileAGNBMayHoldAnother(t *testing.T) {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	listed := &file.Cores[len(file.Cores)-2].Edge.GNBs
	*listed = append(*listed, federation.GNB{ID: 9, Address: netip.MustParseAddr("192.0.2.99")})
	r := newRigOf(t, file, nil)
	p := r.served(r.a1)
	switches := func() uint64 {
		r.ping(p)
		to := map[bool]*cell{true: r.a2, false: r.a1}[p.Cell() == r.a1.GNB]
		p.Cell().HandOverXn(p.UE, to.GNB)
		r.wait(second)
		r.ping(p)
		return r.a.count(edge.PathSwitches)
	}
	r.require(switches() == 0, "a path is switched before every gNB has set up")
	r.a.takeOver(10 * ms)
	r.require(switches() == 0, "the next process switches it")
	r.a.AgeSerials(15 * time.Minute)
	r.require(switches() == 1, "a gNB that stays off stops Xn handovers for good")
	r.requireUnbroken(p)
}

// guessing returns random bytes by which an edge guesses the serial before an ID's.
func guessing(id int64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(id-1)), 3)
}

func TestAnEdgeAsksForMoreSerialsBeforeItNeedsThem(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	for range 5 {
		r.a.SkipSerials(peer.SerialsPerBlock / 2)
		r.wait(second)
	}
	last := r.served(r.a1).AMFID()
	r.killWithItsMachine(func() { r.a.names = nil })
	const serials = 1 << 22
	ahead := (r.served(r.a1).AMFID() - last + serials) % serials
	r.require(ahead > 0 && ahead <= 2*peer.SerialsPerBlock, "the next process goes on %d beyond the last", ahead)
}

// requireHarmless opens a connection with a message, under a UE's 5G-TMSI, and demands that the UE keeps its own.
func (r *rig) requireHarmless(p *phone, pdu []byte, at *cell) {
	r.Helper()
	at.site.do(func() { at.site.take(at.link, &n2.InitialUEMessage{RAN: 99, NAS: pdu, TMSI: new(n2.TMSI(p.TMSI()))}) })
	r.wait(13 * second)
	r.require(p.Serving(), "the UE has lost its connection")
}

// Bug 923.
func TestAReplayedAnswerToAChallengeChangesNothing(t *testing.T) {
	// fetch has an idle UE speak under edge b, and returns its Authentication Response.
	fetch := func(r *rig, p *phone) []byte {
		r.sleep(p)
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		request := string(p.LastNAS())
		r.Await(second, "the UE answers a challenge", func() bool { return string(p.LastNAS()) != request })
		answer := p.LastNAS()
		r.Await(second, "the UE is served", p.Serving)
		r.wait(second)
		return answer
	}
	play(t, []story{
		{"on a new connection", func(r *rig) {
			p := r.served(r.a1)
			r.requireHarmless(p, fetch(r, p), r.b1)
		}},
		{"on the UE's own connection", func(r *rig) {
			p := r.served(r.a1)
			p.SendNAS(fetch(r, p))
			r.wait(second)
			r.require(r.b.count(edge.NASRefused) == 1 && p.MMCause == 0, "the replay is answered with cause %d", p.MMCause)
		}},
	}, federation.Access{NullCiphering: true}, nil)
}

// Bug 923. An edge drops some messages without taking their counts, and a gNB may lose any.
func TestOnlyARequestOpensAConnection(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p, thief := r.served(r.a1), r.newPhone()
	thief.StealContext(p.UE, r.a2.GNB)
	thief.SendProtected(&nas.CfgUpdateComplete{})
	r.requireHarmless(p, thief.LastNAS(), r.a2)
}
