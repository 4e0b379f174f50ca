#!/usr/bin/env python3
"""Plays standard UEs, an IMS, an application, an operator and billing against a federation under faults and through a planned restore,
and records what each sends and gets. judge.py judges the record. It needs root.

    record.py PROGRAMS NEW_DIR [--seed N] [--seconds N] [--faults KIND,KIND|none] [--no-restore]
"""

import argparse, base64, heapq, http.server, itertools, json, os, random, signal, struct, sys, threading, time
from pathlib import Path

import roles
from faults import OF_MEMBERS, OF_THE_REST, Faults
from network import BUDGET, HOOK_PORT, PAIRS, PARTNER_PORT, SMALL, Network, now, request, sleep, together, until

CELLS, CROWD_CELLS, WINDOW = 5, 12, 4.0
OUTAGES = ("isolate", "plane-kill", "pair-kill")


class Play:
    def __init__(self, options):
        self.options, self.pen, self.serial, self.agenda = options, threading.Lock(), itertools.count(1), []
        self.roles = [role for role, count in roles.CAST.items() for _ in range(count)]
        self.cast = range(len(self.roles))
        self.roles += ["sleeper"] * options.sleepers
        self.sleepers = range(len(self.cast), len(self.roles))
        self.net = Network(options.programs, options.dir, pool=len(self.roles) // 2 + 250)
        self.log = open(options.dir + "/play.jsonl", "w")
        x = random.Random(options.seed)
        self.cell = [99 if "dialler" in role else CELLS + u % CROWD_CELLS if role == "sleeper" else x.randrange(CELLS) for u, role in enumerate(self.roles)]
        self.windows, self.playing, self.outages, self.threads, self.moving, self.desk = [], {}, [], [], set(), itertools.cycle(self.net.of("ground"))
        self.faults, self.probes, self.taken = Faults(self), itertools.cycle(self.all("probe")), None

    # Names

    def all(self, *kinds):
        return [u for u in self.cast if self.roles[u] in kinds]

    def partner_of(self, u):
        return u ^ 1

    def imsi(self, u):
        if self.roles[u] == "sos" and u % 4 == 3:
            return ""
        return ("99970" if self.roles[u] == "roamer" else "00101") + f"{u + 1:010}"

    def number(self, u):
        return f"4477009{u:05}"

    def sim(self, u):
        return {"k": roles.IMS_K, "op": roles.IMS_OP} if self.roles[u] == "ims" else {"k": f"{u + 77:032x}", "opc": f"{5:032x}"}

    def key(self):
        return f"k{next(self.serial)}"

    def stamp(self, t):
        return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t)) + f".{int(t % 1 * 1000):03}Z"

    # Steps

    def note(self, event, **fields):
        if event == "strike" and fields["kind"] in OUTAGES:
            self.outages.append([now(), float("inf")])
        if event == "fault" and fields["kind"] in OUTAGES:
            min((o for o in self.outages if o[0] >= fields["t0"]), key=lambda o: o[0])[1] = now()
        with self.pen:
            self.log.write(json.dumps({"t": round(now(), 4), "e": event, **fields}) + "\n")
            self.log.flush()

    def last_outage(self, since, until_):
        """When the last ended of those in that time that may keep a bill from its home."""
        return max((end for began, end in self.outages if began < until_ and end > since), default=0)

    def state(self, u):
        return self.net.air("state", u)

    def act(self, op, u, **arguments):
        began = now()
        done = self.net.air(op, u, **arguments)
        if done:
            self.note(op, t=began, ue=u, **arguments)
        return done

    def unbox(self, u, gnb):
        sim = self.sim(u) if self.roles[u] != "ims" else {"k": roles.IMS_K, "opc": roles.IMS_OPC}
        self.net.air("new", u, imsi=self.imsi(u), gnb=gnb, cell=self.cell[u], ims=self.roles[u] == "ims", roams=self.roles[u] == "roamer", **sim)

    def flow(self, u, way, purpose, count=-1, peer=-1, **arguments):
        f = next(self.serial)
        self.note("flow", flow=f, ue=u, way=way, purpose=purpose, peer=peer, **arguments)
        self.net.air(way, u, flow=f, count=count, peer=peer, **arguments)
        if count < 0:
            self.playing[f] = u
        return f

    def talk(self, u, purpose="call", **arguments):
        return [self.flow(u, way, purpose, voice=True, size=72, ms=20, **arguments) for way in ("up", "down")]

    def stop(self, *flows):
        for f in flows:
            self.net.air("up", self.playing.pop(f), flow=f, count=0)
            self.note("stop", flow=f)

    def wait(self, holds, limit):
        end = now() + limit
        while not holds() and now() < end:
            yield 0.1

    def background(self, job, *arguments):
        thread = threading.Thread(target=job, args=arguments, daemon=True)
        self.threads = [t for t in self.threads if t.is_alive()] + [thread]
        thread.start()
        while thread.is_alive():
            yield 0.02

    def ask(self, method, path, body=None, token=None, key=None, limit=60):
        """Repeats a request at one ground node after another, as the manual says, until it is answered."""
        began = now()
        for attempt in itertools.count():
            headers = {"Idempotency-Key": key, "Idempotency-Age": str(int((now() - began) * 1000) * bool(attempt))} if key else {}
            code, answer = self.net.api(next(self.desk), method, path, body, token, headers=headers)
            if code not in (0, 429, 503) or now() > began + limit:
                return code, answer
            sleep(0.2)

    def must(self, *request_, **options):
        code, answer = self.ask(*request_, **options)
        assert code // 100 == 2, (request_[:2], code, answer)
        return answer

    def change(self, what, u, method, tail, body=None, twice=False):
        def job():
            began = now()
            for _ in range(1 + twice):
                code, _ = self.ask(method, f"/v1/subscribers/{self.imsi(u)}{tail}", body, key=None if body else self.key())
            self.note(what, ue=u, t0=began, code=code, **(body or {}))

        yield from self.background(job)

    def account(self, u):
        began = now()
        self.note("account", ue=u, t0=began, account=self.must("GET", "/v1/subscribers/" + self.imsi(u)))

    def read_account(self, u):
        yield from self.background(self.account, u)

    def post_texts(self, texts, twice):
        began, key = now(), self.key()
        code, answer = self.ask("POST", "/v1/applications/app/texts", {"texts": texts}, self.texts_token, key)
        again = None
        if twice and code // 100 == 2:
            again = self.ask("POST", "/v1/applications/app/texts", {"texts": texts}, self.texts_token, key, limit=5)
        self.note("post", t0=began, texts=texts, code=code, answer=answer, again=again)

    def read_inbox(self):
        code, inbox = self.ask("GET", "/v1/applications/app/inbox?limit=1000", token=self.texts_token, limit=3)
        if code == 200 and inbox["letters"]:
            self.note("inbox", letters=inbox["letters"])
            self.ask("PUT", "/v1/applications/app/inbox/taken", {"through": inbox["letters"][-1]["number"]}, self.texts_token, limit=3)

    def export(self, *more):
        for folder, whose in ("bills", ()), ("bills-acme", ("--partner", "acme")):
            try:
                self.net.baton("billing", "export", f"{self.net.dir}/{folder}", "--format", "jsonl", *whose, *more)
            except AssertionError as failure:
                self.note("export-failed", why=str(failure)[-300:])

    def every(self, seconds, job):
        while True:
            yield seconds
            yield from self.background(job)

    def watch_machine(self):
        """Notes the shares of its processors' time that were idle, and that a hypervisor took."""
        ours, last = {f"cpu{n}" for n in os.sched_getaffinity(0)}, None
        while True:
            ticks = [sum(column) for column in zip(*(map(int, line.split()[1:9]) for line in open("/proc/stat") if line.split()[0] in ours))]
            if last and (spent := sum(ticks) - sum(last)):
                self.note("machine", t0=began, idle=round((ticks[3] + ticks[4] - last[3] - last[4]) / spent, 2), stolen=round((ticks[7] - last[7]) / spent, 2))
            last, began = ticks, now()
            sleep(0.5)

    def take_notices(self):
        play = self

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                code = 500 if next(play.serial) % 7 == 0 else 204
                play.note("webhook", body=self.rfile.read(int(self.headers["Content-Length"])).decode(), headers={k.lower(): v for k, v in self.headers.items()}, code=code)
                self.send_response(code)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", HOOK_PORT), Receiver).serve_forever, daemon=True).start()

    # The sky

    def spawn(self, generator, after=0.0):
        with self.pen:
            heapq.heappush(self.agenda, (now() + after, next(self.serial), generator))

    def follow(self, u, x, to, closes):
        """A connected UE is handed over, and its gNB tries until the window closes. An idle one reselects."""
        self.moving.add(u)
        gnb = 10 * to + x.choice((1, 2))
        while (state := self.state(u))["gnb"] // 10 != to:
            if not state["connected"]:
                self.act("camp", u, gnb=gnb)
            elif now() > closes + (1 if state["settled"] else 4):
                self.note("torn", ue=u)
                self.act("camp", u, gnb=gnb)
            elif state["settled"] and not state["serving"]:  # only a UE with a bearer can be handed over
                self.act("idle", u)
            elif state["settled"]:
                self.act("n2", u, gnb=gnb, ms=x.choice((0, 0, 0, 30, 150, 600, 1500)))
            yield 0.25
        self.moving.discard(u)

    def sky(self, cell, x):
        mine, crowded = [u for u, c in enumerate(self.cell) if c == cell], cell >= CELLS
        while True:
            source, window = self.at[cell], WINDOW * (1 + crowded)
            to, planned, opens = x.choice([p for p in PAIRS if p != source]), crowded or x.random() < 0.75, now() + 2
            move = {"moves": [{"cells": [cell], "to": f"plane-{to}", "opens": self.stamp(opens), "closes": self.stamp(opens + window)}]}
            if planned:
                self.spawn(self.background(lambda: self.note("plan", cell=cell, code=self.ask("POST", f"/v1/cores/plane-{source}/moves", move, limit=1.5)[0])))
            if not crowded:
                self.windows.append((opens, source, to))
            yield 2
            self.note("window", cell=cell, source=source, target=to, planned=planned, closes=opens + window)
            self.at[cell] = to
            for u in mine:
                self.spawn(self.follow(u, x, to, opens + window), x.uniform(0, window * (0.7 if self.roles[u] not in ("call", "pair", "ims", "sos") else 0.2)))
            yield x.uniform(90, 150) if crowded else window + x.uniform(4.5, 14)

    def wander(self, u, x):
        """Between the two gNBs of one edge."""
        while True:
            yield x.uniform(2, 20)
            state = self.state(u)
            other = state["gnb"] // 10 * 10 + 3 - state["gnb"] % 10
            if u not in self.moving and state["settled"] and self.net.air("ready", gnb=other):
                self.act(x.choice(("xn", "xn", "n2")), u, gnb=other)

    def page(self, u):
        began = now()
        f = self.flow(u, "down", "page", count=1, size=200)
        yield from self.wait(lambda: self.net.air("heard", flow=f), 10)
        self.note("page", ue=u, t0=began, heard=self.net.air("heard", flow=f) > 0)
        yield 1
        self.act("idle", u)

    def pages(self, x):
        while True:
            self.spawn(self.page(x.choice(self.sleepers)))
            yield 0.1

    def try_a_cut_off_core(self, p):
        def steps(u):
            self.act("camp", u, gnb=10 * p + 1)
            self.act("on", u)
            yield 25
            self.act("off", u)
            yield 1
            self.act("dies", u)

        self.spawn(steps(next(self.probes)), 2)

    # The run

    def provision(self):
        """A month ends within the run, by a time zone of the check's own."""
        midnight = int(now() + self.options.seconds * 0.4)
        os.makedirs(self.net.dir + "/zones/Etc")
        zone = b"TZif" + bytes(16) + struct.pack("!6I", 0, 0, 0, 0, 1, 4) + struct.pack("!iBB", -(midnight % 86400), 0, 0) + b"OUT\0"
        Path(self.net.dir, "zones/Etc/Outside").write_bytes(zone)
        secret = base64.b64encode(os.urandom(32)).decode()
        Path(self.net.dir, "webhook.secret").write_text(secret)
        self.net.found()
        self.take_notices()
        for name, plan in roles.PLANS.items():
            month = {"renews_on": time.gmtime(midnight).tm_mday, "time_zone": "Etc/Outside"} if "allowance_bytes" in plan else {}
            self.must("PUT", "/v1/plans/" + name, {"voice": True, "data": True, **plan, **month})
        everybody = range(len(self.roles))
        ours = [{"imsi": self.imsi(u), **self.sim(u), **roles.terms_of(self.roles[u], u)} | ({"msisdn": self.number(u)} if u in self.cast else {}) for u in everybody if self.imsi(u)[:3] == "001"]
        for k in range(0, len(ours), 1000):
            self.must("POST", "/v1/subscribers", {"subscribers": ours[k : k + 1000]})
        for u in self.all("roamer"):
            assert request(PARTNER_PORT, Path(self.net.partner, "secrets/admin.token").read_text().strip(), "PUT", "/v1/subscribers/" + self.imsi(u), self.sim(u))[0] // 100 == 2
        self.net.baton("subscriber", "add-stand-ins")
        self.must("PUT", "/v1/applications/app", {"numbers": [roles.APPLICATION]})
        for u in everybody:
            self.unbox(u, 11)
        self.note("start", options=vars(self.options), roles=self.roles, imsis=[self.imsi(u) for u in everybody], numbers=[self.number(u) for u in self.cast], cells=self.cell, midnight=midnight,
                  secret=secret, plans=roles.PLANS, terms=[roles.terms_of(self.roles[u], u) for u in self.cast], budget=BUDGET)
        self.export()

    def enrol(self, restored):
        """All register at the first edge, the cast among the sleepers, so that it is spread over all the lanes which that opens.
        After a restore they have stayed on, and only send."""
        self.texts_token = self.net.baton("token", "create", f"app/{int(restored)}", "--role", "texts").split()[0]
        self.at = dict.fromkeys(range(CELLS + CROWD_CELLS), 1)
        cast = [u for u in self.cast if self.roles[u] != "probe" and not (self.roles[u] == "sos" and u % 2)]
        for u in range(len(self.roles)):
            self.net.air("camp", u, gnb=10 * (SMALL if self.cell[u] == 99 else 1) + 1 + u % 2)
        self.read_accounts()
        self.note("enrol")
        a, b = self.sleepers[:4200], self.sleepers[4200:8300]
        for group in cast[0::4] + cast[1::4], a, cast[2::4], b, cast[3::4], self.sleepers[8300:]:
            for k in range(0, len(group), 700):
                for u in group[k : k + 700]:
                    if self.state(u)["registered"]:
                        self.flow(u, "up", "wake", count=1, size=60)
                    else:
                        self.act("on", u)
                for u in group[k : k + 700]:
                    assert until(lambda: self.state(u)["serving"], 40, 0.02), self.state(u)
                    if u in self.sleepers:
                        self.net.air("idle", u)
        self.faults.copy_disks()

    def read_accounts(self):
        for u in self.all("prepaid", "bundled", "monthly", "slowed", "racer"):
            self.account(u)

    def run_agenda(self, end):
        while now() < end:
            with self.pen:
                step = heapq.heappop(self.agenda) if self.agenda and self.agenda[0][0] <= now() else None
            if not step:
                sleep(0.004)
            elif (wait := next(step[2], None)) is not None:
                self.spawn(step[2], wait)

    def act_of(self, number, end):
        """Plays every role under faults."""
        dice = lambda *name: random.Random(str((self.options.seed, number, *name)))
        self.windows.clear()
        self.moving.clear()
        for u in self.cast:
            self.spawn(getattr(roles, self.roles[u])(self, u, dice("role", u)), 1 + u / 100)
            self.spawn(self.wander(u, dice("wander", u)))
        for cell in self.at:
            self.spawn(self.sky(cell, dice("sky", cell)), 3 + 2 * cell if cell < CELLS else 10 * (cell - CELLS))
        for generator in roles.application(self, dice("application")), self.every(1, self.read_inbox), self.every(20, self.export), self.pages(dice("pages")):
            self.spawn(generator)
        over, wanted = threading.Event(), self.options.faults.split(",")
        schedules = [threading.Thread(target=self.faults.run, args=([k for k in kinds if k in wanted or wanted == ["all"]], dice("faults", i).random(), over), daemon=True) for i, kinds in enumerate((OF_MEMBERS, OF_THE_REST))]
        self.note("begin")
        self.run_agenda(now() + 5)
        for schedule in schedules:
            schedule.start()
        self.run_agenda(end - 8)
        over.set()
        while now() < end or any(s.is_alive() for s in schedules):
            self.run_agenda(now() + 0.2)
        self.note("end")
        self.agenda.clear()
        for thread in self.threads:
            thread.join()
        for name, process in self.net.process.items():
            if name.startswith("sipp"):
                process.kill()
        for u in self.all("bar") + [u for u in self.all("sos") if u % 4 == 0]:
            for _ in self.change("unbar", u, "POST", "/unbar"):
                sleep(0.005)

    def read_histories(self):
        for u in self.cast:
            if self.imsi(u):
                self.note("history", ue=u, history=self.must("GET", "/v1/history?limit=5000&imsi=" + self.imsi(u)))
        self.note("emergencies", uses=self.must("GET", "/v1/emergencies?limit=1000")["uses"])
        self.net.air("flush")
        sessions = [e for e in map(json.loads, open(self.net.dir + "/air.jsonl")) if e["e"] == "session" and e["ue"] in self.cast and self.roles[e["ue"]] in ("churn", "bar")]
        for e in random.Random(self.options.seed).sample(sessions, min(len(sessions), 150)):
            if e["address"]:
                self.note("who-had", ue=e["ue"], at=e["t"], answer=self.must("GET", f"/v1/addresses/{e['address']}?at={self.stamp(e['t'] + 0.5)}"))
        self.note("alive", dead=[n for n in self.net.host if self.net.process[n].poll() is not None and not n.startswith(self.stopped)])

    def restore(self):
        """The manual's planned restore. Traffic flows until the edges stop."""
        net, self.stopped = self.net, ("edge", "gateway")
        self.note("restore-begins")
        for kind in self.stopped:
            together(lambda name=name: net.kill(name, signal.SIGINT) for name in net.of(kind))
        self.stop(*list(self.playing))
        net.kill("notify", signal.SIGTERM)
        began = now()
        self.note("backup", t0=began, said=net.baton("backup", "--final", net.dir + "/backup"))
        self.export()
        self.read_accounts()
        self.read_histories()
        together(lambda name=name: net.kill(name, signal.SIGTERM) for name in net.nodes)
        net.end_all_in(net.ns("net"))  # Kamailio
        os.rename(net.fed, net.dir + "/old")
        net.baton("init", "--from-backup", net.dir + "/backup", "--keys-from", net.dir + "/old", "--stopped-at", "now", "--from", net.dir + "/layout.yaml")
        net.start_nodes()
        net.baton("restore", net.dir + "/backup")
        self.note("restored")
        self.export("--take-over")
        Path(net.dir, "recovered.jsonl").write_text(net.baton("billing", "recover", net.dir + "/backup"))
        net.start_the_rest()
        for u in self.all("sos", "last_dialler", "probe", "churn", "bar", "dialler"):
            self.act("dies", u)
            if self.roles[u] in ("sos", "last_dialler"):
                self.act("end-emergency", u)

    def roll_call(self):
        """Downlink first, so that a UE which cannot be paged is not mended by its own packet."""
        for u in self.all("churn", "bar", "probe", "dialler"):
            if not self.state(u)["address"]:
                self.act("dies", u)
                self.act("on", u)
        asked = self.all("call", "pair", "ims", "download", "web", "roamer", "texter", "churn", "bar", "monthly", "dialler") + list(self.sleepers[::6])
        for way in "down", "up":
            left, end = asked, now() + 12
            while left and now() < end:
                flows = {u: self.flow(u, way, "roll", count=1, size=60) for u in left}
                sleep(1)
                left = [u for u in left if not self.net.air("heard", flow=flows[u])]
            self.note("roll", way=way, asked=len(asked), missing=[self.state(u) for u in left])

    def run(self):
        began, seconds = now(), self.options.seconds
        self.provision()
        threading.Thread(target=self.watch_machine, daemon=True).start()
        layout = Path(self.net.fed, "federation.yaml").read_text().replace("100.64.0.1", "100.66.0.1").replace("100.65.0.1", "100.67.0.1")
        Path(self.net.dir, "layout.yaml").write_text(layout)
        self.enrol(restored=False)
        if not self.options.no_restore:
            self.act_of(1, began + seconds * 0.6)
            self.restore()
            self.enrol(restored=True)
        self.act_of(2, began + seconds)
        self.stop(*list(self.playing))
        self.roll_call()
        for _ in range(16):
            sleep(1)
            self.read_inbox()
        self.stopped = ()
        self.export()
        self.read_accounts()
        self.read_histories()
        self.note("done", mailboxes={u: self.must("GET", f"/v1/subscribers/{self.imsi(u)}/mailbox") for u in self.all("texter", "churn", "probe")})
        self.net.air("flush")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs")
    parser.add_argument("dir")
    parser.add_argument("--no-restore", action="store_true")
    for name, default in dict(seed=1, seconds=600, sleepers=8600, gap=4.0, faults="all").items():
        parser.add_argument("--" + name, type=type(default), default=default)
    options = parser.parse_args()
    os.makedirs(options.dir)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    play = Play(options)
    try:
        play.run()
    finally:
        play.net.close()


if __name__ == "__main__":
    main()
