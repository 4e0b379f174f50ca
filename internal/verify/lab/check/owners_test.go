package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestSingleOwnerAndStaleRejected(t *testing.T) {
	tales(t, map[string]func(*tale) figuresWanted{
		"a clean handover, and a replay that the phone rejects": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 0, 11_999, 10)
			a.do(history.Carried, 0)
			a.hop(12_000)
			a.do(history.Carried, 12_040)
			a.do(history.Stale, 16_000).Epoch = 1
			return figuresWanted{"promises.single_owner.checked": 2, "promises.stale_rejected.checked": 3, "sessions.stale_messages": 1}
		},
		"two cores under one epoch": func(s *tale) figuresWanted {
			a := s.phone()
			a.core = plane2
			a.packets(history.Down, 100, 200, 10)
			return figuresWanted{"promises.single_owner.violations": 1}
		},
		"the old owner is heard after the new": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 11_000, 12_010, 10)
			a.hop(12_000)
			return figuresWanted{"promises.single_owner.violations": 1, "promises.stale_rejected.violations": 1}
		},
		"the old epoch is accepted after the ticket": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 11_000, 12_005, 10)
			a.hop(12_000)
			return figuresWanted{"promises.stale_rejected.violations": 1}
		},
		"the far end takes an old epoch in the same instant as a later one": func(s *tale) figuresWanted {
			a := s.phone()
			a.hop(12_000)
			a.do(history.Carried, 12_040)
			a.do(history.Carried, 12_040).Epoch--
			return figuresWanted{"promises.stale_rejected.violations": 1}
		},
		"each receiver has a fence of its own": func(s *tale) figuresWanted {
			a, _ := s.pair()
			a.hop(12_000)
			a.do(history.Carried, 12_015).ToPhone = true
			a.do(history.Carried, 12_030).Epoch--
			return figuresWanted{}
		},
	})
}

func TestProfileOrder(t *testing.T) {
	tales(t, map[string]func(*tale) figuresWanted{
		"a packet trails the news by the radio's jitter": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 0, 5001, 10)
			a.told(5000)
			return figuresWanted{"promises.profile_order.checked": 2}
		},
		"a core goes back": func(s *tale) figuresWanted {
			a := s.phone()
			a.packets(history.Down, 5500, 5600, 10)
			a.told(5000)
			return figuresWanted{"promises.profile_order.violations": 1}
		},
		"the target has an older profile than the source had just given": func(s *tale) figuresWanted {
			a := s.phone()
			a.told(11_999)
			a.version--
			a.hop(12_000)
			return figuresWanted{"promises.profile_order.violations": 1}
		},
	})
}

func TestIdentityAndAddress(t *testing.T) {
	const violations = "promises.identity_and_address.violations"
	tales(t, map[string]func(*tale) figuresWanted{
		"the address changes in a handover": func(s *tale) figuresWanted {
			a := s.phone()
			a.address += 100
			a.hop(12_000)
			return figuresWanted{violations: 1, "handovers.due": 1, "handovers.completed": 0}
		},
		"the session changes in a handover": func(s *tale) figuresWanted {
			a := s.phone()
			a.session++
			a.hop(12_000)
			return figuresWanted{violations: 1}
		},
		"a silent phone's address is given out twice more": func(s *tale) figuresWanted {
			a := s.phone()
			a.do(history.SwitchOff, -1700)
			for range 2 {
				b := s.unattached()
				b.address = a.address
				b.attached(30_000)
			}
			return figuresWanted{violations: 2, "addresses.duplicated": 1}
		},
		"an address is reused after a detach": func(s *tale) figuresWanted {
			a, b := s.phone(), s.unattached()
			a.do(history.Detach, 29_000)
			a.do(history.Ended, 29_000)
			b.address = a.address
			b.attached(30_000)
			return figuresWanted{"promises.identity_and_address.checked": 2, "addresses.duplicated": 0, "sessions.longest_outage_ms": 0}
		},
		"packets go astray": func(s *tale) figuresWanted {
			a := s.phone()
			a.do(history.BadPacket, 1).Damage = history.WrongPhone
			e := a.do(history.BadPacket, 2)
			e.Phone, e.Damage = history.Nobody, history.Corrupt
			return figuresWanted{violations: 2}
		},
		"the bill names another session": func(s *tale) figuresWanted {
			a := s.phone()
			a.session++
			a.usage(1000, 1)
			return figuresWanted{violations: 1}
		},
	})
}

