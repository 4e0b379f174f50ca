package home

import (
	"slices"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// generations lists those that the mailboxes are told of.
type generations struct {
	noMailboxes
	told []session.Epoch
}

func (g *generations) Succeeded(_ session.IMSI, epoch session.Epoch) { g.told = append(g.told, epoch) }

// Bug 919.
func TestAGenerationLiesBetweenTheEpochsOfTwoHolders(t *testing.T) {
	f, g := newFixture(t), &generations{}
	f.SetMailboxes(g)
	first := f.attach(source)
	before := first.epoch
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	f.Provisioning.Put(&admin.Subscriber{IMSI: imsi, K: keys.K, OPc: keys.OPc})
	after := f.Mobility.issueEpoch(first)
	f.require(len(g.told) == 1 && 0 < before && before <= g.told[0] && g.told[0] < after, "the epochs are %d and %d, and the generations %v", before, after, g.told)
	f.Provisioning.Put(&admin.Subscriber{IMSI: session.IMSI([]byte("001010000000002"))})
	f.Provisioning.Put(&admin.Subscriber{IMSI: session.IMSI([]byte("001010000000003")), Epoch: 70, Terms: admin.Moved})
	f.require(slices.Equal(g.told[1:], []session.Epoch{70}), "a new IMSI, and one that another home has had, give %v", g.told[1:])
}
