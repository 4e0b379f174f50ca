// Subscriber search, and one subscriber's session with bar and top-up.

import { call } from "./api.js";
import { byId, count, html } from "./dom.js";

const mostFound = 20;

let mayChange = false;
let shown = null; // the subscriber whose facts are on the page
let typing; // the timer of the next search
let searches = 0; // an answer to any search but the latest is dropped
let searchFailed = false;
let failedChange = null; // the last change, if it failed: {version, inDoubt}
let changing = false; // a change is on its way, and no other may start
// A top-up keeps its key until it is answered, so that trying again cannot add twice.
const unansweredTopUps = new Map();

export function startSubscribers(role) {
  mayChange = role === "admin";
  byId("search").addEventListener("input", () => {
    forgetSearch();
    typing = setTimeout(search, 200);
  });
  byId("search").addEventListener("keydown", (event) => {
    if (event.key === "Enter") search();
  });
  // The second click of a double click, and the repeats of a held key, are not meant as more changes.
  const ignore = (event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  byId("actions").addEventListener("click", (event) => event.detail > 1 && event.target.matches("button") && ignore(event), { capture: true });
  byId("actions").addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignore(event));
  // Bar and Unbar are two buttons, so that another desk's change cannot turn one into the other under the pointer.
  byId("bar").addEventListener("click", () => change("bar", undefined, "Barred."));
  byId("unbar").addEventListener("click", () => change("unbar", undefined, "Unbarred."));
  byId("actions").addEventListener("submit", topUp);
  search();
}

// forgetSearch takes everybody off the page, so that no button acts on somebody whom the search box no longer names.
function forgetSearch() {
  clearTimeout(typing);
  searches++;
  searchFailed = false;
  shown = null;
  byId("subscriber").hidden = true;
  byId("found").replaceChildren();
  byId("found-at").textContent = "";
}

async function search() {
  forgetSearch();
  const mine = searches;
  const prefix = byId("search").value.normalize("NFKC").replace(/[\s().\p{Pd}\p{Cf}]/gu, "").replace(/^\+/, "");
  const note = (text) => (byId("search-note").textContent = text);
  if (/\D/.test(prefix)) return note("An IMSI or a phone number has digits only.");
  note("Searching…");
  const found = [];
  const silent = [];
  try {
    let cursor = "";
    do {
      const page = await call("GET", `v1/subscribers?${new URLSearchParams({ prefix, cursor, limit: mostFound - found.length })}`);
      if (mine !== searches) return;
      found.push(...(page.subscribers ?? []));
      silent.push(...(page.unreachable ?? []));
      byId("found").replaceChildren(...found.map(row));
      byId("found-at").textContent = `listed at ${new Date().toLocaleTimeString("en-GB")}; choose one to follow it`;
      cursor = page.next;
    } while (cursor && found.length < mostFound);
    searchFailed = silent.length > 0;
    if (searchFailed) return note(`${silent.join(", ")} did not answer, so there may be other matches.`);
    note(cursor ? `The first ${found.length}. Type more digits to narrow the search.` : found.length ? "" : "No subscriber matches.");
    if (found.length === 1) select(found[0]);
  } catch (error) {
    if (mine !== searches) return;
    searchFailed = true;
    note(`${error.status === 503 ? "A home did not answer, so some subscribers may be missing." : error.message} The page will try again.`);
  }
}

function state({ barred, session }) {
  if (barred) return html("span", { class: "bad" }, "barred");
  if (!session) return html("span", { class: "muted" }, "no session");
  return session.parked ? html("span", { class: "warn" }, "parked") : html("span", { class: "good" }, `on ${session.owner}`);
}

function row(subscriber) {
  const open = html("button", { class: "plain" }, subscriber.imsi);
  open.onclick = () => select(subscriber);
  const cells = [open, subscriber.msisdn && `+${subscriber.msisdn}`, subscriber.plan, state(subscriber)];
  return html("tr", { "data-imsi": subscriber.imsi }, ...cells.map((content) => html("td", {}, content)));
}

const clearOutcome = () => report("muted", mayChange ? "" : "This token can only look.");

