import assert from "node:assert/strict";
import { test } from "node:test";
import type { Call } from "../src/call.js";
import { Lane } from "../src/lane.js";

/** Queues reads and commits of these ages, and returns the ages as they leave. */
function leaving(reads: number[], commits: number[]): number[] {
  const lane = new Lane();
  for (const [at, age] of [...reads, ...commits].entries()) {
    const id = at < reads.length ? undefined : new Uint8Array(16);
    lane.push({ state: "queued", made: -age, id } as Call);
  }
  return Array.from({ length: lane.waiting }, () => -(lane.next(1, 0)?.made ?? 0));
}

test("the oldest go first, but new calls overtake a crowd", () => {
  assert.deepEqual(leaving([], [900, 20, 10]), [900, 20, 10]);
  assert.deepEqual(leaving([], [6000, 4000, 20, 10]), [10, 20, 6000, 4000]);
});

test("reads keep no commits out, and are not starved", () => {
  const order = leaving([99, 98, 97], [8, 7, 6, 5, 4, 3, 2, 1]);
  assert.deepEqual(order, [8, 7, 6, 5, 4, 3, 2, 99, 1, 98, 97]);
});
