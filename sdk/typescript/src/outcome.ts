/** How a call ends. */

import * as pb from "./schema.js";

/** Opaque. Timestamps sort, as text, in commit order. */
export type Timestamp = string;

/** Final. */
export interface Committed {
  readonly id: string;
  readonly timestamp: Timestamp;
  /** The keys that its claim took, ascending. Absent if it had no claim. */
  readonly claimed?: readonly string[];
}

/** The place that an abort is blamed on. What is not known, or not for this caller to see, is absent. */
export interface At {
  readonly store: string;
  readonly shard?: string | undefined;
  /** Or a ledger's account. */
  readonly partition?: string | undefined;
  readonly key?: string | undefined;
}

type Named<Key, Prefix extends string> = Key extends `${Prefix}_${infer Name}`
  ? Lowercase<Name>
  : never;

/** Such as `"condition_failed"`. */
export type Reason = Named<keyof typeof pb.Reason, "REASON">;
/** Such as `"id_reused"`. */
export type RejectionKind = Named<keyof typeof pb.Rejection_Kind, "KIND">;

const TRANSIENT: readonly Reason[] = ["conflict", "busy", "unavailable", "cancelled", "disk_full"];

/** The call changed nothing. */
export class LedgerlineError extends Error {}

/** Final: the transaction did not commit, and never will under this id. */
export class AbortedError extends LedgerlineError {
  override name = "AbortedError";

  constructor(
    /** Absent for an interactive transaction that was stopped before it was sent. */
    readonly id: string | undefined,
    readonly reason: Reason,
    /** The index of the operation to blame, if one is. */
    readonly op?: number,
    readonly at?: At,
  ) {
    super(op === undefined ? reason : `${reason}, in ops[${op}]`);
  }

  /** Whether a new try, under a new id, is worth it. */
  get transient(): boolean {
    return TRANSIENT.includes(this.reason);
  }
}

/** Asking again would not help. */
export class RejectedError extends LedgerlineError {
  override name = "RejectedError";

  constructor(
    readonly kind: RejectionKind,
    /** A path into the request, such as `ops[2].amount`. */
    readonly field: string,
    problem: string,
  ) {
    super(`${field}: ${problem}`);
  }
}

/** A read had no answer, or a transaction was never sent. */
export class UnavailableError extends LedgerlineError {
  override name = "UnavailableError";
}

/**
 * The transaction may have committed, or may yet. Call `resolve(id)` until it gives an outcome.
 * This is not a `LedgerlineError`, so that no handler of failures can take it for one.
 */
export class OutcomeUnknownError extends Error {
  override name = "OutcomeUnknownError";

  constructor(
    readonly id: string,
    why: string,
    /** Set if the cluster would not say, as for an expired id or a revoked token. */
    readonly refusal?: RejectedError,
  ) {
    super(`transaction ${id} may have committed: ${why}`);
  }
}

export function abortedError(id: string, { reason, op }: pb.Aborted, at?: At): AbortedError {
  const name = pb.Reason[reason]?.replace("REASON_", "").toLowerCase() ?? "unspecified";
  return new AbortedError(id, name as Reason, op, at);
}

export function rejectedError({ kind, field, problem }: pb.Rejection): RejectedError {
  const name = pb.Rejection_Kind[kind]?.replace("KIND_", "").toLowerCase() ?? "invalid";
  return new RejectedError(name as RejectionKind, field, problem);
}

export function isRejected(error: unknown, kind: RejectionKind): boolean {
  return error instanceof RejectedError && error.kind === kind;
}

export function timestampOf(number: bigint): Timestamp {
  return number.toString(16).padStart(16, "0");
}

export function parseTimestamp(text: Timestamp): bigint {
  if (!/^[0-9a-f]{16}$/i.test(text)) throw new TypeError(`${text} is not a timestamp`);
  return BigInt(`0x${text}`);
}
