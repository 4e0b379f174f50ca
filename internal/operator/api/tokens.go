package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/signed"
)

// tokenKeeper holds the tokens that a node goes by: the latest revision that its machine's file or the operator has given it.
type tokenKeeper struct {
	dir, dataDir string
	// merges says that the node keeps the tokens which a later list has never seen. A plane does not, since no command can fetch its list.
	merges  bool
	inForce atomic.Pointer[access.Tokens]
	// doubted says that the file cannot be read, and so may hold a revocation. The offer of a later revision settles that, until the file changes again.
	doubted atomic.Bool

	mu         sync.Mutex
	revoked    []string // hashes that no list brings back
	unreadable fileMark // of the file as it was last seen, if it could not be read

	saving chan struct{}  // has room for one
	saved  *access.Tokens // on the node's disk; belongs to whoever is saving
}

// fileMark tells one state of an unreadable file from the next.
type fileMark struct {
	why      string
	modified time.Time
}

var errTokensBehind = errors.New("this machine's " + access.TokensFile + " is out of date, and is not used")

// newTokenKeeper starts from the tokens that the node's disk remembers, so
// that a bad file keeps no node from coming back, and an old one revives no token.
func newTokenKeeper(dir, dataDir string, documents signed.Set, merges bool) (*tokenKeeper, error) {
	k := &tokenKeeper{dir: dir, dataDir: dataDir, merges: merges, saving: make(chan struct{}, 1)}
	if remembered := access.Remembered(dataDir, documents.Latest(signed.Tokens).Text(), dir); remembered != nil { // the signed documents make up for a damaged copy
		k.inForce.Store(remembered)
		if yamlfile.HasChecksum(filepath.Join(dataDir, access.TokensFile)) {
			k.saved = remembered
		}
	}
	if err := k.reload(); k.inForce.Load() == nil {
		return nil, errors.Unwrap(err)
	}
	return k, nil
}

// reload takes the machine's file.
func (k *tokenKeeper) reload() error {
	tokens, err := access.LoadTokens(k.dir)
	k.noteFile(err)
	if err != nil {
		return fmt.Errorf("it keeps the old tokens, which may work only for monitoring until the file is mended: %w", err)
	}
	k.mu.Lock()
	behind := k.adopt(tokens)
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if err := k.remember(ctx); ctx.Err() == nil {
		return cmp.Or(err, behind)
	}
	return behind // a slow disk is the replica's to report, and the next reload tries again
}

func (k *tokenKeeper) noteFile(unreadable error) {
	var mark fileMark
	if unreadable != nil {
		mark.why = unreadable.Error()
		if info, err := os.Stat(filepath.Join(k.dir, access.TokensFile)); err == nil {
			mark.modified = info.ModTime()
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if mark != k.unreadable {
		k.unreadable = mark
		k.doubted.Store(unreadable != nil)
	}
}

// offered takes tokens that the authority has signed. They are in force at once, and it returns when the disk has them too.
func (k *tokenKeeper) offered(ctx context.Context, tokens *access.Tokens) error {
	_, unreadable := access.LoadTokens(k.dir)
	k.noteFile(unreadable)
	if err := k.takeOffer(tokens); err != nil {
		return err
	}
	return k.remember(ctx)
}

// relayed takes the signed list and revocations that the node has. A list that does not succeed the one in force changes nothing.
// The next reload saves the outcome.
func (k *tokenKeeper) relayed(documents signed.Set) {
	k.mu.Lock()
	k.revoked = documents.Revoked().Tokens
	k.inForce.Store(k.inForce.Load().Without(k.revoked))
	k.mu.Unlock()
	if tokens, err := access.ParseTokens(documents.Latest(signed.Tokens).Text()); err == nil {
		_ = k.takeOffer(tokens)
	}
}

// takeOffer lets no offer replace another list of its own revision: two directories were edited at once.
func (k *tokenKeeper) takeOffer(tokens *access.Tokens) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	old := k.inForce.Load()
	if tokens.Revision == old.Revision && tokens.Without(k.revoked).Edition() != old.Edition() {
		return fmt.Errorf("another list of revision %d is in force", old.Revision)
	}
	err := k.adopt(tokens)
	if err == nil && tokens.Revision > old.Revision {
		k.doubted.Store(false)
	}
	return err
}

// adopt needs the lock.
func (k *tokenKeeper) adopt(tokens *access.Tokens) error {
	tokens = tokens.Without(k.revoked)
	if old := k.inForce.Load(); old != nil {
		if err := tokens.Succeeds(old); err != nil {
			return fmt.Errorf("%w: %w", errTokensBehind, err)
		}
		if k.merges {
			tokens = tokens.Keeping(old)
		}
		if tokens.Edition() == old.Edition() {
			return nil
		}
	}
	k.inForce.Store(tokens)
	return nil
}

// remember puts the tokens in force on the node's disk. A disk that hangs holds up one goroutine, and no revocation.
func (k *tokenKeeper) remember(ctx context.Context) error {
	select {
	case k.saving <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-k.saving }()
		done <- k.save(k.inForce.Load())
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (k *tokenKeeper) save(tokens *access.Tokens) error {
	if tokens == k.saved {
		return nil
	}
	text, err := yamlfile.Encode(tokens)
	if err == nil {
		err = durable.WriteFile(filepath.Join(k.dataDir, access.TokensFile), yamlfile.WithChecksum(text), 0o644)
	}
	if err != nil {
		return fmt.Errorf("its disk cannot keep the new tokens: %w", err)
	}
	k.saved = tokens
	return nil
}
