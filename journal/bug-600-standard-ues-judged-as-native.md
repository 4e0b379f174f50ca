# Bug 600: the lab judged standard UEs as native phones

**Seen.** The report could not explain the silences of a killed edge, though that edge's [flight recorder](flight-recorder.md) had the outage. It had left the edge out of the calls' way.

**Cause.** The checker knows the groups of standard UEs from `nr_groups` in `run.json`, and the runner never wrote it. Only the checker's own tests did, in the histories that they make.
So a real run counted a UE's move as completed on its edge's word, without the packet that must reach the UE afterwards. It also made no allowance for a killed edge.

**Fix.** The runner lists those groups. `TestTheHistoryNamesTheGroupsOfStandardUEs` guards that. Any earlier run's `handovers.completed` for standard UEs is only an upper bound.
