package meter

import "math"

const (
	// MaxUnacknowledged is how much downlink a replica sends before it waits for the phone.
	MaxUnacknowledged = 256 << 10
	// slack covers the copies that this replica sent and the phone already had from another.
	slack = 32 << 10
)

// floor is the least downlink that a phone can have taken, whatever it says.
//
// The phone acknowledges records by their counter, and the floor rises by the bytes of those records.
// A phone that acknowledges nothing is soon sent nothing. A figure from elsewhere raises the floor too, less
// all that this replica may yet add for the same packets. So the floor stays below an honest phone's count, unless the radio loses packets.
type floor struct {
	level        int64  // may be below zero, so that a new account has its slack too
	sent         uint64 // bytes
	acknowledged uint64
	earlier      uint64 // of sent, those under earlier accounts
	markSent     uint64 // as of the record markCounter
	markCounter  uint32
}

func newFloor() floor { return floor{level: -slack} }

func (f *floor) bytes() uint64 { return uint64(max(f.level, 0)) }

func (f *floor) send(bytes int) { f.sent += uint64(bytes) }

func (f *floor) full() bool { return f.sent-f.acknowledged >= MaxUnacknowledged }

func (f *floor) filling() bool { return f.sent-f.acknowledged >= MaxUnacknowledged/2 }

// outstanding returns what has been sent under the present account and not acknowledged.
func (f *floor) outstanding() uint64 { return f.sent - max(f.acknowledged, f.earlier) }

// restart begins a new account.
func (f *floor) restart() { f.level, f.earlier = -slack, f.sent }

// raise takes in a figure that the account is known to have reached.
func (f *floor) raise(received uint64) {
	f.level = max(f.level, int64(min(received, math.MaxInt64/2))-int64(f.outstanding())-slack)
}

// acknowledge takes the phone's word that it has heard up to a record. latest is the last record sent.
// Only one earlier record's bytes are remembered, so an acknowledgement may take the next to count in full.
func (f *floor) acknowledge(heard, latest uint32) {
	if heard >= latest {
		f.markSent = f.sent
	} else if heard < f.markCounter {
		return
	}
	f.level += int64(max(f.markSent, f.earlier) - max(f.acknowledged, f.earlier))
	f.acknowledged = f.markSent
	f.markSent, f.markCounter = f.sent, latest
}
