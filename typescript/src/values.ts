// Converts arguments to the values that a request carries, and refuses what it would drop or change.

import { inspect, types } from "node:util";

/** An undefined value below these paths would make a filter select more documents. */
const FILTER_PATH = /^(boosts\.\d+\.)?filter(\.|$)/;
/** ISO 8601 outside the years 0 to 9999, which a node compares as a string. */
const EXTENDED_YEAR = /^[+-]\d{6}-\d\d-\d\d/;
const LONE_SURROGATE = /\p{Surrogate}/u;

type Fields = Record<string, unknown>;

export function createArgumentError(parameter: string, value: unknown, requirement: string): TypeError {
  return new TypeError(`\`${parameter}\` is ${inspect(value).slice(0, 64)}, but it must ${requirement}`);
}

/** Throws unless `value` is a string that UTF-8 can encode. Two others could become the same id or tenant. */
export function checkString(parameter: string, value: unknown): void {
  if (typeof value !== "string" || LONE_SURROGATE.test(value)) {
    throw createArgumentError(parameter, value, "be a string without half of a surrogate pair");
  }
}

/** Returns the fields of `argument` as a plain object, which a spread copies whole. Their values are not converted. */
export function convertFields<T extends object>(parameter: string, argument: T): T {
  return Object.fromEntries(listFields(parameter, applyToJson(parameter, argument))) as T;
}

/** Returns `value`, the field `path` of a body, as a tree of plain objects, arrays, primitives and bigints. */
export function convertValue(path: string, value: unknown, ancestors: readonly unknown[] = []): unknown {
  if (ancestors.includes(value)) throw createArgumentError(path, value, "not contain itself");
  const converted = types.isTypedArray(value) ? [...value] : applyToJson(path, value);
  if (converted === null || isScalar(converted)) return converted;
  if (converted === undefined) throw createArgumentError(path, value, "have a value; null stands for a missing one");
  const childAncestors = [...ancestors, value];
  const convertChild = (key: string | number, child: unknown): unknown =>
    isScalar(child) ? child : convertValue(`${path}.${key}`, child, childAncestors);
  if (Array.isArray(converted)) return Array.from(converted, (child, index) => convertChild(index, child));
  const fields = listFields(path, converted).filter(([, child]) => child !== undefined || FILTER_PATH.test(path));
  return Object.fromEntries(fields.map(([key, child]) => [key, convertChild(key, child)]));
}

/** Returns a copy of `argument` for a call that reads it after an `await`, when the caller may have changed it. */
export function copyArgument<T extends object>(parameter: string, argument: T): T {
  const copyField = (name: string, value: unknown): unknown =>
    types.isTypedArray(value) ? value.slice() : value === undefined ? value : convertValue(name, value);
  const fields = Object.entries(convertFields(parameter, argument));
  return Object.fromEntries(fields.map(([name, value]) => [name, copyField(name, value)])) as T;
}

/** Returns the text of the query parameter `name`, or undefined if it is absent. */
export function convertParameter(name: string, value: unknown): string | undefined {
  if (value === undefined || value === null) return undefined;
  if (name === "tenant" || typeof value === "string") checkString(name, value);
  if (!isScalar(value)) throw createArgumentError(name, value, "be a string, a finite number, a bigint or a Boolean");
  return String(value);
}

function isScalar(value: unknown): boolean {
  const type = typeof value;
  return type === "number" ? Number.isFinite(value) : type === "string" || type === "boolean" || type === "bigint";
}

/** An invalid date gives null, which removes a key in a patch and matches a missing key in a filter. */
function applyToJson(path: string, value: unknown): unknown {
  if (typeof value !== "object" || value === null || !("toJSON" in value) || typeof value.toJSON !== "function") {
    return value;
  }
  const result: unknown = value.toJSON();
  if (result === undefined || result === null) {
    throw createArgumentError(path, value, `be valid; its toJSON returns ${result}`);
  }
  if (typeof result === "string" && EXTENDED_YEAR.test(result)) {
    throw createArgumentError(path, value, "be in the years 0 to 9999");
  }
  return result === value ? value : applyToJson(path, result);
}

/** Returns the entries of `value`, unless it has data that they lack. */
function listFields(path: string, value: unknown): [string, unknown][] {
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw createArgumentError(path, value, "have a JSON form");
  }
  const entries = Object.entries(value as Fields);
  const omittedKey = findOmittedKey(value as Fields, FILTER_PATH.test(path));
  if (omittedKey !== undefined) {
    throw createArgumentError(path, value, `be a plain object; JSON would omit its property ${String(omittedKey)}`);
  }
  const prototype: object | null = Object.getPrototypeOf(value);
  if (entries.length === 0 && prototype && Object.getPrototypeOf(prototype)) {
    throw createArgumentError(path, value, "be a plain object; JSON would omit the private fields of its class");
  }
  return entries;
}

/** Libraries keep their own state in properties that are not enumerable, so those count only in a filter. */
function findOmittedKey(value: Fields, isFilter: boolean): PropertyKey | undefined {
  for (let owner: object | null = value; owner; owner = Object.getPrototypeOf(owner)) {
    if (owner === Object.prototype) break;
    for (const key of Reflect.ownKeys(owner)) {
      const { enumerable, get } = Object.getOwnPropertyDescriptor(owner, key) ?? {};
      const isString = typeof key === "string";
      const isOmitted =
        owner === value
          ? enumerable !== isString && (enumerable || isFilter)
          : (enumerable || (get && isString && key !== "__proto__")) && !Object.hasOwn(value, key);
      if (isOmitted) return key;
    }
  }
  return undefined;
}
