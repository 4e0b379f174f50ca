package explain

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

const (
	// lead is how much earlier than the listener a hop may have met the trouble: the frames that had passed it still arrive.
	lead = 100 * time.Millisecond
	// lag is how much later than a silence its cause may seem to begin, since it takes that long to be noticed.
	lag = 100 * time.Millisecond
	// mostAlso is how many other events an Episode lists.
	mostAlso = 8
)

// Kinds of finding that no recorder writes.
const (
	moved    flight.Kind = "handover" // the phone was between cores
	refused  flight.Kind = "refused"  // it was told that there is no room
	linkHeld flight.Kind = "network"  // several links of one process held their datagrams at once
)

// depth lists the kinds of cause, each before those that it brings about.
var depth = []flight.Kind{
	refused, flight.Down, flight.Stall, flight.Lease, flight.Ready, flight.Level, flight.Gap, flight.Verdict, flight.Beacons, flight.Drops, moved,
}

// explain returns the Episode of one silence.
func (ev *evidence) explain(s *Silence) Episode {
	e := Episode{AtS: seconds(s.From), Direction: s.direction(), Count: 1, LongestMs: s.Length().Milliseconds(), IMSI: s.IMSI, Also: []string{}}
	if s.Dropped {
		e.Dropped = 1
	}
	p := ev.pathOf(s)
	suspects := ev.suspects(s, p)
	var struck legs
	for i := range suspects {
		if suspects[i].lastsFor(s) {
			struck |= suspects[i].struck()
		}
	}
	if len(suspects) == 0 || !suspects[0].stops() || suspects[0].struck() == spare && struck&bothLegs == 0 {
		e.Verdict, e.Where, e.Cause = Unexplained, ev.name(ev.phones[s.Crowd]), "nothing that stops packets is recorded on its way"
	} else {
		cause := &suspects[0]
		ev.blame(&e, cause)
		switch {
		case !cause.lastsFor(s):
			e.Verdict, e.Cause = Partly, e.Cause+"; that is under half of the silence"
		case struck&bothLegs != bothLegs:
			e.Verdict, e.Cause = Partly, e.Cause+"; nothing shows why the other leg did not carry the call"
		}
		suspects = suspects[1:]
	}
	for _, at := range p {
		if f := ev.flights[at.node]; f == nil || len(f.Events) == 0 {
			e.Also = append(e.Also, "there is no recording of "+ev.name(at.node))
		}
	}
	for _, other := range suspects[:min(len(suspects), mostAlso)] {
		e.Also = append(e.Also, fmt.Sprintf("%.3f s: %s", seconds(other.At), ev.describe(other.finding)))
	}
	return e
}

// suspects returns what is known of a path round a silence, the likeliest cause first.
func (ev *evidence) suspects(s *Silence, p path) (all []suspect) {
	for _, at := range p {
		for _, f := range ev.byRecorder.during(at.node, s.From.Add(-lead), s.Until) {
			one, onPath := p.place(at, f)
			// Calls leave a gateway node that is in trouble, so it accounts only for the silences that begin with that.
			left := len(ev.gateways[s.Crowd]) > 1 && (one.sender.hop == gatewayHop || one.receiver.hop == gatewayHop) && !one.beginsWith(s)
			if onPath && !left {
				all = append(all, one)
			}
		}
	}
	all = slices.Concat(all, seenBy(s.Speaker, p[0], s), seenBy(s.Listener, p[len(p)-1], s))
	ranks := make([]int64, len(all)) // a long silence has thousands of suspects, so only numbers are sorted
	for i := range all {
		ranks[i] = all[i].rank(s)<<32 | int64(i)
	}
	slices.Sort(ranks)
	sorted := make([]suspect, len(all))
	for i, rank := range ranks {
		sorted[i] = all[uint32(rank)]
	}
	return preferWhole(sorted, s)
}

