package edge_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
)

// capturedRig has one UE under edge a, and a third edge that a thief runs. That has been the UE's keeper under two names.
type capturedRig struct {
	*rig
	thief *edge.Thief
	wake  func()
	p     *phone
	keys  map[string][]byte // of that UE
}

func newCapturedRig(t *testing.T, at level.Level) capturedRig {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	third := federationtest.AddEdge(&file, federationtest.Ground.Core(), 4)
	file.Level = at
	r := capturedRig{rig: newRigOf(t, file, nil), thief: new(edge.Thief)}
	socket, cfg := r.Listen(third, func(d udp.Datagram) {
		r.thief.FromCore(r.Now(), []udp.Datagram{d}, patience)
		r.wake()
	})
	var err error
	r.thief.Lanes, err = r.newEdge(cfg, socket, nil)
	r.require(err == nil, "%v", err)
	memories := make([]records.Memory, records.Lanes)
	for i := range memories {
		memories[i] = new(memory)
	}
	r.thief.Retain(r.Now(), records.Open(new(memory), memories...))
	r.wake = r.Loop(func() mono.Time { return r.thief.Turn(r.Now()) })
	r.wait(2 * second)
	r.p = r.sleepers(1, 7)[0]
	r.keys = r.a.SecretsOfFirst()
	r.renameUntil(func() bool { return r.thief.Keeps && r.thief.Copies >= 2 })
	return r
}

func (r capturedRig) renameUntil(done func() bool) {
	for tries := 0; !done(); tries++ {
		r.require(tries < 20, "its keeper never changes")
		r.p.Update(true)
		r.wait(500 * ms)
	}
}

// speakUnderB has the UE turn up unannounced, behind a gNB that is slow enough for the thief to get a word in.
func (r capturedRig) speakUnderB() {
	r.b1.hearsAt = r.Now().Add(100 * ms)
	r.p.Camp(r.b1.GNB)
	r.sendUp(r.p, false)
}

// keepsSession reports whether the UE is soon served with the session that it had.
func (r capturedRig) keepsSession() bool {
	r.wait(8 * second)
	heard := len(r.p.up.heard)
	r.sendUp(r.p, false)
	r.wait(second)
	return len(r.p.up.heard) > heard && r.p.Sessions == 1 && r.p.MMCause == 0
}

// knownKeys names those of the UE's that the thief has seen.
func (r capturedRig) knownKeys() (known []string) {
	for name, key := range r.keys {
		if slices.ContainsFunc(r.thief.Loot, func(seen []byte) bool { return bytes.Contains(seen, key) }) {
			known = append(known, name)
		}
	}
	return known
}

