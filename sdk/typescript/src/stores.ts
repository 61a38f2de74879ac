/** Descriptions of operations and reads. Nothing here talks to a cluster. */

import { Id } from "./id.js";
import { type Json, parseJson, stringifyFilter, stringifyJson } from "./json.js";
import { only } from "./options.js";
import {
  abortedError,
  parseTimestamp,
  type Reason,
  type Timestamp,
  timestampOf,
  UnavailableError,
} from "./outcome.js";
import * as pb from "./schema.js";

/** One operation of a transaction. Any that the schema has will do. */
export type Op = pb.Op;

/** A question whose answer is a `T`. */
export interface Read<T> {
  readonly message: pb.Read;
  decode(answer: pb.Answer): T;
}

/** A read of the first page, which also says how to go on. */
export interface Scan<T> extends Read<Page<T>> {
  from(next: string): Scan<T>;
}

/** A short or empty page may still have a `next`. The last has none. */
export interface Page<T> {
  items: T[];
  next: string | undefined;
}

/** A key, its value or document, and the commit that last changed it. */
export interface Item<T> {
  key: string;
  value: T;
  version: Timestamp;
}

/** An item of a whole store. */
export interface Row<T> extends Item<T> {
  partition: string;
}

/** A row of a ledger. */
export interface Account {
  account: string;
  balance: bigint;
  overdraft: boolean;
  currency: string | undefined;
}

/** One line of an account's history. A debit's amount is negative. */
export interface Entry extends Omit<pb.Entry, "transaction" | "timestamp" | "timeMs"> {
  transaction: string;
  timestamp: Timestamp;
  /** The second of the commit, unless that was before the cluster kept dates. */
  time: Date | undefined;
}

/** A timer that has neither fired nor been cancelled. */
export interface Timer {
  due: Date;
  version: Timestamp;
  /** Why its transaction was refused, if it was. `op` is among the timer's own operations. */
  failure: { reason: Reason; op?: number } | undefined;
}

/** A timer, and where it is. */
export interface TimerItem extends Timer {
  partition: string;
  key: string;
}

/** A `number` must be a safe integer. Answers are always a `bigint`. */
export type Int64 = bigint | number;

export type Condition<T> = "absent" | "present" | { equals: T } | { version: Timestamp };

export interface Conditional<T> {
  /** Unless this holds, the transaction is aborted with `condition_failed`. */
  if?: Condition<T>;
}

export interface ClaimOptions {
  /** What the seats must hold, such as their price class. */
  from: string;
  /** What they are to hold, such as the order's id. */
  value: string;
  /** The index of a document's put or patch, and a new top-level field that is to list the seats. */
  listIn?: { op: number; field: string };
  /** The index of a `setTimer` that is to give the seats back. */
  releaseIn?: number;
}

export interface ScanOptions {
  /** Neither bound is in the scan. For entries, they may be timestamps. */
  after?: string;
  before?: string;
  /** From the last to the first. */
  reverse?: boolean;
  /** The most items in one page. The default is 100. */
  limit?: number;
}

export interface RowsOptions extends Pick<ScanOptions, "after" | "limit"> {
  /** Counted from 0. Read the `parts` side by side, at a snapshot from `Client.pin`. */
  part?: number;
  parts?: number;
}

export interface TimersOptions extends Pick<ScanOptions, "after" | "limit"> {
  /** Without one, the whole store is searched, in no order. */
  partition?: string;
  state?: "pending" | "failed";
}

const PAGING = ["after", "before", "reverse", "limit"] as const;

type KvValue = string | Int64;

/** A key-value store: strings and bounded counters, ordered by key within a partition. */
export class Kv {
  constructor(readonly name: string) {}

  put(partition: string, key: string, value: string, options: Conditional<KvValue> = {}): Op {
    return this.#op(partition, key, { $case: "put", value }, only(options, "if").if);
  }

  delete(partition: string, key: string, options: Conditional<KvValue> = {}): Op {
    return this.#op(partition, key, { $case: "delete", value: {} }, only(options, "if").if);
  }

  /** Changes nothing: the operation is its condition. */
  check(partition: string, key: string, condition: Condition<KvValue>): Op {
    return this.#op(partition, key, { $case: "check", value: {} }, condition);
  }

