package radio

import (
	"bytes"
	"math"
	"net/netip"
	"slices"
	"testing"

	"baton/internal/base/udp"
	"baton/internal/base/wire/wiretest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

type capture [][]byte

func (c *capture) Send(_ netip.AddrPort, data []byte) { *c = append(*c, slices.Clone(data)) }

var (
	key    = NewCipher(session.Key{1})
	header = Header{Kind: KindPacket, Hears: true, Replicas: session.NewReplicas(1, 2), Session: 7, Epoch: 2, Version: 3, Counter: 4}
)

func packet(size int) *frame.Packet {
	return new(frame.Pack(nil, frame.GatewayIncarnation(1<<29, 1<<31), frame.Data, 1<<40, append([]byte{0x45}, make([]byte, size-1)...)))
}

// longest is the origin that takes the most room.
var longest = &frame.Origin{ID: math.MaxUint64, Epoch: math.MaxUint32, Credit: math.MaxUint32}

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
			w.Packet(p, key, header, longest, packet(size))
		}
	}) {
		if len(datagram) > udp.MaxPayload || !r.Reset(datagram) || r.Node != 5 || r.Stream != 9 {
			t.Fatalf("a datagram of %d bytes from %v, stream %d", len(datagram), r.Node, r.Stream)
		}
		for ; r.Next(); size++ {
			body, _ := r.Open(key)
			var origin frame.Origin
			rest := origin.Parse(body)
			if r.Header != header || origin != *longest || !bytes.Equal(rest, packet(size).Bytes) {
				t.Fatalf("packet %d came as %d bytes from %+v, %+v", size, len(rest), origin, r.Header)
			}
		}
	}
	if size != session.MTU+1 {
		t.Errorf("the packets end before size %d", size)
	}
}

func TestEveryBitOfASealedRecordIsProtected(t *testing.T) {
	good := written(func(w *Writer, p Path) { w.Packet(p, key, header, nil, packet(20)) })[0]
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
		w.Packet(p, key, header, nil, packet(20))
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
	})
}

func FuzzClearMessages(f *testing.F) { wiretest.FuzzUnion(f, clearMessages) }

func FuzzSignals(f *testing.F) { wiretest.FuzzUnion(f, signals) }

func TestNearlyFullDatagramsHaveOneSize(t *testing.T) {
	datagrams := written(func(w *Writer, p Path) {
		for i := range 1000 {
			w.Packet(p, key, header, nil, packet(60+i%53))
		}
		w.Packet(p, key, header, nil, packet(session.MTU))
		w.Packet(p, key, header, nil, packet(200))
		w.Packet(p, key, header, nil, packet(session.MTU))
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

func TestTheLongestReportFitsADatagram(t *testing.T) {
	m := Report{Number: math.MaxUint32, Acknowledged: math.MaxUint32, Spent: session.Spend{CreditVersion: math.MaxUint32, Bytes: math.MaxUint64, ShortOf: math.MaxUint64}}
	m.Open = Open{Credit: math.MaxUint32, Bytes: math.MaxInt64, ToPhones: math.MaxInt64}
	for range MaxCounts {
		m.Counts = append(m.Counts, session.Count{Account: session.Account{Session: math.MaxUint64, Credit: math.MaxUint32}, Kind: session.Receipt, Receiver: math.MaxUint64, Bytes: math.MaxUint64})
	}
	for range MaxTaken {
		m.Taken = append(m.Taken, Taken{Origin: math.MaxUint64, High: math.MaxUint64})
	}
	datagrams := written(func(w *Writer, p Path) { w.Signal(p, key, header, &m) })
	if len(datagrams) != 1 || len(datagrams[0]) > udp.MaxPayload {
		t.Errorf("it takes %d datagrams, the first of %d bytes", len(datagrams), len(datagrams[0]))
	}
}

func TestAWindowTakesEachCounterOnceAndNoneThatItCannotJudge(t *testing.T) {
	var w Window
	for _, step := range []struct {
		counter uint32
		fresh   bool
	}{{100, true}, {100, false}, {37, true}, {37, false}, {36, false}, {300, true}, {299, true}, {100, false}} {
		if w.Fresh(step.counter) != step.fresh {
			t.Errorf("counter %d: fresh should be %v", step.counter, step.fresh)
		}
	}
	w.Close()
	if w.Fresh(298) || !w.Fresh(301) {
		t.Error("a closed window should take only higher counters")
	}
}
