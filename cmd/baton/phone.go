package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/operator/simfile"
	"baton/internal/operator/skyfile"
	"baton/internal/phone"
	"baton/internal/phone/tunnel"
	"baton/internal/tun"
)

func init() { commands = append(commands, phoneCommand) }

type phoneOptions struct {
	imsi, texts    string
	at, routes     []string
	every, overlap time.Duration
	steer          bool
	emergency      bool
	cell           uint32

	track             string
	knots, trackSpeed float64
}

func phoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "phone SIM_FILE",
		Short: "Attach one subscriber, and give it a TUN interface",
		Long: "Phone attaches a subscriber of SIM_FILE, a CSV file as `baton subscriber import` takes it, and carries\n" +
			"the packets of a TUN interface until it is interrupted. It must run as root. Without --at it follows the federation's orbit.",
		Example: "  baton phone sims.csv --netns phone\n  baton phone sims.csv --netns phone --at plane-1,plane-2 --every 5s\n  baton phone sims.csv --netns phone --track voyage.gpx",
		Args:    cobra.ExactArgs(1),
	}
	dir, place := dirFlag(cmd), placeFlags(cmd, "baton0")
	var o phoneOptions
	flags := cmd.Flags()
	flags.StringVar(&o.imsi, "imsi", "", "which subscriber of the file (default: the first)")
	flags.StringSliceVar(&o.at, "at", nil, "the `cores` that cover the phone in turn, round and round")
	flags.DurationVar(&o.every, "every", 10*time.Second, "with several cores in --at: the time from one move to the next")
	flags.DurationVar(&o.overlap, "overlap", 2*time.Second, "with --at: how long both cores cover the phone in a move")
	flags.BoolVar(&o.steer, "steer", false, "with --at: move to each core that a line of standard input names")
	flags.StringVar(&o.texts, "texts", "", "keep the texts that come in this `directory`, and send those given to: baton text send --phone")
	flags.BoolVar(&o.emergency, "emergency", false, "reach only the emergency destinations, and wait for no core that has died")
	flags.Uint32Var(&o.cell, "cell", 0, "the cell that the phone is in")
	flags.StringVar(&o.track, "track", "", "sail from cell to cell along the ship's track in this CSV or GPX `file`, starting now")
	flags.Float64Var(&o.knots, "knots", 0, "with --track: the ship's speed, in place of the file's times")
	flags.Float64Var(&o.trackSpeed, "track-speed", 1, "with --track: run through it so many times as fast")
	cmd.MarkFlagsMutuallyExclusive("emergency", "texts")
	cmd.MarkFlagsMutuallyExclusive("track", "at")
	cmd.MarkFlagsMutuallyExclusive("track", "cell")
	flags.StringSliceVar(&o.routes, "route", nil, "`prefixes` to send through the phone (default: other phones and the gateways' routes; 0.0.0.0/0 only with --netns)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		p := tunnel.Phone{Cell: session.Cell(o.cell), Place: *place, TextsDir: o.texts, ForEmergency: o.emergency, Log: narrator(cmd)}
		p.File = filepath.Join(*dir, federation.FileName)
		p.Topology, err = deploy.Load(*dir)
		if err != nil {
			return err
		}
		p.Topology, err = tunnel.StartingTopology(p.Topology, p.File)
		if err != nil {
			return err
		}
		if o.emergency && !p.Topology.HasEmergency() {
			return errors.New("--emergency needs a federation file that lists destinations.emergency")
		}
		p.SIM, err = o.sim(p.Topology, args[0])
		if err != nil {
			return err
		}
		p.Routes, err = parsePrefixes("route", o.routes)
		if err != nil {
			return err
		}
		p.Coverage, err = o.coverage(cmd, p.Topology, p.Log)
		if err != nil {
			return err
		}
		p.Flight = openFlight(*dir, phoneRing(p.SIM.IMSI), func(text string) { p.Log.Print(text) })
		return p.Run(cmd.Context())
	}
	return cmd
}