  /** Adds to a counter, within inclusive bounds on the result. A missing key counts as 0. */
  add(
    partition: string,
    key: string,
    delta: Int64,
    options: Conditional<KvValue> & { min?: Int64; max?: Int64 } = {},
  ): Op {
    only(options, "min", "max", "if");
    const [min, max] = [options.min, options.max].map((it) => (it === undefined ? it : int64(it)));
    const value = { delta: int64(delta), min, max };
    return this.#op(partition, key, { $case: "add", value }, options.if);
  }

  /**
   * Takes the best `count` adjacent seats, or aborts the transaction with `none_left`. It must be
   * the first operation. The outcome's `claimed` says which seats they were.
   */
  claim(partition: string, count: number, options: ClaimOptions): Op {
    const { from, value, listIn, releaseIn } = only(
      options,
      "from",
      "value",
      "listIn",
      "releaseIn",
    );
    // The schema would read a missing one as "", and leave seats with no owner.
    if (typeof from !== "string" || typeof value !== "string") {
      throw new TypeError("a claim's from and value must be strings");
    }
    const claim = pb.KvClaim.create({ partition, count: uint32(count), from, value });
    if (listIn !== undefined) {
      claim.listIn = { ...only(listIn, "op", "field"), op: uint32(listIn.op) };
    }
    if (releaseIn !== undefined) claim.releaseIn = uint32(releaseIn);
    return { store: this.name, action: { $case: "claim", value: claim } };
  }

  get(partition: string, key: string): Read<Item<string | bigint> | undefined> {
    return {
      message: { store: this.name, query: { $case: "kvGet", value: { partition, key } } },
      decode: (answer) => ifPresent(key, expect(answer, "kvGet"), kvItem),
    };
  }

  scan(partition: string, options: ScanOptions = {}): Scan<Item<string | bigint>> {
    const value = pb.Scan.create({ partition, ...only(options, ...PAGING) });
    return {
      message: { store: this.name, query: { $case: "kvScan", value } },
      decode: (answer) => pageOf(expect(answer, "kvScan"), kvItem),
      from: (next) => this.scan(partition, onwards(options, next)),
    };
  }

  /** The whole store, or a part of it, in no order. */
  rows(options: RowsOptions = {}): Scan<Row<string | bigint>> {
    return rowsOf(this.name, options, (row) =>
      rowOf(row, row.content?.$case === "value" ? (row.content.value.kind?.value ?? "") : ""),
    );
  }

  /**
   * Commits `ops` later, all or nothing, unless it is cancelled. The wait counts from the
   * transaction's arrival, or from its id's date if that is later. Fails if the key has a timer.
   */
  setTimer(partition: string, key: string, afterMs: number, ops: readonly Op[]): Op {
    if (afterMs < 0) throw new RangeError("afterMs must not be negative");
    const value = { partition, key, afterMs: int64(afterMs), ops: [...ops] };
    return { store: this.name, action: { $case: "timerSet", value } };
  }

  /** Fails if the timer has fired, or there is none. */
  cancelTimer(partition: string, key: string): Op {
    return { store: this.name, action: { $case: "timerCancel", value: { partition, key } } };
  }

  /** The answer is `undefined` if it has fired, was cancelled, or was never set. */
  timer(partition: string, key: string): Read<Timer | undefined> {
    return {
      message: { store: this.name, query: { $case: "timerGet", value: { partition, key } } },
      decode: (answer) => {
        const timer = expect(answer, "timer");
        return timer.dueMs === undefined ? undefined : timerOf(timer);
      },
    };
  }

  /** The timers that have neither fired nor been cancelled. */
  timers(options: TimersOptions = {}): Scan<TimerItem> {
    const { state, ...rest } = only(options, "partition", "state", "after", "limit");
    if (![undefined, "pending", "failed"].includes(state)) {
      throw new TypeError('state must be "pending" or "failed"');
    }
    const value = pb.TimerScan.create({ ...rest, failed: state && state === "failed" });
    const itemOf = ({ partition, key, timer = pb.Timer.create() }: pb.TimerItem) => ({
      partition,
      key,
      ...timerOf(timer),
    });
    return {
      message: { store: this.name, query: { $case: "timerScan", value } },
      decode: (answer) => pageOf(expect(answer, "timerScan"), itemOf),
      from: (after) => this.timers({ ...options, after }),
    };
  }

