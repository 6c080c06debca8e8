// Requests to the node, and the creation of elements.

export const getElement = (id) => document.getElementById(id);

/** Creates an element. A string among `children` becomes a text node, so stored text is never parsed as HTML. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const getCollectionPath = () => `/v1/collections/${encodeURIComponent(getElement("collection").value)}`;

/** Sends a GET, or a POST if there is a `body`. Throws the message of an error response. */
export async function sendRequest(path, body) {
  const key = getElement("api-key").value.trim();
  const headers = key ? { Authorization: `Bearer ${key}` } : {};
  const response = await fetch(path, { method: body ? "POST" : "GET", body, headers });
  if (response.status === 401) getElement("key-field").hidden = false;
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response;
}

export const fetchJson = async (path, body) => (await sendRequest(path, body)).json();

/** Runs `action`, and shows its error, or none, in the element `errorId`. */
export async function reportErrors(errorId, action) {
  try {
    await action();
    getElement(errorId).textContent = "";
  } catch (error) {
    getElement(errorId).textContent = error.message;
  }
}
