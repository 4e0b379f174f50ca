package smsc

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"baton/internal/base/flaw"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

const (
	// maxRuns is how many times a sender can lose its count before the home forgets where its earliest had got to.
	maxRuns = 16
	// LongestWait is how long a part waits for its sender's earlier parts, and a text for its other parts. It outlasts an orbit.
	LongestWait = 2 * time.Hour
	// maxEarly bounds a sender's parts that wait so, and maxSkipped those that are remembered as given up.
	maxEarly   = 1024
	maxSkipped = 1024
	// A sender with this many texts that lack parts loses the oldest.
	maxJoins        = 16
	maxOutsideJoins = 1024
)

// run is how far a sender has got under one count.
type run struct {
	text.ID // of its next part
	// These are digests: see isResent.
	last     uint32 // of its last part
	doubtful uint32 // of its first, if that was sent again and the original has not come
}

// unfinished is what only a sender in the middle of something has.
type unfinished struct {
	early   []arrival   // parts that have come before an earlier one, oldest first
	skipped []text.ID   // parts that were waited for in vain
	joins   [][]arrival // the parts so far of each text that lacks some, oldest first
}

// arrival is a part at its sender's home.
type arrival struct {
	text.Handed
	from  text.Address  // only an application gives it
	until time.Duration // when it stops waiting
}

// void leaves of a part only its place in its run, so that no later one waits for it.
func (a *arrival) void() { a.Part = text.Part{ID: a.Part.ID} }

func (a *arrival) isVoid() bool { return a.Part.Count == 0 }

func (a *account) unfinish() *unfinished {
	if a.unfinished == nil {
		a.unfinished = &unfinished{}
	}
	return a.unfinished
}

// unseal takes a part that no core could check. One that does not open is dropped: its phone hands it in again when it is served.
func (s *State) unseal(from session.ShardID, m *text.Stowed) {
	imsi, key, known := s.home.SealerOf(m.Sealed.Session)
	if !known {
		return
	}
	part, authentic := m.Sealed.Open(key)
	if sender, held := s.home.Correspondent(imsi); authentic && held && !sender.Barred {
		s.hand(&text.Handed{Part: part, UnixMs: m.UnixMs, Proof: text.Proof{Ref: session.Ref{ID: m.Sealed.Session}, IMSI: imsi, Served: from}})
	}
}

// hand takes a phone's part, which may be a repeat, and may have overtaken earlier ones by way of another core.
func (s *State) hand(h *text.Handed) {
	if !h.Part.Valid() {
		return
	}
	sender, id := text.Subscriber(h.Proof.IMSI), h.Part.ID
	a, part := s.account(sender), arrival{Handed: *h, until: s.after(LongestWait)}
	if h.Proof.ID <= a.deletedIn {
		part.void()
	}
	run, known := s.runOf(sender, a, id.Run)
	switch {
	case id.Number < run.Number && !flaw.On(flaw.TextRepeats):
		s.late(sender, a, &part)
	case id.Number <= run.Number:
		s.takeInTurn(sender, a, run, &part)
		s.release(sender, a, run)
	case !slices.ContainsFunc(a.unfinish().early, func(e arrival) bool { return e.Part.ID == id }):
		a.early = append(a.early, part)
		s.bytes += weight(part.Part.Body)
		if h.Part.Anew && (!known || a.outdated) && !s.home.HasSession(h.Part.Earlier) {
			s.giveUp(sender, a, id)
		} else if len(a.early) > maxEarly {
			s.giveUp(sender, a, a.early[0].Part.ID)
		}
	}
	s.tidy(sender, a)
}

// runOf makes a run the sender's latest.
func (s *State) runOf(sender text.Party, a *account, name uint64) (r *run, known bool) {
	found := run{ID: text.ID{Run: name, Number: 1}}
	i := a.placeOf(name)
	switch {
	case i >= 0:
		found = a.runs[i]
		a.runs = slices.Delete(a.runs, i, i+1)
	case len(a.runs) == maxRuns:
		s.giveUp(sender, a, text.ID{Run: a.runs[0].Run, Number: ^uint32(0)})
		a.runs = slices.Delete(a.runs, 0, 1)
	}
	a.runs = append(a.runs, found)
	return &a.runs[len(a.runs)-1], i >= 0
}

