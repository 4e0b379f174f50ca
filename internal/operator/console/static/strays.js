// The list of top-ups that had no answer when their token was dropped, or their tab closed.

import { byId, count, html } from "./dom.js";
import { settleTopUp, setUnanswered, strays, unanswered } from "./topups.js";

let drawn; // what the list shows. It is left alone while that stays, so that a button keeps the focus.

// showStrays offers to send them only to a token that may.
export function showStrays(maySend) {
  const now = JSON.stringify([maySend, strays()]);
  if (now === drawn) return;
  drawn = now;
  const button = (label, act) => Object.assign(html("button", {}, label), {
    onclick: ({ detail }) => {
      if (detail > 1) return; // the next row has moved under the pointer
      act();
      showStrays(maySend);
    },
  });
  const row = (topUp) => html("li", { class: "row" },
    html("span", {}, `${count(topUp.megabytes)} MB for ${topUp.imsi}, paid at ${topUp.paid_at}`),
    ...(maySend ? [button("Send", () => setUnanswered([...unanswered(), { ...topUp, version: undefined }])), button("Dismiss", () => settleTopUp(topUp))] : []));
  byId("stray-list").replaceChildren(...strays().map(row));
  byId("strays").hidden = strays().length === 0;
}
