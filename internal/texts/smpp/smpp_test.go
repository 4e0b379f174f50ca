package smpp

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

func TestSubmits(t *testing.T) {
	now := time.Date(2027, 1, 2, 3, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		message
		want    model.Text
		refusal status
	}{
		"the GSM alphabet": {message: message{data: []byte("\x00\x1b\x65"), registered: 1}, want: model.Text{Text: "@€", Report: true}},
		"Latin 1":          {message: message{data: []byte("\xe7a"), coding: 3, registered: 2}, want: model.Text{Text: "ça"}},
		"a payload":        {message: message{coding: 8, options: []option{{tagPayload, []byte("\xd8\x3c\xdf\x0a")}}}, want: model.Text{Text: "🌊"}},
		"a header": {
			message: message{class: classHeader, coding: 8, data: []byte("\x05\x00\x03\x07\x02\x01\xd8\x3c")},
			want:    model.Text{Segment: &model.Segment{Group: 7, Number: 1, Count: 2, UTF16: []byte("\xd8\x3c")}},
		},
		"sar parameters": {
			message: message{data: []byte("b"), options: []option{{tagGroup, []byte{1, 0}}, {tagCount, []byte{3}}, {tagNumber, []byte{2}}}},
			want:    model.Text{Text: "b", Segment: &model.Segment{Group: 256, Number: 2, Count: 3}},
		},
		"a long reference": {
			message: message{class: classHeader, data: []byte("\x06\x08\x04\x01\x07\x02\x01a")},
			want:    model.Text{Text: "a", Segment: &model.Segment{Group: 0x107, Number: 1, Count: 2, LongReference: true}},
		},
		"class 0":                 {message: message{coding: 0x18, data: []byte("\x00a")}, want: model.Text{Text: "a", Flash: true}},
		"for the display":         {message: message{options: []option{{tagSubunit, []byte{1}}}}, want: model.Text{Flash: true}},
		"class 1":                 {message: message{coding: 0xf1}},
		"a relative time":         {message: message{validity: "000001000010000R"}, want: model.Text{ValiditySeconds: 86410}},
		"an absolute time":        {message: message{validity: "270102050000004+"}, want: model.Text{ValiditySeconds: 3600}},
		"a past time":             {message: message{validity: "260102050000000+"}, refusal: badExpiry},
		"a schedule":              {message: message{schedule: "000001000000000R"}, refusal: badSchedule},
		"an acknowledgement":      {message: message{class: 0x08}, refusal: badClass},
		"forward mode":            {message: message{class: classForward}, refusal: badClass},
		"a silent SMS":            {message: message{protocol: 0x40}, refusal: submitFailed},
		"binary data":             {message: message{coding: 4}, refusal: submitFailed},
		"UTF-8 as the alphabet":   {message: message{data: []byte("é")}, refusal: submitFailed},
		"seventeen segments":      {message: message{class: classHeader, data: []byte("\x05\x00\x03\x07\x11\x01")}, refusal: badMessageLength},
		"too long a payload":      {message: message{options: []option{{tagPayload, []byte(strings.Repeat("a", 2449))}}}, refusal: badMessageLength},
		"a header that is cut":    {message: message{class: classHeader, data: []byte("\x05\x00")}, refusal: badMessageLength},
		"a source that is a mess": {message: message{source: address{text: "a;b"}}, refusal: badSource},
	} {
		c.destination.text, c.want.To, c.want.NoReport = "+44", "+44", c.registered == 0 // bug 1810
		got, refusal := textOf(c.bytes(), now, "")
		if refusal != c.refusal || refusal == statusOK && !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v, with status %#x", name, got, refusal)
		}
	}
}

func FuzzSubmit(f *testing.F) {
	f.Add((&message{destination: address{text: "1"}, class: classHeader, data: []byte("\x05\x00\x03\x07\x02\x01a")}).bytes())
	f.Fuzz(func(t *testing.T, body []byte) {
		if got, refusal := textOf(body, time.Time{}, "44"); refusal == statusOK && got.To == "" {
			t.Errorf("%x is taken as %+v", body, got)
		}
	})
}

// home is an API that refuses texts from 666.
type home struct {
	sync.Mutex
	saved      []string
	letters    []model.Letter
	taken      chan string
	rejected   []string
	failures   int // of TakeLetters, that are yet to come
	stuckAfter time.Duration
	lateAfter  time.Duration
	asked      chan struct{} // if it is set, each SendTexts says so there, and waits for h's lock
	level4     bool          // it cannot save a rejection
}

