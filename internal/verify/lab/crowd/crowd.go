package crowd

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// Beam is the phones' side of the access protocol: a phone.Beam.
type Beam interface {
	Add(sim phone.SIM, cell session.Cell) phone.Index
	Cover(now mono.Time, p phone.Index, beacons []phone.Beacon)
	Attach(now mono.Time, p phone.Index)
	Detach(now mono.Time, p phone.Index)
	SwitchOff(p phone.Index)
	SendPacket(now mono.Time, p phone.Index, ip []byte)
	Submit(now mono.Time, p phone.Index, kind session.UsageKind, units uint32) (session.RecordID, bool)
	Receive(now mono.Time, datagram []byte)
	PrefetchSenders(senders []phone.Index)
	PrefetchReceivers(datagrams []udp.Datagram) []phone.Index
	Flush(now mono.Time) (next mono.Time)
}

// Gateway is the far ends' door to the anchors: a gateway.Gateway.
type Gateway interface {
	PrefetchReceivers(addresses []session.Address)
	SendPacket(now mono.Time, ip []byte)
	Receive(now mono.Time, d udp.Datagram)
	Flush(now mono.Time) (next mono.Time)
}

// FarEnds takes a packet from the gateway, with the epoch that it was carried under.
type FarEnds func(now mono.Time, carried session.Epoch, ip []byte)

// Config says which crowd to play, and with what.
type Config struct {
	Plan       *scenario.Plan
	Index      int    // in Plan.Crowds
	HistoryDir string // the run's; the crowd writes in its own history.CrowdDir
	Socket     udp.Socket
	Clock      func() mono.Time
	Turn       time.Duration // the longest that a node's frames wait for company
	// Connect makes the phones and the gateway, which send through Socket and deliver to its arguments.
	Connect func(phones phone.Observer, farEnds FarEnds) (Beam, Gateway, error)
	// Route, if there is one, takes the place of that gateway.
	Route []RouteNode
}

// Crowd is some phones and their far ends. One goroutine drives it.
type Crowd struct {
	plan    *scenario.Plan
	index   int
	socket  udp.Socket
	clock   func() mono.Time
	pace    time.Duration
	beam    Beam
	gateway Gateway
	route   route
	farEnd  session.Address

	phoneClock phoneClock
	handsets   []handset
	streams    []stream // in the order of their phases
	voice      rota
	usage      rota
	data       talkers
	stationery *stationery
	atGateway  []arrival
	prefetcher prefetcher

	start, end mono.Time // of the scenario's clock; mono.Never until it is known
	script     script
	rush       rush
	fading     []int32 // silent phones to switch off, once the Beam may be called

	log      *history.Log
	totals   history.Totals
	progress Progress
	storms   []Storm
	watched  bool    // the runner waits for some storm to reach a point
	changed  []int32 // the storms that the runner has not heard the latest of
}

// New makes a crowd and begins its record.
func New(cfg Config) (*Crowd, error) {
	plan := cfg.Plan
	c := &Crowd{
		plan: plan, index: cfg.Index, socket: cfg.Socket, clock: cfg.Clock,
		farEnd:     session.AddressOf(plan.Crowds[cfg.Index].FarEnds.Addr()) + 1,
		data:       talkers{listener: history.Nobody, random: rand.New(rand.NewPCG(plan.Seed, uint64(cfg.Index))), missing: map[uint32]underWay{}},
		stationery: newStationery(),
		start:      mono.Never, end: mono.Never,
		totals: history.Totals{VoiceDelay: make([]history.Histogram, len(plan.Groups)), Delayed: make([]uint64, len(plan.Groups))},
		storms: make([]Storm, len(plan.Storms)),
	}
	c.watched = slices.ContainsFunc(plan.Steps, func(s scenario.Step) bool { return s.Trigger != nil })
	var err error
	if c.beam, c.gateway, err = cfg.Connect(c, c.atFarEnd); err != nil {
		return nil, err
	}
	if c.route = (route{nodes: cfg.Route, farEnds: c.farEndsOf}); cfg.Route != nil {
		c.gateway = &c.route
	}
	phones := slices.Collect(plan.PhonesOf(cfg.Index))
	if len(phones) == 0 {
		return nil, fmt.Errorf("crowd %d of %s has no phones", cfg.Index, plan.Path)
	}
	if c.log, err = history.NewLog(history.CrowdDir(cfg.HistoryDir, cfg.Index), c.enrol(phones)); err != nil {
		return nil, err
	}
	c.pace = paceFor(len(c.streams), len(c.handsets), cfg.Turn)
	first, later := writeScript(plan, phones)
	for i := range first {
		c.play(c.clock(), &first[i], first[i].end)
	}
	c.script.cues = later
	return c, nil
}

