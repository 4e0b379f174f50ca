package radio

import (
	"crypto/cipher"
	"encoding/binary"
	"net/netip"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Path is where a record goes, and which node is the core's end of it.
type Path struct {
	To   session.Endpoint
	Node session.NodeID
}

// Writer bundles records by destination until Flush.
type Writer struct {
	Records, Datagrams uint64 // sent so far
	Level              uint8  // a core's, for the datagrams that it begins next

	out     udp.Sender
	stream  uint64
	bundles []bundle // the first len(index) are open; the rest keep their buffers
	index   map[session.Endpoint]int
	last    int
	scratch scratch
	reader  Reader
	message []byte
	class   byte // the second byte of the datagram for the next record
}

type bundle struct {
	to  session.Endpoint
	buf []byte
}

// NewWriter returns a Writer. A phone's stream is zero; a core's is random and not zero.
func NewWriter(out udp.Sender, stream uint64) *Writer {
	return &Writer{out: out, stream: stream, index: map[session.Endpoint]int{}, message: make([]byte, 0, udp.MaxPayload)}
}

// Stream returns the stream that it seals under.
func (w *Writer) Stream() uint64 { return w.stream }

// Clear queues a message without protection.
func (w *Writer) Clear(p Path, m wire.Coder) {
	w.message = clearMessages.Append(w.message[:0], m)
	_, record := w.reserve(p, byte(KindClear), clearHeader+len(w.message))
	copy(record[clearHeader:], w.message)
}

// Signal queues a sealed message.
func (w *Writer) Signal(p Path, c Cipher, h Header, m wire.Coder) {
	w.message = signals.Append(w.message[:0], m)
	w.seal(p, c.aead(KindSignal, &w.scratch), byte(KindSignal), &h, w.message)
}

// Prioritise says whether the records that follow are to be read ahead of calls' packets, by a node or an edge. Records still leave in the order that they were queued.
func (w *Writer) Prioritise(on bool) {
	if w.class = byte(udp.MarkNone); on {
		w.class = udp.Priority
	}
}

// Packet queues a sealed packet. h.Kind is KindPacket or KindRepeat. origin is nil in the uplink.
func (w *Writer) Packet(p Path, c Cipher, h Header, origin *frame.Origin, packet *frame.Packet) {
	body := packet.Bytes
	if origin != nil {
		w.message = append(origin.Append(w.message[:0]), body...)
		body = w.message
	}
	w.seal(p, c.For(h.Kind).Packets, kindOfPacket(h.Kind, packet), &h, body)
}

// Frame is Packet for a frame's origin and packet, which it seals from where they lie. It gives voice its Serial.
func (w *Writer) Frame(p Path, c PacketCipher, h *Header, f *frame.Frame) {
	if f.Packet.Class == frame.Voice && !f.Packet.Note() {
		h.Replicas = session.Replicas(uint8(f.Packet.Number) | 0x80)
	}
	w.seal(p, c, kindOfPacket(h.Kind, &f.Packet), h, f.Body(w.message))
}

// Rebundle queues the records of a datagram that another Writer has made, with the same stream and Level.
func (w *Writer) Rebundle(to netip.AddrPort, datagram []byte) {
	r := &w.reader
	if !r.Reset(datagram) {
		return
	}
	p := Path{session.EndpointOf(to), r.Node}
	for w.class = datagram[1]; r.Next(); {
		_, record := w.reserve(p, 0, len(r.bytes))
		copy(record, r.bytes)
	}
	w.class = byte(udp.MarkNone)
}

func kindOfPacket(kind Kind, packet *frame.Packet) byte {
	if packet.Note() {
		return byte(kind) | noteBit
	}
	return byte(kind)
}

func (w *Writer) seal(p Path, c cipher.AEAD, kind byte, h *Header, body []byte) {
	if h.Hears {
		kind |= hearsBit
	}
	datagram, record := w.reserve(p, kind, sealedHeader+len(body)+tagBytes)
	// It is written in the words that fill reads, which the processor then passes on without waiting for its cache.
	header := (*[sealedHeader]byte)(record)
	binary.BigEndian.PutUint64(header[:], uint64(len(record))<<48|uint64(kind)<<40|uint64(h.Replicas)<<32|uint64(h.Session)>>32)
	binary.BigEndian.PutUint64(header[8:], uint64(h.Session)<<32|uint64(h.Epoch))
	binary.BigEndian.PutUint64(header[16:], uint64(h.Version)<<32|uint64(h.Counter))
	w.scratch.fill((*[datagramHeader]byte)(datagram), header)
	c.Seal(record[sealedHeader:sealedHeader], w.scratch.nonce[:], body, w.scratch.data[:])
}

func (w *Writer) reserve(p Path, kind byte, size int) (datagram, record []byte) {
	b := w.bundle(p)
	if b.buf[1] != w.class {
		w.send(b)
		b.buf[1] = w.class
	}
	if room := udp.MaxPayload - len(b.buf); size > room {
		if room <= udp.MaxPadding {
			b.buf = append(b.buf, make([]byte, room)...)
		}
		w.send(b)
	}
	start := len(b.buf)
	b.buf = b.buf[:start+size]
	record = b.buf[start:]
	binary.BigEndian.PutUint16(record, uint16(size))
	record[2] = kind
	w.Records++
	return b.buf, record
}

// fewBundles are searched sooner than hashed. A call's frames go to two by turns.
const fewBundles = 8

func (w *Writer) bundle(p Path) *bundle {
	if w.last < len(w.index) && w.bundles[w.last].to == p.To {
		return &w.bundles[w.last]
	}
	for i := 0; len(w.index) <= fewBundles && i < len(w.index); i++ {
		if w.bundles[i].to == p.To {
			return &w.bundles[i]
		}
	}
	i, open := w.index[p.To]
	if !open {
		i = len(w.index)
		w.index[p.To] = i
		if i == len(w.bundles) {
			w.bundles = append(w.bundles, bundle{buf: make([]byte, datagramHeader, udp.MaxPayload)})
		}
		b := &w.bundles[i]
		b.to = p.To
		b.buf[0], b.buf[1], b.buf[levelAt] = format, w.class, w.Level
		binary.BigEndian.PutUint32(b.buf[nodeAt:], uint32(p.Node))
		binary.BigEndian.PutUint64(b.buf[streamAt:], w.stream)
	}
	w.last = i
	return &w.bundles[i]
}

func (w *Writer) send(b *bundle) {
	w.out.Send(b.to.AddrPort(), b.buf)
	w.Datagrams++
	b.buf = b.buf[:datagramHeader]
}

// Destinations yields the endpoints that have a bundle open.
func (w *Writer) Destinations(yield func(session.Endpoint) bool) {
	for i := range len(w.index) {
		if !yield(w.bundles[i].to) {
			return
		}
	}
}

// Flush sends every open bundle.
func (w *Writer) Flush() {
	for i := range len(w.index) {
		w.send(&w.bundles[i])
	}
	clear(w.index)
}
