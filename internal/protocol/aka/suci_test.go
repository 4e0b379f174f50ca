package aka

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/session"
)

func TestEveryIMSIShapeRoundTrips(t *testing.T) {
	d := newDice()
	home := d.key()
	for _, digits := range []string{"001010000000001", "000000000000000", "310410123456789", "999999999999999"} {
		for mncDigits := 2; mncDigits <= 3; mncDigits++ {
			for length := 4 + mncDigits; length <= 15; length++ {
				imsi := must(session.ParseIMSI(digits[:length]))
				out := Conceal(imsi, mncDigits, PublicKey(home), d.key())
				if got, err := Reveal(digits[:3], digits[3:3+mncDigits], out, home); got != imsi || err != nil {
					t.Errorf("%v with %d MNC digits came back as %v, %v", imsi, mncDigits, got, err)
				}
			}
		}
	}
}

// Annex C.3 step by step, on the standard library's X25519.
func TestConcealFollowsProfileA(t *testing.T) {
	d := newDice()
	for range 50 {
		homePrivate, ephemeralPrivate := d.key(), d.key()
		home, ephemeral := must(ecdh.X25519().NewPrivateKey(homePrivate[:])), must(ecdh.X25519().NewPrivateKey(ephemeralPrivate[:]))
		shared, public := must(ephemeral.ECDH(home.PublicKey())), ephemeral.PublicKey().Bytes()
		first := sha256.Sum256(slices.Concat(shared, []byte{0, 0, 0, 1}, public))
		second := sha256.Sum256(slices.Concat(shared, []byte{0, 0, 0, 2}, public))
		hidden := []byte{0x21, 0x43, 0x65, 0x87, 0xF9}
		cipher.NewCTR(must(aes.NewCipher(first[:16])), first[16:]).XORKeyStream(hidden, hidden)
		mac := hmac.New(sha256.New, second[:])
		mac.Write(hidden)

		got := Conceal(must(session.ParseIMSI("310410123456789")), 3, PublicKey(homePrivate), ephemeralPrivate)
		same(t, "the scheme output", got, slices.Concat(public, hidden, mac.Sum(nil)[:8]))
	}
}

func TestConcealRefuses(t *testing.T) {
	d := newDice()
	home, long, short := PublicKey(d.key()), must(session.ParseIMSI("001010000000001")), must(session.ParseIMSI("001011"))
	for name, out := range map[string][]byte{
		"a 1-digit MNC":   Conceal(long, 1, home, d.key()),
		"a 4-digit MNC":   Conceal(long, 4, home, d.key()),
		"no MSIN":         Conceal(short, 3, home, d.key()),
		"a zero home key": Conceal(long, 2, [32]byte{}, d.key()),
	} {
		if out != nil {
			t.Errorf("%s gave %x", name, out)
		}
	}
}

func TestRevealRefuses(t *testing.T) {
	d := newDice()
	home := d.key()
	sealed := func(msin ...byte) []byte { return seal(msin, PublicKey(home), d.key()) }
	good := sealed(0x21, 0x43, 0x65, 0x87, 0x09)
	for _, c := range []struct {
		mcc, mnc string
		out      []byte
		want     string
	}{
		{"01", "01", good, "MCC"},
		{"001", "1", good, "MNC"},
		{"001", "0x", good, "does not hold an IMSI"},
		{"001", "001", good, "does not hold an IMSI"}, // 16 digits
		{"001", "01", nil, "has 0 bytes"},
		{"001", "01", sealed(), "has 40 bytes"},
		{"001", "01", sealed(1, 2, 3, 4, 5, 6), "has 46 bytes"},
		{"001", "01", make([]byte, 45), "low order"},
		{"001", "01", seal([]byte{0x21}, PublicKey(d.key()), d.key()), "home network key"},
		{"001", "01", sealed(0x21, 0x4A), "does not hold an IMSI"},
		{"001", "01", sealed(0xF1, 0x43), "does not hold an IMSI"},
		{"001", "01", sealed(0x21, 0xFF), "does not hold an IMSI"},
	} {
		if imsi, err := Reveal(c.mcc, c.mnc, c.out, home); !errors.Is(err, ErrBadSUCI) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s %s %x gave %v, %v; want %q", c.mcc, c.mnc, c.out, imsi, err, c.want)
		}
	}
}

func FuzzReveal(f *testing.F) {
	d := newDice()
	home, imsi := d.key(), must(session.ParseIMSI("001010000000001"))
	genuine := Conceal(imsi, 2, PublicKey(home), d.key())
	f.Add(genuine)
	for bit := range 8 * len(genuine) {
		damaged := bytes.Clone(genuine)
		damaged[bit/8] ^= 1 << (bit % 8)
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, out []byte) {
		if got, err := Reveal("001", "01", out, home); (err == nil) != bytes.Equal(out, genuine) || err == nil && got != imsi {
			t.Errorf("%x gave %v, %v", out, got, err)
		}
	})
}

// Anyone can seal anything for the home, so what is inside needs fuzzing too.
func FuzzRevealSealed(f *testing.F) {
	d := newDice()
	home, ephemeral := d.key(), d.key()
	f.Add([]byte{0x21, 0xF3})
	f.Add([]byte{0xFF})
	f.Fuzz(func(t *testing.T, msin []byte) {
		out := seal(msin, PublicKey(home), ephemeral)
		if imsi, err := Reveal("001", "01", out, home); err == nil {
			same(t, "the IMSI concealed again", Conceal(imsi, 2, PublicKey(home), ephemeral), out)
		}
	})
}
