package phone

import (
	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/texts/text"
)

// Receive takes a radio datagram.
func (b *Beam) Receive(now mono.Time, datagram []byte) {
	b.advance(now)
	r := &b.reader
	if !r.Reset(datagram) || r.Stream == 0 || r.Node.Replica() >= b.cfg.Topology.Replicas(r.Node.Shard()) {
		return
	}
	var heard bool
	var hearsAt mono.Time
	for r.Next() {
		if r.Kind == radio.KindClear {
			b.settle()
			b.clear(r.Node, r.Clear())
		} else if b.shed != nil && r.Kind == radio.KindPacket && b.mayShed(r.Session) {
			*b.shed++
		} else if p := b.receiver(r.Session); p != nil && b.sealed(p, r) {
			if heard = true; r.Hears {
				hearsAt = now
			}
		}
	}
	if heard {
		b.hearStation(r.Node, hearsAt)
	}
	if hearsAt != 0 {
		b.noteLevel(r.Node, r.Level)
	}
}

// Shedding has Receive drop packets unread for the length of a call, but for those of emergency calls. It returns how many it has.
func (b *Beam) Shedding(call func()) (packets uint64) {
	b.shed = &packets
	call()
	b.shed = nil
	return packets
}

func (b *Beam) mayShed(id session.ID) bool {
	if !b.cfg.Topology.HasEmergency() {
		return true
	}
	p := b.bySession.Get(id)
	return p == nil || p.flows == nil || !b.inEmergency(p)
}

// hears reports whether a phone's one radio can take something from that node now.
func (b *Beam) hears(p *phone, from session.NodeID) bool {
	return p != nil && from.Core() == p.node.Core() && b.now >= p.deafUntil && p.away == 0 && (p.state == served || p.covered(from.Core()))
}

// heeds reports whether a phone acts on a clear message from that node now.
func (b *Beam) heeds(p *phone, from session.NodeID) bool { return b.hears(p, from) && !p.frozen() }

func (b *Beam) clear(from session.NodeID, message wire.Coder) {
	switch m := message.(type) {
	case *radio.Beacon:
		b.takeBeacon(from, m)
	case *radio.Welcome:
		b.welcomed(from, m)
	case *radio.Challenge:
		if p := b.byTransaction[m.Transaction]; b.hears(p, from) && b.bySession.Get(m.Session) == nil && m.Session != 0 {
			b.challenged(p, m)
		}
	case *radio.CountIs:
		b.homeAnswered(from, m)
	case *text.Carried:
		b.textCarried(from, m)
	case *radio.LateCounted:
		b.countedLate(from, m)
	case *radio.Ping:
		b.pinged(b.bySession.Get(m.Session), from.Core(), m)
	case *radio.Page:
		b.paged(b.bySession.Get(m.Session), from, m)
	case *radio.Offer:
		b.offered(b.bySession.Get(m.Grant.ID), from, m)
	case *radio.Refusal:
		p := b.byTransaction[m.Transaction]
		if p == nil {
			p = b.bySession.Get(m.Session)
		}
		switch {
		case !b.heeds(p, from) || p.state == detaching:
		case p.attaching != nil:
			b.attachRefused(p, m.Cause)
		case p.state == searching && m.Cause == session.CauseSessionGone:
			b.toldEnded(p, m)
		default:
			b.emit(p, Event{Kind: Refused, Cause: m.Cause})
		}
	}
}

// sealed fences and opens a record, and reports whether it is authentic and fresh.
func (b *Beam) sealed(p *phone, r *radio.Reader) bool {
	from := Stamp{r.Node, r.Epoch, r.Version}
	if p.staged() || r.Kind == radio.KindPacket && p.relayed != nil && p.closed { // an Ack in a packet would change counts that are being saved for the last time
		return false
	}
	if r.Kind != radio.KindPacket {
		b.settle()
	}
	if r.Epoch < p.fence {
		b.stale(p, r, from)
		return false
	}
	cipher, later := p.cipher.For(r.Kind), r.Epoch > p.epoch
	if !b.hears(p, r.Node) || r.Epoch == 0 || later && p.state != responding && p.state != searching {
		return false
	}
	if later {
		secret := p.secretOf(r.Epoch)
		switch {
		case p.frozen():
			return false
		case secret == nil:
			p.relayed.missed = true
			return false
		}
		cipher = radio.Cipher{Key: secret.EpochKey(r.Epoch)}
	}
	body, ok := r.Open(cipher)
	if !ok {
		return false
	}
	var signal wire.Coder
	if r.Kind == radio.KindSignal {
		signal = radio.SignalOf(body)
	}
	if _, status := signal.(*radio.Status); later {
		if !status {
			return false
		}
		p.setEpoch(r.Epoch, cipher)
		p.pass = radio.Pass{}
	}
	guard := p.streams.of(r.Node, r.Stream)
	if !guard.records.Fresh(r.Counter) {
		b.emit(p, Event{Kind: Stale, Stamp: from})
		return false
	}
	if p.takesData {
		guard.records.Widen()
	}
	if r.Version < p.version && !flaw.On(flaw.ProfileFeed) {
		return true // from a replica that lags
	}
	if p.frozen() { // its core repeats every signal
		if r.Kind == radio.KindPacket {
			b.passOn(p, body)
		}
		return true
	}
	b.noteHearing(p, r.Hears, signal)
	switch signal.(type) {
	case *radio.Restarted:
		b.showLife(p, r.Node, r.Stream)
	case nil:
		if r.Kind == radio.KindPacket {
			b.takePacket(p, from, r.Hears, body)
			if r.Counter < guard.records.High() {
				b.reportOvertaken(p)
			}
		}
	default:
		b.takeSignal(p, from, signal, later)
	}
	if r.Hears {
		b.takeWaiting(p)
	}
	return true
}