func (a *account) placeOf(name uint64) int {
	return slices.IndexFunc(a.runs, func(r run) bool { return r.Run == name })
}

// firstEarly returns the place of a run's lowest part that waits, or -1.
func (a *account) firstEarly(run uint64) int {
	first := -1
	if a.unfinished == nil {
		return first
	}
	for i := range a.early {
		if id := a.early[i].Part.ID; id.Run == run && (first < 0 || id.Number < a.early[first].Part.ID.Number) {
			first = i
		}
	}
	return first
}

// release passes on the parts whose turn has come.
func (s *State) release(sender text.Party, a *account, next *run) {
	for i := a.firstEarly(next.Run); i >= 0 && a.early[i].Part.ID == next.ID; i = a.firstEarly(next.Run) {
		part := a.early[i]
		a.early = slices.Delete(a.early, i, i+1)
		s.bytes -= weight(part.Part.Body)
		s.takeInTurn(sender, a, next, &part)
	}
}

func (s *State) takeInTurn(sender text.Party, a *account, r *run, part *arrival) {
	p := &part.Part
	resent := a.isResent(r, p)
	r.Number, r.last = max(r.Number, p.ID.Number+1), p.Digest
	if resent || part.isVoid() {
		return
	}
	if p.Again && p.ID.Number == 1 {
		r.doubtful = p.Digest
	}
	s.join(sender, a, part)
}

// isResent reports whether a part is the second to come of a standard UE's SMS and its repeat (TS 23.040 9.2.3.25).
// A UE repeats only its last SMS. If it has registered anew meanwhile, the repeat begins a run, and may come before the original.
func (a *account) isResent(own *run, p *text.Part) bool {
	for i := range a.runs {
		switch r := &a.runs[i]; {
		case p.Digest == 0:
		case p.Again && r.last == p.Digest:
			return true
		case r != own && r.doubtful == p.Digest:
			r.doubtful = 0
			return true
		}
	}
	return false
}

// giveUp lets a run's parts go on, up to that one, without those that are missing before them.
func (s *State) giveUp(sender text.Party, a *account, through text.ID) {
	next := &a.runs[a.placeOf(through.Run)]
	for i := a.firstEarly(next.Run); i >= 0 && a.early[i].Part.ID.Number <= through.Number; i = a.firstEarly(next.Run) {
		waiting := a.early[i].Part.ID.Number
		for n := waiting - min(waiting-next.Number, maxSkipped); n < waiting; n++ {
			a.skipped = append(a.skipped, text.ID{Run: next.Run, Number: n})
		}
		a.skipped = slices.Delete(a.skipped, 0, max(len(a.skipped)-maxSkipped, 0))
		next.Number = waiting
		s.release(sender, a, next)
	}
}

// late takes a part whose turn has passed. Unless it was given up, it is a repeat.
func (s *State) late(sender text.Party, a *account, part *arrival) {
	if a.unfinished == nil || part.isVoid() {
		return
	}
	if i := slices.Index(a.skipped, part.Part.ID); i >= 0 {
		a.skipped = slices.Delete(a.skipped, i, i+1)
		s.conclude(s.compose(sender, []arrival{*part}), text.Overtaken)
	}
}

// join takes a part in its turn. A text takes its place in the order when its last part does.
func (s *State) join(sender text.Party, a *account, part *arrival) {
	p := &part.Part
	if p.Count == 1 {
		s.admit(sender, []arrival{*part})
		return
	}
	i := slices.IndexFunc(a.unfinish().joins, func(parts []arrival) bool {
		first := &parts[0]
		return first.Part.Group == p.Group && first.Part.To == p.To && first.Part.Count == p.Count && first.from == part.from
	})
	if i >= 0 && slices.ContainsFunc(a.joins[i], func(had arrival) bool { return had.Part.Index == p.Index }) {
		s.abandon(sender, a, i) // its sender has begun again
		i = -1
	}
	if i < 0 {
		if len(a.joins) >= maxJoins && (!sender.IsApplication() || len(a.joins) >= maxOutsideJoins) {
			s.abandon(sender, a, 0)
		}
		i, a.joins = len(a.joins), append(a.joins, nil)
	}
	part.until = s.after(LongestWait)
	a.joins[i] = append(a.joins[i], *part)
	s.bytes += weight(p.Body)
	if len(a.joins[i]) == int(p.Count) {
		s.admit(sender, s.endJoin(a, i))
	}
}

