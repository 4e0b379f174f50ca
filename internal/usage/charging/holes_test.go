package charging

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// hasPositions takes a directory's files away, and checks which records they had.
func hasPositions(t *testing.T, dir string, want ...uint64) {
	t.Helper()
	var got []uint64
	for line := range bytes.Lines(bytes.Join(collect(t, dir), nil)) {
		var record struct{ LocalRecordSequenceNumber uint64 }
		must(t, json.Unmarshal(line, &record))
		got = append(got, record.LocalRecordSequenceNumber)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the files have the records %v, want %v", got, want)
	}
}

// lagBehind returns what has the first home accept the loss of all that it does from now on. That returns where its ledger goes on.
func (h *homes) lagBehind() (acceptLoss func() uint64) {
	state, ledger, pages := wire.Append(nil, h.states[h.one]), wire.Append(nil, h.ledgers[h.one]), h.ledgers[h.one].Pages()
	return func() uint64 {
		s, l := home.New(h.one, h.topology, [32]byte{}, &stream.Set{}), &billing.Ledger{}
		must(h.t, errors.Join(wire.Decode(state, s), wire.Decode(ledger, l), l.SetPages(pages)))
		h.losses++
		s.SkipAhead(&home.SkipAhead{Losses: h.losses}, l, 0)
		h.states[h.one], h.ledgers[h.one] = s, l
		return s.Consumers.ReadLedger(l, &admin.ReadLedger{}).End
	}
}

func TestAStoreThatHasLostRecordsSaysSoAndMissesNoNewOne(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	all := view{h, "default", 0, 0}
	h.bill(h.one, 1)
	all.delivers(1, dir, Consumer{})
	acceptLoss := h.lagBehind()
	h.bill(h.one, 2)
	all.delivers(2, dir, Consumer{})
	next := acceptLoss()
	h.bill(h.one, 3)
	all.refuses("has its records 1 to 2, which the home has lost", dir)
	all.delivers(3, dir, Consumer{TakeOver: true})
	all.delivers(0, dir, Consumer{})
	hasPositions(t, dir, 0, 1, 2, next, next+1, next+2)
}

func TestAStoreThatHasNoLostRecordCrossesHolesThoughItIsKilled(t *testing.T) {
	for _, cursorLost := range []bool{false, true} {
		for step, killed := 2, true; killed; step++ {
			h, dir := newHomes(t), t.TempDir()
			all := view{h, "default", 0, 0}
			all.delivers(0, dir, Consumer{})
			h.bill(h.one, 2)
			acceptLoss := h.lagBehind()
			if cursorLost {
				all.delivers(2, dir, Consumer{})
			}
			second := acceptLoss()
			h.bill(h.one, 1)
			h.lagBehind()()
			third := h.lagBehind()()
			_, err := view{h, "default", 0, step}.export(dir, Consumer{})
			if killed = errors.Is(err, errCrash); err != nil && !killed {
				t.Fatal(err)
			}
			h.bill(h.one, 1)
			_, err = all.export(dir, Consumer{})
			must(t, err)
			hasPositions(t, dir, 0, 1, second, third)
			if backlog := h.ledgers[h.one].Backlog(); backlog != 0 {
				t.Errorf("the home keeps %d records", backlog)
			}
		}
	}
}
