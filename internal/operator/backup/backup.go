// Package backup copies the homes' data while they run, and loads such a copy
// into a new federation.
//
// A backup is a directory of sealed files: the federation file, the plans and totals, and one
// of subscribers and one of unexported charging records for each home shard. Last of all comes
// a manifest, in clear, with each file's hash. Only the home key opens them, and the SIM
// keys within need the homes' backup key too. Neither is in the backup.
package backup

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/charging"
	"baton/internal/protocol/admin"
)

const (
	// In clearFormat only the SIM keys are sealed, and the manifest holds the Contents.
	clearFormat = 1
	format      = 2

	manifestFile   = "manifest.json"
	contentsFile   = "contents.json"
	subscribersExt = ".subscribers"
	recordsExt     = ".records.jsonl"
)

// Manifest names a backup, and lets it be checked for damage without its keys.
type Manifest struct {
	Format int               `json:"format"`
	ID     string            `json:"id"`
	Began  time.Time         `json:"began"`
	SHA256 map[string]string `json:"sha256"` // by file name
}

// Contents is what a backup holds besides subscribers and records, and how many of those.
type Contents struct {
	Subscribers int          `json:"subscribers"`
	Records     int          `json:"records"`
	Plans       []model.Plan `json:"plans"`
}

type writer struct {
	dir      string
	client   *client.Client
	mu       sync.Mutex
	manifest Manifest
	contents Contents
}

// Write backs up every home into dir, which must be new or empty.
func Write(ctx context.Context, c *client.Client, dir string) (*Contents, error) {
	if entries, err := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; name a new directory", dir)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	w := &writer{dir: dir, client: c, manifest: Manifest{Format: format, ID: rand.Text(), Began: time.Now().UTC(), SHA256: map[string]string{}}}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for _, home := range c.Topology().GroundShards {
		group.Go(func() error { return w.home(groupCtx, home) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("the backup in %s is incomplete; delete it: %w", dir, err)
	}
	err := w.file(federation.FileName, func(out io.Writer) error {
		text, err := yamlfile.Encode(c.Topology().File)
		if err == nil {
			_, err = out.Write(text)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// Plans are never deleted, so those read last cover every subscriber read before.
	w.contents.Plans, err = c.Plans(ctx)
	if err != nil {
		return nil, err
	}
	if err := w.file(contentsFile, func(out io.Writer) error { return json.NewEncoder(out).Encode(w.contents) }); err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(w.manifest, "", "  ")
	if err != nil {
		return nil, err
	}
	return &w.contents, durable.WriteFile(filepath.Join(dir, manifestFile), append(text, '\n'), 0o600)
}

func (w *writer) home(ctx context.Context, home session.ShardID) error {
	t := w.client.Topology()
	var subscribers, records int
	err := w.file(t.ShardName(home)+subscribersExt, func(out io.Writer) error {
		return w.client.Scan(ctx, home, true, func(page *model.SubscriberPage) error {
			subscribers += len(page.Subscribers)
			body := model.Encode(page)
			_, err := out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
			return err
		})
	})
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
			return lines.Write(charging.Records(t, home, page))
		}), lines.Close())
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	w.contents.Subscribers += subscribers
	w.contents.Records += records
	return err
}

// file writes one sealed file to disk, and notes its hash.
func (w *writer) file(name string, fill func(io.Writer) error) error {
	hash := sha256.New()
	err := durable.Write(filepath.Join(w.dir, name+sealedExt), 0o600, func(file io.Writer) error {
		sealed, err := newSealer(io.MultiWriter(file, hash), w.client.Topology().HomeKey, label(w.manifest.ID, name))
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
