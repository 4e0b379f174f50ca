package ran

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/nr"
)

const (
	// A gNB hands over its UEs in the first handOverWithin of a move's window.
	// An idle one has the first reselectWithin. It reselects, and tells nobody: perhaps before its edge has moved its context, and perhaps after.
	handOverWithin, reselectWithin = 0.3, 0.9
	// handOverEvery is how soon a gNB may try again after a handover has failed.
	handOverEvery = 500 * time.Millisecond
	// leavesBefore is how long before its cover ends a UE in a conditional handover has reached the target, at the latest. A crowd may run that late.
	leavesBefore = 50 * time.Millisecond
	// inactiveAfter is when a gNB releases a UE that has no traffic. Real ones wait about 10 s, which would keep the UEs of a short run connected.
	inactiveAfter = 2 * time.Second
	// radioLostAfter is how long a UE bears with a cell that it cannot use (T310).
	radioLostAfter = time.Second
	// Each UE is looked at once in sweepEvery, in steps of sweepStep.
	sweepEvery, sweepStep = 100 * time.Millisecond, 2 * time.Millisecond
)

// Cover says which cores cover a UE from now on, best first. It keeps the list.
func (r *RAN) Cover(now mono.Time, p phone.Index, beacons []phone.Beacon) {
	u := r.at(now, p)
	u.beacons = beacons
	own := slices.IndexFunc(beacons, func(b phone.Beacon) bool { return u.cell != nil && b.Core == u.cell.core })
	switch {
	case own < 0:
		r.reselect(u)
	case beacons[own].Until >= beacons[0].Until:
		u.handOverAt, u.reselectAt = mono.Never, mono.Never
	default:
		turn := float64(beacons[own].Until.Sub(now)) * r.draw(u, u.cell.core)
		u.handOverAt = min(u.handOverAt, now.Add(time.Duration(turn*handOverWithin)))
		u.reselectAt = min(u.reselectAt, now.Add(time.Duration(turn*reselectWithin)))
	}
}

// draw returns a number from 0 to 1, which the seed fixes for each UE and core.
func (r *RAN) draw(u *ue, core session.CoreID) float64 {
	var dice rand.PCG
	dice.Seed(r.Plan.Seed, uint64(r.Crowd)<<48|uint64(core)<<32|uint64(u.index))
	return float64(dice.Uint64()) / (1 << 64)
}

// linger returns how long a UE stays after the command of a conditional handover: from half of the mean to one and a half.
func (r *RAN) linger(u *ue, mean time.Duration) time.Duration {
	stay := time.Duration(float64(mean) * (0.5 + r.draw(u, 0)))
	for _, b := range u.beacons {
		if b.Core == u.cell.core {
			links := r.Plan.Links
			stay = min(stay, b.Until.Sub(r.now)-links.Radio-links.Jitter-links.Retune-leavesBefore)
		}
	}
	return max(stay, 0)
}

func (c *cell) isLost() bool { return c.cutSince <= c.ran.now.Add(-radioLostAfter) }

// bestCell returns the first cell that covers a UE and whose radio works, or else the first.
func (r *RAN) bestCell(u *ue) *cell {
	usable := slices.IndexFunc(u.beacons, func(b phone.Beacon) bool { return !r.cellOf(b.Core).isLost() })
	return r.cellOf(u.beacons[max(usable, 0)].Core)
}

// enter notes that a UE is under another cell, which may be setting too.
func (r *RAN) enter(u *ue, c *cell) {
	u.cell, u.handOverAt, u.reselectAt = c, mono.Never, mono.Never
	if c.core != u.beacons[0].Core {
		r.After(0, func() { r.Cover(r.now, u.index, u.beacons) })
	}
}

// reselect has a UE camp on its best cell. One that is connected loses its radio link, and then registers to recover it (TS 24.501 5.5.1.3.2).
func (r *RAN) reselect(u *ue) {
	recovers := u.Connected() && u.Registered()
	if u.Serving() {
		r.leave(u)
	}
	r.enter(u, r.bestCell(u))
	u.Camp(u.cell.gnb)
	if recovers && !u.Connected() {
		u.Update(false)
	}
}

// sweep looks at the UEs whose turn has come, and returns when the next one's does.
func (r *RAN) sweep() mono.Time {
	r.sweptTo = max(r.sweptTo, r.now.Add(-sweepEvery))
	for each := sweepEvery / time.Duration(len(r.ues)); r.sweptTo <= r.now; r.sweptTo = r.sweptTo.Add(each) {
		r.swept = (r.swept + 1) % len(r.ues)
		r.tend(r.ues[r.swept])
	}
	return max(r.sweptTo, r.now.Add(sweepStep))
}

func (r *RAN) tend(u *ue) {
	connected, lost := u.Connected(), u.cell.isLost()
	if !connected {
		u.activeAt = r.now
	}
	best := u.cell
	if lost || r.now >= min(u.handOverAt, u.reselectAt) {
		best = r.bestCell(u)
	}
	switch {
	case best != u.cell && (lost || !connected && r.now >= u.reselectAt):
		r.reselect(u)
	case best != u.cell && r.now >= u.handOverAt && u.cell.gnb.HandOver(u.UE, best.gnb, nr.Completes):
		u.handOverAt, u.activeAt = r.now.Add(handOverEvery), r.now
	case r.now.Sub(u.activeAt) > inactiveAfter && u.Settled():
		u.activeAt = r.now
		u.cell.gnb.Release(u.UE)
	}
}
