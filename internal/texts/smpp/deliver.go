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
	// takeEvery is how long the home may go without hearing of an answer. It would report the text as expired.
	takeEvery = 250 * time.Millisecond
	// pageLease is for how long after it was read a page of the inbox may be sent. Its letters may expire.
	pageLease = time.Second
)

// cursor is how far the inbox has been delivered. It outlasts a connection, so the next repeats only what was not answered.
type cursor struct {
	queue  []delivery
	readAt time.Time // when the inbox last had the letters of the queue
	// answered is the last letter that has been answered whole, like all before it, and taken the last of which the home knows that.
	answered, taken string
	// rejected has the texts of whose rejection the home does not know. No letter is taken meanwhile, or they would count as delivered.
	rejected []string
	// takeDue fires when the home must be told of the answers since it last was. It is nil if there are none.
	takeDue <-chan time.Time
	refused bool // the client has refused one for now, since the last pause
}

type delivery struct {
	letter   string // its number
	isReport bool
	message  *message // nil makes it only a mark, for the end of the letter
	sequence uint32   // under which it awaits an answer on this connection, or zero
	done     bool
	// unsettled is set in a mark until the home knows of its letter's answers, or the letter is given up.
	unsettled bool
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
		at.readAt = time.Now()
		c.awaitSubmits(letters)
		letters = wholeTexts(letters)
		wide := widened(letters)
		for i := range letters {
			for _, m := range messagesOf(&letters[i], wide) {
				at.queue = append(at.queue, delivery{letter: letters[i].Number, isReport: letters[i].Report != nil, message: &m})
			}
			at.queue = append(at.queue, delivery{letter: letters[i].Number, done: true, unsettled: true})
		}
	}
}

func (c *session) take(ctx context.Context, at *cursor) error {
	at.takeDue = nil
	passed := at.passed()
	if at.taken == at.answered && len(passed)+len(at.rejected) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), takeWait)
	defer cancel()
	for len(at.rejected) > 0 {
		n := min(len(at.rejected), pageLetters)
		if err := c.API.RejectLetters(ctx, c.Application, at.rejected[:n]...); err != nil {
			c.Log.Printf("delivered letters stay in the inbox until a rejection can be saved: %v", err)
			return nil
		}
		at.rejected = at.rejected[n:]
	}
	if len(passed) > 0 {
		if err := c.API.TakeLetters(ctx, c.Application, "0", passed...); err != nil {
			c.Log.Printf("letters that have passed a refused one stay in the inbox for now: %v", err)
			at.takeDue = time.After(retryWait)
		} else {
			at.settle(passed)
		}
	}
	if at.taken == at.answered {
		return nil
	}
	err := c.API.TakeLetters(ctx, c.Application, at.answered)
	if err == nil {
		at.taken = at.answered
	}
	return err
}

// passed returns the unsettled letters that have been answered whole behind one that has not.
func (at *cursor) passed() (letters []string) {
	whole := true
	for i := range at.queue {
		d := &at.queue[i]
		if d.message != nil {
			whole = whole && d.done
			continue
		}
		if whole && d.unsettled {
			letters = append(letters, d.letter)
		}
		whole = true
	}
	return letters
}

func (at *cursor) settle(letters []string) {
	for i := range at.queue {
		if d := &at.queue[i]; slices.Contains(letters, d.letter) {
			d.unsettled = false
		}
	}
}

// drain sends the queue. One that the client refuses for now is sent again, and up to a window of later ones may pass it.
func (c *session) drain(ctx context.Context, at *cursor, sequence *uint32) error {
	for i := range at.queue {
		at.queue[i].sequence = 0
	}
	for {
		if at.refused {
			if err := c.pause(ctx, at); err != nil {
				return err
			}
		}
		if err := c.dropExpired(ctx, at); err != nil || len(at.queue) == 0 {
			return err
		}
		var fresh []*pdu
		for i, seen := 0, 0; i < len(at.queue) && seen < window; i++ {
			d := &at.queue[i]
			if d.message != nil {
				seen++
			}
			if !d.done && d.sequence == 0 {
				*sequence = *sequence%(answerBit-1) + 1
				d.sequence = *sequence
				fresh = append(fresh, &pdu{deliverSM, statusOK, d.sequence, c.encode(*d.message)})
			}
		}
		if err := c.write(fresh...); err != nil {
			return err
		}
		if err := c.awaitAnswer(ctx, at); err != nil {
			return err
		}
	}
}

