package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestTheShippedSkiesMoveEveryPhoneThreeTimes(t *testing.T) {
	for name, crosslinksComeAndGo := range map[string]bool{"tidewater-sky": true, "low-sky": false} {
		p, err := Load("../../../../scenarios/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		moves := make([]int, len(p.Cells)+1)
		for _, storm := range p.Storms {
			for _, leg := range storm.Legs {
				for _, cell := range leg.Cells {
					if storm.Closes <= p.RunFor {
						moves[cell]++
					}
				}
			}
		}
		for _, cell := range p.Cells {
			if moves[cell.ID] < 3 {
				t.Errorf("%s: cell %d changes core %d times", name, cell.ID, moves[cell.ID])
			}
		}
		begun, ended := map[bool]int{}, map[bool]int{} // by whether the cut is of a feeder
		for _, step := range p.Steps {
			cut, isCut := step.Action.(Cut)
			if isCut && step.At > 0 {
				begun[p.Federation.IsGround(cut.B.Cores[0])]++
			}
			if isCut && step.At+step.For < p.RunFor {
				ended[p.Federation.IsGround(cut.B.Cores[0])]++
			}
		}
		if begun[true] == 0 || ended[true] == 0 || (begun[false] > 0 && ended[false] > 0) != crosslinksComeAndGo {
			t.Errorf("%s: cuts that begin in the run: %v; that end in it: %v", name, begun, ended)
		}
	}
}

const underTidewater = "federation: {planes: 40}\nrun_for: 60s\nphones: [{name: a, count: 10, at: sky}]\norbit: {sky: tidewater, speed: 20, crosslink_cuts: false}\n"

func TestARecordNeedsNoFileOfCells(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "cells.csv"), []byte("name,lat,lon,weight\n\"null, 'yes': 1\",29.3,-94.8,2\nnull,40,-60,1"), 0o644); err != nil {
		t.Fatal(err)
	}
	p, err := Parse(filepath.Join(dir, "s.yaml"), []byte(strings.Replace(underTidewater, "speed:", "cells: cells.csv, speed:", 1)))
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse("elsewhere/s.yaml", p.Text)
	if err != nil {
		t.Fatal(err)
	}
	if len(p.Orbit.Cells) != 2 || !reflect.DeepEqual(again.Orbit.Config, p.Orbit.Config) || !reflect.DeepEqual(again.Storms, p.Storms) {
		t.Errorf("the plan changed on its way through:\n%s", p.Text)
	}
}

func TestASkyThatCannotBePlayedIsRefused(t *testing.T) {
	for setting, want := range map[string]string{
		"phones.a.at=planes":          "s.yaml:3: plane-",
		"federation.planes=4":         "s.yaml:4: orbit: the sky has 40 planes, and the federation has 4",
		"orbit.min_elevation_deg=40":  "no satellite serves",
		"orbit.cells=absent.csv":      "cells: open absent.csv",
		"orbit.shells=[{planes: 40}]": "a shell needs `satellites`",
		"run_for=100h":                "too much to plan",
	} {
		_, err := Parse("s.yaml", []byte(underTidewater), setting)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", setting, err, want)
		}
	}
}
