// Builds elements and words. A string child always becomes a text node.

/** @typedef {Node | string} Child */

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag @param {string} className @param {...Child} children
 */
export function el(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

/**
 * @template {HTMLElement} T
 * @param {string} id @param {new () => T} type
 */
export function byId(id, type) {
  const e = document.getElementById(id);
  if (!(e instanceof type)) throw new Error(`the page has no #${id}`);
  return e;
}

/** @param {string} id @param {...Child} children */
export const fill = (id, ...children) => byId(id, HTMLElement).replaceChildren(...children);

/** @param {string[]} headings @param {Child[][]} rows @param {string} ifEmpty */
export function table(headings, rows, ifEmpty) {
  if (rows.length === 0) return el("p", "faint", ifEmpty);
  return el("table", "",
    el("tr", "", ...headings.map((h) => el("th", "", h))),
    ...rows.map((cells) => el("tr", "", ...cells.map((c) => el("td", "", c)))));
}

/** @param {string} word a state, which is also its class */
export const tag = (word) => el("span", `tag ${word}`, word);

/** @param {...Child} children */
export const tight = (...children) => el("span", "tight", ...children);

/** @param {string} text */
export const code = (text) => el("code", "", text);

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} n */
export const compact = (n) => compactFormat.format(n);

/** @param {number} n */
export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {number} ms */
export const clock = (ms) => new Date(ms).toLocaleTimeString([], { hourCycle: "h23" });
