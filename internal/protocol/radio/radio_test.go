package radio

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"baton/internal/base/udp"
	"baton/internal/base/wire/wiretest"
	"baton/internal/model/session"
)

type capture [][]byte

func (c *capture) Send(_ netip.AddrPort, data []byte) { *c = append(*c, slices.Clone(data)) }

var (
	key    = NewCipher(session.Key{1})
	header = Header{Kind: KindPacket, Session: 7, Epoch: 2, Version: 3, Counter: 4}
)

func packet(size int) session.Packet { return append([]byte{0x45}, make([]byte, size-1)...) }

func written(write func(*Writer, Path)) (out capture) {
	w := NewWriter(&out, 9)
	write(w, Path{To: 1, Node: 5})
	w.Flush()
	return out
}

func TestBundlesFitThePathAndKeepTheirOrder(t *testing.T) {
	size, r := 20, Reader{}
	for _, datagram := range written(func(w *Writer, p Path) {
		for size := 20; size <= session.MTU; size++ {
			w.Packet(p, key, header, session.Number(size), packet(size))
		}
	}) {
		if len(datagram) > udp.MaxPayload || !r.Reset(datagram) || r.Node != 5 || r.Stream != 9 {
			t.Fatalf("a datagram of %d bytes from %v, stream %d", len(datagram), r.Node, r.Stream)
		}
		for ; r.Next(); size++ {
			body, _ := r.Open(key)
			if n, ip, ok := PacketOf(body); !ok || r.Header != header || int(n) != size || !bytes.Equal(ip, packet(size)) {
				t.Fatalf("packet %d came as %d, %d bytes, %+v", size, n, len(ip), r.Header)
			}
		}
	}
	if size != session.MTU+1 {
		t.Errorf("the packets end before size %d", size)
	}
}

func TestEveryBitOfASealedRecordIsProtected(t *testing.T) {
	good := written(func(w *Writer, p Path) { w.Packet(p, key, header, 1, packet(20)) })[0]
	for bit := range 8 * len(good) {
		var r Reader
		bad := slices.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if r.Reset(bad) && r.Next() && r.Kind != KindClear {
			if _, ok := r.Open(key); ok {
				t.Errorf("it opens with bit %d of byte %d changed", bit%8, bit/8)
			}
		}
	}
}

func FuzzDatagram(f *testing.F) {
	f.Add(written(func(w *Writer, p Path) {
		w.Clear(p, &Attach{SUCI: []byte{1}})
		w.Signal(p, key, header, &Heard{Target: 1})
		w.Packet(p, key, header, 1, packet(20))
	})[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Reader
		r.Reset(slices.Clone(data))
		for records := 1; r.Next(); records++ {
			if records*clearHeader > len(data) {
				t.Fatal("more records than the datagram can hold")
			}
			if r.Kind == KindClear {
				r.Clear()
			} else if _, ok := r.Open(key); ok && r.Session != header.Session {
				t.Fatalf("a forged record opens: %+v", r.Header)
			}
		}
		if _, ip, ok := PacketOf(data); ok && !ip.Valid() {
			t.Fatal("an invalid packet is accepted")
		}
	})
}

func FuzzClearMessages(f *testing.F) { wiretest.FuzzUnion(f, clearMessages) }

func FuzzSignals(f *testing.F) { wiretest.FuzzUnion(f, signals) }

func TestNearlyFullDatagramsHaveOneSize(t *testing.T) {
	datagrams := written(func(w *Writer, p Path) {
		for i := range 1000 {
			w.Packet(p, key, header, 1, packet(60+i%53))
		}
		w.Packet(p, key, header, 1, packet(session.MTU))
		w.Packet(p, key, header, 1, packet(200))
		w.Packet(p, key, header, 1, packet(session.MTU))
	})
	sizes := map[int]int{}
	for _, d := range datagrams[:len(datagrams)-4] {
		sizes[len(d)]++
	}
	if len(sizes) != 1 || sizes[udp.MaxPayload] == 0 {
		t.Errorf("sizes: %v", sizes)
	}
	if roomy := datagrams[len(datagrams)-2]; len(roomy) > 300 {
		t.Errorf("a datagram with one packet of 200 bytes was padded to %d", len(roomy))
	}
}
