package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// searchLimit is how long one search request looks before it returns what it has, and a cursor.
const searchLimit = 2 * time.Second

type searchRequest struct {
	Prefix string `query:"prefix" pattern:"^[0-9]{0,15}$" patternDescription:"up to 15 digits"`
	Whole  bool   `query:"whole" doc:"Only subscribers whose whole IMSI or MSISDN is the prefix"`
	Cursor string `query:"cursor" doc:"The last page's next"`
	Limit  int    `query:"limit" default:"50" minimum:"1" maximum:"1000"`
}

// searchWhole finds the subscribers that have some digits as their IMSI or their number.
func (s *server) searchWhole(ctx context.Context, digits string) (*reply[model.SubscriberList], error) {
	var imsis []session.IMSI
	if imsi, err := session.ParseIMSI(digits); err == nil {
		imsis = append(imsis, imsi)
	}
	list := model.SubscriberList{Subscribers: []model.SubscriberView{}}
	if number, err := session.ParseMSISDN(digits); err == nil && number.Key() != 0 {
		var holder *admin.SubscriberInfo
		holder, list.Unreachable = s.anyOf(ctx, admin.ScanSubscribers{Number: number})
		if holder != nil {
			imsis = append(imsis, holder.IMSI)
		}
	}
	for _, imsi := range slices.Compact(imsis) {
		view, err := s.getSubscriber(ctx, &SubscriberPath{imsi.String()})
		if refusal, is := errors.AsType[huma.StatusError](err); is && refusal.GetStatus() == http.StatusNotFound {
			continue
		}
		if err != nil {
			return nil, err
		}
		list.Subscribers = append(list.Subscribers, view.Body)
	}
	return &reply[model.SubscriberList]{list}, nil
}

