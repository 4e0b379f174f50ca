package edge_test

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/texts/text"
)

// An episode is one procedure. It is played once undisturbed, and then once for each turn that its edge takes meanwhile, with a
// takeover after that turn. It must always end the same way, long before any timer of the UE's or of NAS could have helped.
type episode struct {
	name string
	rig  func(*testing.T) *rig // or nil for the usual one
	// stage prepares a UE for it.
	stage func(r *rig) scene
}

type scene struct {
	phone  *phone
	victim *site // or nil for edge a
	begin  func()
	isOver func() bool
	// more, unless it is nil, returns what else belongs to its outcome.
	more func() any
	// again, unless it is nil, repeats what the data network sends. That is lost if it comes while no edge runs.
	again func()
	takes time.Duration // at most, if that is over episodeTakes
}

const episodeTakes = 700 * ms

// death is how an edge dies.
type death struct {
	gap   time.Duration // until its successor runs
	lossy bool          // its last turn is committed, but leaves the process only on N2
}

func TestASuccessorGoesOnFromEveryTurn(t *testing.T) {
	for _, e := range episodes {
		for _, how := range []death{{}, {60 * ms, true}} {
			t.Run(fmt.Sprintf("%s, after %v", e.name, how.gap), func(t *testing.T) {
				t.Parallel()
				e.playAtEveryTurn(t, how)
			})
		}
	}
}

func (e episode) playAtEveryTurn(t *testing.T, how death) {
	var r *rig
	if e.rig != nil {
		r = e.rig(t)
	} else {
		r = newRig(t, federation.Access{}, nil)
	}
	want, _ := r.playScene(e.stage(r), 0, how)
	for turn := 1; ; turn++ {
		got, killed := r.playScene(e.stage(r), turn, how)
		r.require(got == want, "with a takeover after turn %d it ends with\n%s\nand not with\n%s", turn, got, want)
		if !killed {
			r.require(turn > 2, "it takes only %d turns", turn)
			break
		}
	}
	r.wait(10 * second)
	r.requireNoLeak()
}

// playScene returns its outcome, and whether the edge has taken so many turns. Zero is never.
func (r *rig) playScene(s scene, fatalTurn int, how death) (outcome string, killed bool) {
	victim, turns, p := s.victim, 0, s.phone
	if victim == nil {
		victim = r.a
	}
	prepare := func() {
		if turns++; turns == fatalTurn {
			victim.dying, victim.lossy = how.lossy, how.lossy
		}
	}
	prepare()
	victim.afterTurn = func() {
		if turns != fatalTurn {
			prepare()
			return
		}
		killed, victim.afterTurn = true, nil
		r.require(victim.count(edge.BadMessages) == 0, "the edge counts %v", victim.Status().Counters)
		victim.kill()
		r.After(how.gap, func() { victim.resume() })
		if how.lossy && s.again != nil {
			r.After(how.gap+200*ms, s.again)
		}
	}
	registrations, sessions := p.Registrations, p.Sessions
	s.begin()
	r.Await(max(s.takes, episodeTakes), fmt.Sprint("it is over, with a takeover after turn ", fatalTurn), s.isOver)
	r.wait(5 * ms) // for the UE's last answer
	victim.afterTurn, victim.dying, victim.lossy = nil, false, false
	r.wait(400 * ms)
	r.require(victim.count(edge.BadMessages) == 0, "after turn %d the edge counts %v", fatalTurn, victim.Status().Counters)

	outcome = fmt.Sprintf("registered %v, connected %v, serving %v and %v, %d registrations, %d sessions, causes %d and %d, %d bit/s, voice flow %v, %q unfinished",
		p.Registered(), p.Connected(), p.Serving(), p.ServingOn(&p.IMS), p.Registrations-registrations, p.Sessions-sessions,
		p.MMCause, p.SMCause, p.BitsPerS, p.HasVoiceFlow, victim.Unfinished())
	if s.more != nil {
		outcome += fmt.Sprint(", ", s.more())
	}
	if p.Serving() {
		r.ping(p)
	}
	for _, p := range r.phones {
		p.Deregister(false)
	}
	r.wait(50 * ms)
	return outcome, killed
}

