package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestHandovers(t *testing.T) {
	const violations = "promises.atomic_handover.violations"
	tales(t, map[string]func(*tale) figuresWanted{
		"a storm of two groups": func(s *tale) figuresWanted {
			s.phone().hop(12_000)
			b := s.phone()
			b.roster().Group = 1
			b.window(0, 10_000, 20_000, plane2)
			b.do(history.Left, 14_000)
			b.arrive(14_100, plane2).Resumed = true
			return figuresWanted{
				"handovers.due": 2, "handovers.completed": 2, "handovers.resumed": 1, "handovers.stranded": 0,
				"interruption_ms.count": 2, "interruption_ms.max": 100, "groups.a.interruption_ms.max": 9, "sessions.longest_outage_ms": 100,
				"storm_s.count": 1, "storm_s.max": 4.1, "groups.a.storm_s.max": 2.009, "groups.b.handovers.resumed": 1,
				"promises.atomic_handover.checked": 2, "voice_gap_ms.count": 0,
			}
		},
		"silent, barred and detached phones have no move to make": func(s *tale) figuresWanted {
			phones := []*actor{s.phone(), s.phone(), s.phone()}
			phones[0].do(history.SwitchOff, -1700)
			phones[1].operate(history.Revoke, 1000)
			phones[1].told(1100).Barred = true
			phones[2].do(history.Detach, 11_000)
			for _, a := range phones {
				a.window(0, 10_000, 20_000, plane2)
			}
			return figuresWanted{"handovers.due": 0, "handovers.stranded": 0, "storm_s.count": 0, "sessions.longest_outage_ms": 0}
		},
		"a window that is still open at the end": func(s *tale) figuresWanted {
			s.phone().window(0, 55_000, 65_000, plane2)
			return figuresWanted{"handovers.due": 0, "handovers.stranded": 0}
		},
		"back to back, and one core skipped": func(s *tale) figuresWanted {
			a := s.phone()
			a.hop(12_000)
			a.window(1, 21_000, 31_000, plane3)
			a.release(22_000, plane3)
			a.arrive(22_010, plane3)
			b := s.phone()
			b.window(0, 10_000, 20_000, plane2)
			b.cover(20_000, plane2, plane3)
			b.release(19_000, plane3)
			b.cover(19_000, plane1, plane2, plane3)
			b.arrive(19_010, plane3)
			e := b.do(history.Move, 21_000)
			e.Move, e.Core, e.Until = 1, plane2, at(31_000)
			return figuresWanted{"handovers.due": 3, "handovers.completed": 3, "storm_s.count": 2, "storm_s.p50": 1.01, "storm_s.max": 9.01}
		},
		"released, and never served": func(s *tale) figuresWanted {
			a := s.phone()
			a.window(0, 10_000, 20_000, plane2)
			a.release(12_000, plane2)
			return figuresWanted{
				violations: 1, "handovers.due": 1, "handovers.completed": 0, "handovers.stranded": 1,
				"interruption_ms.max": 50_000, "storm_s.max": 52, "sessions.longest_outage_ms": 50_000,
			}
		},
		"released to a core that is then dead for a while": func(s *tale) figuresWanted {
			a := s.phone()
			a.window(0, 10_000, 20_000, plane2)
			a.release(12_000, plane2)
			s.kill(12_001, 22_000, plane2, 0, 1, 2)
			a.arrive(24_000, plane2)
			return figuresWanted{"handovers.completed": 1, "interruption_ms.max": 12_000}
		},
		"the phone never notices that its core has gone": func(s *tale) figuresWanted {
			s.phone().window(0, 10_000, 20_000, plane2)
			return figuresWanted{"handovers.due": 1, "handovers.completed": 0, "handovers.stranded": 1, "interruption_ms.max": 42_000}
		},
		"unserved only while the new core is cut off": func(s *tale) figuresWanted {
			a := s.phone()
			a.window(0, 10_000, 20_000, plane2)
			s.isolate(5000, taleEnd, plane2)
			a.do(history.Left, 20_000)
			a.arrive(taleEnd+500, plane2).Resumed = true
			return figuresWanted{"handovers.stranded": 0, "handovers.completed": 1}
		},
		"the old owner takes a released phone back": func(s *tale) figuresWanted {
			a := s.phone()
			a.release(12_000, plane2)
			a.do(history.Arrived, 12_500)
			return figuresWanted{violations: 1, "promises.stale_rejected.violations": 1}
		},
		"the session is lost on the way": func(s *tale) figuresWanted {
			a := s.phone()
			a.window(0, 10_000, 20_000, plane2)
			a.release(12_000, plane2)
			a.do(history.Ended, 12_500).Cause = session.CauseSessionGone
			a.core = plane2
			a.attached(12_700)
			return figuresWanted{violations: 1, "handovers.due": 1, "handovers.completed": 0, "sessions.reattached": 1, "interruption_ms.max": 700}
		},
	})
}

