// The tokens of a session.

import { ApiError } from "./errors.js";
import { createArgumentError } from "./values.js";

const TOKEN_CHECKSUM_BYTES = 4;
const EPOCH_SHIFT = 40n;
const LEADERSHIP_BITS = 32n;
const MAX_TOKENS = 4096;
const MAX_UNCHANGED_RESOLUTIONS = 16;

interface Token {
  text: string;
  collection: bigint;
  /** Identifies the collection and the leadership that wrote the entry. */
  issuer: bigint;
  shard: bigint;
  index: bigint;
}

/** The issuer, the shard and the log index follow the format version as LEB128 integers. */
function parseToken(text: string): Token {
  const numbers: bigint[] = [];
  let [number, shift] = [0n, 0n];
  for (const byte of Buffer.from(text.replace(/\..*/, ""), "base64url").subarray(1, -TOKEN_CHECKSUM_BYTES)) {
    [number, shift] = [number | (BigInt(byte & 0x7f) << shift), shift + 7n];
    if (byte < 0x80) {
      numbers.push(number);
      [number, shift] = [0n, 0n];
    }
  }
  if (numbers.length !== 3) throw createArgumentError("token", text, "be the token of a write");
  const [issuer = 0n, shard = 0n, index = 0n] = numbers;
  return { text, collection: issuer >> LEADERSHIP_BITS, issuer, shard, index };
}

/** Returns whether `token` stands for `other`. None does for one from before a forced recovery, whose write may be lost. */
function supersedesToken(token: Token, other: Token): boolean {
  const [epoch, otherEpoch] = [token.index >> EPOCH_SHIFT, other.index >> EPOCH_SHIFT];
  return epoch === otherEpoch ? token.index > other.index : epoch < otherEpoch;
}

function insertNewest(tokens: Map<string, Token>, key: string, token: Token): void {
  const other = tokens.get(key);
  if (!other || supersedesToken(token, other)) tokens.set(key, token);
}

/** The newest token of each leadership of a shard, since a rollback between two may have lost the earlier one. */
export class Session {
  readonly #newest = new Map<string, Token>();
  /** Whether tokens of an alias's earlier collection are gone. Only a linearizable read reflects their writes' copies. */
  isIncomplete = false;

  addTokens(tokens: Iterable<string>): void {
    for (const text of tokens) {
      const token = parseToken(text);
      insertNewest(this.#newest, `${token.issuer}/${token.shard}`, token);
    }
  }

  listTokens(): string[] {
    return Array.from(this.#newest.values(), (token) => token.text);
  }

  /** Calls `send` with the session's tokens. If they are refused, `resolve` converts them for the current collection. */
  async sendQuery<T>(
    send: (tokens: string[]) => Promise<T>,
    resolve: (tokens: string[]) => Promise<string[]>,
  ): Promise<T> {
    let [tokens, isUnchanged, unchangedCount] = [this.listTokens(), false, 0];
    while (true) {
      try {
        return await send(tokens);
      } catch (error) {
        const isRefused = error instanceof ApiError && (error.code === "invalid_token" || tokens.length > MAX_TOKENS);
        if (!isRefused || tokens.length === 0) throw error;
        // A resolution that changed no token has met the alias back at their collection, if they are foreign again.
        const isForeign = error.reason === "other_collection";
        if (isUnchanged && (!isForeign || ++unchangedCount === MAX_UNCHANGED_RESOLUTIONS)) throw error;
        let resolved: string[] = [];
        for (let start = 0; start < tokens.length; start += MAX_TOKENS) {
          resolved = await resolve([...resolved, ...tokens.slice(start, start + MAX_TOKENS)]).catch((cause) => {
            throw cause instanceof ApiError && !cause.isTransient ? error : cause;
          });
        }
        this.#replaceTokens(tokens, resolved);
        // A token that the session has gained meanwhile is of a concurrent write, and may be unresolved.
        [tokens, isUnchanged] = [resolved, resolved.join() === tokens.join()];
      }
    }
  }

  #replaceTokens(oldTokens: string[], newTokens: string[]): void {
    const collections = new Set(newTokens.map((token) => parseToken(token).collection));
    this.isIncomplete ||= oldTokens.some((token) => !collections.has(parseToken(token).collection));
    const removed = new Set(oldTokens);
    for (const [key, token] of this.#newest) {
      if (removed.has(token.text)) this.#newest.delete(key);
    }
    this.addTokens(newTokens);
  }

  /** Keeps only the newest of each shard's `acceptedTokens`, which a search has found in one history. */
  removeSupersededTokens(acceptedTokens: string[], uncheckedShards: readonly number[]): void {
    const [accepted, newestByShard] = [new Set(acceptedTokens), new Map<string, Token>()];
    const entries = [...this.#newest].filter(([, token]) => accepted.has(token.text));
    for (const [, token] of entries) insertNewest(newestByShard, `${token.collection}/${token.shard}`, token);
    const kept = new Set(newestByShard.values());
    for (const [key, token] of entries) {
      if (!kept.has(token) && !uncheckedShards.includes(Number(token.shard))) this.#newest.delete(key);
    }
  }
}
