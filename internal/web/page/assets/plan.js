// The summaries, the versions and the misses.
import { byId, bytes, clock, code, compact, el, fill, table, tag, tight } from "./dom.js";

/** @import {Plan, Summary, Version} from "./api.js" */

const maxRows = 100;
/** The versions that the reader has unfolded, which a refresh must not fold. @type {Set<number>} */
const unfolded = new Set();

/** The bar grows from the right, as backfill does. @param {Summary["coverage"]} coverage */
function coverageBar({ state, fraction }) {
  const filled = el("span", state);
  filled.style.width = `${100 * fraction}%`;
  return tight(el("span", "bar", filled), state === "warming" ? `${Math.floor(100 * fraction)}%` : state.replace("_", " "));
}

/** @param {Plan} plan */
export function showSummaries(plan) {
  const filter = byId("filter", HTMLInputElement).value.toLowerCase();
  const shown = plan.summaries.filter((s) => `${s.expr} ${s.dashboards.join(" ")}`.toLowerCase().includes(filter)).slice(0, maxRows);
  fill("summaries-shown", shown.length < plan.total_summaries ? `${shown.length} of ${plan.total_summaries}, those that save the most first` : "");
  fill("summaries", table(
    ["Id", "Expression", "State", "Window", "Coverage", "Memory", "Millicores", "Hits", "Saves, samples/s", "Dashboards"],
    shown.map((s) => [
      tight(String(s.id)), code(s.expr), tag(s.pinned ? "pinned" : s.state), tight(s.window_text),
      plan.measured ? coverageBar(s.coverage) : tight("?"),
      ...[bytes(s.bytes), (1000 * s.cores).toFixed(2), compact(s.hits), compact(s.samples_saved_per_second)].map((text) => tight(plan.measured ? text : "?")),
      el("small", "", s.dashboards.join(", ")),
    ]),
    plan.total_summaries ? "None matches." : "None yet. A query that is asked three times in five minutes gets one."));
}

/** @param {Version} v */
function version(v) {
  const what = [...Object.entries(v.counts).map(([kind, n]) => `${kind} ${n}`), ...(v.reason ? [v.reason] : [])];
  const first = v.reason ? undefined : v.changes[0];
  const item = el("details", "",
    el("summary", "", el("b", "", `Version ${v.version}`), el("span", "faint", ` ${clock(v.time_ms)} `), what.join(", "),
      el("span", "faint", first ? ` ${v.changes.length > 1 ? "such as " : ""}${first.expr.replace(/^(.{80}).+/s, "$1…")}: ${first.reason}` : "")),
    ...v.changes.map((c) => el("p", "", tag(c.kind), " ", code(c.expr), el("span", "faint", ` ${c.reason}`))));
  item.open = unfolded.has(v.version);
  item.addEventListener("toggle", () => (item.open ? unfolded.add(v.version) : unfolded.delete(v.version)));
  return item;
}

/** @param {Plan} plan */
export function showPlan(plan) {
  showSummaries(plan);
  fill("versions", ...(plan.history.length ? plan.history.toReversed().map(version) : [el("p", "faint", "The plan has not changed yet.")]));
  fill("misses", table(["Expression", "Misses", "Why"],
    plan.misses.map((m) => [el("span", "", code(m.expr), el("span", "faint", ` ${m.window_text}`)), tight(compact(m.misses)), m.why]),
    plan.measured ? "Nothing has missed in the last five minutes." : "Only a controller knows them."));
}
