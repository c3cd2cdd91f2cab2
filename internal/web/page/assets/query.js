// The query box: asks as Grafana would, and shows the answer with where each leaf came from.
import { getAnswer } from "./api.js";
import { byId, clock, code, compact, el, fill, table, tag, tight } from "./dom.js";
import { graph } from "./graph.js";

/** @import {Answer, Leaf, Series} from "./api.js" */

const maxSeries = 200;
const form = byId("ask", HTMLFormElement), text = byId("query", HTMLTextAreaElement);
const span = byId("range", HTMLSelectElement), exact = byId("exact", HTMLInputElement);
let running = new AbortController();

/** @param {Series} series */
function nameOf({ metric: { __name__: name = "", ...rest } }) {
  return `${name}{${Object.entries(rest).map(([k, v]) => `${k}=${JSON.stringify(v)}`).join(", ")}}`;
}

/** A native histogram shows as its count. @param {Series} series @returns {import("./graph.js").Line} */
function lineOf(series) {
  const points = series.values ?? (series.histograms ?? []).map(([t, h]) => /** @type {const} */ ([t, h.count]));
  return { name: nameOf(series), points: points.map(([t, v]) => [t, Number(v)]) };
}

/** @param {Series} s */
const valueOf = (s) => s.value?.[1] ?? (s.histogram ? `histogram, count ${s.histogram[1].count}` : JSON.stringify(s.values ?? s.histograms));

/** @param {Answer["data"]} data @param {{start: number, end: number, step: number}} range */
function result(data, range) {
  if (data.resultType !== "matrix" && data.resultType !== "vector") return el("p", "", code(String(data.result[1])));
  const series = data.result.slice(0, maxSeries);
  if (range.end > range.start && series.length > 0) return graph(series.map(lineOf), range, byId("answer", HTMLElement).clientWidth);
  return el("div", "scroll", table(["Series", "Value"], series.map((s) => [code(nameOf(s)), code(valueOf(s))]), "No series."));
}

/** @param {Leaf} leaf */
function explanation(leaf) {
  const covers = leaf.coverage ? `, which covers ${clock(leaf.coverage.from)} to ${leaf.coverage.to > Date.now() ? "now" : clock(leaf.coverage.to)}` : "";
  const cached = leaf.cached_steps ? `; ${leaf.cached_steps} steps from the validated cache` : "";
  return (leaf.summary ? `summary ${leaf.summary}${covers}` : leaf.reason ?? "") + cached;
}

/** @param {Answer} answer @param {{start: number, end: number, step: number}} range @param {number} took */
function show({ data, tidemark, warnings = [], infos = [] }, range, took) {
  fill("answer",
    el("p", "", tag(tidemark.path), ` plan version ${tidemark.plan_version}, ${took.toFixed(0)} ms`),
    ...[...warnings, ...infos].map((note) => el("p", "notice", note)),
    result(data, range),
    table(["Leaf", "Path", "Why", "Shards", "Series", "Samples read"],
      tidemark.leaves.map((l) => [code(l.expr), tag(l.path), explanation(l), String(l.shards), tight(compact(l.series)), tight(compact(l.samples))]),
      "The query reads no series."));
}

async function run() {
  running.abort();
  const { signal } = (running = new AbortController());
  const seconds = Number(span.value), step = [15, 30, 120, 600].find((s) => seconds / s <= 1100) ?? 600;
  const end = Math.floor(Date.now() / 1000 / step) * step, range = { start: end - seconds, end, step };
  const query = { query: text.value, exact: String(exact.checked), limit: String(maxSeries) };
  history.replaceState(null, "", `#${new URLSearchParams({ query: text.value, range: span.value })}`);
  const began = performance.now();
  try {
    const answer = await getAnswer(seconds ? { ...query, start: String(range.start), end: String(end), step: String(step) } : query, signal);
    show(answer, range, performance.now() - began);
  } catch (err) {
    if (!signal.aborted) fill("answer", el("p", "error", err instanceof Error ? err.message : String(err)));
  }
}

export function startQueryBox() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void run();
  });
  text.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && !event.shiftKey) {
      event.preventDefault();
      form.requestSubmit();
    }
  });
  const link = new URLSearchParams(location.hash.slice(1));
  text.value = link.get("query") ?? "";
  span.value = link.get("range") ?? span.value;
  if (text.value) void run();
}
