import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { ANSWER_MARGIN_MS, backOffMs } from "./call.js";
import { type Changes, type ChangesOptions, follow } from "./changes.js";
import { Dispatcher } from "./dispatcher.js";
import { type ClientOptions, endpointsOf } from "./endpoint.js";
import { Id } from "./id.js";
import { only } from "./options.js";
import {
  AbortedError,
  type Committed,
  isRejected,
  OutcomeUnknownError,
  parseTimestamp,
  type Timestamp,
  timestampOf,
  UnavailableError,
} from "./outcome.js";
import { itemsOf, type Reads, type Results, resultsOf } from "./reader.js";
import { type CallOptions, Requests } from "./requests.js";
import type { Op, Read, Scan } from "./stores.js";
import { type Body, Transaction } from "./transaction.js";

export interface CommitOptions extends CallOptions {
  /** An id from `newId` that you have saved. There is then one try, which is safe to repeat. */
  id?: string;
  /** As in W3C Trace Context. A malformed one is ignored, so that a header cannot fail a sale. */
  traceparent?: string;
}

const TRACEPARENT = /^00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}$/;

export interface ReadOptions extends CallOptions {
  /** That of an earlier read, or a commit's timestamp. Snapshots last for about a minute. */
  snapshot?: Timestamp;
}

/**
 * Make one and share it: concurrent calls travel in batches. It connects in the background, and
 * keeps the process alive until it is closed.
 */
export class Client implements Disposable {
  readonly #dispatcher: Dispatcher;
  readonly #life = new AbortController();
  readonly #timeoutMs: number;
  readonly #options: ClientOptions;

