// Package nr is a standard gNB and a standard UE, for tests and the lab. They speak NGAP, NAS and GTP-U to an edge, and share
// no procedure's code with it: only the libraries that code the messages, and the SIM's Milenage.
//
// They check what real ones would depend on, such as that the gNB's key is the one the UE derives, and report whatever is
// wrong to Network.Fault. They are pure state machines. All of one Network's must be called from one goroutine: the
// simulation's, or a Loop's.
package nr

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"baton/internal/model/federation"
)

// Clock runs f after d. Functions that are due at the same time run in the order they were given.
type Clock interface {
	After(d time.Duration, f func())
}

// Network is what a set of gNBs and UEs have in common.
type Network struct {
	MCC, MNC string
	Access   federation.Access // with its defaults filled in
	HomeKey  [32]byte          // the public key that SIMs conceal their IMSI with
	Clock    Clock
	Rand     io.Reader
	// Fault is told of each thing that an edge did against the standard.
	Fault func(error)
	// Radio is the delay between a UE and its gNB, each way. Retune is how long a UE is deaf as it changes gNB.
	Radio, Retune time.Duration
}

func (n *Network) fault(format string, args ...any) { n.Fault(fmt.Errorf(format, args...)) }

// must reports an error in coding a message of this package's own, and returns b.
func (n *Network) must(b []byte, err error) []byte {
	if err != nil {
		n.Fault(err)
	}
	return b
}

func (n *Network) servingName() string {
	return fmt.Sprintf("5G:mnc%03s.mcc%s.3gppnetwork.org", n.MNC, n.MCC)
}

// derive is the key derivation function of TS 33.220 B.2.
func derive(key []byte, fc byte, parameters ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte{fc})
	for _, p := range parameters {
		mac.Write(p)
		mac.Write(binary.BigEndian.AppendUint16(nil, uint16(len(p))))
	}
	return mac.Sum(nil)
}

// Loop is a Clock in real time, and the one goroutine on which its Network's gNBs and UEs run.
type Loop struct {
	work chan func()
	done chan struct{}
	// later is what After was given, in the order in which it must run. Only the loop's goroutine touches it.
	// One timer serves all, since timers of their own would race, and the radio would then reorder.
	later []delayed
}

type delayed struct {
	at time.Time
	f  func()
}

// NewLoop starts a Loop.
func NewLoop() *Loop {
	l := &Loop{work: make(chan func(), 4096), done: make(chan struct{})}
	go l.run()
	return l
}

func (l *Loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case f := <-l.work:
			f()
		case <-timer.C:
		case <-l.done:
			return
		}
		for len(l.later) > 0 && time.Until(l.later[0].at) <= 0 {
			due := l.later[0].f
			l.later = l.later[1:]
			due()
		}
		if len(l.later) > 0 {
			timer.Reset(time.Until(l.later[0].at))
		}
	}
}

// Post has the loop run f. It is for other goroutines, and waits while the loop is far behind.
func (l *Loop) Post(f func()) {
	select {
	case l.work <- f:
	case <-l.done:
	}
}

// Do is Post that waits until f has run, or the loop has stopped.
func (l *Loop) Do(f func()) {
	ran := make(chan struct{})
	l.Post(func() {
		defer close(ran)
		f()
	})
	select {
	case <-ran:
	case <-l.done:
	}
}

// After implements Clock, for code that runs on the loop.
func (l *Loop) After(d time.Duration, f func()) {
	at := time.Now().Add(d)
	place := sort.Search(len(l.later), func(i int) bool { return l.later[i].at.After(at) })
	l.later = slices.Insert(l.later, place, delayed{at, f})
}

// Stop ends the loop.
func (l *Loop) Stop() { close(l.done) }
