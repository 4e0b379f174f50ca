package main

import (
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"baton/internal/base/cpu"
	"baton/internal/base/memory"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/crowd"
	"baton/internal/verify/lab/rig"
)

func init() { commands = append(commands, crowdGatewayCommand) }

func crowdGatewayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:    "crowd-gateway NODE --dir DIR --lab FILE",
		Short:  "Run a gateway node for a crowd on another host; `baton lab run` starts this",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("dir", "", "the federation's directory")
	rigFile := cmd.Flags().String("lab", "", "the lab's rig file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cpu.AskForShortSlices()
		memory.PrepareHeap(cmd.Context(), memory.LargeHeap, func() bool { return false })
		return runCrowdGateway(cmd.Context(), args[0], *dir, *rigFile)
	}
	return cmd
}

func runCrowdGateway(ctx context.Context, name, dir, rigFile string) error {
	topology, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	self, err := topology.NodeNamed(name)
	if err != nil {
		return err
	}
	node, err := rigGateway(followRevisions(ctx, dir, topology), self, dir, rigFile)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp4", rig.Bound(topology.Node(self).Address).String())
	if err != nil {
		return err
	}
	conn, err := listener.Accept()
	if err := errors.Join(err, listener.Close()); err != nil {
		return err
	}
	if topology.HasMachine(self) {
		cpu.RunFirst()
	}
	return crowd.RunGateway(ctx, node, conn, topology.Turn())
}
