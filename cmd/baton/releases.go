package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// releaseGroup is the nodes and gateways that run one release.
type releaseGroup struct {
	level.Release
	Who []string `json:"who"`
}

// releaseGroups leaves out whatever does not say its release.
func releaseGroups(t *federation.Topology, status model.Status, answers []client.NodeAnswer) (groups []releaseGroup) {
	var own []admin.NodeStatus
	for _, a := range answers {
		if a.Err == nil {
			own = append(own, a.NodeStatus)
		}
	}
	releases := model.ReleasesOf(status, own)
	for _, id := range t.Nodes() {
		release, known := releases[id]
		if !known {
			continue
		}
		i := slices.IndexFunc(groups, func(g releaseGroup) bool { return g.Release == release })
		if i < 0 {
			i, groups = len(groups), append(groups, releaseGroup{Release: release})
		}
		groups[i].Who = append(groups[i].Who, t.NodeName(id))
	}
	return groups
}

// upgradeNote says what an upgrade has left to do, or returns the empty string.
func upgradeNote(t *federation.Topology, groups []releaseGroup) string {
	at := t.LevelInForce()
	switch {
	case !slices.ContainsFunc(groups, func(g releaseGroup) bool { return g.Level > at }):
		return ""
	case slices.ContainsFunc(groups, func(g releaseGroup) bool { return g.Level == at }):
		return fmt.Sprintf("an upgrade from level %d is under way; run `baton upgrade` on the machines that are left", at)
	}
	return fmt.Sprintf("the federation is still at level %d, so it can go back; `baton upgrade finalise` turns on all of the new release", at)
}

// printReleases prints nothing while all run one release, and that is finalised.
func printReleases(cmd *cobra.Command, t *federation.Topology, groups []releaseGroup) error {
	if len(groups) < 2 && upgradeNote(t, groups) == "" {
		return nil
	}
	const mostNames = 6
	var rows table
	rows.row("RELEASE", "LEVEL", "COUNT", "WHO")
	for _, g := range groups {
		who := strings.Join(g.Who[:min(len(g.Who), mostNames)], " ")
		if len(g.Who) > mostNames {
			who += " ..."
		}
		version := "earlier"
		if g.Version != "" {
			version = strings.Trim(fmt.Sprintf("%.70q", g.Version), `"`)
		}
		rows.row(version, int(g.Level), count(len(g.Who)), who)
	}
	if err := say(cmd, ""); err != nil {
		return err
	}
	return rows.print(cmd)
}
