// A subscriber's timeline, and the lists of dropped calls and emergencies. Each read is audited, so the page makes one only after its user has acted.

import { call } from "./api.js";
import { byId, html } from "./dom.js";

const levels = { drop: "bad", outage: "bad", loss: "warn", refusal: "warn", emergency: "warn", credit: "warn", usage: "muted", pause: "muted" };
const needsRole = "Histories say where phones have been, so they take a token with the role places or admin.";

let mayLocate = false;
let reads = 0; // an answer to any read but the latest is dropped
let shownIMSI; // whose history is on the card
let open = () => {};

export function startHistory(role, openSubscriber) {
  mayLocate = role === "places" || role === "admin";
  open = openSubscriber;
  byId("show-drops").onclick = byId("whose-drops").onclick = showDrops;
  byId("show-emergencies").onclick = showEmergencies;
  byId("only-trouble").onchange = () => byId("timeline").classList.toggle("only-trouble", byId("only-trouble").checked);
}

export function hideHistory() {
  reads++;
  shownIMSI = undefined;
  byId("history").hidden = true;
  byId("timeline").replaceChildren();
}

const when = (at) => new Date(at).toLocaleString("en-GB", { weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 1 });

function row({ at, kind, core, cell, cause, text, imsi }) {
  const name = imsi ? Object.assign(html("button", { class: "plain" }, imsi), { onclick: () => open(imsi) }) : kind;
  const place = [core, cell !== undefined && `cell ${cell}`].filter(Boolean).join(", ");
  return html("tr", { class: levels[kind] ?? "", "data-kind": kind, "data-cause": cause ?? "" },
    ...[html("time", { datetime: at }, when(at)), name, place, text].map((content) => html("td", {}, content)));
}

const lacks = ({ kept_since, gaps = [], unreachable }) => [
  ...gaps.map(({ shard, from, until }) => html("li", { class: "warn" }, `${shard} may lack events from ${when(from)} to ${when(until)}.`)),
  unreachable && html("li", { class: "warn" }, `${unreachable.join(", ")} did not answer, and may have more.`),
  kept_since && html("li", { class: "muted" }, `Events from before ${when(kept_since)} may be missing.`),
].filter(Boolean);

// show fills the card from a route, a page at a time. nextQuery gives the query that follows a page.
function show(title, route, query, nextQuery) {
  hideHistory();
  const mine = reads;
  const note = (text) => (byId("history-note").textContent = text);
  const zone = `times in ${Intl.DateTimeFormat().resolvedOptions().timeZone}`;
  shownIMSI = query.imsi;
  byId("history").hidden = false;
  byId("history-title").textContent = title;
  byId("history-zone").textContent = zone;
  byId("history-lacks").replaceChildren();
  byId("history-again").onclick = () => show(title, route, query, nextQuery);
  byId("history-tools").hidden = !mayLocate;
  if (!mayLocate) return note(needsRole);

  async function read(pageQuery) {
    byId("history-more").hidden = true;
    note("Reading…");
    try {
      const page = await call("GET", `${route}?${new URLSearchParams(pageQuery)}`);
      if (mine !== reads) return;
      if (pageQuery === query) byId("history-zone").textContent = `read at ${new Date().toLocaleTimeString("en-GB")}; ${zone}`;
      byId("timeline").append(...(page.events ?? page.drops ?? page.uses.map(asEvent)).map(row));
      byId("history-lacks").append(...lacks(page).filter((item) => !byId("history-lacks").textContent.includes(item.textContent)));
      Object.assign(byId("history-more"), { hidden: !page.next, onclick: () => read(nextQuery(page)) });
      note(byId("timeline").rows.length ? "" : "There is nothing to show.");
    } catch (error) {
      if (mine === reads) note(error.status === 404 ? "No subscriber has had that IMSI in the last week." : error.message);
    }
  }
  read(query);
}

export const showHistory = ({ imsi, msisdn }) =>
  show(`History of ${msisdn ? `+${msisdn}` : imsi}`, "v1/history", { imsi }, (page) => ({ imsi, until: page.next }));

// rereadHistory follows a change that this page has made to a subscriber.
export function rereadHistory(imsi) {
  if (imsi === shownIMSI) byId("history-again").click();
}

function showDrops() {
  show("Dropped calls of the last 15 minutes", "v1/drops", {}, (page) => ({ cursor: page.next }));
  byId("history").scrollIntoView({ block: "nearest" });
}

const holderOf = (use) => (use.earlier_holder ? "Earlier holder of this IMSI: " : use.holder_unknown ? "Perhaps an earlier holder of this IMSI: " : "");
const asEvent = (use) => ({ ...use, kind: "emergency", text: `${holderOf(use)}From ${use.address}` });

function showEmergencies() {
  const since = new Date(Date.now() - 24 * 3600 * 1000).toISOString();
  show("Emergency service in the last 24 hours", "v1/emergencies", { since }, (page) => ({ since, until: page.next }));
  byId("history").scrollIntoView({ block: "nearest" });
}

// holderRows returns a row for each session that has had an address.
export async function holderRows(address) {
  if (!mayLocate) throw new Error(needsRole);
  const { assignments } = await call("GET", `v1/addresses/${address}`);
  return assignments.map(({ imsi, from, until, backed_up }) => html("tr", {},
    html("td", {}, Object.assign(html("button", { class: "plain" }, imsi), { onclick: () => open(imsi) })),
    html("td", {}, `${from ? when(from) : "earlier"} to ${until ? when(until) : "now"}${backed_up ? " or later" : ""}`)));
}
