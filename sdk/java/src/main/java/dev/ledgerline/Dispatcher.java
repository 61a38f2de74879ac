package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.ledgerline.PendingCall.State;
import dev.ledgerline.v1.Call;
import dev.ledgerline.v1.Calls;
import dev.ledgerline.v1.Empty;
import dev.ledgerline.v1.Leaders;
import dev.ledgerline.v1.Rejection;
import dev.ledgerline.v1.Replies;
import dev.ledgerline.v1.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Owns every call, on a thread of its own. It queues each for a coordinator, whose stream takes it
 * when the window has room. Deadlines, resends and noticing a dead coordinator happen in a periodic
 * sweep, so no call needs a timer. Sending a call twice is always safe, because an id has one
 * outcome.
 */
final class Dispatcher {
  /** A call that has waited this long follows a change of route. */
  private static final long SLOW_AFTER = MILLISECONDS.toNanos(100);

  /** A call that has waited this long no longer counts against the window, as the protocol asks. */
  private static final long STUCK_AFTER = MILLISECONDS.toNanos(500);

  static final int MOST_REQUEST_BYTES = 4 << 20;
  // A message takes no more calls once it has this many, or this many bytes.
  private static final int BATCH_CALLS = 1_024;
  private static final int BATCH_BYTES = 256 << 10;

  /** No other call has its tag, which is 0. */
  private static final Call PROBE =
      Call.newBuilder().setTimeoutMs(1_000).setLeaders(Empty.getDefaultInstance()).build();

  static final String CLOSED = "the client is closed";
  private static final String CANCELLED = "the call was cancelled";

  final IdClock clock;

  private final Loop thread = new Loop(this::sweep, this::recover);
  private volatile Routes routes = new Routes(List.of());

  // Callers share these two with the thread, under this object's lock.
  private List<PendingCall> inbox = new ArrayList<>();
  private boolean isClosed;

  private final Links links;
  private final Map<Long, PendingCall> calls = new LinkedHashMap<>();
  private long lastTag;

  Dispatcher(List<Endpoint> endpoints) {
    this(new Links(endpoints), new IdClock(false));
  }

  private Dispatcher(Links links, IdClock clock) {
    this.links = links;
    this.clock = clock;
    thread.start();
  }

