// The running and the recent costly queries of all gateways.
import { cancelQuery } from "./api.js";
import { button, byId, bytes, code, compact, duration, el, fill, marked, messageOf, sortHeading, table, tag, tight, update } from "./dom.js";
import { go, onLink, read } from "./link.js";
import { offer } from "./query.js";
import { summaryLink } from "./summaries.js";
import { moment } from "./time.js";

/** @import {Queries, Query} from "./api.js" */

const token = byId("token", HTMLInputElement);
const sorts = { work: "Work in all", time: "Time in all", runs: "Runs", last: "Last run", series: "Series", samples: "Samples read" };

export const costlySort = () => (Object.hasOwn(sorts, read("costly")) ? read("costly") : "work");

/** @param {() => void} refresh */
export const startQueries = (refresh) => onLink(["costly"], refresh);

/** @param {keyof typeof sorts} key */
const heading = (key) => sortHeading(sorts[key], key, costlySort() === key, false, () => go({ costly: key }));

/** The queries that are stopped, or about to be. Their buttons stay until the next list comes. @type {Set<string>} */
const stopped = new Set();

/** @param {Query} q */
async function cancel(q) {
  if (stopped.has(q.id)) return;
  stopped.add(q.id);
  try {
    await cancelQuery(q.id, token.value.trim());
    fill("cancelled", `Query ${q.id} has been stopped.`);
  } catch (err) {
    stopped.delete(q.id);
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
  const figures = [heading("work"), heading("time"), heading("runs"), heading("last"), "Took", heading("series"), heading("samples")];
  update("costly", table(["Query", "From", "Range", ...figures, "Outcome", ""],
    recent.map((q) => [
      ...about(q),
      ...[duration(q.total_work_seconds), duration(q.total_seconds), String(q.runs), moment(q.began_ms), duration(q.seconds)].map((text) => tight(text)),
      ...[q.series, q.samples].map((n) => tight(q.path ? compact(n) : "?")),
      q.error ? el("small", "error", q.error) : tag(q.path ?? "answered"),
      tight(button("edit", `edit ${q.id}`, () => offer(q.query, tenantsOf(q))), " ", summaryLink("summaries", q.query)),
    ]),
    "None took 100 ms or read 10 million samples."));
}
