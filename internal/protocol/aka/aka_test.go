package aka

import (
	"bytes"
	"math/rand/v2"
	"testing"

	library "github.com/free5gc/util/milenage"
	"github.com/free5gc/util/ueauth"

	"baton/internal/model/session"
)

const network = "5G:mnc001.mcc001.3gppnetwork.org"

// dice gives the same bytes on every run.
type dice struct{ *rand.Rand }

func newDice() dice { return dice{rand.New(rand.NewPCG(33, 501))} }

func (d dice) key() (b [32]byte) {
	for i := range b {
		b[i] = byte(d.Uint32())
	}
	return b
}

func (d dice) block() [16]byte {
	b := d.key()
	return [16]byte(b[:])
}

func (d dice) keys() Keys { return Keys{d.block(), d.block()} }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func same(t *testing.T, what string, got, want []byte) {
	t.Helper()
	if !bytes.Equal(got, want) {
		t.Fatalf("%s is %x, want %x", what, got, want)
	}
}

func libraryKDF(key []byte, fc string, params ...[]byte) []byte {
	var framed [][]byte
	for _, p := range params {
		framed = append(framed, p, ueauth.KDFLen(p))
	}
	return must(ueauth.GetKDFValue(key, fc, framed...))
}

func TestAgreesWithFree5GC(t *testing.T) {
	d := newDice()
	imsi := must(session.ParseIMSI("00101000000001"))
	for i := range 500 {
		k, op, challenge, sqn := d.keys(), d.block(), d.block(), d.Uint64N(MaxSQN+1)
		name := network + string(bytes.Repeat([]byte{'x'}, i)) // some outgrow the buffer, and one length byte
		k.OPc = DeriveOPc(k.K, op)
		same(t, "OPc", k.OPc[:], must(library.GenerateOPc(k.K[:], op[:])))

		plain := sqnBytes(sqn)
		ik, ck, res, autn, err := library.GenerateAKAParameters(k.OPc[:], k.K[:], challenge[:], plain[:], []byte{0x80, 0})
		if err != nil {
			t.Fatal(err)
		}
		key := append(bytes.Clone(ck), ik...)
		v := NewVector(k, sqn, challenge, name)
		kseaf := KSEAF(v.KAUSF, name)
		kamf := KAMF(kseaf, imsi)
		same(t, "AUTN", v.AUTN[:], autn)
		same(t, "XRES*", v.XRESStar[:], libraryKDF(key, ueauth.FC_FOR_RES_STAR_XRES_STAR_DERIVATION, []byte(name), challenge[:], res)[16:])
		same(t, "K_AUSF", v.KAUSF[:], libraryKDF(key, ueauth.FC_FOR_KAUSF_DERIVATION, []byte(name), autn[:6]))
		same(t, "K_SEAF", kseaf[:], libraryKDF(v.KAUSF[:], ueauth.FC_FOR_KSEAF_DERIVATION, []byte(name)))
		same(t, "K_AMF", kamf[:], libraryKDF(kseaf[:], ueauth.FC_FOR_KAMF_DERIVATION, []byte("00101000000001"), []byte{0, 0}))

		r := Respond(k, sqn, challenge, v.AUTN, name)
		same(t, "AUTS", r.AUTS[:], must(library.GenerateAUTS(k.OPc[:], k.K[:], challenge[:], plain[:])))
	}
}

func TestSIMAcceptsAChallengeOnce(t *testing.T) {
	d := newDice()
	k := d.keys()
	v := NewVector(k, 64, d.block(), network)
	want := Response{Outcome: Accepted, SQN: 64, RESStar: v.XRESStar, KAUSF: v.KAUSF}
	if r := Respond(k, 63, v.RAND, v.AUTN, network); r != want {
		t.Errorf("got %+v, want %+v", r, want)
	}
	if r := Respond(k, 64, v.RAND, v.AUTN, network); r != (Response{Outcome: SyncFailure, SQN: 64, AUTS: r.AUTS}) {
		t.Errorf("a replay gave %+v", r)
	}
	if r := Respond(k, 0, v.RAND, v.AUTN, network+"x"); r.RESStar == v.XRESStar || r.KAUSF == v.KAUSF {
		t.Error("another serving network got the same keys")
	}
}

func TestSIMRefusesAForgery(t *testing.T) {
	d := newDice()
	k := d.keys()
	v := NewVector(k, 64, d.block(), network)
	refused := Response{Outcome: MACFailure, SQN: 7}
	for field, b := range map[string]*[16]byte{"K": &k.K, "OPc": &k.OPc, "RAND": &v.RAND, "AUTN": &v.AUTN} {
		for bit := range 128 {
			b[bit/8] ^= 1 << (bit % 8)
			if r := Respond(k, 7, v.RAND, v.AUTN, network); r != refused {
				t.Fatalf("flipping bit %d of %s gave %+v", bit, field, r)
			}
			b[bit/8] ^= 1 << (bit % 8)
		}
	}
	for3G := newVector(k, 64, [2]byte{}, v.RAND, network)
	if r := Respond(k, 7, v.RAND, for3G.AUTN, network); r != refused {
		t.Errorf("a challenge without the separation bit gave %+v", r)
	}
}

func TestOneResynchronisationIsEnough(t *testing.T) {
	d := newDice()
	k := d.keys()
	aheads := []uint64{MaxSQN - 33, MaxSQN - 32, MaxSQN - 31, MaxSQN - 1}
	for bit := range 48 {
		aheads = append(aheads, 1<<bit, 1<<bit+d.Uint64N(1<<bit))
	}
	for _, ahead := range aheads {
		v := NewVector(k, 1, d.block(), network)
		r := Respond(k, ahead, v.RAND, v.AUTN, network)
		sqn, genuine := Resync(k, v.RAND, r.AUTS)
		next, ok := NextSQN(sqn)
		if r.Outcome != SyncFailure || !genuine || sqn != ahead || !ok {
			t.Fatalf("SIM at %#x: outcome %d, resynchronised to %#x (%v), next %#x (%v)", ahead, r.Outcome, sqn, genuine, next, ok)
		}
		v = NewVector(k, next, d.block(), network)
		if r := Respond(k, ahead, v.RAND, v.AUTN, network); r.Outcome != Accepted || r.SQN != next {
			t.Fatalf("SIM at %#x: the second challenge gave %+v", ahead, r)
		}
	}
	for _, last := range []uint64{MaxSQN, MaxSQN + 1, 1<<64 - 1} {
		if next, ok := NextSQN(last); ok {
			t.Errorf("%#x follows %#x", next, last)
		}
	}
}

func FuzzResync(f *testing.F) {
	d := newDice()
	k, challenge := d.keys(), d.block()
	genuine := newMilenage(k, challenge).auts(sqnBytes(12345))
	f.Add(genuine[:])
	for i := range genuine {
		damaged := genuine
		damaged[i] ^= 1
		f.Add(damaged[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var auts [14]byte
		copy(auts[:], data)
		if sqn, ok := Resync(k, challenge, auts); ok != (auts == genuine) || ok && sqn != 12345 {
			t.Errorf("%x gave %d, %v", auts, sqn, ok)
		}
	})
}
