package aka

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/session"
)

// testSet is one published test set: names, and values that are mostly hex.
type testSet map[string]string

func (s testSet) bytes(name string) []byte   { return must(hex.DecodeString(s[name])) }
func (s testSet) block(name string) [16]byte { return [16]byte(s.bytes(name)) }
func (s testSet) key(name string) [32]byte   { return [32]byte(s.bytes(name)) }
func (s testSet) keys() Keys                 { return Keys{s.block("k"), s.block("opc")} }
func (s testSet) sqn() uint64                { return sqnNumber([6]byte(s.bytes("sqn"))) }

func (s testSet) vector(servingNetwork string) Vector {
	return newVector(s.keys(), s.sqn(), [2]byte(s.bytes("amf")), s.block("rand"), servingNetwork)
}

func (s testSet) expect(t *testing.T, got map[string][]byte) {
	t.Helper()
	for name, value := range got {
		same(t, name, value, s.bytes(name))
	}
}

// load reads 3GPP test data, which is not in the repository, from the folder that $BATON_3GPP_DATA names.
func load[T any](t *testing.T, name string) (data T) {
	t.Helper()
	dir := os.Getenv("BATON_3GPP_DATA")
	if dir == "" {
		t.Skip("BATON_3GPP_DATA names no folder of 3GPP test data")
	}
	text, err := os.ReadFile(filepath.Join(dir, name))
	if err := errors.Join(err, json.Unmarshal(text, &data)); err != nil {
		t.Fatal(err)
	}
	return data
}

func milenageSets(t *testing.T) map[string]testSet {
	t.Helper()
	sets := map[string]testSet{}
	for _, s := range load[struct{ Sets []testSet }](t, "milenage.json").Sets {
		sets[s["name"]] = s
	}
	if len(sets) == 0 {
		t.Fatal("no Milenage test sets")
	}
	return sets
}

func TestPublishedMilenage(t *testing.T) {
	for name, s := range milenageSets(t) {
		t.Run(name, func(t *testing.T) {
			m := newMilenage(s.keys(), s.block("rand"))
			opc := DeriveOPc(s.block("k"), s.block("op"))
			macA, macS := m.macs(sqnBytes(s.sqn()), [2]byte(s.bytes("amf")))
			res, ak := m.resAndAK()
			both, akStar, auts, v := m.ckAndIK(), m.akStar(), m.auts(sqnBytes(s.sqn())), s.vector(network)
			s.expect(t, map[string][]byte{
				"opc": opc[:], "mac_a": macA[:], "mac_s": macS[:], "res": res[:], "ck": both[:16], "ik": both[16:],
				"ak": ak[:], "ak_star": akStar[:], "autn": v.AUTN[:], "auts": auts[:],
			})
			if sqn, ok := Resync(s.keys(), s.block("rand"), auts); !ok || sqn != s.sqn() {
				t.Errorf("resynchronised to %#x, %v", sqn, ok)
			}
		})
	}
}

func TestKeyChainVectors(t *testing.T) {
	sets := milenageSets(t)
	vectors := load[struct{ Vectors []testSet }](t, "kdf5g.json").Vectors
	if len(vectors) == 0 {
		t.Fatal("no key chain vectors")
	}
	for _, s := range vectors {
		v := sets[s["milenage"]].vector(s["sn_name"])
		hres, kseaf := HRESStar(v.RAND, v.XRESStar), KSEAF(v.KAUSF, s["sn_name"])
		kamf := KAMF(kseaf, must(session.ParseIMSI(s["supi"])))
		s.expect(t, map[string][]byte{"k_ausf": v.KAUSF[:], "res_star": v.XRESStar[:], "hres_star": hres[:], "k_seaf": kseaf[:], "k_amf": kamf[:]})
	}
}

func TestPublishedSUCI(t *testing.T) {
	for _, s := range load[[]testSet](t, "suci.json") {
		if s["profile"] != "A" {
			continue
		}
		mcc, mnc := s["mcc_mnc"][:3], s["mcc_mnc"][3:]
		imsi, public := must(session.ParseIMSI(mcc+mnc+s["msin"])), PublicKey(s.key("hn_private"))
		s.expect(t, map[string][]byte{"hn_public": public[:], "scheme_output": Conceal(imsi, len(mnc), public, s.key("eph_private"))})
		if got, err := Reveal(mcc, mnc, s.bytes("scheme_output"), s.key("hn_private")); got != imsi || err != nil {
			t.Errorf("revealed %v, %v; want %v", got, err, imsi)
		}
		return
	}
	t.Fatal("no profile A test set")
}