// placeFlags adds the flags that say where a TUN interface goes.
func placeFlags(cmd *cobra.Command, name string) *tun.Place {
	var place tun.Place
	cmd.Flags().StringVar(&place.Name, "interface", name, "the TUN interface's `name`")
	cmd.Flags().StringVar(&place.Namespace, "netns", "", "put the interface in this network `namespace`, made with ip netns add")
	return &place
}

// narrator prints what happens while a command runs, with the time.
func narrator(cmd *cobra.Command) *log.Logger {
	return log.New(spooled(cmd.OutOrStdout(), "%d lines were lost"), "", log.Ltime)
}

func (o *phoneOptions) sim(t *federation.Topology, path string) (sim phone.SIM, err error) {
	text, err := os.Open(path)
	if err != nil {
		return sim, err
	}
	file, err := simfile.Read(text)
	if err := errors.Join(err, text.Close()); err != nil {
		return sim, fmt.Errorf("%s: %w", path, err)
	}
	i := slices.IndexFunc(file.Rows, func(row simfile.Row) bool {
		return o.imsi == "" || row.IMSI.String() == strings.TrimPrefix(o.imsi, "imsi-")
	})
	if i < 0 {
		return sim, fmt.Errorf("%s has no subscriber %s", path, o.imsi)
	}
	row := file.Rows[i]
	switch {
	case row.KeepKeys:
		return sim, fmt.Errorf("%s has no keys for %v; use the file that was imported, not an export", path, row.IMSI)
	case !strings.HasPrefix(row.IMSI.String(), t.MCC+t.MNC):
		return sim, fmt.Errorf("%v is not of this federation's network, %s-%s", row.IMSI, t.MCC, t.MNC)
	}
	return phone.SIM{IMSI: row.IMSI, K: row.K, OPc: row.OPc}, nil
}

// parsePrefixes reads the values of a flag.
func parsePrefixes(flag string, texts []string) ([]netip.Prefix, error) {
	var prefixes []netip.Prefix
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		if err != nil || !prefix.Addr().Is4() {
			return nil, fmt.Errorf("--%s %q is not an IPv4 prefix such as 192.0.2.0/24", flag, text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func (o *phoneOptions) coverage(cmd *cobra.Command, t *federation.Topology, story *log.Logger) (tunnel.Coverage, error) {
	if o.track == "" && (cmd.Flags().Changed("knots") || cmd.Flags().Changed("track-speed")) {
		return nil, errors.New("--knots and --track-speed need --track")
	}
	if len(o.at) == 0 {
		if o.steer || cmd.Flags().Changed("every") || cmd.Flags().Changed("overlap") {
			return nil, errors.New("--every, --overlap and --steer need --at; without it the orbit moves the phone")
		}
		if o.track != "" {
			return o.voyage(cmd, t)
		}
		return tunnel.UnderSky(t, session.Cell(o.cell))
	}
	var cores []session.CoreID
	for _, name := range o.at {
		core, err := tunnel.ServingCore(t, name)
		if err != nil {
			return nil, err
		}
		cores = append(cores, core)
	}
	tour, err := tunnel.NewTour(cores, o.every, o.overlap)
	if err != nil {
		return nil, err
	}
	if o.steer {
		tour.Follow(t)
		go steer(tour, cmd.InOrStdin(), story)
	}
	return tour, nil
}

func (o *phoneOptions) voyage(cmd *cobra.Command, t *federation.Topology) (tunnel.Coverage, error) {
	usable := func(speed float64) bool { return speed > 0 && speed <= 1e6 }
	if !usable(o.trackSpeed) || cmd.Flags().Changed("knots") && !usable(o.knots) {
		return nil, errors.New("--knots and --track-speed must be above zero, and a million at most")
	}
	track, err := skyfile.ReadTrack(o.track, o.knots)
	if err != nil {
		return nil, err
	}
	return tunnel.NewVoyage(t, track, o.trackSpeed)
}

func steer(tour *tunnel.Tour, input io.Reader, story *log.Logger) {
	words := bufio.NewScanner(input)
	words.Split(bufio.ScanWords)
	for words.Scan() {
		if err := tour.SteerTo(words.Text()); err != nil {
			story.Print(err)
		}
	}
	if err := words.Err(); err != nil {
		story.Print("no more steering: ", err)
	}
}
