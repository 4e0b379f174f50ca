package session

import (
	"slices"
	"time"

	"baton/internal/base/wire"
)

// Account names the traffic of one session under one Profile.Rating. Its counts start at zero.
// The figures that only bound a spend, Unreported and Unconfirmed, name the credit version instead.
type Account struct {
	Session ID
	Credit  Version
}

// CountKind says which bytes a Count is of.
type CountKind uint8

// The kinds of count.
const (
	// Received is the downlink that the account's phone has taken. Its Receiver is a Branch.
	Received CountKind = iota + 1
	// SentToPhones is all that the account's phone has sent to other phones. It is
	// not billed. It limits what those phones' receipts can add to its bill.
	SentToPhones
	// Receipt is the account's uplink that one other phone has taken.
	Receipt
	// Acknowledged is only in old logs, where it could take the place of a lower Received.
	Acknowledged
	// CarriedToPhones is a replica's word for SentToPhones, under the epoch of its reading.
	// The sum over the epochs and shares takes the place of a SentToPhones that is too low.
	CarriedToPhones
	// Spent is only in old logs. It was the phone's own count of its spending.
	Spent
	// SentDown is the downlink that a replica has sent under the epoch of its reading.
	// It is not billed. It shows the home a phone that denies what it is sent.
	SentDown
	// GatewayReceipt is the account's uplink that one incarnation of a gateway has taken.
	GatewayReceipt
	// Remembered is only in old logs. It was a phone's word that a new session's spend was too high.
	Remembered
	// KeptReceipt is a GatewayReceipt that the account's anchor has kept, from an incarnation that has fallen silent.
	KeptReceipt
	// TakenByPhones is the sum of the account's Receipts, as far as its own phone has been shown them.
	TakenByPhones
	// Unreported is the downlink that a replica has sent since the last record that the phone has acknowledged to it.
	// It is not billed. Its Receiver is the replica, and its Bytes are an UnreportedFigure. See meter.LookForReport for a postpaid phone.
	Unreported
	// Unconfirmed is the open bytes in the last report that a replica has had of a prepaid phone, and the uplink
	// that it has carried since. It is not billed, and is coded like Unreported. What went to gateways and what went ToPhones are two counts.
	Unconfirmed
	// Billed is only in a phone's question to its home. It is all that the session has been billed under a credit version.
	// Unless its Receiver is zero, the home does not answer while any downlink is unreported from that epoch on.
	Billed
	// SpentBeyond, from level 6, is likewise only in a question. It is the most that was spent beyond Bytes, under the epoch that is its Receiver.
	SpentBeyond

	// The rest, from level 6, say how much of those counts is of an IMS session. The first four are an edge's. They run through the
	// whole session, and their Receiver is a Branch.
	IMSReceived
	IMSToPhones
	IMSToGateways
	IMSSeconds // in which it has carried voice
	IMSReceipt // is a part of a GatewayReceipt
)

// OfIMS reports whether a kind is one of those.
func (k CountKind) OfIMS() bool { return k >= IMSReceived && k <= IMSReceipt }

// IMSPart is set in the Credit of an IMSReceipt on its way from a gateway, whose counts have no kind.
const IMSPart Version = 1 << 31

// ToPhones is set in the Receiver of the Unconfirmed count of uplink to other phones.
const ToPhones = 1 << 6

// lastWord is set in the Receiver of an Unreported count that is an edge's own, above the epoch.
const lastWord = 1 << 32

// LastWord returns the count by which an edge says that it has reported all the downlink that it took under an epoch.
// It comes only in late reports, from level 5.
func LastWord(a Account, e Epoch) Count {
	return Count{Account: a, Kind: Unreported, Receiver: lastWord | uint64(e), Bytes: 1}
}

// IsLastWord reports whether a count is from LastWord, and returns its epoch.
func (n Count) IsLastWord() (Epoch, bool) {
	e := Epoch(n.Receiver)
	return e, n == LastWord(n.Account, e)
}

// FlushedAt returns the question whether an edge has handed in its counts of an epoch. It is from level 6, and travels as a SpentBeyond.
func FlushedAt(a Account, edge NodeID, e Epoch) Count {
	return Count{Account: a, Kind: SpentBeyond, Receiver: uint64(edge)<<32 | uint64(e)}
}

// AsksOfEdge reports whether a question is from FlushedAt.
func (n Count) AsksOfEdge() (NodeID, Epoch, bool) {
	edge := NodeID(n.Receiver >> 32)
	return edge, Epoch(n.Receiver), n.Kind == SpentBeyond && edge != 0
}