func (s *State) endJoin(a *account, i int) []arrival {
	parts := a.joins[i]
	a.joins = slices.Delete(a.joins, i, i+1)
	for i := range parts {
		s.bytes -= weight(parts[i].Part.Body)
	}
	slices.SortFunc(parts, func(a, b arrival) int { return cmp.Compare(a.Part.Index, b.Part.Index) })
	return parts
}

func (s *State) abandon(sender text.Party, a *account, join int) {
	s.conclude(s.compose(sender, s.endJoin(a, join)), text.Incomplete)
}

// compose makes one text of its parts. A core's clock decides nothing, so the validity runs from now.
func (s *State) compose(sender text.Party, arrivals []arrival) *text.Text {
	last := &arrivals[len(arrivals)-1]
	t := &text.Text{
		Letter: text.Letter{From: last.from, To: last.Part.To, UnixMs: min(last.UnixMs, s.unixMs)}, Sender: sender,
		Expires: s.after(cmp.Or(last.Part.Validity, text.DefaultValidity)),
	}
	var labels strings.Builder
	parts := make([]text.Part, len(arrivals))
	for i := range arrivals {
		parts[i] = arrivals[i].Part
		labels.WriteString(parts[i].Label)
		t.WantsReport = t.WantsReport || parts[i].WantsReport
	}
	t.Label, t.Body = labels.String(), text.Join(parts)
	if !sender.IsApplication() {
		subscriber, _ := s.home.Correspondent(sender.IMSI())
		t.From, t.Realm = subscriber.Number, subscriber.Realm
	}
	return t
}

// admit bills a whole text and sends it on its way, or reports why not.
func (s *State) admit(sender text.Party, parts []arrival) {
	switch t := s.compose(sender, parts); {
	case t.From == "":
		s.conclude(t, text.NoNumber)
	case len(t.Body) > text.MaxBodyBytes:
		s.conclude(t, text.Malformed)
	case sender.IsApplication(): // it has been promised room, and is billed where it arrives
		s.dispatch(t)
	case s.full():
		s.conclude(t, text.Congested)
	default:
		proof := &parts[len(parts)-1].Proof
		s.ledger.Append(proof.Served, &session.Usage{
			IMSI: proof.IMSI, Session: proof.ID, Epoch: proof.Epoch, Address: proof.Address,
			Kind: session.UsageText, Units: uint32(text.Segments(t.Body)), SavedUnixMs: t.UnixMs,
		})
		s.dispatch(t)
	}
}

func (s *State) full() bool { return s.bytes >= MaxBytes || s.ledger.Full() }

// forgetSender drops what a deleted subscriber has yet to send, here or in a core. Its phone may go on counting, under the next with its IMSI.
func (s *State) forgetSender(a *account, last session.ID) {
	a.deletedIn, a.outdated = max(a.deletedIn, last), true
	for part := range a.parts {
		s.bytes -= len(part.Part.Body)
		part.void()
	}
	for a.unfinished != nil && len(a.joins) > 0 {
		s.endJoin(a, 0)
	}
}

// overdue reports whether any of a sender's waits is over.
func (u *unfinished) overdue(clock time.Duration) bool {
	return u.earlyOverdue(clock) || u.joinOverdue(clock)
}

func (u *unfinished) earlyOverdue(clock time.Duration) bool {
	return u != nil && len(u.early) > 0 && u.early[0].until <= clock
}

func (u *unfinished) joinOverdue(clock time.Duration) bool {
	return u != nil && len(u.joins) > 0 && u.joins[0][0].until <= clock
}

func (s *State) expireParts(sender text.Party, a *account) {
	for a.earlyOverdue(s.clock) {
		s.giveUp(sender, a, a.early[0].Part.ID)
	}
	for a.joinOverdue(s.clock) {
		s.abandon(sender, a, 0)
	}
}
