// Sends one HTTP request at a time over each kept-alive connection.

import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type { Socket } from "node:net";
import { text } from "node:stream/consumers";
import { TLSSocket } from "node:tls";
import { CertificateError, UnavailableError } from "./errors.js";

const CONNECT_TIMEOUT_MS = 1000;
const TRANSFER_TIMEOUT_MS = 1000;
const BODY_PART_BYTES = 64 << 10;

export interface HttpRequest {
  method: string;
  url: URL;
  headers: Record<string, string>;
  body: Buffer;
  /** How long the node may work on it. */
  timeoutMs: number;
}

export interface HttpResponse {
  status: number;
  headers: http.IncomingHttpHeaders;
  body: string;
  /** Whether the node got the request from the client's own socket, so that no proxy can have repeated it. */
  isDirect: boolean;
}

/** `fetch` tells neither whether a failed request was sent nor the local address of a response, and retries need both. */
export class ConnectionPool {
  readonly #httpAgent = new http.Agent({ keepAlive: true });
  readonly #httpsAgent: https.Agent;
  readonly #waiters: (() => void)[] = [];
  #freeSlotCount: number;

  constructor(maxConcurrency: number, caFile: string | undefined) {
    this.#httpsAgent = new https.Agent({ keepAlive: true, ca: caFile ? readFileSync(caFile) : undefined });
    this.#freeSlotCount = maxConcurrency;
  }

  /** Runs `task` once fewer than `maxConcurrency` others are running. */
  async runInSlot<T>(task: () => Promise<T>): Promise<T> {
    if (this.#freeSlotCount-- <= 0) await new Promise<void>((resolve) => this.#waiters.push(resolve));
    try {
      return await task();
    } finally {
      this.#freeSlotCount++;
      this.#waiters.shift()?.();
    }
  }

  sendRequest({ method, url, headers, body, timeoutMs }: HttpRequest): Promise<HttpResponse | UnavailableError> {
    const usesTls = url.protocol === "https:";
    const agent = usesTls ? this.#httpsAgent : this.#httpAgent;
    const request = (usesTls ? https : http).request(url, { method, headers, agent });
    let [isConnected, wasSent] = [false, false];
    // After a blocked event loop, the immediate lets a finished connection attempt be noticed first.
    const checkConnection = (): unknown =>
      isConnected || request.destroy(new Error("the connection attempt timed out"));
    const connectTimer = setTimeout(() => setImmediate(checkConnection), CONNECT_TIMEOUT_MS);
    // A proxy may answer and close before it has read the body. Between two parts, that answer can be read.
    const sendParts = (offset: number): void => {
      if (request.destroyed) return;
      const end = offset + BODY_PART_BYTES;
      // No node acts on an incomplete body.
      wasSent = end >= body.length;
      if (wasSent) request.end(body.subarray(offset));
      else request.write(body.subarray(offset, end), () => setImmediate(sendParts, end));
    };
    const sendBody = (): void => {
      isConnected = true;
      request.setTimeout(timeoutMs + TRANSFER_TIMEOUT_MS, () => request.destroy(new Error("the response timed out")));
      if (body.length > 0) request.setHeader("Content-Length", body.length);
      sendParts(0);
    };
    request.once("close", () => clearTimeout(connectTimer));
    request.once("socket", (socket) => {
      if (socket.connecting) socket.once(usesTls ? "secureConnect" : "connect", sendBody);
      else sendBody();
    });
    return new Promise((resolve) => {
      const reportFailure = (error: NodeJS.ErrnoException): void => {
        if (request.socket instanceof TLSSocket && request.socket.authorizationError && !isConnected) {
          resolve(
            new CertificateError(
              `the certificate of ${url.origin} is not trusted; check the URL and \`caFile\`: ${error}`,
            ),
          );
        } else {
          resolve(
            new UnavailableError(`no response from ${url.origin}: ${error}`, wasSent && error.syscall !== "write"),
          );
        }
      };
      request.on("error", reportFailure);
      request.once("response", (response) => {
        const { statusCode: status = 0, headers, socket } = response;
        const isDirect = headers["raftsearch-client-address"] === formatLocalAddress(socket);
        text(response).then((body) => resolve({ status, headers, body, isDirect }), reportFailure);
      });
    });
  }

  close(): void {
    this.#httpAgent.destroy();
    this.#httpsAgent.destroy();
  }
}

function formatLocalAddress({ localAddress, localFamily, localPort }: Socket): string {
  return localFamily === "IPv6" ? `[${localAddress}]:${localPort}` : `${localAddress}:${localPort}`;
}
