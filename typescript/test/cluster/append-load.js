// Appends numbered words to documents until standard input ends. Each session must find each of its words at once, and
// the document must have each exactly once.

import assert from "node:assert/strict";
import { Client } from "raftsearch";

const tickets = new Client(undefined, { retryTimeoutMs: 60_000 }).openCollection("tickets");
process.stdin.resume();

async function appendWords(id) {
  const [session, words] = [tickets.startSession(), ["ticket"]];
  await session.put(id, { text: words[0] });
  while (!process.stdin.readableEnded) {
    const word = `w${id}x${words.length}`;
    await session.patch(id, { append: word }, { timeout_ms: 1000 });
    words.push(word);
    const { hits } = await session.search({ text: `${word} NOT spam`, syntax: "query", consistency: "local" });
    assert.deepEqual(
      hits.map((hit) => hit.text),
      [words.join("\n")],
    );
  }
  assert.equal((await session.get(id)).text, words.join("\n"));
}

await Promise.all(Array.from({ length: 24 }, (_, id) => appendWords(String(id))));
