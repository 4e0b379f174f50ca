package edge

import (
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// A UE whose edge has died, or is cut off, is rescued by the edge that it was due at, which has a dormant copy of its record.
//
// The copy may be behind, so a message that it verifies could be a replay. The UE is therefore first asked for its identity
// under its own keys. No edge asks that at any other time, so nobody can have recorded the answer.

// dormant is the record of a UE that another edge has.
type dormant struct {
	session session.ID
	holder  session.NodeID
	context context
	service session.Service
	timer   timer
}

const (
	// countsAhead is how many downlink NAS COUNTs the holder may have used beyond its copy. They are skipped.
	countsAhead = 32
	// proofWait is how long a UE has to answer.
	proofWait = 3 * time.Second
	// A UE that is still dormant when its window has closed is paged, at some time within lateSpread, so that it shows itself.
	lateSpread = 2 * time.Second
)

// rescue is the attempt to verify a stranger by a dormant record.
type rescue struct {
	dormant *dormant
	first   []byte   // its first message, in plain
	after   security // as that left it
}

func (e *Edge) keepDormant(event *proxy.Event) {
	e.dropDormant(event.Session)
	var r record
	if wire.Decode(event.Data, &r) != nil {
		return // its edge has kept nothing of it yet
	}
	d := &dormant{session: event.Session, holder: event.Edge, context: r.context, service: r.service}
	e.dormants[d.session] = d
	for _, name := range d.context.names() {
		e.dormantNames[name] = append(e.dormantNames[name], d)
	}
	if r.leavesByUnixMs != 0 && e.plan.toldAt != 0 {
		late := max(e.plan.at(r.leavesByUnixMs).Sub(e.now), 0) + fetchWait + e.within(lateSpread)
		e.after(&d.timer, late, func() { e.callLate(d, pagingTries) })
	}
}

func (e *Edge) callLate(d *dormant, tries int) {
	for _, g := range e.gnbs {
		e.pageAt(g, &pageNote{d.context.tmsi, d.context.formerTMSI})
	}
	if tries > 1 {
		e.after(&d.timer, pagingWait, func() { e.callLate(d, tries-1) })
	}
}

func (e *Edge) dropDormant(id session.ID) {
	d := e.dormants[id]
	if d == nil {
		return
	}
	e.stop(&d.timer)
	delete(e.dormants, id)
	for _, name := range d.context.names() {
		remove(e.dormantNames, name, d)
	}
}

// challenge asks a stranger to prove itself, if a dormant record whose holder has not answered verifies it. It reports whether one does.
func (e *Edge) challenge(f *fetch) bool {
	for _, d := range e.dormantNames[f.name] {
		after := d.context.security
		first, verified := after.open(f.message.NAS)
		if !verified || after.usedUp() || !slices.Contains(f.silent, d.holder) {
			continue
		}
		after.downlink += countsAhead
		pdu, err := after.seal(nas.SecHdrTypeIntegrityProtectedAndCiphered, e.plain(&nas.IdReq{IdType: &ie.IdType5GS{IdType: ie.IdType_5GS_SUCI}}))
		if err != nil {
			e.counters[CodingFaults]++
		}
		d.context.security = after
		f.rescue = &rescue{dormant: d, first: first, after: after}
		e.transport(f.conn, pdu)
		e.after(&f.conn.timer, proofWait, func() { e.release(f.conn, n2.NASUnspecified) })
		return true
	}
	return false
}

// proved takes a stranger's answer to challenge. If it is right, the UE is this edge's.
func (e *Edge) proved(f *fetch, pdu []byte) {
	c := f.conn
	d, latest := f.rescue.dormant, f.rescue.after
	plain, _ := latest.open(pdu)
	if m, _ := parseMM(plain); m == nil || m.MsgType() != nas.MsgTypeIdRsp {
		e.counters[NASRefused]++
		return
	}
	var phone proxy.UE
	if e.dormants[d.session] == d { // or else its holder has been heard from since, and the UE's next try fetches it
		phone = e.proxy.Rescue(e.now, d.session)
	}
	if phone == 0 {
		e.release(c, n2.NASUnspecified)
		return
	}
	e.counters[Rescues]++
	e.endFetch(c)
	u := &ue{context: d.context, service: d.service}
	u.security = f.rescue.after // the gNB's key is from the first message's count
	e.setPhone(u, phone)
	e.enrol(u)
	e.returned(u, c, f.message.Cell, f.rescue.first)
	u.security.uplink = latest.uplink
}
