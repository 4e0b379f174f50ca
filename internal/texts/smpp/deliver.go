package smpp

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	pageLetters = 500
	inboxWait   = 15 * time.Second
	// window is how many deliver_sm may be unanswered.
	window     = 10
	answerWait = 30 * time.Second
	retryWait  = time.Second
	// takeWait is how long a server that is stopping tries to tell the home what has been delivered.
	takeWait = 10 * time.Second
)

// cursor is how far the inbox has been delivered. It outlasts a connection, so the next repeats only what was not answered.
type cursor struct {
	queue []delivery
	// answered is the last letter that has been answered whole, like all before it, and taken the last of which the home knows that.
	answered, taken string
}

type delivery struct {
	body     []byte
	ends     string // makes it only a mark, for the end of the letter with that number
	sequence uint32 // under which it awaits an answer on this connection, or zero
	done     bool
}

func (c *session) deliver(ctx context.Context) error {
	var at *cursor
	select {
	case <-ctx.Done():
		return ctx.Err()
	case at = <-c.reading:
	}
	defer func() { c.reading <- at }()
	for sequence := uint32(0); ; {
		err := c.drain(ctx, at, &sequence)
		if err := errors.Join(err, c.take(ctx, at)); err != nil {
			return err
		}
		letters, err := c.API.Inbox(ctx, c.Application, at.answered, pageLetters, inboxWait)
		if err != nil {
			return err
		}
		c.awaitSubmits()
		for i := range letters {
			for _, m := range messagesOf(&letters[i]) {
				at.queue = append(at.queue, delivery{body: m.bytes()})
			}
			at.queue = append(at.queue, delivery{ends: letters[i].Number, done: true})
		}
	}
}

func (c *session) take(ctx context.Context, at *cursor) error {
	if at.taken == at.answered {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), takeWait)
	defer cancel()
	err := c.API.TakeLetters(ctx, c.Application, at.answered)
	if err == nil {
		at.taken = at.answered
	}
	return err
}

// drain sends the queue. One that the client refuses for now is sent again, and up to a window of later ones may pass it.
func (c *session) drain(ctx context.Context, at *cursor, sequence *uint32) error {
	for i := range at.queue {
		at.queue[i].sequence = 0
	}
	for len(at.queue) > 0 {
		var fresh []*pdu
		for i, seen := 0, 0; i < len(at.queue) && seen < window; i++ {
			d := &at.queue[i]
			if d.ends == "" {
				seen++
			}
			if !d.done && d.sequence == 0 {
				*sequence = *sequence%(answerBit-1) + 1
				d.sequence = *sequence
				fresh = append(fresh, &pdu{deliverSM, statusOK, d.sequence, d.body})
			}
		}
		if err := c.write(fresh...); err != nil {
			return err
		}
		if err := c.awaitAnswer(ctx, at); err != nil {
			return err
		}
	}
	return nil
}

// awaitAnswer takes every answer that has come before it gives up, since the connection may have ended just behind them.
func (c *session) awaitAnswer(ctx context.Context, at *cursor) error {
	select {
	case p := <-c.answers:
		c.answered(at, p)
	case <-time.After(answerWait):
		return errors.New("it does not answer deliver_sm")
	case <-ctx.Done():
	}
	err := ctx.Err()
	for len(c.answers) > 0 {
		c.answered(at, <-c.answers)
	}
	return err
}

func (c *session) answered(at *cursor, p *pdu) {
	i := slices.IndexFunc(at.queue, func(d delivery) bool { return d.sequence == p.sequence })
	switch {
	case i < 0 || p.sequence == 0:
	case p.status == statusOK && p.command != genericNack:
		at.queue[i].done = true
	case p.status == permanentAppError || p.status == rejectedByApp:
		c.Log.Printf("%v has rejected a deliver_sm for good, so it is dropped", c.conn.RemoteAddr())
		at.queue[i].done = true
	default:
		at.queue[i].sequence = 0
		time.Sleep(retryWait)
	}
	for ; len(at.queue) > 0 && at.queue[0].done; at.queue = at.queue[1:] {
		if at.queue[0].ends != "" {
			at.answered = at.queue[0].ends
		}
	}
}
