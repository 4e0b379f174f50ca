#!/usr/bin/env python3
"""E1, docs/billing.md: "A directory or a database that is new is refused if its consumer has run elsewhere". The default consumer exports to `bills`. After a restore,
export is run once with another directory. Control: down and up, no restore. Right: that is refused, and `bills` gets every record. Usage: BINARY [control]"""
from desk import *
d = Desk().init(ground=1).up(); d.add(1); d.gateway(); used = d.use([1]); d.gw.terminate(); d.gw.wait(); export = lambda to: d.run("billing", "export", to, "--format", "jsonl")
assert export("bills")[0] == 0; d.cli("backup", "b"); d.cli("down")
if CONTROL: d.up()
else: d.init("new", "--from-backup", "b", "--keys-from", d.fed, "--stopped-at", "now", "--pool", "10.64.0.0/10").up(); d.cli("restore", "b")
d.gateway(); used += d.use([1]); stray = export("other"); print(stray); print(export("bills")); got = sum(r["dataTotalVolume"] for r in d.files("bills"))
verdict(stray[0] == 0 or got != used, "other_exits=%d bills_has=%d of %d" % (stray[0], got, used))
