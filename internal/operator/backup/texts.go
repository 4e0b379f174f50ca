package backup

import (
	"context"
	"encoding/gob"
	"io"

	"baton/internal/model/level"
	"baton/internal/operator/api/client"
	"baton/internal/protocol/admin"
)

// From level 4, a backup has a file of the texts that wait and the applications: a gob stream of pages, which only the homes can open.

const textsFile = "texts"

func (w *writer) texts(ctx context.Context) error {
	t := w.client.Topology()
	if !t.AtLevel(level.V4) {
		return nil
	}
	return w.file(textsFile, func(out io.Writer) error {
		pages := gob.NewEncoder(out)
		for stage := range admin.TextStages {
			for _, home := range t.Homes {
				if err := w.client.ScanTexts(ctx, home, stage, func(page []byte) error { return pages.Encode(page) }); err != nil {
					return err
				}
			}
		}
		return nil
	})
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
