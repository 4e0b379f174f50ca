package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// The traffic of an IMS session is counted, billed and paid for with all the rest. Further counts say how much of it there has been, and
// move as many bytes into records of their own. So whatever becomes of those counts, a bill's sum and a balance are right.
//
// A gateway counts those that it has delivered, and an edge those that it has sent, each beside the counts of which they are a part.
// So in place of IMS bytes that are lost, as many others may be moved. For uplink to gateways the edge's word therefore counts only as far as
// they have not been heard themselves.

// A replica's word can be ahead of those counts. An Ack that it has overheard is so until the gateway's next batch, and what it has
// carried to phones until the edge's next reading. These are in beats.
const (
	gatewayCountTakes = 3
	edgeCountTakes    = uint32(session.PhoneCountTakes / BeatEvery)
)

// maxIMSRows is how many of those counts a tab remembers. It forgets the one that has not risen for longest.
const maxIMSRows = 256

// imsShare is a tab's part of that.
type imsShare struct {
	rows                   []imsRow
	sums                   [session.IMSReceipt - session.IMSReceived + 1]uint64 // by kind
	up, down               uint64                                               // that have been moved
	waitingUp, waitingDown uint64                                               // in the records that are due
	toPhonesUntil          uint32                                               // the beat until which a call to another phone is taken to go on
}

type imsRow struct {
	kind   session.CountKind
	credit session.Version
	row
}

func (s *imsShare) sum(kind session.CountKind) *uint64 { return &s.sums[kind-session.IMSReceived] }

func (s *imsShare) find(kind session.CountKind, credit session.Version, receiver uint64) int {
	return slices.IndexFunc(s.rows, func(had imsRow) bool { return had.kind == kind && had.credit == credit && had.receiver == receiver })
}

// raise merges a reading, and returns by how much it has risen.
func (s *imsShare) raise(n session.Count) uint64 {
	r, at := imsRow{n.Kind, n.Credit, row{receiver: n.Receiver}}, s.find(n.Kind, n.Credit, n.Receiver)
	if at >= 0 {
		r = s.rows[at]
	}
	rise := raise(&r.bytes, n.Bytes)
	if rise == 0 {
		return 0
	}
	if at >= 0 || len(s.rows) == maxIMSRows {
		s.rows = slices.Delete(s.rows, max(at, 0), max(at, 0)+1)
	}
	s.rows = append(s.rows, r)
	return rise
}

// NoteGatewaysWord follows a gateway's whole count that has come from that gateway, and so beside its IMS part.
// Its row is that of an IMSReceipt, with no IMSPart in its credit version.
func (s *Tabs) NoteGatewaysWord(t *Tab, n session.Count) {
	if n.Kind = session.IMSReceipt; t.ims != nil && n.Bytes <= MaxCount && s.level.Has(level.V7) {
		t.ims.raise(n)
	}
}

// unsorted returns how much of a session's uplink to gateways is billed on the word of others, who do not say what part is the IMS's.
func (s *Tabs) unsorted(t *Tab) (bytes uint64) {
	if !s.level.Has(level.V7) {
		return MaxCount
	}
	for i := range t.accounts {
		for _, r := range t.accounts[i].gateways {
			var sorted uint64
			if at := t.ims.find(session.IMSReceipt, t.accounts[i].credit, r.receiver); at >= 0 {
				sorted = t.ims.rows[at].bytes
			}
			bytes += r.bytes - min(r.bytes, sorted)
		}
	}
	return bytes
}

// uplinkLeft returns how much uplink is known to be the IMS's, and has not been moved.
func (s *imsShare) uplinkLeft(unsorted uint64) uint64 {
	taken := *s.sum(session.IMSReceipt)
	known := *s.sum(session.IMSToPhones) + max(taken, min(*s.sum(session.IMSToGateways), taken+unsorted))
	return known - min(known, s.up)
}

func (s *imsShare) downlinkLeft() uint64 { return *s.sum(session.IMSReceived) - s.down }

// move returns how many of a record's bytes are the IMS's, and takes those as moved.
func (s *imsShare) move(u *unrecorded, unsorted uint64) (imsUp, imsDown uint64) {
	if u.waits {
		s.waitingUp, s.waitingDown = s.waitingUp-min(s.waitingUp, u.up), s.waitingDown-min(s.waitingDown, u.down)
	}
	imsUp, imsDown = min(u.up, s.uplinkLeft(unsorted)), min(u.down, s.downlinkLeft())
	s.up, s.down = s.up+imsUp, s.down+imsDown
	return imsUp, imsDown
}

// MergeIMS takes a reading of one of those counts. Seconds join the session's next record.
func (s *Tabs) MergeIMS(t *Tab, n session.Count, by Source) {
	if n.Bytes > MaxCount {
		return
	}
	if t.ims == nil {
		t.ims = &imsShare{}
	}
	rise := t.ims.raise(n)
	*t.ims.sum(n.Kind) = min(*t.ims.sum(n.Kind)+rise, MaxCount)
	switch {
	case rise == 0:
	case n.Kind == session.IMSToPhones:
		t.ims.toPhonesUntil = s.beat + edgeCountTakes
	case n.Kind == session.IMSSeconds:
		u := s.touchRecord(t, t.latest(), by)
		u.seconds = uint32(min(uint64(u.seconds)+rise, 1<<32-1))
	}
}

// awaitsIMSCounts reports whether a record that is due must wait for them. It then takes no more bytes, and no later one takes its share.
func (s *Tabs) awaitsIMSCounts(u *unrecorded) bool {
	t := s.Get(u.Session)
	if t == nil || t.ims == nil {
		return false
	}
	share, patience := t.ims, uint32(gatewayCountTakes)
	if share.toPhonesUntil > u.last {
		patience = edgeCountTakes
	}
	if !u.waits {
		s.place(u, 0)
		u.closed, u.waits, share.waitingUp, share.waitingDown = true, true, share.waitingUp+u.up, share.waitingDown+u.down
	}
	return s.beat-u.last < patience && (share.waitingUp > share.uplinkLeft(s.unsorted(t)) || share.waitingDown > share.downlinkLeft())
}

// HasIMSCountsOfEdge reports whether an edge has reported any, which shows that the session is a standard UE's.
func (t *Tab) HasIMSCountsOfEdge() bool {
	return t.ims != nil && slices.ContainsFunc(t.ims.rows, func(r imsRow) bool { return r.kind.OfPhone() })
}

func (s *imsShare) code(c *wire.Codec) {
	wire.List(c, &s.rows, func(r *imsRow, c *wire.Codec) {
		wire.Int(c, &r.kind)
		wire.Int(c, &r.credit)
		wire.Int(c, &r.receiver)
		wire.Int(c, &r.bytes)
	})
	for i := range s.sums {
		wire.Int(c, &s.sums[i])
	}
	wire.Int(c, &s.up)
	wire.Int(c, &s.down)
	wire.Int(c, &s.waitingUp)
	wire.Int(c, &s.waitingDown)
	wire.Int(c, &s.toPhonesUntil)
}
