package nr

import "encoding/binary"

// transit is a packet on the air. Each is used again and again, since a footprint's voice would otherwise make 50 MB of garbage a second.
type transit struct {
	bearer *bearer
	uplink bool
	bytes  []byte // of the uplink, its G-PDU but for the TEID
	arrive func() // made once
}

// launch puts a packet on the air, behind a header.
func (b *bearer) launch(uplink bool, header, packet []byte) {
	g := b.rrc.gnb
	if len(g.spare) == 0 {
		t := new(transit)
		t.arrive = t.land
		g.spare = append(g.spare, t)
	}
	t := g.spare[len(g.spare)-1]
	g.spare = g.spare[:len(g.spare)-1]
	t.bearer, t.uplink, t.bytes = b, uplink, append(append(t.bytes[:0], header...), packet...)
	g.cross(uplink, len(packet), t.arrive)
}

func (t *transit) land() {
	b, r := t.bearer, t.bearer.rrc
	switch {
	case t.uplink && !r.dropped && b.teid != 0:
		binary.BigEndian.PutUint16(t.bytes[2:], uint16(len(t.bytes)-8))
		binary.BigEndian.PutUint32(t.bytes[4:], b.uplink.teid)
		r.gnb.link.N3(b.uplink.addr, t.bytes)
	case !t.uplink && r.hasUE():
		if s := r.ue.session(uint8(b.session.Value)); s != nil {
			s.Packets++
		}
		if r.ue.OnPacket != nil {
			r.ue.OnPacket(t.bytes)
		}
	}
	r.gnb.spare = append(r.gnb.spare, t)
}

func (b *bearer) sendPacket(packet []byte, qfi uint8) {
	header := [...]byte{0x34, gPDU, 11: 0x85, 1, 0x10, qfi, 0}
	b.launch(true, header[:], packet)
}

func (b *bearer) transmit(packet []byte) {
	b.prefetchReceiver()
	b.launch(false, nil, packet)
}
