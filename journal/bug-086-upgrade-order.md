# Bug 86: the changelog's order of upgrade lost bytes

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** An upgrade under traffic left 273 kB unbilled. The old release could not start afterwards, and nothing had said to keep a copy.

**Cause.** Nodes were stopped first. Phones and gateways hand over their last counts as they stop, and need a core for it.

**Fix.** The changelog stops phones, then gateways, then nodes, and takes a backup for the way back. See [old-logs.md](old-logs.md) for the three orders that were measured.

**Test.** No test holds the order: it was run once with the real binaries. `TestKilledNodesLogsAreBilledToTheByte` opens what the old nodes left.
