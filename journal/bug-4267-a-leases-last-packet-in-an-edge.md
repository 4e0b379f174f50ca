# Bug 4267: the lab failed a core for its last packet's time in an edge

**Found by** CI, once, in the sound run of `lease_expiry with nr`. Seven UEs were last served 5.020 to 5.025 s after a cut, under a lease of 5 s.

**Cause, by reading.** A lease runs from its last renewal's request, and those come every 300 ms. One just before the cut has the core stop at the very deadline. The checker allowed for the radio and the crowd's lag, and not for the edge between. In 29 more runs, 23 of them with 0.8.0, the silence began 4.67 to 4.97 s after the cut, and none failed.

**Fix.** A standard UE's last packet may take 30 ms more. Having cores stop early would also have done, and would have shortened every lease for a race that harms nobody.

**Second reading.** A model second reader accepted it, as most likely the checker's fault: nothing times those 20 ms inside the edge. It could hide a core that serves standard UEs for 30 ms too long, but no second owner, since a home waits a second beyond the lease. An edge that stalls just then can still fail the run.

**Test.** None of its own. The run with the safeguard broken still fails, by 3 s.
