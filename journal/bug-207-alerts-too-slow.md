# Bug 207: a whole outage raised no alert

**Found by** a model following a newcomer's path.

**How it showed.** With Prometheus set up as the manual says, every node was dead for 42 s, or calls were silent for 150 s, and nothing fired.

**Cause.** The rules set no interval, so Prometheus evaluated them once a minute. A rule with `for: 15s` needs two evaluations. A gateway takes a call for ended after a minute of silence, so that figure was never seen twice.

**Fix.** Each group is evaluated every 5 s.

**Other ways.** A global interval in the manual's configuration would not reach operators who have their own.

**Cost.** Twelve times as many evaluations of about two dozen rules. `BatonCallsSilent` still ends after a minute of silence.

**Test.** `TestEveryAlertIsEvaluatedOftenEnoughForItsDelay`.
