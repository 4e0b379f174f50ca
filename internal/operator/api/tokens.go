package api

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"baton/internal/operator/api/access"
)

// tokenKeeper holds the tokens that a node goes by: the latest revision that its machine's file or the operator has given it.
type tokenKeeper struct {
	dir, dataDir string
	inForce      atomic.Pointer[access.Tokens]

	mu    sync.Mutex
	saved bool // the node's disk has those in force
}

var errTokensBehind = errors.New("this machine's " + access.TokensFile + " is out of date, and is not used")

// newTokenKeeper starts from the tokens that the node's disk remembers, so
// that a bad file keeps no node from coming back, and an old one revives no token.
func newTokenKeeper(dir, dataDir string) (*tokenKeeper, error) {
	k := &tokenKeeper{dir: dir, dataDir: dataDir}
	if remembered, err := access.LoadTokens(dataDir); err == nil {
		k.inForce.Store(remembered)
		k.saved = true
	}
	if err := k.reload(); k.inForce.Load() == nil {
		return nil, errors.Unwrap(err)
	}
	return k, nil
}

// reload keeps the old tokens if the file is unreadable, as it may be while it is copied.
func (k *tokenKeeper) reload() error {
	tokens, err := access.LoadTokens(k.dir)
	if err != nil {
		return fmt.Errorf("it keeps the old tokens, so no revocation takes effect: %w", err)
	}
	return k.adopt(tokens)
}

func (k *tokenKeeper) adopt(tokens *access.Tokens) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch old := k.inForce.Load(); {
	case old != nil && tokens.Revision < old.Revision:
		return fmt.Errorf("%w: it has revision %d, and %d is in force", errTokensBehind, tokens.Revision, old.Revision)
	case old != nil && tokens.Edition() == old.Edition() && k.saved:
		return nil
	}
	k.inForce.Store(tokens)
	err := new(*tokens).Save(k.dataDir)
	if k.saved = err == nil; err != nil {
		return fmt.Errorf("its disk cannot keep the new tokens: %w", err)
	}
	return nil
}
