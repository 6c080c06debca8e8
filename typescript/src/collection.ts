// The calls that concern the documents of one collection.

import { createHash, randomUUID } from "node:crypto";
import { BulkWriter } from "./bulk.js";
import { checkIdentifier, encodeJson, escapeSegment, isPathSafe } from "./encoding.js";
import { ApiError, parseError, RaftsearchError } from "./errors.js";
import type { Outcome } from "./outcomes.js";
import { Session } from "./session.js";
import type { Request, Transport } from "./transport.js";
import type {
  BulkLine,
  BulkOptions,
  Content,
  Document,
  Input,
  Patch,
  Schemas,
  SearchRequest,
  SearchResponse,
  TenantOptions,
  WriteOptions,
  WriteResult,
} from "./types.js";
import { checkString, convertFields, copyArgument, createArgumentError } from "./values.js";
import { decodeVectors } from "./vectors.js";

const SEARCH_TIMEOUT_MS = 1000;
const DEFAULT_TIMEOUT_MS = 5000;
const CHANGES_TIMEOUT_MS = 10_000;
const BULK_TIMEOUT_MS = 30_000;
const DELETION_TIMEOUT_MS = 60_000;
const MAX_IDS_PER_REQUEST = 10_000;
const NON_SELECTING_FIELDS = new Set(["timeout_ms", "tokens"]);
const NON_NULL_DELETION_FIELDS = new Set(["text", "filter", "dry_run"]);

/** A handle for the documents of a collection or an alias. */
export class Collection {
  readonly name: string;
  readonly #transport: Transport;
  readonly #path: string;
  readonly #session: Session | undefined;

  /** @internal */
  constructor(transport: Transport, name: string, session?: Session) {
    this.name = name;
    this.#transport = transport;
    this.#path = formatCollectionPath(name);
    this.#session = session;
  }

