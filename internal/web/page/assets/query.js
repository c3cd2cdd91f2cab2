// The query form. The link holds what was asked: each control changes the link, and the form and the answer follow it.
import { ask, leavesTable, truncated } from "./answer.js";
import { button, byId, code, duration, el, fill, messageOf, tag } from "./dom.js";
import { newEditor } from "./editor.js";
import { go, linkWith, onLink, read } from "./link.js";
import { newView } from "./listing.js";
import { clampLength, now, scaled, shifted } from "./range.js";
import { graphResult, tableResult } from "./result.js";
import { moment, parseWallClock, wallClock } from "./time.js";

/** @import {Range} from "./range.js" */
/** @import {Result} from "./result.js" */

/** @typedef {Result & {again?: () => void}} Shown what is on show, and how to show it again */

const usualLimit = 200, highLimit = 5000, usualLength = 3600;
const form = byId("ask", HTMLFormElement), answerBox = byId("answer", HTMLElement);
const length = byId("range", HTMLSelectElement), exact = byId("exact", HTMLInputElement), until = byId("end", HTMLInputElement);
const step = byId("step", HTMLSelectElement), zoomedLength = new Option();
const editor = newEditor(byId("query", HTMLElement), linkedRange, () => form.requestSubmit());

/** @type {Record<string, (range: Range) => Range>} */
const moves = {
  "earlier": (r) => shifted(r, -0.5),
  "later": (r) => shifted(r, 0.5),
  "zoom-in": (r) => (linkedEnd() ? scaled(r, 0.5) : shifted(scaled(r, 0.5), 1)), // A graph until now stays so.
  "zoom-out": (r) => scaled(r, 2),
};

let running = new AbortController();
/** The reader's choices for one query. */
let chosen = { query: "", limit: usualLimit, view: newView() };
/** @type {Shown} */
let shown = { parts: [] };

/** Undefined means now, whenever the link is opened. */
function linkedEnd() {
  const end = Math.floor(Number(read("end")));
  return end > 0 && end < 1e11 ? end : undefined;
}

/** @returns {Range} */
function linkedRange() {
  const end = linkedEnd() ?? now(), seconds = Number(read("range") || usualLength);
  if (seconds === 0) return { start: end, end };
  return { start: end - (seconds > 0 ? clampLength(seconds) : usualLength), end };
}

/** @param {Shown} next */
function display(next) {
  shown.free?.();
  shown = next;
  fill("answer", ...next.parts);
  next.draw?.();
}

/** @param {number} count of the series that came */
function truncationNotice(count) {
  const more = button(`Show up to ${highLimit}`, "show all", () => {
    chosen.limit = highLimit;
    void run();
  });
  const text = `Only the first ${count} series are shown, and the rest are cut off. Narrow the query, or choose with topk. `;
  return el("p", "notice", text, chosen.limit < highLimit ? more : "");
}

/** @param {Awaited<ReturnType<typeof ask>>} answer @returns {Result} */
function resultOf({ data, times }) {
  if (data.resultType !== "matrix" && data.resultType !== "vector") return { parts: [el("p", "", code(String(data.result[1])))] };
  return times ? graphResult(data.result, times, chosen.view, moveTo) : tableResult(data.result, chosen.view);
}

/** @param {Awaited<ReturnType<typeof ask>>} answer @param {Range} range @param {number} tookMs */
function show(answer, range, tookMs) {
  const { data, times, tidemark, warnings = [], infos = [] } = answer;
  const result = resultOf(answer);
  const fixedLink = el("a", "", "Link to this time");
  fixedLink.href = linkWith({ end: String(range.end) });
  fixedLink.hidden = linkedEnd() !== undefined;
  const stepText = times ? `, step ${duration(times[1] - times[0])}` : "";
  const about = ` as of ${moment(range.end * 1000)}${stepText}, plan version ${tidemark.plan_version}, ${tookMs.toFixed(0)} ms `;
  const notes = [...warnings, ...infos].map((note) => (note === truncated ? truncationNotice(data.result.length) : el("p", "notice", note)));
  const parts = [el("p", "about", tag(tidemark.path), about, fixedLink), ...notes, ...result.parts, leavesTable(tidemark.leaves)];
  display({ ...result, parts, again: () => show(answer, range, tookMs) });
}

