// Turns the shards' statuses into one view of each core. It touches no page.

import { count, plural, sum } from "./dom.js";

export const historySeconds = 120;

export class Fleet {
  cores = [];
  sites = [];
  siteTroubles = [];
  history = []; // of {at, seconds, rate}: handovers per second in the seconds before at
  #last = new Map(); // shard name → its leader's last status, and when it came
  #lastAt = null;
  #foreseen; // whether the orbit calls for a detour between two cores

  update(overview, status, at) {
    const byCore = Map.groupBy(status.shards, (shard) => shard.core);
    const names = new Map(overview.cores.map((core) => [core.id, core.name]));
    this.#foreseen = foreseenDetours(overview);
    this.cores = overview.cores
      .filter((core) => core.kind !== "gateway")
      .map((core) => this.#view(core, byCore.get(core.name) ?? [], names, at));
    this.sites = status.sites;
    this.siteTroubles = [
      ...status.sites.filter((site) => site.lost).map((site) => ({ level: "bad", text: `${site.name} is lost` })),
      ...(status.risks ?? []).map((risk) => ({ level: "warn", text: risk.text })),
    ];
    for (const { name, leader } of status.shards) if (leader) this.#last.set(name, { leader, at });
    if (this.#lastAt !== null) this.history.push({ at, seconds: at - this.#lastAt, rate: sum(this.cores, (core) => core.arriving) });
    this.history = this.history.filter((sample) => sample.at > at - historySeconds);
    this.#lastAt = at;
  }

  #view(core, shards, names, at) {
    const led = shards.filter((shard) => shard.leader);
    const leaders = led.map((shard) => shard.leader);
    const total = (field) => sum(leaders, (leader) => leader[field]);
    const leases = leaders.flatMap((leader) => leader.leases ?? []);
    const view = {
      ...core,
      silent: led.length < core.replicas.length,
      nodes: sum(core.replicas),
      nodesUp: leaders.flatMap((leader) => leader.replicas_up ?? []).filter(Boolean).length,
      serving: total("serving"),
      staged: total("staged"),
      subscribers: total("subscribers"),
      outbox: total("outbox_records"),
      ledger: total("ledger_records"),
      leaseNs: Math.min(...leases.map((lease) => lease.left_ns)),
      gaps: leaders.map((leader) => leader.gap_buckets ?? []),
      // A detour is a fault only if the orbit does not call for it.
      links: leaders.flatMap((leader) => leader.links ?? []).map((link) => ({
        ...link,
        detoured: link.up && link.via > 0 && !this.#foreseen(core.id, link.core),
      })),
      arriving: sum(led, (shard) => this.#rate(shard, "activations", at)),
      leaving: sum(led, (shard) => this.#rate(shard, "releases", at)),
    };
    view.troubles = [...shards.flatMap(shardTroubles), ...linkTroubles(view, names)];
    view.level = worstLevel(view.troubles);
    return view;
  }

  // Counters belong to a process, so there is no rate across a change of leader.
  #rate({ name, leader }, counter, at) {
    const last = this.#last.get(name);
    if (last?.leader.node !== leader.node) return 0;
    return Math.max((leader.counters?.[counter] ?? 0) - (last.leader.counters?.[counter] ?? 0), 0) / (at - last.at);
  }
}

function foreseenDetours({ cores, sky }) {
  const planes = new Map(cores.filter((core) => core.kind === "plane").map((core, i) => [core.id, i]));
  return (...ends) => {
    if (!sky) return false;
    const [later, earlier] = ends.filter((id) => planes.has(id)).map((id) => planes.get(id)).sort((a, b) => b - a);
    if (later === undefined) return false;
    return earlier === undefined ? sky.planes[later].unfed : (sky.planes[later].unlinked ?? []).includes(earlier);
  };
}

// known shows a total of a core, unless a silent shard leaves it in doubt.
export const known = (core, field, figure = count) => (core.silent ? "?" : figure(core[field]));

export const worstLevel = (troubles) => ["bad", "warn"].find((level) => troubles.some((t) => t.level === level)) ?? "good";

function shardTroubles({ name, leader, error }) {
  if (!leader) return [{ level: "bad", text: `${name}: ${error}` }];
  const troubles = (leader.warnings ?? []).map((warning) => ({ level: "warn", text: `${name}: ${warning.text}` }));
  (leader.replicas_up ?? []).forEach((up, replica) => {
    if (!up) troubles.push({ level: "warn", text: `${name}.${replica} is down` });
  });
  if (leader.draining) troubles.push({ level: "warn", text: `${name} is draining, with ${plural(leader.serving, "session")} left` });
  return troubles;
}

function linkTroubles(core, names) {
  const peers = (wanted) => [...new Set(core.links.filter(wanted).map((link) => names.get(link.core)))].join(", ");
  const cut = peers((link) => !link.up);
  const detoured = peers((link) => link.detoured);
  return [
    cut && { level: "bad", text: `${core.name} has no path to ${cut}` },
    detoured && { level: "warn", text: `${core.name} reaches ${detoured} by a detour` },
  ].filter(Boolean);
}
