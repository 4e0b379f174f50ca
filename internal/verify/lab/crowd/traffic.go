package crowd

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/memory"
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
	r.next++
	if r.next == members {
		r.round, r.next = r.round.Add(period), 0
	}
}

// side is what the far ends, or the phones, have to send.
type side struct {
	far     bool
	first   int // the index of its first stream among the crowd's
	streams []stream
	voice   rota
	dataDue mono.Time
}

// talkers draws each side's data packets as one Poisson process, and the phone for each by its rate.
type talkers struct {
	phones   []int32
	upTo     []float64 // the running sum of their rates, in packets a second each way
	toPhone  []bool    // whether each sends its uplink to the listener
	listener int32
	random   *rand.Rand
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
func (t *talkers) draw(from *side) packet {
	i, _ := slices.BinarySearch(t.upTo, t.random.Float64()*t.rate())
	p := packet{note: note{from: t.phones[i], to: history.Nobody, due: from.dataDue}, size: 64 + t.random.IntN(64)}
	if from.far {
		p.from, p.to, p.size = p.to, p.from, 100+t.random.IntN(400)
		if t.random.IntN(fullSizeEvery) == 0 {
			p.size = session.MTU
		}
	} else if t.toPhone[i] {
		p.to = t.listener
	}
	from.dataDue = from.dataDue.Add(time.Duration(t.random.ExpFloat64() / t.rate() * float64(time.Second)))
	return p
}

// dial starts all traffic.
func (c *Crowd) dial(now mono.Time) {
	c.progress.Dialled = true
	c.usage.round = now
	for _, s := range []*side{&c.farEnds, &c.phones} {
		s.voice.round, s.dataDue = now, now
	}
	for p := range int32(len(c.handsets)) {
		c.reviewCall(now, p)
	}
}

// speakAtFarEnd hands the gateway what is due from the far ends, and returns when more will be.
func (c *Crowd) speakAtFarEnd() mono.Time {
	now := c.clock()
	c.takeGrants(now)
	next := c.probe(now)
	if c.progress.Dialled && !c.progress.Stopped {
		next = min(next, c.speak(&c.farEnds, min(now, c.end)))
	}
	if len(c.toGateway) > 0 {
		c.toGateway = c.gateway.toPhones.put(c.toGateway)
		c.gateway.socket.Wake()
	}
	return next
}

// speakAtPhones sends what is due from the phones, voice first, and returns when more will be.
func (c *Crowd) speakAtPhones(now mono.Time) mono.Time {
	if !c.progress.Dialled || c.progress.Stopped {
		return mono.Never
	}
	until := min(now, c.end)
	return min(c.speak(&c.phones, until), c.submitUsage(until), c.sendTexts(until), c.end)
}

// speak sends what is due from one side, voice first, and returns when more will be.
func (c *Crowd) speak(from *side, until mono.Time) (next mono.Time) {
	c.due = c.due[:0]
	next = min(c.listVoice(from, until), c.listData(from, until))
	links, lead := phone.SenderLinks, slowLead
	if from.far {
		links, lead = 1, quickLead
	}
	var now mono.Time
	for i := range c.due {
		memory.Ahead(i, len(c.due), links, lead, c.prefetchDue)
		if i%perReading == 0 {
			now = c.clock()
		}
		switch p := &c.due[i]; {
		case !p.voice:
			c.sendDatum(now, p)
		case now.Sub(p.due) > history.HeardWithin: // it is lost already, and would only keep the crowd behind
			c.lag.add(now.Sub(p.due))
		default:
			c.send(now, p)
		}
	}
	return next
}

// listVoice numbers the frames that are due, adds them to that list, and returns when the next is.
func (c *Crowd) listVoice(from *side, until mono.Time) mono.Time {
	if len(from.streams) == 0 {
		return mono.Never
	}
	for n := 0; ; n++ {
		index := from.first + from.voice.next
		s := &c.streams[index]
		due := from.voice.round.Add(s.phase)
		if due > until || n == burst {
			return due
		}
		memory.Prefetch(&c.streams[min(index+2*quickLead, len(c.streams)-1)], 1)
		from.voice.advance(len(from.streams), history.FrameSpacing)
		size := voiceBytes
		if s.answered {
			size = s.talk.bytesAt(turnOf(due))
		}
		if !s.sending || size == 0 {
			continue
		}
		c.due = append(c.due, packet{})
		p := &c.due[len(c.due)-1]
		p.from, p.to, p.due, p.stream, p.voice, p.size = s.from, s.to, due, uint32(index), true, size
		if s.answered {
			s.counts.Sent++
			c.progress.FramesSent++
			p.seq = s.counts.Sent
		}
	}
}

// listData draws the packets that are due, adds them to that list, and returns when the next is.
func (c *Crowd) listData(from *side, until mono.Time) mono.Time {
	if len(c.data.phones) == 0 {
		return mono.Never
	}
	for n := 0; n < burst && from.dataDue <= until; n++ {
		c.due = append(c.due, c.data.draw(from))
	}
	return from.dataDue
}

func (h *handset) active() bool { return h.present && !h.silent }

// send puts a packet on its way, unless one of its ends has no address.
func (c *Crowd) send(now mono.Time, p *packet) {
	p.crowd, p.source, p.destination = uint32(c.index), c.addressOf(p.from, p.to), c.addressOf(p.to, p.from)
	if p.source == 0 || p.destination == 0 {
		return
	}
	p.unmarked = c.readdress(p)
	if p.to != history.Nobody {
		c.count(&c.handsets[p.to].down.sent, p)
	}
	if p.from == history.Nobody {
		c.toGateway = append(c.toGateway, *p)
		return
	}
	c.lag.add(now.Sub(p.due))
	h := &c.handsets[p.from]
	c.count(&h.up.sent, p)
	p.epoch, p.version = h.epoch, h.version
	beam, at, i := c.reach(now, p.from)
	beam.SendPacket(at, i, c.stationery.write(p))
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
	beam, at, i := c.reach(now, p)
	id, ok := beam.Submit(at, i, kind, units)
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
