package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"baton/internal/model/level"
	"baton/internal/operator/api/model"
)

// lacksPeriods reports whether a query has at_until, while a node may be of a release that refuses it.
func (c *Client) lacksPeriods(query url.Values) bool {
	return query.Has("at_until") && !c.Topology().AtLevel(level.V5)
}

// assignmentsDuring does without at_until. The holders during a period are those at its start, and those that began in it.
func (c *Client) assignmentsDuring(ctx context.Context, address string, query url.Values) (model.Assignments, error) {
	start, badStart := time.Parse(time.RFC3339, query.Get("at"))
	end, badEnd := time.Parse(time.RFC3339, query.Get("at_until"))
	if err := cmp.Or(badStart, badEnd); err != nil {
		return model.Assignments{}, err
	}
	found, err := c.Assignments(ctx, address, nil)
	if err != nil {
		return found, err
	}
	atStart, err := c.Assignments(ctx, address, url.Values{"at": query["at"]})
	if refusal, answered := errors.AsType[*Error](err); err != nil && (!answered || refusal.Status != http.StatusNotFound) {
		return atStart, err
	}
	found.Assignments = slices.DeleteFunc(found.Assignments, func(a model.Assignment) bool {
		firstKnown := cmp.Or(a.From, a.Until)
		held := slices.ContainsFunc(atStart.Assignments, func(other model.Assignment) bool { return other.Session == a.Session })
		return !held && (firstKnown.Before(start) || !firstKnown.Before(end))
	})
	if len(found.Assignments) == 0 {
		return atStart, err
	}
	found.Unreachable = slices.Compact(slices.Sorted(slices.Values(slices.Concat(found.Unreachable, atStart.Unreachable))))
	return found, nil
}

// byHolder turns a query by address and period into one by IMSI. Like a node, it refuses to guess.
func (c *Client) byHolder(ctx context.Context, query url.Values) (url.Values, error) {
	found, err := c.assignmentsDuring(ctx, query.Get("address"), query)
	if err != nil {
		return nil, err
	}
	if len(found.Unreachable) > 0 {
		return nil, fmt.Errorf("%s did not answer, and may know of another holder of that address", strings.Join(found.Unreachable, ", "))
	}
	byIMSI := maps.Clone(query)
	for _, name := range []string{"address", "at", "at_until"} {
		byIMSI.Del(name)
	}
	for _, a := range found.Assignments {
		if later := byIMSI.Get("imsi"); later != "" && later != a.IMSI {
			return nil, fmt.Errorf("both %s and %s had that address then; give a more exact time, or ask by IMSI", a.IMSI, later)
		}
		byIMSI.Set("imsi", a.IMSI)
	}
	return byIMSI, nil
}
