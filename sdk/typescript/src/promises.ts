/**
 * The promises that a body has made and not awaited.
 *
 * While any body runs, V8 reports each new promise. One belongs to a body if the body made it, or
 * the continuation of another of its promises did. Only the application's own code counts: a library
 * may keep a connection going that it opened for the body, or start the next caller's job.
 */

import { promiseHooks } from "node:v8";

type Work = Promise<unknown>;

/** A built-in such as `Promise.all` puts two frames above its caller's. */
const FRAMES = 3;
const LIBRARY = /^node:|[\\/]node_modules[\\/]/;
/** The client's directory. A bundle has none, and there all code is the application's. */
const THIS_CLIENT = /^(.*[\\/])promises\.js$/.exec(callers(callers)[0]?.getFileName() ?? "")?.[1];

const owners = new WeakMap<Work, BodysPromises>();
let current: BodysPromises | undefined;
/** Only the last promise's parent is kept, since a parent holds all that is to follow it. */
let newest: { promise: Work; parent: Work } | undefined;
let watchers = 0;
let stopWatching: (() => void) | undefined;

export class BodysPromises {
  /** Each stands for an `await` or a `then` whose turn has not come. */
  readonly #waiting = new Set<Work>();
  /** How many promises follow each. If none does, nobody hears of its failure. */
  readonly #followers = new WeakMap<Work, number>();
  readonly #settled = new Set<Work>();
  #isClosed = false;

  constructor() {
    if (watchers++ > 0) return;
    stopWatching = promiseHooks.createHook({
      init: BodysPromises.#onInit,
      settled: BodysPromises.#onSettled,
      before: (promise) => {
        [current, newest] = [owners.get(promise), undefined];
        if (current) current.#waiting.delete(promise);
      },
      after: () => {
        current = undefined;
      },
    }) as () => void;
  }

  get isAnyWaiting(): boolean {
    return this.#waiting.size > 0;
  }

  /** Calls `body`, and takes the promises that it makes for this one's. */
  watch<T>(body: () => T): T {
    const outer = current;
    current = this;
    try {
      return body();
    } finally {
      current = outer;
    }
  }

  /** Throws what any has thrown that nobody has heard of. */
  async throwUnheard(): Promise<void> {
    const settled = [...this.#settled];
    this.#settled.clear();
    await Promise.all(settled);
  }

  close(): void {
    this.#isClosed = true;
    this.#waiting.clear();
    this.#settled.clear();
    if (--watchers > 0) return;
    stopWatching?.();
    [current, newest] = [undefined, undefined];
  }

  #follow(promise: Work, change: number): void {
    this.#followers.set(promise, (this.#followers.get(promise) ?? 0) + change);
    this.#settled.delete(promise);
  }

  static #onInit(promise: Work, parent: Work | undefined): void {
    const parentsOwner = parent && owners.get(parent);
    if (parentsOwner) parentsOwner.#follow(parent, 1);
    if (!current || current.#isClosed || !isApplication(callers(BodysPromises.#onInit))) return;
    owners.set(promise, current);
    if (!parent) return;
    current.#waiting.add(promise);
    newest = { promise, parent };
  }

  static #onSettled(promise: Work): void {
    const owner = owners.get(promise);
    if (!owner || owner.#isClosed) return;
    // Awaiting a plain value makes a promise that never has a turn. V8 calls it a child of the async
    // function's own promise, though it does not follow that.
    if (newest?.promise === promise) owner.#follow(newest.parent, -1);
    owner.#waiting.delete(promise);
    if (!owner.#followers.get(promise)) owner.#settled.add(promise);
  }
}

function isApplication(frames: NodeJS.CallSite[]): boolean {
  for (const frame of frames) {
    const file = frame.getFileName();
    if (file) return !LIBRARY.test(file) && file.replace(/[^\\/]*$/, "") !== THIS_CLIENT;
    // A race is meant to leave its losers behind.
    if (["race", "any"].includes(frame.getFunctionName() ?? "")) return false;
  }
  return false;
}

/** None where the built-ins are frozen. `Reflect.set` does not throw there. */
function callers(callee: (...parameters: never[]) => unknown): NodeJS.CallSite[] {
  const { stackTraceLimit, prepareStackTrace } = Error;
  const holder: { stack?: unknown } = {};
  Reflect.set(Error, "stackTraceLimit", FRAMES);
  Reflect.set(Error, "prepareStackTrace", (_: Error, frames: NodeJS.CallSite[]) => frames);
  Error.captureStackTrace(holder, callee);
  const { stack } = holder;
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  return Array.isArray(stack) ? stack : [];
}
