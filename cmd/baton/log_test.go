package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/spf13/cobra"
)

func TestAServersLogOutlivesItsReader(t *testing.T) {
	const inChild = "BATON_TEST_LOG"
	if os.Getenv(inChild) != "" {
		server := &cobra.Command{Run: func(cmd *cobra.Command, _ []string) { narrator(cmd).Print("a line") }}
		server.SetArgs([]string{})
		if err := server.Execute(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
		os.Exit(0)
	}
	reader, writer, err := os.Pipe()
	if err == nil {
		err = reader.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), inChild+"=1"), writer
	if err := child.Run(); err != nil {
		t.Errorf("it ended with %v", err)
	}
	if err := writer.Close(); err != nil {
		t.Error(err)
	}
}
