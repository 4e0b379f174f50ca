package proxy

import (
	"cmp"
	"container/heap"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// No timer here decides who owns a session. Each only gives up what has not happened, or repeats a message.
const (
	// homePatience is how long a registration waits for each of the home's answers. A UE's T3510 is 15 s.
	homePatience = 10 * time.Second
	// answerPatience is how long it waits for the UE's. That outlasts five tries under T3560, even by satellite.
	answerPatience = time.Minute
	// preparePatience is how long a source waits for its target's answer. It outlasts an election at the home.
	preparePatience = 4 * time.Second
	// stagedPatience is how long a target keeps a UE that does not come.
	stagedPatience = 30 * time.Second
	// LongestPreparation is the most that a source waits for a move that persists.
	LongestPreparation = stagedPatience + preparePatience
	// lastStatePatience is how long a UE that has come waits for the source's last state. With the move itself that is less than a call survives.
	lastStatePatience = 100 * time.Millisecond
	// resendTakes is how long a successor may need to get what was sent to its predecessor. It restores its UEs, shakes hands and asks.
	// By then a call has dropped, so to give up sooner saves none.
	resendTakes = 300 * time.Millisecond
	// quietLastStatePatience is that for a UE in no call. Its last state queues behind other messages, and without it the UE's next packet is lost.
	quietLastStatePatience = 800 * time.Millisecond
	// doubtFor is how long a source that has thawed seeks no new epoch, unless it learns sooner that the UE is still there.
	// It outlasts stagedPatience.
	doubtFor = 2 * stagedPatience
	// UplinkProves is how long after a cancel uplink shows that the UE is there, since it cannot have been sent before the UE left.
	UplinkProves = 50 * time.Millisecond
	// lingerFor is how long the two edges of a handover pass on what still comes.
	lingerFor = 2 * time.Second
	// stragglersFor is how long after a UE has left its downlink may still come to the source, until its anchor has turned.
	stragglersFor = 250 * time.Millisecond
	// A closing UE is looked at every closeEvery, for closePatience if all its counts are saved.
	closeEvery    = time.Second
	closePatience = 10 * time.Second
	// countsLast is how long a home takes the counts of a session that has ended, at the least.
	countsLast = 7 * 24 * time.Hour
	// warmEvery is well within the ten minutes for which the mesh keeps an unused link.
	warmEvery = time.Minute
	// timersPerFlush bounds the timers that one Flush runs, so that voice never waits long behind them.
	timersPerFlush = 256
)

// timer is a time at which to look at a UE. One that no longer applies does nothing.
type timer struct {
	at mono.Time
	ue UE
}

// timers implements heap.Interface.
type timers []timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

// Pop returns nothing, and wake does not call Push: each would allocate.
func (t *timers) Pop() any {
	*t = (*t)[:len(*t)-1]
	return nil
}

func (t timers) next() mono.Time {
	if len(t) == 0 {
		return mono.Never
	}
	return t[0].at
}

// wake has a UE looked at after a while, and returns when that is.
func (p *Proxy) wake(u *ue, after time.Duration) mono.Time {
	at := p.now.Add(after)
	p.timers = append(p.timers, timer{at, u.id})
	heap.Fix(&p.timers, len(p.timers)-1)
	return at
}

func (p *Proxy) setDeadline(u *ue, after time.Duration) { u.deadline = p.wake(u, after) }

func (p *Proxy) runTimers() {
	for left := timersPerFlush; left > 0 && p.timers.next() <= p.now; left-- {
		u := p.find(p.timers[0].ue)
		heap.Pop(&p.timers)
		if u == nil {
			continue
		}
		p.tendArrival(u)
		p.tendVerdict(u)
		p.watchCore(u)
		p.tendRefuge(u)
		p.tendStandby(u)
		p.repeatLastState(u)
		if u.deadline != 0 && u.deadline <= p.now {
			u.deadline = 0
			p.overdue(u)
		}
	}
}

func (p *Proxy) overdue(u *ue) {
	switch u.phase {
	case registering:
		p.end(u, cmp.Or(u.refusal, session.CauseHomeUnreachable))
	case resident:
		p.unanswered(u)
	case incoming:
		p.end(u, cmp.Or(u.refusal, session.CauseAwaitingGrant))
	case committing:
		p.commit(u)
	case departed:
		p.endLinger(u)
	case closing:
		p.tendClosing(u)
	}
}
