package judge

import (
	"time"

	"baton/internal/verify/audit/record"
)

// command is the kind of the event by which an example names one of the operator's commands.
const command record.Kind = "command"

// commands checks that each reshape and each upgrade came to its end.
func (c *court) commands() {
	rules := map[FaultKind]Rule{Reshape: ApplyEnds, ReshapeFailed: ApplyEnds, Upgrade: UpgradeEnds, UpgradeFailed: UpgradeEnds}
	for _, f := range c.faults {
		if rule, is := rules[f.Kind]; is {
			c.hold(rule, f.Kind == Reshape || f.Kind == Upgrade, &record.Event{Kind: command, At: f.until}, "it failed after %v", f.until-f.from)
			c.Figures["seconds of "+string(f.Kind)] += int64((f.until - f.from).Seconds())
		}
	}
}

// silenceInCommand counts a call's silence once more if it fell in a reshape or an upgrade, which promise to drop no call.
func (c *court) silenceInCommand(run *record.Event, s span, unexcused time.Duration) {
	for _, f := range c.faults {
		rule := ReshapeKeepsCalls
		if f.Kind == Upgrade {
			rule = UpgradeKeepsCalls
		}
		if (f.Kind == Reshape || f.Kind == Upgrade) && f.meets(s) {
			c.hold(rule, unexcused <= silenceLimit, run, "silent from %.3f s for %v", s.from.Seconds(), s.until-s.from)
		}
	}
}
