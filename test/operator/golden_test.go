package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/usage/charging"
)

// golden holds what the first release stored. Its README says how it was made.
const golden = "testdata/golden"

// contents is what a federation shows of its stored state. Nothing in it depends on the time.
type contents struct {
	Plans       []model.Plan
	Subscribers []model.SubscriberView // each with its session, and the word of its owner and target
	Planes      map[string]held        // by node, before any home is started
	AtHomes     []charging.Record      // before any plane is started
	Billed      []charging.Record      // once the outboxes have reached the homes
}

type held struct{ Serving, Staged, Granted, Outbox int }

// goldenSite copies a stored federation, and moves its nodes to free ports.
func goldenSite(t *testing.T, golden string) *site {
	s := newSite(t)
	must(t, os.CopyFS(s.dir, os.DirFS(filepath.Join(golden, "federation"))))
	path, first := filepath.Join(s.dir, "federation.yaml"), freePorts(t)
	text, topology := read(t, path), s.topology()
	for i, id := range topology.Nodes() {
		was := topology.Node(id).Address
		text = strings.ReplaceAll(text, was.String(), netip.AddrPortFrom(was.Addr(), uint16(first+i)).String())
	}
	remembered, _ := filepath.Glob(federation.RememberedPath(deploy.DataDir(s.dir, "*"))) // the pattern is sound
	for _, path := range append(remembered, path) {
		must(t, os.WriteFile(path, []byte(text), 0o600))
	}
	t.Cleanup(func() { s.ok("down") })
	return s
}

// contents starts the planes alone and the homes alone, so that neither can
// make up for what the other has lost, and then both.
func (s *site) contents() (c contents) {
	api, err := client.Open(s.dir)
	must(s.t, err)
	defer api.Close()
	c.Planes = s.planesAlone(api)

	s.ok("up", "ground-1", "ground-2")
	c.Plans, err = api.Plans(s.t.Context())
	must(s.t, err)
	c.Subscribers = s.everybody(api)
	bill := s.t.TempDir()
	c.AtHomes = s.exported(bill)

	s.ok("up")
	s.addHoldings(c.Subscribers)
	want := len(c.AtHomes) + c.Planes["plane-1.0.0"].Outbox + c.Planes["plane-2.0.0"].Outbox
	eventually(s.t, func() error {
		c.Billed = s.exported(bill)
		if len(c.Billed) < want {
			return fmt.Errorf("%d of %d records have reached the homes", len(c.Billed), want)
		}
		return nil
	})
	slices.SortFunc(c.Billed, func(a, b charging.Record) int { return cmp.Compare(a.RecordID, b.RecordID) })
	return c
}

// planesAlone says what each node of the planes holds while no home runs.
func (s *site) planesAlone(api *client.Client) map[string]held {
	s.ok("up", "plane-1", "plane-2")
	planes := map[string]held{}
	for _, name := range []string{"plane-1.0.0", "plane-1.0.1", "plane-1.0.2", "plane-2.0.0"} {
		id, err := s.topology().NodeNamed(name)
		must(s.t, err)
		status, err := api.NodeStatus(s.t.Context(), id)
		must(s.t, err)
		planes[name] = held{status.Serving, status.Staged, status.Granted, status.OutboxRecords}
	}
	s.ok("down")
	return planes
}

// addHoldings adds to each session the word of its owner and its target.
func (s *site) addHoldings(subscribers []model.SubscriberView) {
	for _, subscriber := range subscribers {
		if subscriber.Session != nil {
			var session model.SessionView
			must(s.t, json.Unmarshal([]byte(s.ok("session", "show", subscriber.IMSI, "--json")), &session))
			subscriber.Session.Holdings = session.Holdings
		}
	}
}

func (s *site) everybody(api *client.Client) (all []model.SubscriberView) {
	for cursor := ""; ; {
		page, err := api.Search(s.t.Context(), "", cursor, 100)
		must(s.t, err)
		for _, found := range page.Subscribers {
			all = append(all, s.subscriber(found.IMSI))
		}
		if page.Next == "" {
			slices.SortFunc(all, func(a, b model.SubscriberView) int { return cmp.Compare(a.IMSI, b.IMSI) })
			return all
		}
		cursor = page.Next
	}
}

