package sim

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/replica"
)

// This file checks what no phone can see: what each replica holds, and what it
// sends whether or not anybody hears it.

const (
	// laggardLimit is how long after a release or a surrender another replica may not know of it.
	laggardLimit = replica.ForwardLease + 10*ms
	// lullLimit is how long a replica may carry a call after a release that the home has not been told of.
	// It must stop sooner if it has no record from the phone for quietLimit.
	lullLimit, quietLimit = radio.LongestLull + ms, 46 * ms
	// leaseSlack allows for a holder's clock that runs slow by one part in this many.
	leaseSlack = 2000
)

// checker is what the checks share.
type checker struct {
	byIMSI    map[session.IMSI]*subscriber
	tenures   map[session.Ref]*tenure
	firstSent map[letter]time.Duration
	// wordAt is when the latest message was sent that any replica of the first shard has had from the second.
	wordAt map[[2]session.ShardID]time.Duration
	// servedOn has the sessions that each address was served for, in order, by their first epochs.
	servedOn map[session.Address][]*tenure
	reader   radio.Reader
	// onChange, if set, is told when a shard first stages, takes up or gives up an epoch.
	onChange func(*life)
	// revocationLimit is a lease unless a test demands less. That holds however
	// the links behave, and at the shortest lease it is the promised five seconds.
	revocationLimit time.Duration
	// These differ only if the product's timers are drawn.
	unbilledPerPhone time.Duration
	voiceIsScarce    bool // any voice may be beyond its allowance
}

func newChecker() checker {
	return checker{
		byIMSI: map[session.IMSI]*subscriber{}, tenures: map[session.Ref]*tenure{}, firstSent: map[letter]time.Duration{},
		unbilledPerPhone: unbilledPerLoss, wordAt: map[[2]session.ShardID]time.Duration{}, servedOn: map[session.Address][]*tenure{},
	}
}

// tenure is one epoch of one subscriber.
type tenure struct {
	session.Ref
	sub       *subscriber
	shard     session.ShardID
	cipher    radio.Cipher
	phase     session.Phase // the furthest on any replica
	stoppedAt time.Duration // when a replica first applied its release or surrender
	address   session.Address
	// The phone that renounced its epoch for this one, and the one that left for it with a ticket.
	offeredTo, ticketTo *handset
	provedToLiar        bool // the proof of its surrender was sent to a phone that had split
	served              bool
}

// latestRival returns the highest epoch that has been served and rules t out. That is of any session of the SIM,
// unless it has dialled for an emergency, which waits for no other session.
func (s *subscriber) latestRival(t *tenure) (latest session.Epoch) {
	if !s.dialling {
		return s.servedEpoch
	}
	for epoch, other := range s.tenures {
		if other.served && other.ID == t.ID {
			latest = max(latest, epoch)
		}
	}
	return latest
}

// forked reports whether one half of a phone that has split has renounced for this epoch, and the other has gone on to a later one,
// with its ticket or with the proof of a surrender. No node has a part in both, so none can refuse either. That is bug 216, and takes two radios.
func (t *tenure) forked() bool {
	if t.offeredTo == nil || !t.sub.lies {
		return false
	}
	for e, other := range t.sub.tenures {
		byTicket := t.Epoch < e && e <= t.sub.servedEpoch && other.ticketTo != nil && other.ticketTo != t.offeredTo
		if byTicket || e < t.Epoch && other.provedToLiar {
			t.offeredTo.w.mark("bug 216: two halves of a phone are served")
			return true
		}
	}
	return false
}

// witness is what the checker knows of one life.
type witness struct {
	epochs   map[session.ID]session.Epoch // the last that it held
	versions map[*subscriber]session.Version
	stopped  map[*tenure]time.Duration // by when it must stop, in the time that its packet loop has run
	lingers  map[*tenure]time.Duration // since when it has lingered with no record from the phone, likewise
	counters map[*tenure]*big.Int      // a bit for each that it has sealed
	lessors  map[session.ID]session.ShardID
}

func newWitness() witness {
	return witness{
		map[session.ID]session.Epoch{}, map[*subscriber]session.Version{},
		map[*tenure]time.Duration{}, map[*tenure]time.Duration{}, map[*tenure]*big.Int{}, map[session.ID]session.ShardID{},
	}
}

// leaseLimit is the longest that anybody may act on one word from a home.
func (w *world) leaseLimit() time.Duration { return w.layout.lease + w.layout.lease/leaseSlack }

