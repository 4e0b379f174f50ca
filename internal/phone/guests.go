package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// This is the phone's part of meter/screen.go. It needs no timer: a stranger's packet shows that a replica has no list,
// and a replica that meets a stranger says which it has.

// screens is when each replica was last sent the list, or showed that it has one.
type screens [federation.MaxReplicas]mono.Time

// answersSockets reports whether the phone answers a service for one port, and sends lists.
func (p *phone) answersSockets() bool { return p.keepsLevel5State() }

// guests returns the senders that the phone has answered, in order, and their digest. That is zero if it wants nobody kept out.
func (p *phone) guests() (list []uint64, digest uint64) {
	if p.flows == nil || !p.flows.filter.spent(p) || !p.answersSockets() {
		return nil, 0
	}
	for sender := range p.flows.filter.answered {
		list = append(list, uint64(sender))
		digest += sender.Hash()
		if len(list) > meter.MaxGuests {
			return nil, 0
		}
	}
	slices.Sort(list)
	return list, digest + 1
}

// answered visits each sender that the phone has answered, once.
func (sf *strangerFilter) answered(yield func(flow.Sender) bool) {
	for sender := range sf.hosts.young {
		if !yield(sender) {
			return
		}
	}
	for sender := range sf.hosts.aging {
		_, young := sf.hosts.young[sender]
		if !young && !yield(sender) {
			return
		}
	}
	for address, a := range sf.phones {
		if a.answered != 0 && !yield(flow.PhoneSender(address, a.answered)) {
			return
		}
	}
}

// tellGuests sends a replica the list, unless that has the digest which the replica is taken to go by.
func (p *phone) tellGuests(to session.NodeID, has uint64) {
	list, digest := p.guests()
	if digest == has {
		return
	}
	if len(list) == 0 {
		p.signal(to, &radio.Guests{Digest: digest})
	}
	for page := range slices.Chunk(list, radio.MaxGuests) {
		p.signal(to, &radio.Guests{Digest: digest, Senders: page})
	}
}

// checkScreen takes word of the list that a replica goes by.
func (p *phone) checkScreen(at session.NodeID, has uint64) {
	f := p.active()
	if f.screens == nil {
		f.screens = &screens{}
	}
	f.screens[at.Replica()] = p.now
	p.tellGuests(at, has)
}

// metStranger follows a packet that the phone does not count. A replica that had passed it as a greeting would lately have named its list.
func (p *phone) metStranger(from session.NodeID) {
	s := p.flows.screens
	if s == nil || p.now.Sub(s[from.Replica()]) >= 2*meter.ScreeningEvery {
		p.checkScreen(from, 0)
		p.tellOthersGuests(from)
	}
}

// tellOthersGuests sends the list to a replica's siblings, since the downlink turns to one if it dies.
func (p *phone) tellOthersGuests(than session.NodeID) {
	for replica := range p.shardSize() {
		if replica != than.Replica() {
			p.tellGuests(than.Shard().Node(replica), 0)
		}
	}
}

// liftScreens follows an answer that has made room for strangers again.
func (p *phone) liftScreens() {
	if p.state == served && p.answersSockets() {
		p.signalLegs(true, &radio.Guests{})
	}
}
