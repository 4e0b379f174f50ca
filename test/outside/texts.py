"""The rules for texts and for histories."""

import collections, re

from calls import silences, ways_of_calls
from money import bills_by_ue
from reading import FOREVER, when

UNKNOWN, APPLICATION = "447700999999", "7000"
MAY_LIST, MUST_LIST, SLACK = 0.28, 0.5, 0.3  # a witness is a frame from the ear, and has another clock


def sms_in(body):
    return -(-len(body) // 153) if len(body) > 160 else 1


def texts(r):
    numbers, saved, refused = r.start["numbers"], {}, set()  # a text is named by its body
    ids = {}
    asked = {e["text"]: {**e, "from": numbers[e["ue"]]} for e in r.of["text"]}
    for e in r.of["sent"]:
        if e["cause"]:
            refused.add(e["text"])
        else:
            saved[e["text"]] = e["t"]
    for post in r.of["post"]:
        for i, text in enumerate(post["texts"]):
            asked[text["text"]] = {**text, "t": post["t0"], "from": APPLICATION}
            if post["code"] == 200:
                saved[text["text"]], ids[post["answer"]["ids"][i]] = post["t"], text["text"]
        if post["again"] and post["again"][0] == 200:
            yield "a repeated request gets the first answer", post["again"][1] == post["answer"], post
    got, reports, inbox = collections.defaultdict(list), collections.defaultdict(list), {}
    for e in r.of["letter"]:
        got[e["text"]].append({**e, "to": numbers[e["ue"]]})
    for e in r.of["report"]:
        reports[e["text"]].append(e)
    for e in r.of["inbox"]:
        for letter in e["letters"]:
            inbox.setdefault((letter["number"], e["t"] > r.restore[1]), {**letter, "t": e["t"]})
    for (number, restored), letter in inbox.items():
        if restored and (number, False) in inbox:
            continue  # the manual has a reader drop repeats by their number
        if "report" in letter:
            for name in letter["report"]["ids"]:
                reports[ids.get(name)].append({"t": letter["t"], "outcome": letter["report"]["outcome"]})
        else:
            got[letter["text"]].append(letter)

    def ack_may_be_lost(e):
        u, t = e.get("ue"), e["t"]
        return u is not None and bool(r.did(u, ["off", "dies", "torn", "camp", "idle", "commanded"], t - 0.1, t + 0.1) or r.severed([u], t, t + 0.3) and r.did(u, ["session"], t, t + 90)) or r.restore[0] - 1 < t < r.restore[1]

    def say(body):
        text = asked.get(body, {"t": 0})
        seen = [(e.get("outcome", "got"), round(e["t"] - r.start["t"], 2)) for e in got.get(body, []) + reports.get(body, [])]
        to = numbers.index(text["to"]) if text.get("to") in numbers else None
        return f"{body[:14]!r} to {text.get('to')} at {text['t'] - r.start['t']:.2f}, saved {saved.get(body, 0) - r.start['t']:.2f} {seen} " + (r.say(to, (got.get(body) or [text])[0]["t"]) if to is not None else "")

    for body, copies in got.items():
        text = asked.get(body)
        yield "a text comes as it was sent, to its number, and not if it was refused", bool(text) and body not in refused and all((c["from"], c["to"]) == (text["from"], text["to"]) for c in copies), say(body)
        yield "it comes once, unless its acknowledgement was lost", all(map(ack_may_be_lost, copies[:-1])), say(body)
        if len(copies) > 1:
            yield "(texts that came again)", True, say(body)
        if text and "validity_seconds" in text and body in saved and not saved[body] < r.restore[1] < copies[0]["t"]:
            yield "it does not come after its validity", copies[0]["t"] < saved[body] + text["validity_seconds"] + 2 + sum(f["t"] - f["t0"] for f in r.touched(copies[0]["ue"], saved[body], copies[0]["t"])), say(body)
    latest = {}
    for body, copies in sorted(((b, c) for b, c in got.items() if b in asked), key=lambda item: item[1][0]["t"]):
        pair, serial = (asked[body]["from"], asked[body]["to"]), int(body.split()[1][1:])
        yield "it comes after its sender's earlier ones", serial > latest.get(pair, 0), say(body)
        latest[pair] = max(serial, latest.get(pair, 0))
    for body in saved:
        text, told = asked[body], reports.get(body, [])
        outcomes = {e["outcome"] for e in told}
        yield "a saved text is delivered, or its sender is told why not", body in got or bool(outcomes - {"delivered"}), say(body)
        if text["report"] or told:
            yield "it has one report, if that was asked for", len(told) >= 1 and all(map(ack_may_be_lost, told[:-1])), say(body)
        for outcome in outcomes:
            across = saved[body] < r.restore[1] < told[-1]["t"]
            true = {"delivered": body in got and text["report"], "unknown_number": text["to"] == UNKNOWN,
                    "unconfirmed": across or "validity_seconds" in text and bool(r.severed([u for u, n in enumerate(numbers) if n == text["to"]], saved[body], told[0]["t"])),
                    "expired": "validity_seconds" in text and (body not in got or ack_may_be_lost(got[body][-1]) or r.touched(got[body][-1]["ue"], got[body][-1]["t"], told[0]["t"]))}
            yield "a report is true", bool(true.get(outcome)), say(body)
    mine = bills_by_ue(r)
    for u in r.all("texter", "churn", "probe"):
        billed = lambda group: sum(b["serviceSpecificUnits"] for b in mine[u] if b["ratingGroup"] == group)
        for group, end in (4, "from"), (5, "to"):
            its = [body for body, text in asked.items() if text[end] == numbers[u] and (text["from"] == APPLICATION) == (group == 5)]
            least, most = (sum(sms_in(body) for body in its if body in saved or doubtful and body not in refused) for doubtful in (False, True))
            yield "each saved SMS is billed once", least <= billed(group) <= most, f"UE {u}, group {group}: {billed(group)} of {least} to {most}"


def took_refuge(r, u, p, t):
    """Whether a UE's own core was dead during an announced move of its cell, of which p is the other core. Its edge may then use that."""
    dead = {f["plane"] for f in r.during(t, t, ["plane-kill"])} & r.planes(u, t, t)
    return any(w["planned"] and w["cell"] == r.start["cells"][u] and w["t"] - 2 < t < w["closes"] and {w["source"], w["target"]} == dead | {p} for w in r.of["window"] if dead)


def histories(r):
    mine = bills_by_ue(r)
    heard = collections.defaultdict(list)
    for _, ues, times, began, ended in ways_of_calls(r):
        for u in ues:
            heard[u].append((times, began, ended))
    for e in r.of["history"]:
        u, until = e["ue"], e["t"]
        since, restored = (r.restore[1], True) if until > r.restore[1] else (0, False)
        events = [{**h, "t": when(h["at"])} for h in e["history"]["events"]]
        of = lambda kind: [h for h in events if h["kind"] == kind]
        gaps = [(when(g["from"]), when(g["until"])) for g in e["history"].get("gaps", ())]
        in_gap = lambda t: any(a - 1 < t < b + 1 for a, b in gaps)
        for address, t in {s["address"]: s["t"] for s in r.did(u, ["session"], since, until) if s["address"].startswith("100.")}.items():
            yield "a history has each attach, with its address", any(h["address"] == address for h in of("attach")) or in_gap(t), r.say(u, t)
        for arrival in r.did(u, ["handed-over"], since, min(until, r.restore[0] if not restored else FOREVER) - 3):
            t, p = arrival["t"], arrival["gnb"] // 10
            if r.planes(u, t - 0.001, t - 0.001) != {p} and not r.did(u, ["off", "dies", "dismissed", "rejected"], t - 1, t + 1):
                late = max([t] + [f["t"] for f in r.during(t, t + 3)]) + (15 if any(f["plane"] == p for f in r.severed([u], t, t)) else 3)  # a dead core takes nobody
                yield "it has each handover to another core", any(h["core"] == f"plane-{p}" and t - 2 < h["t"] < late for h in of("move")) or in_gap(t), r.say(u, t)
        for h in of("move") if r.roles[u] in ("pair", "ims", "web", "download", "roamer") else ():
            p = int(h["core"][-1])
            yield "it has no move of a connected UE to a core that it did not reach", p in r.planes(u, h["t"] - 15, h["t"] + 2) or took_refuge(r, u, p, h["t"]), r.say(u, h["t"]) + h["text"]
        for what, cause in ("top-up", "top_up"), ("bundle", "add_bundle"):
            sold = sorted(s["bytes"] for s in r.did(u, [what], since, until) if s["code"] // 100 == 2)
            listed = sorted(int(re.search(r"([\d,]+) B", h["text"])[1].replace(",", "")) for h in of("change") if h["cause"] == cause)
            if sold or listed:
                yield "it has each sale once", sold == listed, f"UE {u}: {listed} for {sold}"
        generations = sorted({b["recordId"].split("_")[1] for b in r.bills})
        for way in "uplink", "downlink":
            billed = sum(b["dataVolume" + way.title()] for b in mine[u] if b["recordId"].split("_")[1] == generations[-restored])
            listed = sum(h["usage"][way + "_bytes"] for h in of("usage"))
            yield "its usage adds up to the bill", listed == billed, f"UE {u} ({r.roles[u]}) {way}: {listed - billed:+} of {billed}, gaps {gaps}"
        if r.roles[u] in ("call", "pair", "ims"):
            calls = [(times, began, ended) for times, began, ended in heard[u] if since < began < until]
            echoes = r.roles[u] == "ims" and u % 2  # so when it hears nothing it sends nothing, as if it had hung up (3188)
            drops = [(h, h["t"], h["t"] + h.get("length_ms", 0) / 1000) for h in of("drop")]
            unseen = [(h, h["t"], h["t"] + h.get("length_ms", 0) / 1000) for h in of("outage") if "a call" in h["text"] and r.roles[u] != "call"]  # a gateway witnesses any other
            for a, b in ((a, b) for times, began, ended in calls for a, b in silences(times, began, ended, MUST_LIST) if b < ended and not echoes):
                both_torn = r.roles[u] != "call" and all(r.did(v, ["torn"], a - 3, b) for v in (u, u ^ 1))  # the limits say so
                yield "it has each drop of over half a second", any(a - 1.5 < t < b and a < end + SLACK for _, t, end in drops + unseen) or in_gap(a) or both_torn, r.say(u, a, b)
            # A call that cannot begin may be dated from the end of the one before it. One that is hung up may have been dropped first.
            quiet = [(-FOREVER if a == began else a, a, b) for times, began, ended in calls for a, b in silences([began, *times], began, min(ended, until), MAY_LIST)]
            for h, t, end in drops:
                if r.act_end(t) - 1 > t:  # the roles stop there, and some of their calls go on
                    heard_by_it = [(a, b) for earliest, a, b in quiet if earliest - SLACK < t < b and a < end + SLACK]
                    yield "it has no drop that nobody heard", bool(heard_by_it), r.say(u, t) + h["text"]
    for e in r.of["who-had"]:
        if not r.did(e["ue"], ["off", "dies", "dismissed"], e["at"], e["at"] + 1.5):
            yield "`who-had` names an address's holder alone, also after the restore", {a["imsi"] for a in e["answer"]["assignments"]} == {r.imsis[e["ue"]]}, r.say(e["ue"], e["at"]) + str(e["answer"])


CHECKS = texts, histories
