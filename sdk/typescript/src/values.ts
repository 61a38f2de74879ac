/** The work that a body's value carries, alone or in arrays, sets, maps and plain objects. */

import { isGeneratorObject, isNativeError, isPromise, isProxy } from "node:util/types";

export class ReturnedWork {
  readonly #seen = new Set<object>();
  #unsettled = 0;
  #failure: { cause: unknown } | undefined;

  /** Nothing shows whether one would write. */
  hasGenerator = false;

  constructor(value: unknown) {
    this.#open(value);
  }

  get isUnsettled(): boolean {
    return this.#unsettled > 0;
  }

  throwFailure(): void {
    if (this.#failure) throw this.#failure.cause;
  }

  /** A proxy or an instance of a class stays closed, since it may lead anywhere. No getter is called. */
  #open(value: unknown): void {
    const unopened: object[] = [];
    const add = (it: unknown): void => {
      if (typeof it === "object" && it !== null) unopened.push(it);
    };
    add(value);
    for (let it = unopened.pop(); it; it = unopened.pop()) {
      if (this.#seen.has(it) || isProxy(it)) continue;
      this.#seen.add(it);
      const prototype: unknown = Object.getPrototypeOf(it);
      if (prototype === Object.prototype || prototype === null) {
        for (const key in it) add(Object.getOwnPropertyDescriptor(it, key)?.value);
      } else if (Array.isArray(it) || it instanceof Set || it instanceof Map) {
        for (const part of it) {
          if (isRejection(part)) this.#fail(part.reason);
          add(part);
        }
      } else if (isPromise(it)) {
        this.#await(it);
      } else if (isGeneratorObject(it)) {
        this.hasGenerator = true;
      }
    }
  }

  #await(promise: Promise<unknown>): void {
    this.#unsettled++;
    promise
      .then((value) => this.#open(value))
      .catch((cause: unknown) => this.#fail(cause))
      .finally(() => this.#unsettled--);
  }

  #fail(cause: unknown): void {
    this.#failure ??= { cause };
  }
}

/** As `Promise.allSettled` gives it. An application's own record would have a text for its reason. */
function isRejection(it: unknown): it is PromiseRejectedResult {
  if (typeof it !== "object" || it === null || !("reason" in it)) return false;
  if (Object.keys(it).join() !== "status,reason") return false;
  const { status, reason } = it as PromiseRejectedResult;
  return status === "rejected" && (isNativeError(reason) || reason instanceof Error);
}
