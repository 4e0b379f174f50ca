package aka

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
)

func TestAESAlgorithmsAgreeWithFree5GCs(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for length := 1; length < 300; length++ {
		var key [16]byte
		message, count := make([]byte, length), &nas.Count{Count: uint32(random.Uint64() >> 40)}
		_, _ = random.Read(key[:])
		_, _ = random.Read(message)
		theirs := &nas.SecCtx{
			Bearer: nas.Bearer3GPP, UplinkCount: count, DownlinkCount: count,
			CipheringAlg: ie.AlgCiphering(2), IntegrityAlg: ie.AlgIntegrity(2), KnasEnc: key, KnasInt: key,
		}
		for d, theirD := range map[Direction]nas.Direction{Uplink: nas.DirectionUplink, Downlink: nas.DirectionDownlink} {
			want, err := theirs.NASMacCalculate(theirD, message)
			if got := NIA2(&key, count.Count, d, message); err != nil || !bytes.Equal(got[:], want) {
				t.Fatalf("the MAC of %d bytes is %x, not %x (%v)", length, got, want, err)
			}
			want, err = theirs.NASEncrypt(theirD, message)
			got := bytes.Clone(message)
			if NEA2(&key, count.Count, d, got); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%d bytes are ciphered as %x, not %x (%v)", length, got, want, err)
			}
		}
	}
}