// encode leaves out the optional parameters for a client that has none, unless they are the text.
func (c *session) encode(m message) []byte {
	if c.version < version34 && m.option(tagPayload) == nil {
		m.options = nil
	}
	return m.bytes()
}

// pause precedes the repeat of what the client has refused for now. It takes the answers that come meanwhile.
func (c *session) pause(ctx context.Context, at *cursor) error {
	paused, cancel := context.WithTimeout(ctx, retryWait)
	defer cancel()
	for {
		err := c.awaitAnswer(paused, at)
		if paused.Err() != nil {
			at.refused = false
			return ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// dropExpired reads the page again once its lease has run out, and gives up what is unsent of the letters that have left it.
func (c *session) dropExpired(ctx context.Context, at *cursor) error {
	if len(at.queue) == 0 || time.Since(at.readAt) < pageLease {
		return nil
	}
	letters, err := c.API.Inbox(ctx, c.Application, at.answered, pageLetters, 0)
	if err != nil {
		c.takeAnswers(at)
		return err
	}
	at.readAt = time.Now()
	waiting := map[string]bool{}
	for i := range letters {
		waiting[letters[i].Number] = true
	}
	at.giveUp(func(letter string) bool { return !waiting[letter] })
	at.advance()
	return nil
}

// giveUp leaves those deliveries of the letters that await an answer, since they fill the window.
func (at *cursor) giveUp(matches func(letter string) bool) {
	for i := range at.queue {
		if d := &at.queue[i]; d.sequence == 0 && matches(d.letter) {
			d.done, d.unsettled = true, false
		}
	}
}

func (at *cursor) advance() {
	for ; len(at.queue) > 0 && at.queue[0].done; at.queue = at.queue[1:] {
		if at.queue[0].message == nil {
			at.answered = at.queue[0].letter
		}
	}
}

// awaitAnswer takes every answer that has come before it gives up, since the connection may have ended just behind them.
func (c *session) awaitAnswer(ctx context.Context, at *cursor) error {
	select {
	case p := <-c.answers:
		c.answered(at, p)
	case <-at.takeDue:
		err := c.take(ctx, at)
		c.takeAnswers(at)
		return err
	case <-time.After(answerWait):
		return errors.New("it does not answer deliver_sm")
	case <-ctx.Done():
	}
	err := ctx.Err()
	c.takeAnswers(at)
	return err
}

func (c *session) takeAnswers(at *cursor) {
	for len(c.answers) > 0 {
		c.answered(at, <-c.answers)
	}
}

func (c *session) answered(at *cursor, p *pdu) {
	i := slices.IndexFunc(at.queue, func(d delivery) bool { return d.sequence == p.sequence })
	if i < 0 || p.sequence == 0 {
		return
	}
	d := &at.queue[i]
	d.sequence = 0
	if at.takeDue == nil {
		at.takeDue = time.After(takeEvery)
	}
	switch {
	case p.status == statusOK && p.command != genericNack:
		d.done = true
	case p.status.isTemporary():
		at.refused = true
	case d.isReport: // nobody is told of a report's fate
		d.done = true
	default:
		c.Log.Printf("%v has rejected text %s with status %#x", c.conn.RemoteAddr(), d.letter, uint32(p.status))
		at.rejected = append(at.rejected, d.letter)
		at.giveUp(func(letter string) bool { return letter == d.letter })
	}
	at.advance()
}
