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

/**
 * Fills a panel with newer data. While the reader selects text in it, it says so and stays as it is.
 * @param {string} id @param {...Child} children
 */
export function update(id, ...children) {
  const panel = byId(id, HTMLElement), selection = getSelection();
  const held = selection !== null && !selection.isCollapsed && selection.containsNode(panel, true);
  panel.classList.toggle("held", held);
  const pressed = panel.querySelector("button:active"); // Replacing it would lose the click.
  if (held || pressed || el("div", "", ...children).innerHTML === panel.innerHTML) return;
  const key = panel.querySelector(":focus")?.getAttribute("data-key");
  panel.replaceChildren(...children);
  focusOn(panel, key);
}

/** @param {HTMLElement} panel @param {string | null | undefined} key of a button in it */
export function focusOn(panel, key) {
  if (key) /** @type {HTMLElement | null} */ (panel.querySelector(`[data-key="${CSS.escape(key)}"]`))?.focus({ preventScroll: true });
}

/** On a phone each row becomes a card, whose cells carry their headings. @param {Child[]} headings @param {Child[][]} rows @param {string} ifEmpty */
export function table(headings, rows, ifEmpty) {
  if (rows.length === 0) return el("p", "faint", ifEmpty);
  const head = headings.map((h) => el("th", "", h));
  const cell = (/** @type {Child} */ content, /** @type {number} */ i) => {
    const td = el("td", "", content);
    td.dataset.heading = head[i].textContent.replace(/ [↑↓]$/, "");
    return td;
  };
  return el("table", headings.length > 3 ? "cards" : "", el("tr", "", ...head), ...rows.map((cells) => el("tr", "", ...cells.map(cell))));
}

/** @param {string} text @param {string} key by which it keeps the focus across updates @param {(click: MouseEvent) => void} action */
export function button(text, key, action) {
  const b = el("button", "plain", text);
  b.type = "button";
  b.dataset.key = key;
  b.addEventListener("click", action);
  return b;
}

/** @param {string} title @param {string} key @param {boolean} chosen @param {boolean} rising @param {() => void} choose */
export const sortHeading = (title, key, chosen, rising, choose) => button(chosen ? `${title} ${rising ? "↑" : "↓"}` : title, key, choose);

/** @param {unknown} err */
export const messageOf = (err) => (err instanceof Error ? err.message : String(err));

/** @param {string} word a state, which is also its class */
export const tag = (word) => el("span", `tag ${word}`, word);

/** @param {...Child} children */
export const tight = (...children) => el("span", "tight", ...children);

/** @param {string} text */
export const code = (text) => el("code", "", text);

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** Three digits of a number, in at most ten characters. @param {number} n */
export function compact(n) {
  const isExtreme = n !== 0 && (Math.abs(n) < 1e-3 || Math.abs(n) >= 1e15);
  return isExtreme ? Number(n.toPrecision(3)).toExponential() : compactFormat.format(n);
}

/** Reads a value as the API writes it. @param {string} text */
export const numberOf = (text) => Number(text.replace("Inf", "Infinity"));

/** A value with all its digits. @param {number} n */
export const whole = (n) => (n === Infinity ? "+Inf" : n === -Infinity ? "-Inf" : String(n));

/** Says whose a text is, unless it is the default tenant's. @param {string | undefined} tenant @param {string} text */
export const marked = (tenant, text) => (tenant ? `[${tenant}] ${text}` : text);

/** @param {number} n */
export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${Number((n / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  const [size, unit] = /** @type {const} */ ([[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]]).find(([s]) => seconds >= s) ?? [0.001, "ms"];
  return `${Number((seconds / size).toPrecision(3))} ${unit}`;
}
