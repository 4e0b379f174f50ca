package assoc

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// The layout of a packet is that of RFC 9260 clause 3.
const (
	headerBytes      = 12
	chunkHeaderBytes = 4
	initBytes        = 16 // the fixed part of an INIT's or INIT ACK's value
	dataBytes        = 12 // of a DATA's
	sackBytes        = 12 // of a SACK's
)

// Types of chunk.
const (
	chunkData             = 0
	chunkInit             = 1
	chunkInitAck          = 2
	chunkSack             = 3
	chunkHeartbeat        = 4
	chunkHeartbeatAck     = 5
	chunkAbort            = 6
	chunkShutdown         = 7
	chunkShutdownAck      = 8
	chunkError            = 9
	chunkCookieEcho       = 10
	chunkCookieAck        = 11
	chunkShutdownComplete = 14
	// skipIfUnknown, in a type, says that a receiver that does not know it goes on to the next chunk.
	skipIfUnknown = 0x80
)

// Flags of a chunk.
const (
	flagReflected = 1 // ABORT, SHUTDOWN COMPLETE: the packet has the sender's own tag
	flagLast      = 1 // DATA: it ends a message
	flagFirst     = 2 // DATA: it begins one
)

const (
	parameterHeartbeat = 1
	parameterIPv4      = 5
	parameterCookie    = 7
	causeInvalidStream = 1
	causeStaleCookie   = 3
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type header struct {
	source, destination uint16
	tag                 uint32
}

// reply returns the header of an answer.
func (h header) reply(tag uint32) header { return header{h.destination, h.source, tag} }

type chunk struct {
	kind, flags byte
	value       []byte
}

// parse fails for a packet that is damaged or has no chunk. The chunks' values are parts of p.
func parse(p []byte) (h header, chunks []chunk, ok bool) {
	if len(p) < headerBytes+chunkHeaderBytes || binary.LittleEndian.Uint32(p[8:]) != checksum(p) {
		return h, nil, false
	}
	for rest := p[headerBytes:]; len(rest) > 0; {
		value, after, ok := cut(rest)
		if !ok {
			return h, nil, false
		}
		chunks = append(chunks, chunk{rest[0], rest[1], value})
		rest = after
	}
	h = header{be.Uint16(p), be.Uint16(p[2:]), be.Uint32(p[4:])}
	return h, chunks, h.source != 0
}

// cut takes the first of a run of chunks or of parameters, which both have their length in bytes 2 and 3.
func cut(run []byte) (value, rest []byte, ok bool) {
	if len(run) < chunkHeaderBytes {
		return nil, nil, false
	}
	length := int(be.Uint16(run[2:]))
	if length < chunkHeaderBytes || length > len(run) {
		return nil, nil, false
	}
	return run[chunkHeaderBytes:length], run[min(padded(length), len(run)):], true
}

// parameters yields the values of one kind in a run of parameters or of error causes.
func parameters(run []byte, kind uint16) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			value, rest, ok := cut(run)
			if !ok || be.Uint16(run) == kind && !yield(value) {
				return
			}
			run = rest
		}
	}
}

// findParameter returns the first of a kind, or nil.
func findParameter(run []byte, kind uint16) []byte {
	for value := range parameters(run, kind) {
		return value
	}
	return nil
}

func padded(length int) int { return (length + 3) &^ 3 }

func (c chunk) append(p []byte) []byte {
	p = be.AppendUint16(append(p, c.kind, c.flags), uint16(chunkHeaderBytes+len(c.value)))
	return pad(append(p, c.value...), len(c.value))
}

// pad follows a value of that length.
func pad(p []byte, length int) []byte { return append(p, make([]byte, -length&3)...) }

// parameter encodes a parameter or an error cause whose value needs no padding.
func parameter(kind uint16, value []byte) []byte {
	return append(be.AppendUint16(be.AppendUint16(nil, kind), uint16(chunkHeaderBytes+len(value))), value...)
}

func (h header) packet(chunks ...chunk) []byte {
	p := make([]byte, headerBytes)
	for _, c := range chunks {
		p = c.append(p)
	}
	h.stamp(p)
	return p
}

// stamp writes the header and the checksum into a packet.
func (h header) stamp(p []byte) {
	be.PutUint16(p, h.source)
	be.PutUint16(p[2:], h.destination)
	be.PutUint32(p[4:], h.tag)
	binary.LittleEndian.PutUint32(p[8:], checksum(p))
}

// Opens reports whether a packet asks for an association.
func Opens(p []byte) bool {
	return len(p) > headerBytes && (p[headerBytes] == chunkInit || p[headerBytes] == chunkCookieEcho)
}

// FillChecksum gives a packet its checksum if that is zero. Linux leaves it so for the network card, and loopback and veth never add it.
func FillChecksum(p []byte) {
	if len(p) >= headerBytes && be.Uint32(p[8:]) == 0 {
		binary.LittleEndian.PutUint32(p[8:], checksum(p))
	}
}

func checksum(p []byte) uint32 {
	sum := crc32.Update(0, castagnoli, p[:8])
	sum = crc32.Update(sum, castagnoli, []byte{0, 0, 0, 0})
	return crc32.Update(sum, castagnoli, p[headerBytes:])
}

// offer is what one end says of itself in an INIT or INIT ACK.
type offer struct {
	tag, window           uint32
	outStreams, inStreams uint16
	firstTSN              uint32
}

// parseOffer reads the fixed part. This package takes up none of the extensions that parameters may offer.
func parseOffer(value []byte) (o offer, ok bool) {
	if len(value) < initBytes {
		return o, false
	}
	o = offer{be.Uint32(value), be.Uint32(value[4:]), be.Uint16(value[8:]), be.Uint16(value[10:]), be.Uint32(value[12:])}
	return o, o.tag != 0 && o.window >= 1500 && o.outStreams > 0 && o.inStreams > 0
}

func (o offer) append(p []byte) []byte {
	p = be.AppendUint32(be.AppendUint32(p, o.tag), o.window)
	p = be.AppendUint16(be.AppendUint16(p, o.outStreams), o.inStreams)
	return be.AppendUint32(p, o.firstTSN)
}

func (o offer) init() chunk { return chunk{kind: chunkInit, value: o.append(nil)} }
