package home

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// pair is a fixture whose realm is about to move to the other ground core.
type pair struct {
	*fixture
	taker    *fixture
	topology *federation.Topology
}

func newPair(t *testing.T) *pair {
	t.Helper()
	p := &pair{fixture: newFixture(t), taker: newFixture(t)}
	p.taker.State = New(otherGround, p.founding, p.key, &stream.Set{})
	p.taker.elect(1)
	f := p.founding.Clone()
	f.Level, f.Cores[0].SubscribersAt = level.V4, []string{f.Cores[1].Name}
	p.SetLevel(level.V5)
	p.taker.SetLevel(level.V5)
	p.Assignments.Tend()
	p.publish(f)
	return p
}

func (p *pair) publish(f federation.File) {
	var err error
	p.topology, err = federation.New(f)
	p.require(err == nil, "%v", err)
}

// step has both homes log the next version of the layout.
func (p *pair) step() {
	f, _ := p.topology.NextMoveStep()
	p.publish(f)
	p.require(p.SetLayout(p.topology.HomeLayout(self)) && p.taker.SetLayout(p.topology.HomeLayout(otherGround)), "a home refuses the layout")
}

// deliver has one home take what another has sent it.
func deliver(from, to *fixture) {
	for _, fragment := range fed[*peer.FormattedFragment](from, to.self) {
		to.Rehoming.FedFragment(from.self, fragment, nil)
	}
	from.confirm(to.self)
	to.require(to.Unreadable() == nil, "%v", to.Unreadable())
}

// confirm has some shards acknowledge their whole feeds.
func (f *fixture) confirm(shards ...session.ShardID) {
	for _, shard := range shards {
		f.Feeds.streams.To(feedKey(shard)).Trim(f.Feeds.end(shard))
		f.Addresses.FeedTrimmed(shard)
	}
}

func (p *pair) give() {
	p.Rehoming.Give(&Give{Takers: []session.ShardID{otherGround}}, Answered{Names: []uint64{77}, ByName: map[uint64][]byte{77: []byte("barred")}})
	deliver(p.fixture, p.taker)
}

// move opens the round, and returns the session at the taker. No core has applied its Left.
func (p *pair) move() *liveSession {
	p.t.Helper()
	p.step()
	p.step()
	p.confirm(self, source, target)
	p.give()
	p.give()
	p.require(p.sub().gone && p.taker.Provisioning.Has(imsi), "the subscriber has not moved")
	return p.taker.sessions.Get(p.taker.sub().latest)
}

func TestASessionStaysUntilEveryCoreHasAppliedWhatItWasFed(t *testing.T) {
	p := newPair(t)
	p.staged()
	p.step()
	p.step()
	p.confirm(self, source)
	for range 5 {
		p.give()
	}
	p.require(!p.sub().gone, "it moved while its target had yet to apply the grant")
	p.require(len(fed[*peer.LockedStage](p.fixture, target)) == 1, "the target was fed no grant")
	p.confirm(target)
	p.give()
	p.require(len(fed[*peer.Left](p.fixture, target)) == 1 && len(fed[*peer.Adopted](p.taker, target)) == 1, "the target is not told by both homes")
}

func TestReportsThatOvertakeTheirPredecessorsWait(t *testing.T) {
	p := newPair(t)
	p.staged()
	l := p.move()
	grant := l.grantRef()
	p.taker.Rehoming.Report(target, &peer.Ask{Ref: grant, Target: source}, 0)
	p.Rehoming.Report(target, &peer.Confirm{Ref: grant, Ticket: p.Mobility.ticket(l, grant.Epoch, target)}, 0)
	p.Rehoming.Report(target, &peer.EndMarker{ID: l.id}, 0)
	deliver(p.fixture, p.taker)
	p.require(l.owner == target && l.grant.Target == source, "the owner is %v, with the grant %+v", l.owner, l.grant)
	p.require(p.taker.Rehoming.AwaitedMarkers(p.topology.Gone) == 1, "the giver could be removed before the source's marker has passed it")
}

func TestNothingIsTakenByExpiryWhileTheGiversLeaseMayCount(t *testing.T) {
	p := newPair(t)
	p.attach(source)
	l := p.move()
	p.taker.SetExpired(&SetExpired{source, true})
	p.give()
	p.taker.Mobility.Reclaim(&Reclaim{l.ref()}, 0)
	p.require(l.owner == source, "the session is taken from a core that has the giver's lease")
	p.SetExpired(&SetExpired{source, true})
	p.give()
	p.taker.Mobility.Reclaim(&Reclaim{l.ref()}, 0)
	p.require(l.owner == 0, "the session stays with a core that has no lease")
}

