// What the reader has chosen lives in the address's fragment, so that a link repeats it and Back undoes it.

const current = () => new URLSearchParams(location.hash.slice(1));

/** @type {{keys: string[], seen: string, listener: () => void}[]} */
const watchers = [];

/** @param {string} key */
export const read = (key) => current().get(key) ?? "";

/** @param {string[]} keys @param {() => void} listener is called when one of them changes */
export function onLink(keys, listener) {
  watchers.push({ keys, listener, seen: JSON.stringify(keys.map(read)) });
}

/** @param {() => void} [except] @param {boolean} [shown] */
function notify(except, shown) {
  for (const w of watchers) {
    const before = w.seen;
    w.seen = JSON.stringify(w.keys.map(read));
    if (w.seen !== before && w.listener !== except && !shown) w.listener();
  }
}

/** @param {Record<string, string>} changes an empty value removes its key */
function linkWith(changes) {
  const link = current();
  for (const [key, value] of Object.entries(changes)) value ? link.set(key, value) : link.delete(key);
  return `#${link}`;
}

/**
 * @param {Record<string, string>} changes as for linkWith
 * @param {{replace?: boolean, except?: () => void, shown?: boolean}} [how] whether to add no step to the history, a listener that knows
 *   already, and whether the page shows the change already
 */
export function go(changes, { replace, except, shown } = {}) {
  const link = linkWith(changes);
  if (link === linkWith({})) return;
  history[replace ? "replaceState" : "pushState"](null, "", link);
  notify(except, shown);
}

addEventListener("popstate", () => notify());
