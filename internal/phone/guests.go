package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// This is the phone's part of meter/screen.go. It needs no timer: a stranger's packet shows that a replica has no list,
// and a replica that meets a stranger says which it has.

const (
	// A phone that has met a stranger within floodLasts takes it that more are coming.
	floodLasts = 2 * time.Second
	// Lists that replace a replica's own share this rate.
	refreshBitsPerS = 32_000
)

// screens is what a phone keeps of its replicas' lists.
type screens struct {
	at        [federation.MaxReplicas]mono.Time // when each last met a stranger, and was sent the list or showed that it has one
	refreshes flow.Rate
}

// guests returns the senders that the phone has answered, in order, and their digest. That is zero if it wants nobody kept out.
func (p *phone) guests() (list []uint64, digest uint64) {
	if p.flows == nil || !p.flows.filter.spent(p) {
		return nil, 0
	}
	list = p.flows.filter.answered(p.now)
	for _, sender := range list {
		digest += flow.Sender(sender).Hash()
	}
	return list, digest + 1
}

// A replica has room for the longest list, and for those that the phone answers before it sends the next.
const _ = uint(meter.MaxGuests - 4*keptHosts - maxAcquaintances)

// answered returns each sender that the phone has answered, in order.
func (sf *strangerFilter) answered(now mono.Time) (list []uint64) {
	h := &sf.hosts
	h.expireQueries(now)
	for _, senders := range [...]map[flow.Sender]struct{}{h.young, h.aging} {
		for sender := range senders {
			list = append(list, uint64(sender))
		}
	}
	for address := range h.crowded {
		if h.isCrowded(now, address) {
			list = append(list, uint64(flow.HostSender(address)))
		}
	}
	for address, a := range sf.phones {
		if a.answered != 0 {
			list = append(list, uint64(flow.PhoneSender(address, a.answered)))
		}
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func (p *phone) sendGuests(to session.NodeID, list []uint64, digest uint64) {
	if len(list) == 0 {
		p.signal(to, &radio.Guests{Digest: digest})
	}
	for page := range slices.Chunk(list, radio.MaxGuests) {
		p.signal(to, &radio.Guests{Digest: digest, Senders: page})
	}
}

// offerGuests sends the list to a replica that has met no stranger yet. A long one would hold up a call, so it goes only to leg 0, in a flood.
func (p *phone) offerGuests(to session.NodeID) {
	list, digest := p.guests()
	if digest == 0 {
		return
	}
	flooded := p.now.Sub(slices.Max(p.screens().at[:])) < floodLasts
	if len(list) <= radio.MaxGuests || flooded && to == p.node {
		p.sendGuests(to, list, digest)
	}
}

// offerOthersGuests does so for a replica's siblings, since the downlink turns to one if it dies.
func (p *phone) offerOthersGuests(than session.NodeID) {
	for replica := range p.shardSize() {
		if replica != than.Replica() {
			p.offerGuests(than.Shard().Node(replica))
		}
	}
}

func (p *phone) screens() *screens {
	f := p.active()
	if f.screens == nil {
		f.screens = &screens{}
	}
	return f.screens
}

// checkScreen takes word of the list that a replica goes by.
func (p *phone) checkScreen(at session.NodeID, has uint64) {
	const senderBytes = 9
	s := p.screens()
	s.at[at.Replica()] = p.now
	list, digest := p.guests()
	if digest != has && s.refreshes.Allows(p.now, flow.Cost(senderBytes*len(list), refreshBitsPerS), time.Second) {
		p.sendGuests(at, list, digest)
	}
}

// metStranger follows a packet that the phone does not count. A replica that had passed it as a greeting would lately have named its list.
func (p *phone) metStranger(from session.NodeID) {
	s := p.screens()
	if p.now.Sub(s.at[from.Replica()]) < 2*meter.ScreeningEvery {
		return
	}
	s.at[from.Replica()] = p.now
	if list, digest := p.guests(); digest != 0 {
		p.sendGuests(from, list, digest)
		p.offerOthersGuests(from)
	}
}

// liftScreens follows an answer that has made room for strangers again.
func (p *phone) liftScreens() {
	if p.state == served {
		p.signalLegs(true, &radio.Guests{})
	}
}