  /** Returns one with connections of its own. */
  Dispatcher boundTo(Endpoint.Binding binding) {
    return new Dispatcher(links.boundTo(binding), new IdClock(true));
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Draws a coordinator that seems well, and if possible not the one that has just failed. */
  Endpoint feedSource(Optional<Endpoint> failed) {
    for (List<Link> choice : List.of(routes.linksFor(ByteString.EMPTY), links.inService)) {
      List<Link> others =
          choice.stream().filter(it -> failed.filter(it.endpoint::hasAddressOf).isEmpty()).toList();
      if (!others.isEmpty()) {
        return others.get(ThreadLocalRandom.current().nextInt(others.size())).endpoint;
      }
    }
    return links.inService.get(0).endpoint;
  }

  String cluster() {
    return links.cluster();
  }

  boolean hasLeft(Endpoint endpoint) {
    return links.hasLeft(endpoint);
  }

  ByteString newId() {
    return routes.newId(clock.dateMs());
  }

  /** Sends the call until it is answered, its deadline passes or it is cancelled. */
  void submit(PendingCall call) {
    // A larger one would break the stream that other calls share.
    if (call.request.getSerializedSize() > MOST_REQUEST_BYTES) {
      Rejection.Builder rejection =
          Rejection.newBuilder()
              .setKind(Rejection.Kind.KIND_TOO_LARGE)
              .setField(call.id.isEmpty() ? "reads" : "ops")
              .setProblem("is too large: the limit is " + MOST_REQUEST_BYTES + " bytes");
      call.onEnd.accept(
          new PendingCall.Ending(Reply.newBuilder().setRejected(rejection).build(), "", 0));
      return;
    }
    synchronized (this) {
      if (isClosed) {
        call.onEnd.accept(new PendingCall.Ending(Reply.getDefaultInstance(), CLOSED, 0));
        return;
      }
      if (inbox.isEmpty()) {
        thread.execute(this::takeInbox);
      }
      inbox.add(call);
    }
  }

  synchronized void close() {
    isClosed = true;
    thread.execute(this::finish);
  }

  private void finish() {
    List.copyOf(calls.values()).forEach(call -> giveUp(call, CLOSED));
    links.all.forEach(link -> link.stream.ifPresent(stream -> stream.end(CLOSED)));
    thread.stop();
  }

  /**
   * Any step can be cut short, as when the application has used up the heap. Only the table of
   * calls is trusted after that, and each is sent again on a new stream.
   */
  private void recover() {
    for (Link link : links.all) {
      link.stream.ifPresent(CallStream::abandon);
      link.closed("the client was cut short by " + thread.mishap(), Optional.empty());
      for (Lane lane : List.of(link.questions, link.work)) {
        lane.takeAll();
        lane.inWindow = 0;
      }
    }
    routes = new Routes(links.inService);
    calls.values().forEach(call -> call.state = State.RESTING);
    takeInbox();
    long now = System.nanoTime();
    List.copyOf(calls.values()).forEach(call -> attendTo(call, Optional.empty(), now));
    if (isClosed()) {
      takeInbox();
      finish();
    }
  }

  /** Calls that came while the thread was busy leave together, so batches grow with the load. */
  private void takeInbox() {
    List<PendingCall> arrived;
    synchronized (this) {
      arrived = inbox;
      for (PendingCall call : arrived) {
        call.tag = call.tag == 0 ? ++lastTag : call.tag;
        calls.put(call.tag, call);
      }
      inbox = new ArrayList<>();
    }
    long now = System.nanoTime();
    arrived.forEach(call -> attendTo(call, Optional.empty(), now));
    links.all.forEach(this::flush);
  }

  private void enqueue(PendingCall call) {
    if (call.awaitsDate()) {
      if (clock.isChecked()) {
        end(call, Reply.newBuilder().setLeaders(Leaders.getDefaultInstance()).build(), "");
      }
      return;
    }
    List<Link> nearest = routes.linksFor(call.id);
    move(call, nearest.isEmpty() ? State.RESTING : State.QUEUED);
    if (!nearest.isEmpty()) {
      call.link = Collections.min(nearest, Comparator.comparingInt(Link::load));
      call.link.laneOf(call).add(call);
    }
  }

  /** Changes a call's state, and frees its place in the window. */
  private static void move(PendingCall call, State state) {
    if (call.state == State.IN_WINDOW) {
      call.link.laneOf(call).inWindow--;
    }
    call.state = state;
  }

  private void end(PendingCall call, Reply reply, String cause) {
    move(call, State.ENDED);
    call.onEnd.accept(new PendingCall.Ending(reply, cause, call.sends));
    calls.remove(call.tag);
  }

  /** Ends a call without a reply, and says all that is known of why. */
  private void giveUp(PendingCall call, String cause) {
    StringJoiner causes = new StringJoiner("; ").add(cause);
    if (!call.lastRefusal.isEmpty()) {
      causes.add(call.lastRefusal);
    }
    for (Link link : links.all) {
      if (link.health != Link.Health.TRUSTED) {
        causes.add(link.endpoint + ": " + link.failure);
      }
    }
    end(call, Reply.getDefaultInstance(), causes.toString());
  }

  private void flush(Link link) {
    while (link.stream.filter(CallStream::isWritable).isPresent()) {
      Calls batch = nextBatch(link);
      if (batch.getCallsCount() == 0) {
        return;
      }
      link.stream.orElseThrow().send(batch);
    }
  }

  private Calls nextBatch(Link link) {
    Calls.Builder batch = Calls.newBuilder();
    long now = System.nanoTime();
    int bytes = 0;
    if (link.takeProbe(now)) {
      batch.addCalls(PROBE);
    }
    for (Lane lane : List.of(link.questions, link.work)) {
      while (batch.getCallsCount() < BATCH_CALLS && bytes < BATCH_BYTES) {
        PendingCall call = lane.next(link.room(), now);
        if (call == null) {
          break;
        }
        if (call.isCancelled.get()) {
          giveUp(call, CANCELLED);
          continue;
        }
        if (!call.isQuestion()
            && call.sends == 0
            && call.isTooLateToSend(now)
            && lane.waiting() > 0) {
          giveUp(call, "too many calls are in flight");
          continue;
        }
        call.state = State.IN_WINDOW;
        call.since = now;
        call.sends++;
        lane.inWindow++;
        batch.addCalls(call.toMessage(now));
        bytes += call.request.getSerializedSize();
      }
    }
    link.sent(bytes);
    return batch.build();
  }

  private void takeReplies(Link link, Replies replies) {
    long now = System.nanoTime();
    Link.Health health = link.health;
    List<Leaders.Place> leaders = link.leaders;
    int openGroups = link.openGroups;
    link.window = Math.max(1, Integer.toUnsignedLong(replies.getWindow()));
    for (Reply reply : replies.getRepliesList()) {
      PendingCall call = calls.get(reply.getTag());
      if (reply.getTag() == PROBE.getTag()) {
        link.probeAnswered(reply, now);
        if (reply.getLeaders().hasCoordinators()) {
          for (Link dropped : links.learn(link, reply.getLeaders().getCoordinators())) {
            dropped.stream.ifPresent(stream -> stream.end("it is no longer a coordinator"));
          }
          routes = new Routes(links.inService);
        }
        // Whoever has waited for the date may then ask for the cluster's name.
        if (reply.hasLeaders()) {
          clock.hear(reply.getLeaders().getLatestMs(), link.probeSent());
        }
      } else if (call != null) {
        Optional<String> refusal = call.whyNotAnsweredBy(reply);
        if (refusal.isEmpty()) {
          end(call, reply, "");
        } else if (call.link == link && call.isInFlight()) {
          move(call, State.RESTING);
          call.lastRefusal = refusal.get();
          call.since = now + call.pauseNanosAfter(reply);
        }
      }
      // A coordinator can turn calls away even while the thread that serves them is stuck.
      if (!reply.hasUnavailable() && !reply.hasRejected()) {
        link.heard();
      }
    }
    if (health != link.health || openGroups != link.openGroups || !leaders.equals(link.leaders)) {
      routes = new Routes(links.inService);
    }
    flush(link);
  }

  private void open(Link link) {
    link.opened(
        new CallStream(
            link.endpoint,
            thread,
            new CallStream.Listener() {
              @Override
              public void onReplies(Replies replies) {
                takeReplies(link, replies);
              }

              @Override
              public void onWritable() {
                flush(link);
              }

              @Override
              public void onEnd(String failure, Optional<Rejection> rejection) {
                link.closed(failure, rejection);
                clock.hasEveryLinkFailed = links.all.stream().allMatch(Link::hasEverFailed);
                routes = new Routes(links.inService);
                for (PendingCall call : calls.values()) {
                  if (call.link == link && call.isInFlight()) {
                    enqueue(call);
                  }
                }
                requeue(link);
              }
            }));
  }

  /** Sends elsewhere the calls that wait for a link. */
  private void requeue(Link link) {
    link.questions.takeAll().forEach(this::enqueue);
    link.work.takeAll().forEach(this::enqueue);
  }

  private void sweep() {
    int leastLack = routes.usable.stream().mapToInt(it -> it.lack).min().orElse(Integer.MAX_VALUE);
    for (Link link : links.all) {
      Link.Health health = link.health;
      boolean wasCutOff = link.isCutOff();
      if (link.needsStream()) {
        open(link);
      }
      link.compare(leastLack);
      link.sweep(calls.isEmpty());
      if (health != link.health || wasCutOff != link.isCutOff()) {
        routes = new Routes(links.inService);
      }
      if (!routes.usable.contains(link)) {
        requeue(link);
      }
    }
    Optional<Rejection> rejection =
        routes.usable.isEmpty()
            ? links.all.stream().flatMap(link -> link.rejection.stream()).findAny()
            : Optional.empty();
    long now = System.nanoTime();
    new ArrayList<>(calls.values()).forEach(call -> attendTo(call, rejection, now));
    links.all.forEach(this::flush);
  }

  private void attendTo(PendingCall call, Optional<Rejection> rejection, long now) {
    long waited = now - call.since;
    if (call.isCancelled.get()) {
      giveUp(call, CANCELLED);
    } else if (now - call.deadline >= 0) {
      giveUp(call, "no answer came before the timeout");
    } else if (rejection.isPresent() && now - call.made > Link.DISTRUST_AFTER) {
      // One coordinator may be late to learn of a new token, so the others have had time to take
      // it. The rejection is not the answer to any send that was made.
      call.sends += call.sends > 0 ? 1 : 0;
      end(call, Reply.newBuilder().setRejected(rejection.get()).build(), "");
    } else if (call.state == State.RESTING ? waited >= 0 : waited >= SLOW_AFTER && isAstray(call)) {
      enqueue(call);
    } else if (call.state == State.IN_WINDOW && waited >= STUCK_AFTER) {
      move(call, State.STUCK);
    }
  }

  private boolean isAstray(PendingCall call) {
    return call.isInFlight() && !routes.linksFor(call.id).contains(call.link);
  }
}