func withoutStandIns(t *testing.T) *rig { return newEmergencyRig(t, federation.Access{}) }

// registering is the scene in which a UE is switched on.
func (r *rig) registering(p *phone) scene {
	return scene{phone: p, begin: func() { p.SwitchOn(r.a1.GNB) }, isOver: p.Serving}
}

func (r *rig) idler() *phone {
	p := r.served(r.a1)
	r.sleep(p)
	return p
}

// dismissing is the scene in which a subscriber is barred or deleted.
func (r *rig) dismissing(p *phone, action admin.Action) scene {
	return scene{phone: p, begin: func() { r.change(p, admin.Change{Action: action}) }, isOver: func() bool { return !p.Registered() && p.MMCause != 0 }, takes: 2500 * ms}
}

func (r *rig) texting(from, to *texter, victim *site) scene {
	return scene{
		phone: to.phone, victim: victim, takes: 1500 * ms,
		begin:  func() { from.SendText(to.number, "all well?", "", text.Terms{}) },
		isOver: func() bool { return len(to.got) > 0 && len(from.answers) > 0 },
		more:   func() any { return []any{to.got, from.answers} },
	}
}

// fetching is the scene in which an idle UE speaks under an edge that no move has named.
func (r *rig) fetching(victim *site) scene {
	p := r.idler()
	p.Camp(r.b1.GNB)
	return scene{phone: p, victim: victim, begin: func() { r.sendUp(p, false) }, isOver: p.Serving, takes: 1500 * ms}
}

