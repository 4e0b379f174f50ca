package crowd

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/phone"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/pcscf"
	"baton/internal/verify/lab/ran"
	"baton/internal/verify/lab/scenario"
)

const (
	// expectAtOnce is as many datagrams as stay in the nearest cache, between finding their phones and opening them.
	expectAtOnce = 18
	// datagramsPerReading is how many share one reading of the clock.
	datagramsPerReading = 6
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
	PrefetchSender(p phone.Index, link int)
	Expect(datagrams []udp.Datagram, also func(p phone.Index, link int))
	Flush(now mono.Time) (next mono.Time)
}

// Config says which crowd to play, and with what.
type Config struct {
	Plan       *scenario.Plan
	Index      int        // in Plan.Crowds
	HistoryDir string     // the run's; the crowd writes in its own history.CrowdDir
	Radio      udp.Socket // the phones'
	Mesh       udp.Socket // the gateway's
	Clock      func() mono.Time
	Turn       time.Duration // the longest that a node's frames wait for company
	OwnMachine bool          // the crowd has its machine to itself, so its two loops run first
	// Flight is the phones' recorder, and GatewayFlight that of the first gateway node. They may be nil.
	Flight, GatewayFlight *flight.Recorder
	// Connect makes the phones and the gateway, which send through those sockets and deliver to its arguments.
	Connect func(phones phone.Observer, farEnds FarEnds) (Beam, Gateway, error)
	// Alone, if there is one, makes a Beam with a socket of its own, for one phone.
	Alone func(phone.Observer) (Beam, udp.Socket, error)
	// RAN, if there is one, makes standard UEs, which take the place of that Beam. Radio is then their gNBs' N3.
	RAN func(ran.Observer) *ran.RAN
	// PCSCF is for their calls, if any group has `ims: true`.
	PCSCF *pcscf.PCSCF
	// Route, if there is one, takes the place of that gateway.
	Route []RouteNode
	// Remote, if there is one, does too. Mesh then only wakes its loop.
	Remote *RemoteRoute
}

// Crowd is some phones and their far ends. One goroutine drives it, and another its gateway.
type Crowd struct {
	plan       *scenario.Plan
	index      int
	socket     udp.Socket
	clock      func() mono.Time
	beat       beat
	stalls     flight.Loop
	beam       Beam
	standard   *standard    // nil unless its phones are standard UEs
	gateway    *gatewayLoop // apart, or the two loops would write to the same cache lines
	ownMachine bool
	farEnd     session.Address
	centre     session.Address // the far end of the phones in emergency
	emergency  map[int32]bool
	voiceFlows voiceFlows

	phoneClock phoneClock
	handsets   []handset
	loners     []*loner
	streams    []stream // the far ends', and then the phones', each in the order of their phases
	farEnds    side
	phones     side
	usage      rota
	data       talkers
	texts      *texting // nil if the scenario has none
	stationery *stationery
	due        []packet // and about to be sent
	toGateway  []packet
	atGateway  []arrival
	receivers  func(phone.Index, int) // prefetchReceiver, made once

	start, end mono.Time // of the scenario's clock; mono.Never until it is known
	script     script
	rush       rush
	fading     []int32 // silent phones to switch off, once the Beam may be called

	log        *history.Log
	totals     history.Totals
	lag        samples   // of packets, for the totals
	voiceDelay []samples // the same, by group
	progress   Progress
	storms     []Storm
	watched    bool    // the runner waits for some storm to reach a point
	changed    []int32 // the storms that the runner has not heard the latest of
}

