package frame

import "baton/internal/model/session"

// Subject returns the address whose state the frame's receiver needs. It decides the frame's slice.
func (f *Frame) Subject() session.Address {
	switch f.Kind {
	case Uplink, Outbound, Found:
		return f.Packet.Source
	case Inbound, Downlink, Visit:
		return f.Packet.Destination
	default:
		return f.Address
	}
}
