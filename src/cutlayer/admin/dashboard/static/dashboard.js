// Renders the page. It does so on a timer too, so that its data ages whether or not replies arrive.

import { METRIC_TITLES, describeForgetting, describeQuality, describeReleases, formatScore } from "./answers.js";
import { createChart, createTrend } from "./charts.js";
import { createElement, createParagraph, createTable, updateContent } from "./elements.js";
import { formatAge, formatChange, formatCount, formatInteger, formatNumber, formatPercent, formatShare, formatTime } from "./elements.js";
import { Source } from "./source.js";

const RENDER_MILLISECONDS = 1000;
const RECENT_CHARTS = {
  "Throughput": { samples_per_second: "samples/s" },
  "Server latency over 1 min": { latency_p50_ms: "ms p50", latency_p99_ms: "ms p99" },
  "Replica drift": { drift_percent: "% of the weights' norm" },
};
const SERVER_COLUMNS = [
  ["Address", "address"],
  ["State", "state"],
  ["Version", "version", formatInteger],
  ["Digest", "digest"],
  ["Workers", "worker_count", formatInteger],
  ["Drift", "drift", formatPercent],
  ["Cache MiB", "cache_bytes", (bytes) => formatNumber(bytes / 2 ** 20)],
];

const source = new Source(render);
const getElement = (id) => document.getElementById(id);
const isHealthy = (server) => ["healthy", "coordinator"].includes(server.state);

const getPeriodStart = () => (source.data.overview?.cluster_time ?? source.data.time) - Number(getElement("period").value);

// The history has a point only for each change, so the series starts with the value that held then.
function getSeries(metric, client) {
  const series = source.getHistory(client)?.[metric] ?? [];
  const [start, end] = [getPeriodStart(), source.data.overview.cluster_time];
  const previous = series.findLast(([time]) => time <= start);
  return [...(previous ? [[start, previous[1]]] : []), ...series.filter(([time]) => start < time && time < end)];
}

// One point in the whole history is no trend, unless the mean has moved since.
function getNetworkSeries({ quality, score_metric: metric }) {
  const points = source.getHistory()?.[metric] ?? [];
  const isOnlyPoint = points.length === 1 && Math.abs(points[0][1] - quality.scores[metric].mean) < 1e-5;
  return isOnlyPoint ? [] : getSeries(metric);
}

function createValueWithTrend(text, value, metric, row) {
  const time = source.data.overview.cluster_time;
  const series = getSeries(metric, row.name);
  return [text, createTrend(series.length ? [...series, [time, value]] : [], time)];
}

function formatCacheScore(score, row) {
  const text = createElement("span", { title: row.cache_metric }, formatScore(score));
  return createValueWithTrend(text, score, `cache_${row.cache_metric}`, row);
}

function listClientColumns(metric) {
  return [
    ["Name", "name"],
    ["State", "state", (state, row) => [state, ...row.flags].join("; ")],
    [METRIC_TITLES[metric] ?? "Held-out score", "score", (score, row) => createValueWithTrend(formatScore(score, metric), score, metric, row)],
    ["Reported", "reported_at", (time) => formatAge(source.clusterTime - time)],
    ["Cached score", "cache_score", formatCacheScore],
    ["Change", "cache_change", (change) => formatChange(100 * change)],
    ["Harm", "harm_share", formatShare],
    ["Loss", "loss", (loss, row) => createValueWithTrend(loss.toFixed(3), loss, "loss", row)],
    ["Last step", "seen_at", (time) => formatAge(source.clusterTime - time)],
    ["Steps", "step_count", formatInteger],
    ["Clipping rate", "clipping_rate", formatPercent],
    ["Cache share", "cache_share", formatPercent],
  ];
}

function getClientClass({ state, flags }) {
  return flags.some((flag) => flag !== "cache erased") ? "bad" : state === "active" ? null : "muted";
}

// Returns the banner's class and text.
function describeCluster(data, isCurrent) {
  if (!data?.status_time) return source.error ? ["failed", `No data: ${source.error}.`] : ["", "Loading…"];
  if (!isCurrent) {
    const reason = source.error ?? "no newer status has arrived";
    return ["failed", `This page is out of date since ${formatTime(data.status_time)}: ${reason}. The cluster's state is unknown.`];
  }
  const countServers = (condition) => `${data.servers.filter(condition).length} of ${formatCount(data.servers.length, "server")}`;
  const isUp = (server) => server.state !== "unreachable";
  if (data.can_commit) return [data.servers.every(isHealthy) ? "" : "degraded", `Accepting batches: ${countServers(isHealthy)} healthy`];
  if (data.servers.some(isUp)) return ["failed", `Outage: batches are refused. ${countServers(isUp)} reachable.`];
  return ["failed", "Outage: no server answers. Batches are refused, unless only this machine is cut off."];
}

