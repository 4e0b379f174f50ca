package backup

import (
	"testing"
	"time"

	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// Bug 357.
func TestARestoreLiesAboveWhatAcceptedLossesHaveSkipped(t *testing.T) {
	for name, c := range map[string]struct {
		losses  uint64
		diskAge time.Duration // at the backup
		again   bool          // the losses are those of an earlier restore of this backup
	}{
		"many":                 {losses: 8},
		"one from an old disk": {losses: 1, diskAge: 90 * 24 * time.Hour},
		"after a restore":      {losses: 8, again: true},
	} {
		l := &lineage{t: t, keys: deploy.NewHomeKeys(), now: time.Now()}
		last := l.create(l.file("100.64.0.0/16"))
		b := l.backUp(last)
		b.OlderDisks = c.diskAge > 0
		if c.again {
			var err error
			last, err = l.restore(b, last, "10.1.0.0/16", 0)
			must(t, err)
		}
		old := l.load(last)
		sub := admin.Subscriber{IMSI: session.IMSI([]byte("001010000000001"))}
		model.MarginsFor(old.Restore.LostSeconds).Floor(&sub)
		state := home.New(old.GroundShards[0], old, [32]byte{}, &stream.Set{})
		state.Provisioning.Provision(&sub, 0)
		state.Logged(l.now.Add(-c.diskAge).UnixMilli())
		for n := range c.losses {
			l.now = l.now.Add(time.Minute)
			state.SkipAhead(&home.SkipAhead{Losses: n + 1}, &billing.Ledger{}, l.now.UnixMilli())
			state.Logged(l.now.UnixMilli())
		}
		next, err := l.restore(b, last, "10.2.0.0/16", 0)
		must(t, err)
		was, is := state.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{sub.IMSI}})[0], model.MarginsFor(l.load(next).Restore.LostSeconds)
		if was.SQN <= sub.SQN || is.SQN <= was.SQN || is.Epoch <= was.Epoch || is.Version <= was.Profile.Version {
			t.Errorf("%s: the home had come to SQN %d and epoch %d, and the restore begins at %+v", name, was.SQN, was.Epoch, is)
		}
	}
}
