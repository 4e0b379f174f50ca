package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
	"baton/internal/operator/skyfile"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("sky", "Examine a constellation, or give the federation another", skyReportCommand, skySetCommand)
	})
}

var aSky = "A SKY is a YAML file with the keys of an `orbit` section, or one of: " + strings.Join(orbit.Names(), ", ") + "."

// groundFiles names files that replace a sky's cells, stations and satellites.
type groundFiles struct {
	cells, stations, satellites string
	named                       string // what a satellite's name must have in it
	cmd                         *cobra.Command
}

func groundFlags(cmd *cobra.Command) *groundFiles {
	g := groundFiles{cmd: cmd}
	cmd.Flags().StringVar(&g.cells, "cells", "", "take the sky's cells from this CSV or GeoJSON file")
	cmd.Flags().StringVar(&g.stations, "stations", "", "take the sky's ground stations from this CSV or GeoJSON file")
	cmd.Flags().StringVar(&g.satellites, "satellites", "", "take the sky's satellites from this file of TLEs or OMMs, and group them into planes")
	cmd.Flags().StringVar(&g.named, "named", "", "with --satellites: take only those that have this text in their names")
	return &g
}

func (g *groundFiles) given() bool { return g.cells+g.stations+g.satellites+g.named != "" }

// under returns the sky of that name or file, or else the present one, with what these files replace. The present one's start is kept unless the new one
// gives its own. So are its cells and stations, unless the new one gives its own or is a shipped sky.
func (g *groundFiles) under(name string, present *orbit.Config) (*orbit.Config, error) {
	sky := *cmp.Or(present, &orbit.Config{Start: time.Now().UTC().Truncate(time.Second)})
	old := sky
	var errs [4]error
	if name != "" {
		sky, errs[0] = skyfile.Open(name)
		sky.Start = cmp.Or(sky.Start, old.Start)
		if sky.Sky == "" && sky.Cells == nil && sky.PackedCells == "" {
			sky.Cells, sky.PackedCells = old.Cells, old.PackedCells
		}
		if sky.Sky == "" && sky.Stations == nil {
			sky.Stations = old.Stations
		}
	}
	if g.cells != "" {
		var cells []orbit.Place
		cells, errs[1] = skyfile.ReadPlaces(g.cells)
		sky.SetCells(cells)
	}
	if g.stations != "" {
		sky.Stations, errs[2] = skyfile.ReadPlaces(g.stations)
	}
	if g.satellites != "" {
		sky.Shells, sky.AltitudeKm, sky.InclinationDeg = nil, 0, nil
		sky.Fleet, errs[3] = g.readFleet(old.Fleet)
	} else if g.named != "" {
		errs[3] = errors.New("--named needs --satellites")
	}
	return &sky, errors.Join(errs[:]...)
}

func skySetCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set [SKY]", Short: "Write a sky, satellites, cells or stations into the federation file", Args: cobra.MaximumNArgs(1),
		Example: "  baton sky set --cells cells.geojson\n  baton sky set --satellites oneweb.tle\n  baton sky set my-sky.yaml --cells cells.csv --stations stations.csv",
	}
	cmd.Long = cmd.Short + ".\n" + aSky
	ground := groundFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 && !ground.given() {
			return errors.New("give a sky, --satellites, --cells or --stations")
		}
		return withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) (err error) {
			if err := readyToPublish(cmd.Context(), r); err != nil {
				return err
			}
			f := r.Client.Topology().File
			f.Orbit, err = ground.toFly(append(args, "")[0], f.Orbit)
			if err != nil {
				return err
			}
			sky, err := f.Sky()
			if err != nil {
				return err
			}
			if err := r.Publish(cmd.Context(), f); err != nil {
				return err
			}
			return say(cmd, "The sky has %d planes, %d cells and %d stations.\nNext: baton sky report%s", sky.Planes(), len(sky.Cells()), len(sky.Stations()), dirGiven(cmd))
		})(cmd, nil)
	}
	return cmd
}

