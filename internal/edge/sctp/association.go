package sctp

import (
	"errors"
	"net/netip"
	"sync"

	"baton/internal/edge/sctp/assoc"
)

// association is an Association in user space. Its endpoint's lock guards it.
type association struct {
	endpoint *endpoint
	state    *assoc.Association
	changed  sync.Cond
	slot     []byte // in the endpoint's memory
}

func (a *association) Peer() netip.AddrPort { return a.state.Peer() }

func (a *association) Streams() uint16 {
	a.endpoint.mu.Lock()
	defer a.endpoint.mu.Unlock()
	return a.state.Streams()
}

func (a *association) Read() (Message, error) {
	a.endpoint.mu.Lock()
	defer a.endpoint.mu.Unlock()
	for {
		if m, ok := a.state.Read(); ok {
			if a.state.OwesSack() {
				a.endpoint.flushSoon()
			}
			return m, nil
		}
		if err := a.state.Err(); err != nil {
			return Message{}, err
		}
		a.changed.Wait()
	}
}

func (a *association) Write(m Message) error {
	a.endpoint.mu.Lock()
	defer a.endpoint.mu.Unlock()
	err := a.state.Write(m)
	for ; errors.Is(err, assoc.ErrFull) || errors.Is(err, assoc.ErrNotReady); err = a.state.Write(m) {
		a.changed.Wait()
	}
	a.endpoint.flushSoon()
	return err
}

func (a *association) Abort() {
	e := a.endpoint
	e.mu.Lock()
	a.state.Abort()
	e.flush()
	e.mu.Unlock()
	if e.admit == nil {
		_ = e.link.Close() // it has no other use
	}
}
