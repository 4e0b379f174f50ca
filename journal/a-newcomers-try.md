# A newcomer's try

A model that had not seen Baton began at the README and typed what the pages say. It used a fresh clone of f67fcc4f, two processors, and network namespaces. UERANSIM 3.4.0 was unmodified, and ran in an emulated guest whose kernel has SCTP. The IMS was Debian's Kamailio and SIPp.

**The demo, the tutorial and the gNB guide worked as written. The guide to a call did not, and does now.**

## What was tried

| Page | Verdict |
|---|---|
| The demo | Passed in 52 s, or 63 with the build. It began by calling the machine too small, with advice about flags that it lacks (2981). Twelve phones took 15 s to attach (2980). |
| The tutorial | Works. With all 16 processes it ran outside the guest, and so with other addresses for the gNB and the edge. Inside the guest it ran with UERANSIM's sample files as they are, and with `--replicas 1`, since 16 were too many to emulate. |
| A gNB | Works. A wrong network code, TAC, gNB ID, DNN or OPc is named in `baton status` or the history. A wrong SUCI key is named in neither, as the guide says. |
| A mirror | Works, from bundles in two namespaces on a bridge. Each member was killed while active, under 50 pings a second: 2 of 400 lost, and silences of 89 and 81 ms. A call by number outlived its active member's link and process, and lost 3 frames of 500. The gNB kept its association, and the bills equalled what had arrived. |
| A call | Failed in two ways. SIPp needs OP, and the provisioning guide's SIMs have only OPc. With two UEs on one machine the call "succeeded", but its voice went over loopback, and the bill stayed empty. The new commands were run as printed: 500 frames each way, and a bill of 200,000 bytes and 10 s. |
| Texts | Work, from an application, from a native phone and by SMPP. The guide's text never arrived at UERANSIM, which has no SMS, and no page said how to try one. |
| Billing | Works: CSV, a second consumer, PostgreSQL, `--take-over`, and `--refill` from an old dump. |
| Monitoring | Works with Prometheus. A checkout's `alerts.yaml` could not be found from the page. The edge's target is down, as the page warns. |
| Growing | Works: a plane added and retired, and a ground core that took half of another's subscribers. No ping was lost. |
| Recovery | Works: a replaced disk, a stopped shard, a revoked node, and a restore with new addresses. `baton down` does not stop a gateway, as the page implied. After the restore UERANSIM stuck at 5GMM #9, which the reference foretells. |

## The reference

These 52 statements were tried against a running federation, except the rate, which was read in the code.

| Page | Statements |
|---|---|
| The federation file (16) | The bounds of `mtu`, `dns`, `sd`, `bundle`, `pcscf`, `gnbs` and `unauthenticated_imsis`; an unknown key, `1.000` and 2 MiB; the defaults of TAC, SST, DNN, `bundle`, `gtp_port` and `addresses` |
| The API (9) | Other keys, another balance, 428, 412, a repeated top-up, a reused key, 401 and 404, 16 KiB of headers, a role's rate |
| Security (3) | The roles `reader` and `monitor`, the routes with no token, the audit log's lines |
| Subscribers and plans (10) | Other column names, a number's punctuation, a hex SQN, an IMSI's length and network, damaged and duplicate rows, 2^53, 16 bundles, four thresholds, the least voice rate, a plan in use |
| Texts (7) | 2,448 and 1,072 characters, 7 days, 1,000 in a request, 1,000 in a mailbox, one holder of a number, a name as sender, no `query_sm` |
| Billing and the IMS (4) | The record's 19 fields and the file's name, 16 consumers, free signalling and groups 2 and 7, a peer beyond loopback |
| 5G procedures (3) | 5GMM #3, #7 and 5GSM #27 |

No figure was wrong. Three statements left out a condition, and now have it: a role's rate applies after a burst, bundles that expire together count as one, and a sender's name must be registered. A fourth was seen by chance. A backup lacks the bytes that a home has yet to put in a record, though `UNEXPORTED` counts them.

## Bug 2980

A new edge guesses its NGAP IDs until its core has answered. The core's serial is unrelated, so in half of all starts the guessed IDs are at once old, and the edge releases them, 32 every 100 ms. A UE that had just asked for its session then waited for T3580. Four demos in ten had 10 to 26 such UEs.

The sweep now passes over a UE that is registering or being given a session, and comes back for it. Of 20 starts, 18 had every phone attached within 3.7 s. One still waited for a single phone at 3.1 s, and one printed nothing in the 4.5 s that each was given. Neither was traced. A release can still cross a request on the radio, as any release can.

Putting the sweep off for some seconds was rejected, since it would then strike calls.

## Left as it is

- `baton init`'s pool fills its /10, and a ground core needs a pool. So a default federation with an IMS cannot add one within the shared address space. The guides now say so first.
- `baton status` exits 1 for a moment after a `baton apply`, until an edge has the file. It says `All is well` for a moment after a follower has stopped.
- `subscriber list` is in the order of homes, and `HOME` does not change when a subscriber moves to another core.

## Not tried

The package and systemd, real machines, the storm, `test/run`, the console in a browser, Grafana, Kannel, `baton repair`, `--abandon`, webhooks, and the guides to deploying, upgrading, roaming, emergency service and complaints. No timer or rate of the 5G procedures was measured.
