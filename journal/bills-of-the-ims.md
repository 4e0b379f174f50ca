# Bills of the IMS

## The problem

An IMS session's bytes were billed with the data, a call had no seconds, and a phone with no credit lost its IMS session, so no call could come in. Making the P-CSCF a free destination mended that, but it was then free to the data session too, at a call's rate.

## A rating group

A count passes the phone, its books, a mirror, a replica, a gateway's slate, a sibling and an anchor before it is billed. Credit rests on it at each.

| option | why not, or why |
|---|---|
| A second account, with its own counts everywhere | About 40 places, of which each could make a sum or a balance wrong |
| Exempt all IMS traffic, and bill only seconds | A balance is in bytes, so a prepaid call would be free |
| A record that says "of which IMS" | Whoever adds up volumes would count those twice |
| **Further counts that only sort bytes into records** | The sum and the balance do not rest on them. Their worst failure is a byte in the wrong group. |

The edge counts IMS bytes down, up to gateways and up to phones. It counts what it sends, and not what is proven, so these counts need no rounds and no verdicts. The price is that a lost IMS packet can have as many bytes of data rated as the IMS's. A gateway counts too, since its total reaches the home up to 10 s before the edge's.

We first thought that every total would come with its share. Four kinds did not, and each put a few frames in group 1.

| what was ahead | found by | cure |
|---|---|---|
| A postpaid uplink that a takeover replayed from steps, which it had not kept | A seeded call with restarts | An IMS interval keeps its uplink's steps |
| A gateway's Ack that a replica had overheard | The same test, by one frame | A record waits up to 1.5 s |
| What a replica had carried to another phone | The lab's new check, for 103 to 142 UEs in each of three storms; and 9 of 19 runs with Kamailio | It waits up to 12 s in such a call |
| An ended session's last reading, and a later record that took a waiting one's share | Seeds 1 and 38 of a call between two phones | Ended sessions wait too, and waiting records are covered together |

150 seeds of that call then had each byte in its group. A record of a session with IMS traffic is thus made up to 12 s later than others. Its credit is drawn as soon as before.

## Seconds

The plan was a record that the edge submits at the release. But Rx does not say when a call is answered, and a rescue from an old checkpoint could submit it twice. So seconds are one more running count: those in which the session carried voice. They are billed once by the rule that bytes are, and outlive the edge. A call is then several partial records, with no number. The IMS's own records have that.

## Signalling

| option | why not, or why |
|---|---|
| Free only while there is no credit | A gateway knows no balance, and a phone and its replica learn of one at different packets |
| Always free, and dropped beyond a rate | A busy phone with credit would lose SIP |
| **Free up to 48 kB and 4 kbit/s, and billed beyond** | Nothing is dropped that could be paid for |

It is a fourth exemption, which goes by the session, the mark and the address. The other two go by the address alone, so a replica clears their marks. This mark goes on to the edge, since only the replica knows whether the downlink is within its rate. In the guide's call, registering and calling took about 4 kB each way.

## Cost

`standard-storm` without and with `ims: true`, in turn on 32 processors: edges took 96, 90 and 91 processor-seconds, against 90, 91 and 91. Nodes took 134, 125 and 128, against 122, 123 and 124. The gateways took 12, against 16, since each IMS packet has a second count and a grant to look up.

With lanes, edges took 106, 97 and 97, against 108, 107 and 106, which is 11% more at the median. Nodes took 99, 93 and 94, against 99, 99 and 97. The gateways took 12, against 17.
