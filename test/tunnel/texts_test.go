package tunnel

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/phone/tunnel"
)

func TestAPhoneGetsEachTextOnceThroughAKillAndARestart(t *testing.T) {
	const number = "447700900001"
	n := newNetwork(t).up()
	header, row, _ := strings.Cut(strings.TrimSpace(sims), "\n")
	row, _, _ = strings.Cut(row, "\n")
	n.write("sims.csv", header+",msisdn\n"+row+","+number+"\n")
	n.operate("subscriber", "import", "sims.csv")
	n.operate("application", "put", "weather", "7000")
	switchOn := func() {
		n.phone = n.core.start(n.baton, "phone", "sims.csv", "--netns", n.handset.name, "--at", "plane-1", "--texts", "texts")
		n.phone.says("a text has come from 7000", 1)
	}
	want := []string{"Gale warning", strings.Repeat("шторм 🌊", 100), "after a kill", "to myself", "delivered", "after a stop", "unknown_number"}

	n.operate("text", "send", number, want[0], "--application", "weather")
	switchOn()
	n.operate("text", "send", number, want[1], "--phone", "texts")
	n.phone.says("a text has come from "+number, 1)
	_ = n.phone.cmd.Process.Kill() // it is running
	n.phone.finish()

	n.operate("text", "send", number, want[2], "--application", "weather")
	switchOn()
	n.operate("text", "send", number, want[3], "--phone", "texts", "--report")
	n.phone.says(": delivered", 1)
	n.phone.interrupt()

	n.operate("text", "send", number, want[5], "--application", "weather")
	switchOn()
	n.operate("text", "send", "123", "astray", "--phone", "texts")
	n.phone.says(": unknown_number", 1)

	inbox, err := os.ReadFile(filepath.Join(n.dir, "texts", tunnel.InboxFile))
	var got []string
	for line := range strings.Lines(string(inbox)) {
		var l tunnel.Letter
		if err := json.Unmarshal([]byte(line), &l); err != nil {
			t.Fatal(err)
		}
		got = append(got, l.Text+l.Outcome)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the inbox has %q: %v", got, err)
	}
}
