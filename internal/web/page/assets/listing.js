// A table of series that the reader filters and sorts.
import { button, el, focusOn, sortHeading, table } from "./dom.js";
import { go, read } from "./link.js";

// Few rows come first, since the graph is not drawn until they are laid out.
const firstRows = 20, moreRows = 500;

/** @typedef {{filter: string, sort: string, rising: boolean, picked: Set<string>}} View the reader's choices, which the link holds */

export const viewKeys = ["filter", "by", "rising", "picked"];

/** A series' name has no line break. @returns {View} */
export const linkedView = () => ({
  filter: read("filter"), sort: read("by"), rising: read("rising") === "true", picked: new Set(read("picked").split("\n").filter(Boolean)),
});

/** @param {View} view */
export function linkView({ filter, sort, rising, picked }) {
  go({ filter, by: sort, rising: rising ? "true" : "", picked: [...picked].join("\n") }, { replace: true, shown: true });
}

/**
 * @template {{name: string}} Row
 * @param {Row[]} rows @param {View} view
 */
export function matching(rows, { filter }) {
  const words = filter.toLowerCase().split(/\s+/);
  return rows.filter(({ name }) => words.every((word) => name.toLowerCase().includes(word)));
}

/** NaN comes last either way. @param {number} a @param {number} b @param {boolean} rising */
const compare = (a, b, rising) => Number(Number.isNaN(a)) - Number(Number.isNaN(b)) || (rising ? a - b : b - a) || 0;

/**
 * @template {{name: string}} Row
 * @param {Row[]} rows
 * @param {{title: string, cell: (row: Row) => Node, sortBy?: (row: Row) => number}[]} columns
 * @param {View} view @param {Node | string} note beside the filter @param {() => void} [filtered]
 */
export function listing(rows, columns, view, note, filtered) {
  const filter = el("input", ""), count = el("small", "count"), body = el("div", "scroll");
  let shown = firstRows;

  /** @param {string} title */
  const heading = (title) => sortHeading(title, title, view.sort === title, view.rising, () => {
    view.rising = view.sort === title && !view.rising;
    view.sort = title;
    linkView(view);
    refresh();
  });

  function refresh() {
    const found = matching(rows, view), sortBy = columns.find((c) => c.title === view.sort)?.sortBy;
    if (sortBy) found.sort((a, b) => compare(sortBy(a), sortBy(b), view.rising));
    count.textContent = found.length < rows.length ? `${found.length} of ${rows.length} series` : `${rows.length} series`;
    const more = button(`List more (${shown} of ${found.length})`, "list more", () => {
      shown += moreRows;
      refresh();
    });
    const focused = body.querySelector(":focus")?.getAttribute("data-key");
    const cells = found.slice(0, shown).map((row) => columns.map((c) => c.cell(row)));
    body.replaceChildren(table(columns.map((c) => (c.sortBy ? heading(c.title) : c.title)), cells, "None matches."), found.length > shown ? more : "");
    focusOn(body, focused);
  }

  filter.type = "search";
  filter.placeholder = filter.ariaLabel = "Filter the series";
  filter.value = view.filter;
  filter.hidden = rows.length < 2 && !view.filter;
  filter.addEventListener("input", () => {
    view.filter = filter.value;
    linkView(view);
    refresh();
    filtered?.();
  });
  refresh();
  return { element: el("div", "listing", el("div", "tools", filter, count, note), body), refresh };
}
