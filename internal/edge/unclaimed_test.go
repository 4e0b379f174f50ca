package edge

import (
	"testing"

	nas "github.com/free5gc/nas/message"

	"baton/internal/edge/n2"
)

// serviceRequest returns one that a UE has sent under a NAS COUNT.
func serviceRequest(t *testing.T, s *security, name n2.TMSI, count uint8) []byte {
	const mm = byte(nas.Epd5GSMobilityMgmtMsg)
	signed := []byte{count, mm, 0, byte(nas.MsgTypeSvcReq), 0x10, 0, 7, 0xf4, 0, 0, 0, 0, 0, byte(name)}
	mac, err := s.at(uint32(count)).NASMacCalculate(nas.DirectionUplink, signed)
	if err != nil {
		t.Fatal(err)
	}
	return append(append([]byte{mm, byte(nas.SecHdrTypeIntegrityProtected)}, mac...), signed...)
}

// Bug 3425. An edge that the UE has left goes on asking about its earlier message.
func TestAnEarlierMessageTakesNoNameFromAUEThatAwaitsItsNewKey(t *testing.T) {
	const oldName, newName n2.TMSI = 1, 2
	u := &ue{registered: true}
	u.context = context{tmsi: oldName, formerTMSI: oldName, shared: true, security: security{kamf: [32]byte{1}, nia: 2, uplink: 3}}
	e := &Edge{byTMSI: map[n2.TMSI][]*ue{oldName: {u}}}
	e.noteUnclaimed(u)
	earlier, later := serviceRequest(t, &u.security, oldName, 4), serviceRequest(t, &u.security, newName, 7)
	if e.sender(oldName, earlier) != u {
		t.Fatal("it is not known by its old name")
	}
	e.guessAlias(newName, later)
	e.guessAlias(oldName, earlier)
	if e.sender(newName, later) != u {
		t.Error("it is not known by its new name")
	}
}

// Bug 4160. An edge that once had the UE knows its keys.
func TestAForgedMessageChangesNothingOfAUEThatAwaitsItsNewKey(t *testing.T) {
	const name, madeUp n2.TMSI = 1, 2
	u := &ue{registered: true}
	u.context = context{tmsi: name, formerTMSI: name, shared: true, security: security{kamf: [32]byte{1}, nia: 2, uplink: 3}}
	e := &Edge{byTMSI: map[n2.TMSI][]*ue{name: {u}}}
	e.noteUnclaimed(u)
	own := serviceRequest(t, &u.security, name, 4)
	e.guessAlias(madeUp, serviceRequest(t, &u.security, madeUp, 200))
	if e.sender(name, own) != u {
		t.Error("its own message is refused")
	}
}
