package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/base/cpu"
	"baton/internal/base/memory"
	"baton/internal/edge/host"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/operator/metrics"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/ran"
	"baton/internal/verify/lab/scenario"
)

func init() { commands = append(commands, edgeCommand) }

// prepareHeapAfter is when an edge that has restarted is carrying its calls again. To prepare the heap first can silence them for
// 200 ms more: it locks the address space, which every new thread, socket buffer and shared segment must wait for.
const prepareHeapAfter = time.Second

func edgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "edge [EDGE]",
		Short: "Serve standard 5G base stations and their phones",
		Long: "Edge runs one edge, by default the federation's first, until it is interrupted. To the gNBs that the federation file\n" +
			"lists for it, it is an AMF, an SMF and a UPF. `baton up` starts this machine's edges too. It needs CAP_NET_RAW, unless its SCTP is in UDP.\n" +
			"Of an edge with two nodes it runs the one on this machine, or the one that is named. An active one first yields to its mirror.\n" +
			"SIGINT stops it for good, and shuts its associations down. After SIGTERM or a kill they wait 10 s for its next process.",
		Example: "  baton edge\n  baton edge edge-2",
		Args:    cobra.MaximumNArgs(1),
	}
	dir := dirFlag(cmd)
	cmd.AddCommand(edgeSettingsCommand(dir))
	listen := cmd.Flags().String("listen", "", "serve /healthz, /readyz, /role and /metrics at this HOST:PORT (default 127.0.0.1, and the number of the node's UDP port)")
	pidFile := cmd.Flags().Int("pid-file-fd", 0, "an inherited file to write the process id to")
	rigFile := cmd.Flags().String("lab", "", "the lab's rig file")
	historyDir := cmd.Flags().String("history", "", "the lab run's history directory")
	for _, flag := range []string{"pid-file-fd", "lab", "history"} {
		cobra.CheckErr(cmd.Flags().MarkHidden(flag))
	}
	data := cacheFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *pidFile != 0 {
			syscall.CloseOnExec(*pidFile) // or the keeper of its sockets would hold the lock
			if err := deploy.WritePid(*pidFile, os.Getpid()); err != nil {
				return err
			}
		}
		cpu.AskForShortSlices()
		debug.SetGCPercent(-1) // until the heap is prepared. It doubles six times as an edge restarts, while the calls wait.
		p, err := deploy.OpenStateless(*dir, *data, func(t *federation.Topology) (session.NodeID, error) { return edgeNode(t, args) })
		if err != nil {
			return err
		}
		e := host.Edge{State: p.State, Member: p.Node, File: filepath.Join(*dir, federation.FileName), DataDir: p.DataDir, Credentials: p.Credentials, Health: &host.Health{}}
		e.Listening = func(serves bool) {
			prepare := func() {
				memory.PrepareRoomyHeap(cmd.Context(), memory.LargeHeap, e.Health.CallsWait, e.Health.TakeoverBytes)
			}
			if serves {
				time.AfterFunc(prepareHeapAfter, prepare)
			} else { // it may be yielded to as soon as it is a mirror
				prepare()
			}
		}
		node := e.Member
		name := e.Topology.NodeName(node)
		e.Log = slog.New(slog.NewJSONHandler(spooled(os.Stderr, `{"level":"WARN","msg":"lines of this log were lost","count":%d}`), nil)).With("node", name)
		if *rigFile != "" {
			plan, err := scenario.Load(filepath.Join(*historyDir, history.ScenarioFile))
			if err != nil {
				return err
			}
			e.Lab = &ran.Witness{Plan: plan, Topology: e.Topology, Member: node, RigFile: *rigFile}
		}
		listener, err := net.Listen("tcp", cmp.Or(*listen, deploy.ProbeAddress(e.Topology.Node(node))))
		if err != nil {
			return fmt.Errorf("%w; is this edge running already? If not, choose another place for its metrics with --listen", err)
		}
		server := &http.Server{Handler: metrics.EdgeHandler(e.Topology, node, e.Health), ReadTimeout: 10 * time.Second}
		go func() { _ = server.Serve(listener) }() // it ends only when it is closed
		defer func() { err = errors.Join(err, server.Close()) }()
		e.Flight = openFlight(*dir, name, func(text string) { e.Log.Warn(text) })
		return e.Run(untilSignal(cmd.Context()))
	}
	return cmd
}

