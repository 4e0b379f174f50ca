package edge_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge/edgetest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/verify/nr"
)

// groups is a bill: packets of the rig's size in the two rating groups of bytes, and the seconds of calls.
type groups struct{ data, ims, seconds int }

func (r *rig) groupsOf(p *phone) (g groups) {
	var bytes [session.UsageIMS + 1]uint64
	for from, end := uint64(0), uint64(1); from < end; {
		page := edgetest.Ask(r.World, home, admin.ReadLedger{From: from, Limit: admin.MaxBatch})
		for _, c := range page.Records {
			if u := &c.Usage; u.IMSI == p.IMSI && u.Kind == session.UsageCall {
				g.seconds += int(u.Units)
			} else if u.IMSI == p.IMSI {
				bytes[u.Kind] += u.UplinkBytes + u.DownlinkBytes
			}
		}
		from, end = page.First+uint64(len(page.Records)), page.End
	}
	g.data, g.ims = int(bytes[session.UsageMetered]/88), int(bytes[session.UsageIMS]/88)
	return g
}

// Each seed has a call of some length beside data, through handovers and restarts at random times.
func TestACallAndTheDataBesideItAreBilledInTheirOwnGroups(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 65))
		r := newGrantRig(t, nil)
		p := r.handset(r.a1)
		if seed%2 == 1 {
			r.change(p, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
		}
		r.order(p, r.word(1, rtpPort), peer.VoiceDone)
		seconds, data, restarts := 12+random.IntN(15), 0, 0
		meanwhile := make([]func(), 20)
		for i := range meanwhile {
			meanwhile[i] = func() {
				switch there := map[bool]*cell{true: r.b1, false: r.a1}[p.Cell() == r.a1.GNB]; random.IntN(8) {
				case 0:
					r.handOver(p, there)
				case 1:
					r.a.takeOver(0)
					restarts++
				default:
					r.up(p, p.ways()[0], false)
					r.down(p, p.ways()[0], false)
					data += 2
				}
			}
		}
		r.speak(p, time.Duration(seconds)*second, false, true, meanwhile...)
		r.order(p, r.word(1, 0), peer.VoiceDone)
		r.requireExactBills()
		got, want := r.groupsOf(p), groups{data, 2 * 50 * seconds, seconds}
		r.require(got.data == want.data && got.ims == want.ims && got.seconds >= seconds-restarts && got.seconds <= seconds+1+restarts,
			"seed %d: after %d restarts its bill is %+v, and not %+v", seed, restarts, got, want)
	}
}

func TestACallBetweenTwoPhonesIsBilledToEachInTheIMSsGroup(t *testing.T) {
	t.Parallel()
	const frames = 1200
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 65))
		r := newIMSRig(t)
		p, q := r.handset(r.a1), r.handset(r.b1)
		heard, data := map[*phone]int{}, 0
		for _, each := range []*phone{p, q} {
			each.OnPacket = func([]byte) { heard[each]++ }
		}
		for n := range frames {
			p.SendOn(&p.IMS, r.packet(p, p.IMS.Address, q.IMS.Address, n, true))
			q.SendOn(&q.IMS, r.packet(q, q.IMS.Address, p.IMS.Address, n, true))
			switch mover := []*phone{p, q}[random.IntN(2)]; {
			case n%200 == 50 && seed%2 == 0:
				p.Send(r.packet(p, p.Address, q.Address, n, false))
				data++
			case n%200 > 80 && n%200 < 180 && n < frames-100 && random.IntN(60) == 0:
				mover.Cell().HandOver(mover.UE, map[bool]*cell{true: r.b1, false: r.a1}[mover.Cell() == r.a1.GNB].GNB, nr.Completes)
			}
			r.wait(20 * ms)
		}
		r.wait(second)
		r.finalBills()
		r.wait(session.PhoneCountTakes)
		for _, each := range []*phone{p, q} {
			got := r.groupsOf(each)
			right := got.data == data && got.ims >= heard[p]+heard[q]-data && got.ims <= 2*frames && got.seconds-frames/50 <= 1 && got.seconds >= frames/50
			r.require(right && p.Handovers+q.Handovers > 0, "seed %d: with %d packets of data, a bill is %+v", seed, data, got)
		}
	}
}

func TestWithNoCreditAPhoneCanSignalAndNothingElse(t *testing.T) {
	for name, emptyFirst := range map[string]bool{"it has run out": false, "it had none": true} {
		t.Run(name, func(t *testing.T) {
			access := withIMS
			access.IMS.PCSCF = []netip.Addr{pcscf} // with an emergency centre every session stays
			r := &grantRig{rig: newRig(t, access, nil)}
			p := r.provisioned(1, admin.Subscriber{Prepaid: emptyFirst})[0]
			p.WantsIMS = true
			p.SwitchOn(r.a1.GNB)
			r.wait(2 * second)
			r.change(p, admin.Change{Action: admin.SetBalance})
			r.wait(2 * second)
			r.require(!p.Address.IsValid() && p.SMCause == ie.Cause5GSM_InsufRsrc && p.IMS.Sessions == 1, "it is %v", p)
			signalling := way{&p.IMS, pcscf}
			r.require(r.signals(p, signalling) == 2 && r.signals(p, way{&p.IMS, relay}) == 0, "it is %v", p)
			r.sleep(p)
			r.down(p, signalling, false)
			r.Await(3*second, "a call comes in", func() bool { return len(p.down.heard) == 2 })
			r.up(p, signalling, true)
			r.down(p, signalling, true)
			r.wait(second)
			r.require(len(p.up.heard) == 1 && len(p.down.heard) == 2, "voice with the P-CSCF's address has passed")
			r.order(p, r.word(1, rtpPort), peer.VoiceNotAllowed)
			r.finalBills()
			r.require(r.groupsOf(p) == groups{}, "its bill is %+v", r.groupsOf(p))
		})
	}
}

func TestSignallingIsNoWayToHaveFreeData(t *testing.T) {
	const packets, free = 3000, (3*48_000 + 2*30*500) / 88 // in 30 s, both ways. The next core begins the downlink's anew.
	for _, hasCredit := range []bool{true, false} {
		r := newGrantRig(t, nil)
		p := r.handset(r.a1)
		if !hasCredit {
			r.change(p, admin.Change{Action: admin.SetBalance})
			r.wait(2 * second)
		}
		r.require(r.signals(p, way{&p.PDUSession, pcscf}) == map[bool]int{true: 2}[hasCredit], "its data session reaches the P-CSCF with no credit")
		for n := range packets {
			r.up(p, way{&p.IMS, pcscf}, false)
			r.down(p, way{&p.IMS, pcscf}, false)
			if r.wait(10 * ms); n == packets/2 {
				r.handOver(p, r.b1)
			}
		}
		r.wait(second)
		r.finalBills()
		bill, heard := r.groupsOf(p), len(p.up.heard)+len(p.down.heard)
		unpaid := heard - bill.ims - bill.data
		r.require(unpaid >= free*9/10 && unpaid <= free*11/10, "with credit: %v, it has had %d packets, and its bill is %+v", hasCredit, heard, bill)
		r.require(!hasCredit || heard >= 2*packets*99/100 && bill.data == 2, "it has had %d packets, and its bill is %+v", heard, bill)
	}
}
