import type { Call } from "./call.js";
import type { Endpoint } from "./endpoint.js";
import { Lane } from "./lane.js";
import type * as pb from "./schema.js";
import type { Stream } from "./stream.js";

export const SWEEP_MS = 20;
/** The time between probes, while there are calls and while there are none. */
const PROBE_MS = 100;
const IDLE_PROBE_MS = 2_000;
const RECONNECT_MS = 200;
/** After so much silence, beyond two round trips, calls go elsewhere. */
export const DISTRUST_AFTER_MS = 300;
/** After so much the connection is replaced. Bytes that may be on their way add their own time. */
const REPLACE_AFTER_MS = 3_000;
const SLOW_UPLOAD_BYTES_PER_MS = 100;
/** A window is about what its coordinator serves in this time. */
const WINDOW_SPAN_MS = 250;
/** A coordinator is cut off once it has lacked more leaders than another for so long. */
const CUT_OFF_AFTER_MS = 500;
/** Nothing is served without the catalog, so its leader counts for more than all the others. */
const CATALOG_WEIGHT = 1 << 16;
/**
 * Behind a proxy, a coordinator that has lacked a leader for so long is exchanged for another. The
 * time doubles while that does not help.
 */
const REDIAL_AFTER_MS = 1_000;

/**
 * What the client knows of one coordinator.
 *
 * It asks for the leaders at intervals, which shows that the coordinator is alive. Silence is counted
 * in sweeps and not by the clock, so a client whose event loop was blocked blames no coordinator.
 */
export class Link {
  /**
   * No call is sent until a stream has answered a probe. So a call that meets a dead coordinator or
   * a bad token is known not to have been sent.
   */
  health: "down" | "silent" | "trusted" = "down";
  /** Why the link is not trusted. `rejection` is set too if that was the token. */
  failure: string | undefined = "no answer yet";
  rejection: pb.Rejection | undefined;
  stream: Stream | undefined;
  leaders: pb.Leaders_Place[] = [];
  openGroups = 0;
  window = 1;
  /** The address is known to be the coordinator's own. */
  isDirect = false;
  /** It gets no calls, and is kept only to hear of a given coordinator's removal. */
  isStandby = false;
  /** Weighs the leaders that the coordinator does not know. */
  lack = 0;
  readonly work = new Lane();
  readonly questions = new Lane();

  #probe: "due" | "out" | "answered" = "due";
  #probeSent = 0;
  #sinceProbeMs = RECONNECT_MS;
  #silenceMs = 0;
  /** The shortest that a probe has taken, or 0 before any has been timed. */
  #roundTripMs = 0;
  /** The bytes that are not known to have arrived, and those that the probe's answer will confirm. */
  #unconfirmed = 0;
  #beforeProbe = 0;
  /** How long `lack` has been above another's, and how long above zero on this stream. */
  #behindMs = 0;
  #lackingMs = 0;
  #patienceMs = REDIAL_AFTER_MS;
  /** A whole message has come since the last sweep. */
  hasSpoken = false;

  constructor(public endpoint: Endpoint) {}

  get probeSent(): number {
    return this.#probeSent;
  }

  get isCutOff(): boolean {
    return this.#behindMs >= CUT_OFF_AFTER_MS;
  }

  get load(): number {
    return this.work.inWindow + this.work.waiting;
  }

  /** The window, plus the calls that are merely in the network and load nobody. */
  get room(): number {
    return Math.floor(this.window * (1 + this.#roundTripMs / WINDOW_SPAN_MS));
  }

  get needsStream(): boolean {
    return !this.stream && this.#sinceProbeMs >= RECONNECT_MS;
  }

  laneOf(call: Call): Lane {
    return call.isQuestion ? this.questions : this.work;
  }

  opened(stream: Stream): void {
    this.stream = stream;
    this.#probe = "due";
    this.#silenceMs = this.#roundTripMs = this.#unconfirmed = 0;
  }

  closed(failure: string, rejection: pb.Rejection | undefined): void {
    this.stream = undefined;
    this.health = "down";
    this.failure = failure;
    this.rejection = rejection;
    this.#sinceProbeMs = 0;
  }

  /** Whether a probe should be sent now. */
  takeProbe(now: number): boolean {
    if (this.#probe !== "due") return false;
    this.#probe = "out";
    this.#probeSent = now;
    this.#beforeProbe = this.#unconfirmed;
    return true;
  }

  sent(bytes: number): void {
    this.#unconfirmed += bytes;
  }

  probeAnswered(leaders: pb.Leaders | undefined, now: number): void {
    this.#probe = "answered";
    this.#sinceProbeMs = 0;
    this.#unconfirmed -= this.#beforeProbe;
    if (!leaders) return;
    this.leaders = leaders.decisionGroups;
    this.openGroups = leaders.openGroups;
    const lack = leaders.leaderless + (leaders.nodes[0] === -1 ? CATALOG_WEIGHT : 0);
    if (lack > this.lack) this.#patienceMs = REDIAL_AFTER_MS;
    this.lack = lack;
    // A stream's first probe also waits for the connection, so it is not timed.
    if (this.health !== "down") {
      this.#roundTripMs = Math.min(this.#roundTripMs || Infinity, now - this.#probeSent);
    }
  }

  heard(): void {
    this.health = "trusted";
    this.#silenceMs = 0;
    this.failure = this.rejection = undefined;
  }

  /** A part of each sweep. */
  compare(leastLack: number): void {
    this.#behindMs = this.lack > leastLack ? this.#behindMs + SWEEP_MS : 0;
    const mayDoBetter = this.lack > 0 && !this.isDirect && this.health !== "down";
    this.#lackingMs = mayDoBetter ? this.#lackingMs + SWEEP_MS : 0;
    if (this.#lackingMs >= this.#patienceMs) {
      this.#patienceMs *= 2;
      this.stream?.end("it is out of touch with a part of the cluster");
    }
  }

  sweep(isIdle: boolean): void {
    this.#sinceProbeMs += SWEEP_MS;
    if (this.#probe === "answered" && this.#sinceProbeMs >= (isIdle ? IDLE_PROBE_MS : PROBE_MS)) {
      this.#probe = "due";
    }
    if (this.hasSpoken) this.stream?.connection.resetInflow();
    else if (this.stream?.connection.takeInflow()) this.#silenceMs = 0;
    this.hasSpoken = false;
    if (this.#probe !== "answered" || this.#silenceMs > 0) this.#silenceMs += SWEEP_MS;
    if (this.health === "trusted" && this.#silenceMs > DISTRUST_AFTER_MS + 2 * this.#roundTripMs) {
      this.health = "silent";
      this.failure = "it does not answer";
    }
    if (this.#silenceMs > REPLACE_AFTER_MS + this.#unconfirmed / SLOW_UPLOAD_BYTES_PER_MS) {
      this.stream?.end("it does not answer");
    }
    this.work.trim();
    this.questions.trim();
  }
}
