# A check from outside, where features meet

A model that wrote none of them ran rehoming and moves of anchors together with texts, plans, roaming, billing and backups. It used running processes and real clients, in network namespaces on two busy processors.
It recorded what each client sent and got. Every 6 to 10 s a node was killed or paused, and each `baton apply` was killed once.
