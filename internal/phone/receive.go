package phone

import (
	"time"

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
	known := b.relay != nil && b.monitor.hasHeard(b.now, r.Node)
	for r.Next() {
		if r.Kind == radio.KindClear {
			b.settle()
			b.clear(r.Node, r.Clear())
		} else if p := b.receiver(r.Session); b.shed != nil && r.Kind == radio.KindPacket && b.mayShed(p, r) {
			*b.shed++
		} else if p != nil && (!known || !p.dropsCopy(r)) && p.sealed(r) {
			heard = true
			if r.Hears {
				hearsAt, known = now, true
			}
		}
	}
	if heard {
		b.monitor.hear(b.now, r.Node, hearsAt)
	}
	if hearsAt != 0 {
		b.monitor.noteLevel(b.now, r.Node, r.Level)
	}
}

// ReceiveAfter is Receive for a datagram that has waited that long in its socket.
func (b *Beam) ReceiveAfter(waited time.Duration, now mono.Time, datagram []byte) {
	b.monitor.noteWait(waited)
	b.Receive(now, datagram)
	b.monitor.noteWait(0)
}

// SetBacklog says how long datagrams wait in the Beam's socket. Its phones wait so much longer for each answer, or their repeats
// would draw answers faster than it could read them.
func (b *Beam) SetBacklog(d time.Duration) { b.backlog = d }

// LeftSteadily is for a Beam whose datagrams wait to leave, as an edge's do for its mirror. It says when they last did so without a
// break. A replica may have no other phones, and is not deaf for hearing none at other times.
func (b *Beam) LeftSteadily(since, until mono.Time) { b.monitor.noteLeaving(since, until) }

// Spared reports whether a stale packet for the phone in a slot is to be read. isFrame says that it shows itself to be voice.
type Spared func(slot int, isFrame bool) bool

// Shedding has Receive drop packets unread for the length of a call, but for those of emergency calls and of phones that are spared.
// It returns how many it has.
func (b *Beam) Shedding(spared Spared, call func()) (packets uint64) {
	b.shed, b.spared = &packets, spared
	call()
	b.shed = nil
	return packets
}

// Sheds reports whether this is within Shedding.
func (b *Beam) Sheds() bool { return b.shed != nil }

func (b *Beam) mayShed(p *phone, r *radio.Reader) bool {
	return p == nil || !p.inEmergency() && !b.spared(int(p.index), r.Serial() != 0)
}

// hears reports whether a phone's one radio can take something from that node now.
func (p *phone) hears(from session.NodeID) bool {
	return p != nil && from.Core() == p.node.Core() && p.now >= p.deafUntil && p.away == 0 && (p.state == served || p.covered(from.Core()))
}

// heeds reports whether a phone acts on a clear message from that node now.
func (p *phone) heeds(from session.NodeID) bool { return p.hears(from) && !p.frozen() }

func (b *Beam) clear(from session.NodeID, message wire.Coder) {
	switch m := message.(type) {
	case *radio.Beacon:
		b.monitor.takeBeacon(b.now, from, m)
	case *radio.Welcome:
		b.monitor.takeWelcome(b.now, from, m)
	case *radio.Challenge:
		if p := b.byTransaction[m.Transaction]; p.hears(from) && b.bySession.Get(m.Session) == nil && m.Session != 0 {
			p.challenged(m)
		}
	case *radio.CountIs:
		b.homeAnswered(from, m)
	case *radio.LateCounted:
		b.countedLate(from, m)
	case *radio.Ping:
		b.withSession(m.Session).pinged(from.Core(), m)
	case *radio.Page:
		b.withSession(m.Session).paged(from, m)
	case *radio.Offer:
		b.withSession(m.Grant.ID).offered(from, m)
	case *radio.Refusal:
		p := b.byTransaction[m.Transaction]
		if p == nil {
			p = b.withSession(m.Session)
		}
		switch {
		case !p.heeds(from) || p.state == detaching:
		case p.attaching != nil:
			p.attachRefused(m.Cause)
		case p.state == searching && m.Cause == session.CauseSessionGone:
			p.toldEnded(m)
		default:
			p.emit(Event{Kind: Refused, Cause: m.Cause})
			if p.state == searching && m.Cause == session.CauseDraining && from.Shard() == p.node.Shard() {
				p.turnToSuccessor()
			}
		}
	}
}

