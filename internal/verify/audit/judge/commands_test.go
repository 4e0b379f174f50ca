package judge

import (
	"slices"
	"testing"
)

var reshapeSpoilers = []spoiler{
	{ReshapeKeepsCalls, "silent", func(st story) { st["down 2"].Since = 2330 * ms }},
	{UpgradeKeepsCalls, "silent", func(st story) { st["up 2"].Since = 2330 * ms }},
	{OneHomeEach, "at two homes", func(st story) { st["census"].Down++ }},
	{RetiredIsEmpty, "one left behind", func(st story) { st["retired"].Units = 1 }},
}

func TestASilenceOutsideACommandIsNotLaidToIt(t *testing.T) {
	st := sound()
	st["up 2"].At = 59 * s
	if broken := st.judge(t, "").Broken(); !slices.Equal(broken, []Rule{CallsSurvive}) {
		t.Errorf("it broke %v", broken)
	}
}
