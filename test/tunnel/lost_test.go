package tunnel

import (
	"fmt"
	"strings"
	"testing"
)

// The plane stays dead, and its lease outlasts the test's patience. So only the phone's renunciation can bring the session back.
func TestACallAndADownloadSurviveTheDeathOfTheirPlane(t *testing.T) {
	for name, c := range map[string]struct {
		fail     func(*network)
		survivor string
	}{
		"the one that it is leaving": {func(n *network) {
			n.killPlane("plane-1")
			n.steer("plane-2")
		}, "plane-2"},
		"the one that it has moved to": {func(n *network) {
			n.move("plane-2")
			n.killPlane("plane-2")
		}, "plane-1"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, "iperf3", "sipp").connectWith("5m")
			n.handset.run("nft", `table ip test { counter downloaded {};
				chain download { type filter hook input priority 2; tcp sport 5201 counter name downloaded; }; }`)
			call, download := n.dialFor(600), n.iperf("5201", "--time", "0", "--bitrate", "20M", "--reverse")
			bothFlow := func() {
				t.Helper()
				frames, _ := n.handset.counter("rtp_echoed")
				_, bytes := n.handset.counter("downloaded")
				eventually(t, func() bool {
					moreFrames, _ := n.handset.counter("rtp_echoed")
					_, moreBytes := n.handset.counter("downloaded")
					return moreFrames > frames+framesPerS && moreBytes > bytes+2e6
				}, func() string { return fmt.Sprintf("the call or the download has stopped:\n%v\n%v", call, download) })
			}
			bothFlow()
			c.fail(n)
			n.phone.says("resumed at "+c.survivor, 1)
			bothFlow()

			story := n.phone.output()
			if !call.running() || !download.running() || strings.Count(story, "attached") != 1 {
				t.Errorf("the call, the download or the session has ended:\n%v\n%v", call, download)
			}
			sent, _ := n.handset.counter("rtp_sent")
			echoed, _ := n.handset.counter("rtp_echoed")
			t.Logf("%d of %d RTP frames came back\n%s", echoed, sent, story)
		})
	}
}

func (n *network) killPlane(plane string) {
	n.t.Helper()
	for replica := range 3 {
		n.kill(fmt.Sprintf("%s.0.%d", plane, replica))
	}
}
