// The nodes by zone, and the map of one collection's shards.

import { createElement, fetchJson, getCollectionPath, getElement } from "./common.js";

/** A replica that is this many log entries behind the newest one counts as lagging. */
const LAG_THRESHOLD = 100;
const SHARD_STATES = ["healthy", "lagging", "moving", "degraded", "leaderless"];

let snapshot = { nodes: [], shards: [] };
let selectedNode = null;

export async function refreshCluster() {
  const [{ nodes }, { shards }] = await Promise.all([
    fetchJson("/v1/cluster"),
    getElement("collection").value ? fetchJson(`${getCollectionPath()}/shards`) : { shards: [] },
  ]);
  snapshot = { nodes, shards };
  renderNodes();
  renderShards();
}

const hasReplica = (shard, node) => shard.replicas.some((replica) => replica.node === node);
const computeLag = (shard, replica) =>
  Math.max(...shard.replicas.map((other) => other.applied_index)) - replica.applied_index;

function classifyShard(shard) {
  const hasState = (state) => shard.replicas.some((replica) => replica.state === state);
  if (shard.leader === null) return "leaderless";
  if (hasState("down")) return "degraded";
  if (hasState("recovering")) return "moving";
  return shard.replicas.some((replica) => computeLag(shard, replica) >= LAG_THRESHOLD) ? "lagging" : "healthy";
}

function describeShard(shard) {
  const replicas = shard.replicas.map((replica) => {
    const role = replica.node === shard.leader ? "leader" : replica.state;
    const lag = replica.state === "down" ? "" : `, ${computeLag(shard, replica)} entries behind`;
    return `node ${replica.node} (${role}${lag})`;
  });
  return `Shard ${shard.shard}: ${replicas.join(", ")}`;
}

/** Replaces the children of the element `id`, and moves the keyboard focus to the button at the same position. */
function replaceButtons(id, children) {
  const listButtons = () => [...getElement(id).querySelectorAll("button")];
  const focusIndex = listButtons().indexOf(document.activeElement);
  getElement(id).replaceChildren(...children);
  listButtons()[focusIndex]?.focus({ preventScroll: true });
}

function createNodeButton(node) {
  const replicaCount = snapshot.shards.filter((shard) => hasReplica(shard, node.id)).length;
  const leaderCount = snapshot.shards.filter((shard) => shard.leader === node.id).length;
  const onclick = () => {
    selectedNode = selectedNode === node.id ? null : node.id;
    renderNodes();
    renderShards();
  };
  const title = `Node ${node.id} is ${node.state}, and leads ${leaderCount} of its ${replicaCount} replicas`;
  const summary = node.state === "up" ? `${leaderCount}/${replicaCount}` : node.state;
  const properties = { className: node.state, title, onclick, ariaPressed: selectedNode === node.id };
  return createElement("button", properties, `${node.id} `, createElement("small", {}, summary));
}

function renderNodes() {
  const zones = [...Map.groupBy(snapshot.nodes, (node) => (node.zone === null ? "No zone" : `Zone ${node.zone}`))];
  const createZone = ([name, nodes]) => {
    const heading = createElement("h3", {}, `${name} `, createElement("small", {}, "leaders/replicas"));
    return createElement("div", {}, heading, ...nodes.map(createNodeButton));
  };
  replaceButtons("zones", zones.sort(([a], [b]) => a.localeCompare(b)).map(createZone));
}

function renderShards() {
  const states = snapshot.shards.map(classifyShard);
  const createCell = (shard, index) => {
    const isDimmed = selectedNode !== null && !hasReplica(shard, selectedNode);
    const showDetails = () => (getElement("shard-details").textContent = describeShard(shard));
    const properties = { className: `${states[index]} ${isDimmed ? "dimmed" : ""}`, ariaLabel: describeShard(shard) };
    return createElement("button", { ...properties, onfocus: showDetails, onmouseenter: showDetails }, shard.leader ?? "–");
  };
  const createLegendEntry = (state) =>
    createElement("span", { className: state }, `${states.filter((other) => other === state).length} ${state}`);
  getElement("shard-summary").textContent = `${states.length} in all; each cell shows its leader`;
  getElement("legend").replaceChildren(...SHARD_STATES.map(createLegendEntry));
  replaceButtons("shards", snapshot.shards.map(createCell));
}
