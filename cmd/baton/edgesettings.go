package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"baton/internal/operator/deploy"
	"baton/internal/protocol/aka"
)

func edgeSettingsCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "settings [EDGE]", Short: "Show what to set in an edge's gNBs, and in the SIMs of their phones", Args: cobra.MaximumNArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		topology, err := deploy.Load(*dir)
		if err != nil {
			return err
		}
		node, err := edgeNode(topology, args)
		if err != nil {
			return err
		}
		settings, access := topology.EdgeOf(topology.Identity(node)), topology.AccessOrDefault()
		var t table
		t.row("AMF", settings.N2)
		if settings.SCTPOverUDP != 0 {
			t.row("SCTP IN UDP, TO PORT", fmt.Sprint(settings.SCTPOverUDP))
		}
		for _, g := range settings.GNBs {
			t.row(fmt.Sprint("GNB ID ", g.ID), fmt.Sprintf("N2 from %v, N3 at %v", g.Address, g.Tunnel()))
		}
		t.row("MCC", topology.MCC)
		t.row("MNC", topology.MNC)
		t.row("TAC", fmt.Sprint(access.TAC))
		t.row("SST", fmt.Sprint(access.SST))
		t.row("SD", cmp.Or(access.SD, "none"))
		t.row("DNN", access.DNN)
		t.row("MTU", fmt.Sprint(access.MTU))
		t.row("SUCI SCHEME 0 (NULL)", map[bool]string{false: "refused", true: "allowed"}[access.NullScheme])
		t.row("SUCI SCHEME 1 (PROFILE A)", topology.HomePublicKey)
		profileB := "run this where secrets/home.key is"
		if keys, err := deploy.LoadHomeKeys(*dir); err == nil {
			profileB = fmt.Sprintf("%x", aka.Compressed(aka.ProfileBKey(keys.Home).PublicKey()))
		}
		t.row("SUCI SCHEME 2 (PROFILE B)", profileB)
		return t.print(cmd)
	}
	return cmd
}
