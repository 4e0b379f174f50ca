package backup

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"maps"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
)

// From level 4, a backup has a file of each home's address assignments: a gob stream of pages, as package assignment codes them.

const (
	assignmentsExt = ".assignments"
	recordsAtOnce  = 8192
)

// assignments copies a home's register, and ends it with a record for each session that still has its address.
func (w *writer) assignments(ctx context.Context, home session.ShardID) error {
	t := w.client.Topology()
	return w.file(t.ShardName(home)+assignmentsExt, func(out io.Writer) error {
		pages, live := gob.NewEncoder(out), map[session.ID]assignment.Record{}
		err := w.client.ScanAssignments(ctx, home, func(page []byte) error {
			return cmp.Or(pages.Encode(page), assignment.Each(page, func(r *assignment.Record) {
				switch r.Kind {
				case assignment.Assigned, assignment.Held:
					live[r.Session] = *r
				case assignment.Released, assignment.BackedUp:
					delete(live, r.Session)
				}
			}))
		})
		for some := range slices.Chunk(slices.Collect(maps.Values(live)), recordsAtOnce) {
			var page []byte
			for _, r := range some {
				r.Kind, r.UnixMs = assignment.BackedUp, max(r.UnixMs, w.manifest.Began.UnixMilli())
				page = wire.Append(page, &r)
			}
			err = cmp.Or(err, pages.Encode(page))
		}
		return err
	})
}

// loadAssignments has each record name its core by the id that the new federation has for it.
func (b *Backup) loadAssignments(ctx context.Context, c *client.Client) error {
	t, renumbered := c.Topology(), map[session.CoreID]session.CoreID{}
	for _, was := range b.Topology.Cores {
		renumbered[was.ID] = session.CoreID(slices.IndexFunc(t.Cores, func(is federation.Core) bool { return is.Name == was.Name }) + 1)
	}
	return loadPages(ctx, b, t, assignmentsExt, func(ctx context.Context, home session.ShardID, saved []byte) error {
		var page []byte
		err := assignment.Each(saved, func(r *assignment.Record) {
			r.Core = renumbered[r.Core]
			page = wire.Append(page, r)
		})
		if err != nil {
			return err
		}
		return c.LoadAssignments(ctx, home, page)
	})
}
