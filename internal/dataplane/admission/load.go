package admission

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
)

const (
	// Until a call has been measured, it is taken for at most this many packets a second each way. Until it has been sized, each is taken for this many bytes.
	usualPacketsPerS, usualPacketBytes = 50, 80
	// Packets over largePacketBytes are large. Below that, jitter misleads a short sample more than the usual pace does.
	largePacketBytes = 96
	// sampledFor is how long large packets are counted before their call is sized.
	sampledFor = 100 * time.Millisecond
	// rateRemembered is about how long a measure of a call counts for.
	rateRemembered = 2 * time.Second
)

// Rate is what one leg of some calls sends in one direction.
type Rate struct{ PacketsPerS, BytesPerS int }

// Load is some calls, and the sum of their rates.
type Load struct {
	Calls int
	Rates [2]Rate // by Direction
}

// Code implements wire.Coder.
func (l *Load) Code(c *wire.Codec) {
	wire.Int(c, &l.Calls)
	for d := range l.Rates {
		wire.Int(c, &l.Rates[d].PacketsPerS)
		wire.Int(c, &l.Rates[d].BytesPerS)
	}
}

// callOf returns the load of one call that has not been measured, and has packets of that size.
func callOf(packetBytes int) Load {
	r := Rate{usualPacketsPerS, usualPacketsPerS * packetBytes}
	return Load{1, [2]Rate{r, r}}
}

// add adds another load so many times.
func (l *Load) add(other Load, times int) {
	l.Calls += times * other.Calls
	for d, r := range other.Rates {
		l.Rates[d].PacketsPerS += times * r.PacketsPerS
		l.Rates[d].BytesPerS += times * r.BytesPerS
	}
}

// orUsual returns a load that has a mean.
func (l Load) orUsual() Load {
	if l.Calls <= 0 {
		return callOf(usualPacketBytes)
	}
	return l
}

// packetsPerS is of one leg of the mean call, both ways together.
func (l Load) packetsPerS() float64 {
	l = l.orUsual()
	return float64(l.Rates[Up].PacketsPerS+l.Rates[Down].PacketsPerS) / float64(l.Calls)
}

// bytesPerS is of one leg of the mean call, on a link that adds so much to each packet.
func (l Load) bytesPerS(d Direction, overhead int) float64 {
	l = l.orUsual()
	return float64(l.Rates[d].BytesPerS+overhead*l.Rates[d].PacketsPerS) / float64(l.Calls)
}

// weigh sets the load of a call that has a place.
func (b *Book) weigh(p *Place, load Load) {
	b.count(p, -1)
	p.load, p.sized = load, true
	b.count(p, 1)
}

// sample counts a call's first packets in one direction.
type sample struct {
	since   mono.Time
	packets int
}

// size gives a call a load by its first packets. A large one may be of a fast codec or a long frame, which only their pace tells apart.
func (b *Book) size(now mono.Time, p *Place, d Direction, bytes int) {
	s := &p.first[d]
	if s.packets == 0 {
		s.since = now
	}
	switch span := now.Sub(s.since); {
	case bytes <= largePacketBytes:
		b.weigh(p, callOf(bytes))
	case span >= sampledFor:
		perS := min(int((time.Duration(s.packets)*time.Second+span/2)/span), usualPacketsPerS)
		r := Rate{perS, min(perS*bytes, flow.VoiceBitsPerS/8)}
		b.weigh(p, Load{1, [2]Rate{r, r}})
	}
	s.packets++
}

// measureCall takes the traffic of a call that has lasted the whole of a span.
func (b *Book) measureCall(p *Place, span time.Duration) {
	p.measuredFor = min(p.measuredFor+span, max(rateRemembered, span))
	follow := func(mean int, count uint32) int {
		return int((time.Duration(mean)*(p.measuredFor-span) + time.Duration(count)*time.Second + p.measuredFor/2) / p.measuredFor)
	}
	load := p.load
	for d, t := range p.traffic {
		load.Rates[d] = Rate{follow(load.Rates[d].PacketsPerS, t.packets), follow(load.Rates[d].BytesPerS, t.bytes)}
	}
	b.weigh(p, load)
}
