package triage

import (
	"math"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// A call is so many packets a second, both ways together. So callers who pause leave room for more.
	packetsPerCall = 100
	transitWindow  = 3 * window
	// After newFor a call is among the established ones of both windows.
	newFor = provedAfter + 3*transitWindow
)

// Transit counts the calls whose first legs pass an anchor replica or a gateway node, against the budget that the federation file states.
// It ends no established call. A node that is full says so, and serving shards then refuse new ones.
//
// That takes about 200 ms, and any number may begin meanwhile. So a node also counts new calls one by one, and has
// those that would take it a tenth over its budget lose their places.
type Transit struct {
	room               float64 // or zero for no limit
	since              mono.Time
	packets, unproved  int
	calls, established [2]float64 // in the last two windows, since a sender's stall fills one with its backlog
	isNew              map[session.Address]bool
	newest             []newCall // oldest first
}

type newCall struct {
	address session.Address
	at      mono.Time
}

// Pass counts the first leg of a voice packet to or from an address. It reports false if that is of a new call which does not fit.
func (t *Transit) Pass(now mono.Time, a session.Address, p *frame.Packet) bool {
	t.packets++
	if !p.Unproved() {
		return true
	}
	t.unproved++
	if t.room == 0 || t.isNew[a] || p.Emergency() {
		return true
	}
	if math.Round(min(t.established[0], t.established[1]))+float64(len(t.newest)) >= max(math.Round(t.room*1.1), 1) {
		return false
	}
	if t.isNew == nil {
		t.isNew = map[session.Address]bool{}
	}
	t.isNew[a], t.newest = true, append(t.newest, newCall{a, now})
	return true
}

// Full reports whether one of so many nodes, which may each carry most calls, has no room left for its share of a dead one's.
// Zero is no limit. It must be called several times in each window.
func (t *Transit) Full(now mono.Time, most, nodes int) bool {
	t.room = float64(most*max(nodes-1, 1)) / float64(max(nodes, 1))
	if span := now.Sub(t.since); span >= transitWindow {
		t.calls = [2]float64{perSecond(t.packets, span) / packetsPerCall, t.calls[0]}
		t.established = [2]float64{perSecond(t.packets-t.unproved, span) / packetsPerCall, t.established[0]}
		t.since, t.packets, t.unproved = now, 0, 0
	}
	for len(t.newest) > 0 && now.Sub(t.newest[0].at) >= newFor {
		delete(t.isNew, t.newest[0].address)
		t.newest = t.newest[1:]
	}
	return most > 0 && min(t.calls[0], t.calls[1]) >= t.room
}
