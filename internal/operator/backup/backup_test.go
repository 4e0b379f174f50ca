package backup

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

func TestASuccessorWaitsUntilNoOldAddressCanBeLive(t *testing.T) {
	keys, layout := deploy.NewHomeKeys(), deploy.DefaultLayout()
	file, err := layout.File()
	must(t, err)
	file.Restore.LostSeconds = 1000 // the old federation was itself restored
	old, err := deploy.CreateWithKeys(t.TempDir(), file, keys)
	must(t, err)
	began := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	stopped := began.Add(time.Hour)
	free := stopped.Add(old.Lease + session.AddressLifetime)
	b := &Backup{Manifest: Manifest{ID: "b", Began: began}, Topology: old}

	for name, c := range map[string]struct {
		pool         string
		grounds      int
		stopped, now time.Time
		refusal      string
	}{
		"same pool, too soon":   {"100.64.0.0/10", 2, stopped, free.Add(-time.Second), "until 2027-01-05T11:31:00Z"},
		"a part of it":          {"100.127.0.0/24", 2, stopped, stopped, "phones may hold addresses"},
		"one around it":         {"100.0.0.0/8", 2, stopped, stopped, "phones may hold addresses"},
		"same pool, in time":    {"100.64.0.0/10", 2, stopped, free, ""},
		"another pool, at once": {"10.0.0.0/16", 3, stopped, stopped, ""},
		"a home is missing":     {"10.0.0.0/16", 1, stopped, free, "no ground core ground-2"},
		"stopped before":        {"100.64.0.0/10", 2, began.Add(-time.Hour), free, "still ran"},
		"not stopped yet":       {"10.0.0.0/16", 2, free, stopped, "yet to come"},
		"years later":           {"10.0.0.0/16", 2, stopped, stopped.AddDate(4, 0, 0), "too old"},
	} {
		t.Run(name, func(t *testing.T) {
			layout.Pool, layout.Grounds = netip.MustParsePrefix(c.pool), c.grounds
			f, err := layout.File()
			must(t, err)
			err = b.Successor(&f, keys.Home, c.stopped, c.now)
			if c.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), c.refusal) {
					t.Errorf("got %v, want %q", err, c.refusal)
				}
				return
			}
			want := federation.Restore{Backup: "b", LostSeconds: 1000 + uint64((c.now.Sub(began) + clockSlack).Seconds())}
			if err != nil || f.Restore != want || f.Generation <= old.Generation {
				t.Errorf("got %+v in generation %d, %v; want %+v", f.Restore, f.Generation, err, want)
			}
		})
	}
}

func TestAnUnfinishedOrNewerBackupIsRefused(t *testing.T) {
	dir := t.TempDir()
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "not a finished backup") {
		t.Errorf("got %v", err)
	}
	must(t, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"format":2}`), 0o600))
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "format 2 is unknown") {
		t.Errorf("got %v", err)
	}
}

func FuzzReadPages(f *testing.F) {
	page := model.Encode(&model.SubscriberPage{Subscribers: make([]model.Provisioned, 2), End: true})
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(page))), page...))
	f.Fuzz(func(t *testing.T, file []byte) {
		ignore := func([]model.Provisioned) error { return nil }
		r := bytes.NewReader(file)
		if readPages(r, ignore) == nil && readPages(bytes.NewReader(file[:len(file)-r.Len()-1]), ignore) == nil {
			t.Error("a file that was cut short was taken for whole")
		}
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
