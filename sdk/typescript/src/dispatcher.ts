import { randomInt } from "node:crypto";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { type Call, type Ending, pauseAfterMs, type Response, type State } from "./call.js";
import { Clock } from "./clock.js";
import { Coordinators } from "./coordinators.js";
import type { Endpoint } from "./endpoint.js";
import type { Id } from "./id.js";
import { DISTRUST_AFTER_MS, type Link, SWEEP_MS } from "./link.js";
import { Routes } from "./routes.js";
import * as pb from "./schema.js";
import { Stream } from "./stream.js";

/** A call that has waited this long follows a change of route. */
const SLOW_AFTER_MS = 100;
/** A call that has waited this long no longer counts against the window, as the protocol asks. */
const STUCK_AFTER_MS = 500;
/** A message takes no more calls once it has this many, or this many bytes. */
const BATCH_CALLS = 1_024;
const BATCH_BYTES = 256 << 10;
/** No call has this tag. */
const PROBE_TAG = 0n;
const PROBE: pb.Call = {
  tag: PROBE_TAG,
  timeoutMs: 1_000,
  request: { $case: "leaders", value: {} },
};
const [CLOSED, TIMED_OUT] = ["the client is closed", "no answer came before the timeout"];

/**
 * Owns every call. It queues each for a coordinator, whose stream takes it when the window has room.
 * Deadlines, resends and noticing a dead coordinator happen in a periodic sweep, so no call needs a
 * timer. Sending a call twice is always safe, because an id has one outcome.
 */
export class Dispatcher {
  routes = new Routes([]);
  readonly clock = new Clock();
  readonly #coordinators: Coordinators;
  readonly #calls = new Map<number, Call>();
  readonly #batch = new BinaryWriter();
  readonly #sweeper = setInterval(() => this.#sweep(), SWEEP_MS);
  #flush: NodeJS.Immediate | undefined;
  #lastTag = 0;
  #isClosed = false;

  constructor(endpoints: readonly Endpoint[]) {
    this.#coordinators = new Coordinators(endpoints);
    this.#sweep();
  }

