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
