# Procedures at an edge that is late

**Result.** A late edge now spreads a storm's handovers over their window, gives UEs that wake all the time that is left, and sends fewer copies. A procedure costs about what it did. With 60% of the edges' time stolen, `standard-storm` still strands thousands (671).
[A slow home](bug-3260-a-slow-home-was-given-more-work.md) has an entry of its own. Unless it says otherwise, each figure is of one run, on 16 processors of a shared machine.

## Handovers that need not all begin at once

**The problem.** gNBs ask for every handover in the first 30% of a window. With 7,000 calls a source's loop was asleep for a third of its time before the storm. In it both edges were busy throughout, packets waited 30 to 80 ms, and the machine was 90% full. That lasted 4 s of a window of 10.
A handover takes the two edges about 400 µs, which is more than a second of its call.

| option | verdict |
|---|---|
| Read fewer requests in a turn (reasoned) | A request is a quarter of a handover's work. The rest comes later, and cannot wait. |
| Bound the handovers under way (reasoned) | Conditional ones last for seconds, and a window of 2 s needs thousands at once. |
| **An even pace, which ends in time** | Chosen. It is the lane's connected UEs over the time that is left of their share. That share is 35% of the window if nearly all UEs are idle, and 70% if none is. It applies for a second after a packet has been late, or the target busy. |

A request waits 4 s at most, and once in a window. Those of emergencies, of calls between two UEs, and of moves that the plan does not foresee never wait.

| `standard-disaster` | calls dropped: without; with | gap's median, ms | frames lost, thousands | storm, s |
|---|---|---|---|---|
| 7,000 UEs, with waits of 3 s at most | 800; 147 | 120; 48 | 397; 43 | 4.2; 8.2 |
| 7,000, another seed, with 4 s | Not played; 0 | 44 | 0 | 7.0 |
| 8,000, which fill the machine | 4,675; 4,091 | 178; 134 | 656; 503 | 5.5; 7.0 |

With 3 s the last quarter began at the gNBs' own rate again, just as the target was fullest.

On 32 processors with 12,000 UEs, in turn, the host withheld very different times:

| seed | without: dropped; frames lost; withheld, s | with |
|---|---|---|
| 43701 | 10; 1; 0 | 434; 264,138; 54 |
| 43702 | 114; 41; 16 | 115; 305,516; 85 |
| 43703 | 2,353; 282,699; 106 | 610; 326,293; 86 |

**So the gain is shown only where processors are short.** Those runs neither show a loss on a quiet host nor rule one out. The edges took 3 to 13% more time in them, and the lab 4 to 23%.

**Cost.** A storm lasts up to 70% of its window, so a fault late in it finds more calls still to move. A gNB whose TNGRELOCprep is under 4 s cancels, and has to ask again.

## UEs that wake (671)

They got an eighth of signalling's share whenever a packet had waited 20 ms, as one has after every stall. The replay pages 17,000 UEs in 4 s beside 2,100 calls, and takes 60% of the edges' time from just before that.

| | stranded | a page's median, s | frames lost |
|---|---|---|---|
| Before | 5,782 | 1.8 | 6,720 |
| **All that is left of the share** | 2,849 | 1.0 | 0 |
| Their wait also raises the share, to 50% | 4,384 | Not read | 504,223 |
| The second, with that hour's cheaper calls and copies | 1,198 | 0.65 | 0 |

The third was the advice, and lost: packets then waited long enough to be shed.
Pages now make each piece of signalling longer, so idle moves that are still late get fewer pieces. What that costs `quick-storm` was not measured by itself.

## Copies

A trace of one UE listed every record, message, timer and coding of a state.

| | before | after |
|---|---|---|
| Copies for a page, at the edge that the UE is due at | 4 | 2 |
| States coded for that | 6 | 3 |
| Copies that a handover's source sends, for a gNB's key that no rescue uses | 1 | 0 |
| States coded for a handover of a call; for an idle move | 6; 4 | 4; 3 |

A new name, key or session is still sent at once. Only NAS counts, and a checkpoint of the same epoch that falls beside them, now wait 200 ms, as they always have for a keeper. A copy after an arrival is not put off, since that would reopen 3187.
Short encodings are also allocated once. Together that is 3 to 5% of `BenchmarkProcedures`' garbage at most, and no time that it can show: runs of one build differed by half. By the profile the copies that are gone were about 2% of the edges' time in `standard-storm`.

**Not built.** A target could drop its copy by itself at the commit, which saves one message of eight. A late or repeated word could then drop a later copy, for about 0.2% of the edges' time.

## What stands in the way

Procedures take 25 s of the edges' 119 in `standard-storm`. No function has more than 0.65 s of that, and most of it is cache misses on a UE's first touch in each of five to seven steps. Only fewer steps would help, which changes the protocol.

In the replay above the loop is 99% busy. It takes 80 turns a second, signalling already has over half of them, and a third goes in waking its helpers and waiting for them. That answers 3,800 pages a second, and 4,000 are needed. The whole storm has a quarter more calls, and late moves on top: it stranded 4,849 UEs with the pace and 6,508 without.
