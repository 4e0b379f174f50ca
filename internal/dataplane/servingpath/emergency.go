package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Each replica that carries a phone's packets to an emergency destination makes a record of that use, and repeats it until its shard
// has saved it. The record then goes home as usage does. Those of a call's two legs, and any repeats, are made one when they are read.

const (
	// A record waits for one round for the phone's Locate, and is then sent with the cell that the home last heard of.
	recordRound = time.Second
	// A use gets a further record for a change of cell, at most this often.
	relocateEvery = 10 * time.Second
)

// emergency is a session's use of the emergency service at this replica.
type emergency struct {
	sentAt, locatedAt, recordedAt mono.Time // of its latest packet, Locate and record
	cell                          session.Cell
	record                        *useRecord // the latest
}

type useRecord struct {
	bill peer.Bill
	due  mono.Time
	sent bool
}

// useRecords is those that have yet to be saved.
type useRecords struct {
	locatedAt mono.Time // of any phone's latest Locate
	last      session.RecordID
	unsaved   map[session.RecordID]*useRecord
	queue     []*useRecord // in the order in which they are due; some may have been saved
}

// inEmergency reports whether a phone is using the emergency service, or has just said that it is about to.
func (p *Path) inEmergency(b *bearer) bool {
	c := b.call
	return c != nil && c.exempt != nil && p.within(session.EmergencyLasts, max(c.exempt.sentAt, c.exempt.locatedAt))
}

// InEmergency is inEmergency for a record that has not been looked at. It finds no bearer unless some phone here is.
func (p *Path) InEmergency(id session.ID) bool {
	if !p.within(session.EmergencyLasts, p.uses.locatedAt) {
		return false
	}
	b := p.bearers.Get(id)
	return b != nil && p.inEmergency(b)
}

// noteEmergency follows each packet or Locate from the phone.
func (p *Path) noteEmergency(b *bearer) {
	e := &b.exemptState().emergency
	if !p.within(session.EmergencyLasts, e.sentAt) {
		p.recordUse(b, e)
		if p.first(b) {
			p.counts.Add(stats.EmergencyUses)
		}
	}
	e.sentAt = p.now()
}

// locate takes the word of a phone that is calling, and its cell. Its packets may never come, if it knows no gateway.
func (p *Path) locate(b *bearer, cell session.Cell) {
	e := &b.exemptState().emergency
	e.cell, e.locatedAt, p.uses.locatedAt = cell, p.now(), p.now()
	switch {
	case !p.within(session.EmergencyLasts, e.sentAt):
	case !e.record.sent:
		e.record.bill.Units = uint32(cell)
		p.sendRecord(e.record)
	case e.record.bill.Units != uint32(cell) && !p.within(relocateEvery, e.recordedAt):
		p.recordUse(b, e)
	}
	p.noteEmergency(b)
}

func (p *Path) recordUse(b *bearer, e *emergency) {
	rs := &p.uses
	rs.last++
	usage := session.Usage{IMSI: b.IMSI, Session: b.ID, Epoch: b.Epoch, Address: b.Address, Kind: session.UsageEmergency, ID: rs.last, Units: uint32(b.Cell)}
	r := &useRecord{bill: peer.Bill{Usage: usage, Warrant: b.Warrant}, due: p.now().Add(recordRound)}
	if rs.unsaved == nil {
		rs.unsaved = map[session.RecordID]*useRecord{}
	}
	rs.unsaved[rs.last], rs.queue = r, append(rs.queue, r)
	e.record, e.recordedAt = r, p.now()
	if p.within(relocateEvery, e.locatedAt) {
		r.bill.Units = uint32(e.cell)
		p.sendRecord(r)
	}
}

func (p *Path) sendRecord(r *useRecord) {
	r.sent = true
	p.control.Submit(r.bill)
}

// saved takes the log's word. That may be of a record which an earlier process of this node gave the same number.
func (rs *useRecords) saved(b *peer.Bill) {
	r := rs.unsaved[b.ID]
	if r != nil && r.bill.Session == b.Session && r.bill.Epoch == b.Epoch {
		delete(rs.unsaved, b.ID)
	}
}

// repeatRecords sends those that are due, and returns when the next is.
func (p *Path) repeatRecords() mono.Time {
	rs := &p.uses
	for i := 0; i < timerBatch && len(rs.queue) > 0 && rs.queue[0].due <= p.now(); i++ {
		r := rs.queue[0]
		rs.queue[0], rs.queue = nil, rs.queue[1:]
		if rs.unsaved[r.bill.ID] != nil {
			r.due, rs.queue = p.now().Add(recordRound), append(rs.queue, r)
			p.sendRecord(r)
		}
	}
	if len(rs.queue) == 0 {
		return mono.Never
	}
	return rs.queue[0].due
}
