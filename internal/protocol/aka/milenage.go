package aka

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
)

// Keys are a SIM's long-term secrets.
type Keys struct{ K, OPc [16]byte }

// DeriveOPc combines a SIM's K with the operator's OP (TS 35.206 clause 4.1).
func DeriveOPc(k, op [16]byte) [16]byte {
	var opc [16]byte
	newAES(k[:]).Encrypt(opc[:], op[:])
	subtle.XORBytes(opc[:], opc[:], op[:])
	return opc
}

// newAES takes a 16-byte key, which aes.NewCipher cannot refuse.
func newAES(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	return block
}

// milenage is the functions f1 to f5* of TS 35.206 clause 4.1 for one RAND.
// They share one key schedule and the value TEMP.
type milenage struct {
	block     cipher.Block
	opc, temp [16]byte
	scratch   [16]byte // what block works on; a local would escape once per call
}

func newMilenage(k Keys, rand [16]byte) *milenage {
	m := &milenage{block: newAES(k.K[:]), opc: k.OPc}
	subtle.XORBytes(m.temp[:], rand[:], m.opc[:])
	m.block.Encrypt(m.temp[:], m.temp[:])
	return m
}

// out is E(mask ⊕ rot(in ⊕ OPc)) ⊕ OPc, the shape of OUT1 to OUT5.
func (m *milenage) out(in [16]byte, rotateBytes int, mask [16]byte) (out [16]byte) {
	for i := range m.scratch {
		from := (i + rotateBytes) & 15
		m.scratch[i] = mask[i] ^ in[from] ^ m.opc[from]
	}
	m.block.Encrypt(m.scratch[:], m.scratch[:])
	subtle.XORBytes(out[:], m.scratch[:], m.opc[:])
	return out
}

// macs is f1 and f1*.
func (m *milenage) macs(sqn [6]byte, amf [2]byte) (macA, macS [8]byte) {
	var in [16]byte
	copy(in[:], sqn[:])
	copy(in[6:], amf[:])
	copy(in[8:], in[:8])
	out := m.out(in, 8, m.temp)
	return [8]byte(out[:8]), [8]byte(out[8:])
}

// resAndAK is f2 and f5.
func (m *milenage) resAndAK() (res [8]byte, ak [6]byte) {
	out := m.out(m.temp, 0, [16]byte{15: 1})
	return [8]byte(out[8:]), [6]byte(out[:6])
}

// ckAndIK is f3 followed by f4.
func (m *milenage) ckAndIK() (both [32]byte) {
	*(*[16]byte)(both[:16]) = m.out(m.temp, 4, [16]byte{15: 2})
	*(*[16]byte)(both[16:]) = m.out(m.temp, 8, [16]byte{15: 4})
	return both
}

// akStar is f5*.
func (m *milenage) akStar() [6]byte {
	out := m.out(m.temp, 12, [16]byte{15: 8})
	return [6]byte(out[:6])
}
