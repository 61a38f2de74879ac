/**
 * All-or-nothing updates across independent data stores.
 *
 * A `Kv`, a `Ledger` or a `Documents` describes operations and reads, and a `Client` sends them.
 * A commit gives `Committed`, or throws a `LedgerlineError` if it changed nothing, or throws an
 * `OutcomeUnknownError` if it may have.
 */

export type { Change, Changes, ChangesOptions } from "./changes.js";
export { Client, type CommitOptions, type ReadOptions } from "./client.js";
export type { ClientOptions } from "./endpoint.js";
export { ExactNumber, type Json, parseJson, stringifyJson } from "./json.js";
export {
  AbortedError,
  type At,
  type Committed,
  LedgerlineError,
  OutcomeUnknownError,
  type Reason,
  RejectedError,
  type RejectionKind,
  type Timestamp,
  UnavailableError,
} from "./outcome.js";
export type { Results } from "./reader.js";
export type { CallOptions } from "./requests.js";
export * as schema from "./schema.js";
export * from "./stores.js";
export type { Transaction } from "./transaction.js";