func (s *server) search(ctx context.Context, in *searchRequest) (*reply[model.SubscriberList], error) {
	if in.Whole {
		return s.searchWhole(ctx, in.Prefix)
	}
	t := s.node.Topology()
	list := model.SubscriberList{Subscribers: []model.SubscriberView{}}
	var place, cursor uint32 // the shard's place in Homes, and the cursor within it
	rehomings := t.LayoutInForce().DoneRehomings
	if in.Cursor != "" {
		if _, since, _ := strings.Cut(in.Cursor, "."); cmp.Or(since, "0") != strconv.Itoa(rehomings) {
			return nil, huma.Error409Conflict("subscribers have changed homes since the first page; begin again with no cursor")
		}
		if _, err := fmt.Sscanf(in.Cursor, "%d-%d", &place, &cursor); err != nil {
			return nil, invalid(fmt.Errorf("cursor %.70q is not the `next` of a page", in.Cursor))
		}
	} else if len(in.Prefix) == len(session.IMSI{}) {
		// A whole IMSI needs no scan. If it is not found, it may yet be an MSISDN.
		if view, err := s.getSubscriber(ctx, &SubscriberPath{in.Prefix}); err == nil {
			list.Subscribers = append(list.Subscribers, view.Body)
			return &reply[model.SubscriberList]{list}, nil
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var headStarts map[session.ShardID]func() (admin.SubscriberPage, error)
	if in.Prefix != "" && int(place) < len(t.Homes) {
		headStarts = s.searchAhead(ctx, t.Homes[place+1:], in.Prefix)
	}
	for began := time.Now(); int(place) < len(t.Homes); {
		if len(list.Subscribers) >= in.Limit || time.Since(began) > searchLimit {
			list.Next = strings.TrimSuffix(fmt.Sprintf("%d-%d.%d", place, cursor, rehomings), ".0")
			break
		}
		shard := t.Homes[place]
		var page admin.SubscriberPage
		var err error
		if headStart := headStarts[shard]; headStart != nil {
			delete(headStarts, shard)
			page, err = headStart()
		} else {
			page, err = s.searchShard(ctx, shard, admin.ScanSubscribers{Cursor: cursor, Prefix: in.Prefix, Limit: in.Limit - len(list.Subscribers)})
		}
		switch {
		case errors.Is(err, admin.ErrUnavailable) && in.Prefix != "" && ctx.Err() == nil:
			list.Unreachable, page.End = append(list.Unreachable, t.ShardName(shard)), true
		case err != nil:
			return nil, s.shardError(shard, err)
		case page.Rehoming || page.Rehomings != rehomings:
			return nil, errRehoming
		}
		for i := range page.Subscribers {
			if maySee(t, tokenOf(ctx), page.Subscribers[i].IMSI.String()) { // it may have been found by its number
				list.Subscribers = append(list.Subscribers, subscriberView(t, &page.Subscribers[i], page.Subscribers[i].HomeAt(shard)))
			}
		}
		cursor = page.Next
		if page.End {
			place, cursor = place+1, 0
		}
	}
	return &reply[model.SubscriberList]{list}, nil
}

// searchAhead has some homes pass over the rows before their first match, all at once, since a search for one subscriber finds none at most homes.
// Each home's function waits for a page that has no subscriber, and says where to go on.
func (s *server) searchAhead(ctx context.Context, homes []session.ShardID, prefix string) map[session.ShardID]func() (admin.SubscriberPage, error) {
	headStarts, began := map[session.ShardID]func() (admin.SubscriberPage, error){}, time.Now()
	for _, home := range homes {
		skip := sync.OnceValues(func() (admin.SubscriberPage, error) {
			scan := admin.ScanSubscribers{Prefix: prefix, Limit: 1}
			for {
				page, err := s.searchShard(ctx, home, scan)
				if len(page.Subscribers) > 0 {
					page.Subscribers, page.Next, page.End = nil, scan.Cursor, false
					return page, nil
				}
				if err != nil || page.End || time.Since(began) > searchLimit {
					return page, err
				}
				scan.Cursor = page.Next
			}
		})
		headStarts[home] = skip
		go func() { _, _ = skip() }() // its next caller gets the outcome
	}
	return headStarts
}

// searchShard waits out an election, and no longer. A search then goes on without the shard, and
// names it. A listing, which has no prefix, is whole or fails: programs take it for everybody.
func (s *server) searchShard(ctx context.Context, shard session.ShardID, scan admin.ScanSubscribers) (admin.SubscriberPage, error) {
	limit := searchLimit
	if scan.Prefix == "" {
		limit = callLimit
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return admin.Do(ctx, s.node, shard, scan)
}

func (s *server) lookUp(ctx context.Context, in *SubscriberPath) (admin.SubscriberInfo, session.CoreID, error) {
	imsi, err := session.ParseIMSI(in.IMSI)
	if err != nil {
		return admin.SubscriberInfo{}, 0, invalid(err)
	}
	if !maySee(s.node.Topology(), tokenOf(ctx), in.IMSI) { // the guard saw only the request, which may have named a number
		return admin.SubscriberInfo{}, 0, failure(admin.NoSubscriber)
	}
	return s.find(ctx, imsi)
}

func (s *server) getSubscriber(ctx context.Context, in *SubscriberPath) (*reply[model.SubscriberView], error) {
	info, home, err := s.lookUp(ctx, in)
	if err != nil {
		return nil, err
	}
	return &reply[model.SubscriberView]{subscriberView(s.node.Topology(), &info, home)}, nil
}

type sessionRequest struct {
	SubscriberPath
	Cell bool `query:"cell" doc:"Show the phone's cell. That takes the role places, and is audited"`
}

func (s *server) getSession(ctx context.Context, in *sessionRequest) (*reply[*model.SessionView], error) {
	info, _, err := s.lookUp(ctx, &in.SubscriberPath)
	if err != nil {
		return nil, err
	}
	view := sessionView(s.node.Topology(), info.Session)
	if view == nil {
		return nil, huma.Error404NotFound("the subscriber has no session: its phone is not attached")
	}
	var holders []session.ShardID
	for _, shard := range []session.ShardID{info.Session.Owner, info.Session.Target} {
		if shard != 0 {
			holders = append(holders, shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusLimit)
	defer cancel()
	view.Holdings = make([]model.Holding, len(holders))
	var group sync.WaitGroup
	for i, shard := range holders {
		group.Go(func() { view.Holdings[i] = s.holding(ctx, shard, info.Session.ID, in.Cell) })
	}
	group.Wait()
	return &reply[*model.SessionView]{view}, nil
}

func (s *server) holding(ctx context.Context, shard session.ShardID, id session.ID, withCell bool) model.Holding {
	h, err := ask(ctx, s, shard, admin.Inspect{Session: id})
	view := model.Holding{Shard: s.node.Topology().ShardName(shard), State: h.State, Epoch: uint32(h.Epoch), Version: uint32(h.Version)}
	if withCell {
		view.Cell = new(uint32(h.Cell))
	}
	if h.LastRefusal != session.CauseNone {
		view.LastRefusal = h.LastRefusal.String()
	}
	if err != nil {
		view.Error = err.Error()
	}
	return view
}

func subscriberView(t *federation.Topology, info *admin.SubscriberInfo, home session.CoreID) model.SubscriberView {
	view := model.SubscriberView{
		IMSI: info.IMSI.String(), MSISDN: info.MSISDN.String(), Plan: info.Plan, Home: coreName(t, home), Anchor: coreName(t, info.Anchor),
		Barred: info.Profile.Barred, Prepaid: info.Profile.Prepaid,
		Version: uint32(info.Profile.Version), Epoch: uint32(info.Epoch), SQN: info.SQN, Session: sessionView(t, info.Session), Allowances: model.AllowancesOf(info),
	}
	if p := t.PartnerOf(view.IMSI); p != nil {
		view.Partner = p.Name
	}
	if view.Prepaid { // or else they are what is left of a balance that no longer counts
		view.BalanceBytes, view.HeldBytes = info.BalanceBytes, info.HeldBytes
	}
	if info.FixedAddress != 0 {
		view.FixedAddress = info.FixedAddress.String()
	}
	return view
}

func sessionView(t *federation.Topology, info admin.SessionInfo) *model.SessionView {
	if info.ID == 0 || info.OfLastHolder {
		return nil
	}
	view := &model.SessionView{
		ID: fmt.Sprintf("%016x", uint64(info.ID)), Address: info.Address.String(), Anchor: shardName(t, t.AnchorOf(info.Address)),
		Owner: shardName(t, info.Owner), Epoch: uint32(info.Epoch), Target: shardName(t, info.Target), TargetEpoch: uint32(info.TargetEpoch),
		Parked: info.Owner == 0, Recalled: info.Recalled, Recent: make([]model.Transfer, len(info.Recent)),
	}
	for i, r := range info.Recent {
		view.Recent[i] = model.Transfer{To: coreName(t, r.To), How: model.HowName(r.How), Epoch: uint32(r.Epoch), At: time.UnixMilli(r.UnixMs).UTC()}
	}
	return view
}

func coreName(t *federation.Topology, id session.CoreID) string {
	if c := t.Core(id); c != nil {
		return c.Name
	}
	return ""
}

func shardName(t *federation.Topology, id session.ShardID) string {
	if id == 0 {
		return ""
	}
	return t.ShardName(id)
}
