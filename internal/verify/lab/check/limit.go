package check

import (
	"fmt"

	"baton/internal/verify/lab/history"
)

// Lab says whether the simulated phones and far ends kept up. It explains a figure, and excuses none.
type Lab struct {
	// UnreadMs is how long datagrams waited for a crowd to read them.
	UnreadMs Distribution `json:"unread_ms"`
	// WasTheLimit says that a crowd sent or read so late that this alone made frames count as delayed.
	WasTheLimit bool `json:"was_the_limit"`
}

func labOf(lag, unread *history.Histogram) Lab {
	return Lab{distribution(unread), max(lag.Quantile(1), unread.Quantile(1)) > history.DelayedBy}
}

func (r *Report) labWarning() string {
	return fmt.Sprintf("THE LAB WAS THE LIMIT: its phones sent up to %.0f ms late and read up to %.0f ms late, which is in every figure of time. "+
		"Give them more processors, or lower sizing.crowd_frames", r.GeneratorLagMs.Max, r.Lab.UnreadMs.Max)
}