  #op(partition: string, key: string, change: pb.KvOp["change"], given?: Condition<KvValue>): Op {
    const condition = conditionOf(given, (it) =>
      typeof it === "string"
        ? { $case: "text", value: it }
        : { $case: "counter", value: int64(it) },
    );
    return {
      store: this.name,
      action: { $case: "kv", value: { partition, key, condition, change } },
    };
  }
}

/** A ledger: accounts, and transfers that never change once made. */
export class Ledger {
  constructor(readonly name: string) {}

  /**
   * Money enters from accounts that may overdraw, and moves only within one currency. Fails if the
   * account exists, or with `existOk`, if it exists on other terms.
   */
  open(
    account: string,
    options: { overdraft?: boolean; currency?: string; existOk?: boolean } = {},
  ): Op {
    const value = pb.LedgerOpen.create({
      account,
      ...only(options, "overdraft", "currency", "existOk"),
    });
    return { store: this.name, action: { $case: "open", value } };
  }

  transfer(from: string, to: string, amount: Int64, options: { memo?: string } = {}): Op {
    const value = pb.LedgerTransfer.create({
      from,
      to,
      amount: int64(amount),
      ...only(options, "memo"),
    });
    return { store: this.name, action: { $case: "transfer", value } };
  }

  /**
   * The answer is `undefined` for an account that was never opened. With a timestamp of any age as
   * `before`, it is the sum of the entries below that.
   */
  balance(account: string, options: { before?: Timestamp } = {}): Read<bigint | undefined> {
    const { before } = only(options, "before");
    const query: pb.Read["query"] =
      before === undefined
        ? { $case: "balance", value: account }
        : { $case: "balanceBefore", value: { account, before: parseTimestamp(before) } };
    return {
      message: { store: this.name, query },
      decode: (answer) => expect(answer, "balance").balance,
    };
  }

  /** Every account, or a part of them, in no order and without their entries. */
  rows(options: RowsOptions = {}): Scan<Account> {
    return rowsOf(this.name, options, ({ partition, content, overdraft, currency }) => {
      const balance = content?.$case === "balance" ? content.value : 0n;
      return { account: partition, balance, overdraft, currency };
    });
  }

  /** The account's history, oldest first. */
  entries(account: string, options: ScanOptions = {}): Scan<Entry> {
    const value = pb.Entries.create({ account, ...only(options, ...PAGING) });
    return {
      message: { store: this.name, query: { $case: "entries", value } },
      decode: (answer) => pageOf(expect(answer, "entries"), entryOf),
      from: (next) => this.entries(account, onwards(options, next)),
    };
  }
}

/**
 * A document store: JSON bodies, ordered by key within a partition. `T` is what you know the bodies
 * to be, and is not checked. `parseJson` says what becomes of their numbers.
 */
export class Documents<T = Json> {
  constructor(readonly name: string) {}

  put(partition: string, key: string, body: T, options: Conditional<T> = {}): Op {
    const value = stringifyJson(body);
    return this.#op(partition, key, { $case: "put", value }, only(options, "if").if);
  }

  /** Applies an RFC 7396 merge patch. Patching a missing document creates it. */
  patch(partition: string, key: string, patch: Json, options: Conditional<T> = {}): Op {
    const value = stringifyJson(patch);
    return this.#op(partition, key, { $case: "patch", value }, only(options, "if").if);
  }

  delete(partition: string, key: string, options: Conditional<T> = {}): Op {
    return this.#op(partition, key, { $case: "delete", value: {} }, only(options, "if").if);
  }

  /** Changes nothing: the operation is its condition. */
  check(partition: string, key: string, condition: Condition<T>): Op {
    return this.#op(partition, key, { $case: "check", value: {} }, condition);
  }

  get(partition: string, key: string): Read<Item<T> | undefined> {
    return {
      message: { store: this.name, query: { $case: "docGet", value: { partition, key } } },
      decode: (answer) => ifPresent(key, expect(answer, "docGet"), documentItem<T>),
    };
  }

