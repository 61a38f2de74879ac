/** JSON that keeps every number as it was written, as the document stores do. */

import json from "core-js-pure/actual/json/index.js";

export type Json =
  null | boolean | string | number | bigint | ExactNumber | Json[] | { [name: string]: Json };

/**
 * A number that JavaScript would spell differently, such as 19.90. It is written back with the very
 * digits that it came with. `Number(it)` gives the nearest ordinary number.
 */
export class ExactNumber {
  constructor(readonly text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(text)) {
      throw new SyntaxError(`${text} is not a number in JSON`);
    }
  }

  valueOf(): number {
    return Number(this.text);
  }

  toString(): string {
    return this.text;
  }
}

/** An integer beyond 2^53 becomes a `bigint`, and any other inexact number an `ExactNumber`. */
export function parseJson(text: string): Json {
  return json.parse(text, (_, value, { source }) => {
    if (typeof value !== "number") return value;
    if (!Number.isSafeInteger(value) && /^-?\d+$/.test(source)) return BigInt(source);
    return String(value) === source ? value : new ExactNumber(source);
  }) as Json;
}

/**
 * Takes what `JSON.stringify` does, and also a `bigint` and an `ExactNumber`. It refuses what that
 * would turn into `null` or `{}`: a NaN, an invalid date, a `Map`, a `Set` or a promise.
 */
export function stringifyJson(document: unknown): string {
  const text = json.stringify(document, function (key, value) {
    // `value` has been through `toJSON`, which many applications give to `BigInt`.
    const exact = [this[key], value].find(isExact);
    if (exact !== undefined) return json.rawJSON(String(exact));
    if (typeof value === "number" && !Number.isFinite(value)) {
      throw new RangeError(`JSON has no number ${value}`);
    }
    if (value === null && this[key] instanceof Date) throw new TypeError("a date is invalid");
    if (value instanceof Map || value instanceof Set || value instanceof Promise) {
      throw new TypeError(`a document cannot have a ${value.constructor.name}`);
    }
    return value;
  });
  if (text === undefined) throw new TypeError(`a document cannot be of type ${typeof document}`);
  return text;
}

function isExact(value: unknown): boolean {
  return typeof value === "bigint" || value instanceof ExactNumber;
}
