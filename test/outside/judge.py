#!/usr/bin/env python3
"""Judges a record of record.py by the manual's promises. It shares no code with the product, and reads none of its counters or logs.

    judge.py RECORD_DIR [-v] [--spoil]

It exits 1 if a rule is broken. With --spoil it damages the record in one way for each rule, and exits 1 unless each then flags more.
"""

import collections, statistics, sys

import calls, money, texts
from reading import Record

CHECKS = *calls.CHECKS, *money.CHECKS, *texts.CHECKS


def judge(record, checks):
    """Returns each rule's cases, and those that it flags."""
    cases, flagged = collections.defaultdict(list), collections.defaultdict(list)
    for check in checks:
        for rule, held, case in check(record):
            cases[rule].append(case)
            if not held:
                flagged[rule].append(case)
    return cases, flagged


def main():
    r = Record(sys.argv[1])
    if "--spoil" in sys.argv:
        import spoils
        return spoils.try_all(r, CHECKS, judge)
    cases, flagged = judge(r, CHECKS)
    lanes = collections.Counter(e["tmsi"] & 7 for e in r.of["session"] if r.roles[e["ue"]] != "sleeper")
    print(f"{len(r.roles)} UEs, {r.of['done'][0]['t'] - r.start['t']:.0f} s, {sum(len(f.sent) for f in r.flows.values())} packets, {len(r.of['handed-over'])} handovers, {len(lanes)} lanes,"
          f" processors {1 - statistics.mean(e['idle'] for e in r.of['machine']):.0%} busy, and stalled or stolen in {len({int(e['t']) for e in r.starvations})} s")
    print(len(r.faults), "faults:", ", ".join(f"{kind} {n}" for kind, n in sorted(collections.Counter(f["kind"] for f in r.faults).items())))
    for rule, judged in cases.items():
        print(f"{len(judged):8} {len(flagged[rule]):5}  {rule}")
        for case in (flagged[rule] or filter(None, judged) if "-v" in sys.argv and (flagged[rule] or rule[0] == "(") else flagged[rule][:5]):
            print(" " * 16, str(case)[:420])
    return any(flagged.values())


if __name__ == "__main__":
    sys.exit(main())
