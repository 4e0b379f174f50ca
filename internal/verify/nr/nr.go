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
	// AfterPackets calls f once a gNB has been given every packet that was sent before the N2 message in hand.
	// A tunnel then closes. If it is nil, a tunnel outlasts its release by releaseTime.
	AfterPackets func(f func())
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
