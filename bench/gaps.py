#!/usr/bin/env python3
"""Shows where standard UEs' voice gaps come from, in a run that the lab has kept.

    gaps.py DIR [ROWS]

It prints the gaps of each kind of handover, and then the worst. Times are in ms from when the UE left its cell. Each gap has its
direction and when the silence began, and is followed by when the UE had retuned, its target committed, and its new core answered.
"""

import gzip
import json
import sys
from collections import defaultdict
from pathlib import Path

MS, FRAME_MS, MARGIN_MS = 1e6, 20, 1000


def rows(path: Path) -> list[list[str]]:
    return [row.rstrip("\n").split("\t") for row in gzip.open(path, "rt") if row[0] != "#"]


def handovers(crowd: Path, start: int) -> list[dict]:
    phones, silences, moves = rows(crowd / "phones.tsv.gz"), defaultdict(list), defaultdict(list)
    for kind, at, phone, *rest in (row for row in rows(crowd / "events.tsv.gz") if row[0] in ("heard", "left", "handed_over", "arrived")):
        at, own = (int(at) - start) / MS, moves[phone]
        if kind == "heard":
            for gap in (int(cell) / MS for cell in rest[1:]):
                silences[phone].append((gap - FRAME_MS, at, "up" if rest[0] == "1" else "down"))
                at += gap
        elif kind == "left" and rest[-1] != "1":
            own.append({"left": at, "local": phones[int(phone)][3] != "-1"})
        elif own:
            own[-1].setdefault(kind.replace("left", "committed"), at - own[-1]["left"])
            if kind == "handed_over":
                own[-1]["core"] = rest[0]
    found = []
    for phone, own in silences.items():
        for move in (m for m in moves[phone] if "core" in m):
            near = [s for s in own if abs(s[1] - move["left"]) < MARGIN_MS]
            if near:
                found.append(move | {"gap": max(near)} | {way: max([s[0] for s in near if s[2] == way] or [0]) for way in ("up", "down")})
    return found


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def main() -> None:
    history = Path(sys.argv[1]) / "history"
    start = json.loads((history / "run.json").read_text())["start_ns"]
    found = [move for crowd in history.glob("crowd-*") for move in handovers(crowd, start)]
    kinds = defaultdict(list)
    for move in found:
        kinds[move["core"], move["local"]].append(move)
    for (core, local), moves in sorted(kinds.items()):
        figures = (f"{key} {quantile([m.get(key, 0) for m in moves], 0.5):.0f}/{quantile([m.get(key, 0) for m in moves], 0.99):.0f}" for key in ("up", "down", "committed", "arrived"))
        print(f"to {core}{' local' if local else ''} n {len(moves)} p50/p99", *figures)
    for move in sorted(found, key=lambda m: m["gap"], reverse=True)[: int(sys.argv[2]) if len(sys.argv) > 2 else 10]:
        gap, since, way = move["gap"]
        steps = "/".join(f"{move.get(key, -1):.0f}" for key in ("handed_over", "committed", "arrived"))
        print(f"{move['left'] / 1000:.2f}s to {move['core']}{' local' if move['local'] else ''}: {gap:.0f} {way} from {since - move['left']:.0f}, {steps}")


if __name__ == "__main__":
    main()