// rank is lowest for the likeliest cause of a silence.
func (s *suspect) rank(silence *Silence) int64 {
	rank, struck := 0, s.struck()
	for _, likely := range [...]bool{s.stops(), struck != 0, s.lastsFor(silence), s.beginsWith(silence), struck != spare} {
		rank = rank<<1 | count(!likely)
	}
	rank = (rank<<8|(s.depth()+1))<<8 | s.sender.step
	return int64(rank<<1 | count(struck&leg0 == 0))
}

// preferWhole moves up a suspect that stops both legs, if those before it stop only one between them.
func preferWhole(sorted []suspect, s *Silence) []suspect {
	var others legs
	whole := -1
	for i := range sorted {
		switch one := &sorted[i]; {
		case !one.lastsFor(s):
		case one.struck()&bothLegs != bothLegs:
			others |= one.struck()
		case whole < 0:
			whole = i
		}
	}
	if whole <= 0 || others&bothLegs == bothLegs {
		return sorted
	}
	return slices.Concat(sorted[whole:whole+1], sorted[:whole], sorted[whole+1:])
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// seenBy returns what a phone itself can say of a silence.
func seenBy(phone *Phone, at stop, s *Silence) (seen []suspect) {
	if phone == nil {
		return nil
	}
	add := func(e flight.Event) {
		seen = append(seen, suspect{&finding{Event: e, by: at.node, from: e.At, until: e.At.Add(e.Lasted), harm: wholeCall}, at, at})
	}
	if phone.Arrived != phone.Left {
		add(flight.Event{Kind: moved, At: phone.Left, Lasted: phone.Arrived.Sub(phone.Left)})
	}
	if phone.Refused {
		add(flight.Event{Kind: refused, At: s.From, Lasted: s.Length()})
	}
	return seen
}

// depth is low for a cause, and high for what may be its symptom.
func (s *suspect) depth() int {
	if s.Kind == flight.Gap && s.Reason == "" { // a phone that is between cores sends nothing
		return len(depth)
	}
	return slices.Index(depth, s.Kind)
}

func (s *suspect) stops() bool { return s.harm >= ownLeg && s.struck() != 0 }

// lastsFor reports whether it covers half of the time in which frames were missed.
func (s *suspect) lastsFor(silence *Silence) bool {
	return s.overlap(silence.From.Add(-lead), silence.Until) >= (silence.Length()-history.FrameSpacing)/2
}

func (s *suspect) beginsWith(silence *Silence) bool {
	return s.from >= silence.From.Add(-lead) && s.from <= silence.From.Add(lag)
}

// blame names the cause in an Episode. Where several links of one process were held at once, it blames that process's network.
func (ev *evidence) blame(e *Episode, cause *suspect) {
	at, kind := cause.sender, cause.Kind
	e.Hop, e.Where, e.Cause = at.hop, ev.name(at.node), ev.describe(cause.finding)
	if cause.isLink() {
		most, fewest := ev.heldLinks(cause.sender.node, cause.finding), ev.heldLinks(cause.receiver.node, cause.finding)
		if most < fewest {
			at, most, fewest = cause.receiver, fewest, most
		}
		if most >= 2*max(fewest, 1) {
			kind, e.Hop, e.Where = linkHeld, at.hop, ev.name(at.node)
			e.Cause = fmt.Sprintf("%d links of %s held their datagrams at once; %s", most, ev.name(ev.process(at.node)), e.Cause)
		} else {
			e.Hop += " to " + cause.receiver.hop
			e.Where += " to " + ev.name(cause.receiver.node)
		}
	}
	e.Verdict, e.Kind = Explained, string(kind)
	if (kind == flight.Stall || kind == linkHeld) && ev.is(ev.process(at.node), history.PhonesPart) {
		e.Verdict = OwnHost
	}
}

func (ev *evidence) describe(f *finding) string {
	switch f.Kind {
	case moved:
		return fmt.Sprintf("the phone was between cores for %d ms", f.Lasted.Milliseconds())
	case refused:
		return "the phone was told that there is no room for its call"
	default:
		return ev.name(f.by) + ": " + f.Describe(ev.name)
	}
}
