package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// longestDrops bounds the span of a list of drops, each page of which reads all that the span has.
const longestDrops = 24 * time.Hour

// Period is the part of a request that names a span of time.
type Period struct {
	Since time.Time `query:"since" json:"since,omitzero"`
	Until time.Time `query:"until" json:"until,omitzero" doc:"Not included. Default: now"`
}

// span reaches back by usual, unless it is told how far.
func (p Period) span(usual time.Duration) (event.Span, error) {
	until := time.Now().Add(time.Second)
	if !p.Until.IsZero() && p.Until.Before(until) {
		until = p.Until
	}
	since := cmp.Or(p.Since, until.Add(-usual))
	if !since.Before(until) {
		return event.Span{}, invalid(errors.New("since must be in the past, and before until"))
	}
	return event.Span{From: max(since.UnixMilli(), 0), Until: until.UnixMilli()}, nil
}

type historyRequest struct {
	IMSI    string    `query:"imsi" json:"imsi"`
	Number  string    `query:"number" json:"number,omitempty" doc:"The MSISDN that the subscriber has now"`
	Address string    `query:"address" json:"address,omitempty"`
	At      time.Time `query:"at" json:"at,omitzero" doc:"When the subscriber had the address. Default: last"`
	AtUntil time.Time `query:"at_until" json:"at_until,omitzero" doc:"Makes at the start of a period that ends before this time"`
	Period
	Limit int `query:"limit" json:"-" default:"200" minimum:"1" maximum:"5000"`
}

type dropsRequest struct {
	Period
	Cursor string `query:"cursor" json:"cursor,omitempty" pattern:"^[0-9]{6,15}$" patternDescription:"the last page's next"`
	Limit  int    `query:"limit" json:"-" default:"200" minimum:"1" maximum:"1000" doc:"Of subscribers"`
}

func (s *server) historyRoutes() {
	route(s, locates, http.MethodGet, "/v1/history", "get-history", "Show a subscriber's last week, by its IMSI, its number or an address", s.history)
	route(s, locates, http.MethodGet, "/v1/drops", "list-drops", "List dropped calls and their subscribers; by default, of the last 15 minutes", s.drops)
	route(s, monitors, http.MethodGet, "/v1/nodes/{node}/backfill", "get-backfill", "Show whether a node is still copying histories from its peers", s.backfill)
	s.addressRoutes()
	s.emergencyRoutes()
}

type backfillRequest struct {
	Node string `path:"node"`
}

