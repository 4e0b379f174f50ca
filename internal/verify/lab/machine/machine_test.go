package machine

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func ms(n int) mono.Time { return mono.Time(time.Duration(n) * time.Millisecond) }

func TestEachKindOfSickMachineIsNamed(t *testing.T) {
	trials := slices.Repeat([]Trial{{Record{Mean: Load{Received: 60_000}}, 900}}, 9)
	trials[0] = Trial{Record{Mean: Load{Stolen: 0.1, Received: 20_000}, Stalls: []Stall{{Of: Processor, Until: ms(300)}}}, 300}
	trials[1].Stalls = []Stall{{Of: Network, From: ms(1000), Until: ms(1301)}}
	trials[2].Mean.Stolen = 0.11
	trials[3].HashMBPerS = 299
	trials[4].Mean.Received = 19_999
	want := []string{
		"", "its network stalled for 301 ms", "11% of its time was stolen", "a processor hashed 299 MB a second, and the median one 900",
		"it received 19999 packets a second, and the median host 60000", "", "", "", "",
	}
	if got := Diagnose(trials); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestTimeThatIsStolenFromAllAlikeMakesNoMachineSick(t *testing.T) {
	trials := slices.Repeat([]Trial{{Record{Mean: Load{Stolen: 0.13}}, 900}}, 3)
	trials[2].Mean.Stolen = 0.24
	if got := Diagnose(trials); !slices.Equal(got, []string{"", "", "24% of its time was stolen"}) {
		t.Errorf("got %q", got)
	}
}

func TestAStallGetsTheHighestLoadOfTheSecondBeforeIt(t *testing.T) {
	l := loads{
		{at: ms(0)}, {at: ms(500), busy: 4, sent: 9000}, {at: ms(1000), busy: 5, idle: 3, sent: 9500},
		{at: ms(1500), busy: 7, idle: 5, sent: 9600}, {at: ms(2000), busy: 11, idle: 5, sent: 99_000},
	}
	if got := l.before(ms(1600)); got != (Load{Busy: 0.5, Sent: 1000}) {
		t.Errorf("got %+v", got)
	}
}
