package edge

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"baton/internal/edge/n2"
)

// A UE may leave in the middle of its rescue, and go back to an edge that has not heard of that. That edge gives it new 5G-TMSIs.
// Each follows from the last and from K_AMF, so the rescuer works them out, and knows the UE by those aliases until it has its new key.
//
// Invariant: a message changes nothing of such a UE by itself, since any former edge could have made it.

const (
	// namesAhead is how many renamings the aliases cover.
	namesAhead = 32
	// maxTried bounds the MACs that a stranger costs whose name is no alias. An edge of release 0.8.0 draws every name at random.
	maxTried = 64
)

// unclaimed is the UEs that await a new key.
type unclaimed struct {
	latest  []*ue
	aliases map[*ue][]n2.TMSI // the last is the one under which a message last had its MAC, if there are more than namesAhead
	byAlias map[n2.TMSI][]*ue
}

func (u *ue) awaitsNewKey() bool { return u.registered && (u.shared || u.former != nil) }

// nameAfter returns the 5G-TMSI that follows one. Without K_AMF nobody can link the two.
func (e *Edge) nameAfter(name n2.TMSI, keys *security) n2.TMSI {
	if name == 0 || keys.nia == 0 {
		return n2.TMSI(e.inLane(e.random()))
	}
	var input [36]byte
	binary.BigEndian.PutUint32(input[copy(input[:], keys.kamf[:]):], uint32(name))
	sum := sha256.Sum256(input[:])
	return n2.TMSI(e.inLane(binary.BigEndian.Uint32(sum[:])))
}

// noteUnclaimed gives an idle UE its aliases, if it awaits a new key.
func (e *Edge) noteUnclaimed(u *ue) {
	s := &e.unclaimed
	if !u.awaitsNewKey() || u.unauthenticated() || s.aliases[u] != nil { // a null MAC names nobody
		return
	}
	if s.aliases == nil {
		s.aliases, s.byAlias = map[*ue][]n2.TMSI{}, map[n2.TMSI][]*ue{}
	}
	s.latest = append(s.latest[max(len(s.latest)+1-maxTried, 0):], u)
	keys := &u.security
	if !u.shared {
		keys = u.former
	}
	for name := u.tmsi; len(s.aliases[u]) < namesAhead; {
		name = e.nameAfter(name, keys)
		s.add(u, name)
	}
}

func (s *unclaimed) add(u *ue, alias n2.TMSI) {
	s.aliases[u], s.byAlias[alias] = append(s.aliases[u], alias), append(s.byAlias[alias], u)
}

// review drops the aliases of a UE that has taken its new key, or has gone.
func (s *unclaimed) review(u *ue) {
	if len(s.aliases) > 0 && !u.awaitsNewKey() {
		s.drop(u)
	}
}

func (s *unclaimed) drop(u *ue) {
	aliases := s.aliases[u]
	if aliases == nil {
		return
	}
	for _, alias := range aliases {
		remove(s.byAlias, alias, u)
	}
	delete(s.aliases, u)
	s.latest = slices.DeleteFunc(s.latest, func(other *ue) bool { return other == u })
}

// knownAs returns the UEs that have a name, or have it as an alias.
func (e *Edge) knownAs(name n2.TMSI) []*ue {
	named := e.withName(name)
	for _, u := range e.unclaimed.byAlias[name] {
		if u.awaitsNewKey() {
			named = append(slices.Clip(named), u)
		}
	}
	return named
}

// guessAlias makes a stranger's name an alias of the one of the latest UEs that verifies its message.
func (e *Edge) guessAlias(name n2.TMSI, pdu []byte) {
	s := &e.unclaimed
	if len(s.latest) == 0 || name == 0 || name != claimedName(unverified(pdu)) || e.sender(name, pdu) != nil {
		return
	}
	i := slices.IndexFunc(s.latest, func(u *ue) bool { return u.opensWith(pdu) })
	if i < 0 {
		return
	}
	u := s.latest[i]
	if aliases := s.aliases[u]; len(aliases) > namesAhead {
		remove(s.byAlias, aliases[namesAhead], u)
		s.aliases[u] = aliases[:namesAhead]
	}
	s.add(u, name)
}

// adoptName gives a UE the name under which it has spoken. Its SIM has shown that, or an edge that may take it has said so.
func (e *Edge) adoptName(u *ue, name n2.TMSI) {
	if slices.Contains(u.names(), name) {
		return
	}
	for _, old := range u.names() {
		remove(e.byTMSI, old, u)
	}
	u.tmsi, u.formerTMSI = name, name
	e.byTMSI[name] = append(e.byTMSI[name], u)
	e.unclaimed.drop(u)
	e.noteUnclaimed(u)
	e.touch(u)
}
