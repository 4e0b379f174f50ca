package judge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	// laggard is how long a replica may forward without what its shard has committed.
	laggard = 3100 * time.Millisecond
	// overtaken is how far one packet may fall behind another that was sent after it.
	overtaken = 250 * time.Millisecond
	// outageLimit is how long a phone in reach of working cores may go without one.
	outageLimit = 5 * time.Second
)

// owners uses all that cores transmitted and billed, and not only what the phone accepted.
func (c *court) owners(l *life) {
	owner, named := map[session.Epoch]session.ShardID{}, map[session.Epoch]session.ID{}
	for _, e := range l.of(record.Attached, record.Arrived, record.Air, record.Bill) {
		if l.Standard && e.Kind != record.Bill {
			continue
		}
		if owner[e.Epoch] == 0 {
			owner[e.Epoch], named[e.Epoch] = e.Node.Shard(), e.Session
		}
		c.hold(OneCorePerEpoch, owner[e.Epoch] == e.Node.Shard() && named[e.Epoch] == e.Session, e,
			"%s: shard %v used epoch %d for session %d, and %v for %d", e.Kind, e.Node.Shard(), e.Epoch, e.Session, owner[e.Epoch], named[e.Epoch])
	}
	if l.Standard {
		return
	}
	air := l.of(record.Air)
	var surrendered, renounced bool
	for _, next := range l.of(record.Attached, record.Left, record.Arrived) {
		if next.Kind == record.Left {
			surrendered, renounced = next.Node != 0 && next.Next == 0, next.Renounced
			continue
		}
		// The home takes a session back only once every replica has stopped. A ticket, or the proof of a surrender,
		// waits for one. A renunciation waits for none, but an old owner whose phone does not acknowledge must fall silent by itself.
		grace, last := overtaken, next
		if next.Kind == record.Arrived && (!next.Resumed || surrendered || renounced) {
			grace = laggard
		}
		for _, e := range air {
			if e.Bytes > 0 && e.Epoch < next.Epoch && e.At > last.At && c.sentAt(e) > next.At && (grace == laggard || e.Epoch >= heldBefore(l, next)) {
				last = e
			}
		}
		c.most("old owner on air after the new, ms", (last.At - next.At).Milliseconds())
		c.hold(OldOwnerStops, last.At-next.At <= grace, last, "node %v sent packets under epoch %d, %v after epoch %d began", last.Node, last.Epoch, last.At-next.At, next.Epoch)
	}
}

// heldBefore returns the highest epoch that the phone knew before an arrival.
func heldBefore(l *life, arrival *record.Event) (held session.Epoch) {
	for _, e := range l.events {
		if e == arrival {
			break
		}
		if e.Kind == record.Attached || e.Kind == record.Arrived || e.Kind == record.Left {
			held = max(held, e.Epoch, e.Next)
		}
	}
	return held
}

func (c *court) phoneFence(l *life) {
	var fence session.Epoch
	for _, e := range l.events {
		switch e.Kind {
		case record.Rejected:
			c.Figures["stale messages that phones rejected"]++
		case record.Left:
			fence = max(fence, e.Next)
		case record.Attached, record.Arrived, record.Downlink, record.Saved:
			c.hold(PhoneFences, e.Epoch >= fence, e, "%s under epoch %d, after %d", e.Kind, e.Epoch, fence)
			fence = max(fence, e.Epoch)
		}
	}
}

// overtakenAtAnother counts what only the data network can see, and no rule forbids.
const overtakenAtAnother = "runs of packets sent out after another gateway node's later epoch"

