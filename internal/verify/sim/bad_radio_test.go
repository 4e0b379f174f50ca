package sim

import (
	"slices"
	"testing"

	"baton/internal/protocol/admin"
)

func TestAPhoneWhoseRadioLosesMostOfAFloodIsNotNamed(t *testing.T) {
	stage(t, "80% of 400 kbit/s", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		s.askForDownload(a)
		s.afflict([]*link{&a.handset.down}, trouble{lossPct: 80})
		s.stream(&talk{}, nil, a, flow{bytes: 1250, every: 25 * ms})
		for range 90 {
			s.run(10 * second)
			named := slices.ContainsFunc(s.leaderOf(a.home).status().Warnings, func(w admin.Warning) bool { return w.Code == "downlink_denied" })
			s.require(!named, "its home slows and names it, with %d bytes taken", a.down.taken)
		}
	})
}
