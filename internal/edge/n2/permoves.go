package n2

import (
	"github.com/free5gc/ngap/ie"
	ngap "github.com/free5gc/ngap/message"
)

// What an edge sends in a storm: for a handover, a release, a page and the start of a call. See per.go.

const mostPagedAreas = 16

// present returns the bit that says whether an optional field is there.
func present(is bool) uint64 {
	if is {
		return 1
	}
	return 0
}

// rootCauses is how many values each group's first version had, and the bits that hold them.
var rootCauses = [...]struct {
	count uint8
	bits  uint
}{RadioNetwork: {45, 6}, Transport: {2, 1}, NAS: {4, 2}, Protocol: {7, 3}, Misc: {6, 3}}

func (p *per) cause(c Cause) {
	if c.Group > Misc {
		c.Group = RadioNetwork
	}
	p.bits(uint64(c.Group), 3)
	switch root := rootCauses[c.Group]; {
	case c.Value < root.count:
		p.bits(uint64(c.Value), 1+root.bits)
	case c.Value-root.count < 64: // a normally small number (11.6)
		p.bits(0x80|uint64(c.Value-root.count), 8)
	default:
		p.bits(3, 2)
		p.octets(1, c.Value-root.count)
	}
}

func (p *per) intra5GS(in container) {
	p.element(in, ie.ProtocolIEIDHandoverType, reject, func() { p.bits(uint64(ie.HandoverTypePresentIntra5gs), 1+2) })
}

func (p *per) handoverRequest(m *HandoverRequest) {
	p.message(initiating, ngap.ProcedureCodeHandoverResourceAllocation, reject, func(in container) {
		p.element(in, ie.ProtocolIEIDAMFUENGAPID, reject, func() { p.whole(uint64(m.AMF), 3) })
		p.intra5GS(in)
		p.element(in, ie.ProtocolIEIDCause, ignore, func() { p.cause(m.Cause) })
		p.ueRate(in, reject)
		p.algorithms(in, m.Algorithms)
		p.element(in, ie.ProtocolIEIDSecurityContext, reject, func() {
			p.sequence(1, false)
			p.bits(uint64(m.NextHop.NCC), 3)
			p.octets(m.NextHop.NH[:]...)
		})
		p.element(in, ie.ProtocolIEIDPDUSessionResourceSetupListHOReq, reject, func() { p.sessions(nil, m.Sessions...) })
		p.allowedSlice(in, m.Slice)
		p.element(in, ie.ProtocolIEIDSourceToTargetTransparentContainer, reject, func() { p.sized(m.Container) })
		p.cellChanges(in)
		p.guami(in, m.GUAMI)
	})
}

func (p *per) handoverCommand(m *HandoverCommand) {
	p.message(successful, ngap.ProcedureCodeHandoverPreparation, reject, func(in container) {
		p.ids(in, m.IDs)
		p.intra5GS(in)
		p.transfers(in, ie.ProtocolIEIDPDUSessionResourceHandoverList, len(m.Forwarding),
			func(i int) SessionID { return m.Forwarding[i].ID }, func(i int) { p.forwarding(m.Forwarding[i].Forwarding) })
		p.transfers(in, ie.ProtocolIEIDPDUSessionResourceToReleaseListHOCmd, len(m.Released), func(i int) SessionID { return m.Released[i] }, func(int) {
			p.sequence(1, false)
			p.cause(FailureInTarget)
		})
		p.element(in, ie.ProtocolIEIDTargetToSourceTransparentContainer, reject, func() { p.sized(m.Container) })
	})
}

// transfers writes a list of sessions that have only a transfer each, unless it is empty.
func (p *per) transfers(in container, id int64, count int, session func(i int) SessionID, transfer func(i int)) {
	if count == 0 {
		return
	}
	p.element(in, id, ignore, func() {
		p.octets(byte(count - 1))
		for i := range count {
			p.sequence(1, false)
			p.octets(byte(session(i)))
			p.enclosed(func() { transfer(i) })
		}
	})
}