/** Runs what the link says. */
async function run() {
  running.abort();
  running = new AbortController();
  const mine = running, query = read("query"), range = linkedRange();
  if (query !== chosen.query) chosen = { query, limit: usualLimit, view: newView() };
  answerBox.style.minHeight = query ? `${answerBox.offsetHeight}px` : ""; // The page must not jump at each zoom.
  if (!query) return display({ parts: [] });
  display({ parts: [el("p", "busy", "Running… ", button("Stop", "stop", () => mine.abort()))] });
  const began = performance.now();
  try {
    const answer = await ask({ query, exact: String(read("exact") === "true"), limit: String(chosen.limit) }, range, Number(step.value), mine.signal);
    mine.signal.throwIfAborted();
    show(answer, range, performance.now() - began);
  } catch (err) {
    if (mine !== running) return;
    display({ parts: [mine.signal.aborted ? el("p", "faint", "Stopped.") : el("p", "error", messageOf(err))] });
  }
  answerBox.style.minHeight = "";
}

function showEnd() {
  const end = linkedEnd();
  until.value = end ? wallClock(end * 1000) : "";
  until.dataset.linked = until.value;
  byId("now", HTMLButtonElement).ariaPressed = String(!end);
}

/** The field counts only once it has been edited, since its text is ambiguous in the hour that a zone repeats. */
function chosenEnd() {
  if (until.value === until.dataset.linked) return read("end");
  return until.value && String(parseWallClock(until.value) / 1000);
}

/** Fills the form from the link, and runs it. */
function follow() {
  const { start, end } = linkedRange(), seconds = end - start;
  editor.setText(read("query"));
  exact.checked = read("exact") === "true";
  step.value = [...step.options].some((o) => o.value === read("step")) ? read("step") : "";
  step.disabled = seconds === 0;
  zoomedLength.remove();
  if (![...length.options].some((o) => Number(o.value) === seconds)) {
    zoomedLength.value = String(seconds);
    zoomedLength.text = duration(seconds);
    length.add(zoomedLength, [...length.options].find((o) => Number(o.value) > seconds));
  }
  length.value = String(seconds);
  for (const id of Object.keys(moves)) byId(id, HTMLButtonElement).disabled = seconds === 0;
  showEnd();
  void run();
}

/** Puts the form in the link, and runs it even if nothing has changed. @param {Record<string, string>} [times] */
function submit(times) {
  const query = editor.text().trim() ? editor.text() : "";
  go({ query, range: length.value, end: chosenEnd(), step: step.value, exact: exact.checked ? "true" : "", ...times }, { except: follow });
  follow();
}

/** A range that reaches the present goes on following it, and a zoom returns to the usual step. @param {Range} range */
function moveTo({ start, end }) {
  const range = String(clampLength(end - start));
  submit({ range, step: range === length.value ? step.value : "", end: end < now() ? String(Math.round(end)) : "" });
}

export function startQueryBox() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  length.addEventListener("change", () => submit({ step: "" }));
  step.addEventListener("change", () => submit());
  byId("now", HTMLButtonElement).addEventListener("click", () => submit({ end: "" }));
  for (const [id, move] of Object.entries(moves)) byId(id, HTMLButtonElement).addEventListener("click", () => moveTo(move(linkedRange())));

  let width = answerBox.clientWidth;
  new ResizeObserver(() => {
    if (width !== answerBox.clientWidth) requestAnimationFrame(() => shown.draw?.());
    width = answerBox.clientWidth;
  }).observe(answerBox);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => shown.draw?.());
  onLink(["tz"], () => {
    showEnd();
    shown.again?.();
  });
  onLink(["query", "range", "end", "step", "exact"], follow);
  follow();
}

/** Opens a query in the box without running it, since it may be a costly one. @param {string} query */
export function offer(query) {
  editor.setText(query);
  editor.focus();
  form.scrollIntoView({ block: "center" });
}
