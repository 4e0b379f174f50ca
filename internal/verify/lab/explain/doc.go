// Package explain names the cause of each long silence of a lab run. It goes by the flight recorders and by what
// the phones saw. It is never told of the scenario's faults, so it works as well on those that nobody injected.
//
//	findings.go  turns the recorders' events into spans of time in which a process or a link was in trouble
//	path.go      says which of those lay on a call's way, and on which of its legs
//	cause.go     picks the one that best accounts for a silence
//
// # Silences in the lab
//
// The lab gathers every recorder, from every host. `flight.tsv`, in the first host's output directory, lists all their events by the
// scenario's clock. The report sets each silence of over 100 ms, in one direction of one call, beside what was recorded on that call's
// way and what its phone saw. It is not told of the scenario's faults.
//
//	silences over 100ms: 32; 32 explained, 0 stalls of the phones' own host, 0 partly explained, 0 not
//	  1.98 s  32 uplink, up to 143 ms  explained  crowd-1.0.1: did not run for 1003 ms
//
// `crowd-1` is a crowd's phones, and `crowd-1.0.1` one of its gateway nodes.
//
// The report's `silences` has these fields:
//   - `count`: All of them. The next five add up to it.
//   - `explained`: Something is recorded that stopped both legs, or one thing for each, during half of the silence or more.
//   - `own_host`: That was a stall of the crowd's process, or of several of its links at once. These silences count in every other
//     figure all the same.
//   - `partly`: What is recorded struck only one leg, or was too short. `cause` says which.
//   - `unexplained`: Nothing that stops packets is recorded on its way. Random loss ends up here.
//   - `unexamined`: Those beyond the longest 100,000. On many hosts, each has an equal share of that number.
//   - `events_overwritten`: Events that were lost before the lab could read them.
//   - `episodes`: Silences that began together with one cause: `at_s`, `direction`, `count`, `dropped` (those over 300 ms),
//     `longest_ms` and `verdict`. `hop` and `where` name a process or a link. `cause`, `also` and `imsi` are of the longest.
//
// An episode's `kind` is that of an event, or `network` where several links of one process were delayed at once. It is `handover` or
// `refused` where the phone itself saw the reason.
//
// A cause is what lay on the way at the time, and no proof. Packets are not traced:
//
//   - A call's legs are taken to be those that its address usually has. Where a ground core serves, they may be paired otherwise.
//   - Any node of its route counts as its gateway, but only for a silence that begins with that node's trouble.
//   - A delay that sets in on all of a crowd's links at once looks like a stall of its host.
package explain
