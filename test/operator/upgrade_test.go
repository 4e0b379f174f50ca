package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
	"baton/internal/verify/nr"
	"baton/internal/verify/previous"
)

func TestUpgradeRefusesWhatWouldDropCallsOrCouldNotRun(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	other := filepath.Join(t.TempDir(), "baton")
	s.says(0, "Restarted 0 ", "upgrade")
	s.says(2, "is not a baton binary", "upgrade", "--to", "/bin/true")
	must(t, os.WriteFile(other, []byte(read(t, binary)), 0o700))
	s.says(2, "its shard has fewer than three nodes", "upgrade", "--to", other)
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--even-if-calls-drop")
	s.says(0, "Nothing to change", "upgrade", "finalise")
}

func TestAnEdgeIsUpgradedUnderCalls(t *testing.T) {
	t.Parallel()
	s := startWithEdges(newSite(t))
	other := filepath.Join(t.TempDir(), "baton")
	must(t, os.WriteFile(other, []byte(read(t, binary)), 0o700))
	a := s.air()
	g := a.tower(1)
	c := a.calls(4, g)
	c.talk()
	s.shows(`edge-1.0.0 +plane-1 +up +1/1 +4 +4 +4 +\d+%\n`)
	s.says(0, "Restarted 1 ", "upgrade", "--to", other, "--wait", "20s", "edge-1")
	c.talk()
	s.requireUnseen(a, g)
	c.checkSessionsKept()
	c.awaitExactBills()
}

// Bug 2094. Each edge hands in its last counts in mid-call, and its successor pages the UEs by their names.
func TestReplacingAnEdgeOfTheLastReleaseLosesNoUsage(t *testing.T) {
	t.Parallel()
	old, s := previous.Binary(t), newSite(t)
	s.program = old
	a := startWithEdges(s).air()
	g := a.tower(1)
	s.provision(5)
	s.ok("subscriber", "set-balance", s.imsi(0), "10MB")
	balance := s.subscriber(s.imsi(0)).BalanceBytes
	c, silent := a.callsOf(4, a.ue, g), a.ue(4)
	a.loop.Do(func() { silent.SwitchOn(g.GNB) })
	a.await("the silent UE has a session", silent.Serving)
	s.program = ""
	s.ok("upgrade", "--even-if-calls-drop", "ground-1", "plane-1")

	for i, to := range []string{binary, old} {
		c.talk()
		eventually(t, func() error {
			var status model.Status
			out, _, _ := s.run("status", "--json")
			must(t, json.Unmarshal([]byte(out), &status))
			if report := status.Edges[0].Report; report == nil || report.GNBs[0].Calls != 4 || report.Release.Level != level.V5+level.Level(i) {
				return errors.New("the core has yet to hear of the calls")
			}
			return nil
		})
		s.says(2, "4 calls at gNB 1 would drop", "upgrade", "--to", to, "--wait", "100ms", "edge-1")
		s.says(0, "Restarted 1 ", "upgrade", "--to", to, "--even-if-calls-drop", "edge-1")
		c.awaitExactBills()
		a.await("the gNB's association has ended", func() bool { return g.ended != nil })
		a.connect(g)
		hasNewSession := func(u *nr.UE) bool { return u.Serving() && u.Sessions == i+2 }
		c.awaitAll("every UE has a session again", hasNewSession)
		a.await("so has the silent one", func() bool { return hasNewSession(silent) })
		c.street.each(func(_ mono.Time, p phone.Index, h *handset) { h.Address = session.AddressOf(c.ues[p].Address) })
		eventually(t, func() error { // only what was on its way stays held, as for any phone that loses power in a call
			var sent, arrived int64
			a.loop.Do(func() {
				sent, arrived = int64(c.frames)*(uplinkBytes+downlinkBytes), int64(len(c.heard[0]))*downlinkBytes+c.street.handset(0).up
			})
			unconfirmed := int64(time.Second/frameEvery) * uplinkBytes
			if view := s.subscriber(s.imsi(0)); view.BalanceBytes != balance-arrived || int64(view.HeldBytes) > sent-arrived+unconfirmed {
				return fmt.Errorf("%d of %d bytes have arrived, and it has %+v", arrived, sent, view)
			}
			return nil
		})
	}
}
