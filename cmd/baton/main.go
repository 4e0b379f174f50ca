// Command baton is a federated mobile core: its nodes, its operator's tools and its lab.
package main

import (
	"context"
	"crypto/fips140"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/model"

	"baton/internal/base/spool"
)

// commands holds the constructor of every top-level command; each file adds its own.
var commands []func() *cobra.Command

// errVerdict ends the program with status 1: it ran, and the answer was no.
// The command has already said why. Every other error is status 2.
var errVerdict = errors.New("a check failed")

// spooled returns the log of a command that serves. A reader that stalls or ends then costs only lines.
func spooled(w io.Writer, lostFormat string) io.Writer {
	signal.Ignore(syscall.SIGPIPE)
	log := spool.New(w, lostFormat+"\n")
	cobra.OnFinalize(log.Flush)
	return log
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "baton",
		Short:         "A federated mobile core that hands live sessions from core to core",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, command := range commands {
		root.AddCommand(command())
	}
	return root
}

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if fips140.Enforced() {
		fmt.Fprintln(os.Stderr, "baton: GODEBUG=fips140=only forbids X25519, ChaCha20-Poly1305 and counted GCM nonces, which the mesh and the radio use; run without it")
		return 2
	}
	switch cmd, err := rootCommand().ExecuteContextC(ctx); {
	case err == nil:
		return 0
	case errors.Is(err, errVerdict):
		return 1
	case cmd.Flags().Lookup("k") != nil: // a SIM's key may have been given in any place
		fmt.Fprintln(os.Stderr, "baton:", model.WithoutKeys(err))
		return 2
	default:
		fmt.Fprintln(os.Stderr, "baton:", err)
		return 2
	}
}
