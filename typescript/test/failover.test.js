import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { test } from "node:test";
import { Client } from "../dist/index.js";

test("retries a refused call on a node that has a slow one", async (context) => {
  const busy = http.createServer((request, response) => request.url.endsWith("/slow") || response.end("{}"));
  const isolated = http.createServer((_request, response) =>
    response.writeHead(503).end('{"error": {"code": "no_quorum", "message": "scripted"}}'),
  );
  await Promise.all([busy, isolated].map((server) => once(server.listen(0, "127.0.0.1"), "listening")));
  const urls = [busy, isolated].map((server) => `127.0.0.1:${server.address().port}`);
  const client = new Client(urls, { retryTimeoutMs: 500 });
  const slowCall = client.getCollection("slow");
  const [, slowResponse] = await once(busy, "request");
  context.after(async () => {
    slowResponse.end("{}");
    await slowCall;
    for (const resource of [client, busy, isolated]) resource.close();
  });
  assert.deepEqual(await client.getCollection("tickets"), {});
});

test("does not repeat a search that has used its explicit timeout", async (context) => {
  const reasons = [undefined, "search_timeout", "search_timeout"];
  const server = http.createServer((_request, response) => {
    if (reasons.length === 0) return response.end('{"hits": []}');
    const error = { code: "shards_unreachable", message: "scripted", reason: reasons.shift() };
    response.writeHead(503).end(JSON.stringify({ error }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client(`127.0.0.1:${server.address().port}`);
  context.after(() => {
    for (const resource of [client, server]) resource.close();
  });
  const tickets = client.openCollection("tickets");
  await assert.rejects(tickets.search({ text: "refund", timeout_ms: 50 }), { reason: "search_timeout" });
  assert.equal(reasons.length, 1);
  assert.deepEqual((await tickets.search({ text: "refund" })).hits, []);
});
