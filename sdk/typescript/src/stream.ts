import { type ClientDuplexStream, type StatusObject, status } from "@grpc/grpc-js";
import { Connection } from "./connection.js";
import type { Endpoint } from "./endpoint.js";
import * as pb from "./schema.js";

const REJECTIONS = new Map([
  [status.UNAUTHENTICATED, pb.Rejection_Kind.KIND_UNAUTHENTICATED],
  [status.PERMISSION_DENIED, pb.Rejection_Kind.KIND_FORBIDDEN],
]);

export interface StreamListener {
  onReplies(replies: pb.Replies): void;
  onWritable(): void;
  /** Called once. Nothing is called after it. */
  onEnd(failure: string, rejection: pb.Rejection | undefined): void;
}

/**
 * A stream on a connection of its own. A connection that has fallen silent may be dead without a
 * word, so none is ever used for a second stream.
 */
export class Stream {
  readonly connection: Connection;
  readonly #duplex: ClientDuplexStream<Uint8Array, pb.Replies>;
  #listener: StreamListener | undefined;

  constructor(endpoint: Endpoint, listener: StreamListener) {
    const { path, responseDeserialize } = pb.LedgerlineService.stream;
    const serialize = (calls: Uint8Array) =>
      Buffer.from(calls.buffer, calls.byteOffset, calls.length);
    this.#listener = listener;
    this.connection = new Connection(endpoint);
    this.#duplex = this.connection.client.makeBidiStreamRequest(
      path,
      serialize,
      responseDeserialize,
      endpoint.metadata,
    );
    this.#duplex.on("data", (replies: pb.Replies) => this.#listener?.onReplies(replies));
    this.#duplex.on("drain", () => this.#listener?.onWritable());
    // Each error is followed by a status.
    this.#duplex.on("error", () => {});
    this.#duplex.on("status", ({ code, details }: StatusObject) => {
      const [kind, problem] = [REJECTIONS.get(code), details.replace(/^token: /, "")];
      this.end(details, kind === undefined ? undefined : { kind, field: "token", problem });
    });
  }

  get isWritable(): boolean {
    return !this.#duplex.writableNeedDrain;
  }

  /** Takes an encoded `pb.Calls`. */
  send(calls: Uint8Array): void {
    this.#duplex.write(calls);
  }

  end(failure: string, rejection?: pb.Rejection): void {
    const listener = this.#listener;
    if (!listener) return;
    this.#listener = undefined;
    this.#duplex.cancel();
    this.connection.close();
    listener.onEnd(failure, rejection);
  }
}