func TestAReckoningWaitsForTheCountsThatWentToTheGiver(t *testing.T) {
	p := newPair(t)
	p.attach(source)
	p.move()
	asked := p.taker.Feeds.reckon(source, true)
	p.taker.Feeds.Reckoned(source, &peer.Reckoned{Number: asked.number})
	p.confirm(source)
	p.give()
	p.require(p.taker.Feeds.unanswered(asked), "the taker believes an answer that may have overtaken counts")
	p.Feeds.Reckoned(source, &peer.Reckoned{Number: uint64(p.Feeds.end(source))})
	p.give()
	p.require(!p.taker.Feeds.unanswered(asked), "the taker never believes the answer")
}

func TestCountsAndRecordsAreBilledOnceWhicheverHomeGetsThem(t *testing.T) {
	p := newPair(t)
	p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: 10_000}, 0)
	topUp := admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 500, Key: "paid"}
	p.Provisioning.Change(&topUp, 0)
	l := p.attach(source)
	account, warrant := session.Account{Session: l.id, Credit: p.sub().creditVersion}, session.NewWarrant(&p.key, l.id, imsi, l.epoch, source)
	report := func(f *fixture, bytes uint64) {
		f.Books.Counts(source, &peer.Counts{Ref: l.ref(), IMSI: imsi, Warrant: warrant, Counts: []session.Count{{Account: account, Kind: session.Received, Bytes: bytes}}})
		f.Books.Receipts(&peer.Receipts{Latest: 1 << 32, Uplinks: []peer.Uplink{{Serial: peer.SerialAt(f.self, l.id), Credit: account.Credit, Bytes: bytes}}})
		f.Books.Bill(source, &peer.Bill{Usage: session.Usage{IMSI: imsi, Session: l.id, Epoch: l.epoch, Kind: session.UsageEvent, ID: session.RecordID(bytes)}, Warrant: warrant})
	}
	report(p.fixture, 100)
	p.move()
	report(p.taker, 100)
	report(p.fixture, 300)
	deliver(p.fixture, p.taker)
	p.require(p.taker.Provisioning.Change(&topUp, 0).Outcome == admin.Unchanged, "a top-up counts again")
	p.require(p.taker.sub().balance() == 10_500-600, "the balance is %d", p.taker.sub().balance())
	p.require(p.ledger.Backlog() == 2 && p.taker.ledger.Backlog() == 1,
		"the ledgers have %d and %d records", p.ledger.Backlog(), p.taker.ledger.Backlog())
}

func TestAMonthIsNotGrantedAgainAtAHomeThatIsBehind(t *testing.T) {
	p := newPair(t)
	monthly := admin.Plan{Name: admin.DefaultPlan, Tariff: session.Tariff{AllowanceBytes: 1000}}
	p.Plans.store(monthly)
	p.taker.Plans.store(monthly)
	p.Allowances.Renew(&Renew{Plan: monthly.Name, Month: 700})
	p.use(400)
	p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.AddBundle, Bytes: 50, Key: "bundle", ExpiresUnix: 99}, 0)
	p.move()
	p.taker.Allowances.Renew(&Renew{Plan: monthly.Name, Month: 700})
	p.taker.Chore(&Chore{})
	p.require(p.taker.bundles.expiring(p.taker.sub()) == 650, "it has %+v", p.taker.bundles.allowances(p.taker.sub()))
	p.require(len(p.bundles.of) == 0, "the giver would expire a bundle of a subscriber that it lacks")
}

func TestABorrowedAddressGoesBackAndNeverToALowerSession(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		p := newPair(t)
		first := p.attach(source)
		if fixed {
			p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.FixAddress}, 0)
		}
		l := p.move()
		detach := func(l *liveSession) {
			p.taker.Rehoming.takeReport(source, &peer.Surrender{Ref: l.ref(), Detach: true}, 0)
			p.taker.confirm(otherGround, source)
			deliver(p.taker, p.fixture)
			deliver(p.taker, p.fixture)
		}
		detach(l)
		next := p.taker.attach(source)
		p.require(next.id > first.id && (next.address == first.address) == fixed, "%x on %v follows %x on %v", next.id, next.address, first.id, first.address)
		p.taker.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.UnfixAddress}, 0)
		detach(next)
		p.require(p.Addresses.poolOf(first.address).reserve(first.address) != fixed && (len(p.taker.Addresses.loans.resting) == 1) == fixed,
			"fixed: %v, and %d addresses rest", fixed, len(p.taker.Addresses.loans.resting))
	}
}

