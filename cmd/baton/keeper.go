package main

import (
	"os/signal"

	"github.com/spf13/cobra"

	"baton/internal/edge/addresses"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/rig"
)

func init() { commands = append(commands, keeperCommand) }

func keeperCommand() *cobra.Command {
	return &cobra.Command{
		Use:    addresses.KeeperCommand + " [N2 UDP-PORT]",
		Short:  "Hold an edge's sockets between two of its processes",
		Hidden: true,
		Args:   cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			// A supervisor that signals all of a service's processes waits for them all.
			ctx, stop := signal.NotifyContext(rig.WhileRunLasts(cmd.Context()), deploy.EdgeRestartSignal)
			defer stop()
			return addresses.Keep(ctx, args)
		},
	}
}