func (w *world) checkHold(l *life, h *session.Held) {
	w.log("%v holds %x epoch %d %v version %d grant %v", l.id, h.ID, h.Epoch, h.Phase, h.Profile.Version, h.Grant)
	s := w.byIMSI[h.IMSI]
	if t := s.tenures[h.Epoch]; w.onChange != nil && (t == nil || h.Phase > t.phase) {
		w.onChange(l)
	}
	t := w.tenureOf(l, h)
	if h.Spare != nil {
		w.tenureOf(l, h.Spare)
		s.profiles[h.Spare.Profile.Version] = cmp.Or(s.profiles[h.Spare.Profile.Version], h.Spare.Profile)
	}
	known, seen := s.profiles[h.Profile.Version]
	switch {
	case h.Epoch < l.epochs[h.ID] || l.stopped[t] != 0 && h.Phase <= session.Serving:
		w.fail("single_owner", "%v has revived epoch %d of %v", l.id, h.Epoch, h.IMSI)
	case seen && known != h.Profile:
		w.fail("profile_order", "%v has two profiles of one version: %+v and %+v", h.IMSI, known, h.Profile)
	}
	l.checkVersion(h)
	w.noteLessor(l, h)
	l.epochs[h.ID], s.profiles[h.Profile.Version] = h.Epoch, h.Profile
	t.phase = max(t.phase, h.Phase)
	if h.Phase <= session.Serving {
		return
	}
	t.stoppedAt = min(t.stoppedAt, w.now)
	if h.Phase == session.Released && !h.Reported {
		l.mustStop(t, w.patience*lullLimit)
		l.lingers[t] = cmp.Or(l.lingers[t], l.runningTime())
	} else {
		l.mustStop(t, 0) // what it has sealed already may still leave in this turn
	}
}

// tenureOf returns the epoch that a life holds, and notes it if it is new.
func (w *world) tenureOf(l *life, h *session.Held) *tenure {
	s := w.byIMSI[h.IMSI]
	t := s.tenures[h.Epoch]
	if t == nil {
		t = &tenure{h.Ref(), s, l.id.Shard(), radio.NewCipher(h.Key), h.Phase, never, h.Address, nil, nil, false, false}
		s.tenures[h.Epoch], w.tenures[t.Ref] = t, t
	}
	if t.ID != h.ID || t.shard != l.id.Shard() {
		w.fail("single_owner", "epoch %d of %v was issued to %v and to %v", h.Epoch, h.IMSI, t.shard, l.id.Shard())
	}
	return t
}

func (l *life) mustStop(t *tenure, within time.Duration) {
	if by := l.runningTime() + within; l.stopped[t] == 0 || by < l.stopped[t] {
		l.stopped[t] = by
	}
}

// noteRecords follows the phones' records that a replica is about to read.
func (l *life) noteRecords(datagrams []udp.Datagram) {
	if len(l.lingers) == 0 {
		return
	}
	for _, d := range datagrams {
		r := &l.w.reader
		for r.Reset(d.Data); r.Next(); {
			if t := l.w.tenures[session.Ref{ID: r.Session, Epoch: r.Epoch}]; l.lingers[t] != 0 {
				l.lingers[t] = l.runningTime()
			}
		}
	}
}

// checkRadio reads a datagram that a node sends to phones.
func (w *world) checkRadio(l *life, datagram []byte) {
	r := &w.reader
	w.mark("radio datagram")
	for r.Reset(datagram); r.Next(); {
		if r.Kind == radio.KindClear {
			m := unlessBeacon(r.Clear())
			if m == nil {
				continue
			}
			w.log("%v says %T%+[2]v", l.id, m)
			if _, ok := m.(*radio.Challenge); ok {
				w.mark("challenge")
			}
			continue
		}
		t := w.tenures[session.Ref{ID: r.Session, Epoch: r.Epoch}]
		body, ok := r.Open(t.cipher)
		used := cmp.Or(l.counters[t], new(big.Int))
		if !ok || used.Bit(int(r.Counter)) != 0 {
			w.fail("stale_rejected", "%v has sealed record %d of %+v wrongly or twice", l.id, r.Counter, t.Ref)
		}
		l.counters[t] = used.SetBit(used, int(r.Counter), 1)
		if r.Kind != radio.KindSignal {
			w.checkService(l, t, r.Version)
			w.checkDelivery(l, t, r.Version, body)
			continue
		}
		signal := radio.SignalOf(body)
		w.log("%v says %T%+[2]v under %x", l.id, signal, t.Ref)
		switch signal.(type) {
		case *radio.Status:
			w.checkService(l, t, r.Version)
		case *radio.Restarted:
			w.mark("a phone is asked to show that it is live")
		case *radio.Surrendered:
			t.stoppedAt, t.provedToLiar = min(t.stoppedAt, w.now), t.sub.lies
			l.mustStop(t, -1)
		}
	}
}

