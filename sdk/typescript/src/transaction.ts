import { setTimeout as sleep } from "node:timers/promises";
import { isGeneratorFunction } from "node:util/types";
import { isGarbage } from "./garbage.js";
import type { Id } from "./id.js";
import { AbortedError, isRejected } from "./outcome.js";
import { BodysPromises } from "./promises.js";
import { itemsOf, type Reads, type Results, resultsOf } from "./reader.js";
import type { Requests } from "./requests.js";
import type * as pb from "./schema.js";
import type { Op, Read, Scan } from "./stores.js";
import { ReturnedWork } from "./values.js";

export type Body<T> = (transaction: Transaction) => T | Promise<T>;

const POLL_MS = 2;
/** Work that outlasts its body by so much is waited for only while it can reach the transaction. */
const GRACE_MS = 250;

/**
 * One run of an interactive transaction. Its reads share a snapshot, and its commit is aborted if
 * any of them would then answer differently. The servers keep nothing for it.
 */
export class Transaction {
  readonly #run: Run;

  /** Only the body's code holds this object, so once it is garbage no more writes can come. */
  constructor(run: Run) {
    this.#run = run;
  }

  /** Reads do not see this transaction's own writes. */
  async read<T>(read: Read<T>): Promise<T> {
    return (await this.readAll([read])).results[0];
  }

  readAll<const T extends readonly unknown[]>(reads: Reads<T>): Promise<Results<T>> {
    return this.#run.readAll(reads);
  }

  scan<T>(scan: Scan<T>): AsyncGenerator<T> {
    return itemsOf(scan, (page) => this.read(page));
  }

  /** Nothing is sent until the body has returned. */
  write(...ops: Op[]): void {
    this.#run.write(ops);
  }

  /**
   * Lets the commit blame an operation that fails, even if a read is stale too. Ask for this only if
   * the body would write the same whatever it had read.
   */
  putConditionsFirst(): void {
    this.#run.conditionsFirst = true;
  }
}

/** What a `Transaction` has read and means to write. */
export class Run {
  conditionsFirst = false;
  readonly #requests: Requests;
  readonly #reads: pb.Read[] = [];
  readonly #ops: Op[] = [];
  #snapshot: bigint | undefined;
  /** A run stays doomed even if its body catches the error of the read that found a conflict. */
  #isDoomed = false;
  #hasEnded = false;
  #wasUsedLate = false;
  /** Reads go in turn, so that each has the first one's snapshot. */
  #turn: Promise<unknown> = Promise.resolve();
  #unansweredReads = 0;

  private constructor(requests: Requests) {
    this.#requests = requests;
  }

  static async of<T>(
    requests: Requests,
    body: Body<T>,
    savedId?: Id,
  ): Promise<{ value: T; hasWritten: boolean }> {
    if (isGeneratorFunction(body as unknown))
      throw new TypeError("a body that is a generator would never run");
    const [run, promises] = [new Run(requests), new BodysPromises()];
    let value: T;
    try {
      const [transaction, result] = promises.watch(() => run.#begin(body));
      value = await result;
      await run.#end(new ReturnedWork(value), promises, transaction);
    } finally {
      run.#hasEnded = true;
      promises.close();
    }
    return { value, hasWritten: await run.#commit(savedId) };
  }

  async readAll<const T extends readonly unknown[]>(reads: Reads<T>): Promise<Results<T>> {
    this.#ensureNotEnded();
    const response = this.#turn.then(() => this.#read(reads.map((read) => read.message)));
    this.#turn = response.catch(() => {});
    this.#unansweredReads++;
    return resultsOf(reads, await response.finally(() => this.#unansweredReads--));
  }

  write(ops: Op[]): void {
    this.#ensureNotEnded();
    this.#ops.push(...ops);
  }

  #begin<T>(body: Body<T>): [WeakRef<Transaction>, T | Promise<T>] {
    const transaction = new Transaction(this);
    return [new WeakRef(transaction), body(transaction)];
  }

  /** Waits for what the body has left running. Throws if that fails, or had more to write. */
  async #end(
    returned: ReturnedWork,
    promises: BodysPromises,
    transaction: WeakRef<Transaction>,
  ): Promise<void> {
    this.#hasEnded = true;
    if (this.#isDoomed) throw this.#doom();
    // Writes may depend on them, and to commit without those would make half a transaction.
    if (this.#unansweredReads > 0) throw unfinished("its reads were answered");
    const began = performance.now();
    for (let waitedMs = 0; ; waitedMs = performance.now() - began) {
      const isBusy = promises.isAnyWaiting && !(waitedMs > GRACE_MS && isGarbage(transaction));
      const isDone = !isBusy && !returned.isUnsettled;
      if (this.#wasUsedLate) throw unfinished("its work had ended");
      returned.throwFailure();
      await promises.throwUnheard();
      if (isDone && !this.#wasUsedLate) return;
      if (waitedMs > this.#requests.timeoutMs) throw unfinished("its work had ended");
      await sleep(POLL_MS, undefined, { signal: this.#requests.signal });
    }
  }

  async #read(reads: pb.Read[]): Promise<pb.ReadResponse> {
    const response = await this.#unlessExpired(this.#requests.read(reads, this.#snapshot));
    if (response.stale) throw this.#doom();
    this.#snapshot = response.snapshot;
    this.#reads.push(...reads);
    return response;
  }

  async #commit(savedId: Id | undefined): Promise<boolean> {
    if (this.#ops.length === 0) return false;
    // The cluster takes the same content for a resend, and tells both calls "committed". No two
    // reads get the same snapshot, so with one this run's content is its own.
    if (savedId && this.#snapshot === undefined) await this.#read([]);
    const content = {
      ops: this.#ops,
      snapshot: this.#snapshot,
      reads: this.#reads,
      conditionsFirst: this.conditionsFirst,
    };
    await this.#unlessExpired(this.#requests.commit(content, savedId));
    return true;
  }

  #unlessExpired<T>(request: Promise<T>): Promise<T> {
    return request.catch((error: unknown) => {
      throw isRejected(error, "snapshot_expired") ? this.#doom() : error;
    });
  }

  #doom(): AbortedError {
    this.#isDoomed = true;
    return new AbortedError(undefined, "conflict");
  }

  #ensureNotEnded(): void {
    if (!this.#hasEnded) return;
    this.#wasUsedLate = true;
    throw new Error("the transaction has ended: is an await missing?");
  }
}

function unfinished(what: string): Error {
  return new Error(`the body returned before ${what}: is an await missing?`);
}
