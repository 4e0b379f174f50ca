package phone

import (
	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// Receive takes a radio datagram.
func (b *Beam) Receive(now mono.Time, datagram []byte) {
	b.now = now
	r := &b.reader
	if !r.Reset(datagram) || r.Stream == 0 || b.cfg.Topology.Node(r.Node) == nil {
		return
	}
	for b.serving = false; r.Next(); {
		if r.Kind == radio.KindClear {
			b.clear(r.Node, r.Clear())
		} else if p := b.bySession.Get(r.Session); p != nil {
			b.sealed(p, r)
		}
	}
	if b.serving {
		b.onAir[r.Node] = now
	}
}

// hears reports whether a phone's one radio can take something from that node now.
func (b *Beam) hears(p *phone, from session.NodeID) bool {
	return p != nil && from.Core() == p.node.Core() && b.now >= p.deafUntil && (p.state == served || p.covered(from.Core()))
}

func (b *Beam) clear(from session.NodeID, message wire.Coder) {
	switch m := message.(type) {
	case *radio.Challenge:
		if p := b.byTransaction[m.Transaction]; b.hears(p, from) && b.bySession.Get(m.Session) == nil && m.Session != 0 {
			b.challenged(p, m)
		}
	case *radio.Refusal:
		p := b.byTransaction[m.Transaction]
		if p == nil {
			p = b.bySession.Get(m.Session)
		}
		switch {
		case !b.hears(p, from) || p.state == detaching:
		case p.attaching != nil:
			b.attachRefused(p, m.Cause)
		case p.state == searching && m.Cause == session.CauseSessionGone:
			b.startAfresh(p)
		default:
			b.emit(p, Event{Kind: Refused, Cause: m.Cause})
		}
	}
}

// sealed fences and opens a record.
func (b *Beam) sealed(p *phone, r *radio.Reader) {
	from := Stamp{r.Node, r.Epoch, r.Version}
	if r.Epoch < p.fence {
		b.stale(p, r, from)
		return
	}
	cipher, later := p.cipher, r.Epoch > p.epoch
	if !b.hears(p, r.Node) || r.Epoch == 0 || later && p.state != responding && p.state != searching {
		return
	}
	if later {
		cipher = radio.NewCipher(p.root.EpochKey(r.Epoch))
	}
	body, ok := r.Open(cipher)
	if !ok {
		return
	}
	var signal wire.Coder
	if r.Kind == radio.KindSignal {
		signal = radio.SignalOf(body)
	}
	if _, status := signal.(*radio.Status); later {
		if !status {
			return
		}
		p.setEpoch(r.Epoch, cipher)
		p.pass = radio.Pass{}
	}
	records, newStream := p.streams.of(r.Node, r.Stream)
	if newStream {
		p.recent.doubt(r.Node)
	}
	if !records.Fresh(r.Counter) {
		b.emit(p, Event{Kind: Stale, Stamp: from})
		return
	}
	if r.Version < p.version && !flaw.On(flaw.ProfileFeed) {
		return // from a replica that lags
	}
	if m, ok := signal.(*radio.Restarted); ok {
		b.showLife(p, r.Node, r.Stream, m.Age)
	} else if signal != nil {
		b.takeSignal(p, from, signal, later)
	} else if r.Kind == radio.KindPacket {
		b.takePacket(p, from, body)
	}
}

func (b *Beam) stale(p *phone, r *radio.Reader, from Stamp) {
	if flaw.On(flaw.Fencing) && r.Kind == radio.KindPacket {
		body, _ := r.Open(radio.NewCipher(p.root.EpochKey(r.Epoch)))
		if _, ip, ok := radio.PacketOf(body); ok {
			b.observer.Packet(b.now, p.index, from, ip)
			return
		}
	}
	b.emit(p, Event{Kind: Stale, Stamp: from})
}

func (b *Beam) takeSignal(p *phone, from Stamp, signal wire.Coder, newEpoch bool) {
	if p.state == detaching {
		if _, done := signal.(*radio.Surrendered); done {
			b.forget(p)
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
	case *radio.Saved:
		b.heardFrom(p, from.Node)
		b.saved(p, from, m.ID)
	case *radio.Denied:
		b.heardFrom(p, from.Node)
		b.emit(p, Event{Kind: Refused, Stamp: from, Cause: m.Cause})
	}
}

func (b *Beam) takeStatus(p *phone, from Stamp, m *radio.Status, newEpoch bool) {
	changed := from.Version != p.version || m.Barred != p.barred || m.NoCredit != p.noCredit
	if p.version = from.Version; m.Want == radio.WantEcho || m.Want == radio.WantHeard {
		p.carrierAt = b.now // any replica may send these, so they are no reason to leave the carrier
	}
	b.heardFrom(p, from.Node)
	if p.state != served {
		b.arrive(p, from, m, newEpoch)
	} else if changed {
		p.barred, p.noCredit = m.Barred, m.NoCredit
		b.emit(p, Event{Kind: Told, Stamp: from, Barred: m.Barred, NoCredit: m.NoCredit})
	}
	switch {
	case p.state != served:
	case m.Want == radio.WantEcho || m.Want == radio.WantPage:
		b.signal(p, from.Node, &radio.Here{Paged: m.Want == radio.WantPage})
	case m.Want == radio.WantHeard && p.askAt != 0 && p.asks == 0:
		p.askAt = b.now
		b.step(p)
	case m.Want == radio.WantGone && !p.unwelcome:
		p.unwelcome = true
		b.plan(p)
	}
}

func (b *Beam) takePacket(p *phone, from Stamp, body []byte) {
	n, ip, ok := radio.PacketOf(body)
	if !ok || p.state == detaching {
		return
	}
	if p.state != served || from.Version != p.version {
		// The Status was lost, but a core that carries a packet has said as much.
		b.takeStatus(p, from, &radio.Status{Address: ip.Destination()}, false)
	}
	if b.heardFrom(p, from.Node); p.state == served && p.voice.First(n) {
		b.observer.Packet(b.now, p.index, from, ip)
	}
}
