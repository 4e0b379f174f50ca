package billing

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// MaxCount is more than any session can carry. Refusing a greater count keeps every sum from overflowing.
	MaxCount = 1 << 50

	// maxAccounts is how many of its latest credit versions a session can be billed under.
	maxAccounts = 64

	// A tab tells leastReceipts receivers apart, and one more for each bytesPerReceipt that its phone has sent.
	leastReceipts   = 32
	bytesPerReceipt = 256
	mostReceipts    = 1024
)

// Tenure is a serving shard, and the epoch that it served a session under.
type Tenure struct {
	Shard session.ShardID
	Epoch session.Epoch
}

// Tab is the greatest reading that a home has seen of each of a session's counts.
type Tab struct {
	Session session.ID
	Row     uint32 // of the subscriber
	Address session.Address
	Tenure  Tenure // the latest that is known
	Arrears Arrears
	Late    *Late // nil until the session has ended, or its phone has made a late report

	ended    bool
	index    int       // in Tabs.list
	accounts []account // oldest first
	shares   shares
	gateways gatewayCounts
	phones   *toPhones // nil until there is a count of that kind
}

// Late is what a home needs to take the reports of a phone that no core serves.
type Late struct {
	Key    session.Key
	Report uint32 // the latest that has been taken
}

type account struct {
	credit session.Version
	since  session.Epoch // an owner of an earlier epoch never served under this credit version
	place  int           // one more than the index in Tabs.unrecorded, or zero

	downlink witnessed
	sentDown uint64 // by the replicas' word
	overCap  uint64 // bytes of receipts that wait for the sender's count to cover them
}

// toPhones is a session's uplink to other phones. Their receipts are billed as far as the sender's own
// count covers them. That count runs over the whole session, because a phone and its core do not change
// to a new credit version at the same packet.
type toPhones struct {
	sent     witnessed
	billed   uint64
	receipts []receipt // the least recently raised first
}

type receipt struct {
	credit   session.Version
	receiver uint64
	bytes    uint64
}

func (t *Tab) account(credit session.Version) *account {
	for i := len(t.accounts) - 1; i >= 0; i-- {
		if t.accounts[i].credit == credit {
			return &t.accounts[i]
		}
	}
	return nil
}

// OpenAccount starts the counts of a new credit version, which no owner before that epoch has been told of.
func (t *Tab) OpenAccount(credit session.Version, since session.Epoch) {
	if len(t.accounts) == maxAccounts {
		t.accounts = slices.Delete(t.accounts, 0, 1)
	}
	t.accounts = append(t.accounts, account{credit: credit, since: since})
}

// Unreceipted returns the bytes that the phone has sent to other phones, and that none has said it took. A nil Tab has none.
func (t *Tab) Unreceipted() uint64 {
	if t == nil || t.phones == nil {
		return 0
	}
	return t.phones.sent.bytes() - t.phones.billed
}

// Heard returns the greatest reading of a phone's or a gateway's receipt.
func (t *Tab) Heard(n session.Count) (bytes uint64) {
	for _, c := range t.gateways {
		if n.Kind == session.GatewayReceipt && uint64(c.to) == n.Receiver && c.credit == n.Credit {
			bytes = max(bytes, c.bytes)
		}
	}
	if n.Kind != session.Receipt || t.phones == nil {
		return bytes
	}
	for _, r := range t.phones.receipts {
		if r.receiver == n.Receiver && r.credit == n.Credit {
			return r.bytes
		}
	}
	return 0
}

// Unreceived returns the downlink that replicas have sent under the latest credit version, and that the phone has not said it took.
func (t *Tab) Unreceived() uint64 {
	if t == nil {
		return 0
	}
	a := &t.accounts[len(t.accounts)-1]
	return a.sentDown - min(a.sentDown, a.downlink.bytes())
}

// NoteSent merges a replica's count of the downlink that it has sent, and returns by how much the replicas' sum has risen.
func (t *Tab) NoteSent(n session.Count, by Source) uint64 {
	a := t.account(n.Credit)
	if a == nil || n.Bytes > MaxCount {
		return 0
	}
	rise := t.raiseShare(n, by)
	a.sentDown = min(a.sentDown+rise, MaxCount)
	return rise
}

func (t *Tab) toPhones() *toPhones {
	if t.phones == nil {
		t.phones = &toPhones{}
	}
	return t.phones
}

// receipt merges a receiver's count. When there are too many receivers, the stalest is forgotten.
// Its count is then taken as new if it comes again, but still only as far as the sender's covers it.
func (t *Tab) receipt(a *account, n session.Count) {
	p := t.toPhones()
	known := uint64(0)
	i := slices.IndexFunc(p.receipts, func(r receipt) bool { return r.receiver == n.Receiver && r.credit == n.Credit })
	if i >= 0 {
		known = p.receipts[i].bytes
	}
	switch {
	case n.Bytes <= known:
		return
	case i >= 0:
		p.receipts = slices.Delete(p.receipts, i, i+1)
	case len(p.receipts) >= t.roomForReceipts():
		p.receipts = slices.Delete(p.receipts, 0, 1)
	}
	p.receipts = append(p.receipts, receipt{n.Credit, n.Receiver, n.Bytes})
	a.overCap = min(a.overCap+n.Bytes-known, MaxCount)
}

// roomForReceipts grows with the sender's own count, so that strangers cannot make a tab large.
func (t *Tab) roomForReceipts() int {
	return int(min(leastReceipts+t.phones.sent.bytes()/bytesPerReceipt, mostReceipts))
}

func (t *Tenure) code(c *wire.Codec) {
	wire.Int(c, &t.Shard)
	wire.Int(c, &t.Epoch)
}

func (t *Tab) code(c *wire.Codec) {
	wire.Int(c, &t.Session)
	wire.Int(c, &t.Row)
	wire.Int(c, &t.Address)
	t.Tenure.code(c)
	wire.Int(c, &t.Arrears)
	wire.List(c, &t.accounts, func(a *account, c *wire.Codec) {
		wire.Int(c, &a.credit)
		wire.Int(c, &a.since)
		a.downlink.code(c)
		wire.Int(c, &a.overCap)
		if c.Since(2) {
			wire.Int(c, &a.sentDown)
		}
	})
	t.shares.code(c)
	if c.Since(2) {
		t.gateways.code(c)
		t.codeLate(c)
	}
	present := t.phones != nil
	c.Bool(&present)
	if !present {
		return
	}
	t.toPhones().sent.code(c)
	wire.Int(c, &t.phones.billed)
	wire.List(c, &t.phones.receipts, func(r *receipt, c *wire.Codec) {
		wire.Int(c, &r.credit)
		wire.Int(c, &r.receiver)
		wire.Int(c, &r.bytes)
	})
}

func (t *Tab) codeLate(c *wire.Codec) {
	present := t.Late != nil
	if c.Bool(&present); !present {
		return
	}
	if c.Reading() {
		t.Late = &Late{}
	}
	c.Fixed(t.Late.Key[:])
	wire.Int(c, &t.Late.Report)
}
