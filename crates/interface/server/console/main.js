// Switches between the pages, and shows the cluster's health and its collections.

import "./charts.js";
import "./cluster.js";
import "./search.js";
import { createElement, fetchJson, getCollectionName, getElement, setText } from "./common.js";
import { Poller } from "./poller.js";

const HEALTH_LABELS = {
  green: "Green: all nodes and replicas are ready",
  yellow: "Yellow: every shard serves, but the cluster needs attention",
  red: "Red: part of the cluster is unavailable",
  unknown: "Status unknown",
};

const health = new Poller((signal) => fetchJson("/v1/cluster/health", { signal }), renderHealth);
const catalog = new Poller((signal) => fetchJson("/v1/collections", { signal }), renderCollections);

function renderHealth() {
  const status = health.value?.status ?? "unknown";
  getElement("health").className = status;
  setText("health-status", HEALTH_LABELS[status]);
  setText("health-reasons", health.value?.reasons.map((reason) => reason.message).join("\n") ?? health.error);
  renderCollections();
}

function renderCollections() {
  const [names, list] = [catalog.value?.collections, getElement("collections")];
  getElement("first-steps").hidden = names?.length !== 0 || !health.value;
  // A key that may not read the cluster's health may not see all collections either.
  const cause = names?.length === 0 && health.error ? "this API key may not see them. Enter a name at the top of the page." : catalog.error;
  setText("collections-error", getCollectionName() || !cause ? "" : `Cannot list the collections: ${cause}`);
  if (names && names.join() !== [...list.options].map((option) => option.value).join()) {
    list.replaceChildren(...names.map((value) => createElement("option", { value })));
    const input = getElement("collection");
    if (input.value === "" && input !== document.activeElement && names.length > 0) {
      input.value = names[0];
      input.dispatchEvent(new Event("input"));
    }
  }
}

function showPage() {
  const page = location.hash === "#search" ? "search" : "cluster";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${page}`;
    getElement(`${link.hash.slice(1)}-page`).hidden = link.hash !== `#${page}`;
  }
}

/** Keeps the collection in the page's address, so that a reload or a link selects it again. */
function storeCollectionName() {
  const url = new URL(location);
  url.search = new URLSearchParams(getCollectionName() ? { collection: getCollectionName() } : {});
  history.replaceState(null, "", url);
}

getElement("collection").value = new URLSearchParams(location.search).get("collection") ?? "";
getElement("collection").addEventListener("input", storeCollectionName);
addEventListener("hashchange", () => {
  storeCollectionName();
  showPage();
});
showPage();
getElement("https-link").href = `https://${location.host}${location.pathname}${location.search}`;
for (const element of document.querySelectorAll(".origin")) element.textContent = location.origin;
for (const element of document.querySelectorAll(".credentials")) element.hidden = location.protocol !== "https:";
