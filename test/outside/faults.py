"""Two seeded schedules of faults, which run at once. One strikes edges' members, and the other nodes, gateways and links."""

import os, random, shutil, signal, threading

from network import PAIRS, SMALL, now, sleep, until

OF_MEMBERS = "member-kill member-pause member-cut member-reboot member-empty member-old member-stop member-restart mirror-kill mirror-pause mirror-cut member-kill member-pause pair-kill".split()
OF_THE_REST = ("leader-kill leader-pause leader-empty leader-old leader-cut node-kill node-empty node-old node-one-way feeder crosslink lossy isolate plane-kill "
               "gateway-kill gateway-pause gateway-cut gateway-reboot leader-kill leader-pause small-kill notify-kill").split()


class Faults:
    def __init__(self, play):
        self.play, self.net, self.busy, self.lock = play, play.net, set(), threading.Lock()

    def run(self, kinds, seed, over: threading.Event):
        """Plays each kind in turn, in a seeded order, most of them just as a cell's calls move."""
        x = random.Random(seed)
        while kinds:
            for kind in x.sample(kinds, len(kinds)):
                draws = random.Random(x.random())  # so that a late window changes no later fault
                if over.wait(draws.uniform(0.5, 1.5) * self.play.options.gap):
                    return
                self.strike(kind, draws, over)

    def strike(self, kind, x, over):
        side, at_home, delay, seconds = x.randrange(2), x.random() < 0.45, x.uniform(0, 0.9), x.choice((0.1, 0.3, 0.7, 1.5, 3))
        while True:
            if over.is_set():
                return
            opens, *planes = next((w for w in self.play.windows[-8:] if w[0] > now() + 0.3), (0, 0, 0))
            taken = set(planes) if kind == "crosslink" else {planes[side]}
            with self.lock:
                if opens and not taken & self.busy:
                    self.busy |= taken
                    break
            sleep(0.1)
        p, what = planes[side], kind.split("-", 1)[0]
        core = f"ground-{x.randint(1, 2)}" if at_home and what in ("leader", "node") else f"plane-{SMALL if what == 'small' else p}"
        who = {"member": lambda: self.net.member(p, "active"), "mirror": lambda: self.net.member(p, "mirror"), "leader": lambda: self.net.leader(core),
               "node": lambda: x.choice(self.net.of(core)), "small": lambda: self.net.leader(core), "gateway": lambda: x.choice(self.net.of("gateway")),
               "notify": lambda: "notify"}.get(what, lambda: core)()
        if who:
            sleep(max(0, opens + delay - now()))
            began = now()
            self.play.note("strike", kind=kind, who=who)
            ended = self.do(kind, who, p, planes, seconds) or now()
            self.play.note("fault", kind=kind, who=who, t0=began, t1=ended, plane=p, planes=planes, whole=self.recovers(who, p), seconds=seconds)
        with self.lock:
            self.busy -= taken

    def recovers(self, who, p):
        net = self.net
        nodes = net.of(who.split(".")[0]) if who.startswith(("plane", "ground")) else []
        return until(lambda: all(map(net.is_ready, nodes)) and net.member(p, "mirror") and net.member(p, "active"), 45, 0.2)

    def do(self, kind, who, p, planes, seconds):
        net, how = self.net, kind.split("-", 1)[-1]
        aboard = lambda q: net.of(f"plane-{q}", f"edge-{q}")
        all_but = lambda some: [n for n in net.host if n not in some]
        if who.startswith("gateway"):
            net.route_by(1 - int(who[-1]))
        if kind in ("pair-kill", "plane-kill"):
            names = net.of(f"edge-{p}" if kind == "pair-kill" else who)
            for name in names:
                net.kill(name)
            sleep(seconds)
            for name in names:
                net.start(name)
        elif how == "pause":
            net.pause(who, seconds)
        elif how == "cut" and who.startswith("edge"):
            net.plug(who, False)
            sleep(seconds)
            net.plug(who, True)
        elif how in ("kill", "reboot", "empty", "old", "stop", "restart"):
            machine = how in ("reboot", "empty", "old")
            if machine and who.startswith("edge"):
                net.plug(who, False)
            net.kill(who, {"stop": signal.SIGTERM, "restart": signal.SIGUSR1}.get(how, signal.SIGKILL), reboot=machine)
            if how in ("empty", "old"):
                shutil.rmtree(net.disk(who))
            if how == "old":
                shutil.copytree(f"{net.dir}/copies/{who}", net.disk(who))
            sleep(seconds * (how != "restart"))
            if machine and who.startswith("edge"):
                net.plug(who, True)
            net.start(who)
        else:
            sides = {"cut": ([who], all_but([who])), "one-way": ([who], all_but([who])), "feeder": (aboard(p), net.of("ground", "gateway")),
                     "crosslink": (aboard(planes[0]), aboard(planes[1]))}.get(how, (aboard(p), all_but(aboard(p))))
            net.spoil(kind, *sides, loss=0.05 if kind == "lossy" else 1, both=how != "one-way")
            if kind == "isolate":
                self.play.try_a_cut_off_core(p)
            sleep(6 + seconds if kind == "isolate" else 2 * seconds)
            net.spoil(kind)

    def copy_disks(self):
        """Keeps each disk as it is now, for the faults that bring back an old one. Its process stands still meanwhile."""
        net = self.net
        shutil.rmtree(net.dir + "/copies", ignore_errors=True)
        for name in net.nodes + [m for p in PAIRS for m in net.of(f"edge-{p}")]:
            stops = name in net.nodes
            if stops:
                net.process[name].send_signal(signal.SIGSTOP)
            os.makedirs(net.disk(name), exist_ok=True)
            shutil.copytree(net.disk(name), f"{net.dir}/copies/{name}")
            if stops:
                net.process[name].send_signal(signal.SIGCONT)
