package aka

// Quintet is a vector for IMS-AKA (TS 33.203 6.1).
type Quintet struct {
	RAND, AUTN, CK, IK [16]byte
	XRES               [8]byte
}

// NewQuintet makes a challenge for the IMS. Its separation bit is clear, so no UE takes it from a 5G network:
// whoever holds CK and IK could otherwise derive K_AUSF under any name. The sqn must not exceed MaxSQN.
func NewQuintet(k Keys, sqn uint64, rand [16]byte) Quintet {
	m := newMilenage(k, rand)
	res, ak := m.resAndAK()
	keys := m.ckAndIK()
	return Quintet{RAND: rand, AUTN: m.autn(sqn, ak, [2]byte{}), CK: [16]byte(keys[:16]), IK: [16]byte(keys[16:]), XRES: res}
}

// RespondToIMS is Respond for a challenge of the IMS. The quintet is what the SIM derives, if it has accepted.
func RespondToIMS(k Keys, highestSQN uint64, rand, autn [16]byte) (Response, Quintet) {
	m := newMilenage(k, rand)
	_, ak := m.resAndAK()
	r := m.verify(highestSQN, autn, ak, true)
	if r.Outcome != Accepted {
		return r, Quintet{}
	}
	return r, NewQuintet(k, r.SQN, rand)
}
