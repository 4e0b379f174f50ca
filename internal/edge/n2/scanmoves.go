package n2

import (
	"encoding/binary"
	"net/netip"
)

// The parts of what a gNB sends in a storm: for a handover, a release and the start of a call. See scan.go.

// fields reads values that are not aligned to octets.
type fields struct {
	*scanner
	b    []byte
	used uint // bits of the first octet
}

func (f *fields) bits(n uint) (v uint64) {
	for n > 0 {
		if len(f.b) == 0 {
			f.unusual = true
			return 0
		}
		step := min(n, 8-f.used)
		n, f.used = n-step, f.used+step
		v = v<<step | uint64(f.b[0]>>(8-f.used))&(1<<step-1)
		if f.used == 8 {
			f.b, f.used = f.b[1:], 0
		}
	}
	return v
}

// root reads a field of n bits whose extension bit must be clear.
func (f *fields) root(n uint) uint64 {
	f.expect(f.bits(1) == 0)
	return f.bits(n)
}

// sequence returns the bits of a SEQUENCE's optional fields, of which only the known ones may be present.
func (f *fields) sequence(optional uint, known uint64) uint64 {
	present := f.root(optional)
	f.expect(present&^known == 0)
	return present
}

func (f *fields) octets(n int) []byte {
	f.bits(-f.used & 7)
	return f.take(&f.b, n)
}

// tunnel reads one that ends at an IPv4 address.
func (f *fields) tunnel() Tunnel {
	f.expect(f.bits(1) == 0)
	f.sequence(1, 0)
	f.expect(f.root(8) == 32-1)
	end := f.octets(8)
	return Tunnel{netip.AddrFrom4([4]byte(end)), TEID(binary.BigEndian.Uint32(end[4:]))}
}

// cause takes nil for "unspecified".
func (s *scanner) cause(b []byte) Cause {
	if b == nil {
		return Cause{}
	}
	f := fields{scanner: s, b: b}
	group := CauseGroup(f.bits(3))
	if s.expect(group <= Misc); s.unusual {
		return Cause{}
	}
	value := uint8(f.root(rootCauses[group].bits))
	s.expect(value < rootCauses[group].count)
	return Cause{group, value}
}

// plainLocation leaves one with extensions to the library, which knows which of those may be ignored.
func (s *scanner) plainLocation(b []byte) Location {
	const onNR, timeStamp, areaPreamble = 0x40, 0x10, 0x0c
	cell := s.cell(b)
	s.expect(!s.unusual && b[0]&^timeStamp == onNR && b[8]&areaPreamble == 0)
	return Location{cell, true}
}

// transfers reads a list of sessions that have only a transfer each. It takes nil for an empty one.
func (s *scanner) transfers(b []byte, read func(SessionID, *fields)) {
	if b == nil {
		return
	}
	for left := 1 + int(s.take(&b, 1)[0]); left > 0 && !s.unusual; left-- {
		item := s.take(&b, 2)
		s.expect(item[0]>>6 == 0)
		read(SessionID(item[1]), &fields{scanner: s, b: s.sized(&b)})
	}
}

func (s *scanner) handoverRequired(e *elements) *HandoverRequired {
	m := &HandoverRequired{IDs: s.ids(e), Cause: s.cause(e.cause), DirectForwarding: e.direct != nil, Container: s.sized(&e.container)}
	s.expect(e.kind != nil && e.sessions != nil)
	s.transfers(e.sessions, func(_ SessionID, f *fields) {
		if f.sequence(2, 0b10) != 0 {
			f.root(0)
			m.DirectForwarding = true
		}
	})
	target := fields{scanner: s, b: e.target}
	s.expect(target.bits(8) == 0) // a gNB, with no extensions
	plmn := PLMN(target.octets(3))
	s.expect(target.bits(1) == 0)
	const leastIDBits = 22
	length := leastIDBits + uint(target.bits(4))
	s.expect(length <= 32)
	target.octets(0)
	m.Target = &GlobalGNB{plmn, GNBID(target.bits(length))}
	return m
}

// admitted reads Handover Request Acknowledge Transfers (9.3.4.11).
func (s *scanner) admitted(b []byte) (all []SessionReady) {
	const forwards, secures, forwardsDRBs = 1 << 4, 1 << 3, 1 << 1
	s.transfers(b, func(id SessionID, f *fields) {
		has := f.sequence(5, forwards|secures|forwardsDRBs)
		ready := SessionReady{ID: id, Downlink: f.tunnel()}
		if has&forwards != 0 {
			ready.Forwarding.Tunnel = f.tunnel()
		}
		if has&secures != 0 {
			f.sequence(1, 0)
			f.root(1)
			f.root(1)
		}
		for range 1 + f.bits(6) {
			accepted, q := f.sequence(2, 0b10) != 0, QFI(f.root(6))
			if ready.Flows = ready.Flows.With(q); accepted {
				f.root(0)
				ready.Forwarding.Flows = ready.Forwarding.Flows.With(q)
			}
		}
		if has&forwardsDRBs != 0 {
			ready.Forwarding.DRBs = f.bearers()
		}
		all = append(all, ready)
	})
	return all
}

func (f *fields) bearers() (all []DRBForwarding) {
	const downlink, uplink = 1 << 2, 1 << 1
	for range 1 + f.bits(5) {
		has, drb := f.sequence(3, downlink|uplink), uint8(1+f.root(5))
		if has&downlink != 0 {
			all = append(all, DRBForwarding{drb, f.tunnel()})
		}
		if has&uplink != 0 {
			f.tunnel()
		}
	}
	return all
}

// added reads PDU Session Resource Modify Response Transfers (9.3.4.4).
func (s *scanner) added(b []byte) (all []SessionFlows) {
	const adds = 1 << 3
	s.transfers(b, func(id SessionID, f *fields) {
		of := SessionFlows{ID: id}
		if f.sequence(6, adds) != 0 {
			for range 1 + f.bits(6) {
				f.sequence(1, 0)
				of.Flows = of.Flows.With(QFI(f.root(6)))
			}
		}
		all = append(all, of)
	})
	return all
}