func (b *Beam) stale(p *phone, r *radio.Reader, from Stamp) {
	if flaw.On(flaw.Fencing) && r.Kind == radio.KindPacket {
		var (
			origin frame.Origin
			packet frame.Packet
		)
		body, _ := r.Open(radio.NewCipher(p.root.EpochKey(r.Epoch)))
		if packet.Parse(origin.Parse(body)) && !packet.Note() {
			b.observer.Packet(b.now, p.index, from, origin.Epoch, packet.Unpack(&b.unpacked))
			return
		}
	}
	if p.state != detaching { // its user has seen the last of the session
		b.emit(p, Event{Kind: Stale, Stamp: from})
	}
}

func (b *Beam) takeSignal(p *phone, from Stamp, signal wire.Coder, newEpoch bool) {
	counted, ok := signal.(*radio.Counted)
	if ok {
		b.counted(p, counted.Report)
		b.heardFrom(p, from.Node)
	}
	if p.state == detaching {
		switch m := signal.(type) {
		case *radio.Surrendered:
			b.forget(p)
		case *radio.Release: // it must say goodbye at the target
			p.withdrawBy = b.now.Add(withdrawFor)
			b.released(p, from, m)
		}
		return
	}
	switch m := signal.(type) {
	case *radio.Release:
		p.version, p.heardAt = from.Version, b.now
		b.released(p, from, m)
	case *radio.Surrendered:
		p.heardAt = b.now
		b.surrenderedBy(p, from, m)
	case *radio.Status:
		b.takeStatus(p, from, m, newEpoch)
	case *radio.Dormant:
		b.showTicketAgain(p, from.Node)
	case *radio.Away:
		if p.leaveBy != 0 {
			b.goAway(p)
		}
	case *radio.Saved:
		b.heardFrom(p, from.Node)
		b.saved(p, from, m.ID)
	case *text.Saved:
		b.heardFrom(p, from.Node)
		b.textSaved(p, from.Node, m)
	case *text.Delivery:
		b.textDelivered(p, from.Node, m)
	case *radio.Noted:
		p.troubleNoted(m.Number)
	case *radio.Denied:
		b.heardFrom(p, from.Node)
		b.emit(p, Event{Kind: Refused, Stamp: from, Cause: m.Cause})
	}
}

func (b *Beam) takeStatus(p *phone, from Stamp, m *radio.Status, newEpoch bool) {
	credit := p.profile.CreditVersion
	b.takeProfile(p, m)
	barred, noCredit := p.profile.Barred, p.outOfCredit()
	changed := from.Version != p.version || barred != p.barred || noCredit != p.noCredit
	p.version, p.barred, p.noCredit = from.Version, barred, noCredit
	b.heardFrom(p, from.Node)
	if p.state == served && p.profile.Prepaid && p.profile.CreditVersion != credit { // its core has refused what was on the air meanwhile
		b.repeat(p, b.now.Add(-legsFirst))
	}
	if changed {
		b.outdate(p)
	}
	if p.state != served {
		b.arrive(p, from, m.Address, newEpoch)
	} else if changed {
		b.emit(p, Event{Kind: Told, Stamp: from, Barred: barred, NoCredit: noCredit})
	}
	if p.state == served && p.away == 0 {
		b.noteLogging(p, m.Want)
		b.doAsAsked(p, from.Node, m)
	}
}

func (b *Beam) doAsAsked(p *phone, by session.NodeID, m *radio.Status) {
	want := m.Want
	switch {
	case want == radio.WantEcho || want == radio.WantPage:
		b.signal(p, by, &radio.Here{Paged: want == radio.WantPage})
	case want == radio.WantHeard:
		b.followPartner(p, m.Target)
	case want == radio.WantScout:
		b.scout(p)
	case want == radio.WantGone && !p.unwelcome:
		p.unwelcome = true
		b.plan(p)
	case want == radio.WantOtherShard:
		b.askForOtherShard(p)
	case want == radio.WantReport:
		b.report(p, by)
	case want == radio.WantOtherReplica:
		b.sentOn(p, by)
	}
}
