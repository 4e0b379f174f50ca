package smpp

import (
	"context"
	"io"
	"log"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/model"
)

// slowHome has a text's report in the inbox a second before it answers that the text is saved, as when that request is repeated.
type slowHome struct{ reports chan model.Letter }

func (h slowHome) SendTexts(context.Context, string, []model.Text) ([]string, error) {
	h.reports <- model.Letter{Number: "2", From: "7000", To: "1", Report: &model.Report{IDs: []string{"1"}}}
	time.Sleep(time.Second)
	return []string{"1"}, nil
}

func (h slowHome) Inbox(ctx context.Context, _, _ string, _ int, _ time.Duration) ([]model.Letter, error) {
	select {
	case report := <-h.reports:
		return []model.Letter{report}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (slowHome) TakeLetters(context.Context, string, string) error { return nil }

// Bug 779.
func TestNoReceiptOvertakesTheAnswerThatGivesItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{API: slowHome{make(chan model.Letter)}, Application: "shore", Password: "secret", Log: log.New(io.Discard, "", 0), reading: make(chan *cursor, 1)}
		s.reading <- &cursor{}
		near, far := net.Pipe()
		go s.serveConn(t.Context(), far)
		e := esme{t, near}.bind(bindTransceiver, "secret", statusOK)
		e.send(pdu{command: submitSM, body: (&message{destination: address{text: "1"}, registered: 1}).bytes()})
		e.expect(submitSM|answerBit, statusOK)
		e.expect(deliverSM, statusOK)
	})
}
