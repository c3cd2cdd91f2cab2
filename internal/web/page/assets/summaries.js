// One page of the summaries. The server searches, sorts and pages them.
import { button, byId, bytes, code, compact, el, fill, marked, sortHeading, table, tag, tight, update } from "./dom.js";
import { go, onLink, read } from "./link.js";
import { moment, wallClock } from "./time.js";

/** @import {Plan, Summary} from "./api.js" */

const pageSize = 50, typingMs = 250;
const filter = byId("filter", HTMLInputElement), previous = byId("previous", HTMLButtonElement), next = byId("next", HTMLButtonElement);
const sorts = { id: "Id", bytes: "Memory", cores: "Millicores", hits: "Hits", saves: "Saves, samples/s" };

const page = () => Math.max(1, Math.min(1e6, parseInt(read("page")) || 1));
const sort = () => (Object.hasOwn(sorts, read("sort")) ? read("sort") : "saves");

export const selection = () =>
  ({ search: read("search"), sort: sort(), rising: read("rising"), offset: String((page() - 1) * pageSize), limit: String(pageSize) });

/** A button that brings up the summaries of an id or a query. @param {string} text @param {string} search */
export const summaryLink = (text, search) => button(text, search, () => {
  go({ search, page: "" });
  filter.scrollIntoView({ block: "center" });
});

/** @param {keyof typeof sorts} key */
function heading(key) {
  const chosen = sort() === key, rising = read("rising") === "true";
  return sortHeading(sorts[key], key, chosen, rising, () => go({ sort: key, rising: chosen && !rising ? "true" : "", page: "" }));
}

/** The bar grows from the right, as backfill does. @param {Summary["coverage"]} coverage */
function coverageOf({ state, fraction, from_ms, to_ms }) {
  const filled = el("span", state);
  filled.style.width = `${100 * fraction}%`;
  return el("div", "", tight(el("span", "bar", filled), state === "warming" ? `${Math.floor(100 * fraction)}%` : state.replace("_", " ")),
    el("div", "faint", ...(from_ms < to_ms ? [tight(`from ${wallClock(from_ms)}`), " ", tight(`to ${moment(to_ms)}`)] : fraction > 0 ? [tight(`at ${moment(to_ms)}`)] : [])));
}

/** @param {Plan} plan */
export function showSummaries({ summaries, measured, surveyed, found_summaries: found, total_summaries: total }) {
  const known = measured || surveyed, before = (page() - 1) * pageSize, last = Math.max(1, Math.ceil(found / pageSize));
  if (page() > last) return go({ page: String(last) }, { replace: true });
  [previous.disabled, next.disabled] = [page() === 1, page() === last];
  fill("summaries-shown", found > 0 ? `${before + 1} to ${before + summaries.length} of ${found}${found < total ? ` found among ${total}` : ""}` : "");
  update("summaries", table(
    [heading("id"), "Expression", "State", "Window", "Coverage", heading("bytes"), heading("cores"), heading("hits"), heading("saves"), "Dashboards"],
    summaries.map((s) => [
      tight(String(s.id)), code(marked(s.tenant, s.expr)), tag(s.pinned ? "pinned" : s.state), tight(s.window_text), known ? coverageOf(s.coverage) : tight("?"),
      ...[bytes(s.bytes), (1000 * s.cores).toFixed(2), compact(s.hits), compact(s.samples_saved_per_second)].map((text) => tight(known ? text : "?")),
      el("small", "", ...(s.dashboards.length > 0 ? [s.dashboards.join(", ")] : [])),
    ]),
    total ? "None matches." : "None yet. A query that is asked three times in five minutes gets one."));
}

/** @param {() => void} refresh */
export function startSummaries(refresh) {
  let typing = 0;
  filter.value = read("search");
  filter.addEventListener("input", () => {
    clearTimeout(typing);
    typing = setTimeout(() => go({ search: filter.value, page: "" }, { replace: Boolean(read("search") && filter.value) }), typingMs);
  });
  previous.addEventListener("click", () => go({ page: String(page() - 1) }));
  next.addEventListener("click", () => go({ page: String(page() + 1) }));
  onLink(["search", "sort", "rising", "page"], () => {
    const panel = byId("summaries", HTMLElement);
    if (getSelection()?.containsNode(panel, true)) getSelection()?.removeAllRanges();
    filter.value = read("search");
    panel.scrollTop = 0;
    refresh();
  });
}