// longestSurvey bounds the time and memory of a report.
const longestSurvey = 30 * 24 * time.Hour

func skyReportCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "report [SKY]", Short: "Report a sky's coverage, passes and feeder outages; nothing need be running", Args: cobra.MaximumNArgs(1),
		Example: "  baton sky report tidewater\n  baton sky report low --cells cells.csv --stations stations.geojson --by cell\n  baton sky report tidewater --satellites starlink.tle --named DTC",
	}
	cmd.Long = cmd.Short + ".\n" + aSky + " Without one, it is the federation's.\nIt exits with 1 if some cell ever lacks a satellite, or a path to the ground."
	ground := groundFlags(cmd)
	span := cmd.Flags().Duration("for", 24*time.Hour, "how much of the sky's own time to follow, from its start or from the epoch of real satellites")
	planes := cmd.Flags().Int("planes", 0, "how many planes the ring has")
	by := cmd.Flags().String("by", "", "also list the figures of each `cell|plane`")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with every cell and plane")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *span < time.Minute || *span > longestSurvey {
			return fmt.Errorf("--for %v is not from 1m to %.0fh", *span, longestSurvey.Hours())
		}
		if *by != "" && *by != "cell" && *by != "plane" {
			return fmt.Errorf("--by %q is not cell or plane", *by)
		}
		sky, err := skyToReport(*dir, append(args, "")[0], ground, *planes)
		if err != nil {
			return err
		}
		if sky.Fleet() != nil && *span > orbit.StaleElements {
			return fmt.Errorf("--for %v is longer than the %.0fh that satellites' elements are good for", *span, orbit.StaleElements.Hours())
		}
		survey := sky.Survey(*span)
		if *asJSON {
			err = printJSON(cmd, survey)
		} else {
			err = printSurvey(cmd, sky, &survey, *by)
		}
		if err == nil && survey.Gaps.Count+survey.Isolations.Count > 0 {
			cmd.PrintErrln("This sky would drop calls: at times, some cell lacks a satellite or a path to the ground.")
			return errVerdict
		}
		return err
	}
	return cmd
}

func skyToReport(dir, name string, ground *groundFiles, planes int) (*orbit.Sky, error) {
	var present *orbit.Config
	_, err := os.Stat(filepath.Join(dir, federation.FileName))
	alone := ground.satellites != "" && errors.Is(err, os.ErrNotExist) // satellites are a sky by themselves
	if name == "" && !alone {
		t, err := deploy.Load(dir)
		if err != nil {
			return nil, fmt.Errorf("%w\nTo report on another sky, name it. %s", err, aSky)
		}
		flown, err := t.Sky()
		if flown == nil {
			return nil, cmp.Or(err, errors.New("the federation file has no orbit; name a sky. "+aSky))
		}
		present = t.Orbit
		if ground.satellites == "" {
			present = t.FlownOrbit()
			planes = cmp.Or(planes, flown.Planes())
		}
	}
	cfg, err := ground.under(name, present)
	if err != nil {
		return nil, err
	}
	planes, cfg.Speed = cmp.Or(planes, cfg.Planes()), 1
	cfg.Start = cmp.Or(cfg.Epoch().Truncate(time.Second), cfg.Start)
	if planes == 0 {
		return nil, errors.New("the ring fits any number of planes; give --planes")
	}
	return orbit.New(*cfg, planes, orbit.MaxPlanes)
}

func describeOrbits(t *table, sky *orbit.Sky) {
	first := 0
	for _, s := range sky.Shells() {
		flight := fmt.Sprintf("an orbit takes %v, and a footprint has a radius of %.1f°", sky.Period(first).Round(time.Second), sky.FootprintDeg(first))
		if sky.Fleet() == nil {
			t.row("Shell", fmt.Sprintf("%d planes of %d satellites at %v km and %v°; %s", s.Planes, s.Satellites, s.AltitudeKm, *s.InclinationDeg, flight))
		} else {
			t.row(fmt.Sprint("Plane ", first+1), fmt.Sprintf("%d satellites at %.0f km and %.1f°; %s", s.Satellites, s.AltitudeKm, *s.InclinationDeg, flight))
		}
		first += s.Planes
	}
	if sky.Fleet() != nil {
		t.row("From", sky.Start().Format(time.RFC3339)+", the epoch of the elements")
	}
}

