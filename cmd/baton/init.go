package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, initCommand, addPlaneCommand) }

type initOptions struct {
	layout                        deploy.Layout
	pool                          string
	hosts, gnbs, edges, n3s       []string
	from, sky                     string
	ground                        *groundFiles
	fromBackup, keysFrom, stopped string
	poolUnused                    bool
	backup                        *backup.Backup // that of fromBackup, once plan has opened it
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a federation: its file, authorities, node credentials and tokens",
		Example: "  baton init\n  baton init --mcc 310 --mnc 150 --ground 3 --planes 12 --host 10.0.0.1,10.0.0.2,10.0.0.3\n" +
			"  baton init --dir new --from-backup backup --keys-from old --stopped-at now --pool 10.192.0.0/10",
		Args: cobra.NoArgs,
	}
	dir := dirFlag(opensBackups(cmd))
	o := initOptions{layout: deploy.DefaultLayout()}
	l, flags := &o.layout, cmd.Flags()
	flags.StringVar(&l.MCC, "mcc", l.MCC, "mobile country code")
	flags.StringVar(&l.MNC, "mnc", l.MNC, "mobile network code, of 2 or 3 digits")
	flags.IntVar(&l.Grounds, "ground", l.Grounds, "ground cores")
	flags.IntVar(&l.Planes, "planes", l.Planes, "planes")
	flags.IntVar(&l.GroundShards, "shards", l.GroundShards, "shards of each ground core")
	flags.IntVar(&l.Replicas, "replicas", l.Replicas, "nodes of each shard; fixed once it runs")
	flags.DurationVar(&l.Lease, "lease", l.Lease, "how long a cut-off core keeps serving")
	flags.Uint16Var(&l.FirstPort, "port", l.FirstPort, "the first node's port, UDP and TCP; the others follow")
	flags.BoolVar(&l.WithoutOrbit, "no-orbit", false, "leave out the constellation; coverage plans then come through the API")
	flags.StringVar(&o.sky, "sky", "", "the constellation: a YAML file, or one of "+strings.Join(orbit.Names(), ", ")+" (default ring); its shells set the number of planes")
	o.ground = groundFlags(cmd)
	for _, part := range []string{"sky", "satellites", "named", "cells", "stations"} {
		cmd.MarkFlagsMutuallyExclusive(part, "no-orbit")
	}
	flags.StringSliceVar(&o.hosts, "host", []string{l.Hosts[0].String()}, "IPv4 addresses that the nodes are dealt out to; with several, the APIs listen there too, under TLS")
	flags.StringSliceVar(&o.gnbs, "gnb", nil, "IPv4 addresses of standard 5G base stations, with gNB IDs from 1; each gets an edge, in front of the planes in turn")
	flags.StringSliceVar(&o.edges, "edge", nil, "the address at which each of those reaches its edge (default 127.0.1.1, 127.0.1.2 and so on)")
	flags.StringSliceVar(&o.n3s, "n3", nil, "the address of each edge's N3, if it differs from that. It must, with --mirror and several hosts.")
	flags.BoolVar(&o.layout.Mirrors, "mirror", false, "give each edge a second node, which takes over its calls; with several hosts, its addresses must be free ones of their link")
	flags.BoolVar(&l.Access.NullScheme, "null-scheme", false, "let standard phones send their IMSI in clear, as test UEs do by default")
	flags.StringVar(&o.pool, "pool", l.Pool.String(), "the phones' addresses, shared out among the ground cores")
	flags.StringVar(&o.from, "from", "", "take the cores, nodes and pools from this federation file")
	flags.StringVar(&o.fromBackup, "from-backup", "", "make the successor of the federation that this backup was taken from")
	flags.StringVar(&o.keysFrom, "keys-from", "", "with --from-backup: the directory of the federation that ran last, with its secrets/home.key and secrets/backup.key")
	flags.StringVar(&o.stopped, "stopped-at", "", "with --from-backup: when the last old node stopped for good, as 2027-01-05T10:00:00Z or now")
	flags.BoolVar(&o.poolUnused, "pool-never-used", false, "with --keys-from a directory that has only secrets/: no earlier restore has had these addresses")
	cmd.MarkFlagsRequiredTogether("from-backup", "keys-from", "stopped-at")
	for _, shape := range []string{"mcc", "mnc", "ground", "planes", "shards", "replicas", "lease", "port", "no-orbit", "sky", "satellites", "named", "cells", "stations", "host", "gnb", "edge", "n3", "mirror", "null-scheme"} {
		cmd.MarkFlagsMutuallyExclusive(shape, "from")
		cmd.MarkFlagsMutuallyExclusive(shape, "from-backup")
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		f, keys, err := o.plan(cmd)
		if err != nil {
			return err
		}
		t, err := deploy.CreateWithKeys(*dir, f, keys)
		if err != nil {
			return err
		}
		in := dirGiven(cmd)
		next := "baton up" + in
		if here := (deploy.Machine{Topology: t}); slices.ContainsFunc(t.Nodes(), func(id session.NodeID) bool { return !t.Is(id.Core(), federation.Gateway) && !here.Has(id) }) {
			next = "give each machine what `baton bundle HOST` writes, and on each, at about the same time: baton up --first-start" + in
		}
		if o.fromBackup != "" {
			next += ", and then baton restore " + o.fromBackup + in + trustGiven(cmd)
			if err := backup.NoteSuccessor(o.keysFrom, t); err != nil {
				cmd.PrintErrf("%s does not know of this federation, so take the keys for any later restore from %s: %v\n", o.keysFrom, *dir, err)
			}
			if !o.backup.ReachesPhones(t) {
				cmd.PrintErrf("Native phones may not get this federation's file by radio. Give each what `baton bundle --phone%s` writes.\n", in)
			}
		}
		return say(cmd, "Made %s: network %s-%s, %d cores, %d nodes.\nKeep a copy of %s somewhere safe: SIMs and backups are useless without it.\nNext: %s",
			filepath.Join(*dir, federation.FileName), t.MCC, t.MNC, len(t.Cores), len(t.Nodes()), filepath.Join(*dir, "secrets"), next)
	}
	return cmd
}