func TestSessions(t *testing.T) {
	tales(t, map[string]func(*tale) figuresWanted{
		"attaches that were asked for are not reattaches": func(s *tale) figuresWanted {
			a := s.phone()
			a.do(history.Attach, 5000)
			a.do(history.Ended, 5000)
			a.attached(5300)
			s.unattached().do(history.Attach, 9000)
			return figuresWanted{"attach.count": 2, "attach.per_s": 4, "attach.unfinished": 1, "attach_ms.max": 300, "sessions.reattached": 0}
		},
		"a core that stops answering": func(s *tale) figuresWanted {
			s.phone().do(history.Waited, taleEnd+2000).Since = at(40_000)
			return figuresWanted{"sessions.longest_outage_ms": 22_000, "handovers.stranded": 1}
		},
	})
}

func TestVoice(t *testing.T) {
	tales(t, map[string]func(*tale) figuresWanted{
		"the gap is the longest of both directions within a second": func(s *tale) figuresWanted {
			a := s.phone()
			a.call()
			a.hop(12_000)
			a.heard(10_800, 150)
			a.heard(11_950, 20, 20, 28.5, 11.5)
			a.heard(12_950, 20, 33).Uplink = true
			a.heard(13_010, 90)
			return figuresWanted{"voice_gap_ms.count": 1, "voice_gap_ms.max": 13, "calls.count": 1, "calls.dropped": 0, "calls.longest_silence_ms": 150}
		},
		"a silence that straddles the window's edge counts whole": func(s *tale) figuresWanted {
			a := s.phone()
			a.call()
			a.hop(12_000)
			a.heard(10_900, 150)
			return figuresWanted{"voice_gap_ms.max": 130}
		},
		"300 ms is survived, and more is not": func(s *tale) figuresWanted {
			for _, gap := range []float64{300, 300.001} {
				a := s.phone()
				a.call()
				a.heard(5000, gap)
			}
			return figuresWanted{"calls.count": 2, "calls.dropped": 1, "calls.longest_silence_ms": 300.001}
		},
		"a silence that never ends": func(s *tale) figuresWanted {
			a := s.phone()
			a.call()
			a.hop(12_000)
			a.do(history.Silent, taleEnd).Since = at(11_990)
			return figuresWanted{"calls.dropped": 1, "calls.longest_silence_ms": 48_010, "voice_gap_ms.max": 47_990}
		},
		"a call that is answered only after the clock starts": func(s *tale) figuresWanted {
			a := s.phone()
			a.call()
			a.do(history.Answer, 400).Since = at(-1000)
			return figuresWanted{"calls.dropped": 1, "calls.longest_silence_ms": 400}
		},
		"a local call is one call, and either phone's handover is heard by both": func(s *tale) figuresWanted {
			a, b := s.pair()
			a.hop(12_000)
			b.hop(15_000)
			b.heard(12_000, 70)
			a.heard(15_000, 320)
			return figuresWanted{"calls.count": 1, "calls.dropped": 1, "voice_gap_ms.count": 2, "voice_gap_ms.max": 300}
		},
		"the partner's revocation is an excuse": func(s *tale) figuresWanted {
			a, b := s.pair()
			b.operate(history.Revoke, 5000)
			b.told(5100).Barred = true
			a.do(history.Silent, taleEnd).Since = at(4990)
			a.hop(12_000)
			return figuresWanted{"calls.dropped": 0, "calls.longest_silence_ms": 10, "voice_gap_ms.count": 0}
		},
		"neither a bar nor an empty balance excuses the silence of an emergency call": func(s *tale) figuresWanted {
			s.run.Emergency = []int{0}
			for _, kind := range []history.ActionKind{history.Revoke, history.Credit} {
				a := s.phone()
				a.call()
				a.operate(kind, 1000)
				told := a.told(1100)
				told.Barred, told.NoCredit = kind == history.Revoke, kind == history.Credit
				a.heard(5000, 860)
			}
			return figuresWanted{"calls.dropped": 2}
		},
		"a core's false word of an empty balance is none": func(s *tale) figuresWanted {
			a := s.phone()
			a.roster().Prepaid, a.roster().BalanceBytes = true, 1<<50
			a.do(history.Dial, -1000)
			a.do(history.Told, 50_000).NoCredit = true
			a.do(history.HangUp, 50_000)
			return figuresWanted{"calls.dropped": 1, "calls.longest_silence_ms": 10_000}
		},
		"a call is clear if it loses under 1% each way": func(s *tale) figuresWanted {
			for _, heard := range []uint32{1000, 991, 990} {
				a := s.phone()
				a.do(history.Dial, -1000)
				a.do(history.Frames, taleEnd).Frames = history.FrameCounts{Sent: 1000, Heard: 1000}
				a.do(history.Frames, taleEnd).Frames = history.FrameCounts{Sent: 1000, Heard: heard}
			}
			return figuresWanted{"calls.count": 3, "calls.dropped": 0, "calls.clear": 2}
		},
		"frames and delays": func(s *tale) figuresWanted {
			s.phone().do(history.Frames, taleEnd).Frames = history.FrameCounts{Sent: 100, Heard: 97, Late: 1, Duplicated: 2}
			s.totals.VoiceDelay = make([]history.Histogram, 2)
			s.totals.VoiceDelay[1].Add(millis(31))
			s.totals.Lag.Add(millis(0.7))
			return figuresWanted{
				"frames.sent": 100, "frames.lost": 3, "frames.late": 1, "frames.duplicated": 2,
				"voice_delay_ms.p50": 31, "groups.a.voice_delay_ms.count": 0, "generator_lag_ms.max": 0.7,
			}
		},
	})
}
