"""One way to damage a record for each rule, which shows that the rule can fail. Each is tried in a process of its own."""

import json, os

import calls, money, texts

SPOILS = []


def spoil(check, *rules):
    """Names the rules, by their first words, that a damaged record must break."""
    return lambda damage: SPOILS.append((check, rules, damage))


def add(r, **event):
    for events in r.of[event["e"]], r.by_ue[event.get("ue")]:
        events.append(event)
        events.sort(key=lambda e: e["t"])


def drop(r, kind, test=lambda e: True):
    for events in r.of[kind], *r.by_ue.values():
        events[:] = [e for e in events if e["e"] != kind or not test(e)]


def flows(r, purpose):
    return [f for f in r.flows.values() if f.purpose == purpose]


def silence(fs, since, until):
    for f in fs:
        f.heard = {n: t for n, t in f.heard.items() if not f.began + since < t < f.began + until}


def bill(r, role, group=1):
    return next(b for b in r.bills if b["ratingGroup"] == group and r.roles[r.ue_of.get(b["subscriberIdentifier"][5:], -1)] == role and (group != 1 or b["dataVolumeDownlink"]))


def accounts(r, *roles):
    return [e["account"] for e in r.of["account"] if r.roles[e["ue"]] in roles]


def histories(r):
    return [e["history"]["events"] for e in r.of["history"]]


@spoil(calls.packets, "no packet of a flow", "each reaches whom", "no RTP frame")
def _(r):
    f = flows(r, "data")[0]
    f.twice, f.astray = f.twice + [f.began], f.astray + [f.began]
    for packets in r.ims.values():
        packets += packets[-100:]


@spoil(calls.calls, "a call is never", "an emergency call is never", "an IMS call is never")
def _(r):
    silence(flows(r, "call") + flows(r, "emergency"), 4, 4.33)
    for key, packets in r.ims.items():
        r.ims[key] = [p for p in packets if p[0] % 7 > 0.33]


@spoil(calls.calls, "a call is heard", "a handover comes")
def _(r):
    silence(flows(r, "call"), 0, 3.1)
    for w in r.of["window"]:
        add(r, e="torn", ue=r.all("web")[0], t=w["closes"] + 1)


@spoil(calls.calls, "a severed call", "a UE that lost")
def _(r):
    for f in flows(r, "call"):
        for fault in r.severed([f.ue], f.began, r.act_end(f.began)):
            silence([f], fault["t0"] - f.began, fault["t"] - f.began + 16)
        if f.ue % 2:
            add(r, e="torn", ue=f.ue, t=f.began + 2)
            silence([f], 2, 18)


@spoil(calls.ims, "an IMS call by number", "with no fault it is ended", "an IMS registration")
def _(r):
    for e in r.of["ims-call"]:
        e["status"], e["t0"] = 1, e["t0"] - 5
    for k in range(4):
        add(r, **{**r.of["ims-register"][0], "status": 1, "t": r.start["t"] + k / 10})


@spoil(calls.sessions, "a UE keeps", "no two UEs", "with no fault, an idle", "at the end a UE")
def _(r):
    a, b = (r.did(u, ["handed-over"])[0] for u in r.all("web")[:2])
    a["address"] = b["address"]
    for e in r.of["page"]:
        e["heard"] = False
    r.of["roll"][0]["missing"].append({"ue": 0})


@spoil(calls.processes, "no process", "after a fault", "no fault ends", "gNBs and UEs")
def _(r):
    r.of["alive"][0]["dead"].append("edge-1.0.0")
    r.faults[0]["whole"] = False
    add(r, e="association-lost", t=r.faults[0]["t1"])
    add(r, e="nonstandard", t=r.faults[0]["t1"], what="a wrong key")


@spoil(calls.bars, "a bar stops")
def _(r):
    for e in r.of["bar"]:
        r.flows_of[e["ue"]][-1].heard[-e["t"]] = e["t"] + 5.1


@spoil(calls.cut_offs, "a cut-off core refuses attaches", "a cut-off core refuses handovers", "a cut-off core acknowledges", "a cut-off core goes on")
def _(r):
    for e in list(r.of["on"]):
        if r.roles[e["ue"]] == "probe":
            add(r, e="session", ue=e["ue"], t=e["t"] + 0.2)
    for cut in (f for f in r.faults if f["kind"] == "isolate"):
        for e in (e for e in r.of["n2"] + r.of["text"] if cut["t0"] < e["t"] < cut["t1"]):
            add(r, **{**e, "e": "handed-over" if e["e"] == "n2" else "sent", "cause": 0, "t": e["t"] + 0.1})
        for f in flows(r, "call"):
            silence([f], cut["t0"] + 1 - f.began, cut["t0"] + 1.33 - f.began)


@spoil(calls.emergencies, "an emergency call reaches", "it is listed", "an emergency session")
def _(r):
    silence(flows(r, "emergency"), 0, 8.1)
    for e in r.of["emergencies"]:
        e["uses"] = [use for use in e["uses"] if not use["imsi"].startswith("0010199")]
    f = next(f for f in flows(r, "forbidden") if f.sent)
    f.heard = f.sent


@spoil(calls.admission, "a shard carries", "an admitted call")
def _(r):
    for f in flows(r, "contended"):
        f.heard = f.sent
    silence(flows(r, "contended"), 6, 6.33)


