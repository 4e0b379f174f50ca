// Package backup copies the homes' data while they run, and loads such a copy
// into a new federation.
//
// A backup is a directory of sealed files: the federation file, the plans and totals, the texts that wait, one of
// subscribers, one of address assignments, one of unsent notices and one of unexported charging records for each home shard, and one of the subscribers
// that were edited meanwhile. Last of all comes a manifest, in clear, with each file's hash and the homes' signature. Only
// the home key opens them, and the SIM keys within need the homes' backup key too. Neither is in the backup.
package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/durable"
	"baton/internal/base/table"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

const (
	// In clearFormat only the SIM keys are sealed, and the manifest holds the Contents.
	clearFormat = 1
	// Before this format a backup has no signature, no edits, no deleted subscribers, no debts and no Serial.
	format = 3

	claimFile      = ".unfinished"
	manifestFile   = "manifest.json"
	contentsFile   = "contents.json"
	editsFile      = "edits"
	subscribersExt = ".subscribers"
	recordsExt     = ".records.jsonl"
)

// Manifest names a backup, and lets it be checked for damage without its keys.
type Manifest struct {
	Format int               `json:"format"`
	ID     string            `json:"id"`
	Began  time.Time         `json:"began"`
	SHA256 map[string]string `json:"sha256"` // by file name
	// Signature is admin.SignBackup of the rest.
	Signature []byte `json:"signature,omitempty"`
}

func (m *Manifest) digest() []byte {
	hash := sha256.New()
	hash.Write(fmt.Appendf(nil, "%d %q %d", m.Format, m.ID, m.Began.UnixNano()))
	for _, name := range slices.Sorted(maps.Keys(m.SHA256)) {
		hash.Write(fmt.Appendf(nil, " %q %q", name, m.SHA256[name]))
	}
	return hash.Sum(nil)
}

// Contents is what a backup holds besides subscribers and records, and how many of those.
type Contents struct {
	Subscribers int          `json:"subscribers"`
	Records     int          `json:"records"`
	Plans       []model.Plan `json:"plans"`
	// Promises has those of the plans whose day or zone has been changed, by name.
	Promises map[string]session.Promise `json:"promises,omitempty"`
	// Deleted counts the subscribers that were deleted shortly before it read them, and have not been created again.
	Deleted int `json:"deleted"`
	// Serial is the highest that a home had given a session.
	Serial uint64 `json:"serial"`
	// Consumers are those that each home shard kept its records for, by its name.
	Consumers map[string][]string `json:"consumers_by_shard"`
	// Tenures has the highest of each consumer, so that a store which a take-over has left stays stopped.
	Tenures map[string]uint64 `json:"tenures,omitempty"`
	// OlderDisks says that a replica of a home was down or behind. A loss that is accepted later may go on from its disk.
	OlderDisks bool `json:"older_disks,omitempty"`
}

type writer struct {
	dir           string
	client        *client.Client
	homePublicKey [32]byte
	mu            sync.Mutex
	manifest      Manifest
	contents      Contents

	operations map[session.ShardID]uint64       // every edit up to that count has been read
	plans      map[session.ShardID][]admin.Plan // as last read
	living     table.Table[uint64, bool]        // by IMSI.Key: those that it has a living copy of
	missing    map[session.IMSI]bool            // see Contents.Deleted
	departed   []admin.Departed                 // from the homes that have been read, and not yet found at another
	deleted    map[admin.Departed]bool
}

func newWriter(c *client.Client, dir string) *writer {
	return &writer{
		dir: dir, client: c, homePublicKey: c.Topology().HomeKey,
		manifest:   Manifest{Format: format, ID: rand.Text(), Began: time.Now().UTC(), SHA256: map[string]string{}},
		contents:   Contents{Consumers: map[string][]string{}, Tenures: map[string]uint64{}},
		operations: map[session.ShardID]uint64{}, plans: map[session.ShardID][]admin.Plan{}, deleted: map[admin.Departed]bool{}, missing: map[session.IMSI]bool{},
	}
}

