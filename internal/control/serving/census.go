package serving

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/admin"
)

// restPerSession is about a hundred times what it takes to count one.
const restPerSession = time.Microsecond

// Census counts the sessions by their phases. That is a walk of them all, so however often it is asked,
// it gives its last figures until it has rested. It is no part of the replicated state.
type Census struct {
	staged, serving, granted, released int
	restsUntil                         mono.Time
}

// Describe adds the figures to a status.
func (c *Census) Describe(now mono.Time, s *State, st *admin.NodeStatus) {
	c.refresh(now, s)
	st.Staged, st.Serving, st.Granted, st.Released = c.staged, c.serving, c.granted, c.released
}

func (c *Census) refresh(now mono.Time, s *State) {
	if now >= c.restsUntil {
		*c = Census{restsUntil: now.Add(time.Duration(len(s.list)) * restPerSession)}
		c.count(s)
	}
}

func (c *Census) count(s *State) {
	for _, e := range s.list {
		if e.Spare != nil {
			c.staged++
		}
		switch e.Phase {
		case Staged:
			c.staged++
		case Serving:
			c.serving++
			if e.Grant.Epoch != 0 {
				c.granted++
			}
		default:
			c.released++
		}
	}
}
