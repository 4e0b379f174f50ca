// What waits for the shown subscriber, and a form that sends it a text. No text's content ever comes to this page.

import { call } from "./api.js";
import { byId, count, html, plural } from "./dom.js";

let maySend = false;
let shown = null;

export function startTexts(role) {
  maySend = role === "admin";
  byId("texts").ontoggle = openTexts;
  byId("text-form").onsubmit = send;
}

const tell = (level, text) => Object.assign(byId("text-outcome"), { className: level, textContent: text });

export function showTexts(subscriber) {
  const other = subscriber.imsi !== shown?.imsi;
  shown = subscriber;
  if (!other) return countTexts();
  byId("text").value = byId("mailbox").textContent = "";
  tell("muted", "");
  return openTexts();
}

async function openTexts() {
  byId("text-form").hidden = true;
  await countTexts();
  if (!byId("texts").open || !maySend || !shown.msisdn) return;
  try {
    const { applications } = await call("GET", "v1/applications");
    const senders = applications.flatMap(({ name, numbers }) =>
      numbers.filter((number) => !number.endsWith("*")).map((number) => html("option", { "data-application": name, value: number }, number)));
    byId("text-from").replaceChildren(...senders);
    byId("text-form").hidden = !senders.length;
    if (!senders.length) tell("muted", "To send texts from here, first name a sender with `baton application put`.");
  } catch (error) {
    tell("bad", error.message);
  }
}

async function countTexts() {
  if (!byId("texts").open) return;
  const { imsi } = shown;
  const text = await call("GET", `v1/subscribers/${imsi}/mailbox`).then(describe, (error) => error.message);
  if (shown.imsi === imsi) byId("mailbox").textContent = text;
}

const describe = ({ texts, reports, oldest, held }) => [
  oldest ? `Waiting: ${plural(texts, "text")} and ${plural(reports, "report")}, since ${new Date(oldest).toLocaleString("en-GB")}.` : "Nothing waits.",
  held ? `${count(held)} SMS of its own wait for earlier ones, which a core that is cut off has.` : "",
].join(" ");

async function send(event) {
  event.preventDefault();
  if (byId("text-form").inert) return; // it keeps the focus until the browser next draws
  const from = byId("text-from").selectedOptions[0];
  const { imsi, msisdn } = shown;
  byId("text-form").inert = true;
  tell("muted", "Asking the home…");
  try {
    await call("POST", `v1/applications/${from.dataset.application}/texts`, { texts: [{ from: from.value, to: msisdn, text: byId("text").value }] });
    if (shown.imsi === imsi) byId("text").value = "";
    tell("good", `Saved for +${msisdn}.`);
  } catch (error) {
    tell("bad", error.inDoubt && error.status !== 507 ? `${error.message} The text may have been saved.` : error.message);
  }
  byId("text-form").inert = false;
  await countTexts();
}
