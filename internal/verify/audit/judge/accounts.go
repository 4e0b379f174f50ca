package judge

import (
	"net/http"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// returnLimit is how long after a restore a phone that stayed on may go unserved.
const returnLimit = 10 * time.Second

// standing is what the API shows of an account. It is zero for one that does not exist.
type standing struct {
	Home            session.CoreID
	Barred, Prepaid bool
	Balance         int64
	Plan            string
}

func shown(e *record.Event) standing { return standing{e.Core, e.Barred, e.Prepaid, e.Balance, e.Plan} }

func (s standing) after(request *record.Event) standing {
	switch request.Text {
	case record.Create:
		return standing{Home: request.Core, Prepaid: true, Balance: request.Bytes, Plan: request.Plan}
	case record.Delete:
		return standing{}
	case record.Bar, record.Unbar:
		s.Barred = request.Text == record.Bar
	case record.SetPlan:
		s.Plan = request.Plan
	case record.SetBalance:
		s.Balance = request.Bytes
	case record.TopUp:
		s.Balance += request.Bytes
	}
	return s
}

// period is a standing, from the earliest time at which it may have begun to the latest at which it may have ended.
type period struct {
	standing
	span
}

// account follows one account through its requests. One that got no answer may take effect at any later time, or never.
// It stops at the first thing that is wrong.
func (c *court) account(events []*record.Event) {
	var past []period
	var now standing
	var made uint64
	var unanswered *record.Event
	rule, cause, restored := AsWritten, events[0], false
	for _, e := range events {
		kept := true
		switch {
		case e.Kind == record.Shown:
			if unanswered != nil && shown(e) == now.after(unanswered) {
				now, unanswered = shown(e), nil
			}
			kept = shown(e) == now
			c.hold(rule, kept, e, "it is %+v after %s (request %d), and should be %+v", shown(e), cause.Text, cause.Position, now)
		case e.Kind == record.Restored:
			kept = slices.ContainsFunc(past, func(p period) bool {
				return p.standing == shown(e) && p.from <= c.restored.until && p.until >= c.restored.from
			})
			c.hold(RestoresWhole, kept, e, "it was restored as %+v, which it never was from %v to %v", shown(e), c.restored.from, c.restored.until)
			now, unanswered, restored, rule = shown(e), nil, true, RestoresOnce
		case len(past) > 0 && e.Position <= made:
			rule, cause = RepeatsOnce, e
			c.hold(rule, e.Units == http.StatusOK || e.Units == 0, e, "the repeat of %s (request %d) was answered %d", e.Text, e.Position, e.Units)
		case e.Units == 0:
			c.Figures["requests that got no answer"]++
			unanswered, cause, past = e, e, append(past, period{now.after(e), span{e.Since, never}})
		default:
			kept = e.Units == http.StatusOK
			c.hold(AsWritten, kept, e, "%s (request %d) was answered %d, when it was %+v", e.Text, e.Position, e.Units, now)
			if len(past) > 0 {
				past[len(past)-1].until = e.At
			}
			now, made, cause = now.after(e), e.Position, e
			if past = append(past, period{now, span{e.Since, never}}); !restored {
				rule = AsWritten
			}
		}
		if !kept {
			return
		}
	}
}

// restore judges the command, and notes which backup it loaded.
func (c *court) restore(e *record.Event) {
	c.hold(RestoresWhole, e.Text == "" && e.Units == 0 && e.Position < uint64(len(c.backups)), e, "%d untouched subscribers are missing after the restore: %s", e.Units, e.Text)
	if c.restoredAt = e.At; e.Position < uint64(len(c.backups)) {
		c.restored = c.backups[e.Position]
	}
}

// returns checks that a phone that stayed on through a restore was served again, under a session and an epoch that were never used.
func (c *court) returns(l *life) {
	if c.restoredAt == 0 || !l.steady() || len(l.attaches) == 0 {
		return
	}
	back := l.of(record.Returned)
	c.hold(PhonesReturn, len(back) > 0 && back[0].At-c.restoredAt <= returnLimit, l.Event, "it was not served within %v of the restore", returnLimit)
	for _, e := range back {
		c.hold(NothingReissued, !c.issued[e.Session] && e.Epoch > heldBefore(l, e), e, "it was given session %d and epoch %d, and one of those was used before", e.Session, e.Epoch)
	}
}
