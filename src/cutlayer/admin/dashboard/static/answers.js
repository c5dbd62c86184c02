// The three cards at the top: held-out quality, forgetting and releases.

import { createChart } from "./charts.js";
import { createElement, createParagraph, createTable } from "./elements.js";
import { formatAge, formatChange, formatCount, formatInteger, formatShare, formatTime } from "./elements.js";

const MAX_LISTED_RELEASE_COUNT = 5;
export const METRIC_TITLES = { accuracy: "Accuracy", mean_auroc: "Mean AUROC" };
export const formatScore = (value, metric) => (metric === "mean_auroc" ? value.toFixed(3) : `${(100 * value).toFixed(1)}%`);

// `series` is the history of the mean score, and is empty if that is unknown.
export function describeQuality({ quality, forgotten, score_metric: metric, cluster_time: statusTime }, series, now) {
  if (!metric) {
    return [
      createParagraph("answer", "No held-out scores of active clinics"),
      createParagraph("muted", "Clinics report them if they run cutlayer train with --report-scores. Until then, see the training loss below."),
    ];
  }
  const { mean, min, client_count: clientCount } = quality.scores[metric];
  const points = [...series, [statusTime, mean]];
  const [[startTime, startValue]] = points;
  const best = Math.max(...points.map(([, value]) => value));
  const change = metric === "mean_auroc" ? Math.abs(mean - startValue).toFixed(3) : `${Math.abs(100 * (mean - startValue)).toFixed(1)} points`;
  const direction = parseFloat(change) === 0 ? "unchanged" : `${mean > startValue ? "up" : "down"} ${change}`;
  const hasTrend = points.length > 1;
  const scale = metric === "mean_auroc" ? 1 : 100;
  return [
    createParagraph("answer", `${METRIC_TITLES[metric]} ${formatScore(mean, metric)}`, hasTrend && `, ${direction}`),
    createParagraph(
      "muted",
      hasTrend ? `Since ${formatTime(startTime)}; best ${formatScore(best, metric)}. ` : "The trend is unknown. ",
      `Mean of ${formatCount(clientCount, "clinic")} on held-out patients; lowest ${formatScore(min, metric)}. `,
      `Newest report ${formatAge(now - quality.newest_reported_at)}, oldest ${formatAge(now - quality.oldest_reported_at)}.`,
    ),
    forgotten.count > 0 && createParagraph("bad", "Some clinics are being forgotten, which their last reports may not show."),
    hasTrend && createChart("Held-out score", [points.map(([time, value]) => [time, scale * value])], statusTime, false),
  ];
}

function listClients(group, columns) {
  const remainingCount = group.count - group.rows.length;
  return [
    createTable(columns, group.rows),
    remainingCount > 0 && createParagraph("muted", `and ${formatInteger(remainingCount)} more in the table of clinics`),
  ];
}

export function describeForgetting(overview, now, formatCacheScore) {
  const { forgotten, causes, suspects, scored_client_count: scoredCount, unscored_client_count: unscoredCount } = overview;
  const age = formatAge(now - overview.oldest_scored_at);
  const scope = `${formatCount(scoredCount, "clinic")} scored on held-out cached rows; oldest score ${age}`;
  const suspectList = suspects.count > 0 && listClients(suspects, [["Suspect labels", "name"]]);
  if (!scoredCount) return [createParagraph("answer", "Unknown"), createParagraph("muted", "No clinic's cached rows are scored yet.")];
  const answer = unscoredCount ? `Unknown for ${formatInteger(unscoredCount)} of ${formatCount(scoredCount + unscoredCount, "clinic")}` : "None detected";
  if (!forgotten.count) return [createParagraph("answer", answer), createParagraph("muted", `${scope}.`), suspectList];
  return [
    createParagraph("answer bad", formatCount(forgotten.count, "clinic")),
    createParagraph("muted", `Of ${scope}.`),
    listClients(forgotten, [
      ["Forgotten", "name"],
      ["Metric", "cache_metric"],
      ["Score", "cache_score", formatCacheScore],
      ["Points", "cache_change", (change) => formatChange(100 * change)],
    ]),
    causes.count > 0
      ? listClients(causes, [["Likely cause", "name"], ["Share of the harm", "harm_share", formatShare]])
      : createParagraph("muted", "The cause is unknown."),
    suspectList,
  ];
}

export function describeReleases({ releases, holders, server_count: serverCount }, now) {
  if (!releases.length) return [createParagraph("answer", "None yet"), createParagraph("muted", "cutlayer release NAME creates one.")];
  const columns = [
    ["Name", "name"],
    ["Created", "created_at", (time) => formatAge(now - time)],
    ["Version", "version", formatInteger],
    ["Copies", "name", (name) => `${holders[name].length} of ${serverCount}`],
  ];
  const getClass = ({ name }) => (holders[name].length < serverCount ? "bad" : null);
  const rows = [...releases].sort((a, b) => b.created_at - a.created_at);
  const olderRows = rows.splice(MAX_LISTED_RELEASE_COUNT);
  return [
    createParagraph("answer", formatCount(releases.length, "release")),
    createTable(columns, rows, { getClass }),
    olderRows.length > 0 &&
      createElement("details", {}, createElement("summary", {}, `${olderRows.length} older`), createTable(columns, olderRows, { getClass })),
  ];
}