@spoil(calls.admission, "it does not leave")
def _(r):
    silence(flows(r, "contended"), 0, 15)


@spoil(money.bills, "a charging record", "a ledger has", "an epoch has", "a caller with no", "nothing is billed", "all that was", "an IMS call's", "a partner gets")
def _(r):
    r.bills.append({**bill(r, "web"), "networkFunctionName": "plane-4.0"})
    r.bills.append({**bill(r, "web"), "subscriberIdentifier": "imsi-001019999999900"})
    bill(r, "sleeper")["dataVolumeDownlink"] -= 1
    bill(r, "ims", 2)["duration"] += 100
    r.partners_bills.pop()
    r.bills.remove(r.bills[1])


@spoil(money.credit, "each part of the credit is the model's, to", "an account begins")
def _(r):
    for k in 0, 70:
        accounts(r, "bundled")[k]["balance_bytes"] += 1


@spoil(money.credit, "each part of the credit is the model's, within", "prepaid service", "a month is renewed", "an account says")
def _(r):
    for k, account in enumerate(accounts(r, "racer")):
        account["balance_bytes"] -= 100_000 * (k % 3)
    accounts(r, "monthly")[-1]["month"] = "2099-01"
    for account in accounts(r, "slowed"):
        account["slowed"] = False


@spoil(money.credit, "credit is held only", "a sale is taken", "by the end an account")
def _(r):
    accounts(r, "prepaid")[0]["held_bytes"] = 1
    r.of["top-up"][0]["code"] = 409
    for account in accounts(r, "monthly"):
        account["month"] = "2099-01"


@spoil(money.credit, "credit can be used", "most of it", "with nothing left")
def _(r):
    for f in flows(r, "round"):
        f.at_gnb = f.sent if r.roles[f.ue] == "slowed" else {n: t for n, t in f.at_gnb.items() if n % 3}


@spoil(money.webhooks, "a webhook is signed", "a notice is posted", "a share of", "a balance that")
def _(r):
    drop(r, "webhook", lambda e: int(json.loads(e["body"])["data"]["imsi"]) % 2)
    r.of["webhook"][0]["body"] += " "
    for e in r.of["webhook"]:
        e["code"] = 500


@spoil(texts.texts, "a repeated request", "a text comes as", "it comes once", "it does not come", "it comes after")
def _(r):
    next(p for p in r.of["post"] if p["again"])["again"] = [200, {"ids": []}]
    r.of["letter"][0]["from"] = "1"
    add(r, **{**r.of["letter"][5], "t": r.of["letter"][5]["t"] + 1})
    brief = {text["text"] for post in r.of["post"] for text in post["texts"] if "validity_seconds" in text}
    for e in r.of["letter"]:
        e["t"] += 40 * (e["text"] in brief)


@spoil(texts.texts, "a saved text", "it has one report", "a report is true", "each saved SMS")
def _(r):
    lost = next(e["text"] for e in r.of["report"] if e["outcome"] == "delivered" and any(l["text"] == e["text"] for l in r.of["letter"]))
    drop(r, "letter", lambda e: e["text"] == lost)
    add(r, **{**r.of["report"][9], "t": r.of["report"][9]["t"] + 1})
    bill(r, "texter", 5)["serviceSpecificUnits"] += 1


@spoil(texts.histories, "a history has each", "it has each handover", "it has each sale", "its usage adds", "it has each drop", "`who-had`")
def _(r):
    for events in histories(r):
        for kind in "attach", "move", "usage":
            events[:] = [h for h in events if h is not next((x for x in events if x["kind"] == kind), None)]
        events[:] = [h for h in events if h["kind"] != "drop" and h.get("cause") != "top_up"]
    for e in r.of["who-had"]:
        e["answer"]["assignments"].append({"imsi": r.imsis[0]})


@spoil(texts.histories, "it has no move", "it has no drop")
def _(r):
    for events in histories(r):
        for h in [h for h in events if h["kind"] == "move"][2:3]:
            events += [{**h, "core": "plane-4"}, {**h, "kind": "drop"}]


def try_one(r, judge, check, damage):
    """Returns how many cases each rule flags once the record is damaged."""
    read, write = os.pipe()
    if not os.fork():
        try:
            damage(r)
            os.write(write, json.dumps({rule: len(cases) for rule, cases in judge(r, [check])[1].items()}).encode())
        except Exception as failure:  # the record has nothing of that kind to damage
            print(f"a spoil of {check.__name__} cannot be made: {failure!r}", flush=True)
        os._exit(0)
    os.close(write)
    return read


def try_all(r, checks, judge):
    tries = [try_one(r, judge, check, damage) for check, _, damage in SPOILS]
    cases, before = judge(r, checks)
    caught = set()
    for (_, meant, _), pipe in zip(SPOILS, tries):
        after = json.loads(os.fdopen(pipe).read() or "{}")
        caught |= {rule for rule, count in after.items() if rule.startswith(meant) and count > len(before[rule])}
    missed = [rule for rule in cases if rule[0] != "(" and rule not in caught]
    print(f"{len(caught)} rules flag a record that is damaged for them, and {len(missed)} do not", *missed, sep="\n    ")
    return bool(missed)