// sealed fences and opens a record, and reports whether it is authentic and fresh.
func (p *phone) sealed(r *radio.Reader) bool {
	from := Stamp{r.Node, r.Epoch, r.Version}
	if p.inInterval && r.Kind == radio.KindPacket && r.Epoch == p.epoch && r.Version == p.version && r.Node.Core() == p.node.Core() {
		body, ok := r.OpenWith(p.cipher.Packets)
		if !ok || !p.isFresh(r) {
			return false
		}
		if p.takeInInterval(from, r.Hears, body) {
			p.noteCopy(r)
		} else {
			p.endInterval().takeRecord(r, body, nil, false)
		}
		return true
	}
	if p.endInterval(); p.staged() || r.Kind == radio.KindPacket && p.relayed != nil && p.wallet.final { // an Ack in a packet would change counts that are being saved for the last time
		return false
	}
	if r.Kind != radio.KindPacket {
		p.settle()
	}
	if r.Epoch < p.fence {
		p.stale(r, from)
		return false
	}
	cipher, later := p.cipher.For(r.Kind), r.Epoch > p.epoch
	if !p.hears(r.Node) || r.Epoch == 0 || later && p.state != responding && p.state != searching {
		return false
	}
	if later {
		secret := p.secretOf(r.Epoch)
		switch {
		case p.frozen() || p.relayed != nil && p.relayed.lent:
			return false
		case secret == nil:
			p.missSecret()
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
	if !p.isFresh(r) {
		return false
	}
	p.takeRecord(r, body, signal, later)
	return true
}

// isFresh notes the counter of an authentic record, and reports whether that is new.
func (p *phone) isFresh(r *radio.Reader) bool {
	guard := p.streams.of(r.Node, r.Stream)
	if !guard.fresh(r.Counter) {
		p.endInterval().emit(Event{Kind: Stale, Stamp: Stamp{r.Node, r.Epoch, r.Version}})
		return false
	}
	if p.takesData {
		guard.records.Widen()
	}
	return true
}

// takeRecord acts on a record that is authentic and fresh. signal is nil for a packet.
func (p *phone) takeRecord(r *radio.Reader, body []byte, signal wire.Coder, newEpoch bool) {
	from := Stamp{r.Node, r.Epoch, r.Version}
	if r.Version < p.version && !flaw.On(flaw.ProfileFeed) {
		return // from a replica that lags
	}
	if p.frozen() { // its core repeats every signal
		if r.Kind == radio.KindPacket {
			p.passOn(body)
		}
		return
	}
	p.noteHearing(r.Hears, signal)
	switch signal.(type) {
	case *radio.Restarted:
		p.showLife(r.Node, r.Stream)
		p.offerGuests(r.Node)
	case nil:
		if r.Kind == radio.KindPacket {
			p.takePacket(from, r.Hears, body)
		}
	default:
		p.takeSignal(from, signal, newEpoch)
	}
	if r.Hears {
		p.takeWaiting()
	}
}

func (p *phone) stale(r *radio.Reader, from Stamp) {
	if flaw.On(flaw.Fencing) && r.Kind == radio.KindPacket {
		var (
			origin frame.Origin
			packet frame.Packet
		)
		body, _ := r.Open(radio.NewCipher(p.root.EpochKey(r.Epoch)))
		if packet.Parse(origin.Parse(body)) && !packet.Note() {
			p.observer.Packet(p.now, p.index, from, origin.Epoch, packet.Unpack(&p.unpacked))
			return
		}
	}
	if p.state != detaching { // its user has seen the last of the session
		p.emit(Event{Kind: Stale, Stamp: from})
	}
}

func (p *phone) takeSignal(from Stamp, signal wire.Coder, newEpoch bool) {
	counted, ok := signal.(*radio.Counted)
	if ok {
		p.counted(counted.Report)
		p.heardFrom(from.Node)
	}
	if p.state == detaching {
		switch m := signal.(type) {
		case *radio.Surrendered:
			p.forget()
		case *radio.Release: // it must say goodbye at the target
			p.withdrawBy = p.now.Add(withdrawFor)
			p.released(from, m)
		}
		return
	}
	switch m := signal.(type) {
	case *radio.Release:
		p.version, p.heardAt = from.Version, p.now
		p.released(from, m)
	case *radio.Surrendered:
		p.heardAt = p.now
		p.surrenderedBy(from, m)
	case *radio.Status:
		p.takeStatus(from, m, newEpoch)
	case *radio.Dormant:
		p.showTicketAgain(from.Node)
	case *radio.Away:
		if p.leaveBy != 0 {
			p.goAway()
		}
	case *radio.Saved:
		p.heardFrom(from.Node)
		p.saved(from, m.ID)
	case *text.Saved:
		p.heardFrom(from.Node)
		p.textSaved(m)
	case *text.Partial:
		p.texting().partial = *m
		p.acknowledgementLogged(text.Acknowledgement{Partial: *m})
	case *text.Took:
		p.acknowledgementLogged(text.Acknowledgement{Partial: text.Partial{Home: m.Home, Number: m.Number}, Whole: true})
	case *text.Delivery:
		p.textDelivered(from.Node, m)
	case *radio.Screening:
		p.checkScreen(from.Node, m.Digest)
	case *radio.Noted:
		p.troubleNoted(m.Number)
	case *radio.Denied:
		p.heardFrom(from.Node)
		p.emit(Event{Kind: Refused, Stamp: from, Cause: m.Cause})
	}
}

func (p *phone) takeStatus(from Stamp, m *radio.Status, newEpoch bool) {
	rating := p.wallet.profile.Rating()
	hadFree := p.wallet.profile.Grants(session.Free)
	p.wallet.takeProfile(p, m)
	if p.flows != nil && p.wallet.profile.Grants(session.Free) != hadFree { // a packet costs what it did when its user sent it, or is lost
		p.flows.numberNothingAgain()
	}
	barred, noCredit := p.wallet.profile.Barred, p.wallet.saysNoCredit(p)
	changed := from.Version != p.version || barred != p.barred || noCredit != p.noCredit
	p.version, p.barred, p.noCredit = from.Version, barred, noCredit
	p.heardFrom(from.Node)
	if p.state == served && p.wallet.profile.Prepaid && p.wallet.profile.Rating() != rating { // its core has refused what was on the air meanwhile
		p.repeat(p.now.Add(-legsFirst))
	}
	if changed {
		p.outdate()
	}
	if p.state != served {
		p.arrive(from, m.Address, newEpoch)
	} else if changed {
		p.emit(Event{Kind: Told, Stamp: from, Barred: barred, NoCredit: noCredit})
	}
	if p.state == served && p.away == 0 {
		p.noteLogging(m.Want)
		p.doAsAsked(from.Node, m)
	}
}

func (p *phone) doAsAsked(by session.NodeID, m *radio.Status) {
	want := m.Want
	switch {
	case want == radio.WantEcho || want == radio.WantPage:
		p.signal(by, &radio.Here{Paged: want == radio.WantPage})
	case want == radio.WantHeard:
		p.followPartner(m.Target)
	case want == radio.WantScout:
		p.scout()
	case want == radio.WantGone && !p.unwelcome:
		p.unwelcome = true
		p.plan()
	case want == radio.WantOtherShard:
		p.askForOtherShard()
	case want == radio.WantReport:
		p.report(by)
	case want == radio.WantOtherReplica:
		p.sentOn(by)
	}
}
