package addresses

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp"
)

// tape has the N2 packets that were last read on this machine, in memory that the keeper holds. An association takes any packet twice
// without harm, so a successor reads them all again. It has two sides, and the older is wiped when the newer is full.
//
//	side:  bytes used(4) unused(4) entries
//	entry: time(8) address(4) port(2) length(2) packet
//
// After the sides come the associations' tags, behind their length(4), for a keeper that stands in.
//
// A member that wakes from a pause may write beside its successor. That only garbles packets, which their checksums show.
type tape struct {
	file   int
	memory []byte
}

const (
	// A side holds half a second of a storm of handovers.
	sideBytes               = 1 << 20
	sideHeader, entryHeader = 8, 16
	// That is room for over 5,000 paths.
	tagsAt, tagsHeader, tapeBytes = 2 * sideBytes, 4, 2*sideBytes + 64<<10
	// After replayedFor a gNB has repeated a packet by itself.
	replayedFor = time.Second
)

var native = binary.NativeEndian

func newTapeFile() (int, error) {
	return unix.MemfdCreate("baton-n2", unix.MFD_CLOEXEC)
}

func openTape(file int) (*tape, error) {
	if err := unix.Fallocate(file, 0, 0, tapeBytes); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(file, 0, tapeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, err
	}
	return &tape{file, memory}, nil
}

func (t *tape) unmap() error { return unix.Munmap(t.memory) }

func (t *tape) close() error { return errors.Join(t.unmap(), unix.Close(t.file)) }

// setTags may be cut off. A peer ignores an answer with a wrong tag.
func (t *tape) setTags(list []byte) {
	native.PutUint32(t.memory[tagsAt:], uint32(copy(t.memory[tagsAt+tagsHeader:], list)))
}

func (t *tape) tags() []byte {
	room := t.memory[tagsAt+tagsHeader:]
	return room[:min(int(native.Uint32(t.memory[tagsAt:])), len(room))]
}

// sides tells them by the times of their first entries.
func (t *tape) sides() (older, newer []byte) {
	older, newer = t.memory[:sideBytes], t.memory[sideBytes:tagsAt]
	if native.Uint64(older[sideHeader:]) > native.Uint64(newer[sideHeader:]) {
		return newer, older
	}
	return older, newer
}

func (t *tape) add(now mono.Time, way netip.AddrPort, packet []byte) {
	older, side := t.sides()
	used, size := int(native.Uint32(side)), entryHeader+len(packet)
	if sideHeader+used+size > sideBytes {
		now = max(now, mono.Time(native.Uint64(side[sideHeader:]))+1)
		side, used = older, 0
		native.PutUint32(side, 0)
	}
	entry := side[sideHeader+used:]
	native.PutUint64(entry, uint64(now))
	*(*[4]byte)(entry[8:]) = way.Addr().As4()
	native.PutUint16(entry[12:], way.Port())
	native.PutUint16(entry[14:], uint16(len(packet)))
	copy(entry[entryHeader:], packet)
	native.PutUint32(side, uint32(used+size))
}

func (t *tape) replay(now mono.Time, take sctp.Take) {
	older, newer := t.sides()
	var packet []byte // a copy, which nobody can change while it is parsed
	for _, side := range [][]byte{older, newer} {
		for rest := side[sideHeader:][:min(native.Uint32(side), sideBytes-sideHeader)]; len(rest) >= entryHeader; {
			size := min(entryHeader+int(native.Uint16(rest[14:])), len(rest))
			if now.Sub(mono.Time(native.Uint64(rest))) < replayedFor {
				packet = append(packet[:0], rest[entryHeader:size]...)
				take(netip.AddrPortFrom(netip.AddrFrom4([4]byte(rest[8:])), native.Uint16(rest[12:])), packet)
			}
			rest = rest[size:]
		}
	}
}
