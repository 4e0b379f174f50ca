package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// RoamingStep is a step in the registration of a partner's subscriber. Package roaming has the whole.
type RoamingStep uint8

// The steps, with what the edge gives and what it gets.
const (
	PartnerChallenge RoamingStep = iota + 1 // SUCI, for RAND and AUTN
	PartnerResync                           // AUTS, for RAND and AUTN
	PartnerConfirm                          // the UE's RESStar, for IMSI and KAMF
	HomeChallenge                           // the home's RAND, for the RESStar that answers it
)

// ConcealedForGround begins a SUCI that is an IMSI under this federation's own home key, in hexadecimal. It came with level 7.
const ConcealedForGround = "concealed-"

// AskRoaming asks a ground node to take a step. All those of one registration go to one node.
type AskRoaming struct {
	Number        uint64 // the edge's name for the registration
	Step          RoamingStep
	Partner       string
	SUCI          string // as TS 29.503 Annex C writes it
	AUTS          [14]byte
	RAND, RESStar [16]byte
}

// Code implements wire.Coder.
func (m *AskRoaming) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Step)
	c.String(&m.Partner)
	c.String(&m.SUCI)
	c.Fixed(m.AUTS[:])
	c.Fixed(m.RAND[:])
	c.Fixed(m.RESStar[:])
}

// Roaming answers it.
type Roaming struct {
	Number uint64
	Step   RoamingStep
	// Cause is CauseAuthentication for a wrong RES*, CauseUnknownSubscriber if the partner refuses the SIM, and CauseHomeBusy if a later try may succeed.
	Cause               session.Cause
	RAND, AUTN, RESStar [16]byte
	IMSI                session.IMSI
	KAMF                [32]byte
}

// Code implements wire.Coder.
func (m *Roaming) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Step)
	wire.Int(c, &m.Cause)
	c.Fixed(m.RAND[:])
	c.Fixed(m.AUTN[:])
	c.Fixed(m.RESStar[:])
	c.Fixed(m.IMSI[:])
	c.Fixed(m.KAMF[:])
}
