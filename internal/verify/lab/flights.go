package lab

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

// gatherEvery is far less than a process takes to fill its flight recorder.
const gatherEvery = 5 * time.Second

// flights gathers the flight recorders of this host's processes.
type flights struct {
	mu    sync.Mutex
	all   []history.Flight
	paths []string // of their rings
}

// listFlights finds this host's recorders, and removes any that an earlier run in the same directory has left.
func (r *run) listFlights() error {
	placed, f := r.place(r.topology), &r.flights
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		f.all = append(f.all, history.Flight{Node: id, Name: r.topology.NodeName(id), Part: history.NodePart})
	}
	for _, e := range r.Plan.Edges {
		for _, id := range e.Members() {
			if r.edges[id] != nil {
				f.all = append(f.all, history.Flight{Node: id, Name: r.topology.NodeName(id), Part: history.EdgePart, Core: e.Core, Crowds: e.Crowds})
			}
		}
	}
	for i, c := range r.Plan.Crowds {
		if r.hostOfCrowd[i] == r.HostIndex {
			f.all = append(f.all, history.Flight{Node: history.PhonesOf(c.Gateway), Name: r.Plan.Federation.CoreName(c.Gateway), Part: history.PhonesPart, Crowd: i})
		}
		for replica := range r.Plan.Federation.Gateways {
			if id := c.Gateway.Shard(0).Node(replica); placed[id] == r.HostIndex {
				f.all = append(f.all, history.Flight{Node: id, Name: r.topology.NodeName(id), Part: history.GatewayPart, Crowd: i, InCrowd: !r.gatewaysApart()})
			}
		}
	}
	for i := range f.all {
		path, err := flight.Path(filepath.Join(r.federationDir(), federation.FileName), f.all[i].Name)
		if err != nil {
			return err
		}
		f.paths = append(f.paths, path)
	}
	return f.remove()
}

// keepGathering lets a long run keep more than a ring holds.
func (r *run) keepGathering(ctx context.Context) {
	for sleep(ctx, gatherEvery) == nil {
		if err := r.flights.gather(); err != nil {
			r.abort(err)
		}
	}
}

func (f *flights) gather() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, path := range f.paths {
		had := &f.all[i].Recording
		news, err := flight.ReadFile(path, had.Next)
		if errors.Is(err, fs.ErrNotExist) { // it has not started yet
			continue
		}
		if err != nil {
			return err
		}
		news.Events = append(had.Events, news.Events...)
		news.Overwritten += had.Overwritten
		*had = news
	}
	return nil
}

// saveFlights writes the recorders into the history. A node knows a radio by its address, and the history by whose it is.
func (r *run) saveFlights() error {
	if err := r.flights.gather(); err != nil {
		return err
	}
	radios := map[uint64]session.NodeID{}
	for _, c := range r.Plan.Crowds {
		radios[flight.PackAddress(r.phones.RadioAddress(r.topology, c.Gateway.Shard(0).Node(0)))] = history.PhonesOf(c.Gateway)
	}
	for _, e := range r.Plan.Edges {
		radios[flight.PackAddress(r.topology.MeshAddress(e.Node()))] = e.Node()
	}
	r.flights.mu.Lock()
	defer r.flights.mu.Unlock()
	for _, f := range r.flights.all {
		for i, e := range f.Events {
			if e.Kind == flight.Gap && e.Peer == 0 {
				f.Events[i].Peer = radios[e.Value]
			}
		}
	}
	return history.WriteFlights(history.Dir(r.Out), r.flights.all)
}

func (f *flights) remove() (err error) {
	for _, path := range f.paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