func printSurvey(cmd *cobra.Command, sky *orbit.Sky, v *orbit.Survey, by string) error {
	var t table
	describeOrbits(&t, sky)
	t.row("Ground", fmt.Sprintf("%s cells and %s stations, followed for %v", count(len(v.Cells)), count(len(sky.Stations())), v.Span))
	cover, worst := "every cell, all the time", v.Cells[0]
	for _, c := range v.Cells {
		if c.Gaps.Sum > worst.Gaps.Sum {
			worst = c
		}
	}
	if v.Gaps.Count > 0 {
		cover = fmt.Sprintf("gaps: %s; worst is %q, served %s of the time", spread(v.Gaps), worst.Name, shareLeft(worst.Gaps, v.Span))
	}
	t.row("Coverage", cover)
	t.row("Passes", spread(v.Passes))
	t.row("Within a plane", count(v.InPlane)+" changes of satellite, which need no handover")
	t.row("Between planes", fmt.Sprintf("windows: %s; %s shorter than the overlap of %v", spread(v.Windows), count(v.ShortWindows), sky.Overlap()))
	t.row("Feeder outages", spread(v.Outages))
	t.row("Way down", wayDown(v))
	t.row("No way down", spread(v.Isolations))
	if err := t.print(cmd); err != nil || by == "" {
		return err
	}
	var detail table
	detail.row()
	if by == "cell" {
		detail.row("CELL", "NAME", "LAT", "LON", "WEIGHT", "SERVED", "LONGEST GAP", "MEAN PASS", "MOVES", "SHORTEST WINDOW")
		for _, c := range v.Cells {
			detail.row(c.ID, c.Name, fmt.Sprintf("%.2f", c.LatDeg), fmt.Sprintf("%.2f", c.LonDeg), c.Weight,
				shareLeft(c.Gaps, v.Span), rough(c.Gaps.Most), rough(c.Passes.Mean()), c.Windows.Count, rough(c.Windows.Least))
		}
		return detail.print(cmd)
	}
	detail.row("PLANE", "MOVES OUT", "WITH A FEEDER", "OUTAGES", "LONGEST")
	for i, p := range v.Planes {
		detail.row(i+1, p.Moves, shareLeft(p.Outages, v.Span), p.Outages.Count, rough(p.Outages.Most))
	}
	return detail.print(cmd)
}

// rough keeps a short time from reading as none.
func rough(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return d.Round(time.Millisecond)
	}
	return d.Round(time.Second)
}

func spread(s orbit.Spread) string {
	if s.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("%s, of %v to %v, mean %v", count(s.Count), rough(s.Least), rough(s.Most), rough(s.Mean()))
}

// shareLeft returns how much of a span lies outside some gaps. It says 100% only if there are none.
func shareLeft(gaps orbit.Spread, span time.Duration) string {
	if gaps.Count == 0 {
		return "100%"
	}
	return fmt.Sprintf("%.2f%%", min(100*(1-gaps.Sum/span.Seconds()), 99.99))
}

func wayDown(v *orbit.Survey) string {
	looks := v.Isolated
	for _, n := range v.Serving {
		looks += n
	}
	var ways []string
	add := func(way string, n int) {
		if n > 0 {
			ways = append(ways, fmt.Sprintf("%s %.3g%%", way, 100*float64(n)/float64(looks)))
		}
	}
	for relays, n := range v.Serving {
		add(cmp.Or(map[int]string{0: "its own feeder", 1: "one relay"}[relays], fmt.Sprint(relays, " relays")), n)
	}
	add("no path", v.Isolated)
	if ways == nil {
		return "no plane serves a cell"
	}
	return "a plane that serves cells has " + strings.Join(ways, ", ") + " of the time"
}