  get #links(): readonly Link[] {
    return this.#coordinators.links;
  }

  /** Draws a coordinator that seems well, and if possible not the one that has just failed. */
  feedSource(failed: Endpoint | undefined): Endpoint {
    const { inService } = this.#coordinators;
    const others = [this.routes.linksFor(undefined), inService].map((links) =>
      links.filter((link) => link.endpoint.address !== failed?.address),
    );
    const links = others.find((it) => it.length > 0) ?? inService;
    return (links[randomInt(links.length)] as Link).endpoint;
  }

  newId(): Id {
    return this.routes.newId(this.clock.dateMs);
  }

  hasLeft(endpoint: Endpoint): boolean {
    return this.#coordinators.hasLeft(endpoint);
  }

  #chooseRoutes(): void {
    this.routes = new Routes(this.#coordinators.inService);
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#sweeper);
    for (const call of this.#calls.values()) this.#giveUp(call, CLOSED);
    for (const link of this.#links) link.stream?.end(CLOSED);
  }

  /** Sends the call until it is answered, its deadline passes or the signal aborts. */
  send(call: Call, signal: AbortSignal | undefined): Promise<Ending> {
    return new Promise((resolve) => {
      call.onEnd = resolve;
      call.signal = signal;
      if (this.#isClosed) return this.#giveUp(call, CLOSED);
      call.tag = ++this.#lastTag;
      this.#calls.set(call.tag, call);
      this.#enqueue(call);
    });
  }

  #enqueue(call: Call): void {
    if (call.awaitsDate) {
      if (this.clock.isChecked) this.#end(call, undefined);
      return;
    }
    const link = this.routes.leastLoadedFor(call.id);
    this.#move(call, link ? "queued" : "resting");
    call.link = link;
    link?.laneOf(call).push(call);
    this.#flushSoon();
  }

  /** Changes a call's state, and frees its place in the window. */
  #move(call: Call, state: State): void {
    if (call.link && call.state === "inWindow") call.link.laneOf(call).inWindow--;
    call.state = state;
  }

  #end(call: Call, response: Response): void {
    this.#move(call, "ended");
    this.#calls.delete(call.tag);
    call.response = response;
    call.onEnd(call);
  }

  /** Ends a call without a response, and says all that is known of why. */
  #giveUp(call: Call, cause: string): void {
    const failures = this.#links.map((it) => it.failure && `${it.endpoint.address}: ${it.failure}`);
    call.cause = [cause, call.cause, ...failures].filter(Boolean).join("; ");
    this.#end(call, undefined);
  }

  /** Signals are polled, because Node.js is slow, and warns, when thousands listen to one. */
  #endIfCancelled(call: Call): boolean {
    if (!call.signal?.aborted) return false;
    this.#giveUp(call, "the call was cancelled");
    return true;
  }

  /** The calls of one turn of the event loop leave together, so batches grow with the load. */
  #flushSoon(): void {
    this.#flush ??= setImmediate(() => {
      this.#flush = undefined;
      for (const link of this.#links) {
        while (link.stream?.isWritable) {
          const batch = this.#nextBatch(link);
          if (batch.length === 0) break;
          link.stream.send(batch);
        }
      }
    });
  }

  #nextBatch(link: Link): Uint8Array {
    const now = performance.now();
    let [count, bytes] = [0, 0];
    if (link.takeProbe(now)) pb.Calls.encode({ calls: [PROBE] }, this.#batch);
    for (const lane of [link.questions, link.work]) {
      while (count < BATCH_CALLS && bytes < BATCH_BYTES) {
        const call = lane.next(link.room, now);
        if (!call) break;
        if (this.#endIfCancelled(call)) continue;
        if (!call.isQuestion && call.sends === 0 && call.isTooLateToSend(now) && lane.waiting > 0) {
          this.#giveUp(call, "too many calls are in flight");
          continue;
        }
        call.state = "inWindow";
        call.since = now;
        call.sends++;
        call.appendTo(this.#batch, now);
        lane.inWindow++;
        count++;
        bytes += call.bytes;
      }
    }
    link.sent(bytes);
    return this.#batch.finish();
  }

  #takeReplies(link: Link, { replies, window }: pb.Replies): void {
    const [now, { health, leaders }] = [performance.now(), link];
    link.window = Math.max(1, window);
    link.hasSpoken = true;
    for (const { tag, response } of replies) {
      const call = this.#calls.get(Number(tag));
      const cause = call?.whyNotAnsweredBy(response);
      if (tag === PROBE_TAG) {
        const answer = response?.$case === "leaders" ? response.value : undefined;
        link.probeAnswered(answer, now);
        if (answer) this.clock.hear(Number(answer.latestMs), link.probeSent);
        const dropped = answer?.coordinators && this.#coordinators.learn(link, answer.coordinators);
        for (const it of dropped ?? []) it.stream?.end("it is no longer a coordinator");
        if (dropped) this.#chooseRoutes();
      } else if (call && !cause) {
        this.#end(call, response);
      } else if (cause && call?.link === link && call.isInFlight) {
        this.#move(call, "resting");
        call.cause = cause;
        call.since = now + pauseAfterMs(response, call.sends);
      }
      // A coordinator can turn calls away even while the thread that serves them is stuck.
      if (response?.$case !== "unavailable" && response?.$case !== "rejected") link.heard();
    }
    if (health !== link.health || leaders !== link.leaders) this.#chooseRoutes();
    this.#flushSoon();
  }

  #open(link: Link): void {
    const stream = new Stream(link.endpoint, {
      onReplies: (replies) => this.#takeReplies(link, replies),
      onWritable: () => this.#flushSoon(),
      onEnd: (failure, rejection) => {
        link.closed(failure, rejection);
        this.#chooseRoutes();
        for (const call of this.#calls.values()) {
          if (call.link === link && call.isInFlight) this.#enqueue(call);
        }
        this.#requeue(link);
      },
    });
    link.opened(stream);
  }

  /** Sends elsewhere the calls that wait for a link. */
  #requeue(link: Link): void {
    for (const call of [...link.questions.takeAll(), ...link.work.takeAll()]) this.#enqueue(call);
  }

  #sweep(): void {
    const leastLack = Math.min(...this.routes.usable.map((link) => link.lack));
    for (const link of this.#links) {
      const { health, isCutOff } = link;
      if (link.needsStream) this.#open(link);
      link.compare(leastLack);
      link.sweep(this.#calls.size === 0);
      if (health !== link.health || isCutOff !== link.isCutOff) this.#chooseRoutes();
      if (!this.routes.usable.includes(link)) this.#requeue(link);
    }
    const now = performance.now();
    const isCutOff = this.routes.usable.length === 0;
    const rejection = this.#links.find((link) => isCutOff && link.rejection)?.rejection;
    for (const call of this.#calls.values()) {
      if (this.#endIfCancelled(call)) continue;
      const waited = now - call.since;
      if (now >= call.deadline) {
        this.#giveUp(call, TIMED_OUT);
      } else if (rejection && now - call.made > DISTRUST_AFTER_MS) {
        // One coordinator may be late to learn of a new token, so the others have had time to take
        // it. The rejection is not the answer to any send that was made.
        if (call.sends > 0) call.sends++;
        this.#end(call, { $case: "rejected", value: rejection });
      } else if (
        call.state === "resting" ? waited >= 0 : waited >= SLOW_AFTER_MS && this.#isAstray(call)
      ) {
        this.#enqueue(call);
      } else if (call.state === "inWindow" && waited >= STUCK_AFTER_MS) {
        this.#move(call, "stuck");
      }
    }
    this.#flushSoon();
  }

  #isAstray(call: Call): boolean {
    return call.isInFlight && this.routes.linksFor(call.id).every((link) => link !== call.link);
  }
}
