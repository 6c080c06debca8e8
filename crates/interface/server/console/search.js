// The search page: the keyword ranking, the vector ranking and their fusion, side by side.

import { createElement, fetchJson, formatCollectionPath, getCollectionName, getElement, setText } from "./common.js";
import { Poller } from "./poller.js";

const PAGE_SIZE = 10;
const REQUEST_TIMEOUT_MS = 10_000;
const PIN_TIMEOUT_MS = 2000;

/** Aborts the requests of the search that is shown. */
let controller = new AbortController();
/** Fails unless the hits that are shown may still be read from the same collection. */
let checkScope = null;
const access = new Poller(checkAccess, () => {});

/** Replaces the hits with the cause once their collection is dropped or replaced, or the API key is revoked. */
async function checkAccess(signal) {
  try {
    await checkScope?.(signal);
  } catch (error) {
    if (signal.aborted || !(error.code === "invalid_token" || [401, 403, 404].includes(error.status))) return;
    clearResults();
    setText("search-error", error.message);
  }
}

function clearResults() {
  checkScope = null;
  access.restart();
  controller.abort();
  controller = new AbortController();
  getElement("rankings").replaceChildren();
  for (const id of ["search-error", "search-scope"]) setText(id, "");
}

async function runSearch(event) {
  event.preventDefault();
  clearResults();
  const [{ signal }, collection] = [controller, getCollectionName()];
  const { text, syntax, tenant, filter, vector } = Object.fromEntries(new FormData(event.target));
  const sendRequest = (route, fields, typedFields = "") => {
    const body = `{${typedFields}${JSON.stringify({ ...fields, tenant: tenant || null }).slice(1)}`;
    const options = { body, signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]) };
    return fetchJson(`${formatCollectionPath(collection)}/${route}`, options);
  };
  try {
    if (filter.trim()) parseField(filter, 'Filter must be a JSON object with double quotes, such as {"status": "open"}.');
    const tokens = await pinCollection(collection, signal);
    const explainError = (error) => {
      throw error.code === "invalid_token" ? createReplacementError(collection) : error;
    };
    // The filter is inserted as it was typed, because JavaScript would round its large integers.
    const search = (fields) => sendRequest("search", { ...fields, tokens }, `"filter":${filter.trim() || null},`).catch(explainError);
    const vectorQuery = await createVectorQuery(vector.trim(), sendRequest);
    const rankings = [
      text && ["Keyword", { text, syntax, track_total_hits: true }],
      vectorQuery && ["Vector", vectorQuery],
      // The pages of a hybrid search continue past its total.
      text && vectorQuery && ["Fused", { text, syntax, ...vectorQuery }],
      !text && !vectorQuery && ["By id", { sort: [], track_total_hits: true }],
    ].filter(Boolean);
    const sections = await Promise.all(rankings.map(([title, fields]) => createRanking(title, fields, [null], search)));
    signal.throwIfAborted();
    setText("search-scope", `Collection ${collection}${tenant && `, tenant ${tenant}`}, at ${new Date().toLocaleTimeString()}`);
    getElement("rankings").replaceChildren(...sections);
    checkScope = (pollSignal) => checkTokens(collection, tokens, pollSignal).catch(explainError);
  } catch (error) {
    if (!signal.aborted) setText("search-error", error.message);
  }
}

/** Returns tokens that only the current collection of `name` accepts, or none if the metadata group does not answer. */
async function pinCollection(name, signal) {
  const options = { body: '{"tokens":[]}', signal: AbortSignal.any([signal, AbortSignal.timeout(PIN_TIMEOUT_MS)]) };
  const path = `${formatCollectionPath(name)}/resolve_tokens?pin_collection=true`;
  return fetchJson(path, options).then(({ tokens }) => tokens, () => []);
}

/** Fails unless `name` still is the collection of `tokens`. A search would count in the node's metrics. */
async function checkTokens(name, tokens, signal) {
  const resolved = await fetchJson(`${formatCollectionPath(name)}/resolve_tokens`, { body: JSON.stringify({ tokens }), signal });
  // An alias leaves out the tokens of its earlier collection.
  if (tokens.length > 0 && resolved.tokens.length === 0) throw createReplacementError(name);
}

