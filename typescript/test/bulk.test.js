import assert from "node:assert/strict";
import { test } from "node:test";
import { ApiError, BulkInterruptedError, OutcomeUnknownError, ProxyError, UnavailableError } from "raftsearch";
import { BulkWriter } from "../dist/bulk.js";
import { revokeOutcomes } from "../dist/outcomes.js";

const createLines = (ids, byteCount) => [...ids].map((id) => ({ id, text: "x".repeat(byteCount) }));

/** Returns the result or the error of a bulk write. `respond` gets a line's id and the size of its request. */
function writeLines(lines, respond) {
  const sendRequest = async (contents) => contents.map((content) => respond(JSON.parse(content).id, contents.length));
  return new BulkWriter(JSON.stringify, sendRequest).writeLines(lines).catch((error) => error);
}

test("sends smaller requests after a proxy's 413", async () => {
  const respond = (id, lineCount) => (lineCount > 2 ? new ProxyError("too_large", "") : { token: id });
  const results = await writeLines(createLines("abcdefg", 10), respond);
  assert.equal(results.map((result) => result.token).join(""), "abcdefg");
});

test("no line overtakes one of its document with an unknown outcome", async () => {
  const { items } = await writeLines(createLines("abab", 3 << 20), (id) =>
    id === "a" ? new OutcomeUnknownError("") : {},
  );
  assert.deepEqual(
    items.map((item) => item.code),
    ["outcome_unknown", undefined, "not_sent", undefined],
  );
});

test("an interruption reports the earlier outcomes", async () => {
  const respond = (id) => (id === "a" ? {} : new UnavailableError(""));
  const error = await writeLines(createLines("ab", 3 << 20), respond);
  assert.ok(error instanceof BulkInterruptedError);
  assert.equal(error.items.length, 1);
  assert.ok((await writeLines(createLines("ba", 3 << 20), respond)) instanceof UnavailableError);
});

test("a committed line is not refused after another shard has lost its key", () => {
  const refusal = new ApiError("no_quorum", "");
  const outcomes = revokeOutcomes([{ version: 5 }, { version: 5 }, refusal], [{ version: 6 }, refusal, refusal]);
  assert.deepEqual(
    outcomes.map((outcome) => outcome.code),
    [undefined, "outcome_unknown", "no_quorum"],
  );
});
