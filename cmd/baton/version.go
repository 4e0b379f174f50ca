package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"baton/internal/model/level"
)

func init() { commands = append(commands, versionCommand) }

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this build's version, which Go takes from the Git tag or the commit, and its level", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return say(cmd, "baton %s %s level %d", level.This().Version, runtime.Version(), level.Newest)
		},
	}
}
