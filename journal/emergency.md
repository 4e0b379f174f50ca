# Emergency service and free destinations

**The problem.** A phone that was barred or had no credit could reach nobody, and a new call at a full shard was refused whoever it was for. A top-up page had the same need, less the bar and the priority. So there is one mechanism with two grades.

## Who decides that a packet is free

The phone pays for uplink and the gateway counts it. If they disagree, a phone is billed for what it never paid, and overdraws.

| option | against it |
|---|---|
| Each goes by its own list | They take a new revision at different moments. `spec/exemptions.pml` shows the overdraft in `ORIGIN_MARKS`. A gateway also knows no plan. |
| Count it, and have the home forgive it | Every count, hold and voucher would need a second figure, and the balance would dip meanwhile. |
| A list in each plan | Profiles go to phones of the last release, which cannot read a longer one. Anchors and gateways get no profile. |
| A third class of packet | A call has both voice and signalling, so it would be two more classes, each with its window. |
| **Two spare bits that the origin sets, and the serving replica checks** | Chosen. An ordinary packet costs each hop one test of a byte that it has read, and each end one bit of a table by first octet. Every hop can rank it. |

The first plan was to mark the downlink all the way. A phone of the last release refuses a packet with an unknown bit, so naming an emergency centre would have cut those phones off from it. The replica therefore clears the mark, and the phone goes by its own list.
It is the only counter of downlink, so nobody can disagree with it. One that has a stale list takes a former destination's downlink free until it has the next revision, which is no more than a liar can.

Free bytes are counted nowhere. An operator who wants their volume has to measure it at the destination.

## Room

Keeping 2% of the budget empty would cost every operator those calls on every day. Each limit already leaves a tenth or more unused, so the reserve lies there, beyond the budget. Only a phone's own voice asks for a place: a forged source address outside can then displace nobody.

The top rank was not enough. In the simulation, with a plane at 2.5 times its processor, one emergency call of three lost 7% of its frames. That replica's queue stood at 150 ms, where it drops records unread.
A replica now looks up the session of such a record, if any phone there has lately said that it is in an emergency, and lets its packets wait 300 ms. All three were then clear, under each of four seeds. At four times, none is: [bug 710](bug-710-beacons-starve-emergency-calls.md).

In `emergency.yaml`, 4,000 calls meet a budget of 1,000. All 40 emergency calls were clear, through a handover, a bar and a node's death, and so were 983 others, in each of three runs.

## The record

| option | against it |
|---|---|
| The phone submits it, as it does a call's | An abuser would not. A standard UE's stand-in has no such records. |
| In the billing ledger | The role `billing` would read places, and a backup has only what is unexported. |
| In the history | That may have gaps. |
| **The replica submits it through the usage outbox, and the home puts it in a lane of its register of addresses** | Chosen. Nothing new is logged, streamed or backed up. Both legs record, so a reader joins those that are under 20 s apart. |

The home's cell is that of the attach, which for a ship may be days old. So the phone names its cell each second, and the record waits up to a second for that.

## A caller with no subscriber

Sessions, epochs, warrants and bills all hang on a subscriber's row, and rows are never freed.

| option | against it |
|---|---|
| A session with no row | A second kind of session in every part of the home |
| A row for each IMEI | Anybody with a radio could fill a home for good. |
| **A fixed set of barred subscribers, lent at random** | Chosen. They move, restore and are billed nothing by the rules that exist. With half of them in use, 16 draws all fail once in 65,000 times. The IMEI is not recorded. |

Two edges can draw one stand-in within a log entry of each other. The later then ends the earlier's session, and that UE registers again.

## What standard UEs needed

A bar was cause #7, after which a UE holds its SIM to be invalid. It could then have made only an unauthenticated call, which most operators refuse. So it is #12 wherever there is an emergency service.

Unmodified UERANSIM made an emergency session in place of its usual one, an authenticated emergency registration while barred, and an unauthenticated one with an IMEI. Each carried pings, and nothing was billed. Two things were learned:

- Under the null algorithms it sends NAS with no security header, which the edge would have dropped. The header protects nothing there, so the edge takes both.
- It has no command for an emergency registration. It makes one if `ps-establish IPv4 --emergency` is given while a deregistration is under way. The session then takes 16 s, since its first request failed its own access check each time.
