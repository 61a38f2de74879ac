package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ledgerline.v1.Leaders;
import dev.ledgerline.v1.Rejection;
import dev.ledgerline.v1.Reply;
import java.util.List;
import java.util.Optional;

/**
 * What the client knows of one coordinator. It belongs to the dispatcher's thread.
 *
 * <p>It asks for the leaders at intervals, which shows that the coordinator is alive. Silence is
 * counted in sweeps and not by the clock, so a client that was itself paused blames no coordinator.
 */
final class Link {
  static final long SWEEP = MILLISECONDS.toNanos(20);

  /** After so much silence, beyond two round trips, calls go elsewhere. */
  static final long DISTRUST_AFTER = MILLISECONDS.toNanos(300);

  /**
   * After so much the connection is replaced. Bytes that may be on their way add their own time.
   */
  private static final long REPLACE_AFTER = SECONDS.toNanos(3);

  private static final long SLOW_UPLOAD_NANOS_PER_BYTE = 10_000;
  private static final long PROBE_INTERVAL = MILLISECONDS.toNanos(100);
  private static final long IDLE_PROBE_INTERVAL = SECONDS.toNanos(2);
  private static final long RECONNECT_INTERVAL = MILLISECONDS.toNanos(200);

  /** A window is about what its coordinator serves in this time. */
  private static final long WINDOW_SPAN = MILLISECONDS.toNanos(250);

  /** A coordinator is cut off once it has lacked more leaders than another for so long. */
  private static final long CUT_OFF_AFTER = MILLISECONDS.toNanos(500);

  /** Nothing is served without the catalog, so its leader counts for more than all the others. */
  private static final int CATALOG_WEIGHT = 1 << 16;

  /**
   * Behind a proxy, a coordinator that has lacked a leader for so long is exchanged for another.
   * The time doubles while that does not help.
   */
  private static final long REDIAL_AFTER = SECONDS.toNanos(1);

  private static final String NO_ANSWER = "it does not answer";

  enum Health {
    /**
     * No call is sent until a stream has answered a probe. So a call that meets a dead coordinator
     * or a bad token is known not to have been sent.
     */
    DOWN,
    SILENT,
    TRUSTED
  }

  private enum Probe {
    DUE,
    OUT,
    ANSWERED
  }

  volatile Endpoint endpoint;

  /** The address is known to be the coordinator's own. */
  boolean isDirect;

  final Lane work = new Lane();
  final Lane questions = new Lane();
  Health health = Health.DOWN;

  /** Why the link was last not trusted. There is a rejection too if that is the token. */
  String failure = "no answer yet";

  Optional<Rejection> rejection = Optional.empty();
  Optional<CallStream> stream = Optional.empty();
  List<Leaders.Place> leaders = List.of();
  int openGroups;
  long window = 1;

  /** Weighs the leaders that the coordinator does not know. */
  int lack;

  // How long that has been above another's, and how long above zero on this stream.
  private long behindFor;
  private long lackingFor;
  private long patience = REDIAL_AFTER;

  private Probe probe = Probe.DUE;
  private long probeSent;
  private long sinceProbe = RECONNECT_INTERVAL;
  private long silence;

  /** The shortest that a probe has taken, or 0 before any has been timed. */
  private long roundTrip;

  /** The bytes that are not known to have arrived. */
  private long unconfirmed;

  /** Those of them that the probe's answer will confirm. */
  private long beforeProbe;

  private boolean hasEverFailed;

  Link(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  boolean hasEverFailed() {
    return hasEverFailed;
  }

  long probeSent() {
    return probeSent;
  }

  int load() {
    return work.inWindow + work.waiting();
  }

  /** Returns the window, plus the calls that are merely in the network and load nobody. */
  long room() {
    return window + window * roundTrip / WINDOW_SPAN;
  }

  Lane laneOf(PendingCall call) {
    return call.isQuestion() ? questions : work;
  }

  boolean needsStream() {
    return stream.isEmpty() && sinceProbe >= RECONNECT_INTERVAL;
  }

  void opened(CallStream opened) {
    stream = Optional.of(opened);
    probe = Probe.DUE;
    silence = roundTrip = unconfirmed = 0;
  }

  void closed(String failure, Optional<Rejection> rejection) {
    this.failure = failure;
    hasEverFailed = true;
    this.rejection = rejection;
    stream = Optional.empty();
    health = Health.DOWN;
    sinceProbe = 0;
  }

  /** Returns whether a probe should be sent now. */
  boolean takeProbe(long now) {
    if (probe != Probe.DUE) {
      return false;
    }
    probe = Probe.OUT;
    probeSent = now;
    beforeProbe = unconfirmed;
    return true;
  }

  void sent(int bytes) {
    unconfirmed += bytes;
  }

  void probeAnswered(Reply reply, long now) {
    probe = Probe.ANSWERED;
    sinceProbe = 0;
    unconfirmed -= beforeProbe;
    if (reply.hasLeaders()) {
      leaders = List.copyOf(reply.getLeaders().getDecisionGroupsList());
      openGroups = reply.getLeaders().getOpenGroups();
      boolean lacksCatalog = reply.getLeaders().getNodesList().indexOf(-1) == 0;
      int before = lack;
      lack = reply.getLeaders().getLeaderless() + (lacksCatalog ? CATALOG_WEIGHT : 0);
      patience = lack > before ? REDIAL_AFTER : patience;
      // A stream's first probe also waits for the token to be checked, so it is not timed.
      if (health != Health.DOWN && (roundTrip == 0 || now - probeSent < roundTrip)) {
        roundTrip = now - probeSent;
      }
    }
  }

  void heard() {
    health = Health.TRUSTED;
    silence = 0;
    rejection = Optional.empty();
  }

  boolean isCutOff() {
    return behindFor >= CUT_OFF_AFTER;
  }

  /** A part of each sweep. */
  void compare(int leastLack) {
    behindFor = lack > leastLack ? behindFor + SWEEP : 0;
    lackingFor = lack > 0 && !isDirect && health != Health.DOWN ? lackingFor + SWEEP : 0;
    if (lackingFor >= patience) {
      patience *= 2;
      stream.ifPresent(open -> open.end("it is out of touch with a part of the cluster"));
    }
  }

  void sweep(boolean isIdle) {
    sinceProbe += SWEEP;
    if (probe == Probe.ANSWERED && sinceProbe >= (isIdle ? IDLE_PROBE_INTERVAL : PROBE_INTERVAL)) {
      probe = Probe.DUE;
    }
    if (stream.filter(CallStream::isInLongMessage).isPresent()) {
      silence = 0;
    }
    if (probe != Probe.ANSWERED || silence > 0) {
      silence += SWEEP;
    }
    if (health == Health.TRUSTED && silence > DISTRUST_AFTER + 2 * roundTrip) {
      health = Health.SILENT;
      failure = NO_ANSWER;
    }
    if (silence > REPLACE_AFTER + unconfirmed * SLOW_UPLOAD_NANOS_PER_BYTE) {
      stream.ifPresent(open -> open.end(NO_ANSWER));
    }
    work.trim();
    questions.trim();
  }
}
