// Switches between the pages, and refreshes the cluster page.

import { refreshCharts } from "./charts.js";
import { refreshCluster } from "./cluster.js";
import { createElement, fetchJson, getElement, reportErrors } from "./common.js";
import { runSearch } from "./search.js";

const REFRESH_INTERVAL_MS = 2000;

function showPage() {
  const page = location.hash === "#search" ? "search" : "cluster";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${page}`;
    getElement(`${link.hash.slice(1)}-page`).hidden = link.hash !== `#${page}`;
  }
}

async function refreshCollections() {
  const { collections } = await fetchJson("/v1/collections");
  const [list, input] = [getElement("collections"), getElement("collection")];
  if (collections.join() !== [...list.options].map((option) => option.value).join()) {
    list.replaceChildren(...collections.map((value) => createElement("option", { value })));
    input.value ||= collections[0] ?? "";
  }
}

async function refreshPeriodically() {
  if (!document.hidden) {
    await reportErrors("cluster-error", () =>
      Promise.all([refreshCharts(), refreshCollections().finally(refreshCluster)]),
    );
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", showPage);
getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  reportErrors("search-error", () => runSearch(Object.fromEntries(new FormData(event.target))));
});
showPage();
refreshPeriodically();
