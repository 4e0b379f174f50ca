package phone

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// TextObserver is told of a Beam's texts. It may not call back into the Beam.
type TextObserver interface {
	// Saved says that its home has committed all of a text. For a relayed phone it says so of each part.
	Saved(now mono.Time, p Index, label string)
	// Refused says that a text cannot be saved for now. A native phone keeps it in its outbox, and goes on trying.
	// A relayed phone tries no more, and waits for TakeRefusal.
	Refused(now mono.Time, p Index, label string)
	// Arrived says that Letters has more.
	Arrived(now mono.Time, p Index)
}

// texts is what only a phone that has sent or been sent some has. It outlives the phone's sessions.
type texts struct {
	text.Memory
	outbox
	unlogged unlogged

	assembly    text.Assembly
	letters     []text.Letter   // that have come, and that its host has yet to keep
	mailbox     session.ShardID // where those are from
	deliveredAt mono.Time       // when they last came
	partial     text.Partial    // the last that the home has told of
}

func (p *phone) texting() *texts {
	if p.texts == nil {
		p.texts = &texts{}
	}
	return p.texts
}

// stepTexts is called in every state.
func (p *phone) stepTexts() {
	if p.texts != nil {
		p.stepOutbox()
		p.repeatAcknowledgement()
	}
}

// textDelivered takes a piece of a delivery. A repeat is only acknowledged again.
func (p *phone) textDelivered(from session.NodeID, m *text.Delivery) {
	if p.cfg.Texts == nil {
		return
	}
	t := p.texting()
	if m.First <= t.Highest { // the home sends the rest once it has agreed that these are repeats
		p.signal(from, &text.Took{Home: m.Home, Number: t.Highest})
		return
	}
	if p.monitor.waited >= text.DeliveryLease { // its letters may have expired
		return
	}
	if letters := t.assembly.Add(m); letters != nil { // any that it no longer has have expired
		t.letters, t.mailbox, t.deliveredAt = letters, m.Home, p.now.Add(-p.monitor.waited)
	}
	if len(t.letters) > 0 {
		p.cfg.Texts.Arrived(p.now, p.index)
	}
}

// Letters returns the texts and reports that have come, oldest first. They are valid until the next call of the Beam, and stay until Keep.
func (b *Beam) Letters(i Index) []text.Letter {
	if t := b.phone(i).texts; t != nil {
		return t.letters
	}
	return nil
}

// Keep says that the host has stored the letters up to a number, so that the home may drop them.
func (b *Beam) Keep(now mono.Time, i Index, number uint64) {
	p := b.at(now, i)
	t := p.texting()
	t.Highest = max(t.Highest, number)
	t.letters = slices.DeleteFunc(t.letters, func(l text.Letter) bool { return l.Number <= number })
	if len(t.letters) == 0 {
		t.letters = nil
	}
	p.acknowledgeLetter(text.Acknowledgement{Partial: text.Partial{Home: t.mailbox, Number: number}, Whole: true})
}

// tellMailbox may lose the message. The home repeats its delivery until it has heard.
func (p *phone) tellMailbox(m wire.Coder) {
	if p.state == served && p.away == 0 {
		p.signal(p.node, m)
	}
}

// unlogged is a standard UE's last acknowledgement, until its core has said that it has logged it. A native phone has its own on disk.
// It is part of the phone's state, so the next process or edge goes on repeating it.
type unlogged struct {
	text.Acknowledgement
	repeats uint8 // that are left
	at      mono.Time
}

const acknowledgementRepeats = 8

func (u *unlogged) code(c *wire.Codec) {
	u.Partial.Code(c)
	c.Bool(&u.Whole)
	if c.Reading() && u.Partial.Number != 0 {
		u.repeats = acknowledgementRepeats
	}
}

func (p *phone) acknowledgeLetter(m text.Acknowledgement) {
	p.tellMailbox(m.Signal())
	if p.relayed != nil {
		p.texts.unlogged = unlogged{m, acknowledgementRepeats, p.now.Add(textRetry)}
		p.wake(p.texts.unlogged.at)
	}
	if !p.frozen() && !p.staged() { // Thaw or Commit asks for the next
		p.outdate()
	}
}

// handInAcknowledgement precedes a goodbye. The acknowledgement of a part may have replaced that of the letter before.
func (p *phone) handInAcknowledgement() {
	t := p.texts
	if t == nil || t.unlogged.Partial.Number == 0 {
		return
	}
	if !t.unlogged.Whole && t.Highest != 0 {
		p.signal(p.node, &text.Took{Home: t.mailbox, Number: t.Highest})
	}
	p.signal(p.node, t.unlogged.Signal())
}

func (p *phone) repeatAcknowledgement() {
	u := &p.texts.unlogged
	if u.repeats == 0 || p.state != served {
		return
	}
	if p.now >= u.at {
		p.signalInTurn(u.repeats, u.Signal())
		u.repeats, u.at = u.repeats-1, p.now.Add(textRetry)
	}
	p.wake(u.at)
}

// acknowledgementLogged takes a Took or a Partial that a core has said back.
func (p *phone) acknowledgementLogged(m text.Acknowledgement) {
	if p.texts != nil && p.texts.unlogged.Acknowledgement == m {
		p.texts.unlogged = unlogged{}
	}
}

// signalInTurn sends each try to the next of the core's replicas, and reports whether it could.
func (p *phone) signalInTurn(try uint8, m wire.Coder) bool {
	replicas := p.shardSize()
	if replicas == 0 || p.away != 0 {
		return false
	}
	p.signal(p.node.Shard().Node((p.node.Replica()+int(try))%replicas), m)
	return true
}

// TakenOf returns how many of a letter's SMS its home knows the UE to have acknowledged.
func (b *Beam) TakenOf(i Index, number uint64) uint8 {
	if t := b.phone(i).texts; t != nil && t.partial.Number == number {
		return t.partial.Taken
	}
	return 0
}

// KeepPart tells the home how far a standard UE has got with one of Letters. It fills in m.Home.
func (b *Beam) KeepPart(now mono.Time, i Index, m text.Partial) {
	p := b.at(now, i)
	m.Home = p.texting().mailbox
	p.acknowledgeLetter(text.Acknowledgement{Partial: m})
}

// DropStaleLetters reports whether Letters came more than text.DeliveryLease ago, so that they may have expired. If so, it drops them and asks for those that still wait.
func (b *Beam) DropStaleLetters(now mono.Time, i Index) bool {
	p := b.at(now, i)
	t := p.texts
	if t == nil || len(t.letters) == 0 || now.Sub(t.deliveredAt) < text.DeliveryLease {
		return false
	}
	t.letters = nil
	p.tellMailbox(&text.Took{Home: t.mailbox})
	return true
}

// TextMemory returns what a phone that is about to be switched off should store.
func (b *Beam) TextMemory(i Index) text.Memory {
	m := b.phone(i).texting().Memory
	m.Parts = slices.Clone(m.Parts)
	return m
}

// Recall gives a new phone its memory. No two phones may be given the same, or the home would take the second's texts for repeats.
func (b *Beam) Recall(i Index, m text.Memory) {
	m.Parts = slices.Clone(m.Parts)
	b.phone(i).texting().Memory = m
}
