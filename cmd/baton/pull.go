package main

import (
	"github.com/spf13/cobra"

	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, pullCommand) }

func pullCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pull",
		Short: "Bring this directory's federation file and tokens up to date",
		Long: "Pull replaces federation.yaml and tokens.yaml with those in force, if those are later revisions, and takes every revocation. An edit of a file\n" +
			"that it replaces is lost. It is for a directory with secrets/ that another operator has overtaken: no other needs it.",
		Args: cobra.NoArgs,
	}
	dir := dirFlag(cmd)
	cmd.RunE = withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) error {
		file, tokens, err := r.Pull(cmd.Context())
		if err != nil {
			return err
		}
		return say(cmd, "This directory has revision %d of the federation file, and %d of the tokens.", file, tokens)
	})
	return cmd
}