// receiverFence checks that no receiver took a packet of the phone's after one that was carried under a later epoch.
func (c *court) receiverFence(l *life) {
	runs := l.of(record.Uplink)
	begun := slices.SortedFunc(slices.Values(runs), func(a, b *record.Event) int { return cmp.Compare(a.Since, b.Since) })
	type receiver struct {
		partner int
		gateway session.NodeID
		boot    uint64
	}
	of := func(run *record.Event) receiver { return receiver{run.Partner, run.Node, run.Position} }
	fences := map[receiver]session.Epoch{}
	shared := map[int]session.Epoch{} // by partner, as if the gateway nodes were one
	for _, run := range runs {
		for ; len(begun) > 0 && begun[0].Since < run.At; begun = begun[1:] {
			fences[of(begun[0])] = max(fences[of(begun[0])], begun[0].Epoch)
			shared[begun[0].Partner] = max(shared[begun[0].Partner], begun[0].Epoch)
		}
		if run.Epoch >= fences[of(run)] && run.Epoch < shared[run.Partner] {
			c.Figures[overtakenAtAnother]++
		}
		c.hold(ReceiverFences, run.Epoch >= fences[of(run)], run, "a packet of epoch %d was taken after one of %d", run.Epoch, fences[of(run)])
	}
}

// sessions follows the phone from each attach to its end.
func (c *court) sessions(l *life) {
	var born, left *record.Event
	var attached, asked bool // asked: for the session to end
	served := func(at time.Duration) {
		if left != nil {
			s := span{left.At, at}
			outage := longest(s, c.unreachable(s, l, mending))
			c.most("longest unexcused outage, ms", outage.Milliseconds())
			c.hold(NotStranded, outage <= outageLimit, left, "no core served it for %v", at-left.At)
		}
		left = nil
	}
	held := map[session.ID]session.Address{}
	for _, e := range l.events {
		switch e.Kind {
		case record.Attach, record.Detach, record.Restart:
			asked = true
		case record.Attached:
			born, attached, asked, held[e.Session] = e, true, false, e.Address
		case record.Left:
			if !attached { // a phone that has detached goes on looking for a core, to end its session
				continue
			}
			if left != nil { // it has had no core since the first
				e = &record.Event{Phone: e.Phone, At: left.At, Next: max(left.Next, e.Next)}
			}
			left = e
		case record.Arrived:
			c.hold(SameSession, born != nil && e.Session == born.Session && e.Address == born.Address, e, "it arrived as session %d at %v", e.Session, e.Address)
			c.hold(SessionSurvives, left != nil && e.Epoch >= left.Next, e, "it arrived under epoch %d, below its ticket's", e.Epoch)
			if c.Figures["handovers and resumptions"]++; e.Resumed {
				c.Figures["of those, resumptions"]++
			}
			served(e.At)
		case record.Ended:
			c.hold(SessionSurvives, asked || born != nil && l.deleted(span{born.At - outageLimit, e.At}), e, "its session ended unasked: %v", e.Cause)
			attached = false
			served(e.At)
		case record.Bill:
			address, known := held[e.Session]
			c.hold(SameSession, !known || address == e.Address, e, "a bill gives session %d the address %v", e.Session, e.Address)
		case record.End:
			served(e.At)
		}
	}
}

func (c *court) packets(l *life) {
	for _, e := range l.of(record.Damaged, record.Doubled, record.Downlink, record.Uplink) {
		c.hold(RightPacket, e.Kind != record.Damaged, e, "a packet arrived, but %s", e.Text)
		c.hold(ArrivesOnce, e.Kind != record.Doubled, e, "a packet of its %s arrived again (voice: %v)", e.Text, e.Voice)
	}
}

// deleted reports whether the subscriber may have been deleted during s.
func (l *life) deleted(s span) bool {
	for _, e := range l.of(record.Change) {
		if e.Text == record.Delete && e.Since <= s.until && e.At >= s.from {
			return true
		}
	}
	return false
}

// addresses checks that no phone is given an address that another still believes it has.
func (c *court) addresses(events []*record.Event) {
	holder, used := map[session.Address]*record.Event{}, map[session.Address]bool{}
	for _, e := range events {
		switch last := holder[e.Address]; {
		case e.Kind == record.Attached:
			if last == nil {
				last = e
			}
			c.hold(OneHolder, last == e, e, "it was given %v, which phone %d still had", e.Address, last.Phone)
			if used[e.Address] {
				c.Figures["addresses given out again"]++
			}
			holder[e.Address], used[e.Address] = e, true
		case e.Kind == record.Ended && last != nil && last.Phone == e.Phone:
			delete(holder, e.Address)
		}
	}
}
