package judge

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const revocationLimit = 5 * time.Second

// versions checks each node's own transmissions, and the phone's owners one after another.
func (c *court) versions(l *life) {
	byNode := map[session.NodeID]*record.Event{}
	var top session.Version
	for _, e := range l.events {
		switch e.Kind {
		case record.Air:
			if last := byNode[e.Node]; last == nil || e.Version >= last.Version {
				byNode[e.Node] = e
			}
			last := byNode[e.Node]
			c.hold(VersionsRise, last == e || e.At-last.Since <= reordered, e, "node %v quoted version %d after %d", e.Node, e.Version, last.Version)
		case record.Attached, record.Arrived:
			c.hold(VersionsRise, e.Version >= top, e, "node %v began with version %d, after %d", e.Node, e.Version, top)
			top = max(top, e.Version)
		case record.Left, record.Saved:
			top = max(top, e.Version)
		}
	}
}

// reordered is how far one node's datagrams may pass each other.
const reordered = 20 * time.Millisecond

func forbids(change, run *record.Event) bool {
	return run.Voice && change.NoVoice || !run.Voice && change.NoData
}

func (c *court) revocations(l *life) {
	changes, runs := l.of(record.Change), l.of(record.Uplink, record.Downlink)
	for i, change := range changes {
		if !change.NoVoice && !change.NoData {
			continue
		}
		until := never
		if i+1 < len(changes) {
			until = changes[i+1].Since
		}
		last, obeyed := change.At, true
		for _, run := range runs {
			if !forbids(change, run) {
				continue
			}
			if run.At < until {
				last = max(last, run.At)
			} else if run.Since < until {
				last = max(last, run.Since)
			}
			obeyed = obeyed && (run.Kind == record.Uplink || run.Version != change.Version)
		}
		if !l.Standard {
			c.hold(ProfileObeyed, obeyed, change, "version %d (%s) carried what it forbids", change.Version, change.Text)
		}
		if until-change.At > revocationLimit {
			s := span{change.At, last}
			took := longest(s, c.unreachable(s, l, noteError))
			c.most("slowest unexcused revocation, ms", took.Milliseconds())
			c.hold(BitesInTime, took <= revocationLimit, change, "packets passed %v after %s", last-change.At, change.Text)
		}
	}
}

// lastWord checks that the home kept what it acknowledged, and that the phone ends with the service that it should have.
func (c *court) lastWord(l *life) {
	profile, view, place := &record.Event{}, &record.Event{}, &record.Event{}
	var wanted, up, down, noAddress, missedRollCall bool
	for _, e := range l.events {
		switch e.Kind {
		case record.Failed:
			c.hold(ChangesLast, false, e, "%s", e.Text)
		case record.Change:
			c.hold(ChangesLast, e.Version >= profile.Version || e.Text == record.Delete, e, "%s made version %d, after %d", e.Text, e.Version, profile.Version)
			profile = e
		case record.View:
			view = e
		case record.Attach, record.Detach:
			wanted = e.Kind == record.Attach
		case record.Attached, record.Arrived, record.Ended:
			place, noAddress = e, noAddress && l.Standard && e.At > c.rollCall // a UE is told to wait for up to 30 s
		case record.Moved:
			place = &record.Event{Phone: e.Phone, At: e.At, Address: place.Address, Node: e.Core.Shard(0).Node(0)}
		case record.Refused:
			noAddress = e.Cause == session.CausePoolExhausted
			missedRollCall = missedRollCall || noAddress && e.At > c.rollCall // its next try may come after the last packet
		case record.Uplink, record.Downlink:
			full := e.At > c.rollCall && !e.Voice && e.Bytes >= session.MTU
			up, down = up || full && e.Kind == record.Uplink, down || full && e.Kind == record.Downlink
		}
	}
	if profile.Text == record.Delete {
		c.hold(ChangesLast, view.Kind == "", profile, "it was deleted, and is back")
		return
	}
	// The home makes a version of its own when it writes off what a prepaid phone sent in vain.
	same := profile.Kind == "" || view.Version == profile.Version || (l.Bytes > 0 || profile.Text == record.SetBalance) && view.Version > profile.Version
	c.hold(ChangesLast, view.Kind != "" && view.Barred == profile.Barred && same, l.Event,
		"the home ends with version %d, barred %v; it acknowledged version %d (%s)", view.Version, view.Barred, profile.Version, profile.Text)
	if !wanted || profile.NoData || noAddress {
		return
	}
	if l.Bytes > 0 { // what is left must be too little for a full-size packet each way, or else they must have passed
		c.hold(CreditLasts, up && down || view.Balance-c.mostHeld(l, view.At) < 2*session.MTU, place, "it has %d bytes left, and a full-size packet passed: up %v, down %v", view.Balance, up, down)
		return
	}
	c.hold(AllAnswer, up && down || missedRollCall, place, "a full-size packet passed at the roll call: up %v, down %v", up, down)
	c.hold(HomeAgrees, view.Address == place.Address && (l.Standard || view.Epoch == place.Epoch) && view.Core == place.Node.Core(), place,
		"it has %v under epoch %d at core %d; the home says %v, %d, %d", place.Address, place.Epoch, place.Node.Core(), view.Address, view.Epoch, view.Core)
}
