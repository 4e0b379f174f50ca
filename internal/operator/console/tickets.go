package console

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// TicketLifetime is how long an address that `baton console` prints may wait to be opened.
const TicketLifetime = 10 * time.Minute

// maxTickets bounds those of one token. A further one takes the oldest's place.
const maxTickets = 16

// Tickets stand in for tokens in the console's address, which a browser keeps in its history. Each gives its token once.
type Tickets struct {
	mu   sync.Mutex
	open map[string][]string // by token, oldest first
}

// Exchange is the body of both routes' requests and answers.
type Exchange struct {
	Ticket string `json:"ticket,omitempty"`
	Token  string `json:"token,omitempty"`
}

// Issue answers a request, whose token has been checked, with a ticket for that token.
func (t *Tickets) Issue(w http.ResponseWriter, r *http.Request) {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	issued := rand.Text()
	t.mu.Lock()
	if t.open == nil {
		t.open = map[string][]string{}
	}
	had := t.open[token]
	t.open[token] = append(had[max(len(had)+1-maxTickets, 0):], issued)
	t.mu.Unlock()
	time.AfterFunc(TicketLifetime, func() { t.take(issued) })
	answer(w, Exchange{Ticket: issued})
}

// Redeem answers a ticket with its token. It needs no other.
func (t *Tickets) Redeem(w http.ResponseWriter, r *http.Request) {
	var given Exchange
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&given); err != nil {
		http.Error(w, "the body must be JSON with a ticket", http.StatusBadRequest)
	} else if token := t.take(given.Ticket); token == "" {
		http.Error(w, "the ticket has been used, or is too old", http.StatusNotFound)
	} else {
		answer(w, Exchange{Token: token})
	}
}

func (t *Tickets) take(name string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	for token, tickets := range t.open {
		if i := slices.Index(tickets, name); i >= 0 {
			t.open[token] = slices.Delete(tickets, i, i+1)
			if len(tickets) == 1 {
				delete(t.open, token)
			}
			return token
		}
	}
	return ""
}

func answer(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(body) // fails only when the browser has gone
}