  constructor(options: ClientOptions = {}) {
    this.#timeoutMs = only(options, "urls", "token", "caFile", "timeoutMs").timeoutMs ?? 10_000;
    this.#dispatcher = new Dispatcher(endpointsOf(options));
    this.#options = { ...options };
    setMaxListeners(0, this.#life.signal);
  }

  /**
   * A fresh id, of a decision group that was up when this client last heard.
   *
   * An id that is dated ahead can commit again in a restored cluster. So a client that has yet to hear
   * the cluster's date first asks for it, and holds up the event loop while a thread starts and
   * waits up to two seconds.
   */
  newId(): string {
    if (!this.#life.signal.aborted) this.#dispatcher.clock.checkNow(this.#options, this.#timeoutMs);
    return this.#dispatcher.newId().toString();
  }

  /**
   * Carries out all of the operations, in order, or none. It resends under the same id if an answer
   * is lost. Unless it was given an id, it tries again under a new one after a transient abort.
   */
  async commit(ops: readonly Op[], options: CommitOptions = {}): Promise<Committed> {
    const [requests, content] = [this.#commits(options), { ops: [...ops] }];
    if (options.id !== undefined) return await requests.commit(content, Id.parse(options.id));
    return await retry(requests, (deadline) => requests.commit(content, undefined, deadline));
  }

  /**
   * Runs `body`, commits what it wrote, and returns its value. After a conflict, or another transient
   * abort, it runs `body` again, until the timeout. If `body` throws, nothing is committed.
   */
  transact<T>(body: Body<T>, options?: CommitOptions & { id?: undefined }): Promise<T>;
  /**
   * With an id there is one run. A conflict is thrown, and a run that fails or writes nothing uses up
   * the id too. The value is `undefined` if another call has committed under the id.
   */
  transact<T>(body: Body<T>, options: CommitOptions): Promise<T | undefined>;
  async transact<T>(body: Body<T>, options: CommitOptions = {}): Promise<T | undefined> {
    const requests = this.#commits(options);
    if (options.id !== undefined) return transactOnce(requests, body, Id.parse(options.id));
    return (await retry(requests, () => Transaction.run(requests, body))).value;
  }

  /** Reads at an instant after every commit that has been acknowledged so far. */
  async read<T>(read: Read<T>, options?: ReadOptions): Promise<T> {
    return (await this.readAll([read], options)).results[0];
  }

  /** Answers every read as of one instant. */
  async readAll<const T extends readonly unknown[]>(
    reads: Reads<T>,
    options: ReadOptions = {},
  ): Promise<Results<T>> {
    const snapshot = options.snapshot === undefined ? undefined : parseTimestamp(options.snapshot);
    const messages = reads.map((read) => read.message);
    return resultsOf(reads, await this.#requests(options, "snapshot").read(messages, snapshot));
  }

  /** The items of every page, as of the first page's snapshot. */
  scan<T>(scan: Scan<T>, options: ReadOptions = {}): AsyncGenerator<T> {
    let { snapshot } = options;
    return itemsOf(scan, async (page) => {
      const answer = await this.readAll([page], { ...options, snapshot });
      snapshot = answer.snapshot;
      return answer.results[0];
    });
  }

  /** Above every commit before that second, and below every other. The date must have passed. */
  async timestampAt(date: Date, options: CallOptions = {}): Promise<Timestamp> {
    const timestampAtMs = BigInt(Math.max(date.getTime(), 0));
    return timestampOf((await this.#requests(options).sendRead({ timestampAtMs })).snapshot);
  }

  /** Keeps a snapshot readable for so long: the one given, or else this pin's, or else the present. */
  async pin(name: string, ttlMs: number, options: ReadOptions = {}): Promise<Timestamp> {
    if (!(ttlMs > 0)) throw new RangeError("ttlMs must be a positive number");
    const snapshot = options.snapshot === undefined ? undefined : parseTimestamp(options.snapshot);
    const requests = this.#requests(options, "snapshot");
    const deadline = requests.deadline();
    // A copy that is held up must not undo a later call.
    const { snapshot: began } = await requests.sendRead({}, deadline);
    const pin = { name, ttlS: Math.min(Math.ceil(ttlMs / 1000), 2 ** 32 - 1), began };
    const answer = await requests.sendRead({ pin, snapshot }, deadline);
    return timestampOf(answer.snapshot);
  }

  /** Releases a pin, if there is one of that name. */
  async unpin(name: string, options: CallOptions = {}): Promise<void> {
    const requests = this.#requests(options);
    const deadline = requests.deadline();
    // A copy that is held up must not release a later pin.
    const { snapshot } = await requests.sendRead({}, deadline);
    await requests.sendRead({ pin: { name, ttlS: 0, began: snapshot }, snapshot }, deadline);
  }

  /** Gives an id's final outcome. An id that had none is cancelled, and can never commit. */
  async resolve(id: string, options: CallOptions = {}): Promise<Committed> {
    return this.#requests(options).ask("resolve", Id.parse(id));
  }

  /** `resolve` without the cancelling: an id that has no outcome stays unknown. */
  async lookup(id: string, options: CallOptions = {}): Promise<Committed> {
    return this.#requests(options).ask("lookup", Id.parse(id));
  }

  /**
   * Pages of the committed transactions, without end. Some are empty. It goes on through another
   * coordinator if one fails, and skips and repeats nothing.
   */
  changes(options: ChangesOptions = {}): AsyncGenerator<Changes, never> {
    const { timeoutMs = this.#timeoutMs } = only(
      options,
      "timeoutMs",
      "signal",
      "after",
      "stores",
      "partitionPrefix",
    );
    return follow(this.#dispatcher, this.#life.signal, { ...options, timeoutMs });
  }

  /** Calls and feeds that are under way end as if they had timed out. */
  close(): void {
    this.#dispatcher.close();
    this.#life.abort(new UnavailableError("the client is closed"));
  }

  [Symbol.dispose](): void {
    this.close();
  }

  #commits(options: CommitOptions): Requests {
    const [requests, { traceparent }] = [this.#requests(options, "id", "traceparent"), options];
    if (typeof traceparent === "string" && TRACEPARENT.test(traceparent))
      requests.traceparent = traceparent;
    return requests;
  }

  #requests<T extends CallOptions>(options: T, ...others: (keyof T)[]): Requests {
    const { timeoutMs = this.#timeoutMs, signal } = only(options, "timeoutMs", "signal", ...others);
    return new Requests(this.#dispatcher, timeoutMs, signal);
  }
}

/** Only an abort, which is final, makes a try under a new id safe. */
async function retry<T>(requests: Requests, attempt: (deadline: number) => Promise<T>): Promise<T> {
  const [deadline, { signal }] = [requests.deadline(), requests];
  for (let tries = 0; ; tries++) {
    try {
      return await attempt(deadline);
    } catch (error) {
      const pause = backOffMs(tries);
      const hasTime = performance.now() + pause + ANSWER_MARGIN_MS < deadline;
      if (!(error instanceof AbortedError && error.transient && hasTime)) throw error;
      // A cluster that says where takes the link too.
      if (error.id && (error.at || requests.retryOf.length))
        requests.retryOf = Id.parse(error.id).bytes;
      await sleep(pause, undefined, { signal }).catch(() => Promise.reject(error));
    }
  }
}

async function transactOnce<T>(requests: Requests, body: Body<T>, id: Id): Promise<T | undefined> {
  const [run] = await Promise.allSettled([Transaction.run(requests, body, id)]);
  if (run.status === "fulfilled" && run.value.hasWritten) return run.value.value;
  const failure: unknown = run.status === "rejected" ? run.reason : undefined;
  const isOutcome = failure instanceof AbortedError || failure instanceof OutcomeUnknownError;
  if (isOutcome && failure.id === id.toString()) throw failure;
  // An earlier call may have committed, and be the very reason why this run found its seat taken.
  // Or it may still be on its way. Either way only the id can say.
  try {
    await requests.ask("resolve", id);
    return undefined;
  } catch (outcome) {
    if (!(outcome instanceof AbortedError) || isRejected(failure, "id_reused")) throw outcome;
  }
  if (run.status === "rejected") throw failure;
  return run.value.value;
}
