// Converts vectors to and from base64 with a type prefix, which a collection of any `vector_type` accepts.

import { types } from "node:util";

/** The fields of a response whose keys are chosen by users. */
const FREE_FORM_FIELDS = new Set(["metadata", "text", "highlights", "facets"]);

/** Returns whether `value` is a typed array of one of the vector types. Others, such as a `Buffer`, may hold raw bits. */
export function isVectorArray(value: unknown): value is Float32Array | Float64Array | Int8Array {
  return types.isFloat32Array(value) || types.isFloat64Array(value) || types.isInt8Array(value);
}

/** Returns `vector` in base64. Any value but a list of numbers in the range of a 32-bit float is returned unchanged. */
export function encodeVector(vector: unknown): unknown {
  if (types.isInt8Array(vector)) return `int8:${Buffer.from(vector).toString("base64")}`;
  if (!Array.isArray(vector) && !isVectorArray(vector)) return vector;
  const view = new DataView(new ArrayBuffer(4 * vector.length));
  for (let index = 0; index < vector.length; index++) {
    const component: unknown = vector[index];
    if (typeof component !== "number" || !Number.isFinite(Math.fround(component))) return vector;
    // JSON writes -0 as 0, and a repeated write must be equal in both encodings.
    view.setFloat32(4 * index, component === 0 ? 0 : component, true);
  }
  return `f32:${Buffer.from(view.buffer).toString("base64")}`;
}

/** Replaces the vectors of a response in the encoding `typed_base64` with arrays. */
export function decodeVectors(value: unknown): void {
  if (typeof value !== "object" || value === null) return;
  for (const [key, child] of Object.entries(value)) {
    if (key === "vector") Object.assign(value, { vector: typeof child === "string" ? decodeVector(child) : child });
    else if (!FREE_FORM_FIELDS.has(key)) decodeVectors(child);
  }
}

function decodeVector(text: string): number[] {
  const [vectorType, encoded = ""] = text.split(":");
  const bytes = Buffer.from(encoded, "base64");
  const readComponents = (size: number, read: (offset: number) => number): number[] =>
    Array.from({ length: bytes.length / size }, (_, index) => read(index * size));
  switch (vectorType) {
    case "f32":
      return readComponents(4, (offset) => bytes.readFloatLE(offset));
    case "f16":
      return readComponents(2, (offset) => decodeFloat16(bytes.readUInt16LE(offset)));
    case "int8":
      return readComponents(1, (offset) => bytes.readInt8(offset));
    default:
      throw new TypeError(`the response has a vector of the unknown type "${vectorType}"; upgrade the client`);
  }
}

/** Returns the value of a finite IEEE 754 binary16 number. Node 20 has no `Float16Array`. */
function decodeFloat16(bits: number): number {
  const [sign, exponent, fraction] = [bits >> 15 ? -1 : 1, (bits >> 10) & 0x1f, bits & 0x3ff];
  return sign * (exponent === 0 ? fraction * 2 ** -24 : (0x400 + fraction) * 2 ** (exponent - 25));
}
