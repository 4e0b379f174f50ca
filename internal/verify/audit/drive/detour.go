package drive

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// With Config.Uneven, what reaches the recorder is delayed by its sender's replica, and some of it is overtaken.
var unevenDelays = [...]time.Duration{0, 15 * time.Millisecond, 70 * time.Millisecond}

const (
	straggleOneIn = 20
	straggleBy    = 40 * time.Millisecond
)

// detour is the last stretch of the way to one of the recorder's sockets. The zero value holds nothing up.
type detour struct {
	delays map[netip.AddrPort]time.Duration // by sender
	random *rand.Rand
	held   []heldDatagram // earliest first
	due    []udp.Datagram
}

type heldDatagram struct {
	udp.Datagram
	until mono.Time
}

// newDetour turns the delays round by some places, so that each socket is far from other nodes.
func (f *field) newDetour(turn int) detour {
	if !f.Uneven {
		return detour{}
	}
	d := detour{delays: map[netip.AddrPort]time.Duration{}, random: rand.New(rand.NewPCG(f.Seed, uint64(turn)))}
	for _, id := range f.topology.Nodes() {
		d.delays[f.topology.Node(id).Address] = unevenDelays[(id.Replica()+turn)%len(unevenDelays)]
	}
	return d
}

// pass takes what has arrived, and returns what is due. That is valid until the next call.
func (d *detour) pass(now mono.Time, arrived []udp.Datagram) []udp.Datagram {
	if d.delays == nil {
		return arrived
	}
	for _, a := range arrived {
		until := now.Add(d.delays[a.From])
		if d.random.IntN(straggleOneIn) == 0 {
			until = until.Add(straggleBy)
		}
		a.Data = slices.Clone(a.Data)
		d.held = slices.Insert(d.held, sort.Search(len(d.held), func(i int) bool { return d.held[i].until > until }), heldDatagram{a, until})
	}
	for d.due = d.due[:0]; len(d.held) > 0 && d.held[0].until <= now; d.held = d.held[1:] {
		d.due = append(d.due, d.held[0].Datagram)
	}
	return d.due
}
