package sim

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// keepRecords collects those that the billing consumer reads from now on.
func (s scene) keepRecords() *[]admin.Charge {
	records := new([]admin.Charge)
	s.onCharge = func(c *admin.Charge) { *records = append(*records, *c) }
	return records
}

// Bug 397. The plane and the gateway both have counts that wait for the home.
func TestUsageIsDatedWhenItWasCarriedThoughItsHomeIsAway(t *testing.T) {
	stage(t, "for 24 s", 3, usual(), func(s scene) {
		a, records := s.anchoredAt(otherGround, planeA), s.keepRecords()
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() != ground && to.Core() == ground }
		began, talk := s.now, s.converse(a, nil, dataFlow)
		s.run(2 * second)
		s.hush(talk)
		s.run(22 * second)
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return from.Core() != ground && from != s.gateways[0].id && to.Core() == ground
		}
		s.run(4 * second) // so the gateway's counts come first
		s.intercept = nil
		s.requireExactBills()
		s.require(len(*records) > 0, "there is no record")
		for _, r := range *records {
			after := time.Duration(r.Usage.SavedUnixMs-startUnixMs)*ms - began
			s.require(after >= 0 && after < 13*second, "%+v is dated %v after 2 s of traffic began", r, after)
		}
	})
}

// Bug 397.
func TestBytesAreBookedToThePlaneThatCarriedThem(t *testing.T) {
	stage(t, "in a handover", 3, usual(), func(s scene) {
		a, records := s.attached(planeA), s.keepRecords()
		talk := s.converse(a, nil, dataFlow)
		s.run(3 * second)
		s.move(a, 2*second, planeB)
		s.stepUntil(2*second, "the handover", func() bool { return s.marks["handed over"] > 0 })
		first := a.up.taken + a.down.taken
		s.run(3 * second)
		s.hush(talk)
		s.requireExactBills()
		booked := uint64(0)
		for _, r := range *records {
			if r.Served.Core() == planeA {
				booked += r.Usage.UplinkBytes + r.Usage.DownlinkBytes
			}
		}
		slack := 2 * uint64(dataFlow.bytes) * uint64(600*ms/dataFlow.every) // a gateway's batch, and a phone's report
		s.require(booked+slack >= first && booked <= first+slack, "%d bytes are booked to the first plane, which carried %d", booked, first)
	})
}

// bookedTo sums the records that name a core.
func bookedTo(records []admin.Charge, core session.CoreID, sub *subscriber) (up, down uint64) {
	for _, r := range records {
		if r.Served.Core() == core && r.Usage.IMSI == sub.sim.IMSI {
			up, down = up+r.Usage.UplinkBytes, down+r.Usage.DownlinkBytes
		}
	}
	return up, down
}

// Bug 397. The target's first reading gets home before the source's last.
func TestBytesAreBookedToAPlaneThatReportsThemLast(t *testing.T) {
	stage(t, "a call on board a plane that is cut off", 3, usual(), func(s scene) {
		a, b, records := s.attached(planeA), s.attached(planeA), s.keepRecords()
		s.loseMessages(planeA, ground)
		call := s.converse(a, b, voiceFlow)
		s.run(12 * second)
		s.hush(call)
		s.run(2 * second)
		up, down := a.up.taken, a.down.taken
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 5*second)
		movedAt := s.now
		s.run(5 * second)
		call = s.converse(a, nil, voiceFlow)
		s.run(12 * second)
		s.hush(call)
		s.intercept = nil
		s.requireExactBills()
		bookedUp, bookedDown := bookedTo(*records, planeA, a)
		s.require(bookedUp == up && bookedDown == down, "%d and %d bytes are booked to the plane, which carried %d and %d", bookedUp, bookedDown, up, down)
		for _, r := range *records {
			dated := time.Duration(r.Usage.SavedUnixMs-startUnixMs) * ms
			s.require(r.Served.Core() != planeA || r.Usage.IMSI != a.sim.IMSI || dated <= movedAt+second, "%+v is dated %v after the move", r, dated-movedAt)
		}
	})
	stage(t, "a standard UE's handover", 3, withWholeEdges(), func(s scene) {
		a, records := s.registered(planeA), s.keepRecords()
		source, download := a.holder, s.converse(a, nil, dataFlow)
		s.run(3 * second)
		s.move(a, 2*second, planeB)
		s.stepUntil(2*second, "the UE is lent", func() bool { return source.lent() != 0 })
		down := a.down.taken
		s.run(3 * second)
		s.hush(download)
		s.requireExactBills()
		_, booked := bookedTo(*records, planeA, a)
		s.require(booked == down, "%d bytes are booked to the first plane, which carried %d", booked, down)
	})
}