// New makes a crowd and begins its record.
func New(cfg Config) (*Crowd, error) {
	plan := cfg.Plan
	c := &Crowd{
		plan: plan, index: cfg.Index, ownMachine: cfg.OwnMachine, socket: cfg.Radio, clock: cfg.Clock,
		farEnd:     session.AddressOf(plan.Crowds[cfg.Index].FarEnds.Addr()) + 1,
		centre:     scenario.EmergencyCentre(plan.Crowds[cfg.Index].FarEnds),
		data:       talkers{listener: history.Nobody, random: rand.New(rand.NewPCG(plan.Seed, uint64(cfg.Index))), missing: map[uint32]underWay{}},
		stationery: newStationery(),
		voiceFlows: voiceFlows{pcscf: cfg.PCSCF, of: map[int32]*voiceFlow{}},
		start:      mono.Never, end: mono.Never,
		totals:     history.Totals{VoiceDelay: make([]history.Histogram, len(plan.Groups)), Delayed: make([]uint64, len(plan.Groups))},
		voiceDelay: make([]samples, len(plan.Groups)),
		storms:     make([]Storm, len(plan.Storms)),
	}
	c.watched = slices.ContainsFunc(plan.Steps, func(s scenario.Step) bool { return s.Trigger != nil })
	g := &gatewayLoop{gather: soonGather}
	c.stalls.Recorder, g.stalls.Recorder = cfg.Flight, cfg.GatewayFlight
	c.gateway, c.receivers = g, c.prefetchReceiver
	g.socket, g.clock, g.stationery, g.route = cfg.Mesh, cfg.Clock, newStationery(), route{nodes: cfg.Route, farEnds: g.farEnds}
	var err error
	c.beam, g.gateway, err = cfg.Connect(c, g.farEnds(0))
	if err != nil {
		return nil, err
	}
	if cfg.RAN != nil {
		c.standard = &standard{RAN: cfg.RAN(c), strays: map[note]stray{}}
		c.beam = c.standard
	}
	if cfg.Route != nil {
		g.gateway = &g.route
	}
	if cfg.Remote != nil {
		g.gateway, cfg.Remote.farEnds = cfg.Remote, g.farEnds
	}
	phones := slices.Collect(plan.PhonesOf(cfg.Index))
	if len(phones) == 0 {
		return nil, fmt.Errorf("crowd %d of %s has no phones", cfg.Index, plan.Path)
	}
	c.log, err = history.NewLog(history.CrowdDir(cfg.HistoryDir, cfg.Index), c.enrol(phones))
	if err != nil {
		return nil, err
	}
	if s := c.standard; s != nil {
		s.takenFrames, s.proofs = make([]takenFrames, len(c.streams)), make([]proof, len(phones))
	} else if cfg.Alone != nil {
		if err := c.setApart(phones, cfg.Alone); err != nil {
			return nil, err
		}
	}
	if plan.TextsPerS > 0 {
		c.texts = newTexting(plan, cfg.Index, phones)
	}
	c.beat.pace = paceFor(len(c.streams), len(c.handsets), cfg.Turn)
	if c.standard != nil {
		c.standard.SetTurn(c.beat.pace + wakeSlack)
	}
	c.beat.offset = c.beat.pace * time.Duration(c.index) / time.Duration(len(plan.Crowds))
	g.beat = c.beat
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
	c.handsets, c.emergency = make([]handset, len(phones)), map[int32]bool{}
	for i := range phones {
		p, at := &phones[i], int32(i)
		c.beam.Add(simOf(p), p.Cell)
		c.handsets[i] = handset{speaks: none, hears: none, storm: none, silent: p.Role == scenario.Silent}
		if p.Emergency {
			c.emergency[at] = true
		}
		roster[i] = history.Phone{IMSI: p.IMSI, Group: p.Group, Home: p.Home, Partner: history.Nobody, Silent: p.Role == scenario.Silent, Prepaid: p.Prepaid}
		roster[i].BalanceBytes = p.Balance()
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

func simOf(p *scenario.Phone) phone.SIM {
	return phone.SIM{IMSI: p.IMSI, K: p.K, OPc: p.OPc, Home: p.Home}
}

func (c *Crowd) addStream(from, to int32, group int, seed uint64) {
	phase := time.Duration(uint64(uint32(seed)) * uint64(history.FrameSpacing) >> 32)
	talk := newTalk(c.plan.Groups[group].Talk.Fraction(), uint32(seed))
	c.streams = append(c.streams, stream{phase: phase, talk: talk, from: from, to: to, group: int32(group)})
}

// sortStreams puts the streams in the order in which they fall due, and tells the handsets theirs.
func (c *Crowd) sortStreams() {
	slices.SortFunc(c.streams, func(a, b stream) int {
		return cmp.Or(cmp.Compare(min(a.from, 0), min(b.from, 0)), cmp.Compare(a.phase, b.phase))
	})
	ofFarEnds := sort.Search(len(c.streams), func(i int) bool { return c.streams[i].from != history.Nobody })
	c.farEnds = side{far: true, streams: c.streams[:ofFarEnds]}
	c.phones = side{first: ofFarEnds, streams: c.streams[ofFarEnds:]}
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
	next = c.speakAtFarEnd()
	c.hearFarEnd()
	for part := range slices.Chunk(batch, expectAtOnce) {
		c.listen(part)
	}
	c.listenAlone()
	if len(batch) == 0 {
		c.phoneClock.unread = 0
	}
	now := c.clock()
	if c.standard != nil {
		c.standard.Advance(now)
	}
	c.fade(now)
	c.readLetters(now)
	next = min(next, c.speakAtPhones(now))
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
	c.beam.Expect(datagrams, c.receivers)
	var now mono.Time
	for i, d := range datagrams {
		if i%datagramsPerReading == 0 {
			now = c.clock()
		}
		c.totals.Unread.Add(d.Waited)
		if c.standard != nil { // 3GPP's timers outlast any lag, so the clock is not held back
			c.standard.Hear(now, d)
			continue
		}
		c.phoneClock.unread = max(d.Waited-c.beat.pace-behindBy, 0)
		c.beam.Receive(c.phoneClock.at(now), d.Data)
	}
}

func (c *Crowd) flush() (next mono.Time) {
	next = c.beam.Flush(c.phoneClock.at(c.clock()))
	c.socket.Flush()
	return min(next, c.flushAlone(c.clock()))
}

// finish completes the record.
func (c *Crowd) finish(now mono.Time) error {
	c.hearFarEnd()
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
	c.totals.Texts = c.sumUpTexts()
	for group := range c.voiceDelay {
		c.totals.VoiceDelay[group].Merge(c.voiceDelay[group].all())
	}
	c.totals.Lag.Merge(c.lag.all())
	c.totals.Lag.Merge(c.gateway.lag.all())
	c.totals.Unread.Merge(&c.gateway.unread)
	return c.log.Close(c.totals)
}
