package radio

import (
	"encoding/binary"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// LateReport takes the counts of a phone that no core serves to the home of its last session, through any core.
type LateReport struct {
	Session session.ID
	Number  uint32 // as of a Report. No two that differ have the same.
	Sealed  []byte
}

// Code implements wire.Coder.
func (m *LateReport) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Number)
	c.Bytes(&m.Sealed)
}

func (m *LateReport) nonce() []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(m.Session)), m.Number)
}

// Seal puts counts in the report, under the session's report key.
func (m *LateReport) Seal(key session.Key, counts []session.Count) { m.seal(key, counts, nil) }

// Open returns the counts, and whether they were sealed under that key.
func (m *LateReport) Open(key session.Key) ([]session.Count, bool) { return m.open(key, nil) }

func (m *LateReport) seal(key session.Key, counts []session.Count, associated []byte) {
	m.Sealed = NewCipher(key).Packets.Seal(nil, m.nonce(), wire.Append(nil, &Report{Counts: counts}), associated)
}

func (m *LateReport) open(key session.Key, associated []byte) ([]session.Count, bool) {
	var report Report
	plain, err := NewCipher(key).Packets.Open(nil, m.nonce(), m.Sealed, associated)
	if err != nil || wire.Decode(plain, &report) != nil {
		return nil, false
	}
	return report.Counts, true
}

// LateCounted says that the home has logged a LateReport.
type LateCounted struct {
	Session session.ID
	Number  uint32
	Tag     session.Tag // Key.Counted
}

// Code implements wire.Coder.
func (m *LateCounted) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Number)
	c.Fixed(m.Tag[:])
}

// Question asks the home how high it has heard one of the phone's receipts go. It holds that count, and reports nothing.
type Question struct {
	LateReport
	// Final is how long ago the receiver's last count must have been in some core's log. The home answers once it has had all that was there then.
	Final time.Duration
}

// Code implements wire.Coder.
func (m *Question) Code(c *wire.Codec) {
	m.LateReport.Code(c)
	wire.Int(c, &m.Final)
}

func (m *Question) associated() []byte { return binary.BigEndian.AppendUint64(nil, uint64(m.Final)) }

// Seal is that of a LateReport, and also covers Final.
func (m *Question) Seal(key session.Key, counts []session.Count) { m.seal(key, counts, m.associated()) }

// Open undoes Seal.
func (m *Question) Open(key session.Key) ([]session.Count, bool) { return m.open(key, m.associated()) }

// CountIs answers a Question.
type CountIs struct {
	LateCounted // its Tag is Key.CountIs
	Bytes       uint64
}

// Code implements wire.Coder.
func (m *CountIs) Code(c *wire.Codec) {
	m.LateCounted.Code(c)
	wire.Int(c, &m.Bytes)
}
