// The query box: asks as Grafana would, and shows the answer with where each leaf came from.
import { getAnswer } from "./api.js";
import { button, byId, code, compact, el, fill, messageOf, moment, numberOf, table, tag, tight } from "./dom.js";
import { graph } from "./graph.js";
import { go, onLink, read } from "./link.js";
import { summaryLink } from "./summaries.js";

/** @import {Answer, Leaf, Series} from "./api.js" */

/** @typedef {{start: number, end: number, step: number}} Range in seconds */

const maxSeries = 200, truncated = "results truncated due to limit";
const form = byId("ask", HTMLFormElement), text = byId("query", HTMLTextAreaElement);
const span = byId("range", HTMLSelectElement), exact = byId("exact", HTMLInputElement), until = byId("end", HTMLInputElement);
const tenant = byId("tenant", HTMLInputElement), answerBox = byId("answer", HTMLElement);
/** Whom the reader's token is for, or else the default tenant. */
const ownTenants = byId("own-tenants", HTMLMetaElement).content;
let running = new AbortController();
/** Draws the answer on show again, for a new width. @type {(() => void) | undefined} */
let redraw;
/** The time that the link has put into the field. An hour of local time repeats in autumn, so the field's text can lose it. */
let linked = { text: "", seconds: 0 };

/** @param {Series} series */
function nameOf({ metric: { __name__: name = "", ...rest } }) {
  return `${name}{${Object.entries(rest).map(([k, v]) => `${k}=${JSON.stringify(v)}`).join(", ")}}`;
}

/** A native histogram shows as its count. @param {Series} series @returns {import("./graph.js").Line} */
function lineOf(series) {
  const points = [...(series.values ?? []), ...(series.histograms ?? []).map(([t, h]) => /** @type {const} */ ([t, h.count]))];
  const name = nameOf(series) + (series.histograms ? " (count of the histogram)" : "");
  return { name, points: points.sort(([a], [b]) => a - b).map(([t, v]) => [t, numberOf(v)]) };
}

/** @param {Series} s */
const valueOf = (s) => s.value?.[1] ?? (s.histogram ? `histogram, count ${s.histogram[1].count}` : JSON.stringify(s.values ?? s.histograms));

/** @param {Answer["data"]} data @param {Range} range */
function result(data, range) {
  if (data.resultType !== "matrix" && data.resultType !== "vector") return el("p", "", code(String(data.result[1])));
  const series = data.result;
  if (range.end > range.start && series.length > 0) return graph(series.map(lineOf), range, answerBox.clientWidth);
  return el("div", "scroll", table(["Series", "Value"], series.map((s) => [code(nameOf(s)), code(valueOf(s))]), "No series."));
}

/**
 * A leaf of raw samples ends in the step by which they are kept, such as `[30s]`, whatever the query's own window is.
 * @param {Leaf} leaf
 */
function leafName({ expr }) {
  const selector = expr.replace(/\[\w+\]$/, "");
  return selector === expr ? code(expr) : el("span", "", "samples of ", code(selector));
}

/** @param {Leaf} leaf */
function explanation({ expr, summary, coverage, reason = "", cached_steps }) {
  const covers = coverage ? `, which covers ${coverage.from > 0 ? moment(coverage.from) : "all"} to ${coverage.to > Date.now() ? "now" : moment(coverage.to)}` : "";
  const cached = cached_steps ? `; ${cached_steps} steps from the validated cache` : "";
  return summary ? el("span", "", summaryLink(`summary ${summary}`, String(summary)), covers + cached)
    : el("span", "", `${reason}${cached} `, summaryLink("find its summaries", expr));
}

