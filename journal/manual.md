# A manual that an operator can use

## The problem

`docs/` had 37 pages in one directory, and 85,000 words. Each page held a procedure, all its exceptions and its design, in that part's own terms. The words had been kept few by making sentences short of nouns. A new reader could not recover a billing database from its page. Copies of the code had drifted: the sizing page still said that homes cannot be added.

## What was decided

| Question | Options | Choice, and why |
|---|---|---|
| How to divide it | By component, as before; or by reader | By reader. A job such as recovery crosses five components. The guides came to 9,000 words, and a test holds them under 15,000. |
| Whether a guide may repeat a fact | Each fact once; or each guide whole | A guide repeats a definition or a command that its job needs. A rule is stated once, in the reference. |
| How to generate the reference | One generator program; or a test in each package | Tests. The command tree is in package `main`, and the routes exist only in a server that a test's fixture builds. A program would need both exported for it alone. |
| How to list the metrics | Scrape a node; or read the source | The source, since no one scrape has every metric. Counters had no help texts, so the 35 that operators use got them. |
| Where a warning's meaning lives | A table in a page; or a comment on its constant | The constant. 24 of the 44 codes were string literals in eleven files. |
| What to cut from the design | | Thresholds that only restate a constant, lists of test files, and [old measurements](earlier-figures.md). Rules, reasons, limits and formats stayed. |

## Billing's recovery

[The five flags](billing-recovery.md) had already become four, and the three old names still work but are hidden. What was left was the explanation, which gave the rare cases as much room as the usual ones.

One flag, `--recover`, was considered. It cannot work: an empty database that has lost its records and one that billing is moving to look the same, and the first must take again what the second must not. So there are two flags, one for each of those facts. `--since` and `--force` are needed only as answers to a question that the command asks, and their help now says so. The question arises only when a backup from before a move is restored, so the guide says to take a backup after each move.

## What running the guides found

- `baton status` gave no reason for a stopped shard: [bug 850](bug-850-a-stopped-shard-gives-no-reason.md).
- Nothing said which systemd units belong on a machine. `baton bundle` now does.
- An edge's unit took no flags, so its metrics could not be scraped from another machine.
- A model that had not seen the code then followed the guides. It found [bug 852](bug-852-a-period-that-ends-yesterday.md), [bug 853](bug-853-an-allowance-shown-twice.md), and about fifteen gaps. Most were words in a command's output that the page had not explained.

## For a later maintainer

- Growth, edges and partners all need the federation file edited by hand, with the next id and free ports. Commands like `add-plane` for those would remove the longest passages of the guides.
- The hand-written pages still have 59,000 words. The lab's, the history's and the protocol's are the longest, and much of them keeps the old terse style.
- Under systemd a first start is a file in `/run` that the operator must remove.
- Tests check that the guides' commands and flags exist, and their links. No test runs the guides from end to end.

## Cutting the design pages to a third

**The problem.** The manual had grown to 95,000 words, of which the 22 design pages had 37,500. A reviewer called them a private language. Each fix had added a sentence with its threshold, so a rule and its tuning looked equally important.

| What | Words before | Where it went, and why |
|---|---|---|
| The lab's file formats, report fields and scenario keys; the audit's and the simulation's checks | About 14,000 | Doc comments of those packages, 12,000 words, nearly unchanged. Only a checker's author needs them, and whoever changes a field sees them there. That shortens the manual, and not the repository. |
| Bounds, measured limits and tables of rare cases | About 5,000 | The journal entry of each decision, under a heading that says "at level 6". They are not kept current. |
| Thresholds that restate a constant | | Deleted. |
| Invariants and reasons | The rest | Rewritten, with the problem first and the field's own nouns. |

Trimming sentences was not tried again: that is what had made them cryptic. Topics were dropped instead, and 22 pages became 14. The protocol's rules kept their numbers, since transcripts and tests cite them.

The promises had come to name open bugs as exceptions. A checker could then excuse a bug by citing the page, so those are now only in the known issues.
