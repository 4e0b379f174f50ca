// Package roaming registers the subscribers of partners, whose SIM keys the federation never has. It runs on every ground node, beside the control loop.
//
//	UE              edge               this package                    the partner's AUSF
//	SUCI         -> PartnerChallenge ->                             -> RAND, AUTN
//	RES*         -> PartnerConfirm   ->                             -> SUPI, K_SEAF
//	                                    puts the subscriber at a home
//	                attaches that IMSI, and gets the home's challenge
//	                HomeChallenge    -> answers in the SIM's place
//
// At its home here a roamer is a subscriber like any other, with keys that are derived from the home key. So it moves, is barred,
// billed and backed up by the same code, and no replicated state ever waits for a partner. NAS is protected with the partner's key.
package roaming

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// Each partner has these limits to itself, on each node.
const (
	maxSteps  = 256     // under way at once
	maxVisits = 1 << 16 // begun within visitLifetime

	visitLifetime   = 20 * time.Second // longer than a UE waits for its registration (T3510)
	stepLimit       = 4 * time.Second
	troubleLifetime = 5 * time.Minute
	// Each new reason is a line in the node's log, so one stands for at least reasonStands.
	reasonStands = 100 * time.Millisecond
)

// Config is what a Desk needs.
type Config struct {
	Dir      string // the federation's directory
	HomeKey  [32]byte
	Topology func() *federation.Topology
	// Enrol creates a subscriber. One that exists is given the keys, and keeps its plan.
	Enrol func(context.Context, admin.Subscriber) error
	// Warn raises a warning in the node's status, or lowers it if cause is nil.
	Warn func(code string, cause error)
}

// Desk takes the edges' requests. Any goroutine may call it.
type Desk struct {
	cfg                         Config
	admitted, refused, deferred atomic.Uint64

	mu       sync.Mutex
	lines    map[string]*line // by the partner's name
	troubles map[string]trouble
}

// line is all that a node keeps for one partner.
type line struct {
	ausf   *ausf
	steps  chan struct{}
	visits map[visitName]*visit // under Desk.mu
}

// visitName includes the edge, so that only the one which relayed a SIM's answer can attach its subscriber.
type visitName struct {
	edge   session.NodeID
	number uint64
}

// visit is one registration.
type visit struct {
	stepping  sync.Mutex
	suci      string
	challenge *challenge   // nil once it has been answered
	imsi      session.IMSI // empty until the partner has confirmed it
}

// These failures are no sign of trouble with the partner.
var (
	errWrongResponse = errors.New("the SIM's response is wrong")
	errRefused       = errors.New("the partner refuses the SIM")
	errNotNow        = errors.New("the step cannot be taken now")
)

// NewDesk returns a Desk, which connects to a partner when it is first asked to.
func NewDesk(cfg Config) *Desk {
	return &Desk{cfg: cfg, lines: map[string]*line{}, troubles: map[string]trouble{}}
}

// Counters implements metrics.Counting.
func (d *Desk) Counters(into map[string]uint64) {
	into["roamers_admitted"] = d.admitted.Load()
	into["roamers_refused"] = d.refused.Load()
	into["roamers_deferred"] = d.deferred.Load()
}

// Answer takes one step, within stepLimit.
func (d *Desk) Answer(edge session.NodeID, m *peer.AskRoaming) *peer.Roaming {
	answer, err := d.take(edge, m)
	switch {
	case err == nil:
	case errors.Is(err, errWrongResponse):
		d.refused.Add(1)
		answer.Cause = session.CauseAuthentication
	case errors.Is(err, errRefused):
		d.refused.Add(1)
		answer.Cause = session.CauseUnknownSubscriber
	default:
		d.deferred.Add(1)
		answer.Cause = session.CauseHomeBusy
		if !errors.Is(err, errNotNow) {
			d.noteTrouble(m.Partner, err)
		}
	}
	answer.Number, answer.Step = m.Number, m.Step
	return &answer
}

