import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeJson, encodeJson, escapeSegment } from "../dist/encoding.js";

test("refuses the values that JSON would change", () => {
  for (const value of [Number.NaN, 1 / 0, new Date("x"), new Set([1]), new Map(), /a/, () => 1, Promise.resolve(1)]) {
    assert.throws(() => encodeJson({ metadata: { key: value } }), /`metadata.key` is/);
  }
  assert.throws(() => encodeJson({ filter: { $or: [{ customer: undefined }] } }), /`filter.\$or.0.customer`/);
  for (const usesBase64 of [false, true]) {
    assert.throws(() => encodeJson({ vector: new Float32Array([Number.NaN]) }, usesBase64), TypeError);
  }
});

test("encodes a vector in base64 only on request", () => {
  assert.equal(encodeJson({ vector: new Float32Array([1]) }), '{"vector":[1]}');
  assert.equal(encodeJson({ vector: [1] }, true), '{"vector":"f32:AACAPw=="}');
});

test("encodes a negative zero as the same number in arrays and in base64", () => {
  for (const usesBase64 of [false, true]) {
    assert.equal(encodeJson({ vector: [1, -0] }, usesBase64), encodeJson({ vector: [1, 0] }, usesBase64));
  }
});

test("keeps large integers exact", () => {
  const body = { metadata: { large: [2n ** 53n + 1n], small: 2 ** 53 - 1, text: ":12345678901234567890" } };
  assert.deepEqual(decodeJson(encodeJson(body)), body);
});

test("refuses a path segment that could select another route", () => {
  for (const name of [undefined, "", "..", "a/b", "a%2F", "a b"]) {
    assert.throws(() => escapeSegment("name", name), /`name` is/);
  }
});

test("sends the vectors of chunks in base64", () => {
  for (const name of ["chunks", "put_chunks"]) {
    const body = {
      [name]: [
        { id: "1", vector: new Float32Array([1]) },
        { id: "2", text: "a" },
      ],
    };
    assert.deepEqual(JSON.parse(encodeJson(body))[name], [
      { id: "1", vector: "f32:AACAPw==" },
      { id: "2", text: "a" },
    ]);
    assert.throws(() => encodeJson({ [name]: [{ id: "1", vector: [Number.NaN] }] }), TypeError);
  }
});

test("decodes only unsafe integers outside strings as bigints", () => {
  const text = '{"a":[-9007199254740993,1736478000123456,12345678901234567.5],"b":"\\":9007199254740993"}';
  const a = [-9007199254740993n, 1736478000123456, Number("12345678901234567.5")];
  assert.deepEqual(decodeJson(text), { a, b: '":9007199254740993' });
  assert.equal(decodeJson(`["${"\\n".repeat(4 << 20)}",9007199254740993]`)[1], 9007199254740993n);
});
