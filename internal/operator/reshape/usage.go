package reshape

import (
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
)

// usageQuiet is how long a session's last packet can take to become a record.
const usageQuiet = 15 * time.Second

// AwaitUsage waits until all usage is in the homes' ledgers: every core answers, none holds any, and no record has been made for some time.
func AwaitUsage(ctx context.Context, c *client.Client, patience time.Duration, say func(string, ...any)) error {
	t, err := c.FileInForce(ctx) // this machine's may lack a plane
	if err != nil {
		return err
	}
	busyAt, had := time.Now(), uint64(0)
	return await(ctx, patience+usageQuiet, say, func() error {
		made, err := recordsMade(ctx, c, t)
		if err != nil || made != had {
			busyAt, had = time.Now(), made
		}
		if err == nil && time.Since(busyAt) < usageQuiet {
			return fmt.Errorf("the homes must make no record for %v, so every phone and gateway must have stopped", usageQuiet)
		}
		return err
	})
}

// recordsMade counts all that the homes have ever made. It fails if a core may hold usage that is in none.
func recordsMade(ctx context.Context, c *client.Client, t *federation.Topology) (made uint64, err error) {
	status, err := c.Status(ctx)
	if err != nil {
		return 0, err
	}
	for _, core := range t.Cores {
		if core.Kind != federation.Ground && core.Kind != federation.Plane {
			continue
		}
		leaders, silence := leadersOf(&core, status)
		if silence != nil {
			err = errors.Join(err, fmt.Errorf("%w, and may hold usage", silence))
		}
		for _, leader := range leaders {
			if leader.OutboxRecords-leader.OutboxAnswers+leader.UnrecordedAccounts > 0 {
				err = errors.Join(err, fmt.Errorf("%s holds usage that is in no record yet", t.ShardName(leader.Node.Shard())))
			}
		}
	}
	if err != nil {
		return 0, err
	}
	for _, home := range t.Homes {
		page, err := c.ReadLedger(ctx, home, 0, 1)
		if err != nil {
			return 0, err
		}
		made += page.End
	}
	return made, nil
}
