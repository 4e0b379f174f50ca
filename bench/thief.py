#!/usr/bin/env python3
"""Runs a command, and takes a share of the time from the edges that it starts, as a crowded hypervisor would.

    bench/thief.py --share 0.35 --pause 20-100 [--after 15] [--match edge] [--only REGEXP] -- bench/digest.py scenarios/standard-storm.yaml

Each edge process is stopped by itself, again and again, for a time drawn from --pause, in milliseconds.
"""

import argparse
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path


def descendants(pid: int) -> list[int]:
    children: list[int] = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            children += map(int, listing.read_text().split())
        except OSError:
            pass
    return [each for child in children for each in (child, *descendants(child))]


def arguments(pid: int) -> list[str]:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:] or [""]
    except OSError:
        return [""]


def rob(pid: int, share: float, least_ms: float, most_ms: float) -> None:
    try:
        process = os.pidfd_open(pid)
        while True:
            pause = random.uniform(least_ms, most_ms) / 1000
            time.sleep(pause * (1 - share) / share * random.uniform(0.5, 1.5))
            signal.pidfd_send_signal(process, signal.SIGSTOP)
            time.sleep(pause)
            signal.pidfd_send_signal(process, signal.SIGCONT)
    except ProcessLookupError:
        pass


def main() -> int:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    p.add_argument("--share", type=float, required=True)
    p.add_argument("--pause", default="5-25")
    p.add_argument("--after", type=float, default=0, help="seconds from the start")
    p.add_argument("--match", default="edge", help="the subcommands of the processes to stop, with commas")
    p.add_argument("--only", default="", help="a pattern that their arguments must have, such as a node's name")
    p.add_argument("command", nargs="+")
    a = p.parse_args()
    least_ms, most_ms = map(float, a.pause.split("-"))
    child, robbed = subprocess.Popen(a.command), set()
    time.sleep(a.after)
    while child.poll() is None:
        for pid in set(descendants(child.pid)) - robbed:
            words = arguments(pid)
            if a.share > 0 and words[0] in a.match.split(",") and re.search(a.only, " ".join(words)):
                robbed.add(pid)
                threading.Thread(target=rob, args=(pid, a.share, least_ms, most_ms), daemon=True).start()
        time.sleep(0.5)
    return child.returncode


if __name__ == "__main__":
    sys.exit(main())
