package federation

import (
	"fmt"
	"sync"
	"time"
)

// claimLasts outlasts the time from a claim to its offer, and bounds how long a command that was killed holds up those of other directories.
const claimLasts = 30 * time.Second

// Claim is the writer for whom a node keeps the next revision of the federation file, so that no two files share one.
type Claim struct {
	mu       sync.Mutex
	by       string
	revision uint64
	until    time.Time
}

// TakeCommitted keeps a revision that the log has given out from any writer that would go round that log.
// It fails if one has come first, since that one's file will supersede the log's.
func (c *Claim) TakeCommitted(now time.Time, revision uint64) error {
	if err := c.Take(now, revision-1, revision, "another directory"); err != nil {
		return fmt.Errorf("%w past the log, and may supersede this one; run `baton pull` to see which is in force", err)
	}
	return nil
}

// Take keeps a revision for one writer, unless it is in force or kept for another.
func (c *Claim) Take(now time.Time, inForce, revision uint64, by string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case revision <= inForce:
		return fmt.Errorf("another command has published revision %d; take %s from its directory, and edit that", inForce, FileName)
	case c.revision > inForce && c.by != by && now.Before(c.until):
		return fmt.Errorf("a command at %s is publishing revision %d", c.by, c.revision)
	}
	c.by, c.revision, c.until = by, revision, now.Add(claimLasts)
	return nil
}
