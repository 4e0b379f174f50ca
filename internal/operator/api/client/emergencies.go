package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"baton/internal/operator/api/model"
)

// Emergencies returns all the uses of the emergency service that a query asks for. By default they are of the last 24 hours.
func (c *Client) Emergencies(ctx context.Context, wanted url.Values) (model.Emergencies, error) {
	until, err := time.Parse(time.RFC3339, wanted.Get("until"))
	if err != nil {
		until = time.Now()
	}
	query := url.Values{"limit": {"5000"}, "since": {until.Add(-24 * time.Hour).Format(time.RFC3339Nano)}} // every page must have one start
	maps.Copy(query, wanted)
	all := model.Emergencies{Uses: []model.EmergencyUse{}}
	for {
		var page model.Emergencies
		err := c.do(ctx, request{http.MethodGet, "/v1/emergencies?" + query.Encode(), 0, nil, &page})
		all.Uses = append(all.Uses, page.Uses...)
		all.Unreachable = slices.Compact(slices.Sorted(slices.Values(append(page.Unreachable, all.Unreachable...))))
		if err != nil || page.Next.IsZero() {
			return all, err
		}
		query.Set("until", page.Next.Format(time.RFC3339Nano))
	}
}

// Destinations returns the lists that are in force.
func (c *Client) Destinations(ctx context.Context) (lists model.Destinations, err error) {
	err = c.do(ctx, request{http.MethodGet, "/v1/destinations", 0, nil, &lists})
	return lists, err
}
