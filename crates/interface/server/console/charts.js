// Rates and latencies, from the differences between readings of /metrics.

import { createElement, fetchText, getElement, setText } from "./common.js";
import { Poller } from "./poller.js";

const WINDOW_MS = 120_000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const BUCKET_LINE = /^raftsearch_http_request_duration_seconds_bucket\{operation="(\w+)",le="([^"]+)"\} (\d+)$/gm;
const COUNTER_LINE = /^raftsearch_http_(?:requests|committed_lines|line_errors)_total\{operation="(\w+)",status="(\d+)"\} (\d+)$/gm;

const CHARTS = [
  { title: "Searches", unit: "/s", compute: (interval) => computeRate(interval, ["search"], true) },
  { title: "Failed searches", unit: "/s", compute: (interval) => computeRate(interval, ["search"], false) },
  { title: "Search p99", unit: " ms", compute: (interval) => computeP99(interval, "search") },
  { title: "Writes", unit: "/s", compute: (interval) => computeRate(interval, ["write", "bulk_line"], true) },
  { title: "Failed writes", unit: "/s", compute: (interval) => computeRate(interval, ["write", "bulk", "bulk_line"], false) },
  { title: "Single write p99", unit: " ms", compute: (interval) => computeP99(interval, "write") },
].map((chart) => ({ ...chart, points: [] }));

const metrics = new Poller((signal) => fetchText("/metrics", { signal }), renderCharts);
let previous = null;

function renderCharts() {
  const time = Date.now();
  const current = metrics.value && { time, counters: parseSeries(COUNTER_LINE), buckets: parseSeries(BUCKET_LINE) };
  const interval = current && previous && subtractReadings(current, previous);
  for (const chart of CHARTS) {
    chart.points = chart.points.filter((point) => point.time > time - WINDOW_MS);
    chart.points.push({ time, value: interval && chart.compute(interval) });
  }
  previous = current;
  setText("charts-error", metrics.error);
  getElement("charts").replaceChildren(...CHARTS.map((chart) => createChart(chart, time)));
}

/** Returns the series that match `pattern`, by their labels. `label` is a status or a bucket's bound. */
function parseSeries(pattern) {
  const createEntry = ([, operation, label, count]) => [`${operation} ${label}`, { operation, label, count: Number(count) }];
  return new Map([...metrics.value.matchAll(pattern)].map(createEntry));
}

function subtractReadings(current, previous) {
  const [counters, buckets] = ["counters", "buckets"].map((kind) =>
    [...current[kind]].map(([key, series]) => {
      return { ...series, count: Math.max(0, series.count - (previous[kind].get(key)?.count ?? 0)) };
    }),
  );
  return { counters, buckets, seconds: (current.time - previous.time) / 1000 };
}

function computeRate({ counters, seconds }, operations, isSuccess) {
  const selected = counters.filter((series) => operations.includes(series.operation) && (series.label === "200") === isSuccess);
  return selected.reduce((sum, series) => sum + series.count, 0) / seconds;
}

/** Interpolates within the cumulative bucket that holds the 99th percentile. Returns null if there was no request. */
function computeP99(interval, operation) {
  const buckets = interval.buckets
    .filter((series) => series.operation === operation)
    .map(({ label, count }) => ({ bound: label === "+Inf" ? Infinity : Number(label), count }));
  const rank = 0.99 * (buckets.at(-1)?.count ?? 0);
  if (rank === 0) return null;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  const width = upper.bound === Infinity ? 0 : upper.bound - lower.bound;
  return 1000 * (lower.bound + (width * (rank - lower.count)) / (upper.count - lower.count));
}

function createChart({ title, unit, points }, now) {
  const formatValue = (value) => (value === null ? "–" : value.toLocaleString("en", { maximumSignificantDigits: 3 }) + unit);
  const peak = Math.max(0, ...points.map((point) => point.value));
  const formatPoint = ({ time, value }, index) => {
    const command = (points[index - 1]?.value ?? null) === null ? "M" : "L";
    return value === null ? "" : `${command}${100 - (100 * (now - time)) / WINDOW_MS},${98 - (96 * value) / (peak || 1)}h0`;
  };
  const [svg, line] = ["svg", "path"].map((tag) => document.createElementNS(SVG_NAMESPACE, tag));
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("d", points.map(formatPoint).join(" "));
  svg.append(line);
  const label = `${title}: ${formatValue(points.at(-1).value)} `;
  return createElement("div", {}, createElement("h3", {}, label, createElement("small", {}, `peak ${formatValue(peak)}`)), svg);
}
