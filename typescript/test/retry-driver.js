// Makes one call for tests/test_client_retries.py, and prints its outcome: `ok`, `not_sent` or an error code.

import { BulkError, Client, UnavailableError } from "raftsearch";

const [urls, retryTimeoutMs, call, name, id] = process.argv.slice(2);
const collection = new Client(urls, { retryTimeoutMs: Number(retryTimeoutMs) }).openCollection(name);
const calls = {
  write: () => collection.patch(id, { append: "reply" }),
  bulk: () => collection.writeBulk([{ op: "patch", id, append: "reply" }]),
  deletion: () => collection.deleteByQuery({ filter: { $id: id } }),
  search: () => collection.search({ filter: { $id: id } }),
};
try {
  await calls[call]();
  console.log("ok");
} catch (error) {
  if (error instanceof UnavailableError) console.log("not_sent");
  else console.log((error instanceof BulkError ? error.items[0] : error).code ?? error);
}