// plan returns the federation file and the keys that the options ask for.
func (o *initOptions) plan(cmd *cobra.Command) (f federation.File, keys deploy.HomeKeys, err error) {
	o.layout.Pool, err = netip.ParsePrefix(o.pool)
	if err != nil {
		return f, keys, fmt.Errorf("--pool %q is not a prefix such as 100.64.0.0/10", o.pool)
	}
	o.layout.Hosts, err = parseHosts(o.hosts)
	if err != nil {
		return f, keys, err
	}
	o.layout.GNBs, err = parseAddresses("gnb", o.gnbs)
	if err != nil {
		return f, keys, err
	}
	o.layout.N3s, err = parseAddresses("n3", o.n3s)
	if err != nil {
		return f, keys, err
	}
	o.layout.Edges, err = parseAddresses("edge", o.edges)
	if err != nil {
		return f, keys, err
	}
	if o.from == "" && o.fromBackup == "" {
		f, err = o.fresh(cmd)
		return f, deploy.NewHomeKeys(), err
	}
	keys = deploy.NewHomeKeys()
	var b *backup.Backup
	if o.fromBackup != "" {
		b, keys, err = openBackup(cmd, o.fromBackup, o.keysFrom)
		if err != nil {
			return f, keys, err
		}
		f = b.Topology.File
		f.Cores, f.Revision, f.Credentials = slices.Clone(f.Cores), 0, nil
		if last, err := deploy.Load(o.keysFrom); err == nil && o.from == "" && !reflect.DeepEqual(last.Cores, f.Cores) {
			cmd.PrintErrf("The layout is the backup's, and has changed since. For the latest, give --from %s.\n", filepath.Join(o.keysFrom, federation.FileName))
		}
	}
	if o.from != "" {
		f, err = deploy.ReadLayout(o.from)
	}
	if err != nil {
		return f, keys, err
	}
	if b == nil {
		f, err = o.refounded(cmd, f, o.layout.Pool)
		return f, keys, err
	}
	f, err = o.succeed(cmd, b, keys, f)
	if err != nil {
		return f, keys, err
	}
	o.backup = b
	err = keys.InheritPhones(o.keysFrom)
	return f, keys, err
}

// fresh returns the federation file that the layout and the sky make.
func (o *initOptions) fresh(cmd *cobra.Command) (federation.File, error) {
	if o.sky == "" && !o.ground.given() {
		return o.layout.File()
	}
	sky, err := o.ground.toFly(o.sky, nil)
	if err != nil {
		return federation.File{}, err
	}
	if !cmd.Flags().Changed("planes") {
		o.layout.Planes = cmp.Or(sky.Planes(), o.layout.Planes)
	}
	f, err := o.layout.File()
	f.Orbit = sky
	return f, err
}