// checkService judges a replica that acts as a session's owner.
func (w *world) checkService(l *life, t *tenure, version session.Version) {
	s, home := t.sub, l.lessors[t.ID]
	wordAt := w.wordAt[[2]session.ShardID{l.id.Shard(), home}]
	switch {
	case l.stopped[t] != 0 && l.runningTime() > l.stopped[t],
		l.lingers[t] != 0 && l.runningTime() > l.lingers[t]+w.patience*quietLimit:
		w.fail("single_owner", "%v serves %v under epoch %d, which it has given up", l.id, s.sim.IMSI, t.Epoch)
	case w.now-t.stoppedAt > laggardLimit:
		w.fail("single_owner", "%v serves %v under epoch %d, which its shard gave up at %v", l.id, s.sim.IMSI, t.Epoch, t.stoppedAt)
	case t.Epoch < s.latestRival(t) && t.stoppedAt == never && t.Epoch >= s.renouncedBelow && !t.forked():
		w.fail("single_owner", "%v serves %v under epoch %d, and another has under %d", l.id, s.sim.IMSI, t.Epoch, s.servedEpoch)
	case home != l.id.Shard() && w.now-wordAt > w.leaseLimit():
		w.fail("cut_off", "%v serves %v with no word from %v since %v", l.id, s.sim.IMSI, home, wordAt)
	case t.stoppedAt != never:
		w.mark("a laggard serves")
	}
	s.servedEpoch, t.served = max(s.servedEpoch, t.Epoch), true
	w.checkHolder(l, t)
	for _, r := range s.revisions {
		if r.deleted && r.version == version && s.profiles[version].Barred {
			break // it is barred for good; later versions belong to the subscription that replaced it
		}
		if version < r.version && w.now-r.at > w.revocationLimit {
			w.fail("revocation", "%v serves %v under version %d; %d was committed by %v", l.id, s.sim.IMSI, version, r.version, r.at)
		}
	}
}

// checkHolder demands that no session is served on an address once a later one has been.
// An epoch that was renounced may be, but only while the address is still its subscriber's.
func (w *world) checkHolder(l *life, t *tenure) {
	sessions := w.servedOn[t.address]
	switch i := slices.IndexFunc(sessions, func(first *tenure) bool { return first.ID == t.ID }); {
	case i < 0:
		w.servedOn[t.address] = append(sessions, t)
	case i < len(sessions)-1 && (sessions[len(sessions)-1].sub != t.sub || t.Epoch >= t.sub.renouncedBelow):
		w.fail("identity_and_address", "%v serves %+v on %v, which has since gone to %+v", l.id, t.Ref, t.address, sessions[len(sessions)-1].Ref)
	}
}

// checkUplink demands that a phone seals nothing under an epoch that it has renounced.
func (h *handset) checkUplink(datagram []byte) {
	if h.renounced == 0 || h.renouncedAt == h.w.now {
		return
	}
	var r radio.Reader
	for r.Reset(datagram); r.Next(); {
		if r.Kind != radio.KindClear && r.Epoch < h.renounced {
			h.w.fail("single_owner", "%v sends under epoch %d, and has renounced all below %d", h, r.Epoch, h.renounced)
		}
	}
}

func (w *world) checkDelivery(l *life, t *tenure, version session.Version, body []byte) {
	s := t.sub
	var (
		origin frame.Origin
		packed frame.Packet
	)
	if !packed.Parse(origin.Parse(body)) {
		w.fail("agreement", "%v sends a phone a malformed packet", l.id)
	}
	if packed.Note() {
		return
	}
	profile := s.profiles[version]
	if packed.Exempt() {
		w.fail("agreement", "%v sends a phone a mark that the last release refuses", l.id)
	}
	forbidden := profile.Barred || !profile.Service.Data && (packed.Class != frame.Voice || !profile.Service.Voice)
	if forbidden && w.exemption(packed.Source, profile) == session.Charged {
		w.fail("revocation", "%v carries a packet that %v is not allowed: %+v", l.id, s.sim.IMSI, profile)
	}
	w.log("%v delivers %v", l.id, w.packetIn(body))
}

func (l *life) checkVersion(h *session.Held) {
	of := l.w.byIMSI[h.IMSI]
	if h.Profile.Version < l.versions[of] {
		l.w.fail("profile_order", "%v has version %d of %v after %d", l.id, h.Profile.Version, h.IMSI, l.versions[of])
	}
	l.versions[of] = h.Profile.Version
}

// unlessBeacon returns nil for the messages that stand in for a cell's broadcast, which would drown any account of a run.
func unlessBeacon(m wire.Coder) wire.Coder {
	switch m.(type) {
	case *radio.Listen, *radio.Welcome, *radio.Beacon:
		return nil
	}
	return m
}
