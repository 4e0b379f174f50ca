package flow

import (
	"encoding/binary"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Sender is what a phone answers by sending to it: another phone's session, a host, or a service as it reaches one of the phone's ports.
// A service's address is easy to guess and to forge, so a forger off the path must also guess that port (RFC 6056).
//
//	kind(8) detail(24) address(32)
type Sender uint64

const (
	anyPort  Sender = iota << 56 // a stream may come to another port than asked for it
	onePort                      // the detail is the protocol and the port
	query                        // the same, for DNS over UDP
	fragment                     // of a datagram whose beginning was not answered
	phone                        // the detail is the session's short id
)

// HostSender stands for all that comes from an address.
func HostSender(a session.Address) Sender { return anyPort | Sender(a) }

// PhoneSender stands for a session, under any epoch.
func PhoneSender(a session.Address, of frame.Incarnation) Sender {
	return phone | Sender(of>>32)<<32 | Sender(a)
}

// Address returns the sender's.
func (s Sender) Address() session.Address { return session.Address(s) }

// Query reports whether s is a name server's answer to one question.
func (s Sender) Query() bool { return s>>56<<56 == query }

// Hash is the sender's term in the digest of a set, which is a sum. It is the finaliser of SplitMix64.
func (s Sender) Hash() uint64 {
	h := (uint64(s) ^ uint64(s)>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// Datagrams finds the host's Sender for each packet of one direction. Only a datagram's first fragment has ports,
// so it remembers the last few answered datagrams that had more.
type Datagrams struct{ begun *[8]begun }

type begun struct {
	sender Sender
	id     uint16
}

// From returns the Sender of a packet for the phone.
func (d *Datagrams) From(ip session.Packet) Sender { return d.senderOf(ip, false) }

// To returns the Sender that a packet of the phone's goes to.
func (d *Datagrams) To(ip session.Packet) Sender { return d.senderOf(ip, true) }

func (d *Datagrams) senderOf(ip session.Packet, up bool) Sender {
	far, quoted := farEnd(ip, up), ip.Quoted()
	if quoted != nil && farEnd(quoted, !up) == far { // anybody can quote another's address, and no border filters that
		ip, up = quoted, !up
	}
	switch socket, nameServer := ip.ClientOf(!up); {
	case ip.LaterFragment():
		return d.continued(far, ip)
	case nameServer:
		return query | Sender(socket)<<32 | Sender(far)
	case socket != 0:
		return onePort | Sender(socket)<<32 | Sender(far)
	}
	return HostSender(far)
}

func farEnd(ip session.Packet, up bool) session.Address {
	if up {
		return ip.Destination()
	}
	return ip.Source()
}

func (d *Datagrams) continued(far session.Address, ip session.Packet) Sender {
	if d.begun != nil {
		for _, b := range d.begun {
			if b.id == identification(ip) && b.sender.Address() == far {
				return b.sender
			}
		}
	}
	return fragment | Sender(far)
}

// Answered follows a packet whose Sender the phone has answered.
func (d *Datagrams) Answered(s Sender, ip session.Packet) {
	if !ip.FirstFragment() {
		return
	}
	if d.begun == nil {
		d.begun = new([8]begun)
	}
	copy(d.begun[1:], d.begun[:])
	d.begun[0] = begun{s, identification(ip)}
}

func identification(ip session.Packet) uint16 { return binary.BigEndian.Uint16(ip[4:]) }
