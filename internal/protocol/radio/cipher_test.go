package radio

import (
	"testing"

	"baton/internal/model/session"
)

func TestOnlyAPacketExpandsAKey(t *testing.T) {
	c := Cipher{Key: session.Key{1}}
	if c.For(KindSignal); c.Packets != nil {
		t.Error("a signal has expanded the key")
	}
	var s scratch
	for _, kind := range []Kind{KindSignal, KindPacket} {
		sealed := c.aead(kind, &s).Seal(nil, s.nonce[:], make([]byte, 4), nil)
		for _, try := range []struct {
			key   session.Key
			kind  Kind
			opens bool
		}{{c.Key, kind, true}, {session.Key{2}, kind, false}, {c.Key, KindSignal + KindPacket - kind, false}} {
			if _, err := (&Cipher{Key: try.key}).aead(try.kind, &s).Open(nil, s.nonce[:], sealed, nil); (err == nil) != try.opens {
				t.Errorf("kind %d, opened as %d under key %x: %v", kind, try.kind, try.key, err)
			}
		}
	}
	if c.Packets == nil {
		t.Error("the expanded key was not kept")
	}
}

// BenchmarkIdlePhone seals a request and its answer, for a phone whose key has not been expanded.
func BenchmarkIdlePhone(b *testing.B) {
	for name, kind := range map[string]Kind{"as signals": KindSignal, "as packets": KindPacket} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			body, s := make([]byte, 40, 40+tagBytes), new(scratch)
			for b.Loop() {
				c := Cipher{Key: session.Key{1}}
				for range 2 {
					c.aead(kind, s).Seal(body[:0], s.nonce[:], body, s.data[:])
				}
			}
		})
	}
}
