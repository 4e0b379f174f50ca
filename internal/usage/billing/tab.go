package billing

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// MaxCount is more than any session can carry. Refusing a greater count keeps every sum from overflowing.
	MaxCount = 1 << 50

	// MaxAccounts is how many balances a session may have that are not closed.
	MaxAccounts = 1 << 16
)

// Ownership is a serving shard, and the epoch that it served a session under.
type Ownership struct {
	Shard session.ShardID
	Epoch session.Epoch
}

// Tab is the greatest reading that a home has seen of each of a session's counts.
type Tab struct {
	Session   session.ID
	Row       uint32 // of the subscriber
	Address   session.Address
	Ownership Ownership // the latest that is known
	Late      *Late     // nil until the session has ended, or its phone has made a late report

	ended       bool
	droppedRows bool                // of closed lives
	closedLives []frame.Incarnation // at its former homes
	endedPlace  int                 // in Tabs.ended, counting those that have left it
	index       int                 // in Tabs.list
	accounts    []account           // oldest first
	shares      shares
	roseUnixMs  [2]int64     // the dates of the latest bills for its downlink, and for its uplink
	phones      *toPhones    // nil until there is a count of that kind
	unreported  *unreported  // likewise
	unconfirmed *unreported  // likewise
	stalls      *stalls      // nil unless it has uplink open
	old         *oldTab      // nil unless the old rules apply
	kept        *keptFigures // nil unless it has been rescued with little credit
	branchAges  *branchAges  // nil until it has had a second branch
	ims         *imsShare    // nil until there is a count of it
	epochs      []epochSpend // the latest of a prepaid UE, in order
}

// Late is what a home needs to take the reports of a phone that no core serves.
type Late struct {
	Key    session.Key
	Report uint32 // the latest that has been taken
}

// Terms says which credit pays for the bytes of an account.
type Terms struct {
	Version session.Version // that its counts name
	Balance session.Version // the credit version, which is no later
	// Rated says that no month or bundle began or ended while bytes were allowed under Version. Otherwise only their dates tell.
	Rated bool
}

// account is a session's counts under one session.Profile.Rating.
type account struct {
	credit session.Version
	ahead  session.Version // of Terms.Balance
	rated  bool
	since  session.Epoch // an owner of an earlier epoch never served under this credit version
	minute uint64        // in which it was opened
	place  int           // one more than the index in Tabs.unrecorded, or zero

	billed   uint64
	downlink witnessed
	branches rows   // further counts of the downlink: see session.Branch
	sentDown uint64 // by the replicas' word
	gateways rows   // by the gateway's life
	taken    *taken // nil until another phone has taken something
	overCap  uint64 // bytes of that which wait for the sender's count to cover them
}

// row is the greatest reading of one receiver's count.
type row struct{ receiver, bytes uint64 }

type rows []row

// find returns a receiver's row, or nil.
func (rs rows) find(receiver uint64) *row {
	for i := len(rs) - 1; i >= 0; i-- {
		if rs[i].receiver == receiver {
			return &rs[i]
		}
	}
	return nil
}

func (rs *rows) add(receiver uint64) *row {
	*rs = append(*rs, row{receiver: receiver})
	return &(*rs)[len(*rs)-1]
}

// raise merges a reading into a count, and returns by how much that rose.
func raise(count *uint64, reading uint64) uint64 {
	rise := reading - min(reading, *count)
	*count += rise
	return rise
}

func (a *account) balance() session.Version { return a.credit - a.ahead }

// Terms returns those of an account that has just been billed.
func (t *Tab) Terms(version session.Version) Terms {
	a := t.account(version)
	if a == nil { // the old rules bill some counts that have none
		return Terms{Version: version, Balance: version}
	}
	return Terms{Version: version, Balance: a.balance(), Rated: a.rated}
}

func (t *Tab) latest() *account { return &t.accounts[len(t.accounts)-1] }

// MayKnowBalance reports whether the owner of an epoch can have been told of the latest credit version. With a nil Tab it can.
func (t *Tab) MayKnowBalance(e session.Epoch) bool { return t == nil || e >= t.latest().since }

// account returns the account of a credit version, or nil if the session never had that, or it is closed.
func (t *Tab) account(credit session.Version) *account {
	if latest := t.latest(); latest.credit == credit {
		return latest
	}
	i, found := slices.BinarySearchFunc(t.accounts, credit, func(a account, v session.Version) int { return cmp.Compare(a.credit, v) })
	if !found {
		return nil
	}
	return &t.accounts[i]
}

// OpenAccount starts the counts under new terms. If their balance is new too, no owner before that epoch has been told of it.
// It closes for good, with all their rows, the accounts that were replaced over KeepMinutes before the horizon.
func (t *Tab) OpenAccount(terms Terms, since session.Epoch, minute, horizon uint64) {
	if t.old != nil {
		t.oldOpenAccount(terms.Version, since)
		return
	}
	last := len(t.accounts) - 1
	if last >= 0 && terms.Rated && t.accounts[last].balance() == terms.Balance {
		since = t.accounts[last].since
	} else {
		t.dropFigures()
	}
	if last >= 0 && terms.Rated && t.accounts[last].credit == terms.Version { // the same log entry opened it
		t.accounts = t.accounts[:last]
	}
	next := account{credit: terms.Version, ahead: terms.Version - terms.Balance, rated: terms.Rated, since: since, minute: minute}
	t.accounts = append(t.accounts[t.overdueAccounts(horizon):], next)
}

func (t *Tab) overdueAccounts(horizon uint64) (count int) {
	for count+1 < len(t.accounts) && Closed(t.accounts[count+1].minute, horizon) {
		count++
	}
	return count
}

