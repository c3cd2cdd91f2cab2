// The query form. The link holds what was asked: each control changes the link, and the form and the answer follow it.
import { ask, leavesTable, truncated } from "./answer.js";
import { startBrowsing } from "./browse.js";
import { button, byId, code, duration, el, fill, messageOf, tag } from "./dom.js";
import { newEditor } from "./editor.js";
import { go, onLink, read } from "./link.js";
import { linkedView, viewKeys } from "./listing.js";
import { clampLength, now, scaled, shifted } from "./range.js";
import { graphResult, tableResult } from "./result.js";
import { spikesNote } from "./spikes.js";
import { defaultTenant, linkedTenant, showTenant, tenantField, typedTenant } from "./tenant.js";
import { moment, parseWallClock, wallClock } from "./time.js";

/** @import {Range} from "./range.js" */
/** @import {Result} from "./result.js" */

const usualLimit = 200, highLimit = 5000, usualLength = 3600, freshSeconds = 60;
/** The link's keys for the reader's choices about one query. */
const choiceKeys = ["all", ...viewKeys];
const form = byId("ask", HTMLFormElement), answerBox = byId("answer", HTMLElement);
const length = byId("range", HTMLSelectElement), exact = byId("exact", HTMLInputElement), until = byId("end", HTMLInputElement);
const step = byId("step", HTMLSelectElement), zoomedLength = new Option();
const editor = newEditor(byId("query", HTMLElement), namesScope, () => form.requestSubmit());

/** @type {Record<string, (range: Range) => Range>} */
const moves = {
  "earlier": (r) => shifted(r, -0.5),
  "later": (r) => shifted(r, 0.5),
  "zoom-in": (r) => (showsPresent() ? shifted(scaled(r, 0.5), 1) : scaled(r, 0.5)), // A graph until now stays so.
  "zoom-out": (r) => scaled(r, 2),
};

let running = new AbortController();
/** @type {Result} */
let shown = { parts: [] };

/** The page's own links always have a time, so that they show others what this reader saw. One that has none ends now. */
function linkedEnd() {
  const end = Math.floor(Number(read("end") || NaN));
  return end > -6e10 && end < 1e11 ? end : undefined;
}

/** Whether the next run ends at its own time, whichever time the link has. */
const isUntilNow = () => linkedEnd() === undefined || read("now") === "true";

/** Whether the graph on show ends now. One from an older link does not, though its next run would. */
const showsPresent = () => isUntilNow() && now() - linkedRange().end <= freshSeconds;

const linkedLimit = () => (read("all") === "true" ? highLimit : usualLimit);

/** @returns {Range} */
function linkedRange() {
  const end = linkedEnd() ?? now(), seconds = Number(read("range") || usualLength);
  if (seconds === 0) return { start: end, end };
  return { start: end - (seconds > 0 ? clampLength(seconds) : usualLength), end };
}

/** Where to look for names: as the next run would. @returns {import("./lookup.js").Scope} */
function namesScope() {
  const { start, end } = linkedRange();
  return { tenant: typedTenant(), start, end: isUntilNow() ? now() : end };
}

/** @param {Result} next */
function display(next) {
  shown.free?.();
  shown = next;
  fill("answer", ...next.parts);
  next.draw?.();
}

/** @param {number} count of the series that came */
function truncationNotice(count) {
  const more = button(`Show up to ${highLimit}`, "show all", () => go({ all: "true" }, { replace: true }));
  const text = `Only the first ${count} series are shown, and the rest are cut off. Narrow the query, or choose with topk. `;
  return el("p", "notice", text, linkedLimit() < highLimit ? more : "");
}

/** @param {Awaited<ReturnType<typeof ask>>} answer @returns {Result} */
function resultOf({ data, times }) {
  if (data.resultType !== "matrix" && data.resultType !== "vector") return { parts: [el("p", "", code(String(data.result[1])))] };
  return times ? graphResult(data.result, times, linkedView(), moveTo) : tableResult(data.result, linkedView());
}

/** @param {Awaited<ReturnType<typeof ask>>} answer @param {Range} range @param {number} tookMs */
function show(answer, range, tookMs) {
  const { data, times, tidemark, warnings = [], infos = [] } = answer;
  const result = resultOf(answer), tenant = linkedTenant();
  const facts = [
    ` as of ${moment(range.end * 1000)}`, times && `step ${duration(times[1] - times[0])}`, tenant && `tenant ${tenant}`,
    `plan version ${tidemark.plan_version}`, `${tookMs.toFixed(0)} ms`,
  ];
  const about = el("p", "about", tag(tidemark.path), facts.filter(Boolean).join(", "));
  const notes = [...warnings, ...infos].map((note) => (note === truncated ? truncationNotice(data.result.length) : el("p", "notice", note)));
  display({ ...result, parts: [about, ...notes, ...result.parts, leavesTable(tidemark.leaves)] });
  if (times && result.lines && result.refresh) {
    const graph = { query: read("query"), tenant, limit: linkedLimit(), times, lines: result.lines, refresh: result.refresh };
    about.append(spikesNote(graph, running.signal));
  }
}