func (d *Desk) take(edge session.NodeID, m *peer.AskRoaming) (peer.Roaming, error) {
	t := d.cfg.Topology()
	p := t.PartnerNamed(m.Partner)
	if p == nil || p.AUSF == "" { // the edge has another revision of the file
		return peer.Roaming{}, errNotNow
	}
	l := d.lineTo(p.Name)
	select {
	case l.steps <- struct{}{}:
		defer func() { <-l.steps }()
	default:
		return peer.Roaming{}, errNotNow
	}
	v := d.visitFor(l, visitName{edge, m.Number}, m)
	if v == nil || !v.stepping.TryLock() {
		return peer.Roaming{}, errNotNow
	}
	defer v.stepping.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), stepLimit)
	defer cancel()
	switch {
	case m.Step == peer.PartnerChallenge:
		return v.challenged(l.ausf.challenge(ctx, p.AUSF, t.ServingNetwork(), v.suci, nil))
	case m.Step == peer.PartnerResync && v.challenge != nil:
		return v.challenged(l.ausf.challenge(ctx, p.AUSF, t.ServingNetwork(), v.suci, &resync{v.challenge.rand[:], m.AUTS[:]}))
	case m.Step == peer.PartnerConfirm && v.challenge != nil:
		return d.admit(ctx, p, l.ausf, v, m.RESStar)
	case m.Step == peer.HomeChallenge && v.imsi != session.IMSI{}:
		return peer.Roaming{RAND: m.RAND, RESStar: aka.NewVector(d.keysOf(v.imsi), 0, m.RAND, t.ServingNetwork()).XRESStar}, nil
	}
	return peer.Roaming{}, errNotNow
}

func (v *visit) challenged(c *challenge, err error) (peer.Roaming, error) {
	v.challenge = c
	if err != nil {
		return peer.Roaming{}, err
	}
	return peer.Roaming{RAND: c.rand, AUTN: c.autn}, nil
}

// admit has the partner judge a SIM's response, and makes its subscriber known to the homes.
func (d *Desk) admit(ctx context.Context, p *federation.Partner, a *ausf, v *visit, resStar [16]byte) (peer.Roaming, error) {
	c := v.challenge
	v.challenge = nil
	imsi, kseaf, err := a.confirm(ctx, c, resStar)
	if err != nil {
		return peer.Roaming{}, err
	}
	if !p.Has(imsi.String()) {
		return peer.Roaming{}, errors.New("its AUSF has vouched for an IMSI of another network")
	}
	keys := d.keysOf(imsi)
	err = d.cfg.Enrol(ctx, admin.Subscriber{IMSI: imsi, K: keys.K, OPc: keys.OPc, Plan: p.Plan, Terms: admin.ReplaceKeys})
	if errors.Is(err, admin.ErrUnavailable) { // the home has warnings of its own
		return peer.Roaming{}, errNotNow
	}
	if err != nil {
		return peer.Roaming{}, fmt.Errorf("its subscriber cannot be given the plan %.70q: %w", p.Plan, err)
	}
	v.imsi = imsi
	d.admitted.Add(1)
	d.noteTrouble(p.Name, nil)
	return peer.Roaming{IMSI: imsi, KAMF: aka.KAMF(kseaf, imsi)}, nil
}

func (d *Desk) keysOf(imsi session.IMSI) aka.Keys {
	mac := hmac.New(sha256.New, d.cfg.HomeKey[:])
	mac.Write([]byte("baton roamer " + imsi.String()))
	both := mac.Sum(nil)
	return aka.Keys{K: [16]byte(both), OPc: [16]byte(both[16:])}
}

func (d *Desk) lineTo(partner string) *line {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lines[partner] == nil {
		d.lines[partner] = &line{newAUSF(d.cfg.Dir, partner), make(chan struct{}, maxSteps), map[visitName]*visit{}}
	}
	return d.lines[partner]
}

// visitFor begins a visit for a first step, and finds it for any other. It returns nil if it cannot.
func (d *Desk) visitFor(l *line, name visitName, m *peer.AskRoaming) *visit {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case m.Step != peer.PartnerChallenge:
		return l.visits[name]
	case l.visits[name] != nil || len(l.visits) >= maxVisits:
		return nil
	}
	l.visits[name] = &visit{suci: m.SUCI}
	time.AfterFunc(visitLifetime, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(l.visits, name)
	})
	return l.visits[name]
}

// trouble is a partner's latest failure.
type trouble struct {
	text   string
	since  time.Time
	expiry *time.Timer
}

// noteTrouble names a partner in the node's warning, with its latest failure, until one of its subscribers is admitted or that is troubleLifetime old.
func (d *Desk) noteTrouble(partner string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	last, had := d.troubles[partner]
	switch {
	case !had && err == nil:
		return
	case had && err != nil && time.Since(last.since) < reasonStands:
		return
	case had:
		last.expiry.Stop()
		delete(d.troubles, partner)
	}
	if err != nil {
		expiry := time.AfterFunc(troubleLifetime, func() { d.noteTrouble(partner, nil) })
		d.troubles[partner] = trouble{fmt.Sprintf("subscribers of %s cannot register: %.300s", partner, err), time.Now(), expiry}
	}
	var texts []string
	for _, name := range slices.Sorted(maps.Keys(d.troubles)) {
		texts = append(texts, d.troubles[name].text)
	}
	var all error
	if len(texts) > 0 {
		all = errors.New(strings.Join(texts, "; "))
	}
	d.cfg.Warn(admin.PartnerFailing, all)
}