// Bugs 4162 to 4164. Each attack that level 7 is needed against must work at level 6, or it would show nothing.
func TestACapturedKeeperLearnsNoKeyAndHarmsNoSession(t *testing.T) {
	for name, attack := range map[string]struct {
		harms        func(r capturedRig) bool
		hasNoControl bool
	}{
		"it reads all that it is sent": {harms: func(r capturedRig) bool {
			r.speakUnderB()
			r.require(r.keepsSession(), "%v", r.p)
			return len(r.knownKeys()) > 0
		}},
		"it relays the holder's challenge": {harms: func(r capturedRig) bool {
			r.thief.AsksHolder = true
			a, b := r.Topology.MeshAddress(r.a.id), r.Topology.MeshAddress(r.b.id)
			r.Latency = func(from, to netip.AddrPort) time.Duration { // so that the thief is first
				if from == b && to == a {
					return 30 * ms
				}
				return edgetest.Delay
			}
			r.speakUnderB()
			return !r.keepsSession() || r.thief.Took
		}},
		"it relays a challenge of its own": {harms: func(r capturedRig) bool {
			r.thief.AsksHome = true
			r.cutOffWithCore()
			r.speakUnderB()
			r.wait(3 * second)
			return r.thief.Took
		}},
		"it says that it has rescued the UE": {harms: func(r capturedRig) bool {
			r.thief.SayRescued(r.Now())
			r.wake()
			return !r.keepsSession()
		}},
		"it says that the UE is barred": {harms: func(r capturedRig) bool {
			r.thief.Dismisses = true
			r.a.full, r.a.turnAt = true, r.Now().Add(100*ms)
			r.speakUnderB()
			return !r.keepsSession()
		}},
		"it plants a copy at the next keeper": {harms: func(r capturedRig) bool {
			r.renameUntil(func() bool { return !r.thief.Keeps })
			r.thief.Plant(r.Now(), r.b.id)
			r.wake()
			r.wait(second)
			r.cutOffWithCore()
			r.speakUnderB()
			return !r.keepsSession()
		}},
		"it plants a copy that no home will judge, and falls silent": {harms: func(r capturedRig) bool {
			r.renameUntil(func() bool { return !r.thief.Keeps })
			r.thief.PlantUnder(r.Now(), r.b.id, r.p.GUTI())
			r.wake()
			r.wait(second)
			r.require(r.b.Copies() == 2, "the keeper has %d copies", r.b.Copies())
			r.cutOffWithCore()
			cut, thief := r.Drop, r.Topology.MeshAddress(r.Topology.Edges()[2])
			r.Drop = func(from, to netip.AddrPort) bool { return cut(from, to) || from == thief || to == thief }
			r.speakUnderB()
			return !r.keepsSession()
		}, hasNoControl: true},
		"it plants a copy at the holder": {harms: func(r capturedRig) bool {
			r.thief.Plant(r.Now(), r.a.id)
			r.wake()
			r.wait(second)
			r.speakUnderB()
			return !r.keepsSession()
		}, hasNoControl: true},
		"it hands back a UE that is due elsewhere": {harms: func(r capturedRig) bool {
			r.announce(r.a, r.b, 7, time.Minute, 5*second)
			r.wait(2 * second)
			r.thief.HandBack(r.Now())
			r.wake()
			r.wait(second)
			return r.a.Status().Registered == 0 || !r.keepsSession()
		}, hasNoControl: true},
		"it says that it has a UE whose holder is lost": {harms: func(r capturedRig) bool {
			r.renameUntil(func() bool { return !r.thief.Keeps && r.thief.IsAskedFirst(r.p.GUTI()) })
			r.thief.Claims = true
			r.cutOffWithCore()
			r.speakUnderB()
			return !r.keepsSession()
		}, hasNoControl: true},
		"it says that it has a UE whose holder has come back empty": {harms: func(r capturedRig) bool {
			r.renameUntil(func() bool { return !r.thief.Keeps })
			r.thief.Claims = true
			r.killWithItsMachine(func() {})
			return !r.keepsSession()
		}, hasNoControl: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCapturedRig(t, level.V7)
			r.require(!attack.harms(r), "it has succeeded: %v", r.p)
			r.require(!r.thief.Took && len(r.knownKeys()) == 0, "it has the session, or knows %v", r.knownKeys())
			r.require(attack.hasNoControl || attack.harms(newCapturedRig(t, level.V6)), "it fails at level 6 too")
		})
	}
}

// Bug 4162. Its rescuer has no key until it has answered.
func TestAUEIsRescuedFromAKeepersCopyHoweverItAnswers(t *testing.T) {
	for name, style := range map[string]func(*phone){
		"with a MAC": func(*phone) {},
		"ciphered":   func(p *phone) { p.CiphersAtOnce = true },
		"in plain":   func(p *phone) { p.DropsKeysAtAChallenge = true },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigOfThree(t)
			crowd := r.sleepers(8, 7)
			r.wait(second)
			r.require(r.b.Copies() > 0 && r.b.Copies() < len(crowd), "edge b keeps %d of them", r.b.Copies())
			for _, p := range crowd {
				style(p)
			}
			r.cutOffWithCore()
			r.requireKeptAt(r.b1, crowd)
		})
	}
}

// Bug 4164. A MAC has 32 bits, so a captured edge can find keys that verify a message which it has been shown. It gives those to a
// session of its own, and falls silent.
func TestACopyOfAnotherSessionThatVerifiesAUECostsItNothing(t *testing.T) {
	r := newRigOfThree(t)
	r.inOneLane()
	thief := r.c1.site
	thief.Processors = 1
	p := r.sleepers(1, 7)[0]
	r.sleep(r.served(r.c1))
	r.wait(second)
	thief.do(func() { thief.PassFirstOffAs(r.Now(), r.a.Edge, r.b.id) })
	r.wait(second)
	r.a.do(func() { r.a.DropCopyOfFirst(r.Now()) })
	thief.kill()
	r.wait(second)
	r.requireKeptAt(r.b1, []*phone{p})
	r.require(r.b.count(edge.AuthenticationsFailed) == 1, "the false copy was not tried")
}
