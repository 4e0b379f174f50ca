package admin

import (
	"encoding/gob"

	"baton/internal/model/session"
)

// Confirm asks whether a phone's response to a Vector is right by the keys that its subscriber has now, and whether that may still attach.
type Confirm struct {
	IMSI           session.IMSI
	ServingNetwork string
	RAND, RESStar  [16]byte
}

// Confirmed answers Confirm. Cause is CauseNone on success.
type Confirmed struct{ Cause session.Cause }

func (Confirm) answer() (a Confirmed) { return a }

func init() {
	gob.Register(Confirm{})
	gob.Register(Confirmed{})
}
