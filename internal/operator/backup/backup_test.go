package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/aka"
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
			want := federation.Restore{Backup: "b", LostSeconds: 1000 + uint64((c.now.Sub(began) + clockSlack + 4*time.Hour).Seconds()), StartsClosed: true}
			want.RanSeconds = 3601 // the successor has its forerunner's level
			if err != nil || f.Restore != want || f.Generation <= old.Generation {
				t.Errorf("got %+v in generation %d, %v; want %+v", f.Restore, f.Generation, err, want)
			}
		})
	}
}

func TestAnUnfinishedOrNewerBackupIsRefused(t *testing.T) {
	dir := t.TempDir()
	if _, err := Open(dir, Keys{}); err == nil || !strings.Contains(err.Error(), "not a finished backup") {
		t.Errorf("got %v", err)
	}
	must(t, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"format":4}`), 0o600))
	if _, err := Open(dir, Keys{}); err == nil || !strings.Contains(err.Error(), "format 4 is unknown") {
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

func TestASealedFileOpensOnlyWholeUnderItsNameAndKey(t *testing.T) {
	keys, content := deploy.NewHomeKeys(), bytes.Repeat([]byte("001010000000001"), messageBytes/5)
	var file bytes.Buffer
	sealed, err := newSealer(&file, aka.PublicKey(keys.Home), label("b", "f"))
	must(t, err)
	_, err = sealed.Write(content)
	must(t, errors.Join(err, sealed.Close()))
	open := func(file []byte, key [32]byte, name string) ([]byte, error) {
		opened, err := newUnsealer(bytes.NewReader(file), key, label("b", name))
		must(t, err)
		return io.ReadAll(opened)
	}
	whole, message := file.Bytes(), 4+messageBytes+sealedOverhead
	if got, err := open(whole, keys.Home, "f"); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("%d of %d bytes came back, %v", len(got), len(content), err)
	}
	for what, c := range map[string]struct {
		file []byte
		key  [32]byte
		name string
	}{
		"another key":      {whole, keys.Backup, "f"},
		"another name":     {whole, keys.Home, "g"},
		"no last message":  {whole[:len(whole)-4-sealedOverhead], keys.Home, "f"},
		"a message is cut": {slices.Delete(slices.Clone(whole), encapsulated+message, encapsulated+2*message), keys.Home, "f"},
	} {
		if _, err := open(c.file, c.key, c.name); err == nil {
			t.Error("it opened with", what)
		}
	}
}
