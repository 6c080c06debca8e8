// The calls that concern the cluster and whole collections.

import { Collection, formatCollectionPath } from "./collection.js";
import { checkIdentifier, encodeJson, escapeSegment } from "./encoding.js";
import { Transport } from "./transport.js";
import type { ClientOptions, Schemas, TenantOptions } from "./types.js";
import { createArgumentError } from "./values.js";

const DEFAULT_URL = "http://127.0.0.1:7701";
const ADMINISTRATION_TIMEOUT_MS = 60_000;

/** A `tenant` that is present but undefined is refused, because the call would act on the whole collection. */
function selectRoleScope(options: TenantOptions): TenantOptions {
  if ("tenant" in options) checkIdentifier("tenant", options.tenant);
  return options;
}

/** A connection pool to a cluster. It fails over between nodes, and retries writes under idempotency keys. */
export class Client {
  readonly #transport: Transport;

  /**
   * Creates a client, which connects on first use.
   *
   * @param urls The nodes, as a list or separated by commas. By default `$RAFTSEARCH_URL`, or else the local node.
   */
  constructor(urls?: string | readonly string[], options: ClientOptions = {}) {
    this.#transport = new Transport(urls ?? process.env.RAFTSEARCH_URL ?? DEFAULT_URL, options);
  }

  /** Closes the open connections. Idle ones do not keep the process running. */
  close(): void {
    this.#transport.pool.close();
  }

  /** Returns a handle for the collection or alias `name`, without checking that it exists. */
  openCollection(name: string): Collection {
    return new Collection(this.#transport, name);
  }

  /** Creates a collection. Repeating it with equal settings succeeds. */
  async createCollection(name: string, settings: Schemas["CollectionRequest"]): Promise<Schemas["CollectionSettings"]> {
    return this.#sendChange("PUT", formatCollectionPath(name), settings);
  }

  /** Returns a collection's settings, its document count and the progress of a reindex. */
  async getCollection(name: string): Promise<Schemas["Collection"]> {
    return this.#readResource(formatCollectionPath(name));
  }

  /** Changes the settings that need no reindex. */
  async updateSettings(name: string, update: Schemas["SettingsUpdate"]): Promise<Schemas["CollectionSettings"]> {
    return this.#sendChange("PATCH", formatCollectionPath(name), update);
  }

  /** Starts to copy a collection into new shards while it serves. `getCollection` shows the progress. */
  async beginReindex(name: string, request: Schemas["ReindexRequest"]): Promise<void> {
    await this.#sendChange("POST", `${formatCollectionPath(name)}/reindex`, request);
  }

  /** Cancels a reindex that has not switched yet, and discards its copy. */
  async cancelReindex(name: string): Promise<void> {
    await this.#sendChange("POST", `${formatCollectionPath(name)}/reindex/cancel`);
  }

  /** Splits a shard online, and returns the two shards that replace it. Repeating it returns the same ones. */
  async splitShard(name: string, shard: number): Promise<number[]> {
    if (!Number.isInteger(shard)) throw createArgumentError("shard", shard, "be an integer");
    const path = `${formatCollectionPath(name)}/shards/${shard}/split`;
    return (await this.#sendChange<Schemas["SplitResult"]>("POST", path)).shards;
  }

  /** Returns the names of all collections. */
  async listCollections(): Promise<string[]> {
    return (await this.#readResource<Schemas["CollectionList"]>("/v1/collections")).collections;
  }

  /** Drops a collection with all its documents. */
  async dropCollection(name: string): Promise<void> {
    await this.#deleteResource("collection", formatCollectionPath(name));
  }

  /** Returns the leader and the replicas of each shard of a collection, or of those that can hold `tenant`. */
  async getShards(name: string, options: TenantOptions = {}): Promise<Schemas["ShardStatus"][]> {
    return (await this.#readResource<Schemas["ShardList"]>(`${formatCollectionPath(name)}/shards`, options)).shards;
  }

  /** Returns the role of a collection or of its `tenant`, and the progress of its follower. */
  async getRole(name: string, options: TenantOptions = {}): Promise<Schemas["RoleStatus"]> {
    return this.#readResource(`${formatCollectionPath(name)}/role`, selectRoleScope(options));
  }

  /** Sets the role of a collection or of its `tenant`. Afterward no write that the role rules out is applied. */
  async setRole(
    name: string,
    request: Schemas["RoleRequest"],
    options: TenantOptions = {},
  ): Promise<Schemas["RoleStatus"]> {
    return this.#sendChange("PUT", `${formatCollectionPath(name)}/role`, request, selectRoleScope(options));
  }

  /** Stores how far the follower of a standby has got. */
  async reportProgress(name: string, progress: Schemas["FollowerProgress"]): Promise<void> {
    await this.#sendChange("PUT", `${formatCollectionPath(name)}/role/progress`, progress);
  }

  /** Creates an alias, or moves it to another collection atomically. */
  async setAlias(alias: string, collection: string): Promise<void> {
    await this.#sendChange("PUT", `/v1/aliases/${escapeSegment("alias", alias)}`, { collection });
  }

  /** Returns the collection of each alias. */
  async listAliases(): Promise<Record<string, string>> {
    return (await this.#readResource<Schemas["AliasList"]>("/v1/aliases")).aliases;
  }

  /** Removes an alias. Its collection stays. */
  async removeAlias(alias: string): Promise<void> {
    await this.#deleteResource("alias", `/v1/aliases/${escapeSegment("alias", alias)}`);
  }

  /** Returns all API keys, without their secrets. */
  async listKeys(): Promise<Schemas["Key"][]> {
    return (await this.#readResource<Schemas["KeyList"]>("/v1/keys")).keys;
  }

  /** Lets an API key work again that a forced recovery or an upgrade has left unconfirmed. */
  async confirmKey(keyId: string): Promise<void> {
    await this.#sendChange("POST", `/v1/keys/${escapeSegment("keyId", keyId)}/confirm`);
  }

  /** Returns a page of API keys with the hashes of their secrets, for another cluster to import. */
  async exportKeys(request: Schemas["KeyExportRequest"] = {}): Promise<Schemas["KeyExport"]> {
    return this.#sendChange("POST", "/v1/export_keys", request);
  }

  /** Stores up to 500 exported API keys, which are refused until they are confirmed. */
  async importKeys(request: Schemas["KeyImport"]): Promise<void> {
    await this.#sendChange("POST", "/v1/import_keys", request);
  }

  /** Revokes an API key, and returns once no node accepts it. */
  async revokeKey(keyId: string): Promise<void> {
    await this.#deleteResource("key", `/v1/keys/${escapeSegment("keyId", keyId)}`);
  }

  /** Returns the id, zone and state of each node. */
  async getNodes(): Promise<Schemas["NodeStatus"][]> {
    return (await this.#readResource<Schemas["Cluster"]>("/v1/cluster")).nodes;
  }

  #readResource<T>(path: string, parameters?: object): Promise<T> {
    return this.#transport.sendIdempotent({ method: "GET", path, parameters, timeoutMs: ADMINISTRATION_TIMEOUT_MS });
  }

  #sendChange<T>(method: string, path: string, body?: object, parameters?: object): Promise<T> {
    return this.#transport.sendMutation({
      method,
      path,
      parameters,
      timeoutMs: ADMINISTRATION_TIMEOUT_MS,
      body: body && encodeJson(body),
    });
  }

  #deleteResource(resource: string, path: string): Promise<unknown> {
    return this.#transport.sendMutation({ method: "DELETE", path, timeoutMs: ADMINISTRATION_TIMEOUT_MS, resource });
  }
}
