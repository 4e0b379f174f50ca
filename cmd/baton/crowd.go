package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/base/cpu"
	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
	"baton/internal/verify/lab/crowd"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/pcscf"
	"baton/internal/verify/lab/ran"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

func init() { commands = append(commands, crowdCommand) }

func crowdCommand() *cobra.Command {
	var dir, rigFile string
	cfg := crowd.Config{Clock: mono.Now}
	cmd := &cobra.Command{
		Use:    "crowd --dir DIR --history DIR --index N --lab FILE",
		Short:  "Play some of a lab run's phones and their far ends; `baton lab run` starts this",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cpu.AskForShortSlices()
			cfg.Plan, err = scenario.Load(filepath.Join(cfg.HistoryDir, history.ScenarioFile))
			if err != nil {
				return err
			}
			// NGAP's coding makes much garbage, so where there are edges the collections are kept few.
			memory.PrepareHeap(cmd.Context(), memory.LargeHeap, func() bool { return len(cfg.Plan.Edges) > 0 })
			ctx, fail := context.WithCancelCause(cmd.Context())
			defer fail(nil)
			if err := rigCrowd(ctx, fail, &cfg, dir, rigFile); err != nil {
				return err
			}
			c, err := crowd.New(cfg)
			if err != nil {
				return err
			}
			return c.Run(ctx, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the federation's directory")
	flags.StringVar(&cfg.HistoryDir, "history", "", "the run's history directory")
	flags.IntVar(&cfg.Index, "index", 0, "which of the scenario's crowds, from 0")
	flags.StringVar(&rigFile, "lab", "", "the lab's rig file")
	return cmd
}

// rigCrowd gives a crowd its sockets, its phones and its gateway. They last as long as the process.
func rigCrowd(ctx context.Context, fail context.CancelCauseFunc, cfg *crowd.Config, dir, rigFile string) error {
	topology, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	if cfg.Index < 0 || cfg.Index >= len(cfg.Plan.Crowds) || topology.Core(cfg.Plan.Crowds[cfg.Index].Gateway) == nil {
		return fmt.Errorf("the scenario and the federation have no crowd %d", cfg.Index)
	}
	revisions := followRevisions(ctx, dir, topology)
	hosts, err := rig.ReadPhones(rigFile)
	if err != nil {
		return err
	}
	self := cfg.Plan.Crowds[cfg.Index].Gateway.Shard(0).Node(0)
	radioAddress := hosts.RadioAddress(topology, self)
	openAnyPort := func() (*rig.Rig, error) {
		return rig.OpenAt(rigFile, topology, self, netip.AddrPortFrom(radioAddress.Addr(), 0))
	}
	cfg.Turn, cfg.OwnMachine = topology.Turn(), hosts.HasMachine(topology, self)
	cfg.Flight = openFlight(dir, cfg.Plan.Federation.CoreName(self.Core()), warnInLog)
	var first crowd.RouteNode
	if _, apart := hosts[self.Core()]; apart {
		cfg.Remote, err = crowd.DialRoute(ctx, topology, self.Shard(), cfg.Flight, fail)
		if err == nil {
			first, err = standIn(openAnyPort)
		}
	} else {
		first, err = rigRoute(cfg, revisions, self.Shard(), dir, rigFile)
	}
	if err != nil {
		return err
	}
	cfg.Mesh, cfg.GatewayFlight = first.Socket, cmp.Or(first.Flight, cfg.Flight)
	if cfg.Plan.Crowds[cfg.Index].Access == scenario.NR {
		n3, err := udp.Listen(rig.Bound(radioAddress))
		if err != nil {
			return err
		}
		n3.IgnoreMarks()
		cfg.Radio = n3
		if cfg.Plan.HasIMS() {
			cfg.PCSCF = pcscf.New(ctx, topology, cfg.Index)
		}
		cfg.RAN = func(observer ran.Observer) *ran.RAN {
			return ran.New(ctx, ran.Config{Plan: cfg.Plan, Crowd: cfg.Index, Topology: topology, N3: n3, Rules: first.Rules}, observer)
		}
		cfg.Connect = func(_ phone.Observer, farEnds crowd.FarEnds) (crowd.Beam, crowd.Gateway, error) {
			door, err := first.Start(farEnds)
			return nil, door, err
		}
		return nil
	}
	radio, err := rig.OpenAt(rigFile, topology, self, radioAddress)
	if err != nil {
		return err
	}
	cfg.Radio = radio.Socket
	phones := phone.Config{Topology: topology, Retune: cfg.Plan.Links.Retune, Rand: rand.Reader}
	cfg.Connect = func(observer phone.Observer, farEnds crowd.FarEnds) (crowd.Beam, crowd.Gateway, error) {
		door, err := first.Start(farEnds)
		recorded := phones // the phones that are alone are left out, since each has verdicts of its own
		recorded.Flight = cfg.Flight
		recorded.Texts = observer.(phone.TextObserver)
		return revisions.Beam(phone.NewBeam(recorded, cfg.Radio, observer), topology), door, err
	}
	cfg.Alone = func(observer phone.Observer) (crowd.Beam, udp.Socket, error) {
		own, err := openAnyPort()
		if err != nil {
			return nil, nil, err
		}
		alone := phones
		alone.Texts = observer.(phone.TextObserver)
		return revisions.Beam(phone.NewBeam(alone, own.Socket, observer), topology), own.Socket, nil
	}
	return nil
}

// rigRoute gives a crowd gateway nodes to run in its own process, and returns the first.
func rigRoute(cfg *crowd.Config, revisions *crowd.Revisions, gateway session.ShardID, dir, rigFile string) (crowd.RouteNode, error) {
	var nodes []crowd.RouteNode
	for replica := range cfg.Plan.Federation.Gateways {
		node, err := rigGateway(revisions, gateway.Node(replica), dir, rigFile)
		if err != nil {
			return node, err
		}
		nodes = append(nodes, node)
	}
	if len(nodes) > 1 {
		cfg.Route = nodes
	}
	return nodes[0], nil
}

// standIn takes the place of that first node where all are on other hosts. It has a socket and the links' rules, and starts nothing.
func standIn(open func() (*rig.Rig, error)) (crowd.RouteNode, error) {
	surroundings, err := open()
	if err != nil {
		return crowd.RouteNode{}, err
	}
	return crowd.RouteNode{Socket: surroundings.Socket, Rules: surroundings.Rules, Start: func(crowd.FarEnds) (crowd.Retiring, error) { return nil, nil }}, nil
}

// followRevisions reads the federation file whenever a reshape has replaced it.
func followRevisions(ctx context.Context, dir string, first *federation.Topology) *crowd.Revisions {
	revisions := new(crowd.Revisions)
	revisions.Store(first)
	go func() {
		var had []byte
		for ; ctx.Err() == nil; time.Sleep(federation.RereadEvery) {
			text, err := os.ReadFile(filepath.Join(dir, federation.FileName))
			if err != nil || bytes.Equal(text, had) {
				continue
			}
			had = text
			if t, err := federation.Parse(federation.FileName, text); err == nil && t.IsLaterThan(revisions.Load()) {
				revisions.Store(t)
			}
		}
	}()
	return revisions
}

func rigGateway(revisions *crowd.Revisions, self session.NodeID, dir, rigFile string) (crowd.RouteNode, error) {
	topology := revisions.Load()
	credentials, err := deploy.Credentials(dir, topology.NodeName(self))
	if err != nil {
		return crowd.RouteNode{}, err
	}
	surroundings, err := rig.Open(rigFile, topology, self)
	if err != nil {
		return crowd.RouteNode{}, err
	}
	recorder, again := openFlight(dir, topology.NodeName(self), warnInLog), false
	start := func(farEnds crowd.FarEnds) (crowd.Retiring, error) {
		if again {
			recorder.Begin(mono.Now())
		}
		again = true
		latest := revisions.Load()
		g, err := gateway.New(mesh.Config{Topology: latest, Credentials: credentials, Rand: rand.Reader, Flight: recorder}, surroundings.Socket, gateway.Deliver(farEnds))
		return revisions.Gateway(g, latest), err
	}
	return crowd.RouteNode{Socket: surroundings.Socket, Flight: recorder, Start: start, Struck: surroundings.Struck, Rules: surroundings.Rules}, nil
}

func warnInLog(text string) { slog.Warn(text) }
