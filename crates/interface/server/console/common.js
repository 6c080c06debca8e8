// Requests to the node, and the creation of elements.

export const getElement = (id) => document.getElementById(id);

/** Creates an element. A string among `children` becomes a text node, so stored text is never parsed as HTML. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Sets the text of the element `id`. An equal text is left alone, so that it stays selected and is not announced again. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

export const getCollectionName = () => getElement("collection").value.trim();

export function formatCollectionPath(name) {
  if (name === "") throw new Error("Enter a collection at the top of the page.");
  if (!/^\w[\w.-]*$/.test(name)) throw new Error(`"${name}" is not a valid collection name.`);
  return `/v1/collections/${name}`;
}

/** Sends a GET, or a POST if there is a `body`, and returns the response's text. Throws an error response's message. */
export async function fetchText(path, { body, signal }) {
  const isEncrypted = location.protocol === "https:";
  const key = getElement("api-key").value.trim();
  if (/[^ -~]/.test(key)) throw new Error("The API key has a character that is not printable ASCII.");
  const headers = new Headers(key && isEncrypted ? { Authorization: `Bearer ${key}` } : {});
  let response, text;
  try {
    response = await fetch(path, { method: body ? "POST" : "GET", body, headers, signal, cache: "no-store" });
    text = await response.text();
  } catch {
    throw new Error(`The node at ${location.host} does not respond.`);
  }
  if (response.status === 401) getElement(isEncrypted ? "key-field" : "https-notice").hidden = false;
  if (response.ok) return text;
  const isJson = response.headers.get("Content-Type") === "application/json";
  const { code, message } = (isJson && JSON.parse(text).error) || {};
  throw Object.assign(new Error(message || `${location.host} gave status ${response.status}.`), { code, status: response.status });
}

/** Keeps the digits of an integer that a JavaScript number would round. `JSON.stringify` writes them unchanged. */
function preserveInteger(key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value) && /^-?\d+$/.test(context.source);
  return isRounded ? JSON.rawJSON(context.source) : value;
}

export const fetchJson = async (path, options) => JSON.parse(await fetchText(path, options), preserveInteger);