func TestOneShardAtATimeCreatesInASlot(t *testing.T) {
	p := newPair(t)
	p.Provisioning.ClaimIdentities(&admin.Claim{Ballot: admin.Ballot{Round: 5}})
	p.move()
	other := session.IMSI([]byte("001010000000002"))
	create := func(f *fixture, round uint64) bool {
		ballot := admin.Ballot{Round: round}
		f.Provisioning.ClaimIdentities(&admin.Claim{Ballot: ballot, Of: []admin.Claimed{admin.ClaimedIMSI(other)}})
		f.Provisioning.Part(&admin.Part{Places: []int{0}, Ballot: ballot, Put: admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: other, Realm: 1}}}}, 0)
		return f.Provisioning.Has(other)
	}
	p.require(!create(p.taker, 1), "the taker creates while the giver still may")
	for p.Rehoming.IsGiving() {
		p.give()
	}
	p.require(!create(p.fixture, 9), "the giver creates after it has finished")
	p.require(!create(p.taker, 4), "the taker lets a ballot write that a claim at the giver has outbid")
	p.require(create(p.taker, 6), "nobody creates")
}

func (p *pair) giveEverything() {
	p.move()
	for p.Rehoming.IsGiving() {
		p.confirm(source)
		p.Feeds.Reckoned(source, &peer.Reckoned{Number: uint64(p.Feeds.end(source))})
		p.give()
	}
}

// Bug 744.
func TestAnEmergencyThatAnHeirHasTooIsListedOnce(t *testing.T) {
	p := newPair(t)
	l := p.attach(source)
	p.Assignments.registerEmergency(source, &session.Usage{IMSI: imsi, Session: l.id, Address: l.address, SavedUnixMs: 5})
	p.giveEverything()
	var records []assignment.Record
	for _, home := range []*fixture{p.fixture, p.taker} {
		page, _ := home.Assignments.View().Emergencies(admin.FindEmergencies{UntilUnixMs: 9, Limit: 9})
		_ = assignment.Each(page.Records, func(r *assignment.Record) { records = append(records, *r) })
	}
	p.require(len(records) == 2, "the two homes have %d records", len(records))
	p.require(len(assignment.Latest(records, 9)) == 1, "one call is listed twice")
}

func TestAnHeirKnowsWhatItsForerunnerDid(t *testing.T) {
	p := newPair(t)
	l := p.attach(source)
	p.giveEverything()
	p.taker.SetClock(time.Hour)
	answer, repeat := p.taker.Rehoming.InheritedAnswer(self, 77)
	_, another := p.taker.Rehoming.InheritedAnswer(self, 78)
	p.require(string(answer) == "barred", "a repeat is answered %q", answer) // bug 883
	p.require(repeat && !another, "a repeat is not told from a new request")
	p.taker.SetClock(2*time.Hour + admin.KeyLifetime)
	_, repeat = p.taker.Rehoming.InheritedAnswer(self, 77)
	p.require(!repeat, "the names are kept for ever")

	var kinds []assignment.Kind
	page, _ := p.taker.Assignments.View().Find(l.address)
	_ = assignment.Each(page.Records, func(r *assignment.Record) { kinds = append(kinds, r.Kind) })
	p.require(slices.Contains(kinds, assignment.Assigned), "the heir cannot say since when the address has been the subscriber's")
}

func TestAShardThatBecameAHomeAfterARestoreDoesNotRestartClosed(t *testing.T) {
	p := newPair(t)
	f := p.topology.Clone()
	federationtest.AddShard(&f, 1, 1)
	f.Restore.StartsClosed, f.Cores[0].SubscribersAt = true, []string{f.Cores[0].Name}
	p.require(f.Announce(p.topology) == nil, "the shard cannot be added")
	p.publish(f)
	p.step()
	added := self.Core().Shard(1)
	p.require(p.topology.IsHome(added) && !New(added, p.topology, p.key, &stream.Set{}).Closed(), "it would replay its log as a closed shard")
}

func TestABackupsNextPassReadsWhatAReplicaFreshFromASnapshotHasAdopted(t *testing.T) {
	p := newPair(t)
	p.taker.Provisioning.SetOperations(40)
	p.move()
	page := p.taker.Provisioning.Scan(&admin.ScanSubscribers{EditedFrom: 41, Limit: 1}, 40, admin.NewKeySealer([32]byte{}))
	p.require(len(page.Subscribers) == 1, "the pass misses the subscriber")
}

// acceptingMailboxes counts what other homes forward.
type acceptingMailboxes struct {
	noMailboxes
	accepted int
}

func (m *acceptingMailboxes) Accept(session.ShardID, wire.Coder) { m.accepted++ }

