/** The change feed. */

import { setTimeout as sleep } from "node:timers/promises";
import { type ServiceError, status } from "@grpc/grpc-js";
import { Connection } from "./connection.js";
import type { Dispatcher } from "./dispatcher.js";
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
  /** Only the operations on partitions that begin so, and the transfers from or to such accounts. */
  partitionPrefix?: string;
}

/** A committed transaction, with its operations on the stores that were asked for. */
export interface Change extends Omit<Committed, "claimed"> {
  readonly ops: readonly pb.Op[];
}

export interface Changes {
  /** In commit order. */
  readonly transactions: readonly Change[];
  /** The cursor to save. Nothing else has committed, or ever will, at or below it. */
  readonly through: Timestamp;
}

export async function* follow(
  dispatcher: Dispatcher,
  closed: AbortSignal,
  {
    after,
    stores = [],
    partitionPrefix,
    signal,
    timeoutMs,
  }: ChangesOptions & { timeoutMs: number },
): AsyncGenerator<Changes, never> {
  const request = { after: after === undefined ? 0n : parseTimestamp(after), stores: [...stores] };
  const signals = signal ? [signal, closed] : [closed];
  const throwIfEnded = () => signals.find((it) => it.aborted)?.throwIfAborted();
  let failed: Endpoint | undefined;
  for (let heard = performance.now(); ; await sleep(RECONNECT_MS, undefined, { signal })) {
    throwIfEnded();
    const source = dispatcher.feedSource(failed);
    try {
      for await (const page of pagesOf(
        source,
        { ...request, partitionPrefix, limit: 0 },
        signals,
      )) {
        throwIfEnded();
        if (dispatcher.hasLeft(source)) break;
        yield { transactions: page.transactions.map(changeOf), through: timestampOf(page.through) };
        [request.after, heard, failed] = [page.through, performance.now(), undefined];
      }
    } catch (error) {
      throwIfEnded();
      const { code, details = `${error}` } = error as ServiceError;
      const [kind, [field = "", ...problem]] = [REJECTIONS.get(code), details.split(": ")];
      if (kind) throw new RejectedError(kind, field, problem.join(": "));
      // However short the timeout, one coordinator's silence does not end the feed.
      if (failed && performance.now() - heard > timeoutMs) throw new UnavailableError(details);
    }
    failed = source;
  }
}

/** A signal ends its connection even while nobody asks for a page. */
async function* pagesOf(
  endpoint: Endpoint,
  request: pb.ChangesRequest,
  signals: readonly AbortSignal[],
): AsyncGenerator<pb.ChangePage> {
  const { path, requestSerialize: write, responseDeserialize: read } = pb.LedgerlineService.changes;
  const connection = new Connection(endpoint);
  const stream = connection.client.makeServerStreamRequest(
    path,
    write,
    read,
    request,
    endpoint.metadata,
  );
  // Cancelling is an error too, and by then the loop may have stopped listening.
  stream.on("error", () => {});
  let isWaiting = true;
  const silence = setInterval(() => {
    if (isWaiting && !connection.takeInflow())
      stream.destroy(new Error("the change feed is stalled"));
  }, SILENCE_MS);
  const hangUp = () => {
    for (const signal of signals) signal.removeEventListener("abort", hangUp);
    clearInterval(silence);
    stream.cancel();
    connection.close();
  };
  for (const signal of signals) signal.addEventListener("abort", hangUp);
  try {
    for await (const page of stream) {
      isWaiting = false;
      yield page;
      isWaiting = true;
      connection.resetInflow();
      silence.refresh();
    }
  } finally {
    hangUp();
  }
}

function changeOf({ id, timestamp, ops }: pb.Change): Change {
  return { id: Id.of(id).toString(), timestamp: timestampOf(timestamp), ops };
}
