// Fetches each part of the page again and again while it is visible, and says so when one has fallen behind.
import { byId, el, fill, messageOf } from "./dom.js";
import { onLink } from "./link.js";
import { moment } from "./time.js";

/** @typedef {{name: string, panels: string[], everyMs: number, patienceMs: number}} Part patienceMs is how late it may be */

/** @type {(Part & {fetched?: number, due: number, error?: string})[]} */
const parts = [];
const retryMs = 2000;

/** @param {{error?: string}} part */
const reasonOf = (part) => part.error ?? "The gateway does not answer.";

function showAges() {
  const now = Date.now(), old = parts.filter((p) => p.error || now > p.due + p.patienceMs);
  for (const p of parts) p.panels.forEach((id) => byId(id, HTMLElement).classList.toggle("old", old.includes(p)));
  const texts = [...new Set(old.map(reasonOf))].map((reason) => {
    const alike = old.filter((p) => reasonOf(p) === reason), [{ fetched }] = alike;
    const since = fetched ? `Out of date since ${moment(fetched)}` : "Not loaded";
    return `${since}: ${new Intl.ListFormat("en").format(alike.map((p) => p.name))}. ${reason}`;
  });
  if (texts.join("") !== byId("stale", HTMLElement).textContent) fill("stale", ...texts.map((text) => el("p", "", text)));
  const state = old.includes(parts[0]) ? "out of date" : document.body.dataset.health;
  document.title = state && state !== "good" ? `Tidemark: ${state}` : "Tidemark";
}

/**
 * @template T
 * @param {Part} part @param {(signal: AbortSignal) => Promise<T>} get @param {(data: T) => void} show
 * @returns {() => void} fetches at once, in the place of any fetch under way
 */
export function poll(part, get, show) {
  /** @type {(typeof parts)[number]} */
  const p = { ...part, due: Date.now() };
  let latest = new AbortController(), timer = 0;
  async function refresh() {
    clearTimeout(timer);
    latest.abort();
    const mine = (latest = new AbortController());
    p.due = Math.min(p.due, Date.now());
    try {
      // The limit is for a connection that has died unnoticed.
      const data = await get(AbortSignal.any([mine.signal, AbortSignal.timeout(5 * p.patienceMs)]));
      show(data);
      Object.assign(p, { fetched: Date.now(), due: Date.now() + p.everyMs, error: undefined });
    } catch (err) {
      if (mine.signal.aborted) return;
      p.error = err instanceof TypeError || err instanceof DOMException ? "The gateway does not answer." : messageOf(err);
    }
    showAges();
    timer = setTimeout(() => document.hidden || refresh(), p.error ? retryMs : p.everyMs);
  }
  if (parts.push(p) === 1) setInterval(showAges, 500);
  document.addEventListener("visibilitychange", () => document.hidden || refresh());
  onLink(["tz"], refresh);
  void refresh();
  return () => void refresh();
}
