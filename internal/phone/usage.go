package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

const (
	// What a phone that is switched off has not reported goes unbilled. It reports this soon after a count has changed, and
	// after so many bytes or voice frames. It reports every second packet of data, but no sooner than dataReportAfter.
	reportAfter       = 600 * time.Millisecond
	reportAfterBytes  = meter.MaxUnacknowledged / 8
	reportAfterFrames = 30
	dataReportAfter   = 80 * time.Millisecond
	// An edge that dies may leave 600 ms unbilled, and that includes the wait for its gNB's answer and for a late turn.
	relayedReportAfter = 500 * time.Millisecond
	// An edge that has stalled past a whole report has old bytes that it is only now asking its gNB about. It reports again when
	// that has had time to answer.
	provenAfterStall = 5 * time.Millisecond
	// A core saves a report within 10 s. One that it has not is repeated, and then every overdueEvery.
	overdueAfter = 11 * time.Second
	overdueEvery = 2 * time.Second
)

// count is one of a phone's running counts.
type count struct {
	session.Count
	unsaved    bool
	reportedIn uint32 // the first of the reports that have all had its present value, or zero
}

// reading returns the bytes of a count, which may be nil.
func (n *count) reading() uint64 {
	if n == nil {
		return 0
	}
	return n.Bytes
}

// usageReporter is a phone's usage reporting. It repeats each running count, to whichever core serves the phone, until one has
// saved it. So no core's death loses any. It outlives the phone's sessions.
//
// Invariants:
//   - A count is in counts, and has unsaved set, until a report that has its present value is known to be saved.
//   - No report's number is used twice: it is the nonce of a late report.
type usageReporter struct {
	reportAt     mono.Time // zero if no report is due
	reportedAt   mono.Time
	stalledUntil mono.Time // see provenAfterStall
	unreported   unreported
	reports      uint32    // the number of the last
	turnedAt     uint32    // the last report before the order of counts was turned
	savedBy      mono.Time // reports are overdue from then on; zero until one is waiting to be saved
	counts       []*count  // in the order in which reports take them
}

// usageHost is all that a usageReporter needs of its phone.
type usageHost interface {
	waker
	report(others ...session.NodeID)
	expect(within time.Duration)
	closeLastEpoch()
	countChanged()
	proven(n *count) session.Count
	hasUnproven() bool
	awaitsVerdict() bool
	reportPatience() time.Duration
	creditIsDry() bool
	creditNeedsReport() bool
}

// unreported is the downlink since the last report.
type unreported struct {
	bytes   uint32
	packets [frame.Classes]uint16
}

func (u *usageReporter) hasUnsaved() bool { return len(u.counts) > 0 }

// hurry makes the unsaved counts overdue, so that the next report asks for them to be saved at once.
func (u *usageReporter) hurry(now mono.Time) { u.savedBy = now }

// nextNumber uses up a report's number.
func (u *usageReporter) nextNumber() uint32 {
	u.reports++
	return u.reports
}

// skipNumbers leaves so many numbers to another process that may have had this phone's state.
func (u *usageReporter) skipNumbers(n uint32) { u.reports += n }

// inheritCall keeps a restored call's first frame from being taken for the beginning of one, which is reported at once.
func (u *usageReporter) inheritCall(now mono.Time) { u.reportedAt = now }

// takeOut removes and returns the phone's own counts of the sessions of some homes.
func (u *usageReporter) takeOut(ofHome func(session.ShardID) bool) (taken []session.Count) {
	u.counts = slices.DeleteFunc(u.counts, func(n *count) bool {
		goes := n.Kind != session.Receipt && ofHome(n.Session.Home())
		if goes {
			taken = append(taken, n.Count)
		}
		return goes
	})
	return taken
}

// count adds to the running count at *c, which it first replaces if that is not the one named.
func (u *usageReporter) count(host usageHost, c **count, name session.Count, bytes int) {
	if *c != nil && (*c).Same(name) {
		name.Bytes = (*c).Bytes
	}
	name.Bytes += uint64(bytes)
	u.raise(host, c, name)
}

// raise merges a reading into the running count at *c, which it first replaces if that is another.
func (u *usageReporter) raise(host usageHost, c **count, reading session.Count) {
	isAnother := *c == nil || !(*c).Same(reading)
	rises := reading.Bytes > 0 && (isAnother || reading.Bytes > (*c).Bytes)
	if rises {
		host.closeLastEpoch()
	}
	if isAnother {
		*c = &count{}
	}
	if !rises {
		return
	}
	n := *c
	n.Count = reading
	n.reportedIn = 0
	host.countChanged()
	if !n.unsaved {
		n.unsaved, u.counts = true, append(u.counts, n)
	}
	u.reportBy(host, host.clock().Add(host.reportPatience()))
}

// noteDownlink notes packets that the next report will count.
func (u *usageReporter) noteDownlink(class frame.Class, packets, bytes int) {
	u.unreported.bytes += uint32(bytes)
	u.unreported.packets[class] += uint16(packets)
}

// quiet is how much voice can be taken with no report becoming due for it.
type quiet struct {
	frames uint8
	until  mono.Time
}

// quietFor is the reverse of downlinkIsDue, for frames of so many bytes in all.
func (u *usageReporter) quietFor(bytes uint32) quiet {
	taken := &u.unreported
	if taken.bytes+bytes >= reportAfterBytes || taken.packets[frame.Data] >= 2 || taken.packets[frame.Voice] >= reportAfterFrames {
		return quiet{}
	}
	return quiet{uint8(reportAfterFrames - 1 - taken.packets[frame.Voice]), u.reportedAt.Add(2 * reportAfter)}
}