// Bug 952.
func TestUplinkKeepsItsDateThoughItsGatewayIsKilledWhileItsHomeIsAway(t *testing.T) {
	stage(t, "18 s after its last packet", 3, usual(), func(s scene) {
		a, records, g, upload := s.anchoredAt(otherGround, planeA), s.keepRecords(), s.gateways[0], &talk{}
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() != ground && to.Core() == ground }
		began := s.now
		s.stream(upload, a, nil, dataFlow)
		s.run(2 * second)
		s.hush(upload)
		s.run(18 * second)
		g.killProcess()
		g.start()
		s.run(2 * second)
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return from.Core() != ground && from != g.id && to.Core() == ground
		}
		s.run(4 * second)
		s.intercept = nil
		s.requireExactBills()
		s.require(len(*records) > 0, "there is no record")
		for _, r := range *records {
			if after := time.Duration(r.Usage.SavedUnixMs-startUnixMs)*ms - began; after > 13*second {
				s.fail("misdated", "%d bytes are dated %v after 2 s of traffic began", r.Usage.UplinkBytes, after)
			}
		}
	})
}

// Bug 397.
func TestBytesKeepTheirDateThoughTheNextCoreReportsThemFirst(t *testing.T) {
	l := usual()
	l.lease = time.Minute
	script := func(s scene, moves bool) {
		a, b, records := s.attached(planeA), s.attached(planeA), s.keepRecords()
		s.loseMessages(planeA, ground)
		began, call := s.now, s.converse(a, b, voiceFlow)
		s.run(2 * second)
		s.hush(call)
		ended, latest := s.now, s.now+12*second
		s.run(20 * second)
		if moves {
			s.setCover(a, cover{planeB, never})
			s.servedBy(a, planeB, 5*second)
			latest = s.now + second
			call = s.converse(a, nil, voiceFlow)
			s.run(second)
			s.hush(call)
		}
		s.run(12 * second)
		s.intercept = nil
		s.requireExactBills()
		atFirstCore := slices.DeleteFunc(*records, func(r admin.Charge) bool { return r.Served.Core() != planeA })
		s.require(len(atFirstCore) == 2, "the two phones have %+v", atFirstCore)
		for _, r := range atFirstCore {
			first := time.Duration(r.Usage.SavedUnixMs-startUnixMs) * ms
			last := first + time.Duration(r.Usage.Units)*second
			s.require(first >= 0 && first <= began+second && last >= ended && last <= latest, "%+v is from %v to %v, and the call from %v to %v", r, first, last, began, ended)
		}
	}
	stage(t, "it moves", 2, l, func(s scene) { script(s, true) })
	stage(t, "it stays", 1, l, func(s scene) { script(s, false) })
}

