/**
 * The date for new ids: this machine's, less what it is known to be ahead of the cluster.
 *
 * Only its date tells a restored cluster that an id is from before the restore. One that is dated
 * ahead passes for new, and could commit in both clusters.
 */

import { existsSync } from "node:fs";
import { Worker } from "node:worker_threads";
import type { ClientOptions } from "./endpoint.js";

/** A greater lead is left in the id. The cluster then refuses it, which shows that the clock is wrong. */
const MOST_LEAD_MS = 6 * 3_600_000;
/** If the wall clock has gained or lost this much on the steady one, it has been set. */
const STEP_MS = 1_000;
/** Answers without a date count only once they have gone on so long. Another coordinator may know it. */
const UNDATED_MS = 1_000;
/** How long the worker waits for an answer. On a busy machine it may take longer than that to start. */
export const DATE_PATIENCE_MS = 2_000;

/** What `clock-worker.ts` is given. It answers with a lead in milliseconds, or with `NO_ANSWER`. */
export interface ClockQuestion {
  readonly options: ClientOptions;
  readonly answer: Int32Array;
}
export const [UNASKED, NO_ANSWER] = [-1, -2];

export class Clock {
  #leadMs = 0;
  /** The wall clock less the steady one, when a coordinator last answered. */
  #originMs = Number.NaN;
  #isHopeless = false;
  #undatedSince: number | undefined;

  /** A coordinator has answered since this machine's clock was last set. */
  get isChecked(): boolean {
    return Math.abs(Date.now() - performance.now() - this.#originMs) < STEP_MS;
  }

  get leadMs(): number {
    return this.isChecked ? this.#leadMs : 0;
  }

  get dateMs(): number {
    return Date.now() - this.leadMs;
  }

  /** Takes the answer to a question that was sent at `asked`. Zero stands for no date. */
  hear(latestMs: number, asked: number): void {
    if (latestMs === 0 && !this.isChecked) {
      this.#undatedSince ??= performance.now();
      if (performance.now() - this.#undatedSince < UNDATED_MS) return;
    }
    const askedMs = Date.now() - Math.ceil(performance.now() - asked);
    this.#note(latestMs === 0 ? this.leadMs : Math.max(0, askedMs - latestMs));
  }

  /** For a caller that cannot await. Only another thread can ask while this one waits. */
  checkNow(options: ClientOptions, timeoutMs: number): void {
    if (this.isChecked || this.#isHopeless) return;
    this.#isHopeless = true;
    const answer = new Int32Array(new SharedArrayBuffer(4)).fill(UNASKED);
    const worker = startWorker({ options, answer });
    if (worker) Atomics.wait(answer, 0, UNASKED, Math.max(timeoutMs, DATE_PATIENCE_MS));
    void worker?.terminate();
    const leadMs = Atomics.load(answer, 0);
    if (leadMs >= 0) this.#note(leadMs);
  }

  #note(leadMs: number): void {
    this.#leadMs = leadMs > MOST_LEAD_MS ? 0 : leadMs;
    this.#originMs = Date.now() - performance.now();
    this.#isHopeless = false;
    this.#undatedSince = undefined;
  }
}

/** None in a bundle, which lacks the worker's file, or where threads are forbidden. */
function startWorker(workerData: ClockQuestion): Worker | undefined {
  try {
    const file = new URL("clock-worker.js", import.meta.url);
    if (!existsSync(file)) return undefined;
    // The program's own flags, such as `--input-type`, may not suit a worker.
    return new Worker(file, { workerData, execArgv: [] }).on("error", () => {});
  } catch {
    return undefined;
  }
}
