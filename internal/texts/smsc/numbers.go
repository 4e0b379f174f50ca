package smsc

import (
	"fmt"
	"time"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// A number has one holder. An application claims its numbers as a subscriber does: see admin.Claim. One that it has from level 4
// or from a backup was never claimed. That yields to any subscriber, as a prefix does, until every home has denied having it.

// title is what is known of an application's right to one of its numbers.
type title uint8

const (
	unchecked title = iota
	sole            // no subscriber has the number, and none can be given it
	contested       // a subscriber had it at the last inquiry
)

// checkTitlesEvery is how often the homes are asked about the numbers whose title is not sole.
const checkTitlesEvery = 10 * time.Second

// isDoubted reports whether an application has a number that a subscriber may have too.
func (s *State) isDoubted(number text.Address) bool {
	t := &s.applications
	return t.numbers[string(number)] != 0 && t.titles[number] != sole && number.IsNumber() && s.atLevel(level.V5)
}

// grant carries out the request, unless a rival has outbid it.
func (s *State) grant(r *admin.GrantApplication) (*admin.Done, error) {
	t, numbers := &s.applications, r.ExactNumbers()
	for _, number := range numbers {
		if t.titles[number] != sole && !s.home.HoldsNumber(r.Ballot, number.MSISDN()) {
			return &admin.Done{}, nil
		}
	}
	if err := s.putApplication(&admin.PutApplication{Application: r.Application}); err != nil {
		return nil, err
	}
	for _, number := range numbers {
		t.titles[number] = sole
	}
	return &admin.Done{OK: true}, nil
}

// AddTakenNumbers adds those that applications have to a home's answer, where a subscriber wants them.
func (s *State) AddTakenNumbers(q *admin.CheckNumbers, taken admin.NumbersTaken) admin.NumbersTaken {
	for i, wish := range q.Numbers {
		if wish.IMSI != (session.IMSI{}) && s.applications.numbers[wish.MSISDN.International().String()] != 0 {
			taken.Places = append(taken.Places, i)
		}
	}
	return taken
}

func (l *Leader) checkTitles() {
	if l.now < l.checkTitlesAt {
		return
	}
	l.checkTitlesAt = l.now.Add(checkTitlesEvery)
	for _, a := range l.s.applications.list {
		for _, number := range l.s.doubted(&a.Application) {
			l.seek(number)
		}
	}
}

func (s *State) doubted(a *admin.Application) (numbers []text.Address) {
	for _, number := range a.Numbers {
		if s.isDoubted(text.Address(number)) {
			numbers = append(numbers, text.Address(number))
		}
	}
	return numbers
}

// noteHolder takes what an inquiry has found.
func (s *State) noteHolder(c *text.Route) {
	switch {
	case !s.isDoubted(c.To) || c.Home == 0:
	case c.ByPrefix:
		s.applications.titles[c.To] = sole
	default:
		s.applications.titles[c.To] = contested
	}
}

// warn names the first number that is contested.
func (t *applications) warn(st *admin.NodeStatus) {
	for _, a := range t.list {
		for _, number := range a.Numbers {
			if t.titles[text.Address(number)] == contested {
				advice := fmt.Sprintf("the application %s has the number %s, whose texts go to a subscriber that has it too: take it from one of them", a.Name, number)
				st.Warnings = append(st.Warnings, admin.Warning{Code: admin.NumberContested, Text: advice})
				return
			}
		}
	}
}
