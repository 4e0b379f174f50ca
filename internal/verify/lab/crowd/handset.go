package crowd

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
)

const (
	// none stands for no stream and no storm.
	none = -1
	// longWait is the shortest wait for an answer that is recorded.
	longWait = 50 * time.Millisecond
)

// handset is what the crowd knows of one phone, all of it from what the phone saw.
// It is three cache lines, of which a packet needs the middle one and that of its direction.
type handset struct {
	up flow

	address, former session.Address
	epoch           session.Epoch   // the one that it speaks under
	version         session.Version // the highest that it has seen
	speaks, hears   int32           // its streams, or none
	waitingSince    mono.Time       // for an answer, while it has unsaved records; otherwise zero
	unsaved         int32
	storm           int32          // that it has yet to leave in, or none
	core            session.CoreID // that it uses, or zero

	silent, off bool
	present     bool // it has attached, and not been told to detach since
	stopped     bool // it was told of a bar or an empty balance
	moving      bool
	rushing     bool // it holds a place in the window of first attaches

	// The epochs that its latest packets were carried under.
	atFarEnd, atPartner carriage

	down flow
}

var eventKinds = [...]history.Kind{
	phone.Attached: history.Attached, phone.Left: history.Left, phone.Arrived: history.Arrived, phone.Told: history.Told,
	phone.Saved: history.Saved, phone.Refused: history.Refused, phone.Ended: history.Ended, phone.Stale: history.Stale,
}

// Event implements phone.Observer.
func (c *Crowd) Event(now mono.Time, p phone.Index, e phone.Event) {
	c.texts.note(p, &e)
	now = c.phoneClock.actual(now)
	c.log.Add(history.Event{
		Kind: eventKinds[e.Kind], At: now, Phone: int32(p),
		Node: e.Stamp.Node, Epoch: e.Stamp.Epoch, Version: e.Stamp.Version,
		Session: e.Session, Address: e.Address, Target: e.Target, NextEpoch: e.NextEpoch,
		Resumed: e.Resumed, Renounced: e.Renounced, Barred: e.Barred, NoCredit: e.NoCredit, Record: e.Record, Cause: e.Cause,
	})
	h := &c.handsets[p]
	switch e.Kind {
	case phone.Attached:
		c.attached(int32(p))
		c.served(now, int32(p), &e)
	case phone.Arrived:
		if h.moving {
			c.progress.Handovers++
		}
		c.served(now, int32(p), &e)
	case phone.Told:
		c.told(now, int32(p), &e)
	case phone.Saved:
		c.progress.Saved++
		c.countUnsaved(h, max(h.unsaved-1, 0))
		c.answered(now, int32(p), e.Stamp)
	case phone.Left:
		c.left(now, h)
		h.epoch = max(h.epoch, e.NextEpoch)
	case phone.Refused:
		c.progress.Refusal = e.Cause.String()
	case phone.Ended:
		c.ended(now, int32(p))
	}
}

func (c *Crowd) attached(p int32) {
	h := &c.handsets[p]
	h.present = true
	c.loseFlow(p)
	if h.rushing {
		h.rushing = false
		c.rush.outstanding--
	}
	if h.silent {
		c.fading = append(c.fading, p)
	}
}

// served takes in a core's first answer.
func (c *Crowd) served(now mono.Time, p int32, e *phone.Event) {
	h := &c.handsets[p]
	c.setAddress(h, e.Address)
	c.settle(now, h)
	h.core, h.epoch = e.Stamp.Node.Core(), e.Stamp.Epoch
	c.told(now, p, e)
}

func (c *Crowd) told(now mono.Time, p int32, e *phone.Event) {
	c.handsets[p].stopped = (e.Barred || e.NoCredit) && !c.emergency[p]
	c.answered(now, p, e.Stamp)
	c.reviewCall(now, p)
}

// answered takes in any word from the phone's core.
func (c *Crowd) answered(now mono.Time, p int32, from phone.Stamp) {
	h := &c.handsets[p]
	h.version = max(h.version, from.Version)
	if h.waitingSince != 0 {
		c.endWait(now, p)
	}
	if h.unsaved > 0 {
		h.waitingSince = now
	}
}

func (c *Crowd) endWait(now mono.Time, p int32) {
	h := &c.handsets[p]
	if h.waitingSince != 0 && now.Sub(h.waitingSince) > longWait {
		c.log.Add(history.Event{Kind: history.Waited, At: now, Phone: p, Since: h.waitingSince})
	}
	h.waitingSince = 0
}

func (c *Crowd) countUnsaved(h *handset, n int32) {
	c.progress.Unsaved += int(n - h.unsaved)
	h.unsaved = n
}

func (c *Crowd) setAddress(h *handset, a session.Address) {
	if a == h.address {
		return
	}
	if h.address != 0 {
		h.former = h.address
		c.progress.Attached--
	}
	h.address = a
	if a != 0 {
		c.progress.Attached++
	}
}

func (c *Crowd) left(now mono.Time, h *handset) {
	c.leaveStorm(h)
	if h.moving {
		return
	}
	h.moving = true
	c.progress.Moving++
	if h.speaks != none {
		c.streams[h.speaks].watch(now, c.log)
		c.streams[h.hears].watch(now, c.log)
	}
}

func (c *Crowd) leaveStorm(h *handset) {
	if h.storm != none {
		c.storm(h.storm).Left++
	}
	h.core, h.storm = 0, none
}

// settle ends a move, well or badly.
func (c *Crowd) settle(now mono.Time, h *handset) {
	if !h.moving {
		return
	}
	h.moving = false
	c.progress.Moving--
	if h.speaks != none {
		c.streams[h.speaks].unwatch(now)
		c.streams[h.hears].unwatch(now)
	}
}

// ended takes in the loss of the session. Its call goes on, in silence.
func (c *Crowd) ended(now mono.Time, p int32) {
	h := &c.handsets[p]
	c.setAddress(h, 0)
	c.leaveStorm(h)
	c.settle(now, h)
	c.endWait(now, p)
	c.countUnsaved(h, 0)
}

// reviewCall dials the phone's call or hangs it up, as its parties now stand.
// After a bar both ends go on sending a tone, to show whether the bar holds.
func (c *Crowd) reviewCall(now mono.Time, p int32) {
	h := &c.handsets[p]
	if h.speaks == none {
		return
	}
	out, in := &c.streams[h.speaks], &c.streams[h.hears]
	parties := []int32{p, out.to}
	if out.to == history.Nobody {
		parties = parties[:1]
	}
	sending, stopped := c.progress.Dialled && !c.progress.Stopped, false
	for _, party := range parties {
		sending, stopped = sending && c.handsets[party].present, stopped || c.handsets[party].stopped
	}
	if wanted := sending; c.usesIMS(out) {
		for _, party := range parties {
			sending = c.reviewFlow(party, wanted) && sending
		}
	}
	out.sending, in.sending = sending, sending

	kind := history.Dial
	switch live := sending && !stopped; {
	case live == out.live:
		return
	case live:
		c.progress.Calls++
		c.countDelayed(out)
		out.dial(now)
		in.dial(now)
	default:
		kind = history.HangUp
		c.progress.Calls--
		if out.answered && in.answered {
			c.progress.CallsUp--
		}
		out.stopped, in.stopped = stopped, stopped
		out.hangUp(now, c.log)
		in.hangUp(now, c.log)
	}
	for _, party := range parties {
		c.log.Add(history.Event{Kind: kind, At: now, Phone: party})
	}
}
