/** What a client and a transaction share of reading. */

import { type Timestamp, timestampOf } from "./outcome.js";
import type * as pb from "./schema.js";
import type { Page, Read, Scan } from "./stores.js";

export type Reads<T extends readonly unknown[]> = { readonly [K in keyof T]: Read<T[K]> };

export interface Results<T> {
  /** One answer for each read, in order. */
  results: T;
  snapshot: Timestamp;
  /** A snapshot was named, and one of the reads would already answer differently. */
  stale: boolean;
}

export function resultsOf<T extends readonly unknown[]>(
  reads: Reads<T>,
  { results, snapshot, stale }: pb.ReadResponse,
): Results<T> {
  const answers: readonly unknown[] = reads.map((it, at) =>
    it.decode(results[at] ?? { kind: undefined }),
  );
  return { results: answers as T, snapshot: timestampOf(snapshot), stale };
}

export async function* itemsOf<T>(
  scan: Scan<T>,
  read: (scan: Scan<T>) => Promise<Page<T>>,
): AsyncGenerator<T> {
  for (let rest: Scan<T> | undefined = scan; rest;) {
    const page: Page<T> = await read(rest);
    yield* page.items;
    rest = page.next === undefined ? undefined : scan.from(page.next);
  }
}
