package beacon

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

var socket = session.EndpointOf(netip.MustParseAddrPort("192.0.2.1:1"))

// rig is a Sender, and what it has sent.
type rig struct {
	*Sender
	now                       mono.Time
	forwarding                bool
	last                      radio.Beacon
	homes, lost               []session.ShardID
	datagrams, bytes, beacons int
	cookie                    radio.Cookie
}

func newRig() *rig {
	r := &rig{now: mono.Time(time.Hour), forwarding: true}
	r.Sender = NewSender(Config{
		Self: 1, Writer: radio.NewWriter(r, 1), Forwarding: func() bool { return r.forwarding },
		Topology: func() *federation.Topology { return &federation.Topology{Homes: r.homes, GroundShards: r.homes} },
		Describe: func(m *radio.Beacon) { m.LostHomes, m.GroundTrip, m.Rerouted = r.lost, time.Minute, time.Minute },
	})
	return r
}

func (r *rig) Send(_ netip.AddrPort, datagram []byte) {
	r.datagrams, r.bytes = r.datagrams+1, r.bytes+len(datagram)
	var reader radio.Reader
	for reader.Reset(datagram); reader.Next(); {
		switch m := reader.Clear().(type) {
		case *radio.Welcome:
			r.cookie = m.Cookie
		case *radio.Beacon:
			r.beacons++
			r.last = *m
		}
	}
}

// run lets time pass, and has a voice frame go to the socket so often, if ever.
func (r *rig) run(d, voiceEvery time.Duration) {
	for passed := time.Duration(0); passed < d; passed += time.Millisecond {
		if voiceEvery != 0 && passed%voiceEvery == 0 {
			r.cfg.Writer.Clear(radio.Path{To: socket}, &radio.Ping{})
		}
		r.Flush(r.now)
		r.cfg.Writer.Flush()
		r.now = r.now.Add(time.Millisecond)
	}
}

func (r *rig) subscribe(from session.Endpoint) {
	for range 2 {
		r.Listen(r.now, from, &radio.Listen{Cookie: r.cookie})
		r.cfg.Writer.Flush()
	}
	r.datagrams, r.bytes, r.beacons = 0, 0, 0
}

func TestAForgedListenBringsNoMoreBytesThanItHas(t *testing.T) {
	request := newRig()
	request.cfg.Writer.Clear(radio.Path{To: socket}, &radio.Listen{})
	request.cfg.Writer.Flush()
	for lost := range 3 * radio.MaxLostInWelcome {
		r := newRig()
		for range lost {
			r.lost = append(r.lost, session.CoreID(9999).Shard(255))
		}
		r.now = r.now.Add(1000 * time.Hour)
		r.Listen(r.now, socket, &radio.Listen{Token: 1<<64 - 1, Cookie: r.cookie})
		if r.run(time.Second, 0); r.datagrams != 1 || r.bytes > request.bytes {
			t.Errorf("with %d homes lost, %d bytes brought %d in %d datagrams", lost, request.bytes, r.bytes, r.datagrams)
		}
	}
}

func TestACookieServesOneSocketForAMinuteOrTwo(t *testing.T) {
	for name, c := range map[string]struct {
		from   session.Endpoint
		after  time.Duration
		serves bool
	}{"later": {socket, cookieLife, true}, "too late": {socket, 2 * cookieLife, false}, "another socket": {socket + 1, 0, false}} {
		r := newRig()
		r.Listen(r.now, socket, &radio.Listen{})
		r.cfg.Writer.Flush()
		r.Listen(r.now.Add(c.after), c.from, &radio.Listen{Cookie: r.cookie})
		if len(r.listeners) == 1 != c.serves {
			t.Errorf("%s: %d listeners", name, len(r.listeners))
		}
	}
}

func TestBeaconsRideOnVoiceAndEndWithTheSubscription(t *testing.T) {
	r := newRig()
	r.subscribe(socket)
	if r.run(time.Second, 20*time.Millisecond); r.beacons != 50 || r.datagrams != 50 {
		t.Errorf("beside 50 frames, %d beacons and %d datagrams", r.beacons, r.datagrams)
	}
	r.subscribe(socket)
	if r.run(time.Minute, 0); r.beacons != int(radio.ListenLasts/radio.BeaconEvery)+1 || len(r.byEndpoint)+len(r.perHost) != 0 {
		t.Errorf("alone, %d beacons, and %d listeners are left", r.beacons, len(r.byEndpoint))
	}
}

func TestAReplicaThatDoesNotForwardSendsNoBeacon(t *testing.T) {
	r := newRig()
	r.forwarding = false
	r.subscribe(socket)
	r.run(time.Second, 0)
	silent := r.beacons
	r.forwarding = true
	if r.run(radio.BeaconEvery, 0); silent != 0 || r.beacons != 1 {
		t.Errorf("%d beacons before it forwarded, and %d in all", silent, r.beacons)
	}
}

func TestOneHostCannotTakeEverySubscription(t *testing.T) {
	r := newRig()
	for port := range session.Endpoint(maxPerHost + 10) {
		r.subscribe(socket + port)
	}
	r.subscribe(session.EndpointOf(netip.MustParseAddrPort("192.0.2.2:1")))
	if len(r.listeners) != maxPerHost+1 {
		t.Errorf("%d listeners", len(r.listeners))
	}
}

// Bug 581.
func TestABeaconFitsADatagramHoweverManyShardsAreLost(t *testing.T) {
	for what, c := range map[string]struct {
		isLost func(i int) bool
		exact  bool
	}{
		"all":              {func(int) bool { return true }, true},
		"all but one core": {func(i int) bool { return i/100 != 7 }, true},
		"every second":     {func(i int) bool { return i%2 == 0 }, false},
	} {
		r := newRig()
		for i := range 2000 {
			shard := session.CoreID(federation.MaxCores - 20 + i/100).Shard(i % 100)
			r.homes = append(r.homes, shard)
			if c.isLost(i) {
				r.lost = append(r.lost, shard)
			}
		}
		r.cfg.Describe = func(m *radio.Beacon) { m.LostHomes, m.LostAnchors = r.lost, r.lost }
		r.subscribe(socket)
		r.Listen(r.now, socket, &radio.Listen{Cookie: r.cookie})
		r.run(time.Millisecond, 0)
		if r.beacons != 1 || r.bytes > 512 {
			t.Fatalf("with %s lost, a phone gets %d beacons in %d bytes", what, r.beacons, r.bytes)
		}
		for i, shard := range r.homes {
			said := r.last.HasLostHome(shard)
			if said != r.last.HasLostAnchor(shard) || said != c.isLost(i) && (c.exact || !said) {
				t.Fatalf("with %s lost, it says %v of shard %d", what, said, i)
			}
		}
	}
}

func TestARationEndsOnlyOptionalSubscriptions(t *testing.T) {
	for _, optional := range []bool{false, true} {
		r := newRig()
		r.subscribe(socket)
		r.Listen(r.now, socket, &radio.Listen{Cookie: r.cookie, Optional: optional})
		r.Ration(0, false)
		r.run(time.Second, 0)
		if r.last.Last != optional || (r.beacons <= 2) != optional {
			t.Errorf("optional: %v; %d beacons, of which the latest is %+v", optional, r.beacons, r.last)
		}
	}
}
