package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestCutOff(t *testing.T) {
	const checked, violations = "promises.cut_off.checked", "promises.cut_off.violations"
	tales(t, map[string]func(*tale) figuresWanted{
		"a feeder cut with a detour is no cut-off": func(s *tale) figuresWanted {
			s.cut(1000, 50_000, []session.CoreID{plane1, plane2}, ground)
			a := s.phone()
			a.hop(12_000)
			a.usage(40_000, 1)
			return figuresWanted{checked: 0}
		},
		"one node cut from all is no cut-off, and excuses nothing": func(s *tale) figuresWanted {
			s.cut(1000, 50_000, nil, ground, plane1, plane2, plane3).Nodes = []session.NodeID{plane1.Shard(0).Node(0), plane1.Shard(0).Node(1)}
			a := s.phone()
			a.operate(history.Revoke, 5000)
			a.told(30_000).Barred = true
			return figuresWanted{checked: 0, "promises.revocation.violations": 1}
		},
		"a home is cut off with its second site, and not with its first": func(s *tale) figuresWanted {
			s.run.Cores[0].Sites = []int{1, 2, 3}
			s.cut(1000, 50_000, nil, ground, plane1, plane2, plane3).SitesA = []int{1}
			s.cut(20_000, 50_000, nil, ground, plane1, plane2, plane3).SitesA = []int{2}
			s.unattached().attached(13_000)
			s.unattached().attached(23_000)
			return figuresWanted{violations: 1}
		},
		"a phone may leave a core that is cut off, but not for one": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			s.isolate(1000, 50_000, plane3)
			for _, to := range []session.CoreID{plane2, plane3} {
				a := s.phone()
				a.do(history.Left, 12_000)
				offer := a.do(history.Left, 12_100)
				offer.Target, offer.NextEpoch, offer.Renounced = to, a.epoch+1, true
				a.arrive(12_110, to)
			}
			return figuresWanted{violations: 1}
		},
		"served through the lease, refused, and stopped": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			a := s.phone()
			a.usage(10_000, 1)
			a.do(history.Refused, 11_000).Cause = session.CauseHomeUnreachable
			a.submit(17_500) // the core may stop 3 s early
			a.usage(50_100, 1)
			return figuresWanted{checked: 3}
		},
		"served past the lease": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			s.phone().packets(history.Down, 18_000, 1000+taleLease+100, 10)
			return figuresWanted{violations: 1}
		},
		"served past the lease with only one direction cut": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1).OneWay = true
			s.phone().usage(30_000, 1)
			return figuresWanted{violations: 1}
		},
		"a handover begun just in time, and one too late": func(s *tale) figuresWanted {
			s.isolate(10_000, 15_000, plane1)
			s.phone().hop(11_990)
			s.phone().hop(12_100)
			return figuresWanted{checked: 2, violations: 1}
		},
		"a committed handover may finish at a core that is cut off": func(s *tale) figuresWanted {
			s.isolate(9000, 15_000, plane2)
			s.phone().hop(12_100)
			return figuresWanted{"handovers.completed": 1}
		},
		"an attach too late": func(s *tale) figuresWanted {
			s.isolate(10_000, 15_000, plane1)
			s.unattached().attached(13_000)
			return figuresWanted{violations: 1}
		},
		"no answer within the lease": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			s.phone().submit(10_000)
			return figuresWanted{violations: 1}
		},
		"no answer from a core that is dead": func(s *tale) figuresWanted {
			s.isolate(1000, 15_000, plane1)
			s.kill(9000, 14_000, plane1, 0, 1)
			s.phone().submit(10_000)
			return figuresWanted{checked: 0}
		},
		"an on-board call falls silent within the lease, and another after it": func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			_, b := s.pair()
			b.heard(5000, 400)
			c, _ := s.pair()
			c.heard(19_000, 31_000)
			return figuresWanted{violations: 1, "calls.dropped": 2}
		},
	})
}

