// Divides the lines of a bulk write into requests.

import { encodeJson } from "./encoding.js";
import { ApiError, BulkError, BulkInterruptedError, type BulkItem, ProxyError, RaftsearchError } from "./errors.js";
import type { Outcome } from "./outcomes.js";
import type { BulkLine, WriteResult } from "./types.js";
import { convertFields } from "./values.js";

const REQUEST_BYTES = 4 << 20;

interface EncodedLine {
  documentKey: string;
  content: string;
  byteCount: number;
}

/** Sends the lines of one bulk write in order. */
export class BulkWriter {
  readonly #items: BulkItem[] = [];
  readonly #pendingLines: EncodedLine[] = [];
  /** For each document, the index of its first line that may still apply, or that the caller may send again. */
  readonly #unsettledIndexes = new Map<string, number>();
  #pendingBytes = 0;
  #maxBytes = REQUEST_BYTES;

  constructor(
    private readonly encodeLine: (line: BulkLine) => string,
    private readonly sendRequest: (contents: string[]) => Promise<Outcome[]>,
  ) {}

  async writeLines(lines: Iterable<BulkLine> | AsyncIterable<BulkLine>): Promise<WriteResult[]> {
    try {
      // The caller may change an array or a set after the call, so a loop without `await` reads the first request.
      if (Array.isArray(lines) || lines instanceof Set) {
        for (const line of [...lines]) if (this.#enqueueLine(line)) await this.#sendFullBatches();
      } else {
        for await (const line of lines) if (this.#enqueueLine(line)) await this.#sendFullBatches();
      }
      while (this.#pendingLines.length > 0) await this.#sendBatch();
    } catch (cause) {
      throw this.#items.length > 0 ? new BulkInterruptedError(this.#items, cause) : cause;
    }
    if (this.#items.some((item) => item instanceof ApiError)) throw new BulkError(this.#items);
    return this.#items as WriteResult[];
  }

  /** Returns whether the pending lines now fill a request. */
  #enqueueLine(argument: BulkLine): boolean {
    const line = convertFields("line", argument);
    const content = this.encodeLine(line);
    const [documentKey, byteCount] = [
      encodeJson({ tenant: line.tenant ?? "", id: line.id }),
      Buffer.byteLength(content) + 1,
    ];
    this.#pendingLines.push({ documentKey, content, byteCount });
    this.#pendingBytes += byteCount;
    return this.#pendingBytes > this.#maxBytes;
  }

  async #sendFullBatches(): Promise<void> {
    while (this.#pendingBytes > this.#maxBytes) await this.#sendBatch();
  }

  /** Sends the first pending lines of up to `maxBytes`, or one longer line. */
  async #sendBatch(): Promise<void> {
    const batch: EncodedLine[] = [];
    let byteCount = 0;
    for (const line of this.#pendingLines) {
      if (batch.length > 0 && byteCount + line.byteCount > this.#maxBytes) break;
      batch.push(line);
      byteCount += line.byteCount;
    }
    const sentLines = batch.filter((line) => !this.#unsettledIndexes.has(line.documentKey));
    const outcomes = sentLines.length > 0 ? await this.sendRequest(sentLines.map((line) => line.content)) : [];
    if (
      outcomes.length > 1 &&
      outcomes.every((outcome) => outcome instanceof ProxyError && outcome.code === "too_large")
    ) {
      this.#maxBytes = byteCount / 2;
      return;
    }
    const sentItems = new Map(outcomes.map((outcome, index) => [sentLines[index], requireResponse(outcome)]));
    this.#pendingLines.splice(0, batch.length);
    this.#pendingBytes -= byteCount;
    for (const line of batch) {
      const blockingIndex = this.#unsettledIndexes.get(line.documentKey);
      const item = sentItems.get(line) ?? new ApiError("not_sent", `line ${blockingIndex} of this document failed`);
      if (item instanceof ApiError && item.isTransient) {
        this.#unsettledIndexes.set(line.documentKey, blockingIndex ?? this.#items.length);
      }
      this.#items.push(item);
    }
  }
}

function requireResponse(outcome: Outcome): BulkItem {
  if (outcome instanceof ApiError || !(outcome instanceof RaftsearchError)) return outcome;
  throw outcome;
}
