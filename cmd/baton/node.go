package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton/internal/base/cpu"
	"baton/internal/base/memory"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/node"
	"baton/internal/operator/api"
	"baton/internal/operator/api/client"
	"baton/internal/operator/coverage"
	"baton/internal/operator/deploy"
	"baton/internal/operator/roaming"
	"baton/internal/verify/lab/rig"
)

func init() { commands = append(commands, nodeCommand) }

const acceptLossUsage = "fill an empty disk though most of its shard's are empty, and lose what only those had held"

type nodeFlags struct {
	dir, name, data, rigFile string
	history                  string
	firstStart, acceptLoss   bool
}

func nodeCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{Use: "node --name NODE", Short: "Run one node of a core", Args: cobra.NoArgs}
	dir := dirFlag(cmd)
	cmd.Flags().StringVar(&f.name, "name", "", "the node, as core.shard.replica: plane-1.0.2")
	cmd.Flags().StringVar(&f.data, "data", "", "its disk (default DIR/data/NODE)")
	cmd.Flags().BoolVar(&f.firstStart, "first-start", false, "allow an empty disk to found the shard; only for a shard's very first start")
	cmd.Flags().BoolVar(&f.acceptLoss, "accept-loss", false, acceptLossUsage)
	cmd.Flags().StringVar(&f.history, "history-size", "8GiB", "the most disk that a ground node gives to subscribers' histories; 0 keeps none")
	cmd.Flags().StringVar(&f.rigFile, "lab", "", "the lab's rig file")
	pidFile := cmd.Flags().Int("pid-file-fd", 0, "an inherited file to write the process id to")
	cobra.CheckErr(cmd.Flags().MarkHidden("lab"))
	cobra.CheckErr(cmd.Flags().MarkHidden("pid-file-fd"))
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *pidFile != 0 {
			if err := deploy.WritePid(*pidFile, os.Getpid()); err != nil {
				return err
			}
		}
		f.dir, f.data = *dir, cmp.Or(f.data, deploy.DataDir(*dir, f.name))
		return runNode(cmd.Context(), &f)
	}
	return cmd
}

func runNode(ctx context.Context, f *nodeFlags) error {
	process := ctx
	cpu.AskForShortSlices()
	o, err := f.options()
	if err != nil {
		return err
	}
	heap := memory.SmallHeap
	if o.Topology.Is(o.Credentials.Node.Core(), federation.Ground) {
		heap = memory.LargeHeap
	}
	var started atomic.Pointer[node.Node]
	memory.PrepareHeap(ctx, heap, func() bool { return started.Load() != nil && started.Load().Pressed() })
	o.Flight = openFlight(f.dir, o.Topology.NodeName(o.Credentials.Node), func(text string) { o.Log.Warn(text) })
	n, err := node.Start(o)
	if err != nil {
		return err
	}
	started.Store(n)
	if err := deploy.UseUpFirstStart(f.dir, f.name); err != nil { // a supervisor may give it a directory that it cannot write to
		o.Log.Warn("delete this file, or `baton up` could found the shard again", "error", err)
	}
	if err := deploy.NoteDisk(f.dir, f.name, f.data); err != nil {
		o.Log.Info("its disk's place is not noted in the federation's directory", "error", err)
	}
	roamers := api.NewRoamers(n)
	desk := roaming.NewDesk(roaming.Config{Dir: f.dir, HomeKey: o.Credentials.HomeKey, Topology: n.Topology, Enrol: roamers.Enrol, Warn: n.Warn})
	n.ServeRoamers(desk.Answer)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.Wait(ctx) })
	g.Go(func() error {
		return api.Serve(ctx, api.Config{Dir: f.dir, DataDir: f.data, Node: n, Credentials: o.Credentials, Log: o.Log, Flight: o.Flight, Warn: n.Warn, Take: n.Take, FileText: n.FileText, Relay: n.Tokens(), CallNode: n.CallNode, Grantor: n, Roaming: desk})
	})
	g.Go(func() error { return n.FollowFiles(ctx) })
	go api.CompareHomes(ctx, n, o.Log)
	if o.Topology.Is(o.Credentials.Node.Core(), federation.Ground) {
		go roamers.Run(ctx)
	}
	if f.rigFile == "" { // the lab announces its own moves
		go coverage.Follow(ctx, n, o.Log)
	}
	err = g.Wait()
	if moved, ok := errors.AsType[node.Moved](err); ok {
		f.leaveMachine(process, moved.By, o.Credentials.Node, o.Log)
	}
	return err
}

// erasePatience is how long a process whose node has moved waits for its successor. It is as long as `baton apply` does.
const erasePatience = 10 * time.Minute

// leaveMachine erases what a node leaves behind when it moves to another machine, or warns of it.
func (f *nodeFlags) leaveMachine(ctx context.Context, t *federation.Topology, self session.NodeID, log *slog.Logger) {
	m := &deploy.Machine{Dir: f.dir, Topology: t, Patience: erasePatience}
	if !m.LeavesMachine(self) {
		return
	}
	log.Info("it has moved, and erases its disk and credentials here once it is ready at its new place", "at", t.Node(self).Reached())
	c, err := client.OpenAs(f.dir, "none") // readiness needs no token
	if err == nil {
		defer c.Close()
		c.SetTopology(t)
		m.Prober = c
		err = m.EraseBehind(ctx, self, f.data)
	}
	if err != nil {
		log.Warn("it has not erased all that it leaves here", "error", err)
	} else {
		log.Info("it has erased what it had here")
	}
}

func (f *nodeFlags) options() (o node.Options, err error) {
	o = node.Options{
		File: filepath.Join(f.dir, federation.FileName), DataDir: f.data, FirstStart: f.firstStart, AcceptLoss: f.acceptLoss, FS: vfs.Default, WallClock: time.Now,
		Log: slog.New(slog.NewJSONHandler(spooled(os.Stderr, `{"level":"WARN","msg":"lines of this log were lost","count":%d}`), nil)).With("node", f.name),
	}
	o.HistoryBytes, err = parseBytes(f.history)
	if err != nil {
		return o, err
	}
	o.Topology, err = node.StartingTopology(o.File, f.data)
	if err != nil {
		return o, err
	}
	self, err := o.Topology.NodeNamed(f.name)
	if err != nil {
		return o, err
	}
	if err := o.Topology.CheckBound(self); err != nil {
		return o, err
	}
	if o.Credentials, err = deploy.OwnCredentials(f.dir, o.Topology, self); err != nil {
		return o, err
	}
	if f.rigFile == "" {
		socket, err := udp.Listen(o.Topology.Node(self).Bound())
		if err != nil {
			return o, err
		}
		o.Socket = socket
		return o, socket.OpenPriorityQueue()
	}
	r, err := rig.Open(f.rigFile, o.Topology, self)
	if err != nil {
		return o, err
	}
	o.Socket, o.FS, o.WallClock, o.ViaHome = r.Socket, r.FS, r.WallClock, r.ViaHome
	return o, r.Socket.OpenPriorityQueue()
}
