package crowd

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

const (
	usageEvery = 10 * time.Second
	// burst is the most that one kind of traffic sends in a turn, so that a crowd that is behind still listens.
	burst = 4096
	// perReading is how many frames share one reading of the clock.
	perReading = 32
	// fullSizeEvery makes one downlink data packet in this many as large as a session carries.
	fullSizeEvery = 64
)

// rota goes round and round a list whose members each fall due once a period.
type rota struct {
	round mono.Time // when this round began
	next  int
}

func (r *rota) advance(members int, period time.Duration) {
	if r.next++; r.next == members {
		r.round, r.next = r.round.Add(period), 0
	}
}

// talkers draws data packets as one Poisson process, and the phone for each by its rate.
type talkers struct {
	phones   []int32
	upTo     []float64 // the running sum of their rates, in packets a second each way
	toPhone  []bool    // whether each sends its uplink to the listener
	listener int32
	due      mono.Time
	random   *rand.Rand
	drawn    []packet            // and about to be sent
	missing  map[uint32]underWay // by number
}

func (t *talkers) add(at int32, p *scenario.Phone) {
	t.phones, t.upTo, t.toPhone = append(t.phones, at), append(t.upTo, t.rate()+p.DataPerS), append(t.toPhone, p.DataToPhone)
	if t.listener == history.Nobody && !p.DataToPhone && p.Role != scenario.Silent {
		t.listener = at
	}
}

func (t *talkers) rate() float64 {
	if len(t.upTo) == 0 {
		return 0
	}
	return t.upTo[len(t.upTo)-1]
}

// draw returns the packet that is due. The downlink's are about three times the size of the uplink's.
func (t *talkers) draw() packet {
	i, _ := slices.BinarySearch(t.upTo, t.random.Float64()*t.rate())
	p := packet{note: note{from: t.phones[i], to: history.Nobody, due: t.due}, size: 64 + t.random.IntN(64)}
	if t.random.IntN(2) == 0 {
		p.from, p.to, p.size = p.to, p.from, 100+t.random.IntN(400)
		if t.random.IntN(fullSizeEvery) == 0 {
			p.size = session.MTU
		}
	} else if t.toPhone[i] {
		p.to = t.listener
	}
	t.due = t.due.Add(time.Duration(t.random.ExpFloat64() / (2 * t.rate()) * float64(time.Second)))
	return p
}

// dial starts all traffic.
func (c *Crowd) dial(now mono.Time) {
	c.progress.Dialled = true
	c.voice.round, c.usage.round, c.data.due = now, now, now
	for p := range int32(len(c.handsets)) {
		c.reviewCall(now, p)
	}
}

// sendTraffic sends what is due, voice first, and returns when more will be.
func (c *Crowd) sendTraffic(now mono.Time) mono.Time {
	if !c.progress.Dialled || c.progress.Stopped {
		return mono.Never
	}
	until := min(now, c.end)
	return min(c.sendVoice(now, until), c.sendData(until), c.submitUsage(until), c.end)
}

func (c *Crowd) sendVoice(now, until mono.Time) mono.Time {
	if len(c.streams) == 0 {
		return mono.Never
	}
	for n := 1; ; n++ {
		index := uint32(c.voice.next)
		s := &c.streams[index]
		due := c.voice.round.Add(s.phase)
		if due > until || n > burst {
			return due
		}
		if n%prefetchFrames == 1 {
			c.prefetchVoice(until)
		}
		c.voice.advance(len(c.streams), history.FrameSpacing)
		if n%perReading == 0 {
			now = c.clock()
		}
		if !s.sending {
			continue
		}
		p := packet{note: note{from: s.from, to: s.to, due: due, stream: index}, voice: true, size: voiceBytes}
		if s.answered {
			s.counts.Sent++
			c.progress.FramesSent++
			p.seq = s.counts.Sent
		}
		if late := now.Sub(due); late > history.HeardWithin { // it is lost already, and would only keep the crowd behind
			c.totals.Lag.Add(late)
			continue
		}
		c.send(now, &p)
	}
}

func (c *Crowd) sendData(until mono.Time) mono.Time {
	if len(c.data.phones) == 0 {
		return mono.Never
	}
	now := c.clock()
	for n := 0; n < burst && c.data.due <= until; n += len(c.data.drawn) {
		for c.data.drawn = c.data.drawn[:0]; len(c.data.drawn) < prefetchFrames && c.data.due <= until; {
			c.data.drawn = append(c.data.drawn, c.data.draw())
		}
		c.prefetchData(c.data.drawn)
		for i := range c.data.drawn {
			if p := &c.data.drawn[i]; c.handsets[p.phone()].active() {
				c.sendDatum(now, p)
			}
		}
	}
	return c.data.due
}

func (h *handset) active() bool { return h.present && !h.silent }

// send puts a packet on its way, unless one of its ends has no address.
func (c *Crowd) send(now mono.Time, p *packet) {
	c.totals.Lag.Add(now.Sub(p.due))
	p.crowd, p.source, p.destination = uint32(c.index), c.addressOf(p.from), c.addressOf(p.to)
	if p.source == 0 || p.destination == 0 {
		return
	}
	if p.to != history.Nobody {
		c.handsets[p.to].down.sent.add(p)
	}
	if p.from == history.Nobody {
		c.gateway.SendPacket(now, c.stationery.write(p))
		return
	}
	h := &c.handsets[p.from]
	h.up.sent.add(p)
	p.epoch, p.version = h.epoch, h.version
	c.beam.SendPacket(c.phoneClock.at(now), phone.Index(p.from), c.stationery.write(p))
}

// submitUsage gives each phone its turn, evenly spread.
func (c *Crowd) submitUsage(until mono.Time) mono.Time {
	now := c.clock()
	for n := 0; ; n++ {
		p := int32(c.usage.next)
		due := c.usage.round.Add(usageEvery * time.Duration(p) / time.Duration(len(c.handsets)))
		if due > until || n == burst {
			return due
		}
		c.usage.advance(len(c.handsets), usageEvery)
		if c.handsets[p].active() {
			c.totals.Lag.Add(now.Sub(due))
			c.submit(now, p)
		}
	}
}

func (c *Crowd) submit(now mono.Time, p int32) {
	h := &c.handsets[p]
	// Units differ from record to record, so that the bill shows any mix-up.
	kind, units := session.UsageEvent, uint32(1+c.progress.Submitted%97)
	if h.speaks != none {
		kind = session.UsageCall
	}
	id, ok := c.beam.Submit(c.phoneClock.at(now), phone.Index(p), kind, units)
	if !ok {
		return
	}
	c.log.Add(history.Event{Kind: history.Submit, At: now, Phone: p, Record: id, Units: units})
	c.progress.Submitted++
	c.countUnsaved(h, h.unsaved+1)
	if h.waitingSince == 0 {
		h.waitingSince = now
	}
}

// stop ends all traffic. The phones go on listening.
func (c *Crowd) stop(at mono.Time) {
	c.progress.Stopped = true
	for p := range int32(len(c.handsets)) {
		c.reviewCall(at, p)
	}
}
