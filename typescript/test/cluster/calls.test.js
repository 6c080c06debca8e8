// tests/test_typescript_client.py starts the cluster, and passes its URLs and credentials in the environment.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { CertificateError, Client } from "raftsearch";

assert.ok(process.env.RAFTSEARCH_URL, "RAFTSEARCH_URL must name a test cluster");
const client = new Client();

async function createSession(settings = {}) {
  const name = `test-${randomUUID()}`;
  assert.equal((await client.createCollection(name, { dimensions: 2, shards: 2, ...settings })).dimensions, 2);
  return client.openCollection(name).startSession();
}

test("writes, reads and deletes documents with any id and tenant", async () => {
  const session = await createSession({ multi_tenant: true });
  for (const id of ["1", "a/b c?%2F#", "é+王"]) {
    const [options, metadata] = [{ tenant: id }, { iccid: 89014103211118510720n, ratio: 0.5 }];
    const content = { text: { subject: "refund", note: "x" }, metadata: { ...metadata, created: new Date(0) } };
    const written = await session.put(id, content, { ...options, idempotency_key: "first" });
    assert.deepEqual(await session.put(id, content, { ...options, idempotency_key: "first" }), written);
    await assert.rejects(session.put(id, {}, { ...options, if_version: 0 }), { code: "version_conflict" });
    await session.patch(id, { text: { note: null } }, { ...options, if_version: written.token });
    const document = await session.get(id, options);
    assert.deepEqual(document.text, { subject: "refund" });
    assert.deepEqual(document.metadata, { ...metadata, created: "1970-01-01T00:00:00.000Z" });
    assert.equal((await session.count({ ...options, filter: metadata })).count, 1);
    await session.delete(id, options);
    assert.equal(await session.get(id, options), null);
    await session.put(id, {}, { ...options, external_version: 2n ** 60n });
    assert.deepEqual((await session.iterateTenants().next()).value.tenant, id);
    assert.equal((await session.deleteTenant(id)).deleted, 1);
  }
});

test("returns the stored vectors of each type as arrays", async () => {
  for (const [vector_type, vector] of [
    ["f32", new Float32Array([0.1, -3])],
    ["f16", [2 ** -24, -65504]],
    ["int8", new Int8Array([-127, 5])],
  ]) {
    const session = await createSession({ vector_type, metric: "l2" });
    await session.put("1", { vector, metadata: { vector: "f32:text" } });
    const { hits } = await session.search({ vector, include_vector: true });
    const { changes } = await session.readChanges({ include_vector: true });
    for (const document of [hits[0], changes[0], await session.get("1"), ...(await session.getMany(["1"]))]) {
      assert.deepEqual([document.vector, document.metadata], [[...vector], { vector: "f32:text" }]);
    }
  }
});

test("returns the profile of a search on request", async () => {
  const session = await createSession();
  await session.put("1", { text: "refund" });
  const { profile, took_ms } = await session.search({ text: "refund", profile: true });
  assert.deepEqual([profile.total_ms, profile.nodes[0].stage], [took_ms, "gather"]);
  assert.equal((await session.search({ text: "refund" })).profile, undefined);
});

test("patches, searches and scrolls chunks", async () => {
  const session = await createSession();
  const chunks = [
    { id: "1", text: "late parcel", vector: [1, 0] },
    { id: "2", text: "refund", vector: [0, 1] },
  ];
  await session.put("a", { chunks: chunks.slice(0, 1) });
  await session.patch("a", { put_chunks: chunks.slice(1) });
  const { hits } = await session.search({ vector: [0, 1], include_chunks: 1, include_vector: true });
  assert.deepEqual(hits[0].chunks, chunks.slice(1));
  assert.deepEqual((await session.scroll({ include_vector: true })).documents[0].chunks, chunks);
  assert.deepEqual((await session.readChanges({ include_vector: true })).changes[0].chunks, chunks);
});

