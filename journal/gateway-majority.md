# Which gateway node sends out

This design has been replaced by [stamps](stamps.md).

## Problem

Two gateway nodes share no memory of flows. Each decided alone: "I send if I cannot reach an earlier node, and reach some anchor."
The audit broke that with one fault, three ways:

- A site that was cut off and running, with its gateway node, doubled 99 packets and billed them twice.
- A node whose links had stalled for 0.9 s delivered old epochs for 14 phones, after its stand-in had delivered new ones.
- A node that came back doubled 22 voice packets.

## Options

| option | result |
|---|---|
| Drop packets by age alone | Built first. A node that only receives never learns that its links stalled, so it sees no reason to. Six of twelve scripted absences failed. |
| Send only while a majority of the anchor's replicas is reachable | Not enough, on paper. If the first node loses one site and the second node, both reach a majority. |
| Take packets from replicas as their votes | One data flow uses one replica, so it would never elect anybody. |
| Explicit votes, every 20 ms while in use | Chosen. The calls for votes also keep the mesh's verdicts fresh, which the first option lacked. |

The first node needs no votes, only to reach a majority or all the later nodes. So the loss of an anchor replica or a site costs it no frame.
A stand-in waits 30 ms on top of the mesh's 50 ms. That let the pause which makes a node drop its backlog rise from 40 ms to 80 ms.

## Numbers

The death of the sending node silences a call for 100 to 121 ms in the simulation (10 seeds). The audit's `gateways` schedule, alone on ten
shared cores, lost 4 or 5 frames of a call for each kill, pause, cut or stall. With three schedules at once on crowded cores the
silence was 360 to 510 ms, as before this change: a starved mesh waits 300 ms longer for a verdict.

## What failed

The first version let a stand-in send repeats during the 100 ms of warning. One data packet in a million was doubled as the first node
returned, probably for that reason. It now sends only first copies then, and four later runs of a schedule doubled none.

## A dead gateway's counts

Uplink that a killed node had not handed in was written off, and spent again: up to 6,319 bytes. Holding back part of a write-off
would strand credit, and handing in every phone's count ten times as often would load the home. So a frame says whether its phone is
prepaid, those counts go every 40 ms, and the home logs a batch at once. The worst since is 245 bytes, about 30 ms of that phone's traffic.
The cost, up to 25 log entries a second at each home, has not been measured.

## A deleted subscriber's counts

Its last report lost the race with the home's drop: 11 and 17 of 8,800 bills were short in two runs. A surrendered bearer now stays for 2 s.
One pair of bills was short in four later runs: the phone's beam vanished within 10 ms of the deletion, so no core heard it again.
