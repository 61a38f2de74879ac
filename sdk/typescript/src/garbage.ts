/** Whether anything can still reach an object. Only a full collection can tell, so those are rationed. */

import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

/** After a collection, so many times its length pass before the next. */
const REST = 50;
const LEAST_REST_MS = 250;

let collect: (() => void) | undefined;
let nextAt = 0;

/** A false answer may be out of date. */
export function isGarbage(object: WeakRef<object>): boolean {
  const began = performance.now();
  if (began >= nextAt) {
    collect ??= globalThis.gc ?? exposeCollector();
    collect();
    nextAt = began + Math.max(REST * (performance.now() - began), LEAST_REST_MS);
  }
  // A live object is then kept until this turn of the event loop ends.
  return object.deref() === undefined;
}

function exposeCollector(): () => void {
  setFlagsFromString("--expose-gc");
  const collector: () => void = runInNewContext("gc");
  setFlagsFromString("--no-expose-gc");
  return collector;
}
