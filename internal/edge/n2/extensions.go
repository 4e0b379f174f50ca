package n2

import (
	"bytes"
	"encoding/binary"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// A receiver must pass over an extension that it does not know, if that is marked "ignore" (TS 38.413 10.3.4.2). A gNB of a later
// release may send such. The library fails on one in any container for which it knows another, and only the schema says where the
// container's presence bit is. But an edge reads no extension. So the unknown one is overwritten by a blank one that the library knows.

// blank is an extension whose value may be so many zeros.
type blank struct {
	id     uint16
	octets int
}

// blanks has one for each such container in what a gNB sends, with the commonest first.
var blanks = []blank{
	{149, 9}, {221, 1}, {309, 1}, {272, 1}, {258, 7}, {144, 1}, {170, 1}, {151, 1}, {214, 1}, {145, 1}, {213, 7}, {331, 2}, {166, 1}, {183, 12},
}

// mostMendingOctets bounds what the library is given to decode for one message or transfer.
const mostMendingOctets = 1 << 20

var unknownID = regexp.MustCompile(`unknown reference field value (\d+)`)

// unknownExtension returns the ID of the extension on which the library has failed, if it has.
func unknownExtension(err error) (id uint16, failed bool) {
	if err == nil {
		return 0, false
	}
	match := unknownID.FindStringSubmatch(err.Error())
	if match == nil {
		return 0, false
	}
	n, err := strconv.ParseUint(match[1], 10, 16)
	return uint16(n), err == nil
}

// mender rids an element or a transfer of the extensions that the library does not know.
type mender struct {
	decode func([]byte) error
	spent  int
}

func (m *mender) failsOn(b []byte) (id uint16, failed bool) {
	m.spent += len(b) + 64
	return unknownExtension(guarded(func() error { return m.decode(b) }))
}

// mend returns b with as many blanks as it needs. It does not change b.
func (m *mender) mend(b []byte) []byte {
	for from := 0; m.spent < mostMendingOctets; {
		id, failed := m.failsOn(b)
		at := bytes.Index(b[from:], []byte{byte(id >> 8), byte(id), ignore})
		if !failed || at < 0 {
			break
		}
		at += from
		b, from = m.blankAt(b, at), at+1
	}
	return b
}

// blankAt overwrites the extension that begins at an offset, unless those octets only look like one.
func (m *mender) blankAt(b []byte, at int) []byte {
	const unassigned = math.MaxUint16
	var s scanner
	rest := b[at+3:]
	value := s.sized(&rest)
	with := func(id uint16, value []byte) []byte {
		p := per{b: append(binary.BigEndian.AppendUint16(slices.Clone(b[:at]), id), ignore)}
		p.sized(value)
		return append(p.b, rest...)
	}
	if id, _ := m.failsOn(with(unassigned, value)); s.unusual || id != unassigned {
		return b
	}
	for _, known := range blanks {
		blanked := with(known.id, make([]byte, max(len(value), known.octets))) // it may lie in another, whose length would have to change too
		if id, _ := m.failsOn(blanked); id != known.id {
			return blanked
		}
	}
	return b
}

// mendMessage mends each of a message's elements.
func mendMessage(b []byte) []byte {
	var s scanner
	whole := b
	head, body := s.take(&b, 3), s.sized(&b)
	message := func(count, elements []byte) []byte {
		p := per{b: slices.Clone(head)}
		p.sized(slices.Concat(count, elements))
		return p.b
	}
	count, m := s.take(&body, 3), mender{}
	var mended per
	for len(body) > 0 && !s.unusual {
		name, value := s.take(&body, 3), s.sized(&body)
		m.decode = func(value []byte) error {
			alone := per{b: slices.Clone(name)}
			alone.sized(value)
			_, err := parse(message([]byte{0, 0, 1}, alone.b))
			return err
		}
		mended.octets(name...)
		mended.sized(m.mend(value))
	}
	if s.unusual {
		return whole
	}
	return message(count, mended.b)
}