// forwarding writes a Handover Command Transfer (9.3.4.10).
func (p *per) forwarding(f Forwarding) {
	flows := f.Flows.list()
	p.bits(present(f.Tunnel.Exists())<<3|present(len(flows) > 0)<<2|present(len(f.DRBs) > 0)<<1, 1+4)
	if f.Tunnel.Exists() {
		p.tunnel(f.Tunnel)
	}
	p.flows(flows, 1, false, func(QFI) {})
	if len(f.DRBs) > 0 {
		p.bits(uint64(len(f.DRBs)-1), 5)
	}
	for _, d := range f.DRBs {
		p.sequence(3, d.Tunnel.Exists())
		p.bits(uint64(d.DRB-1)&31, 1+5)
		if d.Tunnel.Exists() {
			p.tunnel(d.Tunnel)
		}
	}
}

func (p *per) releaseCommand(m *UEContextReleaseCommand) {
	p.message(initiating, ngap.ProcedureCodeUEContextRelease, reject, func(in container) {
		p.element(in, ie.ProtocolIEIDUENGAPIDs, reject, func() {
			if p.bits(present(m.OnlyAMF), 2); m.OnlyAMF {
				p.whole(uint64(m.AMF), 3)
				return
			}
			p.sequence(1, false)
			p.whole(uint64(m.AMF), 3)
			p.whole(uint64(m.RAN), 2)
		})
		p.element(in, ie.ProtocolIEIDCause, ignore, func() { p.cause(m.Cause) })
	})
}

func (p *per) paging(m *Paging) {
	p.message(initiating, ngap.ProcedureCodePaging, ignore, func(in container) {
		p.element(in, ie.ProtocolIEIDUEPagingIdentity, ignore, func() {
			p.bits(0, 1) // a 5G-S-TMSI
			p.sequence(1, false)
			p.bits(uint64(m.GUAMI.Set), 10)
			p.bits(uint64(m.GUAMI.Pointer), 6)
			p.octets()
			p.bits(uint64(m.TMSI), 32)
		})
		p.element(in, ie.ProtocolIEIDTAIListForPaging, ignore, func() {
			p.bits(uint64(len(m.TAIs)-1), 4)
			for _, tai := range m.TAIs {
				p.sequence(1, false)
				p.sequence(1, false)
				p.octets(tai.PLMN[:]...)
				p.bits(uint64(tai.TAC), 24)
			}
		})
	})
}

func (p *per) modifyRequest(m *PDUSessionResourceModifyRequest) {
	p.request(ngap.ProcedureCodePDUSessionResourceModify, reject, m.IDs, func(in container) {
		p.element(in, ie.ProtocolIEIDPDUSessionResourceModifyListModReq, reject, func() {
			p.octets(0) // one item
			p.sequence(2, len(m.NAS) > 0)
			p.octets(byte(m.Session))
			if len(m.NAS) > 0 {
				p.sized(m.NAS)
			}
			p.enclosed(func() { p.modifyTransfer(m) })
		})
	})
}

// modifyTransfer writes a PDU Session Resource Modify Request Transfer (9.3.4.3).
func (p *per) modifyTransfer(m *PDUSessionResourceModifyRequest) {
	in := p.container()
	p.element(in, ie.ProtocolIEIDPDUSessionAggregateMaximumBitRate, reject, func() { p.rates(1, m.BitsPerS, m.BitsPerS) })
	if added := m.Add.list(); len(added) > 0 {
		p.element(in, ie.ProtocolIEIDQosFlowAddOrModifyRequestList, reject, func() { p.flows(added, 3, true, func(q QFI) { p.parameters(q, m.QoS) }) })
	}
	if removed := m.Remove.list(); len(removed) > 0 {
		p.element(in, ie.ProtocolIEIDQosFlowToReleaseList, reject, func() { p.flows(removed, 1, false, func(QFI) { p.cause(NormalRelease) }) })
	}
}
