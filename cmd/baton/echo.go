package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab"
	"baton/internal/verify/lab/echo"
)

func labEchoCommand() *cobra.Command {
	var (
		entries           []string
		self, port, links int
		lasts, stall      time.Duration
	)
	cmd := &cobra.Command{
		Use:   "echo --hosts a,b,c --host-index N",
		Short: "Watch the network between the hosts of a run with plain UDP echoes",
		Long:  "Start it on every host. When its time is up, or it is interrupted, it prints a line for each of its links and each stall, with times in UTC.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hosts, err := lab.ParseHosts(entries)
			if err != nil {
				return err
			}
			if len(hosts) < 2 || self < 0 || self >= len(hosts) || links < 1 {
				return errors.New("echo needs two --hosts or more, a --host-index among them, and --links of at least 1")
			}
			peers, err := echoPeers(hosts, self, port, links)
			if err != nil {
				return err
			}
			conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), lasts)
			defer cancel()
			watched, err := echo.Watch(ctx, conn, peers)
			_, unwritten := io.WriteString(cmd.OutOrStdout(), echo.Report(hosts[self].Name, watched, stall))
			return errors.Join(err, unwritten)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&entries, "hosts", nil, "the machines, as for run")
	flags.IntVar(&self, "host-index", 0, "this machine's place in --hosts, from 0")
	flags.IntVar(&port, "port", 7399, "the UDP port on every host")
	flags.IntVar(&links, "links", 9, "how many other hosts this one probes, each every 20 ms")
	flags.DurationVar(&lasts, "for", 10*time.Minute, "how long to watch")
	flags.DurationVar(&stall, "stall", 100*time.Millisecond, "a longer wait for an answer is a stall")
	return cmd
}

func echoPeers(hosts []lab.Host, self, port, links int) (peers []echo.Peer, err error) {
	for _, host := range lab.EchoPeers(len(hosts), self, links) {
		name := hosts[host].Name
		address, err := net.ResolveUDPAddr("udp4", net.JoinHostPort(name, strconv.Itoa(port)))
		if err != nil {
			return nil, fmt.Errorf("host %s: %w", name, err)
		}
		peers = append(peers, echo.Peer{Name: name, Address: address.AddrPort()})
	}
	return peers, nil
}
