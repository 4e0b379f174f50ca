package check

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/model/session"
	"baton/internal/verify/lab/explain"
	"baton/internal/verify/lab/history"
)

const (
	// FlightFile is, in a run's output directory, the list of every recorder's events.
	FlightFile = "flight.tsv"
	// mostSilences is how many are examined. Each host has an equal share, for its longest, so that hosts which have collapsed hide no other's.
	mostSilences = 100_000
	// leastKept is how many a host's summary may have in any case, since all its drops must be there for a run to be void.
	leastKept = 5000
	// shownEpisodes is how many the printed report lists.
	shownEpisodes = 8
)

// noteSilences adds the long silences of each direction of the phone's calls to the summary.
func (l *life) noteSilences(live periods) {
	for _, uplink := range []bool{false, true} {
		direction := life{events: slices.DeleteFunc(slices.Clone(l.events), func(e *history.Event) bool { return e.Uplink != uplink })}
		for _, p := range direction.silences(nil, live) {
			if !isLong(p) {
				continue
			}
			s := explain.Silence{IMSI: l.IMSI.String(), From: p.From, Until: p.Until, Dropped: p.length() > history.DropSilence, Listener: l.around(p)}
			if l.partner != nil {
				s.Speaker = l.partner.around(p)
			}
			if uplink {
				s.Speaker, s.Listener = s.Listener, s.Speaker
			}
			l.out.SilenceCount++
			l.out.Silences = append(l.out.Silences, s)
		}
	}
}

func isLong(silence period) bool { return silence.length() > explain.Over }

// around returns what the phone saw round a silence.
func (l *life) around(silence period) *explain.Phone {
	p := &explain.Phone{Standard: l.standard()}
	from := silence.From.Add(-explain.Over) // frames that it had sent by then were still arriving
	for _, t := range l.tenures {
		if t.From > silence.Until {
			break
		}
		if t.From <= from {
			p.Serving = nil
		}
		p.Address = t.began.Address
		if shard := t.began.Node.Shard(); !slices.Contains(p.Serving, shard) {
			p.Serving = append(p.Serving, shard)
		}
	}
	p.Anchor = l.world.anchorOf(p.Address, silence.From)
	for i := range l.transfers {
		t := &l.transfers[i]
		if until := min(t.Until, l.world.finish); t.From < silence.Until && until > from && until-t.From > p.Arrived-p.Left {
			p.Left, p.Arrived = t.From, until
		}
	}
	for e := range l.each(history.Refused) {
		p.Refused = p.Refused || e.Cause == session.CauseFull && e.At >= from && e.At <= silence.Until
	}
	return p
}

// mergeSilences is the part of merge for silences and recorders.
func (s *Summary) mergeSilences(o *Summary) {
	s.Flights = append(s.Flights, o.Flights...)
	s.SilenceCount += o.SilenceCount
	s.Silences = longest(append(s.Silences, o.Silences...), max(shareOfSilences(&s.Run), leastKept))
}

func shareOfSilences(run *history.Run) int { return mostSilences / max(run.Hosts, 1) }

// toExamine returns each host's share of silences.
func toExamine(hosts []*Summary) (silences []explain.Silence) {
	for _, host := range hosts {
		silences = append(silences, longest(host.Silences, shareOfSilences(&host.Run))...)
	}
	return silences
}

// longest returns at most n of the silences, which it may reorder.
func longest(silences []explain.Silence, n int) []explain.Silence {
	if len(silences) > n {
		slices.SortFunc(silences, func(a, b explain.Silence) int {
			return cmp.Or(cmp.Compare(b.Length(), a.Length()), cmp.Compare(a.IMSI, b.IMSI))
		})
	}
	return silences[:min(len(silences), n)]
}

// readFlights returns a host's recorders, on the scenario's clock.
func readFlights(dir string, run *history.Run) ([]history.Flight, error) {
	flights, err := history.ReadFlights(dir)
	for i := range flights {
		flights[i].AliveAt -= run.Start
		for j := range flights[i].Events {
			flights[i].Events[j].At -= run.Start
		}
	}
	return flights, err
}

// SaveFlights writes the FlightFile of all hosts.
func SaveFlights(out string, hosts []*Summary) error {
	var flights []history.Flight
	for _, host := range hosts {
		flights = append(flights, host.Flights...)
	}
	var text bytes.Buffer
	if err := explain.WriteEvents(&text, flights, hosts[0].Run.Cores); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, FlightFile), text.Bytes(), 0o644)
}
