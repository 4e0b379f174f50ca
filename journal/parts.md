# Splitting the home and the phone into parts

**The problem.** `home.State` had 404 methods and `phone.Beam` 348. Small files hid that: any method could change any field, so no invariant could be checked without reading the whole package.
The split was to change no behaviour and no format.

## The home

| option | outcome |
|---|---|
| A package for each part | Not tried. Most parts change fields of a subscriber's row or of a session, so some fifty fields would have been exported, and the compiler would have guarded little. |
| Parts that are given the whole `State` | Not tried. That is the same object under more names. |
| Parts with pointers to the earlier parts that they use | Chosen |

Each field and method was given to one of 22 parts, and a type-checked rewrite listed which part then used which. Only one use went against the order: a change of a plan must reach allowances and profiles. It is now the callback `plans.changed`.
So the layers had been there all along. `State` has 30 methods, and the largest part, `books`, has 55.

## The phone

Its procedures all reach each other through `step`, so they are one state machine, and have no such order. They became methods of `phone`.
What needs no procedure became twelve parts. A part keeps no pointer to its phone, since it is coded and sent to another edge, and a crowd has very many. Each method is given the phone as a small interface instead.
`Beam` has 76 methods, `wallet` 36 and `usageReporter` 19. **`phone` still has 297.**

The parts stayed in the package. The prefetcher goes by the offsets of their fields, and `TestTimers` draws each timer by its package and name.
So `test/layout` checks what the compiler cannot: that only a part's own methods assign its fields. It found three such assignments in the home. It does not see a write through a pointer that a part has handed out.

## How it was checked

- Eight seeds of each of the simulation's 13 kinds gave the same trace, and the same checksum of every byte sent, before the two splits and after them. Three of each did so round the later merges.
- The logs of the earlier releases still replay to their snapshots, byte for byte.

**A false alarm.** After the phone's split, the checksums of eleven seeds with texts differed, though their traces did not. The unchanged code had also differed from itself, in a run that played many seeds at once in one process.
Played one after another, both versions gave the same checksums twice. The likely cause, not traced, is that gob numbers types in the order in which a process first uses them.

The cost in time was not measured. A packet now makes a few calls through an interface, and its phone's hot fields are about a cache line longer.

## Words

| was | is |
|---|---|
| outlay | flow account |
| spell | report window |
| ousters | attach backoff |
| desk | provisioning |
| a phone's claim | session request |
| live, doomed | live session, terminated |
| a home's vouching | attestation |
| a tab's tenure | ownership |
| errand | relayed card |

Earlier pages of this journal use the old words. `admin.Claim` kept its name, because gob puts that on the wire. *Reckoning*, *tab*, *slate* and *parcel* stayed, and are in the glossary.

## Repeated logic, and dead code

A search for repeated lines listed 619 pairs, and the first 90 were mostly imports, `Code` methods and tests. Comparing whole functions by their tokens found the real ones: the rule for a stalling replica, six loops that ask many parties at once, three waits for shards' leaders, a key derivation and a header checksum.
A search for unreachable functions found only marker methods, hooks of instrumented builds, and a few that tests use.
The code for releases before cd0bc24 that was looked at reads what they stored, or refuses to run beside them. So it stayed.

## What is left

- Take `legs`, `contact`, `transfer` and the diagnosis of silences out of `phone`, as the wallet was.
- A subscriber's row is shared by all of a home's parts. Its balance could be a type of its own.
- `session.Count` still has 13 kinds, and two of them pack a report's number into `Bytes`.
- *Claim* still also means a route's, a file's and a directory's.
- `reshape`'s `survey` could use `fanout`, and two `ParseNumber`s strip the same prefixes.
