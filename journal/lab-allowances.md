# A checker that excuses only a phone's own trouble

**Problem.** `usage.lost` was 0 in every run while money went missing. The checker reported unbilled bytes but never failed on them. It compared bills with
bytes *sent*, so billing what a dead anchor had swallowed passed. An overspend passed if it ended within 5 s, and an old epoch's packet if it was under 250 ms late.

With the stricter checks, the packet path of that time failed at once, in runs that had always passed:

| run | what the checker now found |
|---|---|
| The 220-phone test of every kind of fault | 11 of 514 cases. One phone was billed for 83,600 uplink bytes, of which 40,128 arrived. |
| 2,000 phones, the source's leader killed | 12.9 MB billed wrongly |
| Two minutes of random faults | 859 kB not billed, and 670 kB billed but not delivered |
| `one-storm`, no fault | Nothing: 558,100,471 bytes delivered and billed |

## What is a phone's own traffic?

An allowance is stated in time, such as 1 s of the phone's traffic. The record has bytes only in spans of up to 5 s.

| option | why not, or why |
|---|---|
| Record every data packet | Exact, but 400,000 more lines a second at Tidewater's size. Not built. |
| Allow the spans that overlap the fault | Up to 10 s for an allowance of 100 ms. Not built. |
| The phone's mean rate, and one packet | Chosen. Most phones send under one data packet a second, so without the packet any allowance would round to nothing. A busy phone's burst can exceed its mean, which errs towards failing. |

Only faults on the phone's *path* count: the shards that served and anchored it at that moment, and the links between them. `cut: {a: plane-3, b: all}` names
every core, so asking whether a fault *names* one of the phone's cores would excuse everybody. The checker asks whether it strikes a link between two of them. It uses
the function that the links themselves use, `Fault.Strikes`. A relay is not on the path, since no phone can see which was used.

The radio's losses are the loosest part. A phone cannot know what it did not get, so it is allowed all its downlink for as long as its radio was lossy, and never more than was sent.

## Order without clocks

The old fence check compared times, and packets of one datagram share one. So an old epoch's packet straight after a new one was invisible. The crowd now writes a line whenever
the epoch at a receiver changes, and the checker reads the lines in order. A phone in a local call has two receivers, each with its own fence, so they are judged apart.

## Reach by majorities

Cuts of one node or one site made "is the core cut off?" a question about nodes. A graph of all nodes has 920,000 links at 300 cores, for each change. So a core is one vertex
unless a cut in force treats its nodes differently.

## What was guessed wrong

- `frames.delayed` needs each call's median, so each call got a histogram. Touching it for each frame was about 6% of a crowd's processor time, presumably in cache misses. Frames now go in 27 at a time.
- Crowds must run until usage has drained, since phones and gateways report it. That would have given a stranded phone 15 s more to find a core. So it is still looked for when the drain begins.
- A site's nodes were first going to be killed. On one machine a dead process refuses connections at once, which a building without power does not. They are frozen, and killed only when the power is back.
- `bad-day` killed ground-1's leader, and was thought to kill an anchor. Phones that attach at plane-1 are all anchored at ground-2.
