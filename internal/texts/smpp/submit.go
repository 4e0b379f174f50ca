package smpp

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

// batchTexts is how many submit_sm that have come meanwhile share a request. That many of the longest fit one.
const batchTexts = 128

// save hands texts to the home one request at a time, so they keep the order of the connection. An unbind waits its turn among them.
func (c *session) save(ctx context.Context) error {
	for {
		var batch []*pdu
		select {
		case <-ctx.Done():
			return ctx.Err()
		case p := <-c.submits:
			batch = append(batch, p)
		}
		for len(batch) < batchTexts && len(c.submits) > 0 && batch[len(batch)-1].command != unbind {
			batch = append(batch, <-c.submits)
		}
		var texts []model.Text
		var answers, awaited []*pdu
		for _, p := range batch {
			answer := p.answer(statusOK, nil)
			answers = append(answers, answer)
			if p.command == unbind {
				continue
			}
			var t model.Text
			t, answer.status = textOf(p.body, time.Now())
			if answer.status == statusOK {
				texts, awaited = append(texts, t), append(awaited, answer)
			}
		}
		if err := c.sendAndAnswer(ctx, texts, awaited, answers); err != nil {
			return err
		}
		if batch[len(batch)-1].command == unbind {
			return errUnbound
		}
	}
}

// readGrace is for how long a client that does not read its answers holds up the receipts of the others.
const readGrace = time.Second

func (c *session) sendAndAnswer(ctx context.Context, texts []model.Text, awaited, answers []*pdu) error {
	answered := make(chan struct{})
	c.saving.Store(answered, nil)
	release := sync.OnceFunc(func() {
		c.saving.Delete(answered)
		close(answered)
	})
	defer release()
	if err := c.send(ctx, texts, awaited); err != nil {
		return err
	}
	defer time.AfterFunc(readGrace, release).Stop()
	return c.write(answers...)
}

// awaitSubmits waits for the answers to the submit_sm that are being saved, on any connection. A client drops a receipt whose id it has yet to be given.
func (s *Server) awaitSubmits() {
	for answered := range s.saving.Range {
		<-answered.(chan struct{})
	}
}

// send fills in each text's answer. SMPP has no answer for a text that may have been saved, so that is an error, which ends the connection.
func (c *session) send(ctx context.Context, texts []model.Text, answers []*pdu) error {
	if len(texts) == 0 {
		return nil
	}
	ids, err := c.API.SendTexts(ctx, c.Application, texts)
	for i, id := range ids {
		answers[i].body = appendString(nil, id)
	}
	refusal, refused := errors.AsType[*client.Error](err)
	if !refused {
		return err
	}
	why := map[int]status{http.StatusInsufficientStorage: queueFull, http.StatusConflict: badSource, http.StatusUnprocessableEntity: submitFailed}[refusal.Status]
	switch half := len(texts) / 2; {
	case why == statusOK:
		return err
	case why == queueFull || half == 0:
		for _, answer := range answers {
			answer.status = why
		}
		return nil
	default: // one has spoiled it for the others
		if err := c.send(ctx, texts[:half], answers[:half]); err != nil {
			return err
		}
		return c.send(ctx, texts[half:], answers[half:])
	}
}
