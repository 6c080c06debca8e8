// The errors of the client.

import type { Schemas, WriteResult } from "./types.js";

/** A node's error code, or `not_sent` for a bulk line that would have overtaken a failed line of its document. */
export type ErrorCode = Schemas["ErrorCode"] | "not_sent";

const TRANSIENT_CODES: readonly ErrorCode[] = [
  "overloaded",
  "no_quorum",
  "shards_unreachable",
  "token_not_reached",
  "outcome_unknown",
  "disk_full",
  "not_sent",
];

/** The base of this package's errors. */
export class RaftsearchError extends Error {
  override name = this.constructor.name;

  /** Whether the same request may succeed later or through another node. */
  get isTransient(): boolean {
    return false;
  }
}

/** No node gave a valid response. A write that fails with this was not sent. */
export class UnavailableError extends RaftsearchError {
  constructor(
    message: string,
    readonly wasSent = false,
  ) {
    super(message);
  }

  override get isTransient(): boolean {
    return true;
  }
}

/** A node's certificate is not trusted. Each other node is tried once, and the request is not retried. */
export class CertificateError extends UnavailableError {
  override get isTransient(): boolean {
    return false;
  }
}

/** An error response. */
export class ApiError extends RaftsearchError {
  constructor(
    readonly code: ErrorCode,
    message: string,
    /** The affected shards, for `shards_unreachable` and `token_not_reached`. */
    readonly unreachableShards: readonly number[] = [],
    /** The log position at which a shard has refused a write, as for a `version_conflict`. */
    readonly token?: string,
    /** A stable string that tells the causes of `code` apart, where it has several. */
    readonly reason?: Schemas["ErrorReason"],
  ) {
    super(message);
  }

  override get isTransient(): boolean {
    return TRANSIENT_CODES.includes(this.code);
  }
}

/** The write may or may not have been applied. */
export class OutcomeUnknownError extends ApiError {
  constructor(message: string, unreachableShards?: readonly number[]) {
    super("outcome_unknown", message, unreachableShards);
  }
}

/** A proxy refused the request, so this attempt reached no node. `code` is derived from the HTTP status. */
export class ProxyError extends ApiError {}

/** The outcome of one line of a bulk write. */
export type BulkItem = WriteResult | ApiError;

/** Some lines of a bulk write failed. The others were applied. */
export class BulkError extends RaftsearchError {
  /** `items` has the outcome of each line, in order. */
  constructor(readonly items: readonly BulkItem[]) {
    const errors = items.filter((item) => item instanceof ApiError);
    const index = items.findIndex((item) => item instanceof ApiError);
    super(`${errors.length} of ${items.length} lines failed, first that at index ${index}: ${errors[0]?.message}`);
  }
}

/** A bulk write stopped after its first request. `items` has the outcomes of the lines before those that were not sent. */
export class BulkInterruptedError extends OutcomeUnknownError {
  constructor(
    readonly items: readonly BulkItem[],
    override readonly cause: unknown,
  ) {
    super(`the lines from index ${items.length} were not sent: ${cause}`);
  }
}

/** Converts the `error` object of a response. */
export function parseError({ code, message, unreachable_shards, token, reason }: Schemas["Error"]): ApiError {
  return code === "outcome_unknown"
    ? new OutcomeUnknownError(message, unreachable_shards ?? [])
    : new ApiError(code, message, unreachable_shards ?? [], token ?? undefined, reason ?? undefined);
}