// Write backs up every home into dir, which must be new or empty.
func Write(ctx context.Context, c *client.Client, dir string) (*Contents, error) {
	t, err := c.FileInForce(ctx)
	if err != nil {
		return nil, err
	}
	if t.Fingerprint() != c.Topology().Fingerprint() { // it may lack a shard, or have another key
		return nil, fmt.Errorf("this machine's %s has other ground cores or keys than the one in force; every node's data directory has that one", federation.FileName)
	}
	c.SetTopology(t)
	if err := claim(dir); err != nil {
		return nil, err
	}
	w := newWriter(c, dir)
	w.contents.OlderDisks = hasOlderDisks(ctx, c)
	err = eachHome(ctx, t, w.assignments)
	if err == nil {
		err = w.texts(ctx)
	}
	if err == nil {
		err = w.firstPasses(ctx)
	}
	if err == nil {
		err = eachHome(ctx, t, w.ledger)
	}
	if err == nil {
		err = w.file(editsFile, func(out io.Writer) error { return w.edits(ctx, out) })
	}
	if err == nil {
		err = eachHome(ctx, t, w.notices)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup in %s is incomplete; delete it: %w", dir, err)
	}
	err = w.file(federation.FileName, func(out io.Writer) error {
		text, err := yamlfile.Encode(t.File)
		if err == nil {
			_, err = out.Write(text)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	w.contents.Subscribers, w.contents.Deleted = w.living.Len(), len(w.missing)
	for _, home := range t.Homes {
		w.contents.addPlans(w.plans[home])
	}
	if err := w.file(contentsFile, func(out io.Writer) error { return json.NewEncoder(out).Encode(w.contents) }); err != nil {
		return nil, err
	}
	if w.manifest.Signature, err = c.SignBackup(ctx, w.manifest.digest()); err != nil {
		return nil, fmt.Errorf("the backup in %s is not signed; delete it: %w", dir, err)
	}
	text, err := json.MarshalIndent(w.manifest, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(filepath.Join(dir, manifestFile), append(text, '\n'), 0o600); err != nil {
		return nil, err
	}
	return &w.contents, os.Remove(filepath.Join(dir, claimFile))
}

// claim makes dir this backup's alone, also against another machine's on a shared volume.
func claim(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, claimFile)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s is not empty: another backup is being written there, or was left unfinished; name a new directory", dir)
	}
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > 1 {
		err = fmt.Errorf("%s is not empty; name a new directory", dir)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// eachHome visits the home shards, some at a time.
func eachHome(ctx context.Context, t *federation.Topology, visit func(context.Context, session.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for _, home := range t.Homes {
		group.Go(func() error { return visit(ctx, home) })
	}
	return group.Wait()
}

func (w *writer) ledger(ctx context.Context, home session.ShardID) error {
	t := w.client.Topology()
	var records int
	at, err := w.client.ReadLedger(ctx, home, 0, 1)
	if err != nil {
		return err
	}
	err = w.file(t.ShardName(home)+recordsExt, func(out io.Writer) error {
		lines, err := charging.NewWriter(out, charging.JSONLines)
		if err != nil {
			return err
		}
		return errors.Join(charging.Peek(ctx, w.client, home, func(page admin.LedgerPage) error {
			records += len(page.Records)
			return lines.Write(charging.Records(w.client.Topology(), home, page))
		}), lines.Close())
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.contents.Records += records
	var consumers []string
	for _, cursor := range at.Cursors {
		consumers = append(consumers, cursor.Consumer)
		w.contents.Tenures[cursor.Consumer] = max(w.contents.Tenures[cursor.Consumer], cursor.Latest().Tenure)
	}
	w.contents.Consumers[t.ShardName(home)] = consumers
	return err
}

// hasOlderDisks reports whether any replica of a home may lack more than its last moments.
func hasOlderDisks(ctx context.Context, c *client.Client) bool {
	status, err := c.Status(ctx)
	leaders := status.Leaders()
	return err != nil || slices.ContainsFunc(c.Topology().Homes, func(home session.ShardID) bool {
		l := leaders[home]
		return l == nil || slices.Contains(l.ReplicasUp, false) || len(l.Behind)+len(l.DisksStuck) > 0
	})
}

// file writes one sealed file to disk, and notes its hash.
func (w *writer) file(name string, fill func(io.Writer) error) error {
	hash := sha256.New()
	err := durable.Write(filepath.Join(w.dir, name+sealedExt), 0o600, func(file io.Writer) error {
		sealed, err := newSealer(io.MultiWriter(file, hash), w.homePublicKey, label(w.manifest.ID, name))
		if err != nil {
			return err
		}
		out := bufio.NewWriterSize(sealed, messageBytes)
		return errors.Join(fill(out), out.Flush(), sealed.Close())
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.SHA256[name+sealedExt] = hex.EncodeToString(hash.Sum(nil))
	return err
}
