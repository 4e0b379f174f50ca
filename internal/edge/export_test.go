package edge

import (
	"fmt"
	"io"
)

// SetRand replaces the source of TMSIs and TEIDs.
func (e *Edge) SetRand(r io.Reader) { e.rand = r }

// Holds lists what the edge keeps for UEs. It is empty if that is nothing.
func (e *Edge) Holds() string {
	counts := [...]int{len(e.connections), len(e.tunnels), len(e.byDownlink), len(e.byPhone), len(e.byTMSI), len(e.timers), len(e.dormants), len(e.dormantNames), len(e.fetches), e.registering, len(e.residents)}
	if counts == [len(counts)]int{} {
		return ""
	}
	return fmt.Sprint("connections, tunnels, downlinks, phones, TMSIs, timers, dormants, their names, fetches, registering and registered UEs: ", counts)
}
