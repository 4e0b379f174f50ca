package radio

import (
	"encoding/binary"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Path is where a record goes, and which node is the core's end of it.
type Path struct {
	To    session.Endpoint
	Node  session.NodeID
	Place Place
	// Spread says that the node wants datagrams of one slice each.
	Spread bool
}

// Writer bundles records by destination until Flush.
type Writer struct {
	Records, Datagrams uint64 // sent so far
	Load               Load   // a core's, for the datagrams that it begins next

	out     udp.Sender
	stream  uint64
	bundles []bundle // the first len(index) are open; the rest keep their buffers
	index   map[lane]int
	last    int
	scratch scratch
	message []byte
}

// lane is an endpoint, with a slot in its top bits.
type lane uint64

const slotAt = 56

type bundle struct {
	lane lane
	to   session.Endpoint
	buf  []byte
}

// NewWriter returns a Writer. A phone's stream is zero; a core's is random and not zero.
func NewWriter(out udp.Sender, stream uint64) *Writer {
	return &Writer{out: out, stream: stream, index: map[lane]int{}}
}

// Clear queues a message without protection.
func (w *Writer) Clear(p Path, m wire.Coder) {
	w.message = clearMessages.Append(w.message[:0], m)
	_, record := w.reserve(p, KindClear, clearHeader+len(w.message))
	copy(record[clearHeader:], w.message)
}

// Signal queues a sealed message.
func (w *Writer) Signal(p Path, c Cipher, h Header, m wire.Coder) {
	w.message = signals.Append(w.message[:0], m)
	datagram, record := w.reserve(p, KindSignal, sealedHeader+len(w.message)+tagBytes)
	copy(record[sealedHeader:], w.message)
	w.seal(c, &h, datagram, record)
}

// Packet queues a sealed packet. h.Kind is KindPacket or KindRepeat. origin is nil in the uplink.
func (w *Writer) Packet(p Path, c Cipher, h Header, origin *frame.Origin, packet *frame.Packet) {
	w.message = w.message[:0]
	if origin != nil {
		w.message = origin.Append(w.message)
	}
	datagram, record := w.reserve(p, h.Kind, sealedHeader+len(w.message)+len(packet.Bytes)+tagBytes)
	if packet.Note() {
		record[2] |= noteBit
	}
	body := record[sealedHeader:]
	copy(body[copy(body, w.message):], packet.Bytes)
	w.seal(c, &h, datagram, record)
}

func (w *Writer) seal(c Cipher, h *Header, datagram, record []byte) {
	if h.Hears {
		record[2] |= hearsBit
	}
	record[3] = byte(h.Replicas)
	binary.BigEndian.PutUint64(record[4:], uint64(h.Session))
	binary.BigEndian.PutUint32(record[12:], uint32(h.Epoch))
	binary.BigEndian.PutUint32(record[16:], uint32(h.Version))
	binary.BigEndian.PutUint32(record[20:], h.Counter)
	w.scratch.fill(datagram, record)
	body := record[sealedHeader : len(record)-tagBytes]
	c.seal(Kind(record[2]&kindMask), body, &w.scratch)
}

func (w *Writer) reserve(p Path, kind Kind, size int) (datagram, record []byte) {
	b := w.bundle(p)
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
	record[2] = byte(kind) | byte(p.Place)<<placeShift
	w.Records++
	return b.buf, record
}

func (w *Writer) bundle(p Path) *bundle {
	slot := udp.Slot(1) // any but the first, so that no packet is in the queue of the core's log
	if p.Spread && p.Place != 0 {
		slot = udp.Slot(p.Place)
	}
	key := lane(p.To) | lane(slot)<<slotAt
	if w.last < len(w.index) && w.bundles[w.last].lane == key {
		return &w.bundles[w.last]
	}
	i, open := w.index[key]
	if !open {
		i = len(w.index)
		w.index[key] = i
		if i == len(w.bundles) {
			w.bundles = append(w.bundles, bundle{buf: make([]byte, datagramHeader, udp.MaxPayload)})
		}
		b := &w.bundles[i]
		b.lane, b.to = key, p.To
		b.buf[0], b.buf[1], b.buf[loadAt] = format, udp.Handling(udp.MarkNone, slot), w.Load.coded()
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

// Flush sends every open bundle.
func (w *Writer) Flush() {
	for i := range len(w.index) {
		w.send(&w.bundles[i])
	}
	clear(w.index)
}
