package store

import "path/filepath"

// LockPath returns the file on which a process holds a POSIX lock while it has the store in dir open.
func LockPath(dir string) string { return filepath.Join(dir, "log", "LOCK") }
