// Encodes request bodies and paths, and decodes response bodies.

import { randomUUID } from "node:crypto";
import { types } from "node:util";
import { stringify } from "lossless-json";
import { checkString, convertFields, convertValue, createArgumentError } from "./values.js";
import { encodeVector, isVectorArray } from "./vectors.js";

const CHUNK_LIST_FIELDS = new Set(["chunks", "put_chunks"]);
const LONG_INTEGER = /[:,[]-?\d{16}/;
/** An escape, a quotation mark, or what outside a string is an integer of at least 16 digits. */
const JSON_TOKEN = /\\.|"|(?<=[:,[])-?\d{16,}(?![\d.eE])/g;
// A proxy may decode a path, even twice, and then merge its slashes, remove its dot segments, or end it at a delimiter.
const PATH_SAFE = /^(?!\.)(?:(?![/\\%#?;])[!-~\u0080-\uffff])+$/;

/** Throws unless `value` is a non-empty string, since a path with `undefined` would name another document or tenant. */
export function checkIdentifier(parameter: string, value: unknown): void {
  checkString(parameter, value);
  if (value === "") throw createArgumentError(parameter, value, "be a non-empty string");
}

/** Returns whether `value` stays one path segment behind any proxy. Any other id or tenant is sent outside the path. */
export function isPathSafe(value: string): boolean {
  return PATH_SAFE.test(value);
}

/** Percent-encodes `value`, the argument `parameter`, and refuses one that could select another route. */
export function escapeSegment(parameter: string, value: string): string {
  checkIdentifier(parameter, value);
  if (!isPathSafe(value)) throw createArgumentError(parameter, value, "not start with . or contain spaces or /\\%#?;");
  return encodeURIComponent(value);
}

/** Encodes `body`, which may hold dates, typed arrays and bigints. An undefined field is absent. */
export function encodeJson(body: object, usesBase64 = false): string {
  const fields = Object.entries(encodeVectorField("body", body, usesBase64)).filter(([, value]) => value !== undefined);
  const convertField = (name: string, value: unknown): unknown =>
    // A cluster that stores chunks accepts base64.
    CHUNK_LIST_FIELDS.has(name) && Array.isArray(value)
      ? value.map((chunk, index) => encodeVectorField(`${name}.${index}`, chunk, true))
      : value;
  const converted = fields.map(([name, value]) => [name, convertValue(name, convertField(name, value))]);
  return stringify(Object.fromEntries(converted)) ?? "";
}

function encodeVectorField(parameter: string, value: object, usesBase64: boolean): object {
  const fields: { vector?: unknown } = convertFields(parameter, value);
  const { vector } = fields;
  if (types.isTypedArray(vector) && !isVectorArray(vector)) {
    throw createArgumentError("vector", vector, "be an array, a Float32Array, a Float64Array or an Int8Array");
  }
  return usesBase64 ? { ...fields, vector: encodeVector(vector) } : fields;
}

/** Decodes `text`. An integer that a number cannot hold exactly becomes a bigint. */
export function decodeJson(text: string): unknown {
  if (!LONG_INTEGER.test(text)) return JSON.parse(text);
  const marker = randomUUID();
  let isInString = false;
  const markInteger = (token: string): string => {
    isInString = isInString !== (token === '"');
    return isInString || token === '"' || Number.isSafeInteger(Number(token)) ? token : `"${marker}${token}"`;
  };
  const reviveInteger = (_key: string, value: unknown): unknown =>
    typeof value === "string" && value.startsWith(marker) ? BigInt(value.slice(marker.length)) : value;
  const markedText = text.replace(JSON_TOKEN, markInteger);
  return JSON.parse(markedText, markedText.length === text.length ? undefined : reviveInteger);
}
