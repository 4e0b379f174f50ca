package smpp

import (
	"time"

	"baton/internal/operator/api/model"
)

// SMPP cannot mark a repeat, but a client repeats only a submit_sm whose answer it has not had. So the server tells a home of level 5,
// which joins the segments of long texts, where answers may have been lost: at a bind, at a connection's end, and where an answer was slow.

// clientPatience is less than any client waits for an answer.
const clientPatience = time.Second

// noteBreak has the connection's next segments count as those of a new one.
func (c *session) noteBreak() { c.number = c.breaks.Add(1) }

// mark says by which connection a segment has come. One that came while an answer was overdue may repeat any before it.
func (c *session) mark(g *model.Segment, cameAt time.Time) {
	if cameAt.Before(c.slowUntil) {
		c.noteBreak()
	}
	g.Connection, g.Breaks = c.number, c.breaks.Load()
}

// noteAnswers follows the answers to the requests that came from that time on.
func (c *session) noteAnswers(cameAt time.Time) {
	if time.Since(cameAt) >= clientPatience {
		c.slowUntil = time.Now()
		c.noteBreak()
	}
}
