package aka

import (
	"crypto/ecdh"
	"testing"

	"github.com/cloudflare/circl/dh/x25519"
	library "github.com/free5gc/util/milenage"

	"baton/internal/model/session"
)

// BenchmarkAttach is all the cryptography of one authentication, at each end.
func BenchmarkAttach(b *testing.B) {
	d := newDice()
	k, home, ephemeral, challenge := d.keys(), d.key(), d.key(), d.block()
	imsi, public := must(session.ParseIMSI("001010000000001")), PublicKey(home)
	suci, v := Conceal(imsi, 2, public, ephemeral), NewVector(k, 32, challenge, network)
	b.Run("home", func(b *testing.B) {
		for b.Loop() {
			KAMF(KSEAF(NewVector(k, 32, challenge, network).KAUSF, network), must(Reveal("001", "01", suci, home)))
		}
	})
	b.Run("phone", func(b *testing.B) {
		for b.Loop() {
			Conceal(imsi, 2, public, ephemeral)
			KAMF(KSEAF(Respond(k, 0, v.RAND, v.AUTN, network).KAUSF, network), imsi)
		}
	})
	b.Run("vector", func(b *testing.B) {
		for b.Loop() {
			NewVector(k, 32, challenge, network)
		}
	})
}

// BenchmarkChoices sets each primitive beside the one that was not chosen.
func BenchmarkChoices(b *testing.B) {
	d := newDice()
	k, challenge, sqn := d.keys(), d.block(), sqnBytes(32)
	private, peer := x25519.Key(d.key()), x25519.Key(PublicKey(d.key()))
	stdPrivate, stdPeer := must(ecdh.X25519().NewPrivateKey(private[:])), must(ecdh.X25519().NewPublicKey(peer[:]))
	var out x25519.Key
	for _, c := range []struct {
		name string
		run  func()
	}{
		{"shared/circl", func() { x25519.Shared(&out, &private, &peer) }},
		{"shared/ecdh", func() { must(stdPrivate.ECDH(stdPeer)) }},
		{"public/circl", func() { PublicKey(private) }},
		{"public/ecdh", func() { must(ecdh.X25519().NewPrivateKey(private[:])) }},
		{"milenage/direct", func() {
			m := newMilenage(k, challenge)
			m.macs(sqn, [2]byte{})
			m.resAndAK()
			m.ckAndIK()
		}},
		{"milenage/free5gc", func() {
			if _, _, _, _, err := library.GenerateAKAParameters(k.OPc[:], k.K[:], challenge[:], sqn[:], []byte{0, 0}); err != nil {
				b.Fatal(err)
			}
		}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.run()
			}
		})
	}
}
