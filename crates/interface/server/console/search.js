// The search page: the keyword ranking, the vector ranking and their fusion, side by side.

import { createElement, fetchJson, getCollectionPath, getElement } from "./common.js";

export async function runSearch({ text, tenant, filter, vector }) {
  getElement("rankings").replaceChildren();
  const query = { text: text || null, vector: await resolveVector(vector.trim(), tenant) };
  const searches = [
    query.text && ["Keyword", { text: query.text }],
    query.vector && ["Vector", { vector: query.vector }],
    query.text && query.vector && ["Fused", query],
  ].filter(Boolean);
  if (searches.length === 0) throw new Error("Enter a text, a vector or both.");
  if (filter.trim()) JSON.parse(filter);
  const createRanking = async ([title, fields]) => {
    // The filter is inserted as it was typed, because JavaScript would round its 64-bit integers.
    const body = `{"filter":${filter.trim() || null},${JSON.stringify({ ...fields, tenant: tenant || null }).slice(1)}`;
    const { hits, took_ms } = await fetchJson(`${getCollectionPath()}/search`, body);
    const heading = createElement("h2", {}, `${title} `, createElement("small", {}, `${hits.length} hits in ${took_ms} ms`));
    return createElement("section", {}, heading, createElement("ol", {}, ...hits.map(createHit)));
  };
  getElement("rankings").replaceChildren(...(await Promise.all(searches.map(createRanking))));
}

/** Returns the JSON array in `input`, or else the vector of the document whose id is `input`. */
async function resolveVector(input, tenant) {
  if (input === "") return null;
  if (input.startsWith("[")) return JSON.parse(input);
  const parameters = new URLSearchParams(tenant ? { tenant } : {});
  const { vector } = await fetchJson(`${getCollectionPath()}/documents/${encodeURIComponent(input)}?${parameters}`);
  if (vector === null) throw new Error(`The document "${input}" has no vector.`);
  return vector;
}

function createHit(hit) {
  const scores = Object.entries({ score: hit.score, keyword: hit.keyword_score, vector: hit.vector_score })
    .filter(([, score]) => score !== null)
    .map(([name, score]) => `${name} ${score.toFixed(4)}`);
  const text = typeof hit.text === "string" ? hit.text : Object.values(hit.text ?? {}).join(" | ");
  return createElement(
    "li",
    {},
    createElement("strong", {}, `${hit.id} `),
    createElement("small", {}, scores.join(" · ")),
    createElement("p", {}, text),
    createElement("small", {}, JSON.stringify(hit.metadata)),
  );
}
