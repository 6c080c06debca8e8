// Decides what a response, or its absence, says about a request.

import { isDeepStrictEqual } from "node:util";
import { decodeJson } from "./encoding.js";
import {
  ApiError,
  type ErrorCode,
  OutcomeUnknownError,
  ProxyError,
  parseError,
  RaftsearchError,
  UnavailableError,
} from "./errors.js";
import { ERROR_CODES } from "./openapi.js";
import type { HttpResponse } from "./pool.js";
import type { Schemas, WriteResult } from "./types.js";

export type Outcome = WriteResult | RaftsearchError;

const REJECTION_CODES: readonly ErrorCode[] = [
  "invalid_request",
  "not_found",
  "version_conflict",
  "idempotency_conflict",
  "too_large",
];
/** Another attempt of a write with this rejection may fit another collection of its alias. */
const PROXY_CODES: Record<number, ErrorCode> = {
  401: "unauthenticated",
  403: "forbidden",
  413: "too_large",
  429: "overloaded",
};

/** How much an outcome says about a write, in ascending order. */
export enum Rank {
  NotSent,
  /** This attempt was not applied. */
  Refused,
  Unknown,
  /** No attempt was or will be applied. */
  Rejected,
  Committed,
}

/** Returns the decoded body of a successful `response` from `url`, and otherwise its error. */
export function parseResponse(url: string, { status, body }: HttpResponse): unknown {
  try {
    const decoded = decodeJson(body);
    if (status >= 200 && status < 300) return decoded;
    const { error } = decoded as Schemas["ErrorResponse"];
    // Gateways use this layout too, with codes of their own.
    if (ERROR_CODES.includes(error.code)) return parseError(error);
  } catch {
    // No node has written this body.
  }
  const message = `${url} gave status ${status} with the body ${JSON.stringify(body.slice(0, 200))}`;
  const isRefusal = status >= 300 && status < 500 && status !== 408;
  return isRefusal
    ? new ProxyError(PROXY_CODES[status] ?? "invalid_request", message)
    : new UnavailableError(message, true);
}

/** Returns the milliseconds that the `Retry-After` header asks for, as seconds or as a date. */
export function parseRetryAfter(response: HttpResponse | undefined): number {
  const header = (response && response.status >= 300 && response.headers["retry-after"]) || "";
  return /^\d+$/.test(header) ? Number(header) * 1000 : Math.max(Date.parse(header) - Date.now(), 0) || 0;
}

export function createUnknownError(cause: RaftsearchError): OutcomeUnknownError {
  return new OutcomeUnknownError(`the write may have been applied: ${describeCause(cause)}`);
}

function describeCause(cause: RaftsearchError): string {
  const message = cause.message.replace(/; (the write|it) was not applied/, "");
  return cause instanceof ApiError ? `${cause.code}: ${message}` : message;
}

/** Returns an unknown outcome if the attempt of a write that ended with `error` may have been applied, or else `error`. */
export function convertWriteError(error: RaftsearchError, response: HttpResponse | undefined): RaftsearchError {
  if (error instanceof UnavailableError) return error.wasSent ? createUnknownError(error) : error;
  const isNodeRefusal = error instanceof ApiError && !(error instanceof ProxyError) && error.code !== "outcome_unknown";
  if (!isNodeRefusal || !error.isTransient || response?.isDirect) return error;
  const message = `a proxy may have sent the write to another node before this refusal: ${describeCause(error)}`;
  return new OutcomeUnknownError(message, error.unreachableShards);
}

export function rankOutcome(outcome: Outcome): Rank {
  if (!(outcome instanceof RaftsearchError)) return Rank.Committed;
  if (!(outcome instanceof ApiError)) return Rank.NotSent;
  if (outcome.code === "outcome_unknown") return Rank.Unknown;
  const isFinal = REJECTION_CODES.includes(outcome.code) && outcome.reason !== "alias_target";
  return isFinal && !(outcome instanceof ProxyError) ? Rank.Rejected : Rank.Refused;
}

/** Returns what is known of each operation after the `earlier` attempts and a `later` one. */
export function mergeOutcomes(earlier: readonly Outcome[], later: Outcome[]): Outcome[] {
  return later.map((outcome, index) => {
    const known = earlier[index];
    return known && rankOutcome(known) > rankOutcome(outcome) ? known : outcome;
  });
}

/** Returns what is known after a lost key. The write of an `earlier` outcome may remain although `later` refuses it. */
export function revokeOutcomes(earlier: readonly Outcome[], later: Outcome[]): Outcome[] {
  return later.map((outcome, index) => {
    const known = earlier[index];
    const mayRemain = known !== undefined && [Rank.Unknown, Rank.Committed].includes(rankOutcome(known));
    const isRefused = outcome instanceof RaftsearchError && rankOutcome(outcome) < Rank.Unknown;
    return mayRemain && isRefused ? createUnknownError(outcome) : outcome;
  });
}

/**
 * Returns whether `later` has evaluated a committed line again. Another collection has then taken the name, or a forced
 * recovery has lost the writes of some shards.
 */
export function hasLostKey(earlier: readonly Outcome[], later: readonly Outcome[]): boolean {
  return later.some((outcome, index) => {
    const known = earlier[index];
    const wasCommitted = known !== undefined && rankOutcome(known) === Rank.Committed;
    return wasCommitted && rankOutcome(outcome) >= Rank.Rejected && !isDeepStrictEqual(outcome, known);
  });
}
