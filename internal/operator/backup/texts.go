package backup

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/protocol/admin"
)

// From level 4, a backup has a file of the texts that wait and the applications: a gob stream of pages, which only the homes can open.

const textsFile = "texts"

func (w *writer) texts(ctx context.Context) error {
	t := w.client.Topology()
	return w.file(textsFile, func(out io.Writer) error {
		pages := gob.NewEncoder(out)
		return scanTexts(ctx, w.client, t, func(page []byte) error { return pages.Encode(page) })
	})
}

// textSource is the part of a client that scanTexts needs.
type textSource interface {
	ScanTexts(ctx context.Context, home session.ShardID, stage admin.TextStage, each func(sealed []byte) error) error
	Parcels(ctx context.Context, home session.ShardID) (admin.Parcels, error)
}

// scanTexts misses no subscriber that changes homes meanwhile. It reads the takers last, once they have all that the givers had sent.
func scanTexts(ctx context.Context, from textSource, t *federation.Topology, each func(page []byte) error) error {
	for stage := range admin.TextStages {
		for _, home := range takersLast(t) {
			if err := from.ScanTexts(ctx, home, stage, each); err != nil {
				return err
			}
			if err := awaitParcels(ctx, from, t, home); err != nil {
				return err
			}
		}
	}
	return nil
}

func takersLast(t *federation.Topology) []session.ShardID {
	var others, takers []session.ShardID
	round, _ := t.PendingRehomings()
	for _, home := range t.Homes {
		if slices.ContainsFunc(round, func(r federation.Rehoming) bool { return r.To.ID() == home }) {
			takers = append(takers, home)
		} else {
			others = append(others, home)
		}
	}
	return append(others, takers...)
}

// awaitParcels waits until those that a home has sent so far have arrived.
func awaitParcels(ctx context.Context, from textSource, t *federation.Topology, home session.ShardID) error {
	sent, err := from.Parcels(ctx, home)
	if sent.Begun > len(t.LayoutInForce().Rehomings) {
		return errors.New("subscribers have begun to change homes; back up again")
	}
	for giveUp := time.Now().Add(departedPatience); err == nil && len(sent.InFlight) > 0; {
		if time.Now().After(giveUp) {
			return fmt.Errorf("subscribers of %s have yet to reach their new home; back up again once `baton apply` has finished", t.ShardName(home))
		}
		time.Sleep(passPause)
		var left admin.Parcels
		left, err = from.Parcels(ctx, home)
		sent.InFlight = slices.DeleteFunc(sent.InFlight, func(p admin.Parcel) bool { return !slices.Contains(left.InFlight, p) })
	}
	return err
}

// textFiles returns that file's name, if the backup has it.
func (b *Backup) textFiles() []string {
	if b.SHA256[textsFile+sealedExt] == "" {
		return nil
	}
	return []string{textsFile}
}

// loadTexts needs the subscribers to have been loaded, since each text goes to the home that has its owner now.
func (b *Backup) loadTexts(ctx context.Context, c *client.Client) error {
	if b.textFiles() == nil {
		return nil
	}
	return b.read(textsFile, func(content io.Reader) error {
		return eachPage(gob.NewDecoder(content), func(page []byte) error { return c.LoadTexts(ctx, page, b.lostSeconds(c)) })
	})
}
