/** What each kind of request makes of how its call ended. */

import { Call, type Ending } from "./call.js";
import type { Dispatcher } from "./dispatcher.js";
import type { Id } from "./id.js";
import {
  abortedError,
  type Committed,
  OutcomeUnknownError,
  rejectedError,
  timestampOf,
  UnavailableError,
} from "./outcome.js";
import * as pb from "./schema.js";
import { logWarnings } from "./warnings.js";

export interface CallOptions {
  /** Ends the wait. A commit that has been sent by then throws an `OutcomeUnknownError`. */
  signal?: AbortSignal;
  /** Resends included. The default is the client's. */
  timeoutMs?: number;
}

const [COMMIT, READ] = [pb.CommitRequest.create(), pb.ReadRequest.create()];

/** Makes requests that share a timeout and a signal. */
export class Requests {
  /** The earlier try that a commit names, so that an explanation leads to it. It may be empty. */
  retryOf = COMMIT.retryOf;
  traceparent = COMMIT.traceparent;

  constructor(
    readonly dispatcher: Dispatcher,
    readonly timeoutMs: number,
    readonly signal: AbortSignal | undefined,
  ) {
    if (typeof timeoutMs !== "number" || !(timeoutMs > 0)) {
      throw new RangeError("timeoutMs must be a positive number");
    }
  }

  deadline(): number {
    return performance.now() + this.timeoutMs;
  }

  async commit(
    content: Partial<pb.CommitRequest>,
    savedId: Id | undefined,
    deadline: number = this.deadline(),
  ): Promise<Committed> {
    const { retryOf } = this;
    const callUnder = (id: Id, traceparent = this.traceparent): Call =>
      new Call(
        { $case: "commit", value: { ...COMMIT, ...content, id: id.bytes, retryOf, traceparent } },
        id,
        deadline,
      );
    let id = savedId ?? this.dispatcher.newId();
    // This refuses bad input at once, even if no coordinator answers.
    let call = callUnder(id);
    if (!savedId && !this.dispatcher.clock.isChecked) {
      await this.checkClock(deadline);
      id = this.dispatcher.newId();
      call = callUnder(id);
    }
    let ending = await this.dispatcher.send(call, this.signal);
    const { response, sends } = ending;
    if (this.traceparent && response?.$case === "rejected" && response.value.field === "request") {
      // A coordinator of 0.3 knows no traces, and took nothing of that send.
      const untraced = await this.dispatcher.send(callUnder(id, ""), this.signal);
      ending = { ...untraced, sends: untraced.sends + sends - 1 };
    }
    if (ending.response?.$case === "rejected") {
      // A rejection speaks only of the send that it answers. An earlier one, ours or the caller's,
      // may have committed before the id, the snapshot or the token expired. But if other content
      // has the id, none of them can.
      const error = rejectedError(ending.response.value);
      const hasExpired = error.kind === "id_expired" || error.kind === "snapshot_expired";
      if (error.kind === "id_reused" || (ending.sends <= 1 && !(savedId && hasExpired)))
        throw error;
    } else if (ending.sends === 0 && !savedId) {
      throw new UnavailableError(ending.cause);
    }
    return outcomeOf(id.toString(), ending);
  }

  /** Fails as a commit does that could not be sent. */
  async checkClock(deadline: number = this.deadline()): Promise<void> {
    const call = new Call({ $case: "leaders", value: {} }, undefined, deadline);
    const { response, cause } = await this.dispatcher.send(call, this.signal);
    if (response?.$case === "rejected") throw rejectedError(response.value);
    if (cause) throw new UnavailableError(cause);
  }

  async ask($case: "lookup" | "resolve", id: Id): Promise<Committed> {
    const call = new Call(
      { $case, value: pb.IdRequest.create({ id: id.bytes }) },
      id,
      this.deadline(),
    );
    return outcomeOf(id.toString(), await this.dispatcher.send(call, this.signal));
  }

  /** Resumes past balances until each has its answer. Every request has the whole timeout. */
  async read(reads: pb.Read[], snapshot: bigint | undefined): Promise<pb.ReadResponse> {
    const response = await this.sendRead({ reads, snapshot });
    for (;;) {
      const open = new Map<number, pb.Read>();
      reads.forEach(({ store, query }, index) => {
        const kind = response.results[index]?.kind;
        if (kind?.$case !== "resume" || query?.$case !== "balanceBefore") return;
        const value = { ...query.value, resume: kind.value };
        open.set(index, { store, query: { ...query, value } });
      });
      if (open.size === 0) return response;
      const { results } = await this.sendRead({ reads: [...open.values()] });
      for (const index of open.keys())
        response.results[index] = results.shift() ?? pb.Answer.create();
    }
  }

  async sendRead(
    content: Partial<pb.ReadRequest>,
    deadline: number = this.deadline(),
  ): Promise<pb.ReadResponse> {
    const call = new Call({ $case: "read", value: { ...READ, ...content } }, undefined, deadline);
    const { response, cause } = await this.dispatcher.send(call, this.signal);
    if (response?.$case === "rejected") throw rejectedError(response.value);
    if (response?.$case !== "read") throw new UnavailableError(cause);
    logWarnings(response.value.warnings);
    return response.value;
  }
}

/** Takes everything but a commit or an abort for "unknown". */
function outcomeOf(id: string, { response, cause }: Ending): Committed {
  if (response?.$case === "rejected") {
    const refusal = rejectedError(response.value);
    throw new OutcomeUnknownError(id, refusal.message, refusal);
  }
  const outcome = response?.$case === "outcome" ? response.value : undefined;
  const kind = outcome?.kind;
  if (kind?.$case === "committed") {
    const committed = { id, timestamp: timestampOf(kind.value) };
    return outcome?.claimed.length ? { ...committed, claimed: outcome.claimed } : committed;
  }
  if (kind?.$case === "aborted") throw abortedError(id, kind.value, outcome?.at);
  throw new OutcomeUnknownError(id, kind?.value ?? cause);
}
