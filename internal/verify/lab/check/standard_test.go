package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// ue adds a standard UE that attached at plane-1 before the clock started.
func (s *tale) ue() *actor {
	s.run.Standard = []int{0}
	return s.phone()
}

func (s *tale) strikeEdge(kind history.FaultKind, member history.Member, from, until float64, c session.CoreID) {
	s.run.Faults = append(s.run.Faults, history.Fault{Kind: kind, Member: member, From: at(from), Until: at(until), A: []session.CoreID{c}})
}

func TestAStandardUEsMoveIsCompleteOnlyOnceItHasSeenItWork(t *testing.T) {
	moved := func(completed float64) figuresWanted {
		return figuresWanted{"handovers.due": 1, "handovers.completed": completed, "storm_s.max": 2.009}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"a commit alone": func(s *tale) figuresWanted {
			s.ue().hop(12_000)
			return moved(0)
		},
		"paged after the window": func(s *tale) figuresWanted {
			a := s.ue()
			a.hop(12_000)
			a.do(history.Paged, 21_000)
			a.do(history.Served, 21_020)
			want := moved(1)
			want["nr.pages"], want["nr.handovers"] = 1, 0
			return want
		},
		"served only within the window": func(s *tale) figuresWanted {
			a := s.ue()
			a.hop(12_000)
			a.do(history.Served, 19_000)
			return moved(0)
		},
		"served on another address, or by the old core": func(s *tale) figuresWanted {
			a := s.ue()
			a.hop(12_000)
			a.do(history.Served, 21_000).Address++
			a.do(history.Served, 22_000).Epoch--
			return moved(0)
		},
		"served after an N2 handover": func(s *tale) figuresWanted {
			a := s.ue()
			a.hop(12_000)
			a.do(history.HandedOver, 12_005)
			a.do(history.Served, 12_020)
			want := moved(1)
			want["nr.handovers"] = 1
			return want
		},
		"detached before it could be paged": func(s *tale) figuresWanted {
			a := s.ue()
			a.hop(12_000)
			a.do(history.Detach, 21_000)
			return figuresWanted{"handovers.due": 0}
		},
	})
}

func TestWhatElseIsAskedOfAStandardUE(t *testing.T) {
	barred := func(s *tale) *actor {
		a := s.ue()
		a.operate(history.Revoke, 1000)
		a.told(1100).Barred = true
		return a
	}
	inEmergency := func(s *tale, a *actor) *actor {
		s.run.Emergency = []int{0}
		a.do(history.Dial, 500)
		a.do(history.HangUp, 2000)
		return a
	}
	lateBar := func(member history.Member, want figuresWanted) func(*tale) figuresWanted {
		return func(s *tale) figuresWanted {
			barred(s).do(history.Ended, 9000)
			s.strikeEdge(history.LoseEdge, member, 1150, 8000, plane1)
			return want
		}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"a bar that only its edge hears of": func(s *tale) figuresWanted {
			barred(s)
			return figuresWanted{"promises.revocation.violations": 1}
		},
		"a bar that deregisters it": func(s *tale) figuresWanted {
			barred(s).do(history.Ended, 1200)
			return figuresWanted{"revocation_ms.max": 200}
		},
		"a bar that deregisters it after its emergency call": func(s *tale) figuresWanted {
			inEmergency(s, barred(s)).do(history.Ended, 36_000)
			return figuresWanted{"revocation_ms.max": 100}
		},
		"or too long after": func(s *tale) figuresWanted {
			inEmergency(s, barred(s)).do(history.Ended, 38_000)
			return figuresWanted{"promises.revocation.violations": 1}
		},
		"or that its core hears of late": func(s *tale) figuresWanted {
			a := inEmergency(s, s.ue())
			a.operate(history.Revoke, 1000)
			a.told(7000).Barred = true
			a.do(history.Ended, 33_000)
			return figuresWanted{"promises.revocation.violations": 1}
		},
		"or that lets another packet through meanwhile": func(s *tale) figuresWanted {
			a := inEmergency(s, barred(s))
			a.talk(false, 100, 100)
			a.do(history.Ended, 33_000)
			return figuresWanted{"promises.revocation.violations": 1}
		},
		"a bar while its edge is down":    lateBar(history.BothMembers, figuresWanted{"revocation_ms.count": 0}),
		"while only its active member is": lateBar(history.Active, figuresWanted{"promises.revocation.violations": 1}),
		"or its mirror":                   lateBar(history.Mirror, figuresWanted{"promises.revocation.violations": 1}),
		"a byte beyond a balance as its edge dies": func(s *tale) figuresWanted {
			a := s.ue()
			a.talk(false, 0, 1001)
			a.operate(history.Credit, 5000).Bytes = 1000
			a.told(5100)
			a.packets(history.Down, 5100, 6000, 1001)
			s.strikeEdge(history.KillEdge, history.Active, 5500, 5600, plane1)
			return figuresWanted{"promises.revocation.violations": 1, "prepaid.overspent_bytes": 1}
		},
	})
}

