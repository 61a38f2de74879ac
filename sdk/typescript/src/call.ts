/** One request, from when it is made until it ends. */

import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type { Id } from "./id.js";
import { RejectedError } from "./outcome.js";
import * as pb from "./schema.js";

const MOST_REQUEST_BYTES = 4 << 20;
const LONGEST_SERVER_TIMEOUT_MS = 60_000;
/** The coordinator is told to finish up to this much early, so that its answer arrives in time. */
export const ANSWER_MARGIN_MS = 100;
/**
 * While others wait, a call is not sent with less time left than this, or than a quarter of its
 * timeout. Under overload that would be work wasted.
 */
const LEAST_TIME_LEFT_MS = 750;
const [CALLS_FIELD, TAG_FIELD, TIMEOUT_FIELD] = [1, 1, 2];

export type Request = NonNullable<pb.Call["request"]>;
export type Response = pb.Reply["response"];

export interface Ending {
  readonly response: Response;
  /** Why there is no response. */
  readonly cause: string;
  readonly sends: number;
}

/**
 * A call rests after it was turned away, or while no coordinator can be reached. A stuck call is in
 * flight, but has waited so long that it no longer counts against the window.
 */
export type State = "resting" | "queued" | "inWindow" | "stuck" | "ended";

/** The library would write U+FFFD for half a surrogate pair, and so make two keys one. */
class StrictWriter extends BinaryWriter {
  override string(value: string): this {
    if (typeof value !== "string" || !value.isWellFormed()) {
      throw new TypeError("every text must be a string of whole Unicode characters");
    }
    return super.string(value);
  }
}

let writer = new StrictWriter();

export class Call implements Ending {
  /** A lookup or a resolve never waits behind commits and reads. */
  readonly isQuestion: boolean;
  /** A call for the leaders is never sent. It ends once a probe has had the clock checked. */
  readonly awaitsDate: boolean;
  readonly made = performance.now();
  /** A `pb.Call` without its tag and timeout. Every resend has these very bytes. */
  readonly #encoded: Uint8Array;

  tag = 0;
  state: State = "resting";
  /** Where the call is queued or in flight. */
  link: { laneOf(call: Call): { inWindow: number } } | undefined;
  /** When the call left, or while it rests, when it may go again. */
  since = 0;
  response: Response;
  cause = "";
  sends = 0;
  signal: AbortSignal | undefined;
  onEnd: (ending: Ending) => void = () => {};

  /** `id` is absent for a read. Refuses what would break the stream that other calls share. */
  constructor(
    request: Request,
    readonly id: Id | undefined,
    readonly deadline: number,
  ) {
    const field = id ? "ops" : "reads";
    this.isQuestion = request.$case === "lookup" || request.$case === "resolve";
    this.awaitsDate = request.$case === "leaders";
    try {
      this.#encoded = pb.Call.encode({ tag: 0n, timeoutMs: 0, request }, writer).finish();
    } catch (error) {
      writer = new StrictWriter();
      throw new RejectedError("invalid", field, (error as Error).message);
    }
    if (this.#encoded.length > MOST_REQUEST_BYTES) {
      writer = new StrictWriter();
      const problem = `is too large: the limit is ${MOST_REQUEST_BYTES} bytes`;
      throw new RejectedError("too_large", field, problem);
    }
  }

  get bytes(): number {
    return this.#encoded.length;
  }

  get isInFlight(): boolean {
    return this.state === "inWindow" || this.state === "stuck";
  }

  isTooLateToSend(now: number): boolean {
    return this.deadline - now < Math.min(LEAST_TIME_LEFT_MS, (this.deadline - this.made) / 4);
  }

  /** Returns nothing if the response ends the call. */
  whyNotAnsweredBy(response: Response): string | undefined {
    if (response?.$case === "unavailable") {
      if (response.value === pb.Unavailable.UNAVAILABLE_OVERLOADED)
        return "the cluster is overloaded";
      if (response.value === pb.Unavailable.UNAVAILABLE_STALLED)
        return "a part of the cluster is behind or away";
      if (response.value === pb.Unavailable.UNAVAILABLE_CONGESTED)
        return "a part of the cluster is overloaded";
      return "the cluster had no answer in time";
    }
    const isAnswer =
      response?.$case === "outcome"
        ? response.value.kind && this.id?.equals(response.value.id)
        : response?.$case === "rejected" || (response?.$case === "read" && !this.id);
    return isAnswer ? undefined : "an answer was about another call";
  }

  /** Adds the call to an encoded `pb.Calls`. */
  appendTo(batch: BinaryWriter, now: number): void {
    const left = this.deadline - now;
    const timeout = Math.min(
      left - Math.min(ANSWER_MARGIN_MS, left / 10),
      LONGEST_SERVER_TIMEOUT_MS,
    );
    batch.tag(CALLS_FIELD, WireType.LengthDelimited).fork();
    batch.tag(TAG_FIELD, WireType.Varint).uint64(this.tag);
    batch.tag(TIMEOUT_FIELD, WireType.Varint).uint32(Math.max(1, Math.floor(timeout)));
    batch.raw(this.#encoded).join();
  }
}

/**
 * 5 to 10 ms at first, doubling up to 640 ms. It is random, so that calls that were refused together
 * do not come back together.
 */
export function backOffMs(tries: number): number {
  return 5 * 2 ** Math.min(tries, 6) * (1 + Math.random());
}

/**
 * A congested part of the cluster gets the longest pause at once, since quick repeats of its excess
 * would fill the coordinator.
 */
export function pauseAfterMs(refusal: Response, sends: number): number {
  const isCongested =
    refusal?.$case === "unavailable" && refusal.value === pb.Unavailable.UNAVAILABLE_CONGESTED;
  return isCongested ? 2 * backOffMs(Infinity) : backOffMs(sends);
}
