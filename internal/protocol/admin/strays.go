package admin

import (
	"bytes"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Strays selects the roamers that live at another realm than their IMSI's default.
type Strays struct {
	Realms   []session.CoreID
	Prefixes []string // of the partners' IMSIs
}

// Has reports whether a subscriber of a realm is one.
func (s *Strays) Has(imsi session.IMSI, realm session.CoreID) bool {
	begins := func(prefix string) bool { return bytes.HasPrefix(imsi[:], []byte(prefix)) }
	return len(s.Realms) > 0 && federation.DefaultHome(s.Realms, imsi) != realm && slices.ContainsFunc(s.Prefixes, begins)
}
