// Renders /data. Every value enters the page as a text node, never as markup.

const REFRESH_MILLISECONDS = 2000;
const PLOT = { left: 46, right: 292, top: 8, bottom: 112 };
const CHARTS = {
  "Throughput": { samples_per_second: "samples/s" },
  "Server latency": { latency_p50_ms: "ms p50", latency_p99_ms: "ms p99" },
  "Loss": { loss: "mean of last steps" },
  "Replica drift": { drift_percent: "% of the weights' norm" },
};

const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
const formatNumber = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;
const formatPercent = (value) => `${formatNumber(100 * value)}%`;
const formatTime = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");

function formatAge(seconds) {
  const units = [["d", 86400], ["h", 3600], ["min", 60]];
  const [unit, size] = units.find(([, size]) => seconds >= size) ?? ["s", 1];
  return `${Math.floor(seconds / size)} ${unit} ago`;
}

function roundUp(value) {
  const step = 10 ** Math.floor(Math.log10(value)) / 2;
  return value && step * Math.ceil(value / step);
}

function getState(row) {
  if (row.report?.cache.missing_byte_count) return "repairing";
  return row.state ?? (row.healthy ? (row.coordinator ? "coordinator" : "healthy") : "down");
}

// A column is a title, a function from a row to its value or null, and the value's format.
const COLUMNS = {
  servers: [
    ["Address", (server) => server.address, String],
    ["State", getState, String],
    ["Version", (server) => server.version, formatInteger],
    ["Digest", (server) => server.digest.slice(0, 12), String],
    ["Workers", (server) => (server.healthy ? server.gauges.workers : null), formatInteger],
    ["Drift", (server) => server.report?.drift, formatPercent],
    ["Cache MiB", (server) => server.cache_bytes / 2 ** 20, formatNumber],
  ],
  clients: [
    ["Name", (client) => client.name, String],
    ["State", getState, String],
    ["Last seen", (client) => (client.seen_at ? Math.max(0, data.time - client.seen_at) : null), formatAge],
    ["Steps", (client) => client.last_step_id, formatInteger],
    ["Loss", (client) => (client.seen_at ? client.loss : null), formatNumber],
    ["Clipping rate", (client) => (client.seen_at ? client.clipped_count / client.last_step_id : null), formatPercent],
    ["Cache share", (client) => client.cache_share, formatPercent],
  ],
};

const compareText = new Intl.Collator("en", { numeric: true }).compare;
const sortOrders = { servers: null, clients: { index: 0, sign: 1 } };
const search = document.getElementById("search");
let data = null;

function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "path", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createChart(title, units, points) {
  const keys = Object.keys(units);
  const values = points.flatMap((point) => keys.map((key) => point[key] ?? 0));
  const [minimum, maximum] = [0 - roundUp(-Math.min(0, ...values)), roundUp(Math.max(0, ...values)) || 1];
  const start = Math.min(points[0]?.time ?? data.time, data.time - 30);
  const getX = (time) => PLOT.left + ((PLOT.right - PLOT.left) * (time - start)) / (data.time - start);
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (value - minimum)) / (maximum - minimum);
  const svg = createElement("svg", { viewBox: "0 0 296 130", role: "img", "aria-label": title });
  for (const value of [minimum, (minimum + maximum) / 2, maximum]) {
    const y = getY(value);
    svg.append(
      createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createElement("text", { x: PLOT.left - 4, y: y + 4, "text-anchor": "end" }, formatNumber(value)),
    );
  }
  for (const [time, anchor] of [[start, "start"], [data.time, "end"]]) {
    svg.append(createElement("text", { x: getX(time), y: 127, "text-anchor": anchor }, formatTime(time)));
  }
  const legend = createElement("header", {});
  keys.forEach((key, index) => {
    const segments = points.map((point, pointIndex) => {
      const command = points[pointIndex - 1]?.[key] == null ? "M" : "L";
      return point[key] == null ? "" : `${command}${getX(point.time)},${getY(point[key])}h0`;
    });
    const latest = points.at(-1)?.[key];
    const label = `${latest == null ? "–" : formatNumber(latest)} ${units[key]}`;
    svg.append(createElement("path", { class: `series-${index}`, d: segments.join("") }));
    legend.append(createElement("span", { class: `series-${index}` }, label));
  });
  return createElement("section", {}, createElement("h2", {}, title), legend, svg);
}

function createHeader(id) {
  const cells = COLUMNS[id].map(([title], index) => {
    const button = createElement("button", {}, title);
    button.onclick = () => {
      sortOrders[id] = { index, sign: sortOrders[id]?.index === index ? -sortOrders[id].sign : 1 };
      render();
    };
    return createElement("th", {}, button);
  });
  document.querySelector(`#${id} thead`).append(createElement("tr", {}, ...cells));
}

function renderTable(id, rows) {
  const order = sortOrders[id];
  if (order) {
    const getKey = (row) => COLUMNS[id][order.index][1](row) ?? Number.MAX_VALUE;
    const compare = (a, b) => (typeof a === "string" ? compareText(a, b) : a - b);
    rows = [...rows].sort((a, b) => order.sign * compare(getKey(a), getKey(b)));
  }
  document.querySelectorAll(`#${id} th`).forEach((cell, index) => {
    cell.ariaSort = index === order?.index ? (order.sign > 0 ? "ascending" : "descending") : null;
  });
  const createCell = (value, format) => createElement("td", {}, value == null ? "–" : format(value));
  const createRow = (row) =>
    createElement("tr", { class: getState(row) }, ...COLUMNS[id].map(([, getValue, format]) => createCell(getValue(row), format)));
  document.querySelector(`#${id} tbody`).replaceChildren(...rows.map(createRow));
}

function renderSummary(text, hasFailed) {
  Object.assign(document.getElementById("summary"), { textContent: text, className: hasFailed ? "failed" : "" });
}

function render() {
  if (!data) return;
  const { status, points } = data;
  const totals = `Version ${formatInteger(status.version)} · ${formatInteger(status.batch_count)} batches · ${formatInteger(status.sample_count)} samples`;
  renderSummary(status.can_commit ? totals : `Cannot commit: ${status.problem}`, !status.can_commit);
  document.getElementById("warnings").replaceChildren(...status.warnings.map((text) => createElement("li", {}, text)));
  document.getElementById("charts").replaceChildren(...Object.entries(CHARTS).map((chart) => createChart(...chart, points)));
  const query = search.value.trim().toLowerCase();
  const clients = status.clients.filter((client) => client.name.toLowerCase().includes(query) || client.state === query);
  document.getElementById("client-count").textContent = `${formatInteger(clients.length)} of ${formatInteger(status.clients.length)}`;
  renderTable("servers", status.servers);
  renderTable("clients", clients);
}

async function refresh() {
  try {
    data = await (await fetch("data")).json();
    // Rendering would clear the text that the user is selecting.
    if (document.getSelection().isCollapsed) render();
  } catch (error) {
    renderSummary(`This page is out of date: cutlayer dashboard does not answer (${error.message})`, true);
  }
  setTimeout(refresh, REFRESH_MILLISECONDS);
}

Object.keys(COLUMNS).forEach(createHeader);
search.oninput = render;
refresh();
