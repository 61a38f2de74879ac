import type { Call } from "./call.js";

/**
 * Once the oldest call has waited this long, which is about what the slowest failover takes, the
 * newest go first. Otherwise a lasting overload would serve every call just as its caller leaves.
 */
const CROWDED_AFTER_MS = 1_500;

/** The calls that wait for room in one window. */
export class Lane {
  /** Counts the calls in that state. */
  inWindow = 0;
  /** Those from `#first` on wait, though some of them may have ended. */
  #calls: Call[] = [];
  #first = 0;

  get waiting(): number {
    return this.#calls.length - this.#first;
  }

  push(call: Call): void {
    this.#calls.push(call);
  }

  /** The call whose turn it is, unless the window is full. */
  next(window: number, now: number): Call | undefined {
    this.trim();
    const oldest = this.#calls[this.#first];
    if (!oldest || this.inWindow >= window) return undefined;
    return now - oldest.made >= CROWDED_AFTER_MS ? this.#calls.pop() : this.#calls[this.#first++];
  }

  takeAll(): Call[] {
    return this.#calls.splice(this.#first).filter((call) => call.state === "queued");
  }

  /** Lets go of calls that have left, and of ended ones at either end. */
  trim(): void {
    while (this.#calls[this.#first]?.state === "ended") this.#first++;
    while (this.waiting > 0 && this.#calls.at(-1)?.state === "ended") this.#calls.pop();
    if (this.#first > this.waiting) {
      this.#calls = this.#calls.slice(this.#first);
      this.#first = 0;
    }
  }
}
