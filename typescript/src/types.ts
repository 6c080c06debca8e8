// The types of requests and responses. Their fields are those of the HTTP interface.

import type { components } from "./openapi.js";

/** Every schema of the OpenAPI document, by name. */
export type Schemas = components["schemas"];

export type Chunk = Schemas["Chunk"];
export type Document = Schemas["Document"];
export type Hit = Schemas["Hit"];
export type SearchProfile = Schemas["SearchProfile"];
export type SearchResponse = Schemas["SearchResponse"];
export type WriteResult = Schemas["WriteResult"];

export type Vector = readonly number[] | Float32Array | Float64Array | Int8Array;

/** A request whose vectors may be typed arrays, and whose external version may exceed 53 bits. */
export type Input<T> = {
  [Key in keyof T as Exclude<Key, "vector_encoding">]: Key extends "vector"
    ? Vector | null
    : Key extends "external_version"
      ? T[Key] | bigint
      : Key extends "chunks" | "put_chunks"
        ? readonly Input<Chunk>[] | null
        : T[Key];
};

export type Content = Input<Schemas["Content"]>;
/** In a patch, null removes a text field. */
type PatchedText = { text?: string | Record<string, string | null> | null };
export type Patch = Omit<Input<Schemas["Patch"]>, "text"> & PatchedText;
export type BulkLine = Omit<Input<Schemas["BulkLine"]>, "text"> & PatchedText;
export type SearchRequest = Input<Schemas["SearchRequest"]>;

export interface TenantOptions {
  /** Required exactly in a multi-tenant collection. */
  tenant?: string;
}

export interface WriteOptions
  extends TenantOptions,
    Pick<BulkLine, "if_version" | "external_version" | "allow_equal_version"> {
  /** How long a node waits for the commit; by default 5000. */
  timeout_ms?: number;
  /** Makes a repeated call return the first one's result. By default each call has a random key. */
  idempotency_key?: string;
}

export interface BulkOptions {
  /** How long a node waits for the commits of one request; by default 30000. */
  timeout_ms?: number;
  /** Whether a put may have an id or a tenant with the path segment `.` or `..`. */
  allow_dot_segments?: boolean;
}

export interface ClientOptions {
  /** The key of a cluster with credentials. By default `$RAFTSEARCH_API_KEY`. */
  apiKey?: string;
  /** The PEM file that signed the nodes' certificates. By default `$RAFTSEARCH_CA_FILE`, or the public authorities. */
  caFile?: string;
  /** How long transient errors are retried; by default 10000. */
  retryTimeoutMs?: number;
  /** The requests in progress at once; by default 16. Further calls wait in order, without a timeout. */
  maxConcurrency?: number;
}