func TestRevocation(t *testing.T) {
	const violations = "promises.revocation.violations"
	tales(t, map[string]func(*tale) figuresWanted{
		"the later of being told and last being served": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Revoke, 5000)
			a.packets(history.Up, 1000, 5140, 10)
			a.told(5100).Barred = true
			return figuresWanted{"promises.revocation.checked": 1, "revocation_ms.count": 1, "revocation_ms.max": 140}
		},
		"a silent phone gives no sample": func(s *tale) figuresWanted {
			a := s.phone()
			a.roster().Silent = true
			a.do(history.SwitchOff, -1700)
			a.operate(history.Revoke, 5000)
			return figuresWanted{"promises.revocation.checked": 0, "revocation_ms.count": 0}
		},
		"told too late, and never": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Replan, 5000)
			a.told(10_100)
			s.phone().operate(history.Revoke, 5000)
			return figuresWanted{violations: 2, "revocation_ms.count": 2, "revocation_ms.max": 57_000}
		},
		"a handover does not restart the five seconds": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Replan, 9000)
			a.hop(12_000)
			a.told(15_000)
			return figuresWanted{violations: 1}
		},
		"an owner that is cut off has until five seconds after it is back": func(s *tale) figuresWanted {
			s.isolate(4000, 15_000, plane1)
			for _, told := range []float64{19_000, 21_000} {
				a := s.phone()
				a.operate(history.Revoke, 5000)
				a.told(told).Barred = true
			}
			return figuresWanted{violations: 1, "promises.revocation.checked": 2, "revocation_ms.count": 1}
		},
		"the loss of one node is no excuse": func(s *tale) figuresWanted {
			s.kill(4000, 15_000, plane1, 0)
			a := s.phone()
			a.operate(history.Revoke, 5000)
			a.told(12_000).Barred = true
			return figuresWanted{violations: 1}
		},
		"packets after a bar": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Revoke, 5000)
			a.told(5100).Barred = true
			a.packets(history.Up, 5200, 5300, 10)
			return figuresWanted{violations: 1}
		},
		"data under a plan without it, until the next plan": func(s *tale) figuresWanted {
			for _, ms := range []float64{6000, 9000} {
				a := s.phone()
				a.operate(history.Replan, 5000).Data = false
				a.operate(history.Replan, 8000)
				if a.told(5100); ms < 8000 {
					a.packets(history.Down, ms, ms, 10)
				}
				a.told(8100)
				a.packets(history.Down, 9000, 9000, 10)
			}
			return figuresWanted{violations: 1, "promises.revocation.checked": 4}
		},
		"a little beyond a balance": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 0, 5000, 5000)
			a.operate(history.Credit, 5000).Bytes = 1000
			a.told(5100)
			a.packets(history.Down, 5100, 6000, 700)
			a.packets(history.Up, 5100, 6030, 388)
			return figuresWanted{violations: 1, "prepaid.overspent_bytes": 88}
		},
		"a gateway's death excuses 100 ms beyond a balance, if those are never billed": func(s *tale) figuresWanted {
			s.run.Faults = append(s.run.Faults, history.Fault{Kind: history.KillGateway, From: at(5500), Until: at(7000)})
			for _, billed := range []uint64{1000, 1001} {
				a := s.phone()
				a.talk(true, 0, billed)
				a.operate(history.Credit, 5000).Bytes = 1000
				a.told(5100)
				a.packets(history.Up, 5100, 6000, 1188)
			}
			return figuresWanted{violations: 1}
		},
		"far beyond a balance": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Credit, 5000).Bytes = 1000
			a.told(5100)
			a.packets(history.Down, 5100, 10_000, 1000)
			a.packets(history.Down, 10_100, 15_100, 3000)
			return figuresWanted{violations: 1, "prepaid.overspent_bytes": 3000}
		},
		"packets on an empty balance": func(s *tale) figuresWanted {
			a := s.phone()
			a.operate(history.Credit, 5000)
			a.told(5100).NoCredit = true
			a.packets(history.Down, 5200, 5200, 88)
			return figuresWanted{violations: 1, "prepaid.overspent_bytes": 88}
		},
	})
}
