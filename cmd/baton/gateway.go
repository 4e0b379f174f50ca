package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/gateway/host"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/operator/metrics"
)

func init() { commands = append(commands, gatewayCommand) }

func gatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateway [NODE]",
		Short: "Join the anchors to a data network, through a TUN interface",
		Long: "Gateway runs one node of a gateway core, by default the federation's first. It routes the phones' addresses\n" +
			"into a TUN interface and carries its packets until it is interrupted. Then it hands its phones to the other\n" +
			"nodes of its routes, and waits for its counts to be saved. It needs root, or CAP_NET_ADMIN and CAP_BPF.",
		Example: "  baton gateway\n  baton gateway --netns internet --address 192.0.2.1",
		Args:    cobra.MaximumNArgs(1),
	}
	dir, place := dirFlag(cmd), placeFlags(cmd, "baton-gw")
	address := cmd.Flags().String("address", "", "give the interface this IPv4 address, at which phones reach this machine")
	listen := cmd.Flags().String("listen", "", "serve /healthz, /readyz and /metrics at this HOST:PORT (default 127.0.0.1, and the number of the node's UDP port)")
	reach := cmd.Flags().StringSlice("reach", nil, "private or link-local `prefixes`, and addresses of this machine as /32, that phones may send to besides those in the gateway's routes")
	reachFederation := cmd.Flags().Bool("reach-federation", false, "let phones send to the addresses of the federation's own nodes")
	data := cacheFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		g := host.Gateway{File: filepath.Join(*dir, federation.FileName), Place: *place, ReachFederation: *reachFederation, Health: &host.Health{}, Log: narrator(cmd)}
		if *address != "" {
			g.Address, err = netip.ParseAddr(*address)
			if err != nil || !g.Address.Is4() {
				return fmt.Errorf("--address %q is not an IPv4 address", *address)
			}
		}
		g.Reach, err = parsePrefixes("reach", *reach)
		if err != nil {
			return err
		}
		p, err := deploy.OpenStateless(*dir, *data, func(t *federation.Topology) (session.NodeID, error) { return gatewayNode(t, args) })
		if err != nil {
			return err
		}
		g.State, g.Credentials, g.DataDir = p.State, p.Credentials, p.DataDir
		node := g.Credentials.Node
		listener, err := net.Listen("tcp", cmp.Or(*listen, fmt.Sprint("127.0.0.1:", g.Topology.Node(node).Address.Port())))
		if err != nil {
			return fmt.Errorf("%w; is this gateway node running already? If not, choose another place for its metrics with --listen", err)
		}
		server := &http.Server{Handler: metrics.GatewayHandler(g.Topology, node, g.Health), ReadTimeout: 10 * time.Second}
		go func() { _ = server.Serve(listener) }() // it ends only when it is closed
		defer func() { err = errors.Join(err, server.Close()) }()
		context.AfterFunc(cmd.Context(), func() { signal.Reset(os.Interrupt, syscall.SIGTERM) }) // a second signal ends it at once
		g.Flight = openFlight(*dir, g.Topology.NodeName(node), func(text string) { g.Log.Print(text) })
		return g.Run(cmd.Context())
	}
	return cmd
}

func gatewayNode(t *federation.Topology, names []string) (session.NodeID, error) {
	for _, node := range t.GatewaysInService() {
		if len(names) == 0 || t.NodeName(node) == names[0] {
			return node, nil
		}
	}
	if len(names) > 0 {
		return 0, fmt.Errorf("the federation has no gateway node %q, or it is retired; a name is core.shard.replica, such as gateway.0.0", names[0])
	}
	return 0, errors.New("the federation file has no core of kind gateway, or all their nodes are retired")
}

func cacheFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("data", "", "where it keeps the latest federation file (default DIR/cache/NODE)")
}
