package main

//go:generate go test -pgo=off -run TestTheReferenceIsCurrent -write-reference

import (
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
	page.Block("`baton COMMAND --help` gives a command's arguments, flags and examples.")
	page.Block("## Conventions")
	page.Block("- A command finds the federation's directory by `--dir`, or `$BATON_DIR`, or else at `./federation`.\n" +
		"- It calls the API with the token in `$BATON_TOKEN`, or else with `secrets/admin.token` from that directory.\n" +
		"- It exits 0 on success, 1 when it ran and the answer was no, and 2 on an error.\n" +
		"- A NAME is a core (`plane-1`), a shard (`plane-1.0`) or a node (`plane-1.0.2`).")
	page.Block("## All commands")
	page.Table("Command", "Purpose")
	for _, cmd := range listed(rootCommand()) {
		var names []string
		for _, sub := range listed(cmd) {
			names = append(names, refdoc.Code(sub.Name()))
		}
		purpose := cmd.Short + "."
		if len(names) > 0 {
			purpose += " Subcommands: " + strings.Join(names, ", ") + "."
		}
		page.Row(refdoc.Code(cmd.Name()), purpose)
	}
	page.Check(t, "../../docs/reference/commands.md")
}

func listed(parent *cobra.Command) []*cobra.Command {
	return slices.DeleteFunc(slices.Clone(parent.Commands()), func(cmd *cobra.Command) bool { return cmd.Hidden })
}

// The manual leaves each command's details to its help.
func TestEveryCommandAndFlagHasHelp(t *testing.T) {
	for commands := listed(rootCommand()); len(commands) > 0; commands = append(commands[1:], listed(commands[0])...) {
		cmd := commands[0]
		if cmd.Short == "" {
			t.Errorf("`%s` does not say what it is for", cmd.CommandPath())
		}
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Usage == "" && !flag.Hidden {
				t.Errorf("`%s --%s` does not say what it is for", cmd.CommandPath(), flag.Name)
			}
		})
	}
}

// quotedCommand matches the arguments of a baton command that begins a line, a code span or a command substitution.
var quotedCommand = regexp.MustCompile("(?m)(?:^ *|`|\\$\\()baton ([a-z][^`|&>#;)\n]*)")

func TestEveryCommandAndFlagInTheManualExists(t *testing.T) {
	guides, err := filepath.Glob("../../docs/guides/*.md")
	if err != nil {
		t.Fatal(err)
	}
	reference, err := filepath.Glob("../../docs/reference/*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range slices.Concat(guides, reference, []string{"../../docs/tutorial.md"}) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		quoted := quotedCommand.FindAllStringSubmatch(string(text), -1)
		if len(quoted) == 0 && !slices.Contains(reference, path) {
			t.Errorf("%s has no command", path)
		}
		for _, match := range quoted {
			cmd, args, err := rootCommand().Find(strings.Fields(match[1]))
			if err != nil || cmd.HasSubCommands() && cmd.Use == cmd.Name() && len(args) > 0 {
				t.Errorf("%s: `baton %s` is no command", path, match[1])
				continue
			}
			cmd.InitDefaultHelpFlag() // as running it does
			for _, arg := range args {
				if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && cmd.Flag(name) == nil {
					t.Errorf("%s: `%s` has no flag %s", path, cmd.CommandPath(), arg)
				}
			}
		}
	}
}
