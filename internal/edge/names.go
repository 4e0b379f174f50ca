package edge

import (
	"encoding/binary"
	"math"
	"slices"

	"baton/internal/edge/n2"
)

// An edge that has lost its memory has no key under which to tell a UE so. But a page needs only the UE's 5G-TMSI, which is no
// secret, so the host keeps those on disk. The next process then searches for each: see search.go.

// A UE's entry in the list of names is its 5G-TMSI and its former one, of four bytes each. The list begins with the serial of ids.go, in eight.
// It ends with answerersFollow, and the first eight bytes of the entry of each gNB that has ever answered on N3: see answerers.go.
const (
	nameEntryBytes  = 8
	answerersFollow = math.MaxUint64
)

// nameList has an entry for each resident, in the order of Edge.residents.
type nameList struct {
	entries   []byte
	answerers []uint64
	changed   bool   // since AppendNames
	recalled  []byte // the list of RecallNames, until every UE has been restored
}

func appendNameEntry(b []byte, name, former n2.TMSI) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(name)<<32|uint64(former))
}

// listNames brings the list up to date with the number of residents, and with the one at a place.
func (e *Edge) listNames(place int) {
	l, length := &e.names, len(e.residents)*nameEntryBytes
	l.changed = l.changed || length != len(l.entries)
	l.entries = slices.Grow(l.entries, max(length-len(l.entries), 0))[:length]
	if place >= len(e.residents) {
		return
	}
	u, entry := e.residents[place], l.entries[place*nameEntryBytes:]
	before := [nameEntryBytes]byte(entry)
	appendNameEntry(entry[:0], u.tmsi, u.formerTMSI)
	l.changed = l.changed || before != [nameEntryBytes]byte(entry)
}

// listAnswerer notes that a gNB answers under its present name.
func (l *nameList) listAnswerer(g *gnb) {
	if !l.hasAnswerer(g) {
		l.unlistAnswerer(g)
		l.answerers = append(l.answerers, entryFor(g))
	}
}

func (l *nameList) unlistAnswerer(g *gnb) {
	l.answerers, l.changed = slices.DeleteFunc(l.answerers, func(entry uint64) bool { return uint32(entry>>32) == g.ID }), true
}

func (l *nameList) hasAnswerer(g *gnb) bool { return slices.Contains(l.answerers, entryFor(g)) }

// hasAnswered is hasAnswerer under any name.
func (l *nameList) hasAnswered(g *gnb) bool {
	return slices.ContainsFunc(l.answerers, func(entry uint64) bool { return uint32(entry>>32) == g.ID })
}

// NamesChanged reports whether AppendNames has something new.
func (e *Edge) NamesChanged() bool {
	return (e.names.changed || slices.ContainsFunc(e.ledLanes(), func(l *lane) bool { return l.names.changed })) && !e.isRestoring()
}

func (e *Edge) isRestoring() bool {
	return e.inherited.remains || slices.ContainsFunc(e.ledLanes(), func(l *lane) bool { return l.inherited.remains })
}

func (e *Edge) appendOwnNames(b []byte) []byte {
	e.names.changed, e.names.recalled = false, nil
	b = append(b, e.names.entries...)
	for _, u := range e.search.all {
		b = appendNameEntry(b, u.name, u.formerName)
	}
	return b
}

// AppendNames appends the list of names, for the next process's RecallNames.
func (e *Edge) AppendNames(b []byte) []byte {
	if e.isRestoring() {
		return append(b, e.names.recalled...)
	}
	serial := e.serials.last
	if e.serials.listed = serial; e.serials.guessed {
		serial = 0
	}
	b = e.appendOwnNames(binary.BigEndian.AppendUint64(b, serial))
	for _, l := range e.ledLanes() {
		b = l.appendOwnNames(b)
	}
	b = binary.BigEndian.AppendUint64(b, answerersFollow)
	for _, entry := range e.names.answerers {
		b = binary.BigEndian.AppendUint64(b, entry)
	}
	return b
}

// RecallNames gives a new edge the last list of an earlier process, before Retain.
func (e *Edge) RecallNames(list []byte) { e.names.recalled = list }

// readNames takes that list. If the edge has lost its records, the search for each UE in it begins when a gNB has set up.
func (e *Edge) readNames(lostRecords bool) {
	list := e.names.recalled
	if len(list) < nameEntryBytes {
		return
	}
	if serial := binary.BigEndian.Uint64(list); serial != 0 && lostRecords && !e.isLane() {
		e.serials.last, e.names.changed = serial+skippedSerials, true
	}
	ofGNBs := false
	for list = list[nameEntryBytes:]; len(list) >= nameEntryBytes; list = list[nameEntryBytes:] {
		switch entry := binary.BigEndian.Uint64(list); {
		case entry == answerersFollow:
			ofGNBs = true
		case ofGNBs:
			e.names.answerers = append(e.names.answerers, entry)
		case lostRecords && e.owns(n2.TMSI(entry>>32)):
			if u := e.addUntold(n2.TMSI(entry>>32), n2.TMSI(entry)); u != nil {
				u.forgotten = true
			}
		}
	}
}
