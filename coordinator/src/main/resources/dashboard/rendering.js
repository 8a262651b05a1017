// DOM construction and number formats. Strings always become text nodes, never markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function updateNode(node, expected) {
  if (node instanceof Text) {
    node.data = expected.data;
    return;
  }
  node.getAttributeNames().filter((name) => !expected.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  for (const { name, value } of expected.attributes) {
    node.setAttribute(name, value);
  }
  updateChildren(node, [...expected.childNodes]);
}

/**
 * Changes only the nodes that differ, which keeps the focus, the text selection and a click in
 * progress. Children are matched by tag and `data-key`, in order.
 */
export function updateChildren(parent, children) {
  const unusedByKey = Map.groupBy(parent.childNodes, getKey);
  const nodes = children.map((child) => {
    const node = unusedByKey.get(getKey(child))?.shift() ?? child;
    if (!node.isEqualNode(child)) {
      updateNode(node, child);
    }
    return node;
  });
  unusedByKey.forEach((unused) => unused.forEach((node) => node.remove()));
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

export function updateText(element, text) {
  updateChildren(element, [new Text(text)]);
}

/** `columns` maps each heading to a function from a row to its cell. The first cell identifies the row. */
export function renderTable(table, columns, rows, emptyText) {
  const createRow = (tag, cells) => {
    const row = createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
    row.dataset.key = row.firstChild.textContent;
    return row;
  };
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

export const formatTime = (instant) => instant && new Date(instant).toLocaleString("sv");

export const getElement = (selector) => document.querySelector(selector);

const STATE_CLASSES = {
  COMPLETE: "good",
  UP: "good",
  FAILED: "bad",
  DOWN: "bad",
  CANCELLED: "warning",
  DRAINING: "warning",
  RECOVERING: "warning",
};

export const createStateLabel = ({ state }) =>
  createElement("span", { className: STATE_CLASSES[state] ?? "" }, state);
