export { Client } from "./client.js";
export type { Collection } from "./collection.js";
export {
  ApiError,
  BulkError,
  BulkInterruptedError,
  type BulkItem,
  CertificateError,
  type ErrorCode,
  OutcomeUnknownError,
  ProxyError,
  RaftsearchError,
  UnavailableError,
} from "./errors.js";
export type * from "./types.js";
