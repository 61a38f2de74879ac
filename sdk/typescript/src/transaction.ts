import { setTimeout as sleep } from "node:timers/promises";
import { isGeneratorFunction } from "node:util/types";
import type { Id } from "./id.js";
import { AbortedError, isRejected } from "./outcome.js";
import { itemsOf, type Reads, type Results, resultsOf } from "./reader.js";
import type { Requests } from "./requests.js";
import type * as pb from "./schema.js";
import type { Op, Read, Scan } from "./stores.js";
import { ReturnedWork } from "./values.js";

export type Body<T> = (transaction: Transaction) => T | Promise<T>;

const POLL_MS = 2;

/**
 * One run of an interactive transaction. Its reads share a snapshot, and its commit is aborted if
 * any of them would then answer differently. The servers keep nothing for it.
 */
export class Transaction {
  readonly #requests: Requests;
  readonly #reads: pb.Read[] = [];
  readonly #ops: Op[] = [];
  #snapshot: bigint | undefined;
  #conditionsFirst = false;
  /** A run stays doomed even if its body catches the error of the read that found a conflict. */
  #state: "open" | "doomed" | "ended" = "open";
  #wasUsedLate = false;
  /** Reads go in turn, so that each has the first one's snapshot. */
  #turn: Promise<unknown> = Promise.resolve();
  #unansweredReads = 0;

  private constructor(requests: Requests) {
    this.#requests = requests;
  }

  static async run<T>(
    requests: Requests,
    body: Body<T>,
    savedId?: Id,
  ): Promise<{ value: T; hasWritten: boolean }> {
    if (isGeneratorFunction(body as unknown))
      throw new TypeError("a body that is a generator would never run");
    const transaction = new Transaction(requests);
    try {
      const value = await body(transaction);
      await transaction.#end(value);
      return { value, hasWritten: await transaction.#commit(savedId) };
    } catch (failure) {
      // The conflict may have been wrapped, as by `Promise.any`.
      throw transaction.#state === "doomed" ? transaction.#doom() : failure;
    } finally {
      transaction.#state = "ended";
    }
  }

  /** Reads do not see this transaction's own writes. */
  async read<T>(read: Read<T>): Promise<T> {
    return (await this.readAll([read])).results[0];
  }

  async readAll<const T extends readonly unknown[]>(reads: Reads<T>): Promise<Results<T>> {
    this.#ensureNotEnded();
    const response = this.#turn.then(() => this.#read(reads.map((read) => read.message)));
    this.#turn = response.catch(() => {});
    this.#unansweredReads++;
    return resultsOf(reads, await response.finally(() => this.#unansweredReads--));
  }

  scan<T>(scan: Scan<T>): AsyncGenerator<T> {
    return itemsOf(scan, (page) => this.read(page));
  }

  /** Nothing is sent until the body has returned. */
  write(...ops: Op[]): void {
    this.#ensureNotEnded();
    this.#ops.push(...ops);
  }

  /**
   * Lets the commit blame an operation that fails, even if a read is stale too. Ask for this only if
   * the body would write the same whatever it had read.
   */
  putConditionsFirst(): void {
    this.#conditionsFirst = true;
  }

  async #read(reads: pb.Read[]): Promise<pb.ReadResponse> {
    const response = await this.#unlessExpired(this.#requests.read(reads, this.#snapshot));
    if (response.stale) throw this.#doom();
    this.#snapshot = response.snapshot;
    this.#reads.push(...reads);
    return response;
  }

  /** Throws if the work in the body's value fails, or if any work is seen to have more to write. */
  async #end(value: unknown): Promise<void> {
    if (this.#state === "doomed") throw this.#doom();
    this.#state = "ended";
    // Writes may depend on them, and to commit without those would make half a transaction.
    if (this.#unansweredReads > 0) throw unfinished("its reads were answered");
    const returned = new ReturnedWork(value);
    // A tick comes after every promise that waits only for others, such as a cached price's.
    await new Promise<void>((resolve) => process.nextTick(resolve));
    for (const deadline = this.#requests.deadline(); ;) {
      if (this.#wasUsedLate) throw unfinished("its work had ended");
      returned.throwFailure();
      if (returned.hasGenerator && this.#ops.length > 0) {
        throw new TypeError("the body returned a generator, so nothing was written");
      }
      if (!returned.isUnsettled) return;
      if (performance.now() > deadline) throw unfinished("its work had ended");
      await sleep(POLL_MS, undefined, { signal: this.#requests.signal });
    }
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
      conditionsFirst: this.#conditionsFirst,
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
    if (this.#state === "open") this.#state = "doomed";
    return new AbortedError(undefined, "conflict");
  }

  #ensureNotEnded(): void {
    if (this.#state !== "ended") return;
    this.#wasUsedLate = true;
    throw new Error("the transaction has ended: is an await missing?");
  }
}

function unfinished(what: string): Error {
  return new Error(`the body returned before ${what}: is an await missing?`);
}
