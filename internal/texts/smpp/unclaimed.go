package smpp

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"
)

// A client may have given up on an answer that is late, and will then send its text again. Nothing says whether it has. So the server
// ends the connection in place of that answer, after which any client must, and gives the answer to the next submit_sm that is the same.
// Whether or not that is the repeat, the home has then saved as many as the client is told of.
const (
	lateAfter = 25 * time.Second
	// unclaimedFor outlasts the minute that Kannel waits before a repeat.
	unclaimedFor  = 3 * time.Minute
	mostUnclaimed = maxConnections * batchTexts
)

var errLate = errors.New("the home has answered too late, so it must repeat its texts")

// unclaimed is the texts that have been saved, and of which no client has been told. The oldest is first.
type unclaimed struct {
	sync.Mutex
	all []savedSubmit
}

type savedSubmit struct {
	body, answer []byte
	until        time.Time
}

// keep takes the submissions that have been saved.
func (u *unclaimed) keep(submissions []submission) {
	u.Lock()
	defer u.Unlock()
	for _, s := range submissions {
		if s.answer.body != nil { // it has an id
			u.all = append(u.all, savedSubmit{s.body, s.answer.body, time.Now().Add(unclaimedFor)})
		}
	}
	u.all = slices.Delete(u.all, 0, max(len(u.all)-mostUnclaimed, 0))
}

// claim returns the body of the answer to a submit_sm, if that is one of them.
func (u *unclaimed) claim(body []byte) (answer []byte, found bool) {
	u.Lock()
	defer u.Unlock()
	for len(u.all) > 0 && time.Now().After(u.all[0].until) {
		u.all = u.all[1:]
	}
	at := slices.IndexFunc(u.all, func(s savedSubmit) bool { return bytes.Equal(s.body, body) })
	if at < 0 {
		return nil, false
	}
	answer = u.all[at].answer
	u.all = slices.Delete(u.all, at, at+1)
	return answer, true
}
