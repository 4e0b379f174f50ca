package smsc

import (
	"cmp"
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

const (
	// An unanswered delivery is repeated after firstRepeat, and then ever more slowly, up to 32 s.
	firstRepeat = 500 * time.Millisecond
	repeatSteps = 7
	// A core that has not asked for its lease for silence may have missed deliveries.
	silence = 1500 * time.Millisecond
	// deliveriesAtOnce keeps a turn short, whatever waits: it allows 50,000 a second.
	deliveriesAtOnce = 512
	// answerWait is how long a letter that has been sent is kept past its validity, in case its receiver's answer is on the way.
	answerWait = text.DeliveryLease + 2*time.Second
)

// round is the attempts to deliver the head of one mailbox.
type round struct {
	tries   uint8
	ready   bool      // it is in courier.ready
	dueAt   mono.Time // of the repeat that counts
	sentAt  mono.Time
	logging uint64 // the highest number that is on its way into the log as taken
}

type repeat struct {
	party text.Party
	at    mono.Time
	owner session.ShardID // that was last tried
}

// courier has a round for each mailbox whose subscriber has a session.
type courier struct {
	rounds  map[text.Party]*round
	ready   []text.Party
	repeats [repeatSteps][]repeat // one queue for each length of wait, so that each is in order of time
	heard   map[session.ShardID]spell
	sent    map[text.Party]*sentLetters // until the mailbox is empty: see doubt.go
	encoded []byte
	// lastInherited is the highest number that an earlier leader gave a letter.
	lastInherited uint64
}

// posted begins a round, unless one is under way.
func (l *Leader) posted(p text.Party) {
	if l != nil && l.rounds[p] == nil {
		l.prompt(p)
	}
}

// prompt has a mailbox delivered at once: its head has changed, or its subscriber has a new core.
func (l *Leader) prompt(p text.Party) {
	if l == nil || p.IsApplication() {
		return
	}
	if len(l.s.waitingFor(p)) == 0 {
		delete(l.rounds, p)
		delete(l.sent, p)
		return
	}
	r := l.rounds[p]
	if r == nil {
		r = &round{}
		l.rounds[p] = r
	}
	r.tries = 0
	l.makeReady(p, r)
}

// inherit is prompt for a mailbox that another home has given up, and may have just delivered.
func (l *Leader) inherit(p text.Party) {
	l.prompt(p)
	if l != nil && l.rounds[p] != nil {
		l.rounds[p].sentAt = l.now
		to, _ := l.s.home.Correspondent(p.IMSI())
		letters := l.s.waitingFor(p)
		l.noteInherited(p, &to, l.now, letters[len(letters)-1].Number)
	}
}

// Heard notes a core's request for its lease. If that ends a silence, its phones' letters are delivered at once.
func (l *Leader) Heard(now mono.Time, core session.ShardID) {
	if last := l.heard[core]; now.Sub(last.until) < silence {
		l.heard[core] = spell{last.from, now}
		return
	}
	l.heard[core] = spell{now, now}
	for _, queue := range l.repeats {
		for _, due := range queue {
			if due.owner == core {
				l.prompt(due.party)
			}
		}
	}
}

func (l *Leader) makeReady(p text.Party, r *round) {
	if !r.ready {
		r.ready = true
		l.ready = append(l.ready, p)
	}
}

func (l *Leader) repeatDeliveries() {
	for step := range l.repeats {
		queue := l.repeats[step]
		for ; len(queue) > 0 && queue[0].at <= l.now && len(l.ready) < deliveriesAtOnce; queue = queue[1:] {
			if r := l.rounds[queue[0].party]; r != nil && r.dueAt == queue[0].at {
				l.makeReady(queue[0].party, r)
			}
		}
		l.repeats[step] = queue
	}
}

func (l *Leader) deliverSome() {
	for left := deliveriesAtOnce; left > 0 && len(l.ready) > 0; left-- {
		p := l.ready[0]
		l.ready = l.ready[1:]
		if r := l.rounds[p]; r != nil && r.ready {
			r.ready = false
			left -= l.deliver(p, r)
		}
	}
}

// deliver makes one attempt, and returns how many datagrams it took beyond the first.
func (l *Leader) deliver(p text.Party, r *round) (extra int) {
	letters := l.s.waitingFor(p)
	to := l.recipient(p)
	switch {
	case len(letters) == 0 || to.Session == 0 || to.Barred:
		delete(l.rounds, p)
		return 0
	case anyExpired(letters, l.s.clock):
		l.expire(p)
		r.tries = 0
	case l.t.Replicas(to.Owner) == 0:
		l.post.Page(to.Session)
		if sent := l.sent[p]; sent != nil {
			sent.edge.lost = to.Relayed
		}
	default:
		node := l.replicaFor(&to, int(r.tries))
		pieces := l.pack(letters)
		for i := range pieces {
			l.post.ToCore(node, &text.Deliver{Session: to.Session, Piece: pieces[i], Taken: letters[0].Taken})
		}
		r.sentAt, extra = l.now, len(pieces)-1
		l.noteSent(p, to.Owner, l.now, pieces[0].Last)
		l.sent[p].to = to
	}
	step := min(r.tries, repeatSteps-1)
	r.tries++ // it may wrap, which costs a few quick tries
	r.dueAt = l.now.Add(firstRepeat << step)
	l.repeats[step] = append(l.repeats[step], repeat{p, r.dueAt, to.Owner})
	return extra
}

func (l *Leader) replicaFor(to *text.Correspondent, try int) session.NodeID {
	replicas := l.t.Replicas(to.Owner)
	return to.Owner.Node((to.Address.Replicas(replicas).Of(0) + try) % replicas)
}

// pack begins at the head of the mailbox. So a receiver that has a number has had every letter below it that is still to be had.
func (l *Leader) pack(letters []text.Text) []text.Delivery {
	d := text.Delivery{Home: l.s.self, First: letters[0].Number}
	l.encoded = l.encoded[:0]
	for i := range letters {
		longer := wire.Append(l.encoded, &letters[i].Letter)
		if len(longer) > text.DeliveryBytes || !d.AddHeader(&letters[i].Header) {
			break
		}
		l.encoded, d.Last = longer, letters[i].Number
		d.Letters++
	}
	return d.Pieces(l.encoded)
}

// expire waits until no delivery of a subscriber's letters is in force, the last leader's included.
func (l *Leader) expire(p text.Party) {
	var sentAt mono.Time
	var to text.Correspondent
	if !p.IsApplication() {
		to = l.recipient(p)
	}
	if to.Session != 0 {
		sentAt = cmp.Or(l.began, l.now)
	}
	if r := l.rounds[p]; r != nil {
		sentAt = max(sentAt, r.sentAt)
	}
	if sentAt != 0 && l.now.Sub(sentAt) < answerWait {
		return
	}
	mayDoubt := l.s.atLevel(level.V7)
	if mayDoubt && anyExpired(l.s.waitingFor(p), l.s.clock) && l.awaitsEdge(p, &to) {
		return
	}
	if through := l.inDoubt(p, &to); through != 0 && mayDoubt {
		l.post.Propose(&text.ExpireInDoubt{Party: p, Through: through})
	} else {
		l.post.Propose(&text.Expire{Party: p})
	}
}

// Progress takes a core's word of how far a standard UE has got with a letter.
func (l *Leader) Progress(from session.ShardID, m *text.Progress) {
	t := l.s.letter(text.Subscriber(m.Proof.IMSI), m.Partial.Number)
	isNews := t != nil && (m.Partial.Rejected || m.Partial.Taken > t.Taken)
	if isNews && m.Proof.Served == from && l.s.home.Warrants(&m.Proof) {
		l.post.Propose(m)
	}
}

// Confirm takes a core's word that a phone has kept some letters, or wants them sent again. A repeat costs no log write.
func (l *Leader) Confirm(from session.ShardID, m *text.Confirm) {
	p := text.Subscriber(m.Proof.IMSI)
	if m.Proof.Served != from || m.Took.Number > math.MaxInt64 || !l.s.home.Warrants(&m.Proof) {
		return
	}
	l.noteAnswer(p)
	if m.Took.Number == 0 {
		l.prompt(p)
	}
	if upTo(l.s.waitingFor(p), m.Took.Number) == 0 {
		return
	}
	l.posted(p)
	if r := l.rounds[p]; m.Took.Number > r.logging {
		r.logging = m.Took.Number
		l.post.Propose(m)
	}
}
