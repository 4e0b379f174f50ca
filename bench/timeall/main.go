// Command timeall times each of baton's commands and each route of its API once, on running processes, and prints a line for each.
//
// It first has the lab run a federation with phones, calls, usage, texts and dropped calls, and plays live.txt against that.
// It then restores that federation's backup into one that `baton up` runs, and plays lifecycle.txt.
// The lists of commands and routes come from the binary under test, and it exits 1 if the scripts miss one.
//
// Run it as root in a network namespace of its own, since a gateway and a phone add interfaces and routes:
//
//	unshare -n sh -c 'ip link set lo up; go run ./bench/timeall -baton ./baton -subscribers 1000000'
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

var (
	//go:embed live.txt
	liveScript string
	//go:embed lifecycle.txt
	lifecycleScript string
)

// size is that of the federation. A tenth of its subscribers have sessions.
type size struct{ subscribers, shards int }

func main() {
	var s size
	binary := flag.String("baton", "./baton", "the binary to time")
	flag.IntVar(&s.subscribers, "subscribers", 100_000, "a tenth of them have sessions, with usage, texts and histories")
	flag.IntVar(&s.shards, "shards", 1, "of each of three ground cores and two planes")
	flag.Parse()
	if err := run(*binary, s); err != nil {
		fmt.Fprintln(os.Stderr, "timeall:", err)
		os.Exit(1)
	}
}

func run(binary string, s size) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	binary, err = filepath.Abs(binary)
	if err != nil {
		return err
	}
	work, err := os.MkdirTemp("", "timeall")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(work)) }()
	if err := os.Chdir(work); err != nil {
		return err
	}
	t := &timer{binary: binary, values: map[string]string{}, timed: map[string]bool{}}
	if err := t.listCommands(ctx, nil); err != nil {
		return err
	}
	if err := t.playLive(ctx, s); err != nil {
		return err
	}
	if err := t.playLifecycle(ctx); err != nil {
		return err
	}
	return t.verdict()
}
