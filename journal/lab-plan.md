# A plan that is computed, not stored

**Problem.** Runner, crowds and checker must agree on every phone's keys, role and coverage, and on whom each event reaches, for a million
phones now and ten million later. Shares must be exact: `calls: 10%` of 25,000 is 2,500, because scenarios bound `calls.count`.

**Options.**

| option | cost | verdict |
|---|---|---|
| The runner writes a table of phones for each crowd | About 90 bytes a phone to write, and to send to other machines | Not built: one more format, and a transfer that grows with the run |
| A hash of the phone's number against a threshold | Constant time | Not built: shares are binomial, 2,500 ± 47 |
| A seeded shuffle of each footprint | Every process shuffles all that it touches | Not built: the runner touches everything, for each bill |
| A keyed permutation (Feistel, cycle-walking); a share is "rank below k" | Constant time, exact, and invertible | Chosen |

The inverse gives a local call's partner (rank xor 1) and the phone behind a billed IMSI without a table.

**Cells.** Phones that share all their moves share a cell. Splitting every cell in proportion at each partial move doubles the cells each time,
so a soak would reach one cell for each phone. A share instead takes whole cells in a seeded order and splits only the last. The 30-minute
`soak.yaml` has 489 steps and 1,250 cells for 10,000 phones. Roles come from a permutation, so a run of phone numbers is a fair sample.

**Power loss.** Holding writes in memory until a sync would lose them at every SIGKILL, and `disk: keep` would test nothing different.
Writes go through to the real file, each sync notes the length that it covered, and a power loss truncates. Only scenarios with such a fault pay for it.