func (h *home) SendTexts(_ context.Context, _ string, texts []model.Text) (ids []string, _ error) {
	if h.asked != nil {
		h.asked <- struct{}{}
	}
	h.Lock()
	defer h.Unlock()
	if slices.ContainsFunc(texts, func(t model.Text) bool { return t.From == "666" }) {
		return nil, &client.Error{Status: http.StatusConflict}
	}
	for _, t := range texts {
		h.saved, ids = append(h.saved, t.Text), append(ids, t.Text)
	}
	return ids, nil
}

func (h *home) drop(numbers ...string) {
	h.Lock()
	defer h.Unlock()
	h.letters = slices.DeleteFunc(h.letters, func(l model.Letter) bool { return slices.Contains(numbers, l.Number) })
}

func (h *home) RejectLetters(_ context.Context, _ string, numbers ...string) error {
	if h.level4 {
		return &client.Error{Status: http.StatusConflict}
	}
	h.drop(numbers...)
	h.rejected = append(h.rejected, numbers...)
	return nil
}

// Inbox needs numbers of one length.
func (h *home) Inbox(ctx context.Context, _, after string, _ int, wait time.Duration) ([]model.Letter, error) {
	h.Lock()
	letters := slices.DeleteFunc(slices.Clone(h.letters), func(l model.Letter) bool { return l.Number <= after })
	h.Unlock()
	if len(letters) > 0 || wait == 0 {
		return letters, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (h *home) TakeLetters(_ context.Context, _, through string, also ...string) error {
	if h.failures > 0 {
		h.failures--
		return &client.Error{Status: http.StatusServiceUnavailable}
	}
	h.taken <- strings.Join(append([]string{through}, also...), " ")
	return nil
}

type esme struct {
	*testing.T
	net.Conn
}

func serve(t *testing.T, h *home) (dial func() esme) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() {
		done <- (&Server{API: h, Application: "shore", Password: "secret", Log: log.New(io.Discard, "", 0), stuckAfter: h.stuckAfter, lateAfter: h.lateAfter}).Serve(t.Context(), listener)
	}()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return func() esme {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		return esme{t, conn}
	}
}

func (e esme) send(p pdu) {
	if _, err := e.Write(p.append(nil)); err != nil {
		e.Fatal(err)
	}
}

func (e esme) expect(command uint32, s status) *pdu {
	e.Helper()
	p, err := readPDU(e)
	if err != nil || p.command != command || p.status != s {
		e.Fatalf("got %+v, %v; want command %#x with status %#x", p, err, command, s)
	}
	return p
}

func (e esme) bind(command uint32, password string, want status) esme {
	e.Helper()
	e.send(pdu{command: command, body: appendString(appendString(nil, "shore"), password)})
	e.expect(command|answerBit, want)
	return e
}

func TestOnlyABoundTransmitterSubmitsAndOneBadTextSpoilsNoOther(t *testing.T) {
	h := &home{}
	dial := serve(t, h)
	dial().bind(bindTransmitter, "guess", bindFailed)
	e := dial()
	e.send(pdu{command: submitSM})
	e.expect(submitSM|answerBit, wrongBind)
	e.bind(bindTransmitter, "secret", statusOK).send(pdu{command: 0x103})
	e.expect(genericNack, badCommand)
	for i := 660; i < 670; i++ {
		n := strconv.Itoa(i)
		e.send(pdu{command: submitSM, body: (&message{source: address{text: n}, destination: address{text: "1"}, data: []byte(n)}).bytes()})
	}
	e.send(pdu{command: unbind})
	var ids []string
	for i := 660; i < 670; i++ {
		if i == 666 {
			e.expect(submitSM|answerBit, badSource)
		} else {
			ids = append(ids, strings.TrimSuffix(string(e.expect(submitSM|answerBit, statusOK).body), "\x00"))
		}
	}
	e.expect(unbind|answerBit, statusOK)
	h.Lock()
	defer h.Unlock()
	if !slices.Equal(ids, h.saved) || !slices.IsSorted(ids) {
		t.Errorf("%v were saved, and %v answered", h.saved, ids)
	}
}

func TestANewConnectionIsSentOnlyWhatTheLastDidNotAnswer(t *testing.T) {
	h := &home{taken: make(chan string, 2), letters: []model.Letter{{Number: "1", Text: "one"}, {Number: "2", Text: strings.Repeat("a", 153) + "second half"}}}
	dial := serve(t, h)
	e := dial().bind(bindReceiver, "secret", statusOK)
	for _, p := range []*pdu{e.expect(deliverSM, statusOK), e.expect(deliverSM, statusOK), e.expect(deliverSM, statusOK)}[:2] {
		e.send(*p.answer(statusOK, nil))
	}
	if err := e.Close(); err != nil || <-h.taken != "1" {
		t.Fatal("the first letter alone was not taken", err)
	}
	e = dial().bind(bindTransceiver, "secret", statusOK)
	p := e.expect(deliverSM, statusOK)
	e.send(*p.answer(statusOK, nil))
	if !strings.HasSuffix(string(p.body), "second half") || <-h.taken != "2" {
		t.Errorf("it is sent %q", p.body)
	}
}

// Bugs 916 and 2093.
func TestANationalNumberIsNotTakenForAnInternationalOne(t *testing.T) {
	const national = 2
	for _, c := range []struct{ written, countryCode, want string }{
		{"7700900123", "44", "+447700900123"}, {"7700900123", "", ""}, {"7000", "44", "7000"}, {"7000", "", "7000"},
		{"+12025550100", "", "+12025550100"}, {"0012025550100", "44", "0012025550100"}, {"07700900123", "44", ""},
	} {
		given, other := address{kind: national, text: c.written}, address{text: "1"}
		to, toStatus := textOf((&message{source: other, destination: given}).bytes(), time.Time{}, c.countryCode)
		from, fromStatus := textOf((&message{source: given, destination: other}).bytes(), time.Time{}, c.countryCode)
		isRefused := toStatus == badDestinationTON && fromStatus == badSourceTON
		isTaken := toStatus == statusOK && fromStatus == statusOK && to.To == c.want && from.From == c.want
		if isRefused != (c.want == "") || isRefused == isTaken {
			t.Errorf("%+v: it goes to %q with status %#x, and from %q with %#x", c, to.To, toStatus, from.From, fromStatus)
		}
	}
}

// Bug 1810.
func TestAClientOfVersion33IsSentNoOptionalParameters(t *testing.T) {
	for version, want := range map[byte]int{0x33: 0, 0x34: 2} {
		report := model.Letter{Number: "2", From: "7000", To: "1", Report: &model.Report{IDs: []string{"1"}}}
		e := serve(t, &home{letters: []model.Letter{report}})()
		e.send(pdu{command: bindReceiver, body: append([]byte("shore\x00secret\x00\x00"), version, 0, 0, 0)})
		bound := e.expect(bindReceiver|answerBit, statusOK).body
		var m message
		if !m.read(e.expect(deliverSM, statusOK).body) || len(m.options) != want || (string(bound) == "baton\x00") != (want == 0) {
			t.Errorf("version %#x is answered %q, and sent %+v", version, bound, m.options)
		}
	}
}

// Bug 4258. Its client would give up on an answer, and send the text again.
func TestASubmitBehindAStuckRequestIsRefusedForNow(t *testing.T) {
	h := &home{stuckAfter: time.Millisecond, asked: make(chan struct{}, 2)}
	e := serve(t, h)().bind(bindTransmitter, "secret", statusOK)
	submit := func(body string) {
		e.send(pdu{command: submitSM, body: (&message{destination: address{text: "1"}, data: []byte(body)}).bytes()})
	}
	h.Lock()
	submit("1")
	<-h.asked
	submit("2")
	e.expect(submitSM|answerBit, queueFull)
	e.send(pdu{command: unbind})
	h.Unlock()
	e.expect(submitSM|answerBit, statusOK)
	e.expect(unbind|answerBit, statusOK)
	h.Lock()
	defer h.Unlock()
	if !slices.Equal(h.saved, []string{"1"}) {
		t.Errorf("%q were saved", h.saved)
	}
}

// Bug 4258. The client may have given up on its answer. It repeats the text, and then sends the same once more.
func TestARepeatOfATextThatWasSavedLateIsNotSavedAgain(t *testing.T) {
	h := &home{lateAfter: 500 * time.Millisecond, asked: make(chan struct{}, 2)}
	dial := serve(t, h)
	alarm := pdu{command: submitSM, body: (&message{destination: address{text: "1"}, data: []byte("alarm")}).bytes()}
	e := dial().bind(bindTransmitter, "secret", statusOK)
	h.Lock()
	e.send(alarm)
	<-h.asked
	time.Sleep(h.lateAfter)
	h.Unlock()
	if p, err := readPDU(e); err == nil {
		t.Fatalf("it is answered %+v", p)
	}
	e = dial().bind(bindTransmitter, "secret", statusOK)
	for saved := 1; saved <= 2; saved++ {
		e.send(alarm)
		id := e.expect(submitSM|answerBit, statusOK).body
		h.Lock()
		if len(h.saved) != saved || string(id) != "alarm\x00" {
			t.Errorf("%q were saved, and answer %d has the id %q", h.saved, saved, id)
		}
		h.Unlock()
	}
}
