package backup

import (
	"context"
	"encoding/binary"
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

// scan passes over one home shard: the whole of it at first, and then what has been edited since the pass before began.
func (w *writer) scan(ctx context.Context, home session.ShardID, store func(*model.SubscriberPage) error) error {
	w.mu.Lock()
	editedFrom, again := w.operations[home]
	w.mu.Unlock()
	if again {
		editedFrom++
	}
	least := uint64(math.MaxUint64) // a leader that has just been deposed may answer for a later page
	return w.client.ScanForBackup(ctx, home, editedFrom, func(page *model.SubscriberPage) error {
		least = min(least, page.Operations)
		w.mu.Lock()
		w.note(page, again)
		if page.End {
			w.operations[home], w.plans[home] = least, page.Plans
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
		return w.scan(ctx, home, func(page *model.SubscriberPage) error {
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

// allPlans returns every plan that some home has, as the first such home has it. Only a plan
// without subscribers is deleted, so those of a home's last page cover its subscribers as they then were.
func (w *writer) allPlans() (all []model.Plan) {
	for _, home := range w.client.Topology().Homes {
		earlier := all
		for _, p := range w.plans[home] {
			if !slices.ContainsFunc(earlier, func(has model.Plan) bool { return has.Name == p.Name }) {
				all = append(all, model.PlanOf(p))
			}
		}
	}
	return all
}
