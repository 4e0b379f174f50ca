package frame

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

var aGateway = GatewayIncarnation(session.CoreID(7).Shard(0).Node(2), 1<<27)

// rtp is a voice frame of 88 bytes, with a right header checksum.
func rtp(change func(ip []byte)) session.Packet {
	ip := append([]byte{0x45, 0xb8, 0, 88, 0, 0, 0x40, 0, 64, 17, 0, 0, 100, 64, 0, 1, 192, 0, 2, 1, 0x13, 0x8c, 0x13, 0x8e, 0, 68, 0xab, 0xcd}, bytes.Repeat([]byte{7}, 60)...)
	change(ip)
	be.PutUint16(ip[10:], headerChecksum(ip))
	return ip
}

func roundTrip(t *testing.T, ip session.Packet, class Class) (packedBytes int) {
	t.Helper()
	packed := Pack(nil, aGateway, class, 300, ip)
	var parsed Packet
	if !parsed.Parse(packed.Bytes) || !reflect.DeepEqual(parsed, packed) {
		t.Fatalf("%x was packed as %+v, and parsed as %+v", ip, packed, parsed)
	}
	got := parsed.Unpack(new([session.MTU]byte))
	if !bytes.Equal(got, ip) {
		t.Fatalf("%x came back as %x", ip, got)
	}
	return len(packed.Bytes)
}

func TestTheHeaderChecksumIsThatOfRFC791(t *testing.T) {
	header := []byte{0x45, 0, 0, 0x73, 0, 0, 0x40, 0, 0x40, 0x11, 0xff, 0xff, 0xc0, 0xa8, 0, 1, 0xc0, 0xa8, 0, 0xc7}
	got := headerChecksum(header)
	if got != 0xb861 {
		t.Errorf("the checksum is %#x, want 0xb861", got)
	}
}

func TestVoiceIsShorterWhenPacked(t *testing.T) {
	for name, c := range map[string]struct {
		change func([]byte)
		bytes  int
	}{
		"plain":                  {func([]byte) {}, 82},
		"that may be fragmented": {func(ip []byte) { ip[6] = 0 }, 82},
		"with an identification": {func(ip []byte) { ip[5] = 9 }, 86},
		"tagged":                 {func(ip []byte) { ip[6] |= 0x80 }, 82},
		"a first fragment":       {func(ip []byte) { ip[6] = 0x20 }, 96},
	} {
		got := roundTrip(t, rtp(c.change), Voice)
		if got != c.bytes {
			t.Errorf("%s: %d bytes, want %d", name, got, c.bytes)
		}
	}
}

func TestEveryPacketComesBackToTheBit(t *testing.T) {
	good := rtp(func([]byte) {})
	for bit := range 8 * udpHeaders {
		flip := func(ip []byte) { ip[bit/8] ^= 1 << (bit % 8) }
		badSum := bytes.Clone(good)
		flip(badSum)
		for _, ip := range []session.Packet{rtp(flip), badSum} {
			if ip.Valid() {
				roundTrip(t, ip, Data)
			}
		}
	}
	random := rand.NewChaCha8([32]byte{})
	for size := ipHeader; size <= session.MTU; size++ {
		ip := make(session.Packet, size)
		_, _ = random.Read(ip)
		ip[0] = 0x40 | ip[0]&0xf
		roundTrip(t, ip, Data)
	}
}

// A phone of an earlier release packs any packet whole, also one that has the reserved flag.
func TestOnlyAPacketsFormCanTagIt(t *testing.T) {
	for _, tagged := range []bool{false, true} {
		ip := rtp(func(ip []byte) { ip[9] = 6 })
		ip.Readdress(ip.Source(), ip.Destination(), tagged)
		p := Pack(nil, aGateway, Data, 1, ip)
		if p.Tagged() != tagged {
			t.Errorf("%x is packed as %x", ip, p.Bytes)
		}
		p.Bytes[p.restAt+6] ^= 0x80
		if p.Parse(p.Bytes) {
			t.Errorf("%x passes, though its form and its header disagree", p.Bytes)
		}
	}
}

