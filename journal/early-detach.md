# A detach between cores

**Problem.** In the audit, a phone that had detached 20 ms into an attach later waited 10.02 s to attach again, for the lease of a core that was cut off.
The simulation reproduced that wait in three ways: a detach after the phone has answered the challenge, a detach in an attach that replaces a session,
and a detach in a resumption. In each, a core kept a session that its phone had forgotten, until paging parked it up to 10 minutes later.

| option | verdict |
|---|---|
| A clear "cancel" to the home, under the session's root key | A new message and log command. It cannot end a replaced session before the challenge, when that key is gone. |
| The core parks a session whose phone does not speak soon after the attach | A signal for every attach, and it too misses the replaced session |
| The phone finishes what it was doing, unseen, and then detaches as usual | Chosen. Only the phone changes. It costs one attach that nobody uses. |

The phone asks for 3 s, as long as it repeats a goodbye. After that it still listens, because a claim that waits at the home is granted whenever the last owner goes.
A phone that is switched off, or has no cover, still leaves its session behind.
