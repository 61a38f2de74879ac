/** The work that a body's value carries, alone or in arrays, sets, maps and plain objects. */

import { isGeneratorObject, isNativeError, isPromise } from "node:util/types";

export class ReturnedWork {
  readonly #seen = new Set<object>();
  #unsettled = 0;
  #failure: { cause: unknown } | undefined;

  constructor(value: unknown) {
    this.#open(value);
  }

  get isUnsettled(): boolean {
    return this.#unsettled > 0;
  }

  throwFailure(): void {
    if (this.#failure) throw this.#failure.cause;
  }

  #open(value: unknown): void {
    for (const unopened = [value]; unopened.length > 0;) {
      const it = unopened.pop();
      if (typeof it !== "object" || it === null || this.#seen.has(it)) continue;
      this.#seen.add(it);
      if (isPromise(it)) this.#await(it);
      if (isGeneratorObject(it)) {
        this.#fail(new TypeError("the body returned a generator, so nothing was written"));
      }
      for (const part of contentsOf(it)) {
        if (Array.isArray(it) && isRejection(part)) this.#fail(part.reason);
        unopened.push(part);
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

/** An instance of a class stays closed, since it may lead anywhere. No getter is called. */
function contentsOf(it: object): Iterable<unknown> {
  if (Array.isArray(it) || it instanceof Set || it instanceof Map) return it;
  const prototype: unknown = Object.getPrototypeOf(it);
  if (prototype !== null && prototype !== Object.prototype) return [];
  return Object.values(Object.getOwnPropertyDescriptors(it)).map((field) => field.value);
}

/** As `Promise.allSettled` gives it. An application's own record would have a text for its reason. */
function isRejection(it: unknown): it is PromiseRejectedResult {
  if (typeof it !== "object" || it === null || Object.keys(it).join() !== "status,reason") {
    return false;
  }
  const { status, reason } = it as PromiseRejectedResult;
  return status === "rejected" && (isNativeError(reason) || reason instanceof Error);
}
