#!/usr/bin/env python3
"""Fault 167's mistake, in files of cells and stations (170): a sheet that was sorted with its header loses the rows above it, exit 0.
Control: the header is on top. Right: all 6 cells, or a refusal. Usage: BINARY [control]"""
from desk import *
d = Desk(); rows = ["name,lat,lon"] + ["%s,%d,-%d" % (n, 1 + i, 90 + i) for i, n in enumerate("austin boston chicago denver omaha tulsa".split())]
open("cells.csv", "w").write("\n".join(rows if CONTROL else sorted(rows)) + "\n"); code, out = d.run("init", "--dir", "fed", "--cells", "cells.csv"); print(code, out.strip())
kept = [] if code else [r.split(",")[0] for r in rows[1:] if r.split(",")[0] in open("fed/federation.yaml").read()]
verdict(code == 0 and len(kept) != 6, "cells_kept=%s" % kept)
