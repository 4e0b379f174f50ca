package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// The homes are read page by page while they change. One pass would miss a subscriber that moves from a stretch not yet
// read to one that has been. So further passes read what has been edited since, and merge.go makes one set of it all.

const passPause = 50 * time.Millisecond

// departedPatience outlasts an election at the home that a subscriber is on its way to.
const departedPatience = 10 * time.Second

// hasFollowed reports whether a subscriber that had left one home has been read at another. A copy that was deleted in another realm is not that one.
func (w *writer) hasFollowed(d admin.Departed) bool { return w.living.Get(d.IMSI) || w.deleted[d] }

// firstPasses writes a file for each home.
func (w *writer) firstPasses(ctx context.Context) error {
	t := w.client.Topology()
	if err := eachHome(ctx, t, w.markStart); err != nil {
		return err
	}
	return eachHome(ctx, t, func(ctx context.Context, home session.ShardID) error {
		return w.file(t.ShardName(home)+subscribersExt, func(out io.Writer) error {
			return w.scan(ctx, home, false, func(page *model.SubscriberPage) error { return writePage(out, page) })
		})
	})
}

// markStart notes how far a home's edits have come before any first pass begins. Those begin at different times, and merging gives
// them all one age. That is right only if whatever was edited after the earliest began is read again.
func (w *writer) markStart(ctx context.Context, home session.ShardID) error {
	err := w.client.ScanForBackup(ctx, home, math.MaxInt64, func(page *model.SubscriberPage) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.operations[home] = page.Operations
		return errChecked
	})
	if errors.Is(err, errChecked) {
		return nil
	}
	return err
}

// scan passes over the whole of one home shard, or again over what has been edited since its last such pass, or since the start.
func (w *writer) scan(ctx context.Context, home session.ShardID, again bool, store func(*model.SubscriberPage) error) error {
	var editedFrom uint64
	if again {
		w.mu.Lock()
		editedFrom = w.operations[home] + 1
		w.mu.Unlock()
	}
	least := uint64(math.MaxUint64) // a leader that has just been deposed may answer for a later page
	return w.client.ScanForBackup(ctx, home, editedFrom, func(page *model.SubscriberPage) error {
		least = min(least, page.Operations)
		w.mu.Lock()
		w.note(page, again)
		if page.End {
			w.plans[home] = page.Plans
		}
		if page.End && again {
			w.operations[home] = least
		}
		w.mu.Unlock()
		page.Plans = nil
		return store(page)
	})
}

func (w *writer) note(page *model.SubscriberPage, edited bool) {
	w.contents.Serial = max(w.contents.Serial, page.Serial)
	w.departed = append(w.departed, page.Departed...)
	for i := range page.Subscribers {
		if s := &page.Subscribers[i]; s.Deleted {
			w.deleted[admin.Departed{IMSI: s.IMSI.Key(), Realm: s.Home}] = true
		}
		switch s := &page.Subscribers[i]; {
		case !s.Deleted:
			w.living.Put(s.IMSI.Key(), true)
			delete(w.missing, s.IMSI)
		case (edited || s.JustDeleted) && !w.living.Get(s.IMSI.Key()):
			w.missing[s.IMSI] = true
		}
	}
}

// edits writes the further passes, each page as it is read. A move is a delete and then
// a create, so it goes on for a while if it has come between the two.
func (w *writer) edits(ctx context.Context, out io.Writer) error {
	var writing sync.Mutex
	pass := func(ctx context.Context, home session.ShardID) error {
		return w.scan(ctx, home, true, func(page *model.SubscriberPage) error {
			if page.End = false; len(page.Subscribers) == 0 {
				return nil
			}
			writing.Lock()
			defer writing.Unlock()
			return writePage(out, page)
		})
	}
	for giveUp := time.Now().Add(admin.MovePatience); ; time.Sleep(passPause) {
		if err := eachHome(ctx, w.client.Topology(), pass); err != nil {
			return err
		}
		w.departed = slices.DeleteFunc(w.departed, w.hasFollowed)
		if len(w.departed) > 0 && time.Since(giveUp) > departedPatience {
			return fmt.Errorf("%d subscribers have gone to another home, and were not found there; back up again once `baton apply` has finished", len(w.departed))
		}
		if len(w.departed) == 0 && (len(w.missing) == 0 || time.Now().After(giveUp)) {
			return writePage(out, &model.SubscriberPage{End: true})
		}
	}
}

func writePage(out io.Writer, page *model.SubscriberPage) error {
	body := model.Encode(page)
	_, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}