// missing lists the values of want that got lacks. got may have fields that the release did not.
func missing(path string, want, got any) (faults []string) {
	switch want := want.(type) {
	case map[string]any:
		got, _ := got.(map[string]any)
		for key := range want {
			faults = append(faults, missing(path+"."+key, want[key], got[key])...)
		}
	case []any:
		got, _ := got.([]any)
		if len(got) != len(want) {
			return []string{fmt.Sprintf("%s has %d items, not %d", path, len(got), len(want))}
		}
		for i := range want {
			faults = append(faults, missing(fmt.Sprintf("%s[%d]", path, i), want[i], got[i])...)
		}
	default:
		if got != want {
			return []string{fmt.Sprintf("%s is %v, not %v", path, got, want)}
		}
	}
	return faults
}

// differences lists what a release showed of its own data, and this build does not.
func differences(t *testing.T, golden string, contents any) []string {
	shown, err := json.Marshal(contents)
	must(t, err)
	var want, got any
	must(t, json.Unmarshal([]byte(read(t, filepath.Join(golden, "contents.json"))), &want))
	must(t, json.Unmarshal(shown, &got))
	return missing("contents", want, got)
}

func TestTheFirstReleasesDataOpensWhole(t *testing.T) {
	t.Parallel()
	s := goldenSite(t, golden)
	for _, fault := range differences(t, golden, s.contents()) {
		t.Error(fault)
	}
	s.remembersItsKeys()
	s.street(8).attach("plane-2")
}

// remembersItsKeys repeats two top-ups: one that is in the snapshot, and one that is in the log.
func (s *site) remembersItsKeys() {
	for i, key := range map[int]string{0: "in-snapshot", 4: "in-log"} {
		before := s.subscriber(s.imsi(i)).BalanceBytes
		s.ok("subscriber", "top-up", s.imsi(i), "1MB", "--key", key)
		if after := s.subscriber(s.imsi(i)).BalanceBytes; after != before {
			s.t.Errorf("the top-up %s was credited again: %d became %d", key, before, after)
		}
	}
}

func TestTheFirstReleasesBackupRestores(t *testing.T) {
	t.Parallel()
	s, was := restored(t, golden)
	if records := strings.Count(s.ok("billing", "recover", "--trust-unsigned", filepath.Join(golden, "backup")), "\n"); records != len(was.Billed) {
		t.Errorf("the backup gives %d records, not %d", records, len(was.Billed))
	}
	s.street(8).attach("plane-1")
}

// restored makes a federation from a stored backup, and checks its subscribers.
func restored(t *testing.T, golden string) (*site, contents) {
	var was contents
	must(t, json.Unmarshal([]byte(read(t, filepath.Join(golden, "contents.json"))), &was))
	old, s, backup := goldenSite(t, golden), newSite(t), filepath.Join(golden, "backup")
	s.ok("init", "--trust-unsigned", "--from-backup", backup, "--keys-from", old.dir, "--from", filepath.Join(old.dir, "federation.yaml"),
		"--stopped-at", "now", "--pool", "10.9.0.0/16")
	s.up()
	s.says(0, fmt.Sprint("Restored ", len(was.Subscribers)), "restore", "--trust-unsigned", backup)
	for _, was := range was.Subscribers {
		is := s.subscriber(was.IMSI)
		if is.SQN <= was.SQN || is.Epoch <= was.Epoch || is.Version <= was.Version || is.MSISDN != was.MSISDN || is.Plan != was.Plan ||
			is.Barred != was.Barred || is.Prepaid != was.Prepaid || is.BalanceBytes != was.BalanceBytes || is.Home != was.Home {
			t.Errorf("%+v was restored as %+v", was, is)
		}
	}
	return s, was
}
