package main

import (
	"context"
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab/machine"
)

func labMonitorCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "monitor CONFIG",
		Short:  "Watch this machine for stalls until the input ends; `baton lab run --trial` starts this",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var cfg machine.Config
			if err := json.Unmarshal([]byte(args[0]), &cfg); err != nil {
				return err
			}
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			go func() {
				_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error ends the input too
				stop()
			}()
			record, err := machine.Watch(ctx, cfg)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(record)
		},
	}
}