  /** Returns a new session: a handle whose searches reflect its own writes and those of `tokens`. */
  startSession(tokens: readonly string[] = []): Collection {
    const session = new Session();
    session.addTokens(tokens);
    return new Collection(this.#transport, this.name, session);
  }

  /** The tokens that stand for the session's writes. Another process can start a session with them. */
  get tokens(): string[] {
    return this.#session?.listTokens() ?? [];
  }

  /** Creates or replaces a whole document. */
  put(id: string, content: Content, options: WriteOptions = {}): Promise<WriteResult> {
    return this.#writeDocument("PUT", id, content, options);
  }

  /** Merges the keys of `metadata` and the fields of `text` into a document, where null removes one. */
  patch(id: string, patch: Patch, options: WriteOptions = {}): Promise<WriteResult> {
    return this.#writeDocument("PATCH", id, patch, options);
  }

  /** Deletes a document, if it exists. */
  delete(id: string, options: WriteOptions = {}): Promise<WriteResult> {
    return this.#writeDocument("DELETE", id, {}, options);
  }

  /**
   * Applies each of `lines` at most once, in requests of about 4 MiB that are sent one after another. If a proxy refuses
   * that size, smaller ones are sent. Once a line has a transient error or an unknown outcome, the lines of its document
   * in later requests fail with the code `not_sent`, so that they cannot overtake it.
   *
   * @throws {BulkError} If a line failed. The other lines were applied.
   * @throws {BulkInterruptedError} If no node could be reached, or a line could not be read or encoded, after the first
   * request. Before it, that error itself is thrown.
   */
  async writeBulk(
    lines: Iterable<BulkLine> | AsyncIterable<BulkLine>,
    options: BulkOptions = {},
  ): Promise<WriteResult[]> {
    const fields = convertFields("options", options);
    const sendRequest = (contents: string[]): Promise<Outcome[]> => this.#sendBulk(contents, fields, randomUUID());
    const writer = new BulkWriter((line) => this.#encodeBody(line), sendRequest);
    return writer.writeLines(lines);
  }

  /** Returns the current version of a document, or null. With `include_token`, its `token` is valid as `if_version`. */
  async get(id: string, options: TenantOptions & { include_token?: boolean } = {}): Promise<Document | null> {
    checkIdentifier("id", id);
    if (!isPathSafe(id) && !options.include_token) return (await this.getMany([id], options))[0] ?? null;
    const request = this.#createRequest("GET", `documents/${escapeSegment("id", id)}`, DEFAULT_TIMEOUT_MS);
    try {
      return await this.#readDocuments({
        ...request,
        parameters: { ...convertFields("options", options), ...this.#selectEncoding() },
      });
    } catch (error) {
      if (error instanceof ApiError && error.code === "not_found" && error.reason !== "unknown_route") return null;
      throw error;
    }
  }

  /** Returns the document of each of `ids`, in order, or null where it does not exist. */
  async getMany(ids: readonly string[], { tenant }: TenantOptions = {}): Promise<(Document | null)[]> {
    const documents: (Document | null)[] = [];
    for (const pendingIds = ids.slice(); pendingIds.length > 0;) {
      const body = { tenant, ids: pendingIds.splice(0, MAX_IDS_PER_REQUEST), ...this.#selectEncoding() };
      const request = this.#createRequest("POST", "mget", DEFAULT_TIMEOUT_MS, body);
      documents.push(...(await this.#readDocuments<Schemas["MultiGetResponse"]>(request)).documents);
    }
    return documents;
  }

  /** Searches by keywords, by vector, or by both. */
  search(request: SearchRequest): Promise<SearchResponse> {
    return this.#sendQuery("search", request, SEARCH_TIMEOUT_MS);
  }

  /** Counts the documents that match the text and the filter. */
  count(request: SearchRequest = {}): Promise<Schemas["Count"]> {
    return this.#sendQuery("count", request, DEFAULT_TIMEOUT_MS);
  }

  /** Returns one page of the documents that match the text and the filter, in order of id. */
  scroll(request: SearchRequest = {}): Promise<Schemas["ScrollPage"]> {
    return this.#sendQuery("scroll", request, DEFAULT_TIMEOUT_MS);
  }

  /** Yields the documents of all pages of a scroll. */
  iterateDocuments(request: SearchRequest = {}): AsyncGenerator<Document> {
    return this.#iteratePages(copyArgument("request", request));
  }

  async *#iteratePages(fields: SearchRequest): AsyncGenerator<Document> {
    let cursor = fields.search_after;
    do {
      const page = await this.scroll({ ...fields, search_after: cursor });
      yield* page.documents;
      cursor = page.cursor;
    } while (cursor);
  }

  /** Returns the changes after `cursor`, which may be "now". Without one, the feed begins with all documents. */
  async readChanges(request: Input<Schemas["ChangesRequest"]> = {}): Promise<Schemas["ChangesPage"]> {
    const body = { ...convertFields("request", request), ...this.#selectEncoding() };
    return this.#readDocuments(this.#createRequest("POST", "changes", request.timeout_ms ?? CHANGES_TIMEOUT_MS, body));
  }

  /** Returns a cursor for each shard with `start`, or else a page for each of `shards`. A shard's failure is in its page. */
  async readShardChanges(request: Input<Schemas["ShardChangesRequest"]>): Promise<Schemas["ShardPage"][]> {
    const body = { ...convertFields("request", request), ...this.#selectEncoding() };
    const timeoutMs = request.timeout_ms ?? CHANGES_TIMEOUT_MS;
    return (
      await this.#readDocuments<Schemas["ShardPageList"]>(this.#createRequest("POST", "shard_changes", timeoutMs, body))
    ).shards;
  }

  /** Deletes the documents that match the filter and have the text. After a retry, the count is that of the last attempt. */
  async deleteByQuery(request: Schemas["DeletionRequest"]): Promise<Schemas["Deletion"]> {
    const fields = convertFields("request", request);
    checkDeletionFields(fields);
    const isMutation = !fields.dry_run;
    const deletion = await this.#sendQuery<Schemas["Deletion"]>(
      "delete_by_query",
      fields,
      DELETION_TIMEOUT_MS,
      isMutation,
    );
    if (isMutation) this.#session?.addTokens(deletion.tokens);
    return deletion;
  }

  /** Deletes the documents and the synonyms of `tenant`. */
  async deleteTenant(tenant: string): Promise<Schemas["Deletion"]> {
    checkIdentifier("tenant", tenant);
    const request = isPathSafe(tenant)
      ? { ...this.#createRequest("DELETE", `tenants/${escapeSegment("tenant", tenant)}`), resource: "tenant" }
      : { ...this.#createRequest("POST", "delete_tenant"), parameters: { tenant } };
    const deletion = await this.#transport.sendMutation<Schemas["Deletion"]>(request);
    this.#session?.addTokens(deletion.tokens);
    return deletion;
  }

  /** Yields each tenant that has documents, in order of name. */
  async *iterateTenants(): AsyncGenerator<Schemas["Tenant"]> {
    let after: string | null | undefined;
    do {
      const request = { ...this.#createRequest("GET", "tenants", DEFAULT_TIMEOUT_MS), parameters: { after } };
      const page = await this.#transport.sendIdempotent<Schemas["TenantList"]>(request);
      yield* page.tenants;
      after = page.next;
    } while (after);
  }

  /** Returns the synonym rules of a tenant. */
  async getSynonyms(parameters: TenantOptions = {}): Promise<Schemas["SynonymRule"][]> {
    const request = { ...this.#createRequest("GET", "synonyms"), parameters: convertFields("options", parameters) };
    return (await this.#transport.sendIdempotent<Schemas["SynonymSet"]>(request)).rules;
  }

  /** Replaces the synonym rules of a tenant. */
  async setSynonyms(rules: readonly Schemas["SynonymRule"][], parameters: TenantOptions = {}): Promise<void> {
    await this.#transport.sendMutation({
      ...this.#createRequest("PUT", "synonyms", DELETION_TIMEOUT_MS, { rules }),
      parameters: convertFields("options", parameters),
    });
  }

  /** Removes deleted and replaced documents from the disks of all nodes. */
  async purge(parameters: { timeout_ms?: number } = {}): Promise<void> {
    await this.#transport.sendIdempotent({
      ...this.#createRequest("POST", "purge", parameters.timeout_ms ?? undefined),
      parameters: convertFields("options", parameters),
    });
  }

  #createRequest(method: string, route: string, timeoutMs = DELETION_TIMEOUT_MS, body?: object): Request {
    return { method, path: `${this.#path}/${route}`, timeoutMs, body: body && this.#encodeBody(body) };
  }

  #encodeBody(body: object): string {
    return encodeJson(body, this.#transport.acceptsBase64);
  }

  #selectEncoding(): object {
    return this.#transport.acceptsBase64 ? { vector_encoding: "typed_base64" } : {};
  }

  async #readDocuments<T>(request: Request): Promise<T> {
    const response = await this.#transport.sendIdempotent<T>(request);
    decodeVectors(response);
    return response;
  }

  /** Sends a selection, with the session's tokens. */
  async #sendQuery<T>(
    route: string,
    selection: SearchRequest,
    defaultTimeoutMs: number,
    isMutation = false,
  ): Promise<T> {
    const fields = copyArgument("request", selection);
    const send = async (sessionTokens: string[]): Promise<T> => {
      const body = { ...fields };
      body.tokens = [...(body.tokens ?? []), ...sessionTokens];
      if (body.include_vector) Object.assign(body, this.#selectEncoding());
      // Any shard may have the copy of a write whose token is gone. A deletion is always linearizable.
      if (this.#session?.isIncomplete && route !== "delete_by_query") {
        Object.assign(body, { consistency: "linearizable", allow_partial: undefined });
      }
      const request = this.#createRequest("POST", route, body.timeout_ms ?? defaultTimeoutMs, body);
      request.hasExplicitTimeout = typeof body.timeout_ms === "number";
      const response = await (isMutation ? this.#transport.sendMutation<T>(request) : this.#readDocuments<T>(request));
      if (route === "search" || route === "count") {
        this.#session?.removeSupersededTokens(sessionTokens, (response as SearchResponse).unchecked_shards ?? []);
      }
      return response;
    };
    const resolve = async (tokens: string[]): Promise<string[]> => {
      const request = this.#createRequest("POST", "resolve_tokens", DEFAULT_TIMEOUT_MS, { tokens });
      return (await this.#transport.sendIdempotent<Schemas["TokenList"]>(request)).tokens;
    };
    return this.#session ? this.#session.sendQuery(send, resolve) : send([]);
  }

  async #sendWrite<T>(request: Request, count: number, parseBody: (body: T) => Outcome[]): Promise<Outcome[]> {
    const outcomes = await this.#transport.sendWrite(request, count, parseBody);
    this.#session?.addTokens(outcomes.flatMap((outcome) => (outcome instanceof RaftsearchError ? [] : outcome.token)));
    return outcomes;
  }

  #sendBulk(contents: string[], options: BulkOptions, idempotencyKey: string): Promise<Outcome[]> {
    const parameters = { ...convertFields("options", options), timeout_ms: options.timeout_ms ?? BULK_TIMEOUT_MS };
    const request = { ...this.#createRequest("POST", "bulk", parameters.timeout_ms), body: contents.join("\n") };
    const parseItems = ({ items }: Schemas["BulkResponse"]): Outcome[] =>
      items.map((item) => ("error" in item ? parseError(item.error) : item));
    return this.#sendWrite({ ...request, parameters, idempotencyKey }, contents.length, parseItems);
  }

  async #writeDocument(method: string, id: string, content: object, options: WriteOptions): Promise<WriteResult> {
    checkIdentifier("id", id);
    const { idempotency_key, ...fields } = convertFields("options", options);
    const timeout_ms = fields.timeout_ms ?? DEFAULT_TIMEOUT_MS;
    delete fields.timeout_ms;
    checkString("idempotency_key", idempotency_key ?? "");
    const key = idempotency_key || randomUUID();
    let outcomes: Outcome[];
    if (isPathSafe(id)) {
      const request = {
        ...this.#createRequest(method, `documents/${escapeSegment("id", id)}`, timeout_ms),
        ...(method === "DELETE" ? { resource: "document" } : { body: this.#encodeBody(content) }),
        parameters: { ...fields, timeout_ms },
        idempotencyKey: key,
      };
      outcomes = await this.#sendWrite(request, 1, (result: WriteResult) => [result]);
    } else {
      const line = this.#encodeBody({ ...convertFields("content", content), ...fields, op: method.toLowerCase(), id });
      // A bulk request's key is scoped to the shard, and a single write's to the document.
      const scopedKey = createHash("sha256").update(encodeJson({ tenant: fields.tenant ?? null, id, key }));
      outcomes = await this.#sendBulk([line], { timeout_ms }, scopedKey.digest("hex"));
    }
    if (outcomes[0] instanceof RaftsearchError) throw outcomes[0];
    return outcomes[0] as WriteResult;
  }
}

/** Refuses a field without a value if its absence can delete more documents. */
function checkDeletionFields(fields: object): void {
  for (const [name, value] of Object.entries(fields)) {
    if (value === undefined ? !NON_SELECTING_FIELDS.has(name) : value === null && NON_NULL_DELETION_FIELDS.has(name)) {
      throw createArgumentError(
        name,
        value,
        "have a value or be left out, or the deletion could select more documents",
      );
    }
  }
}

export function formatCollectionPath(name: string): string {
  return `/v1/collections/${escapeSegment("name", name)}`;
}
