package charging

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"baton/internal/base/durable"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A directory has a file for each position. None counts while startingFile is there.
const (
	positionPrefix = ".position-"
	startingFile   = ".starting"
	// writerPrefix names the tenure under which a ledger's hidden files were written, unless that is the first.
	writerPrefix = ".tenure-"
)

func (f *Files) positionPath(ledger string) string {
	return filepath.Join(f.dir, positionPrefix+f.key(ledger))
}

func (f *Files) keys(context.Context) (keys []string, err error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		if key, ok := strings.CutPrefix(entry.Name(), positionPrefix); ok {
			keys = append(keys, key)
		}
	}
	if err != nil || !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == startingFile }) {
		return keys, err
	}
	for _, key := range keys {
		if err := durable.Remove(filepath.Join(f.dir, positionPrefix+key)); err != nil {
			return nil, err
		}
	}
	return nil, durable.Remove(filepath.Join(f.dir, startingFile))
}

func (f *Files) start(_ context.Context, positions map[string]uint64) error {
	starting := filepath.Join(f.dir, startingFile)
	if err := durable.WriteFile(starting, nil, 0o640); err != nil {
		return err
	}
	for key, position := range positions {
		if err := writePosition(filepath.Join(f.dir, positionPrefix+key), position); err != nil {
			return err
		}
	}
	return durable.Remove(starting)
}

func (f *Files) position(_ context.Context, key string) (uint64, error) {
	return readOrZero(filepath.Join(f.dir, positionPrefix+key))
}

func (f *Files) setPosition(_ context.Context, key string, position uint64) error {
	return writePosition(filepath.Join(f.dir, positionPrefix+key), position)
}

func (f *Files) tenure(_ context.Context, whose holder) (uint64, error) {
	return readOrZero(filepath.Join(f.dir, "."+string(whose)))
}

func readOrZero(path string) (uint64, error) {
	tenure, err := readPosition(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return tenure, err
}

func (f *Files) setTenure(_ context.Context, whose holder, tenure uint64) error {
	return writePosition(filepath.Join(f.dir, "."+string(whose)), tenure)
}

func readPosition(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	position, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return position, nil
}

func writePosition(path string, position uint64) error {
	return durable.WriteFile(path, fmt.Appendln(nil, position), 0o640)
}

// resume returns where the directory left off in a ledger, and fails unless it can go on from there.
func (f *Files) resume(ctx context.Context, r *round, home session.ShardID, at admin.LedgerPage) (position uint64, err error) {
	path := f.positionPath(r.src.Topology().LedgerName(home))
	position, err = readPosition(path)
	if errors.Is(err, fs.ErrNotExist) {
		position, err = r.begin(ctx, home, at)
		if err != nil {
			return 0, err
		}
		return position, writePosition(path, position)
	}
	switch {
	case err != nil:
		return 0, err
	case position > at.Committed && (at.Known || position > at.End) && !lostCursor(at, position): // a consumer that is not known has no cursor to be back
		return 0, fmt.Errorf("%s has its records up to %d, and its cursor is back at %d: if that lasts, the home has lost state", f.dir, position-1, at.Committed)
	}
	next, err := r.goOn(ctx, home, position, at)
	if err != nil || next == position {
		return next, err
	}
	return next, writePosition(path, next)
}

// lostCursor reports whether a loss that the home has accepted explains why its cursor is behind a position.
func lostCursor(at admin.LedgerPage, position uint64) bool {
	return slices.ContainsFunc(at.Holes, func(h admin.Hole) bool { return at.Committed < h.To && position <= h.To })
}