// Shows what `describe` returns, which is marked as old unless `isCurrent`. `time` is null if unknown.
function renderSection(id, time, isCurrent, describe) {
  const note = time && !isCurrent && createParagraph("note", `Last known at ${formatTime(time)}; not current.`);
  getElement(id).classList.toggle("outdated", Boolean(note));
  updateContent(id, createElement("div", {}, note || null), time ? describe() : createParagraph("answer", "Unknown"));
}

function createChartCard(title, seriesByUnit, isCurrent, end = source.time) {
  const legend = Object.entries(seriesByUnit).map(([unit, series], index) => {
    const latest = isCurrent ? series.at(-1)?.[1] : null;
    return createElement("span", { class: `series-${index}` }, `${latest == null ? "–" : formatNumber(latest)} ${unit}`);
  });
  const chart = createChart(title, Object.values(seriesByUnit), end);
  return createElement("section", {}, createElement("h2", {}, title), createElement("header", {}, legend), chart);
}

function renderCharts({ points }, isLive) {
  const cards = Object.entries(RECENT_CHARTS).map(([title, units]) => {
    const entries = Object.entries(units).map(([key, unit]) => [unit, points.map((point) => [point.time, point[key]])]);
    return createChartCard(title, Object.fromEntries(entries), isLive);
  });
  const losses = (source.getHistory()?.loss ?? []).filter(([time]) => time >= getPeriodStart());
  const lossAge = source.clusterTime - losses.at(-1)?.[0];
  const isTraining = isLive && points.at(-1).samples_per_second > 0 && lossAge < 60;
  const unit = isTraining ? `mean of last steps, ${formatAge(lossAge)}` : "mean of last steps";
  updateContent("charts", createChartCard("Training loss", { [unit]: losses }, isTraining, source.clusterTime), cards);
}

function renderClients({ overview, clients }, isLive) {
  const { rows, page, page_count: pageCount } = clients;
  const options = { getClass: getClientClass, order: source.query };
  const createButton = (text, target) =>
    createElement("button", { "data-page": target, disabled: target < 0 || target >= pageCount ? "" : null }, text);
  renderSection("clients", overview?.time, isLive, () => createTable(listClientColumns(overview.score_metric), rows, options));
  updateContent("client-count", overview && `${formatInteger(clients.match_count)} of ${formatInteger(clients.client_count)}`);
  updateContent("pages", pageCount > 1 && [createButton("Previous", page - 1), ` Page ${page + 1} of ${pageCount} `, createButton("Next", page + 1)]);
}

function render() {
  const { data } = source;
  const isCurrent = Boolean(data?.status_time) && source.error === null && source.isRecent(data.status_time);
  const isLive = isCurrent && data.can_commit;
  const [className, summary] = describeCluster(data, isCurrent);
  getElement("banner").className = className;
  updateContent("summary", summary);
  if (!data?.status_time) return;
  const { overview, releases } = data;
  document.querySelector("main").hidden = false;
  updateContent("totals", isLive && `Version ${formatInteger(overview.version)} · ${formatInteger(overview.batch_count)} batches · ${formatInteger(overview.sample_count)} samples`);
  const warnings = isCurrent ? [data.problem && `Cannot commit: ${data.problem}`, ...data.warnings].filter(Boolean) : [];
  updateContent("warnings", warnings.map((text) => createElement("li", {}, text)));
  renderSection("quality", overview?.time, isLive, () => describeQuality(overview, getNetworkSeries(overview), source.clusterTime));
  renderSection("forgetting", overview?.time, isLive, () => describeForgetting(overview, source.clusterTime, formatCacheScore));
  renderSection("releases", releases && data.releases_time, isLive && source.isRecent(data.releases_time), () => describeReleases(releases, source.clusterTime));
  renderCharts(data, isLive);
  const servers = isCurrent ? data.servers : data.servers.map(({ address }) => ({ address, state: "unknown" }));
  updateContent("servers", createTable(SERVER_COLUMNS, servers, { getClass: (server) => (isHealthy(server) ? null : "bad") }));
  renderClients(data, isLive);
}

document.onclick = ({ target: { dataset } }) => {
  const { sort, descending } = source.query;
  if (dataset.sort) source.refresh({ sort: dataset.sort, descending: dataset.sort === sort && !descending, page: 0 });
  if (dataset.page) source.refresh({ page: dataset.page });
};
getElement("search").oninput = ({ target }) => source.refresh({ search: target.value, page: 0 });
getElement("period").onchange = render;
// A hidden tab's timers are throttled, so its data may be old when it is shown again.
document.onvisibilitychange = window.onhashchange = () => {
  render();
  source.refresh();
};
setInterval(render, RENDER_MILLISECONDS);
source.refresh();
