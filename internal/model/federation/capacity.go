package federation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxCapacity bounds each figure of a Capacity.
const MaxCapacity = 100_000_000

// Capacity is what the operator knows of a core's limits. A figure of zero is not known, and its shards then go by what they measure.
type Capacity struct {
	Calls      int `yaml:"calls,omitempty"`       // the calls that each shard may serve
	FeederMbit int `yaml:"feeder_mbit,omitempty"` // Mbit/s each way between the core and its anchors, for all its shards
	RadioMbit  int `yaml:"radio_mbit,omitempty"`  // Mbit/s each way between the core and its phones, for all its shards
	Datagrams  int `yaml:"datagrams,omitempty"`   // the datagrams a second that each node's network passes each way

	TransitCalls int `yaml:"transit_calls,omitempty"` // ground or gateway: the calls that each node may carry as an anchor or a gateway
}

func (c Capacity) String() string {
	var parts []string
	add := func(figure int, format string) {
		if figure != 0 {
			parts = append(parts, fmt.Sprintf(format, figure))
		}
	}
	add(c.Calls, "%d calls a shard")
	add(c.FeederMbit, "%d Mbit/s of feeder")
	add(c.RadioMbit, "%d Mbit/s of radio")
	add(c.Datagrams, "%d datagrams a second at each node")
	add(c.TransitCalls, "%d calls through each node")
	if parts == nil {
		return "what it measures"
	}
	return strings.Join(parts, ", ")
}

func (f *File) validateCapacity(c *Core) error {
	has := c.Capacity
	figures := []int{has.Calls, has.FeederMbit, has.RadioMbit, has.Datagrams, has.TransitCalls}
	switch {
	case has == Capacity{}:
		return nil
	case !c.Kind.Serves() && c.Kind != Retired && has != Capacity{TransitCalls: has.TransitCalls}:
		return errors.New("only a plane or a ground core has a capacity, but for a gateway's transit_calls")
	case has.TransitCalls != 0 && c.Kind != Ground && c.Kind != Gateway && c.Kind != Retired:
		return errors.New("only a ground core or a gateway has transit_calls")
	case slices.Min(figures) < 0, slices.Max(figures) > MaxCapacity:
		return fmt.Errorf("each figure of a capacity must be from 1 to %d", MaxCapacity)
	}
	return nil
}
