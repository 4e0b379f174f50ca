package drive

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/aka"
	"baton/internal/texts/text"
	"baton/internal/verify/audit/record"
	"baton/internal/verify/nr"
)

const (
	// In a window, a gNB hands over its calls within callsMoveIn and its other UEs within othersMoveIn, and tries again after handOverEvery.
	callsMoveIn, othersMoveIn, handOverEvery = 500 * time.Millisecond, 1500 * time.Millisecond, 300 * time.Millisecond
	cancelOneIn                              = 20
	// restartAfter is how long a user bears with a UE that has been turned away.
	restartAfter = 4 * time.Second
	// homeSilentAfter is the least time after which an edge answers "congestion" for a silent home. Sooner, it means an empty pool.
	homeSilentAfter = 9 * time.Second

	// Causes of TS 24.501.
	servicesNotAllowed, congestion = 7, 22 // 5GMM
)

// standardUE is a user's UE, and what its user and its radio network decide for it.
type standardUE struct {
	*nr.UE
	ran        *ran
	number     int
	core       session.CoreID // of its gNB
	askedAt    mono.Time      // when it last had no connection
	restartAt  mono.Time
	handOverAt mono.Time // the earliest time of its next try
}

func (r *ran) newUE(i int) *standardUE {
	sim := r.sims[i]
	u := &standardUE{UE: r.network.NewUE(sim.IMSI, aka.Keys{K: sim.K, OPc: sim.OPc}), ran: r, number: i, restartAt: mono.Never}
	u.Patch, u.Home, u.Algorithm = r.users[i].cell, sim.Home, uint8(i%4)
	u.OnEvent = u.happened
	u.OnPacket = func(packet []byte) { r.deliver(i, packet) }
	u.OnLetter = func(l *text.Letter) { r.texter.read(i, l, u.Doubts()) }
	u.OnSent = func(label string, cause uint8) {
		if cause == 0 {
			r.texter.saved(i, label)
		}
	}
	return u
}

// dozes reports whether a UE has little traffic, and is often idle.
func (u *standardUE) dozes() bool {
	return u.number%3 == 1 && !inCall(u.number) && listenerOf(u.number) == u.number
}

func (u *standardUE) dataEvery() time.Duration {
	if u.dozes() {
		return 8 * time.Second
	}
	return time.Second
}

func (u *standardUE) cell() *cell { return &u.ran.cells[u.Patch] }

// restart takes the UE's battery out, if it is on, and switches it on under the core that will cover it longest.
func (u *standardUE) restart() {
	u.LosePower()
	u.noteAddress()
	beacons := u.cell().beacons
	u.core, u.askedAt, u.restartAt = beacons[len(beacons)-1].Core, u.ran.now, mono.Never
	u.SwitchOn(u.ran.towers[u.core].gnb)
}

func (u *standardUE) deregister() {
	if u.Registered() {
		u.Deregister(u.number%2 == 0)
	} else {
		u.LosePower()
	}
	u.noteAddress()
	u.restartAt = mono.Never
}

// noteAddress records any change of the UE's address.
func (u *standardUE) noteAddress() {
	user, address := &u.ran.users[u.number], session.Address(0)
	if u.Address.IsValid() && user.wanted { // an answer may cross its deregistration
		address = session.AddressOf(u.Address)
	}
	if address == user.address {
		return
	}
	if user.address != 0 {
		u.ran.note(u.number, record.Event{Kind: record.Ended, Address: user.address, Text: u.causes(), Registered: u.Registered()})
	}
	if user.address = address; address != 0 {
		u.ran.holders[address], u.restartAt = u.number, mono.Never
		u.ran.note(u.number, record.Event{Kind: record.Attached, Address: address, Node: u.core.Shard(0).Node(0), Core: u.ran.topology.AnchorOf(address).Core()})
	}
}

func (u *standardUE) causes() string { return fmt.Sprintf("5GMM #%d, 5GSM #%d", u.MMCause, u.SMCause) }

func (u *standardUE) happened(e nr.Event) {
	u.noteAddress()
	switch e {
	case nr.HandedOver:
		u.core = u.ran.cores[slices.IndexFunc(u.ran.cores, func(c session.CoreID) bool { return u.ran.towers[c].gnb == u.Cell() })]
		u.ran.note(u.number, record.Event{Kind: record.Moved, Core: u.core})
	case nr.Rejected, nr.Dismissed, nr.SessionDenied:
		refusal := record.Event{Kind: record.Refused, Text: u.causes()}
		switch {
		case e == nr.SessionDenied, u.MMCause == servicesNotAllowed:
			refusal.Cause = session.CauseBarred
		case u.MMCause == congestion && u.ran.now.Sub(u.askedAt) < homeSilentAfter:
			refusal.Cause = session.CausePoolExhausted
		}
		u.ran.note(u.number, refusal)
		u.restartAt = min(u.restartAt, u.ran.now.Add(restartAfter))
	}
}

// tend moves the UE to the core that will cover it longest, and lets one that dozes go idle.
func (u *standardUE) tend() {
	r, c := u.ran, u.cell()
	if u.Cell() == nil {
		return
	}
	if !u.Connected() {
		u.askedAt = r.now
	}
	spread, target := othersMoveIn, c.beacons[len(c.beacons)-1].Core
	if u.HasVoiceFlow {
		spread = callsMoveIn
	}
	due := target != u.core && r.now >= max(c.coveredAt.Add(spread*time.Duration(u.number*37%100)/100), u.handOverAt)
	switch {
	case r.now >= u.restartAt && r.elapsed() < r.length()-time.Second:
		r.attach(u.number)
	case !slices.ContainsFunc(c.beacons, func(b phone.Beacon) bool { return b.Core == u.core }), due && !u.Connected():
		u.reselect(target)
	case due:
		how := nr.Completes
		if r.random.IntN(cancelOneIn) == 0 {
			how = nr.Cancels
		}
		u.handOverAt = r.now.Add(handOverEvery)
		u.Cell().HandOver(u.UE, r.towers[target].gnb, how)
	case u.dozes() && u.Settled() && r.once(3*time.Second):
		u.Cell().Release(u.UE)
	}
}

// reselect has the UE camp on a core's gNB. One that is connected loses its radio link, and registers to recover it (TS 24.501 5.5.1.3.2).
func (u *standardUE) reselect(core session.CoreID) {
	recovers := u.Connected() && u.Registered()
	u.core = core
	u.ran.note(u.number, record.Event{Kind: record.Moved, Core: core, Resumed: true, Abrupt: recovers})
	u.Camp(u.ran.towers[core].gnb)
	if recovers && !u.Connected() {
		u.Update(false)
	}
}