// backfill asks over the mesh, since a node need have no API.
func (s *server) backfill(ctx context.Context, in *backfillRequest) (*reply[event.Backfill], error) {
	t := s.node.Topology()
	id, err := t.NodeNamed(in.Node)
	if err != nil {
		return nil, huma.Error404NotFound("no node has that name")
	}
	if !slices.Contains(t.GroundShards, id.Shard()) {
		return &reply[event.Backfill]{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	answer, err := s.callNode(ctx, id, event.AskBackfill{})
	if err != nil {
		return nil, huma.Error409Conflict(in.Node + " does not answer")
	}
	backfill, _ := answer.(event.Backfill) // a node may keep no histories
	return &reply[event.Backfill]{backfill}, nil
}

func (s *server) history(ctx context.Context, in *historyRequest) (*reply[model.History], error) {
	audit(ctx, in)
	t := s.node.Topology()
	span, err := in.span(event.Kept)
	if err != nil {
		return nil, err
	}
	imsi, earlierHolder, err := s.whose(ctx, in)
	if err != nil {
		return nil, err
	}
	in.IMSI = imsi.String()
	history := model.History{IMSI: in.IMSI}
	limited, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	info, home, err := s.find(limited, imsi)
	servedBy := coreAt(info.Session.Recent, span.Until)
	pages := s.askReplicas(ctx, t, event.Query{Span: span.Widened(timeline.MarginMs), IMSI: imsi, ServedBy: servedBy, Limit: in.Limit})
	homes, floor := map[session.ShardID]bool{}, span.From
	pages.each(t, func(shard session.ShardID, page *event.Page) {
		if slices.ContainsFunc(page.Events, func(e event.Event) bool { return e.IMSI == imsi }) {
			homes[shard] = true
		}
		if page.More {
			floor = max(floor, page.Floor+timeline.MarginMs)
		}
	})
	switch {
	case err == nil:
		if !earlierHolder {
			history.MSISDN = info.MSISDN.String()
		}
		for _, shard := range t.HomesSoFar(home, imsi) { // one that has lost its events returns none
			homes[shard] = true
		}
	case len(homes) == 0: // one that has been deleted, or whose home has no leader, may still have a history
		return nil, err
	}

	var status huma.StatusError
	unconfirmed := errors.As(err, &status) && status.GetStatus() != http.StatusNotFound
	pages.doubt(t, func(session.ShardID) bool { return unconfirmed })
	pages.each(t, func(shard session.ShardID, page *event.Page) {
		if !homes[shard] { // that it did not hear a core says nothing of this subscriber
			page.Events = nil
		}
	})
	events := pages.merged(t)
	created := max(timeline.LastCreation(events), info.Holder.CreatedUnixMs)
	if !in.Until.IsZero() && info.Holder.CreatedUnixMs == 0 {
		since := event.Span{From: span.Until, Until: time.Now().UnixMilli()}.Widened(timeline.MarginMs)
		later := s.askReplicas(ctx, t, event.Query{Span: since, IMSI: imsi, OnlyCreations: true, Limit: math.MaxInt})
		created = max(created, timeline.LastCreation(later.merged(t)))
	}
	events = s.withoutLateUses(ctx, events, created)
	lines, earlier := timeline.ByHolder(timeline.Lines(t, events, event.Span{From: floor, Until: span.Until}, servedBy), created)
	switch {
	case earlierHolder: // the address was not the present holder's
		lines = append([]model.Event{}, earlier...)
	case in.Number == "":
		lines = append(lines, earlier...)
	case len(earlier) > 0 || len(lines) == 0 || lines[len(lines)-1].At.UnixMilli() >= created: // a number names only its present holder
		span.From = min(max(span.From, created), span.Until)
	}
	if len(lines) > in.Limit {
		floor = lines[in.Limit-1].At.UnixMilli()
		lines = slices.DeleteFunc(lines, func(l model.Event) bool { return l.At.UnixMilli() < floor })
	}
	if floor > span.From {
		history.Next, span.From = timeline.Time(floor), floor
	}
	anyHome := err != nil // may be its present one, or have been its last
	history.Events, history.Coverage = lines, pages.coverage(t, span, func(shard session.ShardID) bool { return anyHome || homes[shard] })
	return &reply[model.History]{history}, nil
}

// coreAt returns the core that a session had at a time, or zero if its recent transfers do not say.
func coreAt(recent []admin.Transfer, unixMs int64) (core session.CoreID) {
	for _, transfer := range recent {
		if transfer.UnixMs < unixMs {
			core = transfer.To
		}
	}
	return core
}

// whose finds the subscriber that a request names. An address may name an earlier holder of the IMSI.
func (s *server) whose(ctx context.Context, in *historyRequest) (imsi session.IMSI, earlierHolder bool, err error) {
	given := slices.DeleteFunc([]string{in.IMSI, in.Number, in.Address}, func(value string) bool { return value == "" })
	switch {
	case len(given) != 1:
		return imsi, false, invalid(errors.New("give one of imsi, number and address"))
	case in.Address != "":
		return s.holderOfAddress(ctx, &addressRequest{in.Address, in.At, in.AtUntil})
	case !in.At.IsZero() || !in.AtUntil.IsZero():
		return imsi, false, invalid(errors.New("at goes only with address; for a part of a history, give since and until"))
	case in.Number != "":
		imsi, err = s.holderOfNumber(ctx, in.Number)
		return imsi, false, err
	}
	imsi, err = session.ParseIMSI(in.IMSI)
	if err != nil {
		return imsi, false, invalid(err)
	}
	return imsi, false, nil
}

func (s *server) holderOfNumber(ctx context.Context, written string) (imsi session.IMSI, err error) {
	number, err := session.ParseMSISDN(strings.TrimLeft(written, "+ ")) // a + that was not escaped arrives as a space
	if err != nil || number.Key() == 0 {
		return imsi, invalid(cmp.Or(err, errors.New("the number has no digits")))
	}
	holder, silent := s.anyOf(ctx, admin.ScanSubscribers{Number: number})
	if holder == nil {
		return imsi, notFoundUnless(silent, "no subscriber has that number")
	}
	return holder.IMSI, nil
}

// anyOf has all homes scan at once, until one has found somebody. Otherwise it names those that did not answer.
func (s *server) anyOf(ctx context.Context, wanted admin.ScanSubscribers) (*admin.SubscriberInfo, []string) {
	wanted.Limit = 1
	ctx, found := context.WithCancel(ctx)
	defer found()
	holders, silent := askHomes(ctx, s, func(ctx context.Context, home session.ShardID) ([]admin.SubscriberInfo, error) {
		scan := wanted
		for {
			page, err := admin.Do(ctx, s.node, home, scan)
			if len(page.Subscribers) > 0 {
				found()
			}
			if page.Rehoming && page.End && len(page.Subscribers) == 0 { // the one that is sought may be between homes
				return nil, admin.ErrUnavailable
			}
			if err != nil || page.End || len(page.Subscribers) > 0 {
				return page.Subscribers, err
			}
			scan.Cursor = page.Next
		}
	})
	if len(holders) == 0 {
		return nil, silent
	}
	return &holders[0], nil
}

// notFoundUnless answers 404, but 503 if a silent home may have what was sought.
func notFoundUnless(silent []string, text string) error {
	return cmp.Or[error](unanswered(silent), huma.Error404NotFound(text))
}

func unanswered(silent []string) error {
	if len(silent) > 0 {
		return huma.Error503ServiceUnavailable(strings.Join(silent, ", ") + ": " + admin.ErrUnavailable.Error())
	}
	return nil
}

func (s *server) drops(ctx context.Context, in *dropsRequest) (*reply[model.Drops], error) {
	audit(ctx, in)
	t := s.node.Topology()
	span, err := in.span(15 * time.Minute)
	if err != nil {
		return nil, err
	}
	if span.Until-span.From > (longestDrops + time.Minute).Milliseconds() {
		return nil, invalid(errors.New("ask for 24 hours at most"))
	}
	q := event.Query{Span: span.Widened(timeline.MarginMs), Limit: in.Limit}
	copy(q.After[:], in.Cursor)
	_, silent := askHomes(ctx, s, func(ctx context.Context, home session.ShardID) ([]struct{}, error) {
		_, err := admin.Do(ctx, s.node, home, admin.GetSubscribers{})
		return nil, err
	})
	pages := s.askReplicas(ctx, t, q)
	pages.doubt(t, func(shard session.ShardID) bool { return slices.Contains(silent, t.ShardName(shard)) })
	list := model.Drops{Drops: []model.Drop{}, Coverage: pages.coverage(t, span, func(session.ShardID) bool { return true })}
	pages.each(t, func(_ session.ShardID, page *event.Page) {
		if last := page.Last.String(); page.More && (list.Next == "" || last < list.Next) {
			list.Next = last
		}
	})
	var last session.IMSI
	subscribers := 0
	for _, d := range timeline.Drops(pages.merged(t)) {
		if d.Cause == timeline.Muted || !span.Has(d.UnixMs) || list.Next != "" && d.IMSI.String() > list.Next {
			continue
		}
		if d.IMSI != last {
			subscribers++
		}
		if subscribers > in.Limit {
			list.Next = last.String()
			break
		}
		last, list.Drops = d.IMSI, append(list.Drops, model.Drop{IMSI: d.IMSI.String(), Event: d.Line(t)})
	}
	return &reply[model.Drops]{list}, nil
}
