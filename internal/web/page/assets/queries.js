// The running and the recent costly queries of all gateways.
import { cancelQuery } from "./api.js";
import { button, byId, bytes, code, compact, duration, el, fill, marked, messageOf, moment, table, tag, tight, update } from "./dom.js";
import { offer } from "./query.js";
import { summaryLink } from "./summaries.js";

/** @import {Queries, Query} from "./api.js" */

const token = byId("token", HTMLInputElement);

/** @param {Query} q */
async function cancel(q) {
  try {
    await cancelQuery(q.id, token.value.trim());
    fill("cancelled", `Query ${q.id} has been stopped.`);
  } catch (err) {
    fill("cancelled", el("span", "error", `Query ${q.id} was not stopped: ${messageOf(err)}`));
    if (messageOf(err).includes("admin token")) {
      token.hidden = false;
      token.focus();
    }
  }
}

/** Among several tenants, the list marks the default one with "=". @param {Query} q */
const tenantsOf = (q) => q.tenant?.replace("=", "");

/** @param {Query} q */
const about = (q) => [
  code(marked(tenantsOf(q), q.query)), q.dashboard || `${q.rule ? "a rule at " : ""}${q.client}`,
  tight(q.step_ms ? `${duration(q.range_ms / 1000)} by ${duration(q.step_ms / 1000)}` : q.route === "query" ? "instant" : q.route),
];

/** @param {Queries} queries */
export function showQueries({ running, total_running, recent, silent_gateways }) {
  update("running",
    ...(silent_gateways.length > 0 ? [el("p", "notice", `No answer from ${silent_gateways.join(", ")}, whose queries are missing.`)] : []),
    table(["Query", "From", "Range", "Running for", "Fetched", "Gateway", ""],
      running.map((q) => [...about(q), tight(duration(q.seconds)), tight(bytes(q.bytes)), q.gateway, q.path ? "sending" : button("Cancel", q.id, () => cancel(q))]),
      "No query is running."),
    el("small", "", total_running > running.length ? `The oldest ${running.length} of ${total_running}.` : ""));
  update("costly", table(["Query", "From", "Range", "In all", "Runs", "Last run", "Took", "Series", "Samples read", "Outcome", ""],
    recent.map((q) => [
      ...about(q), ...[duration(q.total_seconds), String(q.runs), moment(q.began_ms), duration(q.seconds), ...[q.series, q.samples].map((n) => (q.path ? compact(n) : "?"))].map((text) => tight(text)),
      q.error ? el("small", "error", q.error) : tag(q.path ?? "answered"),
      tight(button("edit", `edit ${q.id}`, () => offer(q.query, tenantsOf(q))), " ", summaryLink("summaries", q.query)),
    ]),
    "None took 100 ms or read 10 million samples."));
}
