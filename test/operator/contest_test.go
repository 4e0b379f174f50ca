package operator

import (
	"math/bits"
	"testing"
	"time"
)

func TestTwoDevicesWithOneSIMBackOffAndAreReported(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	devices := s.streetOf([]int{0, 0})
	devices.setCalling(true)
	devices.dial("ground-1")
	began := time.Now()
	s.reports("two devices may have one SIM")
	time.Sleep(8 * time.Second)
	// Each device's waits double from a second, after two attaches with none.
	most := 2 * (4 + bits.Len(uint(time.Since(began).Seconds())))
	if attaches := devices.handset(0).attaches + devices.handset(1).attaches; attaches > most {
		t.Errorf("they attached %d times in %v", attaches, time.Since(began))
	}
}
