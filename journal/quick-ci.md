# A CI of about 15 minutes

**The problem.** CI took 28 minutes, and ran every package in turn because a few judge time.

**Where the time went,** with eight packages at once on 32 processors: `test/operator` 343 s, the simulation 237 s, the tunnel's tests 216 s, the console 51 s and the lab 48 s. The simulation had 16 minutes of work, and kept four processors busy: each of its 257 tests waited for its own seeds.

| change | gain, by itself |
|---|---|
| Packages that judge no time run side by side (`test/run`) | They take as long as the simulation alone. |
| A scripted test runs beside the others | The simulation falls from 237 s to 97 s, with more tests than before. |
| The tunnel's tests get eight processors of their own, on a machine of 24 or more | Their 298 s lie within the others' 473 s. |
| The models are searched 12 at a time, beside the linters and the simulation's flaws | All of them take 101 s together. |
| The disk's race test, 166 s, starts with those | About 100 s |

No test was dropped. Packages under `test/` count as judging time, so a new test of real processes is safe by default.

**Not done.** Running all the timed packages at once passed in one trial, even beside the simulation, and would save a minute and a half more. One stall would fail a whole run, so they stay in turn.
What is left is `test/operator`, 381 s, most of it a dozen tests with calls that run alone.