// downlinkIsDue reports whether the phone has taken enough since its last report to send another.
func (u *usageReporter) downlinkIsDue(now mono.Time, class frame.Class) bool {
	taken, since := &u.unreported, now.Sub(u.reportedAt)
	callBegins := class == frame.Voice && since > 2*reportAfter // or goes on after a fade, which may have taken its last report
	enoughData := taken.packets[frame.Data] >= 2 && since >= dataReportAfter
	return taken.bytes >= reportAfterBytes || taken.packets[frame.Voice] >= reportAfterFrames || enoughData || callBegins
}

func (u *usageReporter) reportBy(host usageHost, at mono.Time) {
	if u.reportAt == 0 || at < u.reportAt {
		u.reportAt = at
		host.remind(at)
	}
}

// reportSoon follows a change of replica or core, or a replica's restart, since it lacks what the last was told.
func (u *usageReporter) reportSoon(host usageHost) {
	now := host.clock()
	switch {
	case u.overdue(host):
		u.reportBy(host, now)
	case u.hasUnsaved() || host.creditIsDry():
		u.reportBy(host, now.Add(host.reportPatience()))
	}
}

// overdue reports whether a report is to be saved at once. That waits for a source's verdict, or a handover would need two such reports.
func (u *usageReporter) overdue(host usageHost) bool {
	return u.hasUnsaved() && u.savedBy != 0 && host.clock() >= u.savedBy && !host.awaitsVerdict()
}

// reportOnArrival follows a core's first answer. A source that gave a ticket has saved what it was told. Any other may have had nothing,
// so that is told by some time.
func (u *usageReporter) reportOnArrival(host usageHost, ticketed bool, by mono.Time) {
	u.savedBy = 0
	if !ticketed && u.hasUnsaved() {
		u.savedBy = by
	}
	if u.savedBy > host.clock() {
		u.reportBy(host, by)
	}
	u.reportSoon(host)
}

func (u *usageReporter) step(host usageHost) {
	if u.reportAt != 0 && host.clock() >= u.reportAt {
		host.report()
	}
	if u.reportAt != 0 {
		host.remind(u.reportAt)
	}
}

// nextReport numbers a report, and returns its counts. If not all fit, the phone's own go first: nobody else has its downlink.
func (u *usageReporter) nextReport(host usageHost) (counts []session.Count) {
	if u.hasUnsaved() {
		host.closeLastEpoch()
	}
	u.reports++
	if len(u.counts) > radio.MaxCounts {
		u.sortCounts()
	}
	for i, n := range u.counts {
		reading := host.proven(n)
		if i < radio.MaxCounts {
			counts = append(counts, reading)
		}
		if i < radio.MaxCounts && reading.Bytes == n.Bytes {
			n.reportedIn = cmp.Or(n.reportedIn, u.reports)
		} else {
			n.reportedIn = 0
		}
	}
	return counts
}

// addEarlier adds a reading from session.Count.AsOf. It goes ahead of its count, or the home would already have booked that rise.
func (u *usageReporter) addEarlier(reading session.Count) *count {
	n := &count{Count: reading, unsaved: true}
	u.counts = append(u.counts, n)
	u.sortCounts()
	return n
}

func (u *usageReporter) sortCounts() {
	slices.SortStableFunc(u.counts, func(a, b *count) int { return cmp.Compare(a.rank(), b.rank()) })
}

func (n *count) rank() int {
	switch {
	case n.Kind.IsEarlier():
		return -1
	case n.Kind == session.Receipt:
		return 1
	}
	return 0
}

// turnCounts follows the saving of a report. Counts that keep changing would keep their places for ever, so they go behind those that did not fit.
func (u *usageReporter) turnCounts(report uint32) {
	if len(u.counts) > radio.MaxCounts && report > u.turnedAt {
		u.counts, u.turnedAt = slices.Concat(u.counts[radio.MaxCounts:], u.counts[:radio.MaxCounts]), u.reports
	}
}

// sent follows a report, and sets the time for its repeat.
func (u *usageReporter) sent(host usageHost, overdue bool) {
	now := host.clock()
	if u.reportAt != 0 && now.Sub(u.reportAt) >= host.reportPatience() {
		u.stalledUntil = now
	}
	u.unreported, u.reportAt, u.reportedAt = unreported{}, 0, now
	switch {
	case !u.hasUnsaved():
		return
	case overdue:
		u.reportAt = now.Add(overdueEvery)
		host.expect(overdueEvery) // an idle phone has no other way to learn that its core has lost it
	case host.awaitsVerdict():
		u.reportAt = now.Add(host.reportPatience())
	default:
		u.savedBy = cmp.Or(u.savedBy, now.Add(overdueAfter))
		u.reportAt = u.savedBy
	}
	switch again := u.stalledUntil.Add(provenAfterStall); {
	case !host.hasUnproven():
	case now < again:
		u.reportAt = min(u.reportAt, again)
	default:
		u.reportAt = min(u.reportAt, now.Add(host.reportPatience()))
	}
	host.remind(u.reportAt)
}

// saved forgets the counts that have not changed since a report which has been saved.
func (u *usageReporter) saved(host usageHost, report uint32) {
	u.turnCounts(report)
	u.counts = slices.DeleteFunc(u.counts, func(n *count) bool {
		n.unsaved = n.reportedIn == 0 || n.reportedIn > report
		return !n.unsaved
	})
	u.savedBy = 0
	switch {
	case slices.ContainsFunc(u.counts, func(n *count) bool { return n.reportedIn == 0 }):
		u.reportSoon(host)
	case u.hasUnsaved():
		u.savedBy = host.clock().Add(overdueAfter)
	case !host.creditNeedsReport():
		u.reportAt = 0
	}
}