func TestUsageExactlyOnce(t *testing.T) {
	const violations = "promises.usage_exactly_once.violations"
	tales(t, map[string]func(*tale) figuresWanted{
		"every record once, and one billed whose answer was lost": func(s *tale) figuresWanted {
			a := s.phone()
			a.usage(1000, 1)
			a.usage(11_000, 1)
			a.bill(session.Usage{Kind: session.UsageEvent, ID: a.submit(21_000), Units: 7})
			a.submit(31_000)
			return figuresWanted{"usage.submitted": 4, "usage.acknowledged": 2, "usage.billed": 3, "usage.lost": 0, "promises.usage_exactly_once.checked": 2}
		},
		"one lost and one doubled, so that the totals agree": func(s *tale) figuresWanted {
			a := s.phone()
			a.usage(1000, 0)
			a.usage(11_000, 2)
			return figuresWanted{violations: 2, "usage.acknowledged": 2, "usage.billed": 2, "usage.lost": 1, "usage.duplicated": 1}
		},
		"a record that was never submitted": func(s *tale) figuresWanted {
			s.phone().bill(session.Usage{Kind: session.UsageCall, ID: 99})
			return figuresWanted{violations: 1}
		},
		"the wrong units": func(s *tale) figuresWanted {
			s.phone().usage(1000, 1)
			s.bills[0].Usage.Units++
			return figuresWanted{violations: 1}
		},
		"a bill for a stranger": func(s *tale) figuresWanted {
			s.phone().bill(session.Usage{Kind: session.UsageMetered}).Usage.IMSI[14] = '9'
			return figuresWanted{violations: 1}
		},
		"a metered record exported twice": func(s *tale) figuresWanted {
			a := s.phone()
			a.sent(true, 100)
			a.packets(history.Up, 0, 1, 10)
			s.bills = append(s.bills, *a.bill(session.Usage{Kind: session.UsageMetered, UplinkBytes: 10}))
			return figuresWanted{violations: 1}
		},
		"directions swapped": func(s *tale) figuresWanted {
			a := s.phone()
			a.sent(true, 100)
			a.sent(false, 900)
			a.packets(history.Up, 0, 1, 100)
			a.packets(history.Down, 0, 1, 800)
			a.bill(session.Usage{Kind: session.UsageMetered, UplinkBytes: 800, DownlinkBytes: 100})
			return figuresWanted{
				violations: 2, "usage.sent_bytes": 1000, "usage.delivered_bytes": 900, "usage.metered_bytes": 900,
				"usage.overbilled_bytes": 700, "usage.unmetered_bytes": 700, "usage.undelivered_bytes": 700,
			}
		},
		"one byte too few, and one too many": func(s *tale) figuresWanted {
			s.phone().talk(true, 50_000, 49_999)
			s.phone().talk(false, 50_000, 50_001)
			s.phone().talk(false, 50_000, 50_000)
			return figuresWanted{violations: 2, "usage.unmetered_bytes": 1, "usage.undelivered_bytes": 1}
		},
		"a dead majority on the path excuses a second, to the packet": func(s *tale) figuresWanted {
			s.kill(5000, 6000, ground, 0, 1)
			s.phone().talk(true, 50_000, 50_000-1088)
			s.phone().talk(true, 50_000, 50_000-1089)
			return figuresWanted{violations: 1}
		},
		"a dead node excuses no unbilled byte, nor does a dead core that it had left or never used": func(s *tale) figuresWanted {
			s.kill(5000, 6000, plane1, 0)
			s.kill(5000, 6000, plane3, 0, 1, 2)
			s.kill(30_000, 31_000, plane1, 0, 1, 2)
			a := s.phone()
			a.talk(true, 50_000, 49_999)
			a.hop(12_000)
			return figuresWanted{violations: 1}
		},
		"a gateway's death excuses 100 ms of uplink, and its clean stop nothing": func(s *tale) figuresWanted {
			s.run.Faults = []history.Fault{{Kind: history.KillGateway}, {Kind: history.StopGateway}}
			s.phone().talk(true, 50_000, 50_000-188)
			s.phone().talk(true, 50_000, 50_000-189)
			s.phone().talk(false, 50_000, 50_000-1)
			return figuresWanted{violations: 2}
		},
		"no fault and no loss excuses a byte that did not arrive": func(s *tale) figuresWanted {
			s.run.Loss = 0.1
			s.kill(5000, 6000, plane1, 0, 1, 2)
			s.cut(7000, 8000, []session.CoreID{plane1}, ground)
			s.phone().talk(false, 54_000, 54_001)
			s.phone().talk(true, 54_000, 54_001)
			return figuresWanted{violations: 2, "usage.undelivered_bytes": 2}
		},
		"data that is lost after a bar is not counted": func(s *tale) figuresWanted {
			s.totals.DataSent = 10
			a := s.phone()
			a.do(history.DataLost, 1000)
			a.operate(history.Revoke, 5000)
			a.told(5100).Barred = true
			a.do(history.DataLost, 6000)
			return figuresWanted{"data.sent": 9, "data.lost": 1}
		},
	})
}