var episodes = []episode{
	{name: "a registration whose UE answers every challenge in plain", stage: func(r *rig) scene { // bug 4039
		p := r.newPhone()
		p.DropsKeysAtAChallenge = true
		return r.registering(p)
	}},
	{"a registration with two sessions", newIMSRig, func(r *rig) scene {
		p := r.newPhone()
		p.WantsIMS = true
		s := r.registering(p)
		s.isOver = func() bool { return p.Serving() && p.ServingOn(&p.IMS) }
		return s
	}},
	{"one with a resynchronisation, by a UE that keeps its last challenge", nil, func(r *rig) scene {
		p := r.newPhone()
		p.SQN, p.KeepsPartialContext = 1<<30, true
		return r.registering(p)
	}},
	{"one under a name that no edge knows", nil, func(r *rig) scene {
		p := r.served(r.a1)
		p.Deregister(false)
		r.wait(50 * ms)
		return r.registering(p)
	}},
	{"a roamer's", func(t *testing.T) *rig {
		r, _, _ := newRoamerRig(t)
		return r
	}, func(r *rig) scene { return r.registering(r.phones[0]) }},
	{"one that is refused", nil, func(r *rig) scene {
		p := r.provisioned(1, admin.Subscriber{Barred: true})[0]
		s := r.registering(p)
		s.isOver = func() bool { return p.MMCause != 0 }
		return s
	}},
	{"a service request", nil, func(r *rig) scene {
		p := r.idler()
		return scene{phone: p, begin: func() { r.sendUp(p, false) }, isOver: p.Serving}
	}},
	{"a registration update", nil, func(r *rig) scene {
		p := r.idler()
		name := p.TMSI()
		return scene{phone: p, begin: func() { p.Update(false) }, isOver: func() bool { return p.TMSI() != name }}
	}},
	{"a release", nil, func(r *rig) scene {
		p := r.served(r.a1)
		return scene{phone: p, begin: func() { r.a1.Release(p.UE) }, isOver: func() bool { return !p.Connected() }}
	}},
	{"paging", nil, func(r *rig) scene {
		p := r.idler()
		name := p.TMSI()
		send := func() {
			if len(p.down.heard) == 0 {
				r.sendDown(p, p.Address, false)
			}
		}
		return scene{
			phone: p, begin: send, again: send, isOver: func() bool { return len(p.down.heard) > 0 },
			more: func() any { return []any{len(p.down.heard), p.TMSI() != name} },
		}
	}},
	{"the release of one session of two", newIMSRig, func(r *rig) scene {
		p := r.handset(r.a1)
		return scene{phone: p, begin: func() { p.Release(&p.IMS) }, isOver: func() bool { return !p.IMS.Address.IsValid() }}
	}},
	{"a new rate for three sessions", newIMSRig, func(r *rig) scene {
		p := r.handset(r.a1)
		r.dialEmergency(p, r.a1)
		before := p.BitsPerS
		return scene{
			phone: p, begin: func() { r.setRate(p, "fast", 50e6) },
			isOver: func() bool { return p.BitsPerS != before && p.IMS.BitsPerS != before && p.Data.BitsPerS != before },
			more: func() any {
				defer p.EndEmergency()
				return []uint64{p.IMS.BitsPerS, p.Data.BitsPerS}
			},
		}
	}},
	{"the voice flow", nil, func(r *rig) scene {
		p := r.served(r.a1)
		hangUp := func() {}
		return scene{phone: p, begin: func() { hangUp = r.call(p) }, isOver: func() bool { return p.HasVoiceFlow }, more: func() any {
			hangUp()
			r.wait(30 * ms)
			return nil
		}}
	}},
	{"a deregistration", nil, func(r *rig) scene {
		p := r.idler()
		return scene{
			phone: p, begin: func() { p.Deregister(false) }, isOver: func() bool { return r.a.Edge != nil && r.a.Status().Registered == 0 && !p.Connected() },
			more: func() any {
				r.awaitNoSession(p)
				return nil
			},
		}
	}},
	{"the bar of a connected UE", nil, func(r *rig) scene { return r.dismissing(r.served(r.a1), admin.Bar) }},
	{"the bar of an idle one", nil, func(r *rig) scene { return r.dismissing(r.idler(), admin.Bar) }},
	{"the deletion of a connected UE's subscriber", nil, func(r *rig) scene { return r.dismissing(r.served(r.a1), admin.Delete) }},
	{"the deletion of an idle one's", nil, func(r *rig) scene { return r.dismissing(r.idler(), admin.Delete) }},
	{"an SMS from a UE", nil, func(r *rig) scene { return r.texting(r.texter(r.a1), r.texter(r.b1), r.a) }},
	{"an SMS for an idle UE", nil, func(r *rig) scene {
		to := r.texter(r.a1)
		r.sleep(to.phone)
		return r.texting(r.texter(r.b1), to, r.a)
	}},
	{"a fetch, at the edge that asks", nil, func(r *rig) scene { return r.fetching(r.b) }},
	{"a fetch, at the edge that holds the UE", nil, func(r *rig) scene { return r.fetching(r.a) }},
	{"a rescue from an edge that has died", nil, func(r *rig) scene {
		p := r.sleepers(1, 7)[0]
		r.a.Standby(r.Now(), r.b.id)
		r.wait(100 * ms)
		r.a.kill()
		r.wait(2 * second)
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
		r.wait(second) // for which edge b awaits the other's answer
		return scene{phone: p, victim: r.b, begin: func() {}, isOver: p.Serving, takes: 1500 * ms, more: func() any {
			r.a.resume()
			r.Await(5*second, "the old edge lets it go", func() bool { return r.a.Status().Registered == 0 })
			return nil
		}}
	}},
	{"an emergency session", newIMSRig, func(r *rig) scene {
		p := r.handset(r.a1)
		r.sleep(p)
		return scene{phone: p, begin: func() { p.DialEmergency(r.a1.GNB) }, isOver: p.Serving, more: func() any {
			defer p.EndEmergency()
			return p.Priority
		}}
	}},
	{"a barred UE's emergency registration", withoutStandIns, func(r *rig) scene {
		p := r.provisioned(1, admin.Subscriber{Barred: true})[0]
		return scene{phone: p, begin: func() { p.DialEmergency(r.a1.GNB) }, isOver: p.Serving}
	}},
	{"that of a UE whose key is wrong", func(t *testing.T) *rig { return newEmergencyRig(t, withStandIns) }, func(r *rig) scene {
		p := r.newPhone()
		p.Keys = aka.Keys{}
		return scene{phone: p, begin: func() { p.DialEmergency(r.a1.GNB) }, isOver: p.Serving, more: func() any { return p.Unauthenticated }}
	}},
}
