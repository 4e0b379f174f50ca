package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// SubscriberPath is the part of a request that names a subscriber.
type SubscriberPath struct {
	IMSI string `path:"imsi" doc:"6 to 15 digits"`
}

type subscriberBody[T any] struct {
	SubscriberPath
	Body T
}

type planChoice struct {
	Plan string `json:"plan"`
}

type balance struct {
	Bytes uint64 `json:"bytes"`
}

type topUp struct {
	Bytes     uint64    `json:"bytes" minimum:"1"`
	Key       string    `json:"key" doc:"Names this top-up, as a payment's reference does. A repeat with the same key adds nothing"`
	PaidAt    time.Time `json:"paid_at,omitzero" required:"false" doc:"When the payment was made. Needed only after restoring a backup of format 1"`
	IfVersion uint32    `json:"if_version,omitempty" minimum:"1" doc:"Answer 412, unless this top-up has been made or the profile has this version"`
}

type bundlePurchase struct {
	Bytes   uint64    `json:"bytes" minimum:"1"`
	Key     string    `json:"key" doc:"Names this purchase, as a top-up's does"`
	Expires time.Time `json:"expires"`
}

type unbar struct {
	SubscriberPath
	IfVersion uint32 `query:"if_version" minimum:"1" doc:"Answer 412, unless there is no bar or the profile has this version"`
}

type addressChoice struct {
	Address string `json:"address,omitempty" doc:"Default: any free one"`
}

func (s *server) subscriberRoutes() {
	const one = "/v1/subscribers/{imsi}"
	route(s, looks.orPartner(), http.MethodGet, "/v1/subscribers", "search-subscribers", "List subscribers by a prefix of the IMSI or MSISDN", s.search)
	route(s, looks.orPartner(), http.MethodGet, one, "get-subscriber", "Show a subscriber", s.getSubscriber)
	route(s, rule{role: access.Reader, locatesWith: "cell"}, http.MethodGet, one+"/session", "get-session", "Show who serves a subscriber, and what is staged", s.getSession)
	route(s, changes, http.MethodPut, one, "put-subscriber", "Create or update a subscriber", s.putSubscriber)

	s.actionRoute(http.MethodDelete, one, admin.Delete, "End the session and erase the subscriber")
	s.actionRoute(http.MethodPost, one+"/bar", admin.Bar, "Stop all service, and keep the session")
	route(s, changes, http.MethodPost, one+"/unbar", actionID(admin.Unbar), "Lift a bar", func(ctx context.Context, in *unbar) (*reply[model.Result], error) {
		return s.changeOne(ctx, in.IMSI, admin.Unbar, model.Edit{IfVersion: in.IfVersion})
	})
	s.actionRoute(http.MethodDelete, one+"/balance", admin.SetPostpaid, "Make the subscriber postpaid")
	s.actionRoute(http.MethodDelete, one+"/address", admin.UnfixAddress, "Give up the fixed address")
	editRoute(s, http.MethodPut, one+"/plan", admin.SetPlan, "Change the subscriber's plan",
		func(b planChoice) model.Edit { return model.Edit{Plan: b.Plan} })
	editRoute(s, http.MethodPut, one+"/balance", admin.SetBalance, "Set the balance, and make the subscriber prepaid",
		func(b balance) model.Edit { return model.Edit{Bytes: &b.Bytes} })
	editRoute(s, http.MethodPost, one+"/top-ups", admin.TopUp, "Add to the balance, once for each key",
		func(b topUp) model.Edit {
			return model.Edit{Bytes: &b.Bytes, Key: b.Key, PaidAt: b.PaidAt, IfVersion: b.IfVersion}
		})
	editRoute(s, http.MethodPost, one+"/bundles", admin.AddBundle, "Add bytes that expire, once for each key",
		func(b bundlePurchase) model.Edit { return model.Edit{Bytes: &b.Bytes, Key: b.Key, Expires: b.Expires} })
	editRoute(s, http.MethodPut, one+"/address", admin.FixAddress, "Fix the subscriber's address from its next attach",
		func(b addressChoice) model.Edit { return model.Edit{Address: b.Address} })
}

// actionRoute adds a route for a change that has no body.
func (s *server) actionRoute(method, path string, action admin.Action, summary string) {
	r := changes
	r.partners = action == admin.Bar // a bar does not say whose it is, so only the operator lifts one
	route(s, r, method, path, actionID(action), summary, func(ctx context.Context, in *SubscriberPath) (*reply[model.Result], error) {
		return s.changeOne(ctx, in.IMSI, action, model.Edit{})
	})
}

// editRoute adds a route for a change whose body is a T.
func editRoute[T any](s *server, method, path string, action admin.Action, summary string, edit func(T) model.Edit) {
	route(s, changes, method, path, actionID(action), summary, func(ctx context.Context, in *subscriberBody[T]) (*reply[model.Result], error) {
		return s.changeOne(ctx, in.IMSI, action, edit(in.Body))
	})
}

func actionID(a admin.Action) string {
	return "subscriber-" + strings.ReplaceAll(model.ActionName(a), "_", "-")
}

func (s *server) changeOne(ctx context.Context, imsi string, action admin.Action, edit model.Edit) (*reply[model.Result], error) {
	edit.IMSI, edit.Action = imsi, model.ActionName(action)
	change, err := edit.Parse(s.node.Topology())
	if err != nil {
		return nil, invalid(err)
	}
	results, err := s.auditedChange(ctx, []model.Change{change})
	if err == nil && results[0].Outcome == admin.AddressForeign {
		return nil, s.foreignAddress(ctx, change)
	}
	return oneResult(results, err)
}

func (s *server) foreignAddress(ctx context.Context, change model.Change) error {
	_, home, err := s.find(ctx, change.IMSI)
	if err != nil {
		return err
	}
	return invalid(model.ForeignAddress(s.node.Topology(), home, change.IMSI))
}

func (s *server) putSubscriber(ctx context.Context, in *subscriberBody[model.SIM]) (*reply[model.Result], error) {
	subscriber, err := model.NamedSIM{IMSI: in.IMSI, SIM: in.Body}.Parse(s.node.Topology())
	if err != nil {
		return nil, invalid(err)
	}
	return oneResult(s.auditedPut(ctx, []model.Subscriber{subscriber}))
}

func oneResult(results []admin.Result, err error) (*reply[model.Result], error) {
	if err != nil {
		return nil, err
	}
	return &reply[model.Result]{model.ResultOf(results[0])}, failure(results[0].Outcome)
}

// failure turns the outcome of a request about one subscriber into its answer.
func failure(o admin.Outcome) error {
	err := model.Failure(o)
	if err == nil {
		return nil
	}
	statuses := map[admin.Outcome]int{
		admin.NoSubscriber: http.StatusNotFound,
		admin.OtherVersion: http.StatusPreconditionFailed,
		admin.KeyNeeded:    http.StatusPreconditionRequired,
		admin.NoPlan:       http.StatusUnprocessableEntity,
		admin.Invalid:      http.StatusUnprocessableEntity,
	}
	return huma.NewError(cmp.Or(statuses[o], http.StatusConflict), err.Error())
}
