package smpp

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/model"
)

// slowHome has a text's report in the inbox a second before it answers that the text is saved, as when that request is repeated.
type slowHome struct {
	home
	reported chan struct{}
}

func newSlowHome() *slowHome {
	report := model.Letter{Number: "2", From: "7000", To: "1", Report: &model.Report{IDs: []string{"1"}}}
	return &slowHome{home{letters: []model.Letter{report}}, make(chan struct{})}
}

func (h *slowHome) SendTexts(context.Context, string, []model.Text) ([]string, error) {
	close(h.reported)
	time.Sleep(time.Second)
	return []string{"1"}, nil
}

func (h *slowHome) Inbox(ctx context.Context, application, after string, limit int, wait time.Duration) ([]model.Letter, error) {
	<-h.reported
	return h.home.Inbox(ctx, application, after, limit, wait)
}

// Bug 779.
func TestNoReceiptOvertakesTheAnswerThatGivesItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := pipes(t, newSlowHome())(bindTransceiver)
		e.send(pdu{command: submitSM, body: (&message{destination: address{text: "1"}, registered: 1}).bytes()})
		e.expect(submitSM|answerBit, statusOK)
		e.expect(deliverSM, statusOK)
	})
}

// Bug 779.
func TestAClientThatDoesNotReadHoldsUpNoOthersReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bind, began := pipes(t, newSlowHome()), time.Now()
		deaf, receiver := bind(bindTransmitter), bind(bindReceiver)
		deaf.send(pdu{command: submitSM, body: (&message{destination: address{text: "1"}, registered: 1}).bytes()})
		receiver.expect(deliverSM, statusOK)
		if waited := time.Since(began); waited > 3*time.Second {
			t.Errorf("the receipt took %v", waited)
		}
	})
}

// Bug 916.
func TestAReceiptIsASCII(t *testing.T) {
	if m := receipt(&model.Letter{Report: &model.Report{Outcome: "unknown_number"}}, "1"); !strings.HasSuffix(string(m.data), "text:unknown_number") {
		t.Errorf("it is %q", m.data)
	}
}
