package backup

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Some of a home's state belongs to no subscriber, and its readers ask every home. Each kind has a file for each home, which is a gob stream of pages.

// pagedFiles returns the names of those of some kinds that the backup has.
func (b *Backup) pagedFiles(exts ...string) (names []string) {
	for _, home := range b.Topology.Homes {
		for _, ext := range exts {
			if name := b.Topology.ShardName(home) + ext; b.SHA256[name+sealedExt] != "" {
				names = append(names, name)
			}
		}
	}
	return names
}

// loadPages gives each file of a kind to some home of a new federation that has slots.
// A home passes such state on when it gives away its last slot, so one that has none would take it along when it is removed.
func loadPages[Page any](ctx context.Context, b *Backup, into *federation.Topology, ext string, load func(context.Context, session.ShardID, Page) error) error {
	names, homes := b.pagedFiles(ext), slices.DeleteFunc(slices.Clone(into.Homes), into.Issuers().Emptied)
	return eachHome(ctx, into, func(ctx context.Context, home session.ShardID) (err error) {
		for i := slices.Index(homes, home); i >= 0 && i < len(names) && err == nil; i += len(homes) {
			err = b.read(names[i], func(content io.Reader) error {
				return eachPage(gob.NewDecoder(content), func(page Page) error { return load(ctx, home, page) })
			})
		}
		return err
	})
}

func eachPage[Page any](pages *gob.Decoder, take func(Page) error) error {
	for {
		var page Page
		err := pages.Decode(&page)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := take(page); err != nil {
			return err
		}
	}
}
