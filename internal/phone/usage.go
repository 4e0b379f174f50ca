package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	maxUnsaved  = 256
	submitRetry = 350 * time.Millisecond
	// submitBurst is how many unsaved records are repeated at a time.
	submitBurst = 16
)

// usage is a phone's records. They outlive its sessions.
type usage struct {
	lastRecord  session.RecordID
	unsaved     []radio.Submit
	sent        int             // how many of those have been
	recordsHome session.ShardID // of the sessions in which they were
	submitAt    mono.Time
	submits     uint8 // since the last was saved
}

// Submit hands in a usage record, and repeats it, to whichever core serves the
// phone, until it is saved. It refuses before the first attach, and with too many unsaved.
func (b *Beam) Submit(now mono.Time, i Index, kind session.UsageKind, units uint32) (session.RecordID, bool) {
	p := b.at(now, i)
	if p.lastRecord == 0 || p.state == off || len(p.unsaved) == maxUnsaved {
		return 0, false
	}
	p.lastRecord++
	p.unsaved = append(p.unsaved, radio.Submit{ID: p.lastRecord, Kind: kind, Units: units})
	p.submitAt = now
	if p.state == served && p.away == 0 {
		b.stepUsage(p)
	}
	return p.lastRecord, true
}

func (b *Beam) stepUsage(p *phone) {
	if len(p.unsaved) == 0 {
		return
	}
	if b.now >= p.submitAt {
		for i := range min(len(p.unsaved), submitBurst) {
			b.signal(p, p.node, &p.unsaved[i])
			p.sent = max(p.sent, i+1)
		}
		// The second try goes by every replica, which gets past a lossy link or a
		// dead replica. After that the core is probably busy, and tries slow down.
		p.submits = min(p.submits+1, 4)
		for replica := range b.cfg.Topology.Replicas(p.node.Shard()) {
			if other := p.node.Shard().Node(replica); p.submits == 2 && other != p.node {
				b.signal(p, other, &p.unsaved[0])
			}
		}
		p.submitAt = b.now.Add(submitRetry << (p.submits / 2))
		b.expect(p, submitRetry*3/4)
		b.wake(p, p.probeAt)
	}
	b.wake(p, p.submitAt)
}

func (b *Beam) saved(p *phone, from Stamp, id session.RecordID) {
	if i := slices.IndexFunc(p.unsaved, func(s radio.Submit) bool { return s.ID == id }); i >= 0 && i < p.sent {
		p.unsaved, p.sent, p.submits = slices.Delete(p.unsaved, i, i+1), p.sent-1, 0
		b.emit(p, Event{Kind: Saved, Stamp: from, Record: id})
	}
}
