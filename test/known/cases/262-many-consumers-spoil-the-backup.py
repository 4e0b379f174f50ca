#!/usr/bin/env python3
"""K3, docs/operations.md: "A backup that exits 0 restores". Each of 18 home shards has one consumer of the operator's own, under a name of its own.
Control: they share one name. Right: the restore succeeds. Usage: BINARY [control]"""
from desk import *
d = Desk().init("fed", "--shards", "9", "--replicas", "1", planes=0).up(); d.add(1)
for s in d.must("GET", "/v1/status")["shards"]:
    if s["kind"] == "ground": d.must("PUT", "/v1/ledgers/%s/cursor" % s["name"], {"position": 0, "consumer": "worker" + ("" if CONTROL else "-" + s["name"])})
print(d.cli("backup", "b")); d.cli("down"); d.init("new", "--from-backup", "b", "--keys-from", d.fed, "--stopped-at", "now", "--pool", "10.64.0.0/10").up()
for _ in range(2): code, out = d.run("restore", "b"); print(code, out.strip())
verdict(code, "restore_exits=%d subscriber=%s" % (code, d.api("GET", "/v1/subscribers/" + imsi(1))[0]))
