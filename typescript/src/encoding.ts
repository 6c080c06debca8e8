// Encodes request bodies and paths, and decodes response bodies.

import { inspect, types } from "node:util";
import { isInteger, parse, stringify } from "lossless-json";
import { encodeVector } from "./vectors.js";

const CHUNK_LIST_FIELDS = new Set(["chunks", "put_chunks"]);
const LONG_INTEGER = /[:,[]-?\d{16}/;
// A proxy may decode a path, even twice, and then merge its slashes, remove its dot segments, or end it at a delimiter.
const PATH_SAFE = /^(?!\.)(?:(?![/\\%#?;])[!-~\u0080-\uffff])+$/;

export function createArgumentError(parameter: string, value: unknown, requirement: string): TypeError {
  return new TypeError(`\`${parameter}\` is ${inspect(value).slice(0, 64)}, but it must ${requirement}`);
}

/** Throws unless `value` is a non-empty string, since a path with `undefined` would name another document or tenant. */
export function checkIdentifier(parameter: string, value: unknown): void {
  if (typeof value !== "string" || value === "") throw createArgumentError(parameter, value, "be a non-empty string");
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

/**
 * Encodes `body`, which may hold dates, typed arrays and bigints. It refuses what `JSON.stringify` would turn into
 * something else: null removes a key in a patch, and a filter without its undefined condition selects more documents.
 */
export function encodeJson(body: object, usesBase64 = false): string {
  if ("filter" in body && body.filter !== undefined) checkDefined("filter", body.filter);
  let fields = usesBase64 ? encodeVectorField(body) : body;
  for (const [name, chunks] of Object.entries(body)) {
    // A cluster that stores chunks accepts base64.
    if (CHUNK_LIST_FIELDS.has(name) && Array.isArray(chunks))
      fields = { ...fields, [name]: chunks.map(encodeVectorField) };
  }
  return stringify(fields, convertValue) ?? "";
}

function encodeVectorField<T>(value: T): T {
  if (typeof value !== "object" || value === null || !("vector" in value)) return value;
  return { ...value, vector: encodeVector(value.vector) };
}

function checkDefined(path: string, value: unknown): void {
  if (value === undefined) throw createArgumentError(path, value, "have a value; null matches a missing key");
  if (typeof value !== "object" || value === null) return;
  for (const [key, child] of Object.entries(value)) checkDefined(`${path}.${key}`, child);
}

function convertValue(key: string, value: unknown): unknown {
  if (types.isTypedArray(value)) return [...value];
  if (!isEncodable(value)) throw createArgumentError(key, value, "have a JSON form");
  return value;
}

function isEncodable(value: unknown): boolean {
  if (typeof value === "number" || types.isDate(value)) return Number.isFinite(Number(value));
  if (typeof value !== "object") return typeof value !== "function" && typeof value !== "symbol";
  if (value === null || Array.isArray(value) || "toJSON" in value) return true;
  return Object.prototype.toString.call(value) === "[object Object]";
}

/** Decodes `text`. An integer that a number cannot hold exactly becomes a bigint. */
export function decodeJson(text: string): unknown {
  const parseNumber = (literal: string): number | bigint =>
    isInteger(literal) && !Number.isSafeInteger(Number(literal)) ? BigInt(literal) : Number(literal);
  return LONG_INTEGER.test(text) ? parse(text, null, parseNumber) : JSON.parse(text);
}
