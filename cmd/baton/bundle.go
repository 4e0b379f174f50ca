package main

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, bundleCommand) }

func bundleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bundle HOST|NAME... --out FILE",
		Short: "Write all that a new machine needs, as one tar archive",
		Long: "Bundle packs the federation's shared files, and the credentials of the nodes at a HOST or of the named cores, shards and nodes.\n" +
			"Unpack it in the machine's directory, and start the systemd units that it names. Later changes reach the machine by themselves. The archive holds keys: delete it afterwards.\n" +
			"With --phone it writes a phone's federation.yaml instead, which has only the public part.",
		Example: "  baton bundle 10.0.0.7 --out - | ssh root@10.0.0.7 tar -x -C /etc/baton\n  baton bundle --phone --out federation.yaml",
	}
	dir := dirFlag(cmd)
	out := cmd.Flags().String("out", "", "the file to write, or - for standard output")
	phone := cmd.Flags().Bool("phone", false, "write the public part of the federation file, for a phone")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.RunE = func(cmd *cobra.Command, words []string) error {
		if *phone != (len(words) == 0) {
			return errors.New("name a machine or its nodes, or else give --phone")
		}
		t, err := loadUnedited(cmd.Context(), *dir)
		if err != nil {
			return err
		}
		content, err := bundleOf(cmd, *dir, t, words)
		if err != nil {
			return err
		}
		if *out == "-" {
			_, err := cmd.OutOrStdout().Write(content)
			return err
		}
		if deploy.SameFile(*out, filepath.Join(*dir, federation.FileName)) {
			return errors.New("--out names the federation's own file")
		}
		return durable.WriteFile(*out, content, 0o600)
	}
	return cmd
}

// bundleOf returns the archive for a machine, and names its units. With no words it returns the file for a phone.
func bundleOf(cmd *cobra.Command, dir string, t *federation.Topology, words []string) ([]byte, error) {
	if len(words) == 0 {
		return yamlfile.Encode(t.Public())
	}
	nodes, err := deploy.NodesOf(t, words)
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	if err := deploy.Bundle(&archive, dir, t, nodes); err != nil {
		return nil, err
	}
	var units []string
	for _, id := range nodes {
		units = append(units, unitOf(t, id))
	}
	cmd.PrintErrf("Units for %s: %s\n", strings.Join(words, ", "), strings.Join(units, " "))
	return archive.Bytes(), nil
}

// unitOf returns the packaged systemd unit that runs a node.
func unitOf(t *federation.Topology, id session.NodeID) string {
	switch core := t.Core(id.Core()); core.Kind {
	case federation.Gateway:
		return "baton-gateway@" + t.NodeName(id)
	case federation.Edge:
		if t.Replicas(id.Shard()) > 1 {
			return "baton-edge@" + t.NodeName(id)
		}
		return "baton-edge@" + core.Name
	default:
		return "baton@" + t.NodeName(id)
	}
}
