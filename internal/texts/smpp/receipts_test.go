package smpp

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/client"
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

// Bug 1223.
func TestASlowSubmitHoldsUpNoText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newSlowHome()
		h.letters[0].Report = nil
		e := pipes(t, h)(bindTransceiver)
		e.send(pdu{command: submitSM, body: (&message{destination: address{text: "1"}}).bytes()})
		e.expect(deliverSM, statusOK)
		e.expect(submitSM|answerBit, statusOK)
	})
}

// lonelyHome cannot ask another whether a subscriber has 8012.
type lonelyHome struct{ home }

func (h *lonelyHome) SendTexts(ctx context.Context, application string, texts []model.Text) ([]string, error) {
	time.Sleep(time.Second)
	if !slices.ContainsFunc(texts, func(t model.Text) bool { return t.From == "+8012" }) {
		return h.home.SendTexts(ctx, application, texts)
	}
	var refusal client.Error
	err := json.Unmarshal([]byte(`{"status":503,"errors":[{"location":"unchecked sender","message":"8012"}]}`), &refusal)
	return nil, errors.Join(err, &refusal)
}

// Bug 1223.
func TestOnlyATextWhoseSenderCannotBeCheckedIsRefusedForNow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := pipes(t, &lonelyHome{})(bindTransmitter)
		for _, from := range []string{"7000", "", "+8012", "7000"} {
			e.send(pdu{command: submitSM, body: (&message{source: address{text: from}, destination: address{text: "1"}}).bytes()})
		}
		for _, want := range []status{statusOK, statusOK, queueFull, statusOK} {
			e.expect(submitSM|answerBit, want)
		}
	})
}
