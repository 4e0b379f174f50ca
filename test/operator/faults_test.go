package operator

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Imports, top-ups and exports run without a pause while each node of a home is killed in turn.
func TestNothingIsLostOrDoubledWhileNodesDie(t *testing.T) {
	const subscribers, phoneCount, recordsEachKill = 40_000, 50, 20
	s := start(t, "--planes", "0")
	s.provision(phoneCount)
	phones := s.street(phoneCount)
	phones.attach("ground-2")
	var payer string
	for i := phoneCount - 1; i >= 0 && payer == ""; i-- {
		if s.subscriber(s.imsi(i)).Home == "ground-1" {
			payer = s.imsi(i)
		}
	}
	s.ok("subscriber", "set-balance", payer, "0")
	sims, bills := s.simFile(subscribers), t.TempDir()

	faults, endFaults := context.WithCancel(t.Context())
	defer endFaults()
	var group errgroup.Group
	repeat := func(next func() *exec.Cmd) {
		group.Go(func() error {
			for faults.Err() == nil {
				cmd := next()
				if out, err := cmd.CombinedOutput(); err != nil {
					return fmt.Errorf("%v: %w: %s", cmd.Args[1:], err, out)
				}
			}
			return nil
		})
	}
	var topUps atomic.Int64
	repeat(func() *exec.Cmd { return s.command("subscriber", "import", sims) })
	repeat(func() *exec.Cmd { return s.command("billing", "export", bills, "--format", "jsonl") })
	repeat(func() *exec.Cmd {
		return s.command("subscriber", "top-up", payer, "1", "--key", fmt.Sprint("pay-", topUps.Add(1)))
	})
	for _, node := range []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"} { // clients ask them in this order
		s.signal(node, syscall.SIGKILL)
		phones.submit(recordsEachKill)
		paid := topUps.Load()
		eventually(t, func() error {
			if topUps.Load() < paid+3 {
				return fmt.Errorf("top-ups have stopped since %s was killed", node)
			}
			return nil
		})
		s.ok("up")
	}
	endFaults()
	must(t, group.Wait())

	if got := s.subscriber(payer).BalanceBytes; got != topUps.Load() {
		t.Errorf("%d top-ups of one byte made a balance of %d", topUps.Load(), got)
	}
	s.says(0, "0 created, 0 updated, 40,000 unchanged", "subscriber", "import", sims)
	if held := strings.Count(s.ok("subscriber", "export"), "\n") - 1; held != subscribers {
		t.Errorf("the homes hold %d subscribers", held)
	}
	eventually(t, func() error {
		records, distinct := s.exported(bills), map[string]bool{}
		for _, r := range records {
			distinct[r.SubscriberIdentifier+r.AccessRecordID] = true
		}
		if want := 3 * phoneCount * recordsEachKill; len(records) != want || len(distinct) != want {
			return fmt.Errorf("%d records were saved, and the files have %d, of which %d differ", want, len(records), len(distinct))
		}
		return nil
	})
}
