/** JSON that keeps every number as it was written, as the document stores do. */

import json from "core-js-pure/actual/json/index.js";

export type Json =
  null | boolean | string | number | bigint | ExactNumber | Json[] | { [name: string]: Json };

/** A copy, as by `structuredClone`, loses its class but keeps its fields. This one says what it was. */
const MARK = "ledgerline.ExactNumber";
/** Objects that were read with that field. They are written back as objects. */
const lookalikes = new WeakSet<object>();

/**
 * A number that JavaScript would spell differently, such as 19.90. It is written back with the very
 * digits that it came with. `Number(it)` gives the nearest ordinary number.
 */
export class ExactNumber {
  readonly [MARK] = true;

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
    if (isMarked(value)) lookalikes.add(value);
    if (typeof value !== "number") return value;
    if (!Number.isSafeInteger(value) && /^-?\d+$/.test(source)) return BigInt(source);
    return String(value) === source ? value : new ExactNumber(source);
  }) as Json;
}

/**
 * Takes what `JSON.stringify` does, and also a `bigint` and an `ExactNumber`. It refuses what that
 * would turn into `null` or `{}`: a NaN, an invalid date, `undefined` in an array, or an object
 * whose content is not in its fields, such as a `Map` or a promise.
 */
export function stringifyJson(document: unknown): string {
  return stringify(document, true);
}

/** A filter that lost a member, such as one that is `undefined`, would match more than was meant. */
export function stringifyFilter(filter: unknown): string {
  return stringify(filter, false);
}

function stringify(document: unknown, mayDropMembers: boolean): string {
  const text = json.stringify(document, function (key, value) {
    // `value` has been through `toJSON`, which many applications give to `BigInt`.
    const digits = digitsOf(this[key]) ?? digitsOf(value);
    if (digits !== undefined) return json.rawJSON(digits);
    if (typeof value === "number" && !Number.isFinite(value)) {
      throw new RangeError(`JSON has no number ${value}`);
    }
    if (isLost(this[key], value, mayDropMembers && !Array.isArray(this))) {
      throw new TypeError(`JSON cannot hold the value of "${key}", which is ${tagOf(this[key])}`);
    }
    return value;
  });
  if (text === undefined) throw new TypeError(`a document cannot be of type ${typeof document}`);
  return text;
}

function digitsOf(value: unknown): string | undefined {
  if (typeof value === "bigint") return String(value);
  return isMarked(value) && !lookalikes.has(value) ? new ExactNumber(value.text).text : undefined;
}

function isMarked(value: unknown): value is { text: string } {
  return (value as ExactNumber | null)?.[MARK] === true;
}

/** `value` is what `toJSON` has made of `given`. */
function isLost(given: unknown, value: unknown, mayBeDropped: boolean): boolean {
  if (value === null) return Number.isNaN(given?.valueOf?.());
  if (["undefined", "function", "symbol"].includes(typeof value)) return !mayBeDropped;
  const isOrdinary = /^\[object (Object|Array|String|Number|Boolean)]$/;
  if (typeof value !== "object" || Object.keys(value).length > 0) return false;
  return (
    !isOrdinary.test(tagOf(value)) || (tagOf(value) === "[object Object]" && hasMembers(value))
  );
}

/** Whether its class has getters or methods, through which it may show private fields. */
function hasMembers(value: object): boolean {
  const prototype: object | null = Object.getPrototypeOf(value);
  if (!prototype || !Object.getPrototypeOf(prototype)) return false;
  return Reflect.ownKeys(prototype).some((it) => it !== "constructor") || hasMembers(prototype);
}

function tagOf(value: unknown): string {
  return Object.prototype.toString.call(value);
}
