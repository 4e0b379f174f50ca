package history

import (
	"errors"
	"io/fs"
	"path/filepath"

	"baton/internal/model/session"
	"baton/internal/network/flight"
)

const flightFile = "flight.json"

// Part says what a process is to a call.
type Part string

// The parts.
const (
	NodePart    Part = "node"
	EdgePart    Part = "edge"
	GatewayPart Part = "gateway"
	PhonesPart  Part = "phones"
)

// PhonesOf returns what stands for a crowd's phones in a Flight, beside the nodes of its gateway. No node has that identifier.
func PhonesOf(gateway session.CoreID) session.NodeID { return gateway.Shard(1).Node(0) }

// Flight is what one flight recorder has held over a run.
type Flight struct {
	Node   session.NodeID `json:"node"`
	Name   string         `json:"name"`
	Part   Part           `json:"part"`
	Crowd  int            `json:"crowd"`            // of phones or a gateway
	Core   session.CoreID `json:"core,omitempty"`   // that an edge belongs to
	Crowds []int          `json:"crowds,omitempty"` // that have a gNB at an edge
	// InCrowd says that a gateway runs in its crowd's process.
	InCrowd bool `json:"in_crowd,omitempty"`
	flight.Recording
}

type flights struct {
	Format  int      `json:"format"`
	Flights []Flight `json:"flights"`
}

// WriteFlights saves the flight recorders of one host's processes.
func WriteFlights(dir string, all []Flight) error {
	return writeJSON(filepath.Join(dir, flightFile), flights{Format, all})
}

// ReadFlights reads them. An earlier release's history has none.
func ReadFlights(dir string) ([]Flight, error) {
	var f flights
	err := ReadJSON(filepath.Join(dir, flightFile), &f)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return f.Flights, err
}
