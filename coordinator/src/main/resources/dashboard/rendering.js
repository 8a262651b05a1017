// DOM construction and number formats. Strings always become text nodes, never markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Replaces the children only if they differ, which keeps the focus and the text selection. */
export function updateChildren(parent, children) {
  const unchanged =
    children.length === parent.childNodes.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index]));
  if (!unchanged) {
    parent.replaceChildren(...children);
  }
}

/** `columns` maps each heading to a function from a row to the content of its cell. */
export function renderTable(table, columns, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
  const bodyRows = rows.map((row) =>
    createRow("td", Object.values(columns).map((getCell) => getCell(row))),
  );
  const headings = rows.length ? Object.keys(columns) : [emptyText];
  updateChildren(table, [createRow("th", headings), ...bodyRows]);
}

/** `figures` holds [label, value, optional class name] arrays. Undefined values are left out. */
export function renderFigures(list, figures) {
  const createFigure = ([label, value, className = ""]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", { className }, value));
  updateChildren(list, figures.filter(([, value]) => value !== undefined).map(createFigure));
}

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function formatNumber(value) {
  if (Number.isSafeInteger(value) || (Math.abs(value) >= 1e4 && Math.abs(value) < 1e15)) {
    return Math.round(value).toLocaleString("en");
  }
  return Math.abs(value) < 1e-3 ? value.toExponential(1) : value.toPrecision(4);
}

export function formatPercent(fraction) {
  return `${(fraction * 100).toFixed(1)}%`;
}

export function formatSeconds(seconds) {
  return `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  const exponent = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}