func TestOnlyMarkedUDPMayBeStampedAsVoice(t *testing.T) {
	for name, change := range map[string]func([]byte){"TCP": func(ip []byte) { ip[9] = 6 }, "unmarked": func(ip []byte) { ip[1] = 0 }} {
		var p Packet
		if p.Parse(Pack(nil, aGateway, Voice, 1, rtp(change)).Bytes) {
			t.Errorf("%s passes as voice", name)
		}
	}
}

func examples() []Frame {
	packet := Pack(nil, GatewayIncarnation(session.CoreID(9999).Shard(0).Node(6), math.MaxUint32), Voice, maxVarint, rtp(func([]byte) {}))
	phone := Origin{ID: math.MaxUint64, Epoch: math.MaxUint32, Credit: math.MaxUint32}
	short := Origin{ID: 0xffff, Epoch: 3, Credit: 4}
	return []Frame{
		{Kind: Uplink, Leg: 1, Origin: short, Replicas: session.NewReplicas(2, 0), Packet: packet},
		{Kind: Uplink, Origin: short, Ticket: session.Ticket{1}, Packet: packet},
		{Kind: Outbound, Origin: phone, Packet: packet},
		{Kind: Inbound, Origin: Origin{ID: MaxGatewayOrigin - 1}, Packet: packet},
		{Kind: Downlink, Hops: MaxHops, Copied: true, Origin: phone, Packet: packet},
		{Kind: Claim, Origin: phone, Ticket: session.Ticket{2}, Address: 5, Target: math.MaxUint32, Replicas: session.NewReplicas(0, 1)},
		{Kind: Visit, Origin: phone, Packet: packet},
		{Kind: Found, Origin: phone, Address: 6, Target: 7, Phase: session.Released},
		{Kind: Inbound, Origin: phone, Packet: PackNote(nil, 1, 2, PhoneIncarnation(3, 4), &Use{Ask{5, Uneven, Copy{Voice, 6, 1}}, 7})},
		{Kind: Outbound, Origin: Origin{ID: phone.ID, Credit: math.MaxUint32}, Packet: packet},
		{Kind: Downlink, Origin: Origin{ID: 7, Ack: Ack{GatewayIncarnation(5<<16, 9), 3, maxVarint}}, Packet: packet},
	}
}

func TestEveryKindOfFrameComesBack(t *testing.T) {
	for _, want := range examples() {
		header := want.AppendHeader(nil)
		var got Frame
		if len(header) > MaxHeader || !got.Parse(append(header, want.Packet.Bytes...)) || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v came back as %+v, with a header of %d bytes", want, got, len(header))
		}
		for cut := range header {
			if got.Parse(header[:cut]) {
				t.Errorf("a frame of kind %d is accepted with only %d bytes", want.Kind, cut)
			}
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, e := range examples() {
		f.Add(append(e.AppendHeader(nil), e.Packet.Bytes...))
	}
	for _, body := range []wire.Coder{&Answer{Ack{By: 7, Credit: 2, Taken: 900}, 1000}, &Close{}} {
		e := examples()[0]
		note := append(e.AppendHeader(nil), PackNote(nil, 1, 2, 3, body).Bytes...)
		f.Add(note)
		f.Add(note[:len(note)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got Frame
		if !got.Parse(data) || got.Packet.Bytes == nil {
			return
		}
		if got.Packet.Note() {
			body, isAnswer := got.Packet.Body().(*Answer)
			if m, isOne := got.Packet.Answer(); isOne != isAnswer || isOne && m != *body {
				t.Fatalf("%+v is read as %+v", body, m)
			}
			return
		}
		p := &got.Packet
		ip := p.Unpack(new([session.MTU]byte))
		if !ip.Valid() || len(ip) != p.Size || ip.Source() != p.Source || ip.Destination() != p.Destination || p.Class == Voice && !ip.Voice() {
			t.Fatalf("%+v unpacks as %x", p, ip)
		}
	})
}