const createReplacementError = (name) =>
  Object.assign(new Error(`"${name}" was moved, replaced or recovered. Search again.`), { code: "invalid_token" });

function parseField(text, errorMessage) {
  try {
    return JSON.parse(text);
  } catch {
    throw new Error(errorMessage);
  }
}

/** Returns the fields of a search for the JSON array in `input`, or else for the neighbors of the document with that id. */
async function createVectorQuery(input, sendRequest) {
  const hint = "A vector must be a JSON array of numbers, such as [0.1, 0.2].";
  if (input === "") return null;
  if (input.startsWith("[")) return { vector: parseField(input, hint) };
  const [source] = (await sendRequest("mget", { ids: [input] })).documents;
  if (!source) throw new Error(`No document has the id "${input}". ${hint}`);
  // An API key with a filter may not use `similar_to`, so only the mean of the chunks' vectors is left to the node.
  if (source.vector) return { vector: source.vector };
  if (source.chunks?.some((chunk) => chunk.vector)) return { similar_to: input };
  throw new Error(`The document "${input}" has no vector.`);
}

/** Returns a section with one page of a ranking. `cursors` has the start of each page up to that one. */
async function createRanking(title, fields, cursors, search) {
  const { hits, total_hits, took_ms, cursor } = await search({ ...fields, search_after: cursors.at(-1), limit: PAGE_SIZE });
  const nextCursor = cursor ?? hits.at(-1)?.cursor;
  // The total cannot show whether a hit follows, because earlier pages may have lost documents.
  const findNextHit = () => search({ ...fields, track_total_hits: null, search_after: nextCursor, limit: 1 });
  const hasNextPage = hits.length === PAGE_SIZE && (await findNextHit().then((page) => page.hits.length > 0, () => true));
  const offset = (cursors.length - 1) * PAGE_SIZE;
  const end = offset + hits.length;
  const total = total_hits ? ` of ${total_hits.toLocaleString("en")}` : "";
  const summary = `${hits.length ? `hits ${offset + 1}–${end}${total}` : "no hits"} in ${took_ms} ms`;
  const createPageButton = (label, pageCursors, disabled) => {
    const onclick = async () => {
      const [result] = await Promise.allSettled([createRanking(title, fields, pageCursors, search)]);
      if (!section.isConnected) return;
      setText("search-error", result.reason?.message ?? "");
      section.replaceWith(result.value ?? section);
      result.value?.focus();
    };
    return createElement("button", { onclick, disabled }, label);
  };
  const section = createElement(
    "section",
    { tabIndex: -1 },
    createElement("h2", {}, `${title} `, createElement("small", {}, summary)),
    createElement("ol", { start: offset + 1 }, ...hits.map(createHit)),
    createPageButton("Previous", cursors.slice(0, -1), offset === 0),
    createPageButton("Next", [...cursors, nextCursor], !hasNextPage),
  );
  return section;
}

function createHit(hit) {
  const scores = Object.entries({ score: hit.score, keyword: hit.keyword_score, vector: hit.vector_score })
    .filter(([, score]) => score !== null)
    .map(([name, score]) => `${name} ${score.toFixed(4)}`);
  const createField = ([name, text]) => createElement("p", {}, createElement("b", {}, `${name}: `), text);
  const fields = typeof hit.text === "string" ? [createElement("p", {}, hit.text)] : Object.entries(hit.text ?? {}).map(createField);
  return createElement(
    "li",
    {},
    createElement("strong", {}, `${hit.id} `),
    createElement("small", {}, scores.join(" · ")),
    ...fields,
    createElement("small", {}, Object.keys(hit.metadata).length ? `metadata: ${JSON.stringify(hit.metadata)}` : ""),
  );
}

getElement("search-form").addEventListener("submit", runSearch);
for (const input of [getElement("collection"), getElement("api-key"), getElement("search-form").elements.tenant]) {
  input.addEventListener("input", clearResults);
}
