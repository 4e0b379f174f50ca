package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/base/yamlfile"
	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/sgp4"
	"baton/internal/operator/skyfile"
)

// readFleet groups the satellites of the file into planes, which keep the numbers of the present ones. It says which it has left out.
func (g *groundFiles) readFleet(present []orbit.ListedPlane) ([]orbit.ListedPlane, error) {
	all, err := skyfile.ReadSatellites(g.satellites)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(e sgp4.Elements) bool {
		return !strings.Contains(strings.ToLower(e.Name), strings.ToLower(g.named))
	})
	switch {
	case len(all) == 0:
		return nil, fmt.Errorf("%s: no satellite has %q in its name", g.satellites, g.named)
	case len(all) > orbit.MaxFleet:
		return nil, fmt.Errorf("%s: that is %d satellites, and a sky takes %d; choose some with --named", g.satellites, len(all), orbit.MaxFleet)
	}
	planes, leftOut, err := orbit.Group(all, present)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", g.satellites, err)
	}
	printLeftOut(g.cmd, leftOut)
	return planes, nil
}

// printLeftOut gives a line to each reason.
func printLeftOut(cmd *cobra.Command, leftOut []orbit.LeftOut) {
	const mostNamed = 8
	var reasons []string
	names := map[string][]string{}
	for _, l := range leftOut {
		why := l.Why.Error()
		if names[why] == nil {
			reasons = append(reasons, why)
		}
		names[why] = append(names[why], strings.TrimSpace(fmt.Sprintf("%.40s (%d)", l.Name, l.Catalog)))
	}
	for _, why := range reasons {
		some := names[why]
		if len(some) > mostNamed {
			some = append(some[:mostNamed:mostNamed], fmt.Sprintf("and %d more", len(some)-mostNamed))
		}
		cmd.PrintErrf("Left out, each because %s: %s\n", why, strings.Join(some, ", "))
	}
}

// mostSkyBytes leaves room for the cores in a federation file, which nodes pass on to each other in one request.
const mostSkyBytes = shard.MaxRequestBytes - 200<<10

// toFly is under, for a sky that a federation is to fly. It refuses one that nodes could not
// pass on, and to bring in elements that no longer say where the satellites are.
func (g *groundFiles) toFly(name string, present *orbit.Config) (*orbit.Config, error) {
	sky, err := g.under(name, present)
	if err != nil || !sky.HasLists() {
		return sky, err
	}
	text, err := yamlfile.Encode(federation.File{Orbit: sky})
	if err != nil {
		return nil, err
	}
	if len(text) > mostSkyBytes {
		return nil, fmt.Errorf("the sky would take %d KiB of the federation file, and may take %d; cells take less with no names, and sorted by latitude", len(text)>>10, mostSkyBytes>>10)
	}
	if name == "" && g.satellites == "" {
		return sky, nil
	}
	return sky, sky.CheckAge(time.Now(), orbit.OldestElements)
}