  /** A document matches `where` if each of those top-level fields is equal in it. */
  scan(
    partition: string,
    options: ScanOptions & { where?: Record<string, Json> } = {},
  ): Scan<Item<T>> {
    const where = options.where === undefined ? undefined : stringifyFilter(options.where);
    const value = pb.DocScan.create({
      partition,
      ...only(options, ...PAGING, "where"),
      where,
    });
    return {
      message: { store: this.name, query: { $case: "docScan", value } },
      decode: (answer) => pageOf(expect(answer, "docScan"), documentItem<T>),
      from: (next) => this.scan(partition, onwards(options, next)),
    };
  }

  /** The whole store, or a part of it, in no order. */
  rows(options: RowsOptions = {}): Scan<Row<T>> {
    return rowsOf(this.name, options, (row) =>
      rowOf(row, parseJson(String(row.content?.value)) as T),
    );
  }

  #op(partition: string, key: string, change: pb.DocOp["change"], given?: Condition<T>): Op {
    const condition = conditionOf(given, (it) => ({ $case: "text", value: stringifyJson(it) }));
    return {
      store: this.name,
      action: { $case: "doc", value: { partition, key, condition, change } },
    };
  }
}

function int64(value: Int64): bigint {
  if (
    typeof value === "bigint" ? BigInt.asIntN(64, value) !== value : !Number.isSafeInteger(value)
  ) {
    throw new RangeError(`${value} is neither a safe integer nor a bigint of 64 bits`);
  }
  return BigInt(value);
}

function conditionOf<T>(
  given: Condition<T> | undefined,
  encode: (value: T) => pb.Value["kind"],
): pb.Condition | undefined {
  if (given === undefined) return undefined;
  if (given === "absent" || given === "present") return { kind: { $case: given, value: {} } };
  if ("equals" in given) {
    return { kind: { $case: "equals", value: { kind: encode(only(given, "equals").equals) } } };
  }
  return { kind: { $case: "version", value: parseTimestamp(only(given, "version").version) } };
}

type Answers = { [Kind in NonNullable<pb.Answer["kind"]> as Kind["$case"]]: Kind["value"] };

function expect<Case extends keyof Answers>({ kind }: pb.Answer, wanted: Case): Answers[Case] {
  if (kind?.$case !== wanted) throw new UnavailableError("an answer was about another read");
  return kind.value as Answers[Case];
}

function ifPresent<T>(key: string, item: pb.Item, convert: (item: pb.Item) => T): T | undefined {
  return item.value && convert({ ...item, key });
}

function pageOf<M, T>(page: { items: M[]; next?: string }, convert: (item: M) => T): Page<T> {
  return { items: page.items.map(convert), next: page.next };
}

function uint32(number: number): number {
  if (number >>> 0 !== number) throw new RangeError(`${number} is not a count or an index`);
  return number;
}

function rowsOf<T>(store: string, options: RowsOptions, convert: (row: pb.Row) => T): Scan<T> {
  const value = pb.StoreScan.create(only(options, "part", "parts", "after", "limit"));
  return {
    message: { store, query: { $case: "storeScan", value } },
    decode: (answer) => pageOf(expect(answer, "storeScan"), convert),
    from: (after) => rowsOf(store, { ...options, after }, convert),
  };
}

function rowOf<T>({ partition, key, version }: pb.Row, value: T): Row<T> {
  return { partition, key, value, version: timestampOf(version) };
}

function kvItem({ key, value, version }: pb.Item): Item<string | bigint> {
  return { key, value: value?.kind?.value ?? "", version: timestampOf(version) };
}

function documentItem<T>(message: pb.Item): Item<T> {
  const item = kvItem(message);
  return { ...item, value: parseJson(String(item.value)) as T };
}

function onwards<T extends ScanOptions>(options: T, next: string): T {
  return { ...options, [options.reverse ? "before" : "after"]: next };
}

function timerOf({ dueMs, version, failure }: pb.Timer): Timer {
  const refusal = failure && abortedError("", failure);
  return {
    due: new Date(Number(dueMs)),
    version: timestampOf(version),
    failure: refusal && { reason: refusal.reason, op: refusal.op },
  };
}

function entryOf({ timeMs, ...entry }: pb.Entry): Entry {
  return {
    ...entry,
    transaction: Id.of(entry.transaction).toString(),
    timestamp: timestampOf(entry.timestamp),
    time: timeMs === undefined ? undefined : new Date(Number(timeMs)),
  };
}
