// The nodes by zone, and the map of one collection's shards.

import { createElement, fetchJson, formatCollectionPath, getCollectionName, getElement, setText } from "./common.js";
import { Poller } from "./poller.js";

/** A replica that is this many log entries behind the newest one counts as lagging. */
const LAG_THRESHOLD = 100;
/** A load bar is relative to the busiest shard, but to at least this, so that idle shards have none. */
const MIN_FULL_BAR_CORES = 0.01;
const SHARD_STATES = ["healthy", "lagging", "moving", "splitting", "recovering", "degraded", "leaderless"];

const cluster = new Poller((signal) => fetchJson("/v1/cluster", { signal }), renderMap);
const collection = new Poller(fetchShards, renderMap);
let selectedNode = null;
/** The number of the shard that last had the pointer or the focus. */
let hoveredShard = null;
/** The total of the last response, if that had the size of every shard or preceded the current split. */
let lastTotal = "";

async function fetchShards(signal) {
  return getCollectionName() ? fetchJson(`${formatCollectionPath(getCollectionName())}/shards`, { signal }) : null;
}

function renderMap() {
  if (cluster.value?.nodes.every((node) => node.id !== selectedNode)) selectedNode = null;
  renderNodes();
  renderShards();
}

const listShards = () => collection.value?.shards ?? [];
const getPinnedShard = () => (getElement("pinned-shard").value === "" ? null : getElement("pinned-shard").valueAsNumber);
const hasReplica = (shard, node) => shard.replicas.some((replica) => replica.node === node);
const computeLag = (shard, replica) =>
  Math.max(...shard.replicas.map((other) => other.applied_index)) - replica.applied_index;

function classifyShard(shard) {
  const hasState = (state) => shard.replicas.some((replica) => replica.state === state);
  const isStarting = shard.transition === "splitting" && !hasState("down");
  if (shard.leader === null && !isStarting) return "leaderless";
  if (hasState("down")) return "degraded";
  if (shard.transition) return shard.transition;
  if (hasState("recovering")) return "recovering";
  return shard.replicas.some((replica) => computeLag(shard, replica) >= LAG_THRESHOLD) ? "lagging" : "healthy";
}

/** A node omits sizes and loads for some API keys, and for a shard without a ready replica. */
const hasLoad = (shard) => shard.load !== undefined;

