import type { Call } from "./call.js";

/** A call is old once it has waited this long, which is about what the slowest failover takes. */
const OLD_AFTER_MS = 1_500;
/** While both wait, so many commits go for each read, which can cost a hundred times as much. */
const COMMITS_PER_READ = 7;

/** The calls that wait for room in one window. */
export class Lane {
  /** Counts the calls in that state. */
  inWindow = 0;
  readonly #reads = new Line();
  readonly #others = new Line();
  #sinceRead = 0;

  get waiting(): number {
    return this.#reads.length + this.#others.length;
  }

  push(call: Call): void {
    (call.id ? this.#others : this.#reads).push(call);
  }

  /** The call whose turn it is, unless the window is full. */
  next(window: number, now: number): Call | undefined {
    this.trim();
    if (this.waiting === 0 || this.inWindow >= window) return undefined;
    const isReadDue = this.#reads.length > 0 && this.#sinceRead >= COMMITS_PER_READ;
    if (isReadDue || this.#others.length === 0) {
      this.#sinceRead = 0;
      return this.#reads.next(now);
    }
    this.#sinceRead++;
    return this.#others.next(now);
  }

  takeAll(): Call[] {
    return [...this.#others.takeAll(), ...this.#reads.takeAll()];
  }

  /** Lets go of calls that have left or ended. */
  trim(): void {
    this.#reads.trim();
    this.#others.trim();
  }
}

/**
 * It is served oldest first. But while it has old calls the others overtake those, newest first.
 * Otherwise a lasting overload would serve every call just as its caller leaves.
 */
class Line {
  readonly #old = new Queue();
  readonly #recent = new Queue();

  get length(): number {
    return this.#old.length + this.#recent.length;
  }

  push(call: Call): void {
    this.#recent.push(call);
  }

  /** The line must have been trimmed. */
  next(now: number): Call | undefined {
    for (
      let it = this.#recent.oldest;
      it && now - it.made >= OLD_AFTER_MS;
      it = this.#recent.oldest
    ) {
      this.#old.push(it);
      this.#recent.popOldest();
    }
    if (this.#old.length === 0) return this.#recent.popOldest();
    return this.#recent.popNewest() ?? this.#old.popOldest();
  }

  takeAll(): Call[] {
    return [...this.#old.takeAll(), ...this.#recent.takeAll()];
  }

  trim(): void {
    this.#old.trim();
    this.#recent.trim();
  }
}

class Queue {
  /** Those from `#first` on wait, though some of them may have ended. */
  #calls: Call[] = [];
  #first = 0;

  get length(): number {
    return this.#calls.length - this.#first;
  }

  get oldest(): Call | undefined {
    return this.#calls[this.#first];
  }

  push(call: Call): void {
    this.#calls.push(call);
  }

  popOldest(): Call | undefined {
    return this.length > 0 ? this.#calls[this.#first++] : undefined;
  }

  popNewest(): Call | undefined {
    return this.length > 0 ? this.#calls.pop() : undefined;
  }

  takeAll(): Call[] {
    return this.#calls.splice(this.#first).filter((call) => call.state === "queued");
  }

  /** Lets go of calls that have left, and of ended ones at either end. */
  trim(): void {
    while (this.oldest?.state === "ended") this.#first++;
    while (this.length > 0 && this.#calls.at(-1)?.state === "ended") this.#calls.pop();
    if (this.#first > this.length) {
      this.#calls = this.#calls.slice(this.#first);
      this.#first = 0;
    }
  }
}
