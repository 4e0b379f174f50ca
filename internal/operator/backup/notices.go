package backup

import (
	"context"
	"encoding/gob"
	"io"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// From level 4, a backup has a file of each home's unsent notices: a gob stream of lists of them.
const noticesExt = ".notices"

// notices must follow the subscribers, so that a threshold which their balances have crossed is either sent or here.
func (w *writer) notices(ctx context.Context, home session.ShardID) error {
	t := w.client.Topology()
	return w.file(t.ShardName(home)+noticesExt, func(out io.Writer) error {
		pages := gob.NewEncoder(out)
		return w.client.ScanNotices(ctx, home, func(page []admin.Notice) error { return pages.Encode(page) })
	})
}
