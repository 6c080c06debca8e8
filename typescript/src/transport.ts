// Failover and retries.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ApiError, OutcomeUnknownError, RaftsearchError, UnavailableError } from "./errors.js";
import {
  convertWriteError,
  createUnknownError,
  hasLostKey,
  mergeOutcomes,
  type Outcome,
  parseResponse,
  parseRetryAfter,
  Rank,
  rankOutcome,
  revokeOutcomes,
} from "./outcomes.js";
import { ConnectionPool, type HttpRequest, type HttpResponse } from "./pool.js";
import type { ClientOptions } from "./types.js";
import { convertFields, convertParameter, createArgumentError } from "./values.js";

const NODE_COOLDOWN_MS = 5000;
const INITIAL_DELAY_MS = 20;
const MAX_DELAY_MS = 1000;
/** How long a shard remembers an idempotency key at least. */
const KEY_RETENTION_MS = 600_000;
const FIRST_BASE64_VERSION = 4;

/** A request that any node can answer. */
export interface Request {
  method: string;
  path: string;
  /** How long the node may work on it. */
  timeoutMs: number;
  /** If it is true, a search that has run for all of `timeoutMs` is not repeated. */
  hasExplicitTimeout?: boolean;
  body?: string;
  parameters?: object;
  idempotencyKey?: string;
  /** The kind of thing that a DELETE removes. A node refuses the request if its path names another kind. */
  resource?: string;
}

interface NodeState {
  url: string;
  /** It is 0 unless the node has failed to respond, and has not responded since. */
  skippedUntil: number;
  pendingCount: number;
  /** Whether its last response was a transient refusal. */
  hasRefused: boolean;
}

interface Attempt<T> {
  reply: T | RaftsearchError;
  response?: HttpResponse;
}

/** Exponential backoff with jitter. While nodes fail to respond, each other node is first tried at once. */
class Backoff {
  readonly attemptCounts = new Map<NodeState, number>();
  /** It is set at the first failure, so the wait for a free connection does not count. */
  #deadline: number | undefined;
  #delayMs = INITIAL_DELAY_MS;

  constructor(
    private readonly retryTimeoutMs: number,
    private failoverCount: number,
  ) {}

  /** Waits for the next attempt after `error`. Returns false if there is none. */
  async waitForRetry(error: RaftsearchError, response: HttpResponse | undefined): Promise<boolean> {
    this.#deadline ??= performance.now() + this.retryTimeoutMs;
    if (error instanceof UnavailableError && this.failoverCount-- > 0) return true;
    const delayMs = parseRetryAfter(response) + (this.#delayMs * (1 + Math.random())) / 2;
    this.#delayMs = Math.min(2 * this.#delayMs, MAX_DELAY_MS);
    return error.isTransient && performance.now() + delayMs <= this.#deadline && sleep(delayMs, true);
  }
}

/** Sends requests to a cluster's nodes in turn. */
export class Transport {
  /** Whether the last successful response has shown that every node accepts base64 vectors. */
  acceptsBase64 = false;
  readonly pool: ConnectionPool;
  readonly #nodes: NodeState[];
  readonly #retryTimeoutMs: number;
  readonly #apiKey: string | undefined;
  #attemptCount = 0;

