package edge_test

import (
	"bytes"
	"net/netip"
	"testing"

	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
)

// Bug 4226. Some of the UEs have turned to another gNB, and one is barred meanwhile.
func TestPagesForADeadGNBsUEsFillNoTurn(t *testing.T) {
	const gnbs, crowd, quota = 64, 300, 2048
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	listed := &file.Cores[len(file.Cores)-2].Edge.GNBs
	for id := range uint32(gnbs - len(*listed)) {
		*listed = append(*listed, federation.GNB{ID: 100 + id, Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(100 + id)})})
	}
	r := newRigOf(t, file, nil)
	cells := []*cell{r.a1, r.a2}
	for i := len(cells); i < gnbs; i++ {
		cells = append(cells, r.listedCell(r.a, i))
	}
	r.inOneLane()
	all := r.sleepers(crowd, 7)
	r.a.do(func() { r.a.AssociationDown(r.Now(), r.a1.link) })
	reached, barred := all[crowd-50:], all[crowd-51]
	for _, p := range all[crowd-51:] {
		p.Camp(cells[gnbs-1].GNB)
	}
	before, most := r.a.sentOnN2, 0
	r.a.afterTurn = func() { before, most = r.a.sentOnN2, max(most, r.a.sentOnN2-before) }
	for _, p := range all {
		r.sendDown(p, p.Address, false)
	}
	r.change(barred, admin.Change{Action: admin.Bar})
	r.Await(second, "those that can be are reached", func() bool { return allHaveHeard(reached)() && !barred.Registered() })
	r.wait(3 * second)
	r.require(most <= quota, "one turn has sent %d messages", most)
}

// Bug 4227.
func TestWhatOneUEOrGNBCanHaveAnEdgeKeepIsBounded(t *testing.T) {
	play(t, []story{
		{"long first messages", func(r *rig) {
			p := r.served(r.a1)
			r.sleep(p)
			r.inOneLane()
			r.a.full, r.a2.floods = true, true
			for id := range n2.RANID(1000) {
				r.a.do(func() { r.a.take(r.a2.link, &n2.InitialUEMessage{RAN: id, NAS: bytes.Repeat([]byte{1}, 60_000)}) })
			}
			r.sendUp(p, false)
			r.wait(100 * ms)
			r.require(r.a.Waking() < 200, "%d wait", r.a.Waking())
			r.a.full = false
			r.Await(second, "a UE is served behind them", p.Serving)
			r.wait(6 * second)
		}},
		{"requests that cross a command", func(r *rig) {
			p := r.served(r.a1)
			r.commandEarly(p, r.b1, second)
			for range 100 {
				p.SendProtected(sessionRequest(r))
			}
			r.awaitArrival(p, r.b1)
			r.require(r.a.count(edge.NASRefused) >= 80, "only %d have not been passed on", r.a.count(edge.NASRefused))
		}},
		{"setups that a gNB does not answer", func(r *rig) {
			p := r.served(r.a1)
			r.a1.deaf = true
			for i := range 1000 {
				request := sessionRequest(r)
				request.PayloadCntr.Contents[2] = byte(1 + i%2) // its transaction
				p.SendProtected(request)
			}
			r.wait(100 * ms)
			r.require(r.a.LongestConnectionRecord() < 300, "a record has %d bytes", r.a.LongestConnectionRecord())
			r.a1.deaf = false
			p.LosePower()
			r.a1.Reset()
			r.switchOn(p, r.a1)
		}},
	}, federation.Access{}, nil)
}
