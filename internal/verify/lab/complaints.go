package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/verify/lab/history"
)

// With Options.Complaints, the lab asks the federation whose calls have dropped, and holds the answer against what its phones and far ends heard.

const (
	// ComplaintsFile is where the comparison goes, in a run's output directory.
	ComplaintsFile = "complaints.json"
	// A silence within doubtful of the limit may be counted or not, since the lab and the federation time it at different places.
	doubtful = 40 * time.Millisecond
	// datedWithin is how far the federation's date for a silence may be from the lab's.
	datedWithin = 250 * time.Millisecond
)

// Complaints compares the drops that the federation has recorded with the silences that the lab has measured.
type Complaints struct {
	Found  []model.Drop `json:"found"`  // each at the time of a silence of its subscriber's call
	False  []model.Drop `json:"false"`  // at no such time
	Missed []Silence    `json:"missed"` // for which there is no drop
}

// Silence is one that the lab recorded.
type Silence struct {
	IMSIs  []string      `json:"imsis"` // of the call's phones
	At     time.Time     `json:"at"`
	Length time.Duration `json:"length_ns"`
}

func (s *Silence) matches(d model.Drop) bool {
	until := d.At.Add(time.Duration(d.LengthMs)*time.Millisecond + datedWithin)
	return d.At.Before(s.At.Add(s.Length)) && (s.At.Before(until) || d.Lasting)
}

func (r *run) compareDrops(ctx context.Context) error {
	if !r.Complaints {
		return nil
	}
	silences, err := r.silences()
	if err != nil {
		return err
	}
	drops, err := r.api.Drops(ctx, url.Values{"since": {r.began.Format(time.RFC3339Nano)}})
	if err != nil {
		return err
	}
	told, heard := map[string][]model.Drop{}, map[string][]Silence{}
	for _, d := range drops.Drops {
		told[d.IMSI] = append(told[d.IMSI], d)
	}
	var c Complaints
	for _, s := range silences {
		found := s.Length < session.DropsAfter+doubtful
		for _, imsi := range s.IMSIs {
			heard[imsi], found = append(heard[imsi], s), found || slices.ContainsFunc(told[imsi], s.matches)
		}
		if !found {
			c.Missed = append(c.Missed, s)
		}
	}
	for _, d := range drops.Drops {
		if slices.ContainsFunc(heard[d.IMSI], func(s Silence) bool { return s.matches(d) && s.At.Before(d.At.Add(datedWithin)) }) {
			c.Found = append(c.Found, d)
		} else {
			c.False = append(c.False, d)
		}
	}
	r.say("the subscribers' histories have %d drops that the lab heard too", len(c.Found))
	if len(c.Missed)+len(c.False) > 0 {
		r.fail(fmt.Errorf("the histories lack %d silences, and have %d false drops: see %s", len(c.Missed), len(c.False), ComplaintsFile))
	}
	text, err := json.MarshalIndent(c, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.Out, ComplaintsFile), text, 0o644)
}

// silences reads those that may have dropped a call. A call that a bar or an empty balance ended is silent from then on.
func (r *run) silences() (silences []Silence, err error) {
	wall, now, end := time.Now(), mono.Now(), mono.Time(r.start.Load()).Add(r.Plan.RunFor)
	for _, process := range r.crowds {
		c, err := history.OpenCrowd(history.CrowdDir(history.Dir(r.Out), process.index))
		if err != nil {
			return nil, err
		}
		add := func(phone int32, from, until mono.Time) {
			if until.Sub(from) < session.DropsAfter-doubtful {
				return
			}
			s := Silence{IMSIs: []string{c.Phones[phone].IMSI.String()}, At: wall.Add(from.Sub(now)).UTC(), Length: until.Sub(from)}
			if partner := c.Phones[phone].Partner; partner != history.Nobody {
				s.IMSIs = append(s.IMSIs, c.Phones[partner].IMSI.String())
			}
			silences = append(silences, s)
		}
		hungUp := map[int32]mono.Time{}
		err = c.ReadEvents(func(int32) bool { return true }, func(e *history.Event) {
			switch e.Kind {
			case history.Answer, history.Silent:
				add(e.Phone, e.Since, e.At)
			case history.Heard:
				at := e.At
				for _, gap := range e.Gaps {
					add(e.Phone, at, at.Add(gap))
					at = at.Add(gap)
				}
			case history.HangUp:
				hungUp[e.Phone] = e.At
			case history.Dial:
				if from, was := hungUp[e.Phone]; was {
					add(e.Phone, from, e.At)
				}
				delete(hungUp, e.Phone)
			}
		})
		if err != nil {
			return nil, err
		}
		for phone, from := range hungUp {
			add(phone, from, end)
		}
	}
	return silences, nil
}

// stay keeps the federation up for its console.
func (r *run) stay(ctx context.Context) {
	if r.Stay <= 0 {
		return
	}
	r.say("the federation stays up for %v; to read histories, run: baton console --admin --dir %s", r.Stay, r.federationDir())
	select {
	case <-ctx.Done():
	case <-time.After(r.Stay):
	}
}
