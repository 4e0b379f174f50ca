// Subscriber search, and one subscriber's session with bar and top-up.

import { call } from "./api.js";
import { byId, count, html } from "./dom.js";
import { hideHistory, holderRows, rereadHistory, showHistory, startHistory } from "./history.js";
import { showTexts, startTexts } from "./texts.js";
import { beginTopUp, putAside, settleTopUp, unanswered } from "./topups.js";

const mostFound = 20;
const shortestIMSI = 6;
const mostMegabytes = 1e6;
const searchKey = "baton-search"; // what is in the box outlasts a reload, and goes with the token
const chosenKey = "baton-chosen"; // and so does the subscriber that was chosen, whom the box may not name

let mayChange = false;
let silentShards = []; // by name
let deadEdges = []; // of {name, core}
let shown = null; // the subscriber whose facts are on the page
let typing; // the timer of the next search
let searches = 0; // an answer to any search but the latest is dropped
let choices = 0; // and likewise to any choice of a row
let searchFailed = false;
let reported = null; // what the outcome on the page is about: {version, inDoubt, action}
let barring = false; // a bar or an unbar is on its way, and no other may start
const sending = new Set(); // the keys of the top-ups that are on their way

export function startSubscribers(role) {
  mayChange = role === "admin";
  startHistory(role, choose);
  startTexts(role);
  byId("search").value = sessionStorage.getItem(searchKey) ?? "";
  byId("search").addEventListener("input", () => {
    sessionStorage.setItem(searchKey, byId("search").value);
    forgetSearch();
    typing = setTimeout(search, 200);
  });
  byId("search").addEventListener("keydown", (event) => {
    if (event.key === "Enter") search();
  });
  // The second click of a double click, and the repeats of a held key, are not meant for whatever is under them by then.
  const ignore = (event) => {
    event.preventDefault();
    event.stopPropagation();
  };
  for (const buttons of [byId("actions"), byId("found")]) {
    buttons.addEventListener("click", (event) => event.detail > 1 && event.target.matches("button") && ignore(event), { capture: true });
  }
  byId("actions").addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && ignore(event));
  // Bar and Unbar are two buttons, so that another desk's change cannot turn one into the other under the pointer.
  byId("bar").addEventListener("click", () => setBar("bar", "Barred."));
  byId("unbar").addEventListener("click", () => setBar("unbar", "Unbarred."));
  byId("actions").addEventListener("submit", topUp);
  searchAgain();
}

export function followOverview(overview, fleet) {
  silentShards = fleet.silentShards;
  deadEdges = fleet.edges.filter(({ state }) => state === "down");
  for (const place of document.querySelectorAll("[data-owner]")) showOwner(place);
}

export function stopSubscribers() {
  forgetSearch();
  byId("search").value = "";
  byId("facts").replaceChildren();
}

// forgetSearch takes everybody off the page, so that no button acts on somebody whom the search box no longer names.
function forgetSearch() {
  clearTimeout(typing);
  searches++;
  choices++;
  searchFailed = false;
  shown = null;
  sessionStorage.removeItem(chosenKey);
  byId("subscriber").hidden = true;
  hideHistory();
  byId("found").replaceChildren();
  byId("found-at").textContent = "";
}

// searchAgain is for a search that the reader has not asked for, which must not change whom the buttons act on.
function searchAgain() {
  const chosen = sessionStorage.getItem(chosenKey);
  search();
  if (chosen) choose(chosen);
}

async function search() {
  forgetSearch();
  const [mine, choicesBefore] = [searches, choices];
  const prefix = byId("search").value.normalize("NFKC").replace(/[\s().\p{Pd}\p{Cf}]/gu, "").replace(/^(\+|imsi|msisdn)/i, "");
  const note = (text) => (byId("search-note").textContent = text);
  if (/^\d{1,3}(\.\d{1,3}){3}$/.test(byId("search").value.trim())) return searchAddress(mine, note);
  if (/\D/.test(prefix)) return note("An IMSI or a phone number has digits only.");
  if (prefix.length > 15) return note("An IMSI or a phone number has 15 digits at most.");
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
    if (cursor && prefix) { // a whole number may begin more others than the list has room for
      const whole = await call("GET", `v1/subscribers?${new URLSearchParams({ prefix, whole: true })}`);
      if (mine !== searches) return;
      silent.push(...(whole.unreachable ?? []).filter((home) => !silent.includes(home)));
      byId("found").prepend(...whole.subscribers.map((subscriber) => rowOf(subscriber.imsi) ?? row(subscriber)));
    }
    searchFailed = silent.length > 0;
    if (searchFailed) return note(`${silent.join(", ")} did not answer, so there may be other matches.`);
    note(cursor ? `The first ${found.length}. Type more digits to narrow the search.` : found.length ? "" : "No subscriber matches.");
    if (found.length === 1 && choices === choicesBefore) select(found[0]);
    if (found.length === 0 && prefix.length >= shortestIMSI) offerHistory(prefix);
  } catch (error) {
    if (mine !== searches) return;
    searchFailed = true;
    note(`${error.status === 503 ? "A home did not answer, so some subscribers may be missing." : error.message} The page will try again.`);
  }
}

