import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { runInNewContext } from "node:vm";
import { Client } from "../dist/index.js";

const requests = [];
const server = http.createServer(async (request, response) => {
  requests.push({ url: request.url, body: await text(request) });
  response.end('{"tokens": [], "items": [{}], "documents": [], "shards": []}');
});
await once(server.listen(0, "127.0.0.1"), "listening");
const client = new Client(`127.0.0.1:${server.address().port}`);
const tickets = client.openCollection("tickets");
after(() => {
  client.close();
  server.close();
});

class Wrapper {
  #value;
  constructor(value) {
    this.#value = value;
  }
  toJSON() {
    return this.#value;
  }
}

function createWithGetter(name, value, fields = {}) {
  return Object.assign(Object.create(Object.defineProperty({}, name, { get: () => value })), fields);
}

async function checkRefusal(call) {
  requests.length = 0;
  await assert.rejects(call, TypeError);
  assert.deepEqual(requests, []);
}

async function readSentBody(call) {
  await call;
  return JSON.parse(requests.at(-1).body);
}

test("refuses a filter that JSON would not carry whole", async () => {
  const cycle = {};
  cycle.$not = cycle;
  const filters = [
    { [Symbol("or")]: [{ customer: "a" }] },
    { status: "open", $not: { [Symbol("or")]: [] } },
    createWithGetter("customer", "a"),
    createWithGetter("customer", "a", { status: "open" }),
    Object.create({ customer: "a" }),
    Object.defineProperty({}, "customer", { value: "a" }),
    new (class {})(),
    { customer: new Wrapper(undefined) },
    { customer: new Wrapper(new Wrapper(null)) },
    new Wrapper({ customer: undefined }),
    { customer: { $in: new Array(1) } },
    { due: { $lte: new Date(8.64e15) } },
    cycle,
  ];
  for (const filter of filters) {
    await checkRefusal(() => tickets.deleteByQuery({ filter }));
    await checkRefusal(() => tickets.readChanges({ filter }));
    await checkRefusal(() => tickets.search({ text: "a", boosts: [{ filter, weight: 2 }] }));
  }
});

test("refuses a deletion with a field that has no value", async () => {
  for (const fields of [{ text: undefined }, { text: null }, { dry_run: undefined }, { text: "a", filter: null }]) {
    await checkRefusal(() => tickets.deleteByQuery({ filter: { status: "closed" }, ...fields }));
  }
  await checkRefusal(() => tickets.deleteByQuery(createWithGetter("dry_run", true, { filter: {} })));
  assert.deepEqual(await readSentBody(tickets.deleteByQuery({ filter: {}, timeout_ms: undefined })), {
    filter: {},
    tokens: [],
  });
});

test("refuses a stored value that would become another one", async () => {
  const lateDate = new Date(8.64e15);
  for (const due of [new Wrapper(null), lateDate, new Date(-8.64e15), new Wrapper(lateDate.toJSON()), [undefined]]) {
    await checkRefusal(() => tickets.patch("1", { metadata: { due } }));
    await checkRefusal(() => tickets.writeBulk([{ id: "1", metadata: { due } }]));
  }
  await checkRefusal(() => tickets.put("1", { vector: new Uint16Array([0x3c00]) }));
  await checkRefusal(() => tickets.put("1", { chunks: [{ id: "1", vector: new Uint16Array([0x3c00]) }] }));
  await checkRefusal(() => tickets.put("a/b", createWithGetter("text", "a")));
});

test("refuses an option that would become another string or be omitted", async () => {
  for (const tenant of ["shop \ud83d", Promise.resolve("shop"), {}, ["shop"], 7]) {
    await checkRefusal(() => tickets.put("1", {}, { tenant }));
    await checkRefusal(() => tickets.get("1", { tenant }));
    await checkRefusal(() => tickets.setSynonyms([], { tenant }));
    await checkRefusal(() => client.getShards("tickets", { tenant }));
    await checkRefusal(() => tickets.deleteTenant(tenant));
  }
  await checkRefusal(() => tickets.delete("\ud83d"));
  await checkRefusal(() => tickets.delete("1", createWithGetter("if_version", 3)));
  await checkRefusal(() => tickets.delete("1", { idempotency_key: {} }));
  await checkRefusal(() => client.splitShard("tickets", "0/../1"));
});

test("converts ordinary values", async () => {
  const metadata = {
    due: new Date("9999-12-31"),
    id: new Wrapper("a"),
    absent: undefined,
    filter: { absent: undefined },
    instance: new (class {
      name = "a";
    })(),
    foreign: runInNewContext("({ list: [1], empty: {} })"),
    dictionary: Object.create(null),
    bytes: Buffer.from([1]),
  };
  assert.deepEqual((await readSentBody(tickets.put("1", { metadata }, { tenant: "shop 😀" }))).metadata, {
    due: "9999-12-31T00:00:00.000Z",
    id: "a",
    filter: {},
    instance: { name: "a" },
    foreign: { list: [1], empty: {} },
    dictionary: {},
    bytes: [1],
  });
  assert.equal(new URL(requests.at(-1).url, "http://node").searchParams.get("tenant"), "shop 😀");
  assert.deepEqual(await readSentBody(tickets.search({ text: undefined, filter: undefined })), { tokens: [] });
});

test("sends each argument as it was at the call", async () => {
  requests.length = 0;
  const [options, tenants] = [{}, Array.from({ length: 40 }, (_, index) => `t${index}`)];
  await Promise.all(tenants.map((tenant) => tickets.setSynonyms([], Object.assign(options, { tenant }))));
  const sentTenants = requests.map(({ url }) => new URL(url, "http://node").searchParams.get("tenant"));
  assert.deepEqual(sentTenants.sort(), tenants.toSorted());
  const lines = [{ id: "1" }, { id: "2" }];
  const write = tickets.writeBulk(lines);
  lines.pop().id = "3";
  await write.catch(() => {}); // The mock answers with one item.
  assert.equal(requests.at(-1).body, '{"id":"1"}\n{"id":"2"}');
  const documents = tickets.iterateDocuments(options);
  options.tenant = "other";
  assert.equal((await readSentBody(documents.next())).tenant, "t39");
});

test("encodes only the first request of a large array at the call", async () => {
  let readCount = 0;
  const line = { toJSON: () => ({ id: `${readCount++}`, text: "x".repeat(1 << 20) }) };
  const write = tickets.writeBulk(new Array(20).fill(line));
  const countAtCall = readCount;
  await write.catch(() => {}); // The mock answers with one item.
  assert.equal(countAtCall, 4);
});
