package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"

	"baton/internal/verify/lab/echo"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/machine"
	"baton/internal/verify/lab/meet"
	"baton/internal/verify/lab/rig"
)

// monitoredLinks is how many other hosts each exchanges datagrams with.
const monitoredLinks = 4

// EchoPeers picks some of the other hosts, evenly spaced round the list.
func EchoPeers(hosts, self, links int) (peers []int) {
	links = min(links, hosts-1)
	for i := range links {
		peers = append(peers, (self+1+i*(hosts-1)/links)%hosts)
	}
	return peers
}

// machineAt says how this host meets its peers at a UDP port.
func (r *run) machineAt(port int) machine.Config {
	cfg := machine.Config{Processors: r.processors}
	for _, host := range EchoPeers(len(r.Hosts), r.HostIndex, monitoredLinks) {
		cfg.Listen = rig.Bound(netip.AddrPortFrom(r.addresses[r.HostIndex], uint16(port)))
		cfg.Peers = append(cfg.Peers, echo.Peer{Name: r.Hosts[host].Name, Address: netip.AddrPortFrom(r.addresses[host], uint16(port))})
	}
	return cfg
}

// monitor starts `baton lab monitor`, and returns what stops it.
func (r *run) monitor() (stop func() (*machine.Record, error), err error) {
	config, err := json.Marshal(r.machineAt(r.Port))
	if err != nil {
		return nil, err
	}
	var said bytes.Buffer
	cmd := exec.Command(r.Binary, "lab", "monitor", string(config))
	cmd.Stdout = &said
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	p, err := r.spawn(0, "monitor", cmd)
	if err != nil {
		return nil, err
	}
	return func() (record *machine.Record, err error) {
		_ = input.Close() // that fails only if it has ended
		if <-p.exited; p.err != nil {
			return nil, p.obituary()
		}
		record = new(machine.Record)
		return record, json.Unmarshal(said.Bytes(), record)
	}, nil
}

// tryMachines loads all the hosts at once, before any has a process of the federation. It fails if one is sick.
func (r *run) tryMachines(ctx context.Context) error {
	if r.Trial == 0 || r.rejoined {
		return nil
	}
	if err := r.barrier(ctx, "to-be-tried"); err != nil {
		return err
	}
	r.say("trying the machines under full load for %v", r.Trial)
	stop, err := r.monitor()
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, r.Trial)
	defer cancel()
	speed, failed := machine.Strain(limited, r.machineAt(r.Port+1))
	record, err := stop()
	if err := errors.Join(failed, err); err != nil {
		return err
	}
	r.machine = &history.Machine{Name: r.Hosts[r.HostIndex].Name, Trial: machine.Trial{Record: *record, HashMBPerS: speed}}
	r.say("this one received %.0f packets a second, hashed %.0f MB a second on each processor, and stalled %d times", record.Mean.Received, speed, len(record.Stalls))
	if err := meet.Post(ctx, r.board, noteOf("tried", r.HostIndex), r.machine.Trial); err != nil {
		return err
	}
	return r.phase(ctx, "tried", func() error { return r.diagnose(ctx) })
}

func (r *run) diagnose(ctx context.Context) error {
	trials, err := collect[machine.Trial](ctx, r, "tried", indexesOf(r.Hosts, anyHost), hostPatience)
	if err != nil {
		return err
	}
	var sick []string
	for host, fault := range machine.Diagnose(trials) {
		if fault != "" {
			sick = append(sick, fmt.Sprintf("\n    host %d (%s): %s", host, r.Hosts[host].Name, fault))
		}
	}
	if len(sick) > 0 && r.KeepSick {
		r.say("these machines are sick, and play all the same:%s", strings.Join(sick, ""))
	} else if len(sick) > 0 {
		return errors.New("these machines failed their trial; replace them, and start again:" + strings.Join(sick, ""))
	}
	return nil
}

// monitored does the timed part of a run under a monitor, if the machine has had its trial.
func (r *run) monitored(timed func() error) error {
	if r.machine == nil {
		return timed()
	}
	stop, err := r.monitor()
	if err != nil {
		return err
	}
	failed := timed()
	record, err := stop()
	if err == nil {
		r.machine.Record = *record
	}
	return errors.Join(failed, err)
}