// offerHistory follows a search that has found nobody, since a history outlasts its subscriber.
function offerHistory(imsi) {
  const open = html("button", { id: "former-history", class: "plain" }, "Look for a deleted subscriber's history under this IMSI");
  open.onclick = () => showHistory({ imsi });
  byId("search-note").append(" ", open);
}

async function searchAddress(mine, note) {
  try {
    const rows = await holderRows(byId("search").value.trim());
    if (mine !== searches) return;
    byId("found").replaceChildren(...rows);
    note("These have had that address in the last week.");
  } catch (error) {
    if (mine === searches) note(error.status === 404 ? "Nobody has had that address in the last week." : error.message);
  }
}

function state({ barred, session }) {
  if (barred) return html("span", { class: "bad" }, "barred");
  if (!session) return html("span", { class: "muted" }, "no session");
  return session.parked ? html("span", { class: "warn" }, "parked") : showOwner(html("span", { "data-owner": session.owner }));
}

// A session stays on a dead shard until its lease has ended, and behind a dead edge too. A home does not know which edge a phone uses, if any.
function showOwner(place) {
  const { owner } = place.dataset;
  const dead = deadEdges.filter(({ core }) => owner.startsWith(`${core}.`)).map(({ name }) => name);
  const [className, doubt] = silentShards.includes(owner) ? ["bad", ", which does not answer"]
    : dead.length ? ["warn", `, unserved if it uses ${dead.join(" or ")}`] : ["good", ""];
  return Object.assign(place, { className, textContent: `on ${owner}${doubt}` });
}

const details = (subscriber) => [subscriber.msisdn ? `+${subscriber.msisdn}` : "", subscriber.plan, state(subscriber)];

function row(subscriber) {
  const open = html("button", { class: "plain" }, subscriber.imsi);
  open.onclick = () => choose(subscriber.imsi);
  const cells = [open, ...details(subscriber)];
  return html("tr", { "data-imsi": subscriber.imsi }, ...cells.map((content) => html("td", {}, content)));
}

const clearOutcome = () => report("muted", mayChange ? "" : "This token can only look.");

// choose reads the subscriber afresh, since its row is as old as the list.
async function choose(imsi) {
  const mine = ++choices;
  sessionStorage.setItem(chosenKey, imsi);
  shown = null;
  byId("megabytes").value = "";
  byId("subscriber").inert = true;
  try {
    const fresh = await call("GET", `v1/subscribers/${imsi}`);
    if (mine === choices) select(fresh);
  } catch (error) {
    if (mine !== choices) return;
    putAway(imsi, error);
    showHistory({ imsi }); // it outlasts the subscriber, and needs no leader
  }
}

const rowOf = (imsi) => [...byId("found").rows].find((tr) => tr.dataset.imsi === imsi);

// putAway follows a failure to read a subscriber. One that has been deleted leaves the list too.
function putAway(imsi, error) {
  shown = null;
  byId("subscriber").hidden = true;
  byId("elsewhere").textContent = `${imsi}: ${error.message}`;
  if (error.status === 404) rowOf(imsi)?.remove();
}

function select(subscriber) {
  byId("megabytes").value = "";
  byId("subscriber").inert = false;
  reported = null;
  byId("out-of-date").textContent = "";
  clearOutcome();
  show(subscriber);
  showHistory(subscriber);
}

const inMegabytes = (bytes) => `${(bytes / 1e6).toLocaleString("en-US", { maximumFractionDigits: 3 })} MB`;

function show(subscriber) {
  shown = subscriber;
  const { imsi, msisdn, plan, partner, home, barred, prepaid, balance_bytes, session } = subscriber;
  const facts = [
    ["IMSI", `${imsi} · `, state(subscriber)],
    ["Number", msisdn ? `+${msisdn}` : "none"],
    ["Plan", `${plan} · home ${home}${partner ? ` · roaming from ${partner}` : ""}`],
    ["Balance", prepaid ? inMegabytes(balance_bytes) : "postpaid", subscriber.slowed ? html("span", { class: "warn" }, " · slowed") : null],
    subscriber.month && ["Allowance", `${inMegabytes(subscriber.allowance_bytes ?? 0)} left of ${subscriber.month}`],
    ...(subscriber.bundles ?? []).map(({ bytes, expires }) => ["Bundle", `${inMegabytes(bytes)} until ${new Date(expires).toLocaleString("en-GB")}`]),
    session && ["Session", `${session.address} · epoch ${count(session.epoch)}${session.target ? ` · staged on ${session.target}` : ""}`],
    session?.recent?.length && ["Path", session.recent.map((transfer) => transfer.to || "parked").join(" → ")],
  ];
  byId("facts").replaceChildren(...facts.filter(Boolean).flatMap(([name, ...value]) => [html("dt", {}, name), html("dd", {}, ...value)]));
  byId("subscriber").hidden = false;
  showTexts(subscriber);
  byId("bar").disabled = !mayChange || barred;
  byId("unbar").disabled = !mayChange || !barred;
  byId("top-up").disabled = byId("megabytes").disabled = !mayChange || !prepaid;
  rowOf(imsi)?.querySelectorAll("td:not(:first-child)")
    .forEach((cell, i) => cell.replaceChildren(details(subscriber)[i]));
}

