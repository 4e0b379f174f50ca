// Subscriber search, and one subscriber's session with bar and top-up.

import { call } from "./api.js";
import { byId, count, html } from "./dom.js";

const mostFound = 20;

let mayChange = false;
let shown = null; // the subscriber whose facts are on the page
let searches = 0; // an answer to any search but the latest is dropped
// A top-up keeps its key until it is answered, so that trying again cannot add twice.
let unansweredTopUp = null;

export function startSubscribers(role) {
  mayChange = role === "admin";
  let typing;
  byId("search").oninput = () => {
    clearTimeout(typing);
    typing = setTimeout(search, 200);
  };
  byId("search").onkeydown = (event) => event.key === "Enter" && search();
  byId("bar").onclick = () => change(shown.barred ? "unbar" : "bar", undefined, shown.barred ? "Unbarred." : "Barred.");
  byId("actions").onsubmit = topUp;
  search();
}

async function search() {
  const mine = ++searches;
  const prefix = byId("search").value.replace(/^\+|[\s-]/g, "");
  const note = (text) => (byId("search-note").textContent = text);
  byId("found").replaceChildren();
  if (/\D/.test(prefix)) return note("An IMSI or a phone number has digits only.");
  note("Searching…");
  const found = [];
  try {
    let cursor = "";
    do {
      const page = await call("GET", `v1/subscribers?${new URLSearchParams({ prefix, cursor, limit: mostFound - found.length })}`);
      if (mine !== searches) return;
      found.push(...(page.subscribers ?? []));
      byId("found").replaceChildren(...found.map(row));
      cursor = page.next;
    } while (cursor && found.length < mostFound);
    note(cursor ? `The first ${found.length}. Type more digits to narrow the search.` : found.length ? "" : "No subscriber matches.");
    if (found.length === 1) select(found[0]);
  } catch (error) {
    if (mine === searches) note(`The search failed: ${error.message}`);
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

function select(subscriber) {
  report("muted", mayChange ? "" : "This token can only look.");
  show(subscriber);
}

function show(subscriber) {
  shown = subscriber;
  const { imsi, plan, home, barred, prepaid, balance_bytes, session } = subscriber;
  const facts = [
    ["IMSI", `${imsi} · `, state(subscriber)],
    ["Plan", `${plan} · home ${home}`],
    ["Balance", prepaid ? `${(balance_bytes / 1e6).toLocaleString("en-US", { maximumFractionDigits: 3 })} MB` : "postpaid"],
    session && ["Session", `${session.address} · epoch ${count(session.epoch)}${session.target ? ` · staged on ${session.target}` : ""}`],
    session?.recent?.length && ["Path", session.recent.map((transfer) => transfer.to || "parked").join(" → ")],
  ];
  byId("facts").replaceChildren(...facts.filter(Boolean).flatMap(([name, ...value]) => [html("dt", {}, name), html("dd", {}, ...value)]));
  byId("subscriber").hidden = false;
  byId("bar").textContent = barred ? "Unbar" : "Bar";
  byId("bar").disabled = !mayChange;
  byId("top-up").disabled = byId("megabytes").disabled = !mayChange || !prepaid;
  [...byId("found").rows].find((tr) => tr.dataset.imsi === imsi)?.lastChild.replaceChildren(state(subscriber));
}

const report = (level, text) => Object.assign(byId("outcome"), { className: level, textContent: text });

// refreshSubscriber reads the shown subscriber again.
export async function refreshSubscriber() {
  if (!shown) return;
  const { imsi } = shown;
  try {
    const fresh = await call("GET", `v1/subscribers/${imsi}`);
    if (shown.imsi === imsi && fresh.version >= shown.version) show(fresh);
  } catch (error) {
    if (shown.imsi === imsi) report("bad", error.message);
  }
}

// change reports whether the home made the change.
async function change(action, body, done) {
  const { imsi } = shown;
  report("muted", "Asking the home…");
  try {
    await call("POST", `v1/subscribers/${imsi}/${action}`, body);
  } catch (error) {
    report("bad", error.message);
    return false;
  }
  await refreshSubscriber();
  if (shown.imsi === imsi) report("good", done);
  return true;
}

async function topUp(event) {
  event.preventDefault();
  const megabytes = byId("megabytes").valueAsNumber;
  const what = `${shown.imsi} ${megabytes}`;
  if (unansweredTopUp?.what !== what) {
    unansweredTopUp = { what, key: `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}` };
  }
  if (await change("top-ups", { bytes: megabytes * 1e6, key: unansweredTopUp.key }, `Added ${count(megabytes)} MB.`)) unansweredTopUp = null;
}
