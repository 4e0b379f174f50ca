// Package drive loads a running federation as its users would, and records what they see.
// It plays the phones, the gateway with the far ends, the operator and the billing consumer.
package drive

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/verify/audit/record"
)

const (
	gatewayNode = "gateway.0.0"
	warmUp      = 3 * time.Second // in which the phones attach, before the first move
	rollCall    = 4 * time.Second
	// settle outlasts the 10 s in which a core saves its meters.
	settle = 13 * time.Second
)

// Config is a workload.
type Config struct {
	Dir    string // of a running federation that has no subscribers yet
	Phones int
	For    time.Duration // until the roll call
	Seed   uint64
}

// run is what the players share.
type run struct {
	Config
	topology *federation.Topology
	api      *client.Client
	log      *record.Log
	start    mono.Time
	sims     []phone.SIM
	numbers  map[session.IMSI]int
}

func (r *run) clock() time.Duration { return mono.Now().Sub(r.start) }

// Run plays a workload to its end. The record is good even with an error.
func Run(ctx context.Context, cfg Config, log *record.Log) (h record.Header, err error) {
	r := &run{Config: cfg, log: log, numbers: map[session.IMSI]int{}}
	if r.api, err = client.Open(cfg.Dir); err != nil {
		return h, err
	}
	defer r.api.Close()
	r.api.Patience, r.topology = 2*time.Minute, r.api.Topology()
	if len(r.topology.Cores) < 3 {
		return h, errors.New("the federation needs two cores to move between, and a gateway")
	}
	if err := r.provision(ctx); err != nil {
		return h, fmt.Errorf("provisioning: %w", err)
	}
	f, err := r.newField()
	if err != nil {
		return h, err
	}
	defer func() { err = errors.Join(err, f.socket.Close()) }()
	r.start = mono.Now()
	h = record.Header{Start: time.Now(), Lease: r.topology.Lease, Grounds: r.topology.Grounds, Cores: map[string]session.CoreID{}}
	for _, c := range r.topology.Cores {
		h.Cores[c.Name] = c.ID
	}

	var quiet atomic.Bool
	players, playing := errgroup.WithContext(ctx)
	players.Go(func() error { defer quiet.Store(true); f.play(playing); return nil })
	for desk := range desks {
		players.Go(func() error { r.operate(playing, desk); return nil })
	}
	for _, home := range r.topology.GroundShards {
		players.Go(func() error { return r.consume(playing, home, &quiet) })
	}
	if err := players.Wait(); err != nil {
		return h, err
	}
	return h, r.closeBooks(ctx)
}

func (r *run) newField() (*field, error) {
	credentials, err := deploy.Credentials(r.Dir, gatewayNode)
	if err != nil {
		return nil, err
	}
	f := &field{run: r, random: rand.New(rand.NewPCG(r.Seed, 0)), bySession: map[session.ID]int{}, air: map[onAir]*record.Event{}}
	if f.socket, err = udp.Listen(r.topology.Node(credentials.Node).Address); err != nil {
		return nil, err
	}
	f.beam = phone.NewBeam(phone.Config{Topology: r.topology, Retune: 2 * time.Millisecond, Rand: crand.Reader}, f.socket, f)
	f.door, err = gateway.New(mesh.Config{Topology: r.topology, Credentials: credentials, Rand: crand.Reader}, f.socket, f.atFarEnd)
	if err != nil {
		return nil, errors.Join(err, f.socket.Close())
	}
	return f, nil
}

// pause waits, and reports whether the run goes on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
