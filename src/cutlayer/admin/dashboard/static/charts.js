// Line charts. A series is a list of [time, value], and a null value is a gap.

import { createElement, formatNumber, formatTime } from "./elements.js";

const PLOT = { left: 40, right: 292, top: 8, bottom: 96 };
const TREND = { left: 2, right: 54, top: 2, bottom: 16 };
// Of a trend's vertical axis, so that noise does not look like a change.
const MIN_TREND_SPAN = 0.2;

const listValues = (series) => series.map(([, value]) => value).filter((value) => value != null);

function createPath(series, box, [start, end], [minimum, maximum], className) {
  const segments = series.map(([time, value], index) => {
    const x = box.left + ((box.right - box.left) * (time - start)) / (end - start);
    const y = box.bottom - ((box.bottom - box.top) * (value - minimum)) / (maximum - minimum);
    return value == null ? "" : `${series[index - 1]?.[1] == null ? "M" : "L"}${x.toFixed(1)},${y.toFixed(1)}h0`;
  });
  return createElement("path", { class: className, d: segments.join("") });
}

function getRoundRange(values, includesZero) {
  if (includesZero || !values.length) values = [0, ...values];
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const step = 10 ** Math.floor(Math.log10(high - low || 1));
  const [minimum, maximum] = [step * Math.floor(low / step), step * Math.ceil(high / step)];
  return [minimum, maximum > minimum ? maximum : minimum + step];
}

export function createChart(title, seriesList, end, includesZero = true) {
  const [minimum, maximum] = getRoundRange(seriesList.flatMap(listValues), includesZero);
  const start = Math.min(end - 30, ...seriesList.map((series) => series[0]?.[0] ?? end));
  const hasValues = seriesList.some((series) => listValues(series).length);
  const gridLines = [0, 0.5, 1].map((share) => {
    const y = PLOT.bottom - share * (PLOT.bottom - PLOT.top);
    const label = hasValues && formatNumber(minimum + share * (maximum - minimum));
    return [
      createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createElement("text", { x: PLOT.left - 4, y: y + 4, "text-anchor": "end" }, label),
    ];
  });
  return createElement(
    "svg",
    { viewBox: "0 0 296 113", role: "img", "aria-label": title },
    gridLines,
    createElement("text", { x: PLOT.left, y: 110 }, formatTime(start)),
    createElement("text", { x: PLOT.right, y: 110, "text-anchor": "end" }, formatTime(end)),
    seriesList.map((series, index) => createPath(series, PLOT, [start, end], [minimum, maximum], `series-${index}`)),
  );
}

export function createTrend(series, end) {
  const values = listValues(series);
  if (!values.length) return createElement("svg", { class: "trend" });
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const margin = Math.max(0, MIN_TREND_SPAN - (high - low)) / 2;
  const label = `From ${formatNumber(values[0])} at ${formatTime(series[0][0])} to ${formatNumber(values.at(-1))}`;
  const path = createPath(series, TREND, [Math.min(series[0][0], end - 30), end], [low - margin, high + margin]);
  return createElement("span", { title: label }, createElement("svg", { class: "trend", viewBox: "0 0 56 18", role: "img", "aria-label": label }, path));
}