  constructor(urls: string | readonly string[], options: ClientOptions) {
    const { apiKey, caFile, retryTimeoutMs = 10_000, maxConcurrency = 16 } = options;
    this.#nodes = (typeof urls === "string" ? urls.split(",") : urls).map((url) => ({
      url: new URL((url.includes("://") ? "" : "http://") + url.trim()).href.replace(/\/+$/, ""),
      skippedUntil: 0,
      pendingCount: 0,
      hasRefused: false,
    }));
    if (this.#nodes.length === 0) throw createArgumentError("urls", urls, "name a node");
    if (!(maxConcurrency >= 1)) throw createArgumentError("maxConcurrency", maxConcurrency, "be at least 1");
    this.#retryTimeoutMs = retryTimeoutMs;
    this.#apiKey = (apiKey || process.env.RAFTSEARCH_API_KEY)?.trim();
    this.pool = new ConnectionPool(maxConcurrency, caFile || process.env.RAFTSEARCH_CA_FILE);
  }

  /** Sends a request that is safe to repeat. */
  async sendIdempotent<T>(request: Request): Promise<T> {
    const backoff = this.#createBackoff();
    while (true) {
      const { reply, response } = await this.#sendOnce<T>(request, backoff);
      if (!(reply instanceof RaftsearchError)) return reply;
      if (request.hasExplicitTimeout && reply instanceof ApiError && reply.reason === "search_timeout") throw reply;
      if (!(await backoff.waitForRetry(reply, response))) throw reply;
    }
  }

  /**
   * Sends a change of the metadata or a mass deletion under a new idempotency key. It is refused only if no attempt can
   * have applied, and succeeds only if no attempt can apply later.
   */
  async sendMutation<T>(request: Request): Promise<T> {
    const [backoff, idempotencyKey] = [this.#createBackoff(), randomUUID()];
    let wasUnknown = false;
    while (true) {
      const { reply, response } = await this.#sendOnce<T>({ ...request, idempotencyKey }, backoff);
      if (!(reply instanceof RaftsearchError)) return reply;
      const error = convertWriteError(reply, response);
      if (response && "raftsearch-recorded" in response.headers) throw error;
      const isUnknown = error instanceof OutcomeUnknownError;
      if (!(await backoff.waitForRetry(reply, response))) {
        throw wasUnknown && !isUnknown ? createUnknownError(error) : error;
      }
      wasUnknown ||= isUnknown;
    }
  }

  /** Sends `count` operations under the key of `request` until each has a final outcome or the retries end. */
  async sendWrite<T>(request: Request, count: number, parseBody: (body: T) => Outcome[]): Promise<Outcome[]> {
    const backoff = this.#createBackoff();
    let known: Outcome[] = [];
    let keyExpiry = Number.POSITIVE_INFINITY;
    // Unlike the monotonic clock, the wall clock advances while the machine is suspended.
    for (let start = Date.now(); start < keyExpiry; start = Date.now()) {
      const { reply, response } = await this.#sendOnce<T>(request, backoff, keyExpiry);
      const hasFailed = reply instanceof RaftsearchError;
      const outcomes = (
        hasFailed ? new Array<Outcome>(count).fill(convertWriteError(reply, response)) : parseBody(reply)
      ).map((outcome) => (outcome instanceof RaftsearchError ? convertWriteError(outcome, response) : outcome));
      known = (!hasFailed && hasLostKey(known, outcomes) ? revokeOutcomes : mergeOutcomes)(known, outcomes);
      const error = hasFailed
        ? reply
        : known.find((outcome) => outcome instanceof RaftsearchError && outcome.isTransient);
      if (!(error instanceof RaftsearchError && (await backoff.waitForRetry(error, response)))) break;
      if (outcomes.some((outcome) => rankOutcome(outcome) > Rank.Refused)) {
        keyExpiry = Math.min(keyExpiry, start + KEY_RETENTION_MS);
      }
    }
    return known;
  }

  #createBackoff(): Backoff {
    return new Backoff(this.#retryTimeoutMs, this.#nodes.length - 1);
  }

  /** The node is selected only once a connection is free. The request is not sent after `expiryTime`. */
  #sendOnce<T>(request: Request, backoff: Backoff, expiryTime = Number.POSITIVE_INFINITY): Promise<Attempt<T>> {
    return this.pool.runInSlot(async () => {
      if (Date.now() >= expiryTime) {
        return { reply: new UnavailableError("the idempotency key expired while the retry waited for a connection") };
      }
      const node = this.#selectNode(backoff.attemptCounts);
      const pendingResult = this.pool.sendRequest(this.#buildRequest(node.url, request));
      // A node that has failed gets one request at a time until it responds.
      if (node.skippedUntil > 0) node.skippedUntil = performance.now() + request.timeoutMs + NODE_COOLDOWN_MS;
      node.pendingCount++;
      const result = await pendingResult;
      node.pendingCount--;
      const response = result instanceof UnavailableError ? undefined : result;
      const reply = (response ? parseResponse(node.url, response) : result) as T | RaftsearchError;
      node.skippedUntil = reply instanceof UnavailableError ? performance.now() + NODE_COOLDOWN_MS : 0;
      node.hasRefused = reply instanceof ApiError && reply.isTransient;
      if (response && !(reply instanceof RaftsearchError)) {
        this.acceptsBase64 = Number(response.headers["raftsearch-cluster-version"]) >= FIRST_BASE64_VERSION;
      }
      return { reply, response };
    });
  }

  /**
   * Prefers a node that responds, then one that the call has tried least, then one with few pending requests. So a silent
   * node cannot take every connection. One that refuses at once has none pending, and gets only its turn.
   */
  #selectNode(attemptCounts: Map<NodeState, number>): NodeState {
    const [start, now] = [this.#attemptCount++ % this.#nodes.length, performance.now()];
    const criteria: ((node: NodeState) => number)[] = [
      (node) => Number(node.skippedUntil > now),
      (node) => attemptCounts.get(node) ?? 0,
      (node) => Math.max(node.skippedUntil, now),
      (node) => Number(node.hasRefused && node !== this.#nodes[start]),
      (node) => node.pendingCount,
    ];
    const compare = (left: NodeState, right: NodeState): number =>
      criteria.reduce((order, rankNode) => order || rankNode(left) - rankNode(right), 0);
    const nodes = [...this.#nodes.slice(start), ...this.#nodes.slice(0, start)];
    const node = nodes.reduce((best, other) => (compare(other, best) < 0 ? other : best));
    attemptCounts.set(node, (attemptCounts.get(node) ?? 0) + 1);
    return node;
  }

  #buildRequest(nodeUrl: string, request: Request): HttpRequest {
    const { method, path, timeoutMs, body = "", parameters = {} } = request;
    if (!Number.isFinite(timeoutMs) || timeoutMs < 0) {
      throw createArgumentError("timeout_ms", timeoutMs, "be a number of at least 0");
    }
    const url = new URL(nodeUrl + path);
    for (const [name, value] of Object.entries(convertFields("options", parameters))) {
      const text = convertParameter(name, value);
      if (text !== undefined) url.searchParams.set(name, text);
    }
    const headers: Record<string, string> = { "Content-Type": "application/json", "Raftsearch-Client-Version": "4" };
    if (this.#apiKey) headers.Authorization = `Bearer ${this.#apiKey}`;
    // Node.js sends each character of a header as one byte.
    if (request.idempotencyKey) headers["Idempotency-Key"] = Buffer.from(request.idempotencyKey).toString("latin1");
    if (request.resource) headers["Raftsearch-Resource"] = request.resource;
    return { method, url, headers, body: Buffer.from(body), timeoutMs };
  }
}
