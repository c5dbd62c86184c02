// Builds and updates elements. Every value enters the page as a text node, never as markup.

export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatNumber = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;
export const formatPercent = (value) => `${formatNumber(100 * value)}%`;
export const formatShare = (value) => `${formatInteger(100 * value)}%`;
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatChange = new Intl.NumberFormat("en", { minimumFractionDigits: 1, maximumFractionDigits: 1, signDisplay: "exceptZero" }).format;

export function formatTime(time) {
  const date = new Date(1000 * time);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString("en-GB") : date.toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
}

export function formatAge(seconds) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [unit, size] = units.find(([, size]) => seconds >= size) ?? ["s", 1];
  return `${Math.floor(Math.max(0, seconds) / size)} ${unit} ago`;
}

// Children that are null or false are left out, and arrays are flattened.
export function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "path", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) if (value != null) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const createParagraph = (className, ...children) => createElement("p", { class: className }, children);

// Changes only the nodes that differ, so that selection, focus and scrolling survive an update.
export function updateContent(id, ...children) {
  patchChildren(document.getElementById(id), createElement("div", {}, children));
}

function patchChildren(target, source) {
  const nodes = [...source.childNodes];
  while (target.childNodes.length > nodes.length) target.lastChild.remove();
  nodes.forEach((node, index) => {
    const old = target.childNodes[index];
    if (!old) return target.append(node);
    if (old.isEqualNode(node)) return;
    if (old.nodeName !== node.nodeName || node.nodeType === Node.TEXT_NODE) return old.replaceWith(node);
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name) && name !== "open") old.removeAttribute(name);
    for (const { name, value } of node.attributes) old.setAttribute(name, value);
    patchChildren(old, node);
  });
}

// A column is a title, a row's field, and a function from its value and the row to the cell's content.
export function createTable(columns, rows, { getClass = () => null, order = null } = {}) {
  const createHeader = ([title, field]) => {
    const direction = order?.sort === field ? (order.descending ? "descending" : "ascending") : null;
    return createElement("th", { "aria-sort": direction }, order ? createElement("button", { "data-sort": field }, title) : title);
  };
  const createCell = (row, [, field, format = String]) => createElement("td", {}, row[field] == null ? "–" : format(row[field], row));
  const createRow = (row) => createElement("tr", { class: getClass(row) }, columns.map((column) => createCell(row, column)));
  const head = createElement("thead", {}, createElement("tr", {}, columns.map(createHeader)));
  return createElement("table", {}, head, createElement("tbody", {}, rows.map(createRow)));
}
