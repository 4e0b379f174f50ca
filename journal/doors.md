# Doors for applications and for other cores

## Where the TUN interface lives

A phone and its far end on one machine need separate network stacks, or the kernel delivers between their addresses directly and Baton is never crossed.

| option | outcome |
|---|---|
| Run each command inside its own namespace | Needs veth pairs, and a federation that listens beyond loopback, before the first ping. Not built. |
| Keep the UDP socket where it is, and make only the interface in a namespace (`--netns`) | Works against the default loopback federation after one `ip netns add`. A default route in that namespace cannot capture Baton's own datagrams. Chosen. |

Outside a namespace, a default route is never added unasked, and the kernel is asked afterwards whether any node's address now leads into the interface.

The interface is wireguard-go's, which takes and gives the kernel 64 KiB TCP segments. The first measurement was 3.5 to 3.9 Gbit/s on one stream, so nothing else was tried.
Merged segments make the kernel's interface counters fall short of the bytes on the air, so the exact test of the bill uses pings of known sizes.

## Which form a link takes

`LinksValueSchema` is one link or a list. Baton first sent one link. free5GC's client (openapi v1.3.0) declares a list, and Open5GS's parser refuses anything but an object,
so no single answer serves both. The `User-Agent` now picks the form, and both are tested.

Two more differences came from the outside sources: free5GC leaves `success: false` out of an AuthEvent although the schema requires it, so absence is read as false;
and 504, first used for a silent home, is not among the statuses that TS 29.509's OpenAPI file lists, so it is 503.

## Why challenges are not replicated

A challenge lasts one radio round trip. Replicating it would add two log writes to the one that the SQN needs, to save an AMF one retry when a node restarts.
The link in the answer names the node that holds it.

## What TCP got through the interfaces

One uncapped TCP stream at commit 765f78d, from `go test ./internal/phone/tunnel -run '^$' -bench TCP -benchtime 1x -count 1`. Each is one 10 s run, with every process on 12 cores of a
shared EPYC virtual machine. No link has any delay, so they show what the packet path can carry, and not what TCP would make of a satellite's round trip.

| | standing still | through ten handovers |
|---|---|---|
| Upload | 2.5 Gbit/s | 3.0 Gbit/s |
| Download | 3.1 Gbit/s | 0.85 Gbit/s |

On three busy processors, the download of 0.4.0 through handovers runs at 1.6 to 2.0 Gbit/s, where that commit's ran at 0.5 and 8f60866's at 2.4 to 2.8. Two of the tour's stops are at the ground core, where the path is one hop shorter.

Through ten handovers and a feeder cut, 797 of a SIP call's 800 RTP frames came back, and the longest silence between pings was 90 ms.
