# Bug 394: a step of the wall clock made waiting datagrams young

**How it showed.** A gateway node was paused for 8 s, its phones were barred, and its wall clock was set back a minute. It then sent out their packets, 6.4 s after the bar.

**Cause.** The kernel stamps arrivals by the wall clock. A datagram's wait was bounded from above by the monotonic clock, and a negative one was taken for none. Every node's socket had the same code.

**Fix.** The socket notes the wall clock's lead at each read. After a step it reads each stamp by both leads, and takes the longer wait of those that are possible. If neither is, it takes the longest that is (`base/udp/age.go`).

| other way | why not |
|---|---|
| Take only a negative wait for the longest | A step of 2 s in a pause of 8 leaves most waits positive, and too short. |
| Take every wait for the longest after a step | Each step would lose whatever came after a quiet spell. |
| A monotonic stamp | Linux has none for arrivals. |

**Cost.** A step that is shorter than the time since the socket was last empty can make a datagram seem older by as much.
Two steps within one pause that nearly cancel cannot be seen, and make the datagrams between them seem younger by up to the first, if that is shorter than their wait.

**Tests.** `TestNoStepOfTheWallClockMakesADatagramYounger`, `TestADatagramHasWaitedThoughTheWallClockIsSetBack`.
