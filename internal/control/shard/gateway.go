package shard

import (
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// gatewayMaySay reports whether a message is one that a gateway has for a home.
func gatewayMaySay(message wire.Coder) bool {
	switch message.(type) {
	case *peer.Delivered, *peer.Polled, *peer.Calls:
		return true
	}
	return false
}

// acknowledgeDelivered tells a gateway that its batch is in the log, and reports whether it is. Any replica can.
func (s *Shard) acknowledgeDelivered(gateway session.NodeID, d *peer.Delivered) bool {
	logged := d.Number < s.machine.home.Batches(gateway, d.Boot)
	if logged {
		s.post.ToNode(gateway, &peer.Logged{Boot: d.Boot, Number: d.Number})
	}
	return logged
}

func (s *Shard) applyDelivered(d *home.Delivered) {
	s.machine.home.Deliver(d)
	if s.lead != nil {
		s.acknowledgeDelivered(d.Gateway, &d.Delivered)
	}
}