// Overdue returns the count by which a replica tells a sender's home that its phone may have taken so many more bytes of a receipt, and
// has not reported. It is from level 6. It travels as a Receipt, under a version that no account has.
func (n Count) Overdue(bytes uint64) Count {
	return Count{Account: Account{Session: n.Session}, Kind: Receipt, Receiver: n.Receiver, Bytes: bytes}
}

// IsOverdue reports whether a count is from Overdue.
func (n Count) IsOverdue() bool { return n.Kind == Receipt && n.Credit == 0 }

// OpenUplink is both of a replica's Unconfirmed counts. It is zero if nothing is open.
type OpenUplink [2]Count

// unreportedBits is room for more than a replica sends before it waits for the phone.
const unreportedBits = 30

// UnreportedFigure packs some bytes behind the number of the phone's report that they follow. So the latest is the greatest, as with any count.
func UnreportedFigure(report uint32, bytes uint64) uint64 {
	return uint64(report)<<unreportedBits | min(bytes, 1<<unreportedBits-1)
}

// SplitUnreported is the inverse of UnreportedFigure.
func SplitUnreported(figure uint64) (report uint32, bytes uint64) {
	return uint32(figure >> unreportedBits), figure & (1<<unreportedBits - 1)
}

// OfPhone reports whether phones report counts of that kind.
func (k CountKind) OfPhone() bool {
	return k.runsOn() || k == Receipt || k == GatewayReceipt || k.IsEarlier() || k.OfIMS() && k != IMSReceipt
}

// Count is a running count of bytes. Two readings of one count are merged by
// taking the greater, so a count may be reported any number of times, by any core.
type Count struct {
	Account
	Kind CountKind
	// Receiver tells one receipt of an account from another: see frame.Ack.Receipt.
	// In a replica's word it is the share: VoiceShare or a DataShare.
	Receiver uint64
	Bytes    uint64
}

// VoiceShare is the share of an epoch's traffic that is voice. Two replicas carry all of it, so their counts are of one share.
const VoiceShare = 0

// DataShare returns the share that is one replica's data, which no other carries.
func DataShare(replica int) uint64 { return 1 + uint64(replica) }

// Same reports whether two readings are of one count.
func (n Count) Same(other Count) bool {
	return n.Account == other.Account && n.Kind == other.Kind && n.Receiver == other.Receiver
}

// MergeCount raises the count in a list that n is a reading of, or appends n.
func MergeCount(counts []Count, n Count) []Count {
	i := slices.IndexFunc(counts, n.Same)
	if i < 0 {
		return append(counts, n)
	}
	counts[i].Bytes = max(counts[i].Bytes, n.Bytes)
	return counts
}

// Code implements wire.Coder.
func (a *Account) Code(c *wire.Codec) {
	wire.Int(c, &a.Session)
	wire.Int(c, &a.Credit)
}

// Code implements wire.Coder.
func (n *Count) Code(c *wire.Codec) {
	n.Account.Code(c)
	wire.Int(c, &n.Kind)
	wire.Int(c, &n.Receiver)
	wire.Int(c, &n.Bytes)
}

// Reading is what one replica's meter has for the log: a phone's report, and the replica's own word.
type Reading struct {
	Ref     // under which the replica holds the session
	IMSI    IMSI
	Address Address
	Warrant Warrant
	Spent   Spend
	// Counts may name the subscriber's earlier sessions. A Receipt names another subscriber's.
	Counts []Count
	// Report numbers the phone's report, which is acknowledged once the reading is saved. It is zero if there was none.
	Report uint32
	// Draft, which is not coded, says that it is only for the serving shard to keep until the next.
	Draft bool
	// Standby, likewise, says that the draft is logged only if no other replica's is.
	Standby bool
}

// Code implements wire.Coder.
func (r *Reading) Code(c *wire.Codec) {
	r.Ref.Code(c)
	c.Fixed(r.IMSI[:])
	wire.Int(c, &r.Address)
	wire.Int(c, &r.Warrant)
	r.Spent.Code(c)
	wire.List(c, &r.Counts, (*Count).Code)
	wire.Int(c, &r.Report)
}

// UnbilledPerGateway is how much of a phone's uplink may be known only to a gateway node, and die with it.
const UnbilledPerGateway = 100 * time.Millisecond

// How long after a receiver has gone its last count is in the log of some core. A gateway node's is kept by an anchor replica, and a phone's waits in its own.
const (
	GatewayCountTakes = 2 * time.Second
	PhoneCountTakes   = 12 * time.Second
)