func TestATakeoverMayLeaveOneDownlinkFrameUnbilled(t *testing.T) {
	const frame = history.VoiceBytes
	type fault struct {
		kind   history.FaultKind
		member history.Member
		core   session.CoreID
	}
	lost := fault{history.LoseEdge, history.Active, plane1}
	for name, c := range map[string]struct {
		faults           []fault
		uplink, native   bool
		partner          uint64 // what its partner in a local call is billed
		billed, violated uint64 // of 1,000 bytes
	}{
		"one frame":           {faults: []fault{lost}, billed: 1000 - frame},
		"a byte more":         {faults: []fault{lost}, billed: 999 - frame, violated: 1},
		"two takeovers":       {faults: []fault{lost, {history.KillEdge, history.BothMembers, plane1}}, billed: 1000 - 2*frame},
		"a byte too many":     {faults: []fault{lost}, billed: 1001, violated: 1},
		"uplink":              {faults: []fault{lost}, uplink: true, billed: 999, violated: 1},
		"a local call":        {faults: []fault{lost}, uplink: true, partner: 1000 - frame, billed: 1000 - frame},
		"only its sender":     {faults: []fault{lost}, uplink: true, partner: 1000, billed: 1000 - frame, violated: 1},
		"a byte more of one":  {faults: []fault{lost}, uplink: true, partner: 1000 - frame, billed: 999 - frame, violated: 1},
		"a native phone":      {faults: []fault{lost}, native: true, billed: 999, violated: 1},
		"the mirror's fault":  {faults: []fault{{history.LoseEdge, history.Mirror, plane1}}, billed: 999, violated: 1},
		"a member that stops": {faults: []fault{{history.StopEdge, history.Active, plane1}}, billed: 999, violated: 1},
		"another core's edge": {faults: []fault{{history.LoseEdge, history.Active, plane2}}, billed: 999, violated: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTale(t)
			a := s.ue()
			a.talk(c.uplink, 1000, c.billed)
			if c.partner != 0 {
				b := s.ue()
				b.talk(false, 1000, c.partner)
				a.roster().Partner, b.roster().Partner = b.index, a.index
			}
			if c.native {
				s.run.Standard = nil
			}
			for _, f := range c.faults {
				s.strikeEdge(f.kind, f.member, 5000, 6000, f.core)
			}
			s.check(figuresWanted{"promises.usage_exactly_once.violations": float64(c.violated)})
		})
	}
}

// Bug 1812.
func TestOnlyAUEsLastSecondOfCreditMayBeSilent(t *testing.T) {
	runsOut := func(a *actor, balance uint64, silentFromMs float64, dropped float64) figuresWanted {
		a.roster().Prepaid, a.roster().BalanceBytes = true, balance
		a.call()
		a.heard(silentFromMs, 600)
		a.do(history.Told, 10_000).NoCredit = true
		return figuresWanted{"calls.dropped": dropped}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"its last second":     func(s *tale) figuresWanted { return runsOut(s.ue(), 1000, 9300, 0) },
		"the one before":      func(s *tale) figuresWanted { return runsOut(s.ue(), 1000, 8300, 1) },
		"before a false word": func(s *tale) figuresWanted { return runsOut(s.ue(), 1<<50, 9300, 1) },
		"a native phone":      func(s *tale) figuresWanted { return runsOut(s.phone(), 1000, 9300, 1) },
	})
}

// Bug 4096.
func TestAUEThatGetsPacketsIsServedThoughNoNoteSaysSo(t *testing.T) {
	gets := func(released bool, later session.Epoch, times []float64, violations float64) func(*tale) figuresWanted {
		return func(s *tale) figuresWanted {
			a := s.ue()
			a.window(0, 10_000, 20_000, plane2)
			if a.do(history.Left, 12_000); released {
				a.release(12_005, plane2)
			}
			for _, ms := range times {
				a.do(history.Served, ms).Epoch += later
			}
			a.arrive(19_500, plane2)
			return figuresWanted{"promises.atomic_handover.violations": violations}
		}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"at its target":                  gets(true, 1, []float64{12_050}, 0),
		"there, but late":                gets(true, 1, []float64{17_500}, 1),
		"only by the core that it left":  gets(true, 0, []float64{14_000, 17_000}, 1),
		"at a core that has kept it":     gets(false, 0, []float64{14_000, 17_000}, 0),
		"only what was on its way there": gets(false, 0, []float64{12_010}, 1),
	})
}

// Bug 4096.
func TestOnlyAPhoneThatHasPaidForItsUnansweredBytesIsGreetedFree(t *testing.T) {
	download := func(bytes, unbilled uint64, answers bool, violations float64) func(*tale) figuresWanted {
		return func(s *tale) figuresWanted {
			a := s.phone()
			a.sent(false, bytes)
			a.packets(history.Down, 0, 4000, bytes/2)
			if answers {
				a.packets(history.Up, 4500, 4500, 100)
			}
			a.packets(history.Down, 5000, 9000, bytes/2)
			a.bill(session.Usage{Kind: session.UsageMetered, DownlinkBytes: bytes - unbilled})
			return figuresWanted{"promises.usage_exactly_once.violations": violations}
		}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"a greeting":            download(1_004_096, 4096, false, 0),
		"a byte more":           download(1_004_096, 4097, false, 1),
		"below the limit":       download(900_000, 4096, false, 1),
		"from a sender it knew": download(1_004_096, 4096, true, 1),
	})
}
