package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, flightCommand) }

const (
	// stoppedAfter is longer than a packet loop ever sleeps.
	stoppedAfter = 5 * time.Second
	// flightsAtOnce is how many recorders are read at a time.
	flightsAtOnce = 64
)

// flightEntry is an event of one process.
type flightEntry struct {
	Process string `json:"process"`
	flight.Entry
}

// flightSource is a process that has a flight recorder.
type flightSource struct {
	name, ring string
	node       session.NodeID // zero for a phone
}

func flightCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "flight [CORE | NODE | IMSI]...",
		Short: "Show what flight recorders hold: stalls, gaps, and each decision about packets",
		Long: "Merges the flight recorders of those processes by time; by default, of all in the federation.\n" +
			"One on this machine is read from shared memory, also if it is stalled or dead. A node elsewhere is asked through its API.\n" +
			"A gateway, an edge or a `baton phone` can be read only on its own machine.",
	}
	dir := dirFlag(cmd)
	since := cmd.Flags().Duration("since", 10*time.Minute, "how far back to go")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *since <= 0 {
			return fmt.Errorf("--since %v is not above zero", *since)
		}
		t, err := deploy.Load(*dir)
		if err != nil {
			return err
		}
		sources, err := flightSources(t, args)
		if err != nil {
			return err
		}
		entries, problems := readFlights(cmd.Context(), *dir, t, sources, time.Now().Add(-*since))
		if len(problems) == len(sources) {
			return errors.Join(problems...)
		}
		for _, problem := range problems {
			cmd.PrintErrln("Left out:", problem)
		}
		if *asJSON {
			return printJSON(cmd, entries)
		}
		var rows table
		rows.row("UTC", "PROCESS", "KIND", "WHAT")
		for _, e := range entries {
			rows.row(e.At.Format("01-02 15:04:05.000"), e.Process, e.Kind, e.Text)
		}
		return rows.print(cmd)
	}
	return cmd
}

func flightSources(t *federation.Topology, names []string) (sources []flightSource, err error) {
	unmatched := slices.Clone(names)
	for _, id := range t.Nodes() {
		name := t.NodeName(id)
		matches := func(arg string) bool { return arg == name || arg == t.Core(id.Core()).Name }
		if len(names) == 0 && !t.Node(id).Retire || slices.ContainsFunc(names, matches) {
			sources = append(sources, flightSource{name, name, id})
			unmatched = slices.DeleteFunc(unmatched, matches)
		}
	}
	for _, name := range unmatched {
		imsi, err := session.ParseIMSI(name)
		if err != nil {
			return nil, fmt.Errorf("%q is no core or node of the federation, and no IMSI", name)
		}
		sources = append(sources, flightSource{name: name, ring: phoneRing(imsi)})
	}
	return sources, nil
}

// phoneRing names the ring of a `baton phone`. Every user of the machine can list those names.
func phoneRing(imsi session.IMSI) string {
	return fmt.Sprintf("phone-%.4x", sha256.Sum256([]byte(imsi.String())))
}

// readFlights returns the events that lasted until from or later, in order of time, and an error for each source that it could not read.
func readFlights(ctx context.Context, dir string, t *federation.Topology, sources []flightSource, from time.Time) ([]flightEntry, []error) {
	logs, problems := make([]flight.Log, len(sources)), make([]error, len(sources))
	api := sync.OnceValues(func() (*client.Client, error) { return connect(dir) }) // a gateway's machine has no token
	var reading errgroup.Group
	reading.SetLimit(flightsAtOnce)
	for i, s := range sources {
		reading.Go(func() error {
			log, err := s.read(ctx, dir, t, api)
			if err != nil {
				problems[i] = fmt.Errorf("%s: %w", s.name, err)
			}
			logs[i] = log
			return nil
		})
	}
	_ = reading.Wait() // each has left its error in problems
	entries := []flightEntry{}
	for i, log := range logs {
		if log.Overwritten > 0 && len(log.Entries) > 0 {
			log.Entries = append(log.Entries, flight.Entry{At: log.Entries[0].At, Kind: "full", Text: "its earlier events are overwritten"})
		}
		for _, e := range log.Entries {
			if !e.At.Add(time.Duration(e.LastedMs) * time.Millisecond).Before(from) {
				entries = append(entries, flightEntry{sources[i].name, e})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b flightEntry) int { return a.At.Compare(b.At) })
	return entries, slices.DeleteFunc(problems, func(err error) bool { return err == nil })
}

func (s flightSource) read(ctx context.Context, dir string, t *federation.Topology, api func() (*client.Client, error)) (flight.Log, error) {
	path, err := flight.Path(filepath.Join(dir, federation.FileName), s.ring)
	if err != nil {
		return flight.Log{}, err
	}
	recording, unread := flight.ReadFile(path, 0)
	now := mono.Now()
	stopped := now.Sub(recording.AliveAt) > stoppedAfter
	if (unread != nil || stopped) && s.node != 0 && !t.Stateless(s.node) { // it may run on another machine
		log, err := askForFlight(ctx, s.node, api)
		if err == nil || unread != nil {
			return log, err
		}
	}
	if errors.Is(unread, fs.ErrNotExist) {
		return flight.Log{}, errors.New("it has no flight recorder here; run this on its machine, with its --dir")
	}
	if stopped && unread == nil {
		recording.Events = append(recording.Events, flight.Event{At: recording.AliveAt, Lasted: now.Sub(recording.AliveAt), Kind: flight.Down, Reason: flight.NotBack})
	}
	return recording.Log(now, time.Now(), t.NodeName), unread
}

func askForFlight(ctx context.Context, node session.NodeID, api func() (*client.Client, error)) (flight.Log, error) {
	c, err := api()
	if err != nil {
		return flight.Log{}, err
	}
	return c.NodeFlight(ctx, node)
}

// openFlight returns the flight recorder of a process that is starting.
func openFlight(dir, name string, warn func(text string)) *flight.Recorder {
	recorder, err := flight.Open(filepath.Join(dir, federation.FileName), name)
	if err != nil {
		warn(err.Error())
	}
	return recorder
}
