# Bug 835: under load, a retired ground core's removal does not end

Open. The audit's schedule `shrinkage` showed it with seed 2, after [bug 821](bug-821-retired-core-never-empty.md) was fixed.

Retiring the core works. `baton apply --remove ground-3` then says for 60 s that one home after another "may have usage for a shard that is being retired", and exits 1.
`awaitLastEntries` wants every leader to have nothing for the leaving shard at one moment. The guess, which nobody has confirmed, is that reckonings or look-ups of numbers go to it all the time.
If so, it should wait only for what each leader had when the wait began.

    internal/verify/audit/loopback.sh shrinkage out 2
