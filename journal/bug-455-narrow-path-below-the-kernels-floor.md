# Bug 455: the test of a narrow path failed on a newer kernel

**How it showed.** `TestASenderLearnsOfANarrowPathAndDoesItsOwnFragmenting` failed 20 times of 20 on Linux 7.3, with code that had passed before: the router fragmented all 80 datagrams.

**Cause.** The test's path took 1,200 bytes. A few lines of Python that make the same calls showed that the router's ICMP arrives, and that `ip route get` then says `mtu lock 1280`.
This kernel believes no report of a path below 1,280 bytes. So the sender did fragment, to 1,280, and the router had to cut each first fragment again.
The first guess was `net.ipv4.route.min_pmtu`. That reads 552 here, so the floor is not that setting.

**Fix.** The test's path takes 1,300 bytes, which is still narrower than its datagrams of 1,432. Its bound is the same, and without `testPaths` it fails as before, with 80 of 80.

The product is unchanged. What [bug 108](bug-108-fragments-on-a-narrow-path.md) needs is that each datagram has an identifier of its own, and the kernel refuses runs for the path at 1,280 as well, which the Python showed.
