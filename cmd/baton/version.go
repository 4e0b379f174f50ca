package main

import (
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() { commands = append(commands, versionCommand) }

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this build's version, which Go takes from the Git tag or the commit", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build, _ := debug.ReadBuildInfo() // a module's program always has it
			return say(cmd, "baton %s %s", build.Main.Version, build.GoVersion)
		},
	}
}
