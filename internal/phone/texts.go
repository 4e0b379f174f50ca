package phone

import (
	"errors"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A phone hands in one part at a time, so every part that a core has saved follows only parts that cores have.

const (
	maxParts = 256
	// maxRelayedParts keeps a standard UE's checkpoint small. Such a UE sends one at a time.
	maxRelayedParts = 8

	textRetry     = 350 * time.Millisecond
	textDoublings = 3
	// stowAfter is how long a phone waits to be served before it hands its texts to a core that cannot check them.
	stowAfter = time.Second
)

// The reasons, beside those of package text, for which a phone refuses a text.
var (
	ErrBarred  = errors.New("the subscriber is barred")
	ErrNoTexts = errors.New("texts need a finalised upgrade, and the phone's federation file is from before that; if it is done, give the phone `baton bundle --phone`")
)

// TextObserver is told of a Beam's texts. It may not call back into the Beam.
type TextObserver interface {
	// Saved says, once, that a core has all of a text on disk. For a relayed phone it says so of each part.
	Saved(now mono.Time, p Index, label string)
	// Carried says that a core which does not serve the phone claims to have a text. Saved follows when one does.
	Carried(now mono.Time, p Index, label string)
	// Arrived says that Letters has more.
	Arrived(now mono.Time, p Index)
}

// texts is what only a phone that has sent or been sent some has. It outlives the phone's sessions.
type texts struct {
	text.Memory
	sendAt   mono.Time
	sentTo   session.ShardID
	tries    uint8
	unserved mono.Time // since when it has had parts and no core, or zero
	spares   []spare   // oldest first
	savedAt  mono.Time // when its last part was
	askAt    mono.Time // see stepSpares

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

// SendText takes a text, and hands it to whichever core the phone meets, until one has saved it. Its report will quote the label.
func (b *Beam) SendText(now mono.Time, i Index, to text.Address, body, label string, terms text.Terms) error {
	parts, err := text.Split(to, body, terms)
	if err != nil {
		return err
	}
	p := b.at(now, i)
	group := uint16(b.random.Uint32())
	for i := range parts {
		parts[i].Group = group
	}
	parts[len(parts)-1].Label = label
	return p.addParts(parts)
}

// SendPart is SendText for one SMS of a standard UE's.
func (b *Beam) SendPart(now mono.Time, i Index, part text.Part) error {
	return b.at(now, i).addParts([]text.Part{part})
}

// UnsavedParts returns how many of a phone's no core has saved yet.
func (b *Beam) UnsavedParts(i Index) int {
	if t := b.phones[i].texts; t != nil {
		return t.Unsaved()
	}
	return 0
}

// KeptParts returns how many of a phone's only cut-off cores have saved.
func (b *Beam) KeptParts(i Index) int {
	if t := b.phones[i].texts; t != nil {
		return len(t.Parts) - t.Unsaved()
	}
	return 0
}

func (p *phone) addParts(parts []text.Part) error {
	most := maxParts
	switch {
	case !p.cfg.Topology.AtLevel(level.V4):
		return ErrNoTexts
	case p.barred:
		return ErrBarred
	case !parts[len(parts)-1].Valid():
		return errors.New("the text is malformed, or its label too long")
	case p.relayed != nil:
		most = maxRelayedParts
	}
	if err := p.texting().Add(parts, p.random.Uint64()|1, most); err != nil {
		return err
	}
	p.outdate()
	p.wake(p.now)
	return nil
}

// stepTexts is called in every state.
func (p *phone) stepTexts() {
	p.stepSpares()
	t := p.texts
	if t == nil || len(t.Parts) == 0 || p.state == off || p.state == idle {
		return
	}
	shard := p.node.Shard()
	switch {
	case p.state == served && (t.unserved != 0 || t.sentTo != shard):
		t.unserved, t.sendAt, t.tries = 0, 0, 0
	case p.state != served && t.unserved == 0:
		t.unserved, t.sendAt, t.tries = p.now, p.now.Add(stowAfter), 0
	}
	part := t.Next(shard, p.state == served)
	if part == nil {
		return
	}
	if p.now >= t.sendAt {
		p.handIn(part)
		t.sendAt, t.sentTo = p.now.Add(p.vary(textRetry<<min(t.tries/2, textDoublings))), shard
		t.tries++
	}
	p.wake(t.sendAt)
}

// handIn tries each of the core's replicas in turn.
func (p *phone) handIn(pending *text.Pending) {
	t, part := p.texts, &pending.Part
	replicas := p.shardSize()
	if replicas == 0 || p.away != 0 {
		return
	}
	p.keepTextKey()
	if !pending.Saved { // or it would name its own session
		t.NameEarlier(part)
	}
	switch to := p.node.Shard().Node((p.node.Replica() + int(t.tries)) % replicas); {
	case p.state == served:
		p.signal(to, part)
		p.expectAnswer(textRetry * 3 / 4)
	case p.relayed == nil && t.Session != 0 && p.covered(to.Core()):
		sealed := *part
		sealed.Anew = false // an ID seals one content
		p.byTextRun[part.ID.Run] = p
		p.sendClear(to, text.Seal(t.Session, t.Key, &sealed))
	}
}

// keepTextKey notes the key under which the phone can send texts when it has no core.
func (p *phone) keepTextKey() {
	if t := p.texts; t != nil && p.address != 0 && t.Session != p.id {
		t.Session, t.Key = p.id, p.root.ReportKey()
	}
}

func (p *phone) textSaved(from session.NodeID, m *text.Saved) {
	if p.texts == nil || m.Refusal != 0 {
		return
	}
	p.settleSpares(from.Shard(), m.CutOff)
	t := p.texts
	i := t.Place(m.ID)
	if i < 0 {
		return
	}
	part := t.Parts[i]
	if m.CutOff {
		t.Parts[i].At, t.Parts[i].Saved = from.Shard(), true
	} else {
		t.Parts = slices.Delete(t.Parts, i, i+1)
	}
	if !part.Saved {
		t.savedAt, t.askAt = p.now, p.now.Add(spareWait)
	}
	if !m.CutOff && !part.Saved {
		p.keepSpare(&part.Part, from.Shard())
	}
	t.SavedIn, t.Generation = p.id, uint64(p.cfg.Topology.Generation)
	delete(p.byTextRun, m.ID.Run)
	if !part.Saved && (part.Index+1 == part.Count || p.relayed != nil) && p.cfg.Texts != nil {
		p.cfg.Texts.Saved(p.now, p.index, part.Label)
	}
	p.nextPart()
}

func (b *Beam) textCarried(from session.NodeID, m *text.Carried) {
	p := b.byTextRun[m.ID.Run]
	if !p.heeds(from) {
		return
	}
	part := p.texts.Next(from.Shard(), false)
	if part == nil || part.ID != m.ID {
		return
	}
	if part.At == 0 && part.Index+1 == part.Count && b.cfg.Texts != nil {
		b.cfg.Texts.Carried(b.now, p.index, part.Label)
	}
	part.At = from.Shard()
	p.nextPart()
}

func (p *phone) nextPart() {
	p.texts.sendAt, p.texts.tries = 0, 0
	if len(p.texts.Parts) > 0 {
		p.wake(p.now)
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
	if p.waited >= text.DeliveryLease { // its letters may have expired
		return
	}
	if letters := t.assembly.Add(m); letters != nil { // any that it no longer has have expired
		t.letters, t.mailbox, t.deliveredAt = letters, m.Home, p.now.Add(-p.waited)
	}
	if len(t.letters) > 0 {
		p.cfg.Texts.Arrived(p.now, p.index)
	}
}

// Letters returns the texts and reports that have come, oldest first. They are valid until the next call of the Beam, and stay until Keep.
func (b *Beam) Letters(i Index) []text.Letter {
	if t := b.phones[i].texts; t != nil {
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
	if !p.frozen() { // its last state has gone, and Thaw asks for the next
		p.outdate()
	}
	p.tellMailbox(&text.Took{Home: t.mailbox, Number: number})
}

// tellMailbox may lose the message. The home repeats its delivery until it has heard.
func (p *phone) tellMailbox(m wire.Coder) {
	if p.state == served && p.away == 0 {
		p.signal(p.node, m)
	}
}

// TakenOf returns how many of a letter's SMS its home knows the UE to have acknowledged.
func (b *Beam) TakenOf(i Index, number uint64) uint8 {
	if t := b.phones[i].texts; t != nil && t.partial.Number == number {
		return t.partial.Taken
	}
	return 0
}

// KeepPart tells the home how far a standard UE has got with one of Letters. It fills in m.Home.
func (b *Beam) KeepPart(now mono.Time, i Index, m text.Partial) {
	if p := b.at(now, i); p.cfg.Topology.AtLevel(level.V5) {
		m.Home = p.texting().mailbox
		p.tellMailbox(&m)
	}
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
	p := b.phones[i]
	p.texting()
	p.keepTextKey()
	m := p.texts.Memory
	m.Parts = slices.Clone(m.Parts)
	return m
}

// Recall gives a new phone its memory. No two phones may be given the same, or the home would take the second's texts for repeats.
func (b *Beam) Recall(i Index, m text.Memory) {
	m.Parts = slices.Clone(m.Parts)
	b.phones[i].texting().Memory = m
}