// Bug 397. The phone takes the last packets, and loses its cover before it reports them.
func TestAPhonesLastDownlinkBeforeAFadeKeepsItsDate(t *testing.T) {
	script := func(s scene, prepaid bool) {
		a, records, download := s.attached(planeA), s.keepRecords(), &talk{}
		if prepaid {
			s.prepay(a, 1_000_000)
		}
		s.askForDownload(a)
		s.run(time.Minute)
		began := s.now
		s.stream(download, nil, a, flow{bytes: 1000, every: 20 * ms})
		s.run(s.between(100*ms, 200*ms))
		endUplink := s.afflict([]*link{&a.handset.up}, trouble{cuts: 1})
		s.run(300 * ms)
		s.hush(download)
		end, faded := s.fade(a), s.now
		s.run(time.Minute)
		endUplink()
		end()
		s.servedBy(a, planeA, 20*second)
		s.run(15 * second)
		s.requireExactBills()
		for _, r := range *records {
			opens := time.Duration(r.Usage.SavedUnixMs-startUnixMs) * ms
			s.require(r.Usage.DownlinkBytes < 1000 || opens >= began-12*second && opens <= faded+3*second, "%+v opens at %v, and the fade began at %v", r, opens, faded)
		}
	}
	stage(t, "postpaid", 2, usual(), func(s scene) { script(s, false) })
	stage(t, "prepaid", 1, usual(), func(s scene) { script(s, true) })
}

// Bug 2290. The same befalls the receiver of another phone's packets, whose count is that one's bill.
func TestUplinkToAPhoneThatFadesKeepsItsDate(t *testing.T) {
	script := func(s scene, goesOn time.Duration) {
		a, b, records := s.attached(planeA), s.attached(planeB), s.keepRecords()
		call := s.converse(a, b, voiceFlow)
		s.run(second)
		s.hush(call)
		s.run(time.Minute)
		began, upload := s.now, &talk{}
		s.stream(upload, a, b, flow{bytes: 1000, every: 20 * ms})
		s.run(s.between(100*ms, 200*ms))
		endUplink := s.afflict([]*link{&b.handset.up}, trouble{cuts: 1})
		s.run(300 * ms)
		end, faded := s.fade(b), s.now
		s.run(goesOn)
		s.hush(upload)
		s.run(time.Minute)
		endUplink()
		end()
		s.servedBy(b, planeB, 20*second)
		s.run(15 * second)
		s.requireExactBills()
		for _, r := range *records {
			opens := time.Duration(r.Usage.SavedUnixMs-startUnixMs) * ms
			s.require(opens < began-50*second || opens >= began-12*second && opens <= faded+3*second, "%+v opens at %v, and the fade began at %v", r, opens, faded)
		}
	}
	stage(t, "the sender stops", 1, usual(), func(s scene) { script(s, 0) })
	stage(t, "it goes on", 1, usual(), func(s scene) { script(s, 20*second) })
}

// Bug 1347.
func TestUplinkKeepsItsDatesThoughItsAnchorReportsAKilledGatewaysCountFirst(t *testing.T) {
	l := usual()
	l.lease = time.Minute
	stage(t, "after 40 s of upload", 2, l, func(s scene) {
		a, records, g, upload := s.anchoredAt(otherGround, planeA), s.keepRecords(), s.gateways[0], &talk{}
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() != ground && to.Core() == ground }
		began := s.now
		s.stream(upload, a, nil, flow{bytes: 1000, every: 100 * ms})
		s.run(40 * second)
		s.hush(upload)
		g.killProcess()
		g.start()
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return from.Core() != ground && from.Core() != otherGround && to.Core() == ground
		}
		s.run(6 * second)
		s.intercept = nil
		s.requireExactBills()
		var billed uint64
		for _, r := range slices.SortedFunc(slices.Values(*records), func(a, b admin.Charge) int { return int(a.Usage.SavedUnixMs - b.Usage.SavedUnixMs) }) {
			late := time.Duration(r.Usage.SavedUnixMs-startUnixMs)*ms - began - time.Duration(billed/1000)*100*ms
			s.require(late < 13*second, "%d bytes are dated %v after the first of them", r.Usage.UplinkBytes, late)
			billed += r.Usage.UplinkBytes
		}
		s.require(billed > 300_000, "only %d bytes are billed", billed)
	})
}