/** Runs what the link says. */
async function run() {
  running.abort();
  running = new AbortController();
  const mine = running, query = read("query"), range = linkedRange();
  answerBox.style.minHeight = query ? `${answerBox.offsetHeight}px` : ""; // The page must not jump at each zoom.
  if (!query) return display({ parts: [] });
  display({ parts: [el("p", "busy", "Running… ", button("Stop", "stop", () => mine.abort()))] });
  const began = performance.now();
  try {
    const asked = { query, exact: String(read("exact") === "true"), limit: String(linkedLimit()) };
    const answer = await ask(asked, linkedTenant(), range, Number(step.value), mine.signal);
    mine.signal.throwIfAborted();
    show(answer, range, performance.now() - began);
  } catch (err) {
    if (mine !== running) return;
    display({ parts: [mine.signal.aborted ? el("p", "faint", "Stopped.") : el("p", "error", messageOf(err))] });
  }
  answerBox.style.minHeight = "";
}

function showEnd() {
  const end = isUntilNow() ? undefined : linkedEnd();
  until.value = end === undefined ? "" : wallClock(end * 1000);
  until.dataset.linked = until.value;
  byId("now", HTMLButtonElement).ariaPressed = String(end === undefined);
}

/** The link's keys for an end. @param {number} [seconds] or else now */
const endingAt = (seconds) => ({ end: String(Math.round(seconds ?? now())), now: seconds === undefined ? "true" : "" });

/** The field's text counts only once it has been edited, since it is ambiguous in the hour that a zone repeats. */
function chosenEnd() {
  if (!until.value) return undefined;
  return until.value === until.dataset.linked ? linkedEnd() : parseWallClock(until.value) / 1000;
}

/** Fills the form from the link, and runs it. */
function follow() {
  const { start, end } = linkedRange(), seconds = end - start;
  // A link names its tenant, or a reader with another token would get another tenant's answer.
  if (read("query")) go({ tenant: linkedTenant() }, { replace: true, except: follow });
  showTenant(linkedTenant());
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
  const asked = { query, tenant: typedTenant(), range: length.value, step: step.value, exact: exact.checked ? "true" : "" };
  const forgotten = query === read("query") ? {} : Object.fromEntries(choiceKeys.map((key) => [key, ""]));
  go({ ...asked, ...forgotten, ...endingAt(chosenEnd()), ...times }, { except: follow });
  follow();
}

/** A range that reaches the present goes on following it, and a zoom returns to the usual step. @param {Range} range */
function moveTo({ start, end }) {
  const range = String(clampLength(end - start));
  const present = showsPresent() ? linkedRange().end : now();
  submit({ range, step: range === length.value ? step.value : "", ...endingAt(end < present ? end : undefined) });
}

export function startQueryBox() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  length.addEventListener("change", () => submit({ step: "" }));
  step.addEventListener("change", () => submit());
  tenantField.addEventListener("change", () => submit());
  byId("now", HTMLButtonElement).addEventListener("click", () => submit(endingAt()));
  for (const [id, move] of Object.entries(moves)) byId(id, HTMLButtonElement).addEventListener("click", () => moveTo(move(linkedRange())));

  let width = answerBox.clientWidth;
  new ResizeObserver(() => {
    if (width !== answerBox.clientWidth) requestAnimationFrame(() => shown.draw?.());
    width = answerBox.clientWidth;
  }).observe(answerBox);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => shown.draw?.());
  onLink(["query", "tenant", "range", "end", "now", "step", "exact", "tz", ...choiceKeys], follow);
  follow();
  startBrowsing(namesScope, (selector) => {
    editor.setText(selector);
    submit();
  });
}

/** Opens a query in the box without running it, since it may be a costly one. @param {string} query @param {string} [owner] unless the default tenant */
export function offer(query, owner) {
  const tenant = owner || defaultTenant;
  if (tenant !== linkedTenant()) go({ query: "", tenant }); // Another tenant's answer must not stay under the form.
  showTenant(tenant);
  editor.setText(query);
  editor.focus();
  form.scrollIntoView({ block: "center" });
}

/** Runs the form for another tenant. @param {string} name */
export function chooseTenant(name) {
  showTenant(name);
  submit();
  form.scrollIntoView({ block: "center" });
}
