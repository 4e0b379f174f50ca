package pair

import (
	"encoding/binary"

	"baton/internal/base/wire"
	"baton/internal/edge/records"
)

// Counters are whole words, most of them small, so they go as varints. Neither member looks at a record's last version,
// which has left the cache: see journal/a-frames-steps.md.
//
//	lane, kind, id, form, and then nothing, or the record, or the number of its words and each of those
const (
	deleted uint8 = iota
	whole
	inWords
)

const wordBytes = 8

func appendChanges(b []byte, changes records.Changes) []byte {
	for c := range changes.All() {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, byte(c.Lane)), uint64(c.Kind)), c.ID)
		switch {
		case c.Deletes:
			b = append(b, deleted)
		case c.Kind == records.Counters && len(c.Record)%wordBytes == 0:
			b = binary.AppendUvarint(append(b, inWords), uint64(len(c.Record)/wordBytes))
			for rest := c.Record; len(rest) >= wordBytes; rest = rest[wordBytes:] {
				b = binary.AppendUvarint(b, binary.LittleEndian.Uint64(rest))
			}
		default:
			b = append(binary.AppendUvarint(append(b, whole), uint64(len(c.Record))), c.Record...)
		}
	}
	return b
}

type decoder struct{ record []byte }

// apply puts what appendChanges has written in a store, and fails c if that is malformed.
func (d *decoder) apply(front *records.Store, c *wire.Codec) {
	for c.More() {
		var change records.Change
		var form uint8
		wire.Int(c, &change.Lane)
		wire.Int(c, &change.Kind)
		wire.Int(c, &change.ID)
		wire.Int(c, &form)
		switch form {
		case deleted:
			change.Deletes = true
		case whole:
			c.Bytes(&change.Record)
		case inWords:
			change.Record = d.readWords(c)
		default:
			c.Fail()
		}
		if c.Err() != nil || !front.Apply(change) {
			c.Fail()
			return
		}
	}
}

func (d *decoder) readWords(c *wire.Codec) []byte {
	var words, word uint64
	d.record = d.record[:0]
	for wire.Int(c, &words); words > 0 && c.Err() == nil; words-- {
		wire.Int(c, &word)
		d.record = binary.LittleEndian.AppendUint64(d.record, word)
	}
	return d.record
}
