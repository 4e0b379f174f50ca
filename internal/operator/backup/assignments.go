package backup

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/level"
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
	if !t.AtLevel(level.V4) {
		return nil
	}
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

// assignmentFiles returns the names of those that the backup has.
func (b *Backup) assignmentFiles() (names []string) {
	for _, home := range b.Topology.Homes {
		if name := b.Topology.ShardName(home) + assignmentsExt; b.SHA256[name+sealedExt] != "" {
			names = append(names, name)
		}
	}
	return names
}

// loadAssignments gives each file to some home. A reader asks them all.
func (b *Backup) loadAssignments(ctx context.Context, c *client.Client) error {
	names, homes := b.assignmentFiles(), c.Topology().Homes
	return eachHome(ctx, c.Topology(), func(ctx context.Context, home session.ShardID) (err error) {
		for i := slices.Index(homes, home); i < len(names) && err == nil; i += len(homes) {
			err = b.read(names[i], func(content io.Reader) error { return sendAssignments(ctx, c, home, gob.NewDecoder(content)) })
		}
		return err
	})
}

func sendAssignments(ctx context.Context, c *client.Client, home session.ShardID, pages *gob.Decoder) error {
	for {
		var page []byte
		err := pages.Decode(&page)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := c.LoadAssignments(ctx, home, page); err != nil {
			return err
		}
	}
}
