# Bug 213: a suspended machine served past its lease

**Found by** a model reading the manual's own caveats.

**How it showed.** It was only read: no machine here can be suspended. Linux's raw monotonic clock stops in a suspend, so a node would wake with its leases and pledges still in force.

**Cause.** `mono.Now` read only that clock.

**Fix.** It adds the lead of `CLOCK_BOOTTIME` over `CLOCK_MONOTONIC`, which is the time suspended. To the protocols a suspend is then a pause, which they are tested for. The lead is read again only when the wall clock has jumped against the monotonic one, which Go sees with no system call.

**Other ways.** `CLOCK_BOOTTIME` alone is slewed by NTP, by far more than the 0.1% that leases allow. Reading all three clocks each time would triple the cost. A watcher in the background would be too late for the first packet.

**Cost.** `BenchmarkNow` went from 289 to 363 ns on a busy virtual machine. A hypervisor that hides a pause from all of a guest's clocks is still beyond the assumptions.

**Test.** `TestASuspendCountsAndASettingOfTheClockDoesNot`, with the two leads simulated.
