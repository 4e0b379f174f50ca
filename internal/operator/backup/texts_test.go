package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// movingMailbox leaves the second home for the first. Its times are counted in requests.
type movingMailbox struct {
	t                    *federation.Topology
	now, leaves, arrives int
}

func (m *movingMailbox) ScanTexts(_ context.Context, home session.ShardID, stage admin.TextStage, each func([]byte) error) error {
	m.now++
	if home == m.t.Homes[1] && m.now < m.leaves || home == m.t.Homes[0] && m.now >= m.arrives {
		return each([]byte{byte(stage)})
	}
	return nil
}

func (m *movingMailbox) Parcels(_ context.Context, home session.ShardID) (sent admin.Parcels, _ error) {
	m.now++
	if home == m.t.Homes[1] && m.now >= m.leaves {
		sent.Begun = 1
	}
	if sent.Begun > 0 && m.now < m.arrives {
		sent.InFlight = []admin.Parcel{{Taker: m.t.Homes[0]}}
	}
	return sent, nil
}

// Bug 740.
func TestABackupHasAMailboxWheneverThatChangesHomes(t *testing.T) {
	index := func(f federation.File) *federation.Topology {
		topology, err := federation.New(f)
		if err != nil {
			t.Fatal(err)
		}
		return topology
	}
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	f := federationtest.File(64, ground, ground)
	f.Level, f.Cores[1].SubscribersAt = level.V4, []string{f.Cores[0].Name}
	announced, _ := index(f).NextMoveStep()
	synctest.Test(t, func(t *testing.T) {
		for knowsOfRound, topology := range map[bool]*federation.Topology{false: index(f), true: index(announced)} {
			for leaves := range 14 {
				for flight := range 14 {
					stages := map[byte]bool{}
					err := scanTexts(t.Context(), &movingMailbox{topology, 0, leaves, leaves + flight}, topology, func(page []byte) error {
						stages[page[0]] = true
						return nil
					})
					if err == nil && len(stages) != int(admin.TextStages) || err != nil && knowsOfRound {
						t.Fatalf("a mailbox that leaves at request %d, and takes %d more, is read in the stages %v: %v", leaves, flight, stages, err)
					}
				}
			}
		}
	})
}
