#!/usr/bin/env python3
"""A14, I3: a delete keeps the SQN (153, 168). An IMSI's first SIM used up its SQNs at ground-1. A new SIM lives at ground-2, authenticates, and is deleted and created there again.
Control: the first SIM had an ordinary SQN. Right: no SQN of the new SIM is issued twice. Usage: BINARY [control]"""
from desk import *
d = Desk().init(planes=0).up(); sub = "/v1/subscribers/" + imsi(1)
def vector():
    v = d.must("POST", "/nudm-ueau/v1/imsi-%s/security-information/generate-auth-data" % imsi(1), {"servingNetworkName": "5G:mnc001.mcc001.3gppnetwork.org", "ausfInstanceId": "x"})["authenticationVector"]
    return SIM().sqn(v["rand"], v["autn"])
d.add(1, home="ground-1", k="77" + K[2:], sqn=64 if CONTROL else 2**48 - 2); vector(); d.must("DELETE", sub)
d.add(1, home="ground-2"); first = [vector() for _ in range(3)]; d.must("DELETE", sub); d.add(1, home="ground-2"); then = [vector() for _ in range(3)]
verdict(min(then) <= max(first), "before %s, after %s" % (first, then))