// AccountsFull reports whether the session must be given no new balance for now. A nil Tab has room.
func (t *Tab) AccountsFull(horizon uint64) bool {
	return t != nil && len(t.accounts)-t.overdueAccounts(horizon) >= MaxAccounts
}

// Billed returns the bytes that have been billed under a credit version.
func (t *Tab) Billed(credit session.Version) (bytes uint64) {
	for _, a := range slices.Backward(t.accounts) {
		if a.balance() < credit {
			break
		}
		if a.balance() == credit {
			bytes += a.billed
		}
	}
	return bytes
}

// FirstRating returns the earliest version under which a balance's counts are still taken, or zero. A nil Tab has none.
func (t *Tab) FirstRating(credit session.Version) session.Version {
	if t == nil {
		return 0
	}
	i, _ := slices.BinarySearchFunc(t.accounts, credit, func(a account, v session.Version) int { return cmp.Compare(a.credit, v) })
	if i == len(t.accounts) {
		return 0
	}
	return t.accounts[i].credit
}

// LastRating returns the rating version before the latest, and its bill. It is zero unless both are rated and of one balance. A nil Tab has none.
func (t *Tab) LastRating() (version session.Version, billed uint64) {
	if t == nil || len(t.accounts) < 2 {
		return 0, 0
	}
	a := &t.accounts[len(t.accounts)-2]
	if !a.rated || a.balance() != t.latest().balance() {
		return 0, 0
	}
	return a.credit, a.billed
}

// Heard returns the greatest reading of a phone's or a gateway's receipt.
func (t *Tab) Heard(n session.Count) uint64 {
	var r *row
	switch a := t.account(n.Credit); {
	case a != nil && n.Kind == session.GatewayReceipt:
		r = a.gateways.find(n.Receiver)
	case a != nil && n.Kind == session.Receipt && a.taken != nil:
		r = a.taken.receipts.find(n.Receiver)
	}
	if r == nil {
		return 0
	}
	return r.bytes
}

// RoseUnixMs returns the latest date that NoteRise has been given for the direction of a kind of count, or zero.
func (t *Tab) RoseUnixMs(kind session.CountKind) int64 { return *t.rose(kind) }

// NoteRise follows a bill for a count of a phone or a core.
func (t *Tab) NoteRise(kind session.CountKind, unixMs int64) {
	*t.rose(kind) = max(*t.rose(kind), unixMs)
}

func (t *Tab) rose(kind session.CountKind) *int64 {
	if kind == session.Received {
		return &t.roseUnixMs[0]
	}
	return &t.roseUnixMs[1]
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

func (t *Ownership) code(c *wire.Codec) {
	wire.Int(c, &t.Shard)
	wire.Int(c, &t.Epoch)
}

func (t *Tab) code(c *wire.Codec) {
	wire.Int(c, &t.Session)
	wire.Int(c, &t.Row)
	wire.Int(c, &t.Address)
	t.Ownership.code(c)
	if !c.Since(3) {
		t.codeOld(c)
		return
	}
	wire.List(c, &t.accounts, (*account).code)
	t.shares.code(c)
	t.codeLate(c)
	t.codePhones(c)
	if wire.Optional(c, &t.unreported) {
		t.unreported.code(c)
	}
	if wire.Optional(c, &t.unconfirmed) {
		t.unconfirmed.code(c)
	}
	if c.Since(5) && wire.Optional(c, &t.kept) {
		t.kept.code(c)
	}
	if c.Since(4) {
		t.codeClosedLives(c)
	}
	if c.Since(5) {
		wire.Int(c, &t.roseUnixMs[0])
		wire.Int(c, &t.roseUnixMs[1])
	}
	if c.Since(6) && wire.Optional(c, &t.branchAges) {
		t.branchAges.code(c)
	}
	if c.Since(6) && wire.Optional(c, &t.ims) {
		t.ims.code(c)
	}
	if c.Since(6) {
		wire.List(c, &t.epochs, (*epochSpend).code)
	}
	if c.Since(7) && wire.Optional(c, &t.stalls) {
		t.stalls.code(c)
	}
}

func (a *account) code(c *wire.Codec) {
	wire.Int(c, &a.credit)
	wire.Int(c, &a.since)
	a.downlink.code(c)
	wire.Int(c, &a.overCap)
	if c.Since(2) {
		wire.Int(c, &a.sentDown)
	}
	if c.Since(3) {
		wire.Int(c, &a.minute)
		wire.Int(c, &a.billed)
		a.gateways.code(c)
		if wire.Optional(c, &a.taken) {
			a.taken.code(c)
		}
	}
	if c.Since(4) {
		a.branches.code(c)
	}
	if c.Since(6) {
		wire.Int(c, &a.ahead)
		c.Bool(&a.rated)
	}
}

func (rs *rows) code(c *wire.Codec) {
	wire.List(c, (*[]row)(rs), func(r *row, c *wire.Codec) {
		wire.Int(c, &r.receiver)
		wire.Int(c, &r.bytes)
	})
}

func (t *Tab) codeLate(c *wire.Codec) {
	if wire.Optional(c, &t.Late) {
		c.Fixed(t.Late.Key[:])
		wire.Int(c, &t.Late.Report)
	}
}

func (t *Tab) codePhones(c *wire.Codec) {
	if wire.Optional(c, &t.phones) {
		t.phones.sent.code(c)
		wire.Int(c, &t.phones.billed)
		if c.Since(3) {
			wire.Int(c, &t.phones.sentAtFigure)
		}
		if c.Since(4) {
			t.phones.sentBranches.code(c)
		}
		if c.Since(6) {
			wire.List(c, &t.phones.overdue, (*overdue).code)
		}
	}
}
