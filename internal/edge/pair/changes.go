package pair

import (
	"encoding/binary"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/edge/records"
)

// Nearly all of the stream is calls' counters, in which a few words rise a little with each frame. So counters that were sent lately
// go as their words' differences from that version, which the mirror has.
//
//	lane, kind, id, form, and then nothing, or the record, or its length, a bit for each word, and a varint for each bit that is set
const (
	deleted uint8 = iota
	whole
	differences
)

const (
	wordBytes = 8
	// An encoder remembers between once and twice recentRecords, of recentBytes at most.
	recentRecords = 1 << 14
	recentBytes   = 2 << 10
)

type key struct {
	lane records.Lane
	kind records.Kind
	id   uint64
}

type encoder struct{ recent, older map[key]*[]byte }

// append codes some changes. A record that it has not lately seen is remembered only if it may change again soon.
func (e *encoder) append(b []byte, changes records.Changes, lively bool) []byte {
	for c := range changes.All() {
		k := key{c.Lane, c.Kind, c.ID}
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(c.Lane)), uint64(c.Kind)), c.ID)
		var last *[]byte
		recurs := c.Kind == records.Counters // to look for any other, and compare it, costs more than to send it whole
		if recurs {
			last = e.recall(k)
		}
		start := len(b)
		switch {
		case c.Deletes:
			b = append(b, deleted)
		case last != nil:
			if b = appendDifferences(append(b, differences), *last, c.Record); len(b)-start <= len(c.Record) {
				break
			}
			fallthrough
		default:
			b = append(binary.AppendUvarint(append(b[:start], whole), uint64(len(c.Record))), c.Record...)
		}
		switch {
		case !recurs:
		case c.Deletes || len(c.Record) > recentBytes:
			delete(e.recent, k)
		case last != nil:
			*last = append((*last)[:0], c.Record...)
		case lively:
			version := slices.Clone(c.Record)
			e.remember(k, &version)
		}
	}
	return b
}

func (e *encoder) recall(k key) *[]byte {
	last := e.recent[k]
	if last == nil {
		if last = e.older[k]; last != nil {
			delete(e.older, k)
			e.remember(k, last)
		}
	}
	return last
}

func (e *encoder) remember(k key, version *[]byte) {
	if e.recent == nil || len(e.recent) == recentRecords {
		e.recent, e.older = map[key]*[]byte{}, e.recent
	}
	e.recent[k] = version
}

// wordAt reads zeros past the end.
func wordAt(b []byte, i int) uint64 {
	if at := i * wordBytes; at+wordBytes <= len(b) {
		return binary.LittleEndian.Uint64(b[at:])
	}
	var word [wordBytes]byte
	copy(word[:], b[min(i*wordBytes, len(b)):])
	return binary.LittleEndian.Uint64(word[:])
}

func wordsIn(length int) int { return (length + wordBytes - 1) / wordBytes }

func appendDifferences(b, last, record []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(record)))
	words, bits := wordsIn(len(record)), len(b)
	b = append(b, make([]byte, (words+7)/8)...)
	for i := range words {
		if difference := wordAt(record, i) - wordAt(last, i); difference != 0 {
			b[bits+i/8] |= 1 << (i % 8)
			b = binary.AppendUvarint(b, difference<<1^uint64(int64(difference)>>63))
		}
	}
	return b
}

type decoder struct{ record, bits []byte }

// apply puts what an encoder has written in a store, and fails c if that is malformed.
func (d *decoder) apply(front *records.Store, c *wire.Codec) {
	for c.More() {
		var change records.Change
		var form uint8
		wire.Int(c, &change.Lane)
		wire.Int(c, &change.Kind)
		wire.Int(c, &change.ID)
		wire.Int(c, &form)
		s := front.Lane(change.Lane)
		switch {
		case s == nil || !change.Valid() || form > differences:
			c.Fail()
		case form == whole:
			c.Bytes(&change.Record)
		case form == differences:
			change.Record = d.addDifferences(c, s.Get(change.Kind, change.ID))
		}
		switch {
		case c.Err() != nil || !change.Valid():
			c.Fail()
			return
		case form == deleted:
			s.Delete(change.Kind, change.ID)
		default:
			s.Put(change.Kind, change.ID, change.Record)
		}
	}
}

func (d *decoder) addDifferences(c *wire.Codec, last []byte) []byte {
	var length uint32
	if wire.Int(c, &length); last == nil || length > records.MostBytes {
		c.Fail()
		return nil
	}
	words := wordsIn(int(length))
	d.record, d.bits = d.record[:0], append(d.bits[:0], make([]byte, (words+7)/8)...)
	c.Fixed(d.bits)
	for i := range words {
		var coded uint64
		if d.bits[i/8]&(1<<(i%8)) != 0 {
			wire.Int(c, &coded)
		}
		d.record = binary.LittleEndian.AppendUint64(d.record, wordAt(last, i)+(coded>>1^-(coded&1)))
	}
	return d.record[:length]
}
