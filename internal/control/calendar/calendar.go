// Package calendar tells a replica the date, so that no one machine's wall clock decides anything.
//
// Each replica steadies its own wall clock against its monotonic clock, and tells its siblings what that reads. The
// agreed time is the latest that a majority of those readings have reached. A replica that restarts beside a dead one learns that one's
// last reading from the others. If they have restarted too, the log's time still tells a clock that is behind.
// The agreed time is for dates, such as when a coverage window opens. Durations are measured on the monotonic clock alone.
//
// The package is pure. spec/calendar.pml is the model.
package calendar

import (
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	// A wall clock has stepped if it gains or loses more than leastStep between two readings.
	leastStep = time.Second
	// StepHolds is how long a step must last before it is believed.
	StepHolds = 5 * time.Minute
	// Tolerance is how far a sound clock's reading may be from the agreed time.
	Tolerance = 10 * time.Second
)

// offset is a wall clock's Unix time less this machine's monotonic time, in milliseconds. It is constant while that clock runs true.
type offset int64

func offsetOf(now mono.Time, unixMs int64) offset { return offset(unixMs - now.Sub(0).Milliseconds()) }

func (o offset) at(now mono.Time) int64 { return int64(o) + now.Sub(0).Milliseconds() }

func (o offset) near(other offset) bool {
	return max(o-other, other-o) <= offset(leastStep.Milliseconds())
}

// Calendar is one replica's view of its shard's wall clocks.
type Calendar struct {
	believed  offset    // of its own clock
	latest    offset    // of its own clock, as last read
	steppedAt mono.Time // when latest last stepped
	// siblings holds each one's last reading, by replica index. A reading never expires: it runs on with this
	// machine's monotonic clock, so a dead replica still outvotes a living one whose clock is wrong.
	siblings map[int]offset
	replicas int
	// loggedUnixMs is a time that has been agreed, so the present is no earlier.
	loggedUnixMs int64
}

// New returns the calendar of a replica that has just started, in a shard of so many. It believes the first reading.
func New(now mono.Time, unixMs int64, replicas int) *Calendar {
	own := offsetOf(now, unixMs)
	return &Calendar{believed: own, latest: own, siblings: map[int]offset{}, replicas: replicas}
}

// Observe takes a reading of this machine's wall clock.
func (c *Calendar) Observe(now mono.Time, unixMs int64) {
	read := offsetOf(now, unixMs)
	if !read.near(c.latest) {
		c.steppedAt = now
	}
	c.latest = read
	if read.near(c.believed) || now.Sub(c.steppedAt) >= StepHolds {
		c.believed = read
	}
}

// Own returns this replica's steadied clock, in Unix milliseconds.
func (c *Calendar) Own(now mono.Time) int64 { return c.believed.at(now) }

// Hear takes what Own has returned at a sibling. The message's delay can only make that reading slow.
func (c *Calendar) Hear(now mono.Time, replica int, unixMs int64) {
	c.siblings[replica] = offsetOf(now, unixMs)
}

// Sibling returns what a sibling's clock reads by now, if it has given a reading.
func (c *Calendar) Sibling(now mono.Time, replica int) (unixMs int64, known bool) {
	o, known := c.siblings[replica]
	return o.at(now), known
}

// HearOf takes what Sibling has returned at another replica. It only fills a gap, so no reading goes round and grows slow.
func (c *Calendar) HearOf(now mono.Time, replica int, unixMs int64) {
	if _, known := c.siblings[replica]; !known {
		c.Hear(now, replica, unixMs)
	}
}

// SetLogged gives the latest time in the shard's log.
func (c *Calendar) SetLogged(unixMs int64) { c.loggedUnixMs = unixMs }

// HasMajority reports whether a majority of the replicas have given readings, counting this one.
func (c *Calendar) HasMajority() bool { return len(c.siblings) >= c.replicas/2 }

// Agreed returns the latest time that a majority's clocks have reached. Without HasMajority it returns Own.
func (c *Calendar) Agreed(now mono.Time) int64 {
	if !c.HasMajority() {
		return c.Own(now)
	}
	all := []offset{c.believed}
	for _, sibling := range c.siblings { // the order does not matter
		all = append(all, sibling)
	}
	slices.Sort(all)
	pick := len(all) - 1 - c.replicas/2
	// With readings missing, a minority's could be picked. Those that are behind the log are surely wrong.
	behind := slices.IndexFunc(all, func(o offset) bool { return o.at(now) >= c.loggedUnixMs-Tolerance.Milliseconds() })
	if 2*behind < c.replicas {
		pick = max(pick, behind)
	}
	return all[pick].at(now)
}

// Error returns how far this machine's wall clock, steps and all, is ahead of the agreed time.
func (c *Calendar) Error(now mono.Time) time.Duration {
	return time.UnixMilli(c.latest.at(now)).Sub(time.UnixMilli(c.Agreed(now)))
}