// refounded suits a layout to a new federation. The pool counts only if the operator gave one.
func (o *initOptions) refounded(cmd *cobra.Command, layout federation.File, pool netip.Prefix) (federation.File, error) {
	f := layout.Clone()
	if cmd.Flags().Changed("pool") {
		if err := deploy.SharePool(&f, pool); err != nil {
			return f, err
		}
	}
	f.Refound()
	return f, nil
}

// succeed returns the successor of the backup's federation. If the free private addresses are too few for its IMS,
// it takes half the pool, as long as that has two addresses for each subscriber.
func (o *initOptions) succeed(cmd *cobra.Command, b *backup.Backup, keys deploy.HomeKeys, layout federation.File) (f federation.File, err error) {
	if err := cmp.Or(b.CheckBackupKey(keys.Backup), b.Recall(o.keysFrom, o.poolUnused), b.CheckStopped(cmd.Context())); err != nil {
		return f, err
	}
	now := time.Now()
	stopped := now
	if o.stopped != "now" {
		stopped, err = time.Parse(time.RFC3339, o.stopped)
		if err != nil {
			return f, fmt.Errorf("--stopped-at %q is not now, or a time such as %s", o.stopped, now.UTC().Format(time.RFC3339))
		}
	}
	pool := o.layout.Pool.Masked()
	succeedIn := func(pool netip.Prefix) (federation.File, error) {
		f, err := o.refounded(cmd, layout, pool)
		if err == nil {
			err = b.Successor(&f, keys.Home, stopped, now)
		}
		return f, err
	}
	f, err = succeedIn(pool)
	if half := netip.PrefixFrom(pool.Addr(), pool.Bits()+1); errors.Is(err, backup.ErrNoIMSRanges) && cmd.Flags().Changed("pool") && 1<<(32-half.Bits()) >= 2*b.Subscribers {
		if narrower, failure := succeedIn(half); failure == nil {
			cmd.PrintErrf("The pool is %v, since no wider ranges are free for the IMS.\n", half)
			f, err = narrower, nil
		}
	}
	if ims := f.Access.IMS; err == nil && ims.Addresses != layout.Access.IMS.Addresses {
		cmd.PrintErrf("Phones may still hold the old addresses of the IMS. Route %v for IMS sessions, and %v for emergency sessions.\n", ims.Addresses, ims.EmergencyAddresses)
	}
	return f, err
}

func parseHosts(texts []string) ([]netip.Addr, error) { return parseAddresses("host", texts) }

func parseAddresses(flag string, texts []string) ([]netip.Addr, error) {
	hosts := make([]netip.Addr, len(texts))
	for i, text := range texts {
		var err error
		hosts[i], err = netip.ParseAddr(text)
		if err != nil || !hosts[i].Is4() || hosts[i].IsUnspecified() {
			return nil, fmt.Errorf("--%s %q is not the IPv4 address of a machine", flag, text)
		}
	}
	return hosts, nil
}

func addPlaneCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add-plane [NAME]", Short: "Add a plane to the federation", Args: cobra.MaximumNArgs(1)}
	dir := dirFlag(cmd)
	hostTexts := cmd.Flags().StringSlice("host", nil, "IPv4 addresses for its nodes (default: the hosts that the federation has)")
	sky := cmd.Flags().String("sky", "", "a YAML file of the sky with the new plane in it; the ring needs none")
	withoutMajorityFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		hosts, err := parseHosts(*hostTexts)
		if err != nil {
			return err
		}
		return withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) error {
			if err := readyToPublish(cmd.Context(), r); err != nil {
				return err
			}
			t := new(*r.Client.Topology())
			if *sky != "" {
				t.Orbit, err = new(groundFiles).toFly(*sky, t.Orbit)
				if err != nil {
					return err
				}
			}
			t, err := deploy.WithPlane(t, append(args, "")[0], hosts)
			if err != nil {
				return err
			}
			if err := r.Publish(cmd.Context(), t.File); err != nil {
				return err
			}
			plane := t.Cores[len(t.Cores)-1]
			if slices.ContainsFunc(t.Nodes(), func(id session.NodeID) bool { return id.Core() == plane.ID && !r.Machine.Has(id) }) {
				return say(cmd, "Added %[1]s. Give each of its machines what `baton bundle HOST` writes.\nNext, on each of those, at about the same time: baton up --first-start %[1]s%[2]s",
					plane.Name, dirGiven(cmd))
			}
			return say(cmd, "Added %[1]s.\nNext: baton up %[1]s%[2]s", plane.Name, dirGiven(cmd))
		})(cmd, nil)
	}
	return cmd
}
