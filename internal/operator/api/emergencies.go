package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"baton/internal/history/assignment"
	"baton/internal/history/timeline"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// mostEmergencies is the most that one page has.
const mostEmergencies = 5000

type emergenciesRequest struct {
	Period
	IMSI  string `query:"imsi" json:"imsi,omitempty" pattern:"^[0-9]{6,15}$" patternDescription:"an IMSI"`
	Limit int    `query:"limit" json:"-" default:"200" minimum:"1" maximum:"5000"`
}

func (s *server) emergencyRoutes() {
	route(s, locates, http.MethodGet, "/v1/emergencies", "list-emergencies", "List the uses of the emergency service; by default, of the last 24 hours", s.emergencies)
	route(s, looks, http.MethodGet, "/v1/destinations", "list-destinations", "List the emergency, free and voice destinations",
		func(context.Context, *nothing) (*reply[model.Destinations], error) {
			return &reply[model.Destinations]{model.DestinationsOf(&s.node.Topology().Destinations)}, nil
		})
}

// emergencies asks every home, since a record stays where it was made or restored.
func (s *server) emergencies(ctx context.Context, in *emergenciesRequest) (*reply[model.Emergencies], error) {
	audit(ctx, in)
	span, err := in.span(24 * time.Hour)
	if err != nil {
		return nil, err
	}
	q := admin.FindEmergencies{FromUnixMs: span.From, UntilUnixMs: span.Until, Limit: in.Limit}
	copy(q.IMSI[:], in.IMSI)
	records, silent := s.findEmergencies(ctx, q)
	records = assignment.Latest(records, in.Limit)
	list := model.Emergencies{Uses: []model.EmergencyUse{}, Unreachable: silent}
	if len(records) == 0 {
		return &reply[model.Emergencies]{list}, nil
	}
	oldest := records[len(records)-1].UnixMs
	if len(records) >= in.Limit && oldest != span.From {
		list.Next = timeline.Time(oldest)
	}
	if len(silent) == 0 { // the first record of a use may be at another home, and before this page
		q.FromUnixMs, q.UntilUnixMs, q.Limit = oldest-assignment.SameUseMs, oldest, mostEmergencies
		earlier, _ := s.findEmergencies(ctx, q) // without them a use may be listed twice, and none is left out
		records = append(records, earlier...)
	}
	list.Uses, list.Unreachable = s.usesOf(ctx, assignment.Latest(assignment.UsesFrom(records, oldest), len(records)), silent)
	return &reply[model.Emergencies]{list}, nil
}

// usesOf describes records. It adds to the silent homes those that may know of a later holder.
func (s *server) usesOf(ctx context.Context, records []assignment.Record, silent []string) ([]model.EmergencyUse, []string) {
	t, uses, mentions := s.node.Topology(), make([]model.EmergencyUse, len(records)), make([]mention, len(records))
	for i, r := range records {
		uses[i] = model.EmergencyUse{
			At: timeline.Time(r.UnixMs), IMSI: r.IMSI.String(), Session: fmt.Sprintf("%016x", uint64(r.Session)),
			Address: r.Address.String(), Core: coreName(t, r.Core), Cell: uint32(r.Cell),
		}
		if sos, ok := t.AddressAt(session.SOS, r.Address, time.UnixMilli(r.UnixMs)); ok {
			uses[i].SOSAddress = sos.String()
		}
		mentions[i] = mention{r, &uses[i].Holder}
	}
	return uses, s.markEarlierHolders(ctx, mentions, silent)
}

func (s *server) findEmergencies(ctx context.Context, q admin.FindEmergencies) (records []assignment.Record, silent []string) {
	return askHomes(ctx, s, func(ctx context.Context, home session.ShardID) ([]assignment.Record, error) {
		return recordsIn(admin.Do(ctx, s.node, home, q))
	})
}

func recordsIn(page admin.AssignmentPage, failure error) (records []assignment.Record, err error) {
	err = assignment.Each(page.Records, func(r *assignment.Record) { records = append(records, *r) })
	return records, cmp.Or(failure, err)
}
