package main

//go:generate go test -pgo=off -run TestTheReferenceIsCurrent -write-reference

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton/internal/base/refdoc"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	var page refdoc.Page
	page.Block("# Commands")
	page.Block("A command finds the federation's directory by `--dir`, or `$BATON_DIR`, or else at `./federation`. " +
		"It calls the API with the token in `$BATON_TOKEN`, or else with `secrets/admin.token` from that directory.")
	page.Block("It exits 0 on success, 1 when it ran and the answer was no, and 2 on an error.")
	describeCommands(&page, rootCommand(), "##")
	page.Check(t, "../../docs/reference/commands.md")
}

func describeCommands(page *refdoc.Page, parent *cobra.Command, heading string) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		page.Block(heading + " " + cmd.CommandPath())
		if cmd.Use != cmd.Name() {
			page.Block("    " + parent.CommandPath() + " " + cmd.Use)
		}
		if cmd.Long != "" && !strings.HasPrefix(cmd.Long, cmd.Short) {
			page.Block(cmd.Short + ".")
		}
		page.Block(cmp.Or(cmd.Long, cmd.Short+"."))
		if cmd.Example != "" {
			page.Block("```sh\n" + cmd.Example + "\n```")
		}
		describeFlags(page, cmd)
		describeCommands(page, cmd, heading+"#")
	}
}

func describeFlags(page *refdoc.Page, cmd *cobra.Command) {
	var rows [][]string
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Hidden || flag.Name == "dir" {
			return
		}
		value, meaning := pflag.UnquoteUsage(flag)
		if !slices.Contains([]string{"", "false", "0", "0s", "[]"}, flag.DefValue) {
			meaning += " (default " + flag.DefValue + ")"
		}
		rows = append(rows, []string{refdoc.Code(strings.TrimSpace("--" + flag.Name + " " + value)), meaning})
	})
	if len(rows) > 0 {
		page.Table("Flag", "Meaning")
	}
	for _, row := range rows {
		page.Row(row...)
	}
}

// quotedCommand matches the arguments of a baton command that begins a line, a code span or a command substitution.
var quotedCommand = regexp.MustCompile("(?m)(?:^ *|`|\\$\\()baton ([a-z][^`|&>#;)\n]*)")

func TestEveryCommandAndFlagInTheGuidesExists(t *testing.T) {
	pages, err := filepath.Glob("../../docs/guides/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range append(pages, "../../docs/tutorial.md") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		quoted := quotedCommand.FindAllStringSubmatch(string(text), -1)
		if len(quoted) == 0 {
			t.Errorf("%s has no command", path)
		}
		for _, match := range quoted {
			cmd, args, err := rootCommand().Find(strings.Fields(match[1]))
			if err != nil || cmd.HasSubCommands() && cmd.Use == cmd.Name() && len(args) > 0 {
				t.Errorf("%s: `baton %s` is no command", path, match[1])
				continue
			}
			for _, arg := range args {
				if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && cmd.Flag(name) == nil {
					t.Errorf("%s: `%s` has no flag %s", path, cmd.CommandPath(), arg)
				}
			}
		}
	}
}
