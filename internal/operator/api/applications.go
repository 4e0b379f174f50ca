package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

type applicationRequest struct {
	ApplicationPath
	Body model.ApplicationTerms
}

func (s *server) applications(ctx context.Context, _ *nothing) (*reply[model.Applications], error) {
	all, err := askOfTexts(ctx, s, admin.ListApplications{})
	list := model.Applications{Applications: []model.Application{}}
	for _, a := range all.List {
		list.Applications = append(list.Applications, model.Application{Name: a.Name, ApplicationTerms: model.ApplicationTerms{Numbers: a.Numbers}, Waiting: a.Waiting})
	}
	return &reply[model.Applications]{list}, err
}

func (s *server) putApplication(ctx context.Context, in *applicationRequest) (*nothing, error) {
	audit(ctx, in.Body)
	put := admin.Application{Name: in.Application}
	for _, given := range in.Body.Numbers {
		number, err := text.ParseSender(given)
		if prefix, isPrefix := strings.CutSuffix(given, "*"); given == "*" {
			number, err = "*", nil
		} else if isPrefix {
			number, err = text.ParseNumber(prefix)
			number += "*"
		}
		if err != nil {
			return nil, invalid(err)
		}
		put.Numbers = append(put.Numbers, string(number))
	}
	had, err := s.application(ctx, in.Application)
	if err != nil {
		return nil, err
	}
	if had.Name == "" {
		if err := s.checkNoTokenSpeaksFor(in.Application); err != nil {
			return nil, err
		}
	}
	return nil, s.grant(ctx, put, needingCheck(&had, put.ExactNumbers()))
}

// application describes one. The answer has no name if there is none.
func (s *server) application(ctx context.Context, name string) (admin.ApplicationInfo, error) {
	all, err := askOfTexts(ctx, s, admin.ListApplications{Only: name})
	for _, a := range all.List {
		if a.Name == name {
			return a, nil
		}
	}
	return admin.ApplicationInfo{}, err
}

// checkNoTokenSpeaksFor precedes the creation of an application. A token goes by the name alone, so each must be younger than the application that it serves.
func (s *server) checkNoTokenSpeaksFor(application string) error {
	var names []string
	for _, token := range s.guard.tokens.inForce.Load().Tokens {
		if token.SpeaksFor(application) {
			names = append(names, token.Name)
		}
	}
	if len(names) > 0 {
		return huma.Error409Conflict(fmt.Sprintf("the tokens %q may be those of an earlier application of this name; end them with `baton token revoke`, and make new ones afterwards", names))
	}
	return nil
}

// needingCheck returns those of the numbers that are not known to be the application's alone.
func needingCheck(a *admin.ApplicationInfo, numbers []text.Address) []text.Address {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(numbers))), func(number text.Address) bool {
		return !number.IsNumber() || slices.Contains(a.Numbers, string(number)) && !slices.Contains(a.Doubted, number)
	})
}

// roundFor returns a round with a row for each number, and no IMSIs.
func (s *server) roundFor(ctx context.Context, numbers []text.Address) *round {
	r := &round{batch: s.newBatch(ctx, len(numbers), func(int) session.IMSI { return session.IMSI{} }), subscribers: make(model.Subscribers, len(numbers))}
	for i, number := range numbers {
		r.subscribers[i].MSISDN = number.MSISDN()
	}
	return r
}

// refuseSubscribersNumbers fails if a subscriber of any home has one of the numbers.
func (s *server) refuseSubscribersNumbers(ctx context.Context, numbers []text.Address) error {
	r := s.roundFor(ctx, numbers)
	for again := len(numbers) > 0; again; again = len(r.referrals.deferred) > 0 {
		if err := r.nextRound(); err != nil {
			return err
		}
		err := r.findTakenNumbers(ctx, r.all())
		for i, number := range numbers {
			if r.taken[i] {
				return huma.Error409Conflict(fmt.Sprintf("a subscriber has %s, so no application may have that number or send from it", number))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// grant gives an application its numbers, of which some are wanted anew, by the steps that give a subscriber its own.
func (s *server) grant(ctx context.Context, a admin.Application, wanted []text.Address) error {
	for try := uint32(0); ; try++ {
		began := time.Now()
		ballot, err := s.claimNumbers(ctx, wanted)
		if err == nil {
			err = s.refuseSubscribersNumbers(ctx, wanted)
		}
		if err != nil {
			return err
		}
		request := admin.GrantApplication{Application: a, Round: try, Ballot: ballot}
		if done, err := askOfTexts(ctx, s, request); err != nil || done.OK {
			return err
		}
		wanted = a.ExactNumbers()                 // it may have lost one meanwhile
		time.Sleep(rand.N(time.Since(began) + 1)) // or two rivals might outbid each other in step
	}
}

// claimNumbers claims them at every home, under a ballot above any that those have seen.
func (s *server) claimNumbers(ctx context.Context, numbers []text.Address) (admin.Ballot, error) {
	r, wanted, homes := s.roundFor(ctx, numbers), claims{}, places{}
	for _, home := range s.node.Topology().Homes {
		for i, number := range numbers {
			wanted.add(home, admin.ClaimedNumber(number.MSISDN()))
			homes.add(home, i)
		}
	}
	err := homes.each(func(home session.ShardID, _ []int) error {
		got, err := ask(ctx, s, home, admin.Survey{})
		r.mu.Lock()
		defer r.mu.Unlock()
		r.round = max(r.round, got.Round)
		return err
	})
	if err != nil {
		return admin.Ballot{}, err
	}
	ballot := admin.Ballot{Round: r.round + 1, Draw: rand.Uint64()}
	return ballot, r.claim(ctx, ballot, wanted)
}

// checkSenders keeps an application from sending as a subscriber whose number its pattern covers. The home checks the rest.
func (s *server) checkSenders(ctx context.Context, r *admin.SendTexts) error {
	a, err := s.application(ctx, r.Application)
	if err != nil || a.Name == "" {
		return cmp.Or[error](err, huma.Error404NotFound(admin.ErrNoApplication.Error()))
	}
	senders, usual := make([]text.Address, len(r.Parts)), a.DefaultSender()
	for i := range r.Parts {
		senders[i] = cmp.Or(r.Parts[i].From, usual)
	}
	numbers := needingCheck(&a, senders)
	err = s.refuseSubscribersNumbers(ctx, numbers)
	if refusal, _ := errors.AsType[huma.StatusError](err); refusal == nil || refusal.GetStatus() != http.StatusServiceUnavailable {
		return err
	}
	unchecked := make([]error, len(numbers))
	for i, number := range numbers {
		unchecked[i] = &huma.ErrorDetail{Location: model.UncheckedSender, Message: string(number)}
	}
	return huma.Error503ServiceUnavailable(err.Error(), unchecked...)
}
