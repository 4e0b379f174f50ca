package check

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// judgeUsage judges usage_exactly_once: the phone's records, and then its bytes, against the export.
func (l *life) judgeUsage() {
	l.judgeRecords()
	sentUp, sentDown := l.sentBytes()
	l.judgeBytes(true, sentUp, l.delivered(history.Up), l.account.up)
	l.judgeBytes(false, sentDown, l.delivered(history.Down), l.account.down)
	l.judgeRatingGroups()
}

// judgeRatingGroups demands that the calls of an IMS session, and nothing else, are billed as the IMS's, with their seconds.
func (l *life) judgeRatingGroups() {
	a, onIMS := l.account, slices.Contains(l.world.run.IMS, l.Group)
	if !onIMS && a.ims == 0 && a.seconds == 0 {
		return
	}
	var sentVoice, data, heardVoice uint64
	first, last := forever, dawn
	for _, e := range l.events {
		switch {
		case !onIMS:
		case e.Kind == history.Sent:
			sentVoice += e.VoiceBytes
		case e.Kind == history.Dial:
			first, last = min(first, e.At), l.world.finish
		case e.Kind == history.Up, e.Kind == history.Down:
			data, heardVoice = data+e.DataBytes, heardVoice+e.VoiceBytes
		}
	}
	const callBytesPerS = 2 * history.VoiceBytes * uint64(time.Second/history.FrameSpacing)
	slack := l.takeovers() + uint64(l.losses()) // in seconds
	leastSeconds, mostSeconds := beyond(heardVoice/callBytesPerS, 1+slack), uint64(0)
	if first < last {
		mostSeconds = uint64(last.Sub(first)/time.Second) + 1 + slack
	}
	promise, asData, seconds := &l.out.Promises.UsageExactlyOnce, a.up+a.down-a.ims, uint64(a.seconds)
	promise.Checked++
	switch {
	case a.ims > sentVoice || asData > data+slack*callBytesPerS:
		l.fail(promise, l.world.finish, "it was billed for %d bytes of the IMS and %d others, but %d of the IMS were sent, and %d others delivered", a.ims, asData, sentVoice, data)
	case seconds < leastSeconds || seconds > mostSeconds:
		l.fail(promise, l.world.finish, "it was billed for %d s of calls on the IMS, and had from %d to %d", seconds, leastSeconds, mostSeconds)
	}
}

// delivered adds up the bytes of history.Up or history.Down.
func (l *life) delivered(direction history.Kind) (bytes uint64) {
	for e := range l.each(direction) {
		bytes += e.VoiceBytes + e.DataBytes
	}
	return bytes
}

func (l *life) judgeRecords() {
	promise, usage, account := &l.out.Promises.UsageExactlyOnce, &l.out.Usage, l.account
	var saved numberSet
	var matched, units uint64
	for _, e := range l.events {
		if e.Kind != history.Submit && e.Kind != history.Saved {
			continue
		}
		_, billed := account.records.find(uint64(e.Record))
		if e.Kind == history.Submit {
			usage.Submitted++
			if billed {
				matched, units = matched+1, units+fingerprint(e.Record, e.Units)
			}
		} else if saved.add(uint64(e.Record)) {
			usage.Acknowledged++
			promise.Checked++
			if !billed {
				usage.Lost++
				l.fail(promise, e.At, "%s acknowledged record %#x, which was never billed", l.world.name(e.Node.Core()), uint64(e.Record))
			}
		}
	}
	usage.Billed += account.billed + uint64(len(account.repeats))
	usage.Duplicated += uint64(len(account.repeats))
	slices.Sort(account.repeats)
	for _, id := range slices.Compact(account.repeats) {
		l.failRecord(id, saved)
	}
	if matched != account.billed || units != account.units {
		promise.Checked++
		l.fail(promise, l.world.finish, "its bill has %d records, of which it submitted %d, or their units are not those submitted", account.billed, matched)
	}
}

// failRecord counts a record that was billed more than once.
func (l *life) failRecord(id session.RecordID, saved numberSet) {
	promise := &l.out.Promises.UsageExactlyOnce
	if _, counted := saved.find(uint64(id)); !counted {
		promise.Checked++
	}
	l.fail(promise, l.world.finish, "record %#x was billed more than once", uint64(id))
}

// beyond returns by how much a exceeds b.
func beyond(a, b uint64) uint64 { return a - min(a, b) }

// judgeBytes compares the bill for one direction with what was delivered.
func (l *life) judgeBytes(uplink bool, sent, delivered, metered uint64) {
	if sent == 0 && metered == 0 {
		return
	}
	u := Usage{
		SentBytes: sent, DeliveredBytes: delivered, MeteredBytes: metered,
		UnmeteredBytes: beyond(delivered, metered), UndeliveredBytes: beyond(metered, delivered), OverbilledBytes: beyond(metered, sent),
	}
	l.out.Usage.add(u)
	promise, direction := &l.out.Promises.UsageExactlyOnce, "downlink"
	if uplink {
		direction = "uplink"
	}
	promise.Checked++
	var allowed uint64
	switch {
	case u.OverbilledBytes > 0:
		l.fail(promise, l.world.finish, "it was billed for %d %s bytes, but only %d were sent", metered, direction, sent)
		return
	case u.UnmeteredBytes > 0:
		lost := time.Duration(l.losses()) * unbilledPerLoss
		if uplink {
			lost += time.Duration(l.world.gatewayDeaths(period{dawn, forever})) * unbilledPerGateway
		}
		allowed = l.traffic(uplink, lost)
		if !uplink {
			allowed += l.greetings() * greetingBytes
			allowed += l.takeovers() * l.wholePackets(false, unbilledPerTakeover)
		} else if p := l.partner; p != nil { // only the receiver counts a frame, so it is missing from both bills or neither
			allowed += min(p.takeovers()*history.VoiceBytes, beyond(p.delivered(history.Down), p.account.down))
		}
	}
	if u.UnmeteredBytes+u.UndeliveredBytes > allowed {
		l.fail(promise, l.world.finish, "it was billed for %d %s bytes, but %d were delivered; its faults allow a difference of %d", metered, direction, delivered, allowed)
	}
}

// Once a phone has paid for unansweredBytes from senders that it has not answered, greetingBytes from a new one are free.
const unansweredBytes, greetingBytes = 1_000_000, 4096

// greetings counts the times that the phone took so much data without any of its own being delivered.
func (l *life) greetings() (count uint64) {
	var unanswered uint64
	for _, e := range l.events {
		switch {
		case e.Kind == history.Up && e.DataBytes > 0:
			unanswered = 0
		case e.Kind == history.Down:
			const limit = unansweredBytes - session.MTU // the packet that would pass it is not paid for
			if unanswered < limit && unanswered+e.DataBytes >= limit {
				count++
			}
			unanswered += e.DataBytes
		}
	}
	return count
}

// countLostData counts the lost packets that the phone was entitled to for as long as one may be under way.
func (l *life) countLostData() {
	for e := range l.each(history.DataLost) {
		if l.entitled.spans(period{e.At, e.At.Add(history.HeardWithin)}) {
			l.out.Data.Lost++
		} else {
			l.out.DataExcused++
		}
	}
}