function select(subscriber) {
  failedChange = null;
  byId("out-of-date").textContent = "";
  clearOutcome();
  show(subscriber);
}

function show(subscriber) {
  shown = subscriber;
  const { imsi, msisdn, plan, home, barred, prepaid, balance_bytes, session } = subscriber;
  const facts = [
    ["IMSI", `${imsi} · `, state(subscriber)],
    ["Number", msisdn ? `+${msisdn}` : "none"],
    ["Plan", `${plan} · home ${home}`],
    ["Balance", prepaid ? `${(balance_bytes / 1e6).toLocaleString("en-US", { maximumFractionDigits: 3 })} MB` : "postpaid"],
    session && ["Session", `${session.address} · epoch ${count(session.epoch)}${session.target ? ` · staged on ${session.target}` : ""}`],
    session?.recent?.length && ["Path", session.recent.map((transfer) => transfer.to || "parked").join(" → ")],
  ];
  byId("facts").replaceChildren(...facts.filter(Boolean).flatMap(([name, ...value]) => [html("dt", {}, name), html("dd", {}, ...value)]));
  byId("subscriber").hidden = false;
  byId("bar").disabled = !mayChange || barred;
  byId("unbar").disabled = !mayChange || !barred;
  byId("top-up").disabled = byId("megabytes").disabled = !mayChange || !prepaid;
  [...byId("found").rows].find((tr) => tr.dataset.imsi === imsi)?.lastChild.replaceChildren(state(subscriber));
}

const report = (level, text) => Object.assign(byId("outcome"), { className: level, textContent: text });

// refreshSubscribers reads the shown subscriber again, or else repeats a search that failed, once it can succeed.
export function refreshSubscribers(homesAnswer) {
  if (!searchFailed || !homesAnswer) return refreshSubscriber();
  if (!shown) return search();
  searchFailed = false;
  byId("search-note").textContent = "Every home answers now. Press Enter in the box for the whole list.";
  return refreshSubscriber();
}

async function refreshSubscriber() {
  if (!shown) return;
  const { imsi } = shown;
  try {
    const fresh = await call("GET", `v1/subscribers/${imsi}`);
    if (shown?.imsi !== imsi) return;
    byId("out-of-date").textContent = "";
    if (fresh.version >= shown.version) show(fresh);
    if (failedChange?.inDoubt) report("muted", "The home did not answer that change, but answers now. If it is not shown above, it is safe to repeat.");
    else if (failedChange && fresh.version > failedChange.version) clearOutcome();
  } catch (error) {
    if (shown?.imsi === imsi) byId("out-of-date").textContent = `${error.message} This may be out of date.`;
  }
}

// change reports whether the home made the change.
async function change(action, body, done) {
  if (changing) {
    report("warn", "Wait for the answer to the last change.");
    return false;
  }
  changing = true;
  failedChange = null;
  const { imsi, version } = shown;
  // The page may have moved on to somebody else by the time of the answer.
  const tell = (level, text) => (shown?.imsi === imsi ? report(level, text) : (byId("elsewhere").textContent = `${imsi}: ${text}`));
  byId("elsewhere").textContent = "";
  report("muted", "Asking the home…");
  try {
    await call("POST", `v1/subscribers/${imsi}/${action}`, body);
    await refreshSubscriber();
    tell("good", done);
    return true;
  } catch (error) {
    tell("bad", error.inDoubt ? `${error.message} The change may have been made. It is safe to repeat.` : error.message);
    if (shown?.imsi === imsi) failedChange = { version, inDoubt: error.inDoubt };
    return false;
  } finally {
    changing = false;
  }
}

async function topUp(event) {
  event.preventDefault();
  const megabytes = byId("megabytes").valueAsNumber;
  const what = `${shown.imsi} ${megabytes}`;
  const key = unansweredTopUps.get(what) ?? `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`;
  unansweredTopUps.set(what, key);
  if (await change("top-ups", { bytes: megabytes * 1e6, key }, `Added ${count(megabytes)} MB.`)) unansweredTopUps.delete(what);
}