// enrol gives each phone its handset, its streams and its place in the Beam, and returns the roster.
func (c *Crowd) enrol(phones []scenario.Phone) []history.Phone {
	roster := make([]history.Phone, len(phones))
	c.handsets = make([]handset, len(phones))
	for i := range phones {
		p, at := &phones[i], int32(i)
		c.beam.Add(phone.SIM{IMSI: p.IMSI, K: p.K, OPc: p.OPc, Home: p.Home}, p.Cell)
		c.handsets[i] = handset{speaks: none, hears: none, storm: none, silent: p.Role == scenario.Silent}
		roster[i] = history.Phone{IMSI: p.IMSI, Group: p.Group, Home: p.Home, Partner: history.Nobody, Silent: p.Role == scenario.Silent, Prepaid: p.Prepaid}
		if p.Prepaid {
			roster[i].BalanceBytes = scenario.AmpleBalance
		}
		if p.Attached {
			c.rush.waiting = append(c.rush.waiting, at)
		}
		if p.DataPerS > 0 {
			c.data.add(at, p)
		}
		switch p.Role {
		case scenario.Call:
			c.addStream(at, history.Nobody, p.Group, p.Seed)
			c.addStream(history.Nobody, at, p.Group, p.Seed>>32)
		case scenario.LocalCall:
			partner, _ := slices.BinarySearchFunc(phones, p.Partner, func(q scenario.Phone, number int) int { return cmp.Compare(q.Number, number) })
			roster[i].Partner = int32(partner)
			c.addStream(at, int32(partner), p.Group, p.Seed)
		}
	}
	c.progress.ToAttach = len(c.rush.waiting)
	c.sortStreams()
	return roster
}

func (c *Crowd) addStream(from, to int32, group int, seed uint64) {
	phase := time.Duration(uint64(uint32(seed)) * uint64(history.FrameSpacing) >> 32)
	c.streams = append(c.streams, stream{phase: phase, from: from, to: to, group: int32(group)})
}

// sortStreams puts the streams in the order in which they fall due, and tells the handsets theirs.
func (c *Crowd) sortStreams() {
	slices.SortFunc(c.streams, func(a, b stream) int { return cmp.Compare(a.phase, b.phase) })
	for i := range int32(len(c.streams)) {
		if from := c.streams[i].from; from != history.Nobody {
			c.handsets[from].speaks = i
		}
		if to := c.streams[i].to; to != history.Nobody {
			c.handsets[to].hears = i
		}
	}
	for i := range c.streams {
		if s := &c.streams[i]; s.delays.call == nil {
			s.delays.call = new(callDelays)
			c.opposite(s).delays.call = s.delays.call
		}
	}
}

// storm returns the crowd's part in a storm, for the caller to change.
func (c *Crowd) storm(index int32) *Storm {
	if !slices.Contains(c.changed, index) {
		c.changed = append(c.changed, index)
	}
	c.storms[index].Index = int(index)
	return &c.storms[index]
}

// obey carries out any command but Finish.
func (c *Crowd) obey(now mono.Time, command Command) error {
	switch {
	case command.Do == Attach:
		c.rush.window = min(max(rushWindow/len(c.plan.Crowds), leastWindow), maxWindow)
	case command.Do == Dial && !c.progress.Dialled:
		c.dial(now)
	case command.Do == Start && c.progress.Dialled && c.start == mono.Never && command.At > 0:
		c.start, c.end = command.At, command.At.Add(c.plan.RunFor)
	default:
		return fmt.Errorf("the command %q is unknown or out of turn; they are attach, dial, start with a time, and finish", command.Do)
	}
	return nil
}

// turn takes in a batch of datagrams and does all that is due. It returns when
// more will be, and whether slow work is waiting for nothing but its turn.
func (c *Crowd) turn(batch []udp.Datagram) (next mono.Time, busy bool) {
	for part := range slices.Chunk(batch, prefetchDatagrams) {
		c.listen(part)
	}
	if len(batch) == 0 {
		c.phoneClock.unread = 0
	}
	now := c.clock()
	c.fade(now)
	next = c.sendTraffic(now)
	if now >= c.end && next >= c.end && !c.progress.Stopped {
		c.stop(c.end)
	}
	next = min(next, c.flush())

	events := c.log.Events()
	slow := min(c.playScript(), c.admit())
	if c.log.Events() != events {
		next = min(next, c.flush())
	}
	return min(next, slow), slow <= c.clock() || c.phoneClock.unread > 0
}

func (c *Crowd) listen(datagrams []udp.Datagram) {
	c.prefetchArrivals(datagrams)
	now := c.clock()
	for _, d := range datagrams {
		c.totals.Unread.Add(d.Waited)
		c.phoneClock.unread = max(d.Waited-c.pace-behindBy, 0)
		if len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
			c.beam.Receive(c.phoneClock.at(now), d.Data)
		} else {
			c.gateway.Receive(now, d)
		}
	}
	c.hearFarEnd()
}

func (c *Crowd) flush() (next mono.Time) {
	now := c.clock()
	next = min(c.beam.Flush(c.phoneClock.at(now)), c.gateway.Flush(now))
	c.socket.Flush()
	c.hearFarEnd()
	return next
}

// finish completes the record.
func (c *Crowd) finish(now mono.Time) error {
	c.stop(min(now, c.end))
	for p := range int32(len(c.handsets)) {
		h := &c.handsets[p]
		c.endWait(now, p)
		c.closeSpan(history.Up, p, &h.up)
		c.closeSpan(history.Down, p, &h.down)
		for _, f := range []*flow{&h.up, &h.down} {
			if f.sent != (tally{}) {
				c.log.Add(history.Event{Kind: history.Sent, At: now, Phone: p, Uplink: f == &h.up, VoiceBytes: f.sent.voice, DataBytes: f.sent.data})
			}
		}
	}
	for i := range c.streams {
		e := c.streams[i].event(history.Frames, now)
		e.Frames = c.streams[i].frames()
		c.log.Add(e)
		c.countDelayed(&c.streams[i])
	}
	c.recordLostData()
	return c.log.Close(c.totals)
}