/** Describes the bytes and the CPU use of `shards`, each of which counts with the fraction `getShare` of its load. */
function describeLoad(shards, getShare = () => 1) {
  const bytes = shards.reduce((sum, shard) => sum + shard.bytes, 0);
  const cores = shards.reduce((sum, shard) => sum + shard.load * getShare(shard), 0);
  const size = bytes < 2 ** 30 ? `${(bytes / 2 ** 20).toFixed(1)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
  return `${size}, ${cores.toFixed(3)} cores`;
}

/** Describes the total of all shards. The children of a split report no size until they have started. */
function describeTotal() {
  const unmeasuredShards = listShards().filter((shard) => !hasLoad(shard));
  const isSplitting = unmeasuredShards.length > 0 && unmeasuredShards.every((shard) => shard.transition === "splitting");
  if (isSplitting && lastTotal) return `In total before the split: ${lastTotal}`;
  const total = unmeasuredShards.length < listShards().length ? describeLoad(listShards().filter(hasLoad)) : "";
  lastTotal = unmeasuredShards.length === 0 ? total : "";
  const scope = lastTotal ? "In total" : `Without the ${unmeasuredShards.length} shards that report no size`;
  return total && `${scope}: ${total}`;
}

function describeShard(shard) {
  const replicas = shard.replicas.map((replica) => {
    const role = replica.node === shard.leader ? "leader" : replica.state;
    const lag = replica.state === "down" ? "" : `, ${computeLag(shard, replica)} entries behind`;
    return `node ${replica.node} (${role}${lag})`;
  });
  const size = hasLoad(shard) ? `; ${shard.documents.toLocaleString("en")} documents, ${describeLoad([shard])}` : "";
  return `Shard ${shard.shard}: ${replicas.join(", ")}${size}`;
}

/** Makes the children of `parent` equal to `children`. A replaced button would lose the focus and a click in progress. */
function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  for (const [index, child] of children.entries()) {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (child instanceof Text || existing.nodeName !== child.nodeName) {
      existing.replaceWith(child);
    } else {
      for (const { name, value } of child.attributes) existing.setAttribute(name, value);
      for (const handler of ["onclick", "onfocus", "onmouseenter"]) existing[handler] = child[handler];
      updateChildren(existing, [...child.childNodes]);
    }
  }
}

function createNodeButton(node) {
  const replicaCount = listShards().filter((shard) => hasReplica(shard, node.id)).length;
  const leaderCount = listShards().filter((shard) => shard.leader === node.id).length;
  const onclick = () => {
    selectedNode = selectedNode === node.id ? null : node.id;
    renderMap();
  };
  const counts = collection.value ? `, and leads ${leaderCount} of its ${replicaCount} replicas` : "";
  const shards = listShards().filter((shard) => hasLoad(shard) && hasReplica(shard, node.id));
  const load = shards.length > 0 ? `; ${describeLoad(shards, (shard) => 1 / shard.replicas.length)}` : "";
  const title = `Node ${node.id} is ${node.state}${counts}${load}`;
  const summary = node.state === "up" && collection.value ? `${leaderCount}/${replicaCount}` : node.state;
  const properties = { className: node.state, title, onclick, ariaPressed: selectedNode === node.id };
  return createElement("button", properties, `${node.id} `, createElement("small", {}, summary));
}

function renderNodes() {
  const zones = [...Map.groupBy(cluster.value?.nodes ?? [], (node) => (node.zone === null ? "No zone" : `Zone ${node.zone}`))];
  const createZone = ([name, nodes]) => {
    const heading = createElement("h3", {}, `${name} `, createElement("small", {}, collection.value ? "leaders/replicas" : ""));
    return createElement("div", {}, heading, ...nodes.map(createNodeButton));
  };
  setText("nodes-error", cluster.error);
  updateChildren(getElement("zones"), zones.sort(([a], [b]) => a.localeCompare(b)).map(createZone));
}

function renderShards() {
  const states = listShards().map(classifyShard);
  const measuredShards = listShards().filter(hasLoad);
  const maxLoad = Math.max(MIN_FULL_BAR_CORES, ...measuredShards.map((shard) => shard.load));
  const maxBytes = Math.max(1, ...measuredShards.map((shard) => shard.bytes));
  const createCell = (shard, index) => {
    const isDimmed = selectedNode !== null && !hasReplica(shard, selectedNode);
    const isPinned = shard.shard === getPinnedShard();
    const showDetails = () => {
      hoveredShard = shard.shard;
      renderDetails();
    };
    const onclick = () => {
      getElement("pinned-shard").value = isPinned ? "" : shard.shard;
      renderShards();
    };
    const properties = { className: `${states[index]} ${isDimmed ? "dimmed" : ""}`, ariaLabel: describeShard(shard) };
    const handlers = { onclick, onfocus: showDetails, onmouseenter: showDetails };
    const createBar = (className, value) => createElement("progress", { className, value, ariaHidden: true });
    const bars = hasLoad(shard) ? [createBar("size", shard.bytes / maxBytes), createBar("load", shard.load / maxLoad)] : [];
    return createElement("button", { ...properties, ...handlers, ariaPressed: isPinned }, shard.leader ?? "–", ...bars);
  };
  const createLegendEntry = (state) =>
    createElement("span", { className: state }, `${states.filter((other) => other === state).length} ${state}`);
  setText("shards-error", collection.error);
  setText("shard-summary", collection.value ? `${states.length} in ${getCollectionName()}; each cell shows its leader` : "");
  const bars = "A cell's upper bar shows its size, and the lower one its load.";
  const total = describeTotal();
  setText("shard-loads", total && `${total}. ${bars}`);
  getElement("shard-map").hidden = !collection.value;
  getElement("shard-panel").hidden = !getCollectionName();
  getElement("legend").replaceChildren(...SHARD_STATES.map(createLegendEntry));
  updateChildren(getElement("shards"), listShards().map(createCell));
  renderDetails();
}

function renderDetails() {
  const shard = listShards().find((shard) => shard.shard === (getPinnedShard() ?? hoveredShard));
  const hint = getPinnedShard() === null ? "Select a cell to pin its shard." : `There is no shard ${getPinnedShard()}.`;
  setText("shard-details", shard ? describeShard(shard) : hint);
}

getElement("collection").addEventListener("input", () => collection.restart());
getElement("pinned-shard").addEventListener("input", renderShards);
