/** The change feed. */

import { setTimeout as sleep } from "node:timers/promises";
import { type ServiceError, status } from "@grpc/grpc-js";
import type { Endpoint } from "./endpoint.js";
import { Id } from "./id.js";
import {
  type Committed,
  parseTimestamp,
  RejectedError,
  type RejectionKind,
  type Timestamp,
  timestampOf,
  UnavailableError,
} from "./outcome.js";
import type { CallOptions } from "./requests.js";
import * as pb from "./schema.js";
import { connect } from "./stream.js";

/** A coordinator that is well sends a page every second, if only an empty one. */
const SILENCE_MS = 3000;
const RECONNECT_MS = 200;

const REJECTIONS = new Map<status, RejectionKind>([
  [status.INVALID_ARGUMENT, "invalid"],
  [status.OUT_OF_RANGE, "snapshot_expired"],
  [status.UNAUTHENTICATED, "unauthenticated"],
  [status.PERMISSION_DENIED, "forbidden"],
]);

export interface ChangesOptions extends CallOptions {
  /** A page's `through`, or any other timestamp. The default is the cluster's beginning. */
  after?: Timestamp;
  /** The default is all that the token may read. */
  stores?: readonly string[];
}

/** A committed transaction, with its operations on the stores that were asked for. */
export interface Change extends Committed {
  readonly ops: readonly pb.Op[];
}

export interface Changes {
  /** In commit order. */
  readonly transactions: readonly Change[];
  /** The cursor to save. Nothing else has committed, or ever will, at or below it. */
  readonly through: Timestamp;
}

export async function* follow(
  endpoints: readonly Endpoint[],
  { after, stores = [], signal, timeoutMs }: ChangesOptions & { timeoutMs: number },
): AsyncGenerator<Changes, never> {
  const request = { after: after === undefined ? 0n : parseTimestamp(after), stores: [...stores] };
  for (let heard = performance.now(); ;) {
    for (const endpoint of endpoints) {
      try {
        for await (const { transactions, through } of pagesOf(endpoint, { ...request, limit: 0 })) {
          signal?.throwIfAborted();
          yield { transactions: transactions.map(changeOf), through: timestampOf(through) };
          [request.after, heard] = [through, performance.now()];
        }
      } catch (error) {
        signal?.throwIfAborted();
        const { code, details = `${error}` } = error as ServiceError;
        const [kind, [field = "", ...problem]] = [REJECTIONS.get(code), details.split(": ")];
        if (kind) throw new RejectedError(kind, field, problem.join(": "));
        if (performance.now() - heard > timeoutMs) throw new UnavailableError(details);
      }
      await sleep(RECONNECT_MS, undefined, { signal });
    }
  }
}

async function* pagesOf(
  endpoint: Endpoint,
  request: pb.ChangesRequest,
): AsyncGenerator<pb.ChangePage> {
  const { path, requestSerialize: write, responseDeserialize: read } = pb.LedgerlineService.changes;
  const client = connect(endpoint);
  const stream = client.makeServerStreamRequest(path, write, read, request, endpoint.metadata);
  // Cancelling is an error too, and by then the loop may have stopped listening.
  stream.on("error", () => {});
  let silence = setTimeout(() => stream.cancel(), SILENCE_MS);
  try {
    for await (const page of stream) {
      clearTimeout(silence);
      yield page;
      silence = setTimeout(() => stream.cancel(), SILENCE_MS);
    }
  } finally {
    clearTimeout(silence);
    stream.cancel();
    client.close();
  }
}

function changeOf({ id, timestamp, ops }: pb.Change): Change {
  return { id: Id.of(id).toString(), timestamp: timestampOf(timestamp), ops };
}