// Bug 741.
func TestAReportReachesASenderThatTheTakerHasCreated(t *testing.T) {
	p, box := newPair(t), &acceptingMailboxes{}
	p.taker.SetMailboxes(box)
	p.move()
	sender := session.IMSI([]byte("001010000000002"))
	report := &text.Text{Sender: text.Subscriber(sender), Realm: self.Core()}
	p.require(!p.taker.ForwardReport(report), "the report for a deleted sender would go to and fro")
	p.require(p.taker.Provisioning.Provision(&admin.Subscriber{IMSI: sender, Realm: report.Realm}, 0).Outcome == admin.Created, "the taker creates nobody")
	p.require(p.HomeOfSender(report.Sender, report.Realm) == self, "other homes do not send it by the giver")
	p.ForwardReport(report)
	deliver(p.fixture, p.taker)
	p.require(box.accepted == 1, "the report is lost")
}

// Bug 771. The count is still in the giver's feed when its anchor has parted.
func TestAKeptCountIsBilledThoughItsAnchorHasPartedSince(t *testing.T) {
	p := newPair(t)
	p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: 10_000}, 0)
	account := session.Account{Session: p.attach(source).id, Credit: p.sub().creditVersion}
	anchor := p.topology.AnchorOf(p.move().address)
	p.step()
	for from, bytes := range map[session.ShardID]uint64{anchor: 700, source: 900} { // no plane keeps a gateway's counts
		p.Books.Counts(from, &peer.Counts{Counts: []session.Count{{Account: account, Kind: session.KeptReceipt, Receiver: 1 << 32, Bytes: bytes}}})
	}
	f := p.topology.Clone()
	f.Cores[0].AddressesAt, f.Cores[1].AddressesAt = []string{f.Cores[1].Name}, []string{f.Cores[0].Name}
	p.publish(f)
	for len(p.topology.UnfinishedAnchorMoves()) > 0 {
		p.step()
	}
	deliver(p.fixture, p.taker)
	p.require(p.taker.sub().balance() == 10_000-700, "the balance is %d", p.taker.sub().balance())
}

// Bug 884.
func TestANewHomeRefusesTheConsumersThatWereForgotten(t *testing.T) {
	p := newPair(t)
	p.require(p.Consumers.CommitLedger(p.ledger, &admin.CommitLedger{Consumer: "old", Forget: true}) == nil, "it is not forgotten")
	p.briefNewHomes([]session.ShardID{self})
	deliver(p.fixture, p.taker)
	p.require(p.taker.Consumers.CommitLedger(p.taker.ledger, &admin.CommitLedger{Consumer: "old"}) != nil, "it has a cursor at the new home")
}

// Bug 4192. A count from before the second sale comes after one that has used up the first bundle.
func TestALateCountTakesItsBundleAtANewHomeToo(t *testing.T) {
	p := newPair(t)
	p.SetLevel(level.V7)
	p.taker.SetLevel(level.V7)
	p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	p.buy("first", 1000, 100)
	l := p.attach(source)
	p.sub().rated = true
	p.Books.newRating(p.sub())
	p.sub().version++
	early := p.sub().terms().Version
	p.buy("second", 1000, 200)
	report := func(f *fixture, version session.Version) {
		n := session.Count{Account: session.Account{Session: l.id, Credit: version}, Kind: session.Received, Bytes: 1000}
		f.Books.Counts(source, &peer.Counts{Ref: l.ref(), IMSI: imsi, Warrant: session.NewWarrant(&p.key, l.id, imsi, l.epoch, source), Counts: []session.Count{n}})
	}
	report(p.fixture, p.sub().terms().Version)
	p.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: 1000, Key: "lasting"}, 0)
	p.move()
	report(p.taker, early)
	parts := p.taker.bundles.partsOf(p.taker.sub())
	p.require(parts.Lasting == 1000 && parts.Expiring() == 0, "it has %+v", parts)
}

type fullMailboxes struct{ noMailboxes }

func (fullMailboxes) Give(session.IMSI) []byte { return make([]byte, 100_000) }

// Bug 4194.
func TestAParcelIsBoundedByItsTextsToo(t *testing.T) {
	for logged, want := range map[level.Level]int{level.V6: 50, level.V7: 2} {
		p := newPair(t)
		p.SetLevel(logged)
		p.SetMailboxes(fullMailboxes{})
		for row := range Row(49) {
			p.Provisioning.Put(&admin.Subscriber{IMSI: payer(row + 2)})
		}
		p.step()
		p.step()
		for p.Rehoming.giving.given == 0 {
			p.Rehoming.Give(&Give{Takers: []session.ShardID{otherGround}}, Answered{})
		}
		p.require(p.Rehoming.giving.given == want, "at level %d one entry has given %d subscribers", logged, p.Rehoming.giving.given)
	}
}
