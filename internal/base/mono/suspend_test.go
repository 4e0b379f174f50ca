package mono

import (
	"testing"
	"time"
)

func TestASuspendCountsAndASettingOfTheClockDoesNot(t *testing.T) {
	var set, slept time.Duration
	was := machine.last.Load()
	machine.wallLead = func() time.Duration { return wallLead() + set + slept }
	machine.bootLead = func() time.Duration { return bootLead() + slept }
	t.Cleanup(func() {
		machine.wallLead, machine.bootLead = wallLead, bootLead
		machine.last.Store(was)
	})
	before := Now()
	set = 24 * time.Hour
	if passed := Now().Sub(before); passed < 0 || passed > time.Hour {
		t.Errorf("setting the wall clock has moved it by %v", passed)
	}
	slept = 2 * time.Hour
	if passed := Now().Sub(before); passed < slept-grain || passed > slept+time.Hour {
		t.Errorf("a suspend of %v has moved it by %v", slept, passed)
	}
}
