# Renewing a radio key

**Problem.** Only the phone's counter asked for a new key, at 2^32. A phone that stood still and received for five days at 100 Mbit/s used up a replica's counter, and its downlink stopped.
AES-GCM should also be rekeyed long before that: the mesh does so at 2^27.

A new key is a new epoch, which takes a surrender and a resumption, and so the home.

| who asks | why |
|---|---|
| The phone, for both counters | Not built. It cannot tell whether the home is in reach, and a surrender without one would end a session that could have gone on. |
| The replica, when it looks at a session's unsaved counts | Chosen (ae91801). It sees both counters and the home's last renewal, and no packet pays for the check. |

It asks from 2^26 outside a call, and just short of 2^27 in one. While the home is out of reach it waits, so a key can then pass 2^27. The phone's own request near 2^32 remains, and so does each sender's stop there.

With the limits lowered to 200 and 300 records, 200 calls in the lab were renewed about 1,400 times in 20 s. None dropped and every bill was exact. Each renewal cost its call about five frames, and at worst a silence of 140 ms.
A call alone reaches the real limit after four weeks. No run has sent 2^26 packets to one phone.