/** @param {Answer} answer @param {Range} range @param {number} took */
function show({ data, tidemark, warnings = [], infos = [] }, range, took) {
  const cut = `Only the first ${maxSeries} series are shown, and the rest are cut off. Narrow the query, or choose with topk.`;
  fill("answer",
    el("p", "", tag(tidemark.path), ` as of ${moment(range.end * 1000)}, plan version ${tidemark.plan_version}, ${took.toFixed(0)} ms`),
    ...[...warnings, ...infos].map((note) => el("p", "notice", note === truncated ? cut : note)),
    result(data, range),
    table(["Leaf", "Path", "Why", "Shards", "Series", "Samples read"],
      tidemark.leaves.map((l) => [leafName(l), tag(l.path), explanation(l), String(l.shards), tight(compact(l.series)), tight(compact(l.samples))]),
      "The query reads no series."));
}

/** @param {number} seconds of a range */
const stepFor = (seconds) => (seconds ? [15, 30, 120, 600].find((s) => seconds / s <= 1100) ?? 600 : 1);

/** A range does not end on a multiple of a long step, since that would hide the newest samples.
 * @param {number} time @param {number} step */
const endFor = (time, step) => Math.floor(time / Math.min(step, 15)) * Math.min(step, 15);

/** @param {string} name */
function showTenant(name) {
  tenant.value = name || ownTenants;
  if (tenant.value !== ownTenants) tenant.hidden = false;
}

/** Runs what the form says. @param {number} time in seconds */
async function run(time) {
  running.abort();
  redraw = undefined;
  if (!text.value) return fill("answer");
  const mine = (running = new AbortController());
  const seconds = Number(span.value), step = stepFor(seconds), end = endFor(time, step), range = { start: end - seconds, end, step };
  const query = { query: text.value, exact: String(exact.checked), limit: String(maxSeries) };
  fill("answer", el("p", "busy", "Running… ", button("Stop", "stop", () => {
    mine.abort();
    fill("answer", el("p", "faint", "Stopped."));
  })));
  const began = performance.now();
  try {
    const request = seconds ? { ...query, start: String(range.start), end: String(end), step: String(step) } : { ...query, time: String(end) };
    const answer = await getAnswer(request, tenant.value, mine.signal);
    const took = performance.now() - began;
    (redraw = () => show(answer, range, took))();
  } catch (err) {
    if (!mine.signal.aborted) fill("answer", el("p", "error", messageOf(err)));
  }
}

/** Fills the form from the link. */
function follow() {
  const end = Number(read("end")), fixed = end > 0 && end < 1e11;
  showTenant(read("tenant"));
  // A link names its tenant, or a reader with another token would get another tenant's answer.
  if (read("query")) go({ tenant: tenant.value }, { replace: true, except: follow });
  text.value = read("query");
  exact.checked = read("exact") === "true";
  span.value = [...span.options].some((o) => o.value === read("range")) ? read("range") : "3600";
  until.value = fixed && read("now") !== "true" ? moment(end * 1000) : "";
  linked = { text: until.value, seconds: end };
  void run(fixed ? end : Date.now() / 1000);
}

/** Opens a query in the box without running it, since it may be a costly one. @param {string} query @param {string} [owner] its tenant */
export function offer(query, owner = "") {
  showTenant(owner);
  text.value = query;
  text.focus();
}

export function startQueryBox() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    showTenant(tenant.value);
    // The link always has the time, so that it shows others what this reader saw.
    const chosen = until.value === linked.text ? linked.seconds : new Date(until.value).getTime() / 1000;
    const end = Math.floor(until.value ? chosen : Date.now() / 1000);
    go({
      query: text.value, tenant: tenant.value, range: span.value, end: String(end), now: until.value ? "" : "true", exact: exact.checked ? "true" : "",
    }, { except: follow });
    void run(end);
  });
  text.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && !event.shiftKey) {
      event.preventDefault();
      form.requestSubmit();
    }
  });
  byId("now", HTMLButtonElement).addEventListener("click", () => (until.value = ""));
  let width = answerBox.clientWidth;
  addEventListener("resize", () => width !== (width = answerBox.clientWidth) && redraw?.());
  onLink(["query", "tenant", "range", "end", "exact"], follow);
  follow();
}
