// The plan's versions, and the misses.
import { getChanges } from "./api.js";
import { button, byId, code, compact, el, fill, messageOf, table, tag, tight, update } from "./dom.js";
import { read } from "./link.js";
import { summaryLink } from "./summaries.js";
import { moment } from "./time.js";

/** @import {Plan, Version} from "./api.js" */

const changesAtOnce = 500;

/** Replaces a placeholder with a version's changes from an offset on. @param {Version} v @param {number} offset @param {HTMLElement} place */
async function loadChanges(v, offset, place) {
  place.replaceChildren("Loading…");
  try {
    const { changes, known } = await getChanges(v.version, offset, changesAtOnce);
    const shown = offset + changes.length, all = Object.values(v.counts).reduce((a, b) => a + b, 0);
    place.before(...changes.map((c) => el("p", "", tag(c.kind), " ", summaryLink(String(c.id), String(c.id)), " ", code(c.expr), el("span", "faint", ` ${c.reason}`))));
    place.replaceChildren(shown < known ? button(`Show more (${shown} of ${all})`, "more", () => loadChanges(v, shown, place))
      : known < all ? `Only the leader that made this version knew the other ${all - known}.` : all === 0 ? "It changed no summary." : "");
  } catch (err) {
    place.replaceChildren(`${messageOf(err)} `, button("Try again", "more", () => loadChanges(v, offset, place)));
  }
}

/** @param {Version} v */
function version(v) {
  const what = [...Object.entries(v.counts).map(([kind, n]) => `${kind} ${n}`), ...(v.reason ? [v.reason] : [])];
  const first = v.reason ? undefined : v.changes[0], place = el("p", "faint");
  const item = el("details", "",
    el("summary", "", el("b", "", `Version ${v.version}`), el("span", "faint", ` ${moment(v.time_ms)} `), what.join(", "),
      el("span", "faint", first ? ` ${v.changes.length > 1 ? "such as " : ""}${first.expr.replace(/^(.{80}).+/s, "$1…")}: ${first.reason}` : "")),
    place);
  item.dataset.version = String(v.version);
  item.dataset.identity = identityOf(v);
  item.addEventListener("toggle", () => loadChanges(v, 0, place), { once: true });
  return item;
}

/** Another cluster's version may have the same number, but not the same time. @param {Version} v */
const identityOf = (v) => `${v.version} ${v.time_ms} ${read("tz")}`;

/** A version never changes, so those on the page stay as the reader has left them. @param {Plan} plan */
export function showVersions({ history }) {
  if (history.length === 0) return fill("versions", el("p", "faint", "The plan has not changed yet."));
  const panel = byId("versions", HTMLElement), listed = new Set(history.map(identityOf));
  const newest = panel.querySelector("details")?.dataset;
  const continues = listed.has(newest?.identity ?? "");
  if (!continues) panel.replaceChildren();
  panel.prepend(...history.filter((v) => !continues || v.version > Number(newest?.version)).reverse().map(version));
  for (const item of panel.querySelectorAll("details")) {
    if (!item.open && !listed.has(item.dataset.identity ?? "")) item.remove();
  }
}

/** @param {Plan} plan */
export function showMisses({ misses, measured }) {
  update("misses", table(["Expression", "Misses", "Why"],
    misses.map((m) => [el("span", "", code(m.expr), el("span", "faint", ` ${m.window_text}`)), tight(compact(m.misses)), m.why]),
    measured ? "Nothing has missed in the last five minutes." : "Only a controller knows them."));
}
