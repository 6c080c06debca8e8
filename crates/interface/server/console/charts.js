// Rates and latencies, from the differences between readings of /metrics.

import { createElement, getElement, sendRequest } from "./common.js";

const WINDOW_MS = 120_000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const BUCKET_LINE = /^raftsearch_http_request_duration_seconds_bucket\{operation="(\w+)",le="([^"]+)"\} (\d+)$/gm;

const CHARTS = [
  { title: "Searches", unit: "/s", operation: "search", compute: computeRate },
  { title: "Search p99", unit: " ms", operation: "search", compute: computeP99 },
  { title: "Single writes", unit: "/s", operation: "write", compute: computeRate },
  { title: "Write p99", unit: " ms", operation: "write", compute: computeP99 },
].map((chart) => ({ ...chart, points: [] }));

let previous = null;

export async function refreshCharts() {
  const text = await (await sendRequest("/metrics")).text();
  const buckets = [...text.matchAll(BUCKET_LINE)].map(([, operation, bound, count]) => {
    return { operation, bound: bound === "+Inf" ? Infinity : Number(bound), count: Number(count) };
  });
  const current = { time: performance.now(), buckets: Object.groupBy(buckets, (bucket) => bucket.operation) };
  for (const chart of previous ? CHARTS : []) {
    const increases = (current.buckets[chart.operation] ?? []).map(({ bound, count }, index) => {
      return { bound, count: Math.max(0, count - (previous.buckets[chart.operation]?.[index].count ?? 0)) };
    });
    chart.points = chart.points.filter((point) => point.time > current.time - WINDOW_MS);
    chart.points.push({ time: current.time, value: chart.compute(increases, (current.time - previous.time) / 1000) });
  }
  previous = current;
  getElement("charts").replaceChildren(...CHARTS.map((chart) => createChart(chart, current.time)));
}

function computeRate(buckets, seconds) {
  return (buckets.at(-1)?.count ?? 0) / seconds;
}

/** Interpolates within the cumulative bucket that holds the 99th percentile. */
function computeP99(buckets) {
  const rank = 0.99 * (buckets.at(-1)?.count ?? 0);
  if (rank === 0) return 0;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  const width = upper.bound === Infinity ? 0 : upper.bound - lower.bound;
  return 1000 * (lower.bound + (width * (rank - lower.count)) / (upper.count - lower.count));
}

function createChart({ title, unit, points }, now) {
  const formatValue = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 }) + unit;
  const peak = Math.max(0, ...points.map((point) => point.value));
  const formatPoint = ({ time, value }) => `${100 - (100 * (now - time)) / WINDOW_MS},${98 - (96 * value) / (peak || 1)}`;
  const [svg, line] = ["svg", "polyline"].map((tag) => document.createElementNS(SVG_NAMESPACE, tag));
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", points.map(formatPoint).join(" "));
  svg.append(line);
  const label = `${title}: ${points.length ? formatValue(points.at(-1).value) : "…"} `;
  return createElement("div", {}, createElement("h3", {}, label, createElement("small", {}, `peak ${formatValue(peak)}`)), svg);
}