test("loads a stream in several requests, scrolls and deletes by query", async () => {
  const session = await createSession();
  async function* generateLines() {
    for (let id = 0; id < 300; id++) {
      yield { id: `${id}`, text: id % 3 ? "refund" : "spam", metadata: { padding: "x".repeat(15_000) } };
    }
    yield { id: "invalid", vector: [1] };
  }
  const { items } = await session.writeBulk(generateLines()).catch((error) => error);
  assert.deepEqual(
    items.map((item) => item.result ?? item.code),
    [...Array(300).fill("created"), "invalid_request"],
  );
  assert.equal((await session.deleteByQuery({ filter: { $text: "spam" }, dry_run: true })).matched, 100);
  assert.equal((await session.deleteByQuery({ text: "spam" })).deleted, 100);
  await session.purge();
  const ids = new Set();
  for await (const document of session.iterateDocuments({ limit: 70, include_fields: [] })) ids.add(document.id);
  assert.equal(ids.size, 200);
  await session.setSynonyms([{ terms: ["refund", "repayment"] }]);
  assert.deepEqual((await session.getSynonyms())[0].terms, ["refund", "repayment"]);
});

test("a session continues after a reindex and the move of its alias", async () => {
  const [first, second] = [await createSession(), await createSession()];
  await client.setAlias("current", first.name);
  const writer = client.openCollection("current").startSession();
  for (let count = 0; count < 3; count++) await writer.put("1", { text: "old" });
  const session = client.openCollection("current").startSession(writer.tokens);
  const readTexts = async () => (await session.search({ filter: {} })).hits.map((hit) => hit.text);
  assert.deepEqual([await readTexts(), session.tokens.length], [["old"], 1]);
  await client.beginReindex(first.name, { shards: 3 });
  while ((await client.getCollection(first.name)).reindex) await sleep(50);
  assert.equal((await client.getShards(first.name)).length, 3);
  assert.deepEqual(await readTexts(), ["old"]);
  await second.put("1", { text: "new" });
  await client.setAlias("current", second.name);
  assert.deepEqual(await readTexts(), ["new"]);
  assert.deepEqual(await client.listAliases(), { current: second.name });
  await client.removeAlias("current");
  await client.dropCollection(first.name);
  assert.ok(!(await client.listCollections()).includes(first.name));
});

test("demotes and promotes a tenant", async () => {
  const session = await createSession({ multi_tenant: true });
  const options = { tenant: "acme" };
  await assert.rejects(client.setRole(session.name, { role: "standby" }, { tenant: undefined }), TypeError);
  await client.setRole(session.name, { role: "standby", follower: "f1" }, options);
  await assert.rejects(session.put("1", {}, options), { code: "not_primary" });
  await client.reportProgress(session.name, { follower: "f1", state: "copying" });
  assert.equal((await client.getRole(session.name, options)).progress.state, "copying");
  assert.equal((await client.getRole(session.name)).role, "primary");
  await client.setRole(session.name, { role: "primary" }, options);
  await session.put("1", {}, options);
});

test("reads the changes of each shard, and the reason of an expiry", async () => {
  const session = await createSession();
  const shards = (await session.readShardChanges({ start: "now" })).map(({ cursor }) => ({ cursor }));
  await session.put("1", { vector: [1, 2] });
  const [change] = (await session.readShardChanges({ shards })).flatMap((page) => page.changes ?? []);
  assert.deepEqual([change.id, [...change.vector]], ["1", [1, 2]]);
  const { cursor } = await session.readChanges();
  await assert.rejects((await createSession()).readChanges({ cursor }), { reason: "lost_history" });
});

test("imports and exports an API key", async () => {
  const [id, grant] = ["0123456789abcdef", { actions: ["search"], tenants: ["moved"] }];
  await client.importKeys({ keys: [{ id, secret_hash: "A".repeat(43), grant }] });
  assert.deepEqual((await client.exportKeys({ tenant: "moved" })).omitted, [id]);
  await client.importKeys({ confirm: [id] });
  assert.deepEqual((await client.exportKeys({ tenant: "moved" })).keys[0].grant.tenants, ["moved"]);
});

test("reports wrong credentials", async () => {
  assert.equal((await client.getNodes()).length, 3);
  await assert.rejects(new Client(undefined, { apiKey: "wrong" }).listKeys(), { code: "unauthenticated" });
  delete process.env.RAFTSEARCH_CA_FILE;
  await assert.rejects(new Client().openCollection("tickets").put("1", {}), CertificateError);
});