// untilSignal returns a context that ends at a signal to stop or restart. Its cause says whether another process follows.
func untilSignal(parent context.Context) context.Context {
	ctx, end := context.WithCancelCause(context.WithoutCancel(parent))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, deploy.EdgeRestartSignal, deploy.EdgeStopSignal, syscall.SIGTERM)
	causes := map[os.Signal]error{deploy.EdgeRestartSignal: host.ErrRestart, deploy.EdgeStopSignal: host.ErrForGood}
	if parent.Err() != nil { // before this could tell by which signal
		end(nil)
	}
	go func() { end(causes[<-signals]) }()
	return ctx
}

func edgeNode(t *federation.Topology, names []string) (session.NodeID, error) {
	if len(t.Edges()) == 0 {
		return 0, errors.New("the federation file has no core of kind edge, or all are retired; docs/guides/gnb.md says how to add one")
	}
	named, err := deploy.Named(t, t.AllMembers(), names)
	if err != nil {
		return 0, fmt.Errorf("the federation has no edge %.70q, or it is retired", names[0])
	}
	if here := (deploy.Machine{Topology: t}); len(named) > 1 && named[1] == t.Partner(named[0]) && !here.Has(named[0]) {
		named = named[1:]
	}
	if t.Revoked(named[0]) {
		return 0, fmt.Errorf("%[1]s is revoked; `baton credentials renew %[1]s` lets it in again", t.NodeName(named[0]))
	}
	return named[0], t.CheckBound(named[0])
}

func printEdges(cmd *cobra.Command, edges []model.EdgeStatus) error {
	if len(edges) == 0 {
		return nil
	}
	var t table
	t.row("EDGE", "CORE", "STATE", "GNBS", "UES", "CONNECTED", "SESSIONS", "BUSY")
	for _, e := range edges {
		if r := e.Report; r != nil {
			state := "up"
			if r.Load.Overloaded {
				state = "overloaded"
			}
			t.row(e.Name, e.Core, state, fmt.Sprintf("%d/%d", r.GNBsUp(), len(r.GNBs)), count(r.Registered), count(r.Connected), count(r.Sessions), fmt.Sprintf("%d%%", r.Load.BusyPercent))
		} else {
			t.row(e.Name, e.Core, "silent", "", "", "", "", "")
		}
	}
	if err := say(cmd, ""); err != nil {
		return err
	}
	if err := t.print(cmd); err != nil {
		return err
	}
	return printMembers(cmd, edges)
}

func printMembers(cmd *cobra.Command, edges []model.EdgeStatus) error {
	if !slices.ContainsFunc(edges, func(e model.EdgeStatus) bool { return len(e.Members) > 0 }) {
		return nil
	}
	var t table
	t.row("MEMBER", "ROLE")
	for _, e := range edges {
		for _, member := range e.Members {
			t.row(member.Name, member.Role)
		}
	}
	if err := say(cmd, ""); err != nil {
		return err
	}
	return t.print(cmd)
}

// diagnoseEdges adds notes to the edges' troubles. A gNB that has never connected is only one of those: it may be yet to be set up.
func diagnoseEdges(t *federation.Topology, status model.Status) (troubles, notes []string) {
	leaders := status.Leaders()
	for _, e := range status.Edges {
		id, _ := t.NodeNamed(e.Name)
		if t.Revoked(id) { // that is said already
			continue
		}
		if leaders[t.CoreOfEdge(id).Shard(0)] == nil {
			notes = append(notes, fmt.Sprintf("nothing is known of %s while %s does not answer", e.Name, e.Core))
			continue
		}
		for _, trouble := range e.Troubles {
			troubles = append(troubles, trouble.Text)
		}
		if e.Report == nil {
			continue
		}
		if len(e.Members) == 0 && !t.Node(id).Address.Addr().IsLoopback() {
			notes = append(notes, fmt.Sprintf("%s has no mirror, so its calls would end with its machine; docs/guides/gnb.md says how to add one", e.Name))
		}
		if e.Report.Revision < t.Revision {
			troubles = append(troubles, fmt.Sprintf("%s goes by an earlier federation file; if that lasts, see its log", e.Name))
		}
		if e.Report.Refusal != "" && !e.Report.Faulty {
			notes = append(notes, e.Name+": "+e.Report.Refusal)
		}
		var away []string
		for _, g := range e.Report.GNBs {
			if !g.Up {
				away = append(away, fmt.Sprint(g.ID))
			}
		}
		if len(away) > 0 {
			notes = append(notes, fmt.Sprintf("%s waits for gNB %s", e.Name, strings.Join(away, ", ")))
		}
	}
	return troubles, notes
}
