package smpp

import (
	"io"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/model"
)

// pipes returns a way to bind to one server with no sockets.
func pipes(t *testing.T, api API) (bind func(command uint32) esme) {
	s := &Server{API: api, Application: "shore", Password: "secret", Log: log.New(io.Discard, "", 0), reading: make(chan *cursor, 1)}
	s.breaks.Store(rand.Uint32())
	s.reading <- &cursor{}
	return func(command uint32) esme {
		near, far := net.Pipe()
		go s.serveConn(t.Context(), far)
		return esme{t, near}.bind(command, "secret", statusOK)
	}
}

// Bugs 871 and 932.
func TestATextThatIsRefusedForGoodIsReportedAndHoldsUpNoOther(t *testing.T) {
	for _, refusal := range []status{permanentAppError, rejectedByApp, badDestination} {
		synctest.Test(t, func(t *testing.T) {
			h := &home{taken: make(chan string, 2)}
			for n := 10; n < 40; n++ {
				h.letters = append(h.letters, model.Letter{Number: strconv.Itoa(n), Text: strconv.Itoa(n)})
			}
			e := pipes(t, h)(bindReceiver)
			for n := 10; n < 40; n++ {
				p := e.expect(deliverSM, statusOK)
				if !strings.HasSuffix(string(p.body), strconv.Itoa(n)) {
					t.Fatalf("after %#x it is sent %q in place of %d", refusal, p.body, n)
				}
				e.send(*p.answer(map[int]status{10: refusal}[n], nil))
			}
			if taken := <-h.taken; taken != "39" || !slices.Equal(h.rejected, []string{"10"}) {
				t.Errorf("after %#x the home is told that %v were rejected, and %s taken", refusal, h.rejected, taken)
			}
		})
	}
}

// Bug 1120.
func TestARejectionThatCannotBeSavedHoldsUpNoText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{taken: make(chan string, 2), level4: true}
		for n := 10; n < 40; n++ {
			h.letters = append(h.letters, model.Letter{Number: strconv.Itoa(n), Text: strconv.Itoa(n)})
		}
		e := pipes(t, h)(bindReceiver)
		for n := 10; n < 40; n++ {
			p := e.expect(deliverSM, statusOK)
			if !strings.HasSuffix(string(p.body), strconv.Itoa(n)) {
				t.Fatalf("it is sent %q in place of %d", p.body, n)
			}
			e.send(*p.answer(map[int]status{10: permanentAppError}[n], nil))
		}
		synctest.Wait()
		if len(h.taken) > 0 {
			t.Error("the rejected text is taken as delivered")
		}
	})
}

// Bug 874.
func TestATextIsNotSentAgainOnceItHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{taken: make(chan string, 2), letters: []model.Letter{{Number: "1", Text: "code"}, {Number: "2", Text: "later"}}}
		bind := pipes(t, h)
		e := bind(bindReceiver)
		first, _ := e.expect(deliverSM, statusOK), e.expect(deliverSM, statusOK)
		e.send(*first.answer(temporaryAppError, nil))
		e.expect(deliverSM, statusOK)
		if err := e.Close(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		h.drop("1")
		if p := bind(bindReceiver).expect(deliverSM, statusOK); !strings.HasSuffix(string(p.body), "later") {
			t.Errorf("it is sent %q", p.body)
		}
	})
}

// Bug 1220.
func TestTheHomeHearsOfEachAnswerWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{taken: make(chan string, 2), letters: []model.Letter{{Number: "1"}, {Number: "2"}, {Number: "3"}, {Number: "4"}}}
		e := pipes(t, h)(bindReceiver)
		for _, answer := range []status{statusOK, temporaryAppError, statusOK} {
			e.send(*e.expect(deliverSM, statusOK).answer(answer, nil))
		}
		e.expect(deliverSM, statusOK)
		time.Sleep(time.Second / 2)
		if len(h.taken) != 2 || <-h.taken != "0 3" || <-h.taken != "1" {
			t.Error("the first and the third are not taken")
		}
	})
}

// Bug 2632. The home would report it as expired.
func TestALetterThatHasPassedAnotherIsTakenThoughTheFirstRequestFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &home{taken: make(chan string, 2), letters: []model.Letter{{Number: "1"}, {Number: "2"}}, failures: 1}
		e := pipes(t, h)(bindReceiver)
		e.expect(deliverSM, statusOK) // which it leaves unanswered
		e.send(*e.expect(deliverSM, statusOK).answer(statusOK, nil))
		time.Sleep(5 * time.Second)
		if len(h.taken) != 1 || <-h.taken != "0 2" {
			t.Error("the second is not taken just once")
		}
	})
}