const report = (level, text) => Object.assign(byId("outcome"), { className: level, textContent: text });

// refreshSubscribers reads the shown subscriber again, or else repeats a search that failed, once it can succeed.
export async function refreshSubscribers(homesAnswer) {
  for (const topUp of unanswered()) if (!sending.has(topUp.key)) sendTopUp(topUp, topUp.version);
  if (!searchFailed || !homesAnswer) return refreshSubscriber();
  if (!shown) return searchAgain();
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
    if (fresh.version >= shown.version || fresh.home !== shown.home) show(fresh);
    if (reported?.inDoubt && reported.action === "unbar" && fresh.barred && fresh.version > reported.version) report("warn", barStands);
    else if (reported?.inDoubt) report("muted", "The home did not answer that change, but answers now. If it is not shown above, it is safe to repeat.");
    else if (reported && fresh.version > reported.version) {
      reported = null;
      clearOutcome();
    }
  } catch (error) {
    if (shown?.imsi !== imsi) return;
    if (error.status !== 404) return (byId("out-of-date").textContent = `${error.message} This may be out of date.`);
    putAway(imsi, error);
  }
}

// tell gives an outcome, which stands until the subscriber is past that version. The page may have moved on to somebody else.
function tell(imsi, level, text, about = null) {
  if (shown?.imsi !== imsi) return (byId("elsewhere").textContent = `${imsi}: ${text}`);
  reported = about;
  report(level, text);
}

function begin() {
  byId("elsewhere").textContent = "";
  tell(shown.imsi, "muted", "Asking the home…");
}

// change returns the version that the change has left, or else the error.
async function change(imsi, action, body) {
  try {
    const { version } = await call("POST", `v1/subscribers/${imsi}/${action}`, body);
    await refreshSubscriber();
    rereadHistory(imsi);
    return { version };
  } catch (error) {
    return { error };
  }
}

const barStands = "The bar stands: somebody has changed this subscriber meanwhile, and may have barred it anew. Find out before you lift it.";

// setBar lifts only the bar that the page shows. An unbar that is delayed on its way must not lift a later one.
async function setBar(action, done) {
  if (barring) return report("warn", "Wait for the answer to the last change.");
  const before = shown;
  begin();
  barring = true;
  const { version, error } = await change(before.imsi, action === "unbar" ? `unbar?if_version=${before.version}` : action);
  barring = false;
  if (!error) return tell(before.imsi, "good", done, { version });
  if (error.status === 412) return tell(before.imsi, "warn", barStands);
  const text = error.inDoubt ? `${error.message} The change may have been made.${action === "bar" ? " It is safe to repeat." : ""}` : error.message;
  tell(before.imsi, "bad", text, { version: before.version, inDoubt: error.inDoubt, action });
}

// topUp empties the box, so that a second Enter has nothing to send.
function topUp(event) {
  event.preventDefault();
  const waiting = unanswered().find(({ imsi }) => imsi === shown.imsi);
  if (waiting) return report("warn", `Wait for the answer to the top-up of ${count(waiting.megabytes)} MB.`);
  // A box for numbers would drop the comma of 1,5 as it is typed.
  const typed = byId("megabytes").value.normalize("NFKC").trim();
  const megabytes = /^\d+$/.test(typed) ? Number(typed) : 0;
  if (megabytes < 1 || megabytes > mostMegabytes) return report("bad", `Give whole megabytes, from 1 to ${mostMegabytes}, in digits only.`);
  begin();
  sendTopUp(beginTopUp(shown, megabytes));
  byId("megabytes").value = "";
}

async function sendTopUp(topUp, if_version) {
  const { imsi, megabytes, key, paid_at } = topUp;
  sending.add(key);
  const { version, error } = await change(imsi, "top-ups", { bytes: megabytes * 1e6, key, paid_at, if_version });
  sending.delete(key);
  if (error?.inDoubt || error?.status === 429) {
    return tell(imsi, "warn", `${error.message} The page will send the ${count(megabytes)} MB again until it has an answer; do not enter them again.`);
  }
  if ([401, 403, 412].includes(error?.status)) putAside(topUp); // the home has not judged it, or leaves that to a person
  else settleTopUp(topUp);
  byId("elsewhere").textContent = "";
  if (error) tell(imsi, "bad", error.message);
  else tell(imsi, "good", `Added ${count(megabytes)} MB.`, { version });
}
