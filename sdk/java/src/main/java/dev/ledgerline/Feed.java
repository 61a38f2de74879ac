package dev.ledgerline;

import dev.ledgerline.v1.ChangePage;
import dev.ledgerline.v1.ChangesRequest;
import dev.ledgerline.v1.LedgerlineGrpc;
import dev.ledgerline.v1.Rejection;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A place in the change feed, for one thread. It goes on through another coordinator if one fails,
 * and skips and repeats nothing.
 */
public final class Feed implements AutoCloseable {
  /** A coordinator that is well sends a page every second, if only an empty one. */
  private static final long SILENCE_MS = 3_000;

  private static final long RECONNECT_MS = 200;
  private static final Map<Status.Code, Rejection.Kind> REJECTIONS =
      Map.of(
          Status.Code.INVALID_ARGUMENT, Rejection.Kind.KIND_INVALID,
          Status.Code.OUT_OF_RANGE, Rejection.Kind.KIND_SNAPSHOT_EXPIRED,
          Status.Code.UNAUTHENTICATED, Rejection.Kind.KIND_UNAUTHENTICATED,
          Status.Code.PERMISSION_DENIED, Rejection.Kind.KIND_FORBIDDEN);

  private record Connection(ManagedChannel channel, BlockingClientCall<?, ChangePage> pages) {}

  private final Dispatcher dispatcher;
  private final Duration timeout;
  private final ChangesRequest.Builder request;
  private Optional<Connection> connection = Optional.empty();
  private final Inflow inflow = new Inflow();
  private Optional<Endpoint> lastSource = Optional.empty();

  Feed(Dispatcher dispatcher, Duration timeout, ChangesRequest.Builder request) {
    this.dispatcher = dispatcher;
    this.timeout = timeout;
    this.request = request;
  }

  static ChangesRequest.Builder request(Timestamp after, String... stores) {
    return ChangesRequest.newBuilder().setAfter(after.bits()).addAllStores(List.of(stores));
  }

  /**
   * Returns the next page, which may be empty. After an {@link UnavailableException} it may be
   * called again.
   */
  public Changes next() throws InterruptedException {
    long began = System.nanoTime();
    for (int tries = 1; !dispatcher.isClosed(); tries++, Thread.sleep(RECONNECT_MS)) {
      Status failure = Status.UNAVAILABLE.withDescription("the change feed is stalled");
      try {
        ChangePage page = receive();
        if (page != null && !dispatcher.hasLeft(lastSource.orElseThrow())) {
          request.setAfter(page.getThrough());
          return Changes.of(page);
        }
      } catch (StatusException ended) {
        failure = ended.getStatus();
      } catch (TimeoutException silence) {
        failure = failure.withCause(silence);
      }
      close();
      throwIfRejected(failure);
      // However short the timeout, one coordinator's silence does not end the feed.
      if (tries > 1 && System.nanoTime() - began > timeout.toNanos()) {
        throw new UnavailableException(failure.asException().getMessage());
      }
    }
    close();
    throw new UnavailableException(Dispatcher.CLOSED);
  }

  private ChangePage receive() throws InterruptedException, StatusException, TimeoutException {
    inflow.take();
    while (true) {
      try {
        return connect().pages().read(SILENCE_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException silence) {
        if (!inflow.take()) {
          throw silence;
        }
      }
    }
  }

  @Override
  public void close() {
    connection.ifPresent(it -> it.channel().shutdownNow());
    connection = Optional.empty();
  }

  private Connection connect() {
    if (connection.isEmpty()) {
      Endpoint endpoint = dispatcher.feedSource(lastSource);
      lastSource = Optional.of(endpoint);
      ManagedChannel channel = endpoint.channel().build();
      var headers = MetadataUtils.newAttachHeadersInterceptor(endpoint.headers());
      var pages =
          ClientCalls.blockingV2ServerStreamingCall(
              ClientInterceptors.intercept(channel, headers),
              LedgerlineGrpc.getChangesMethod(),
              inflow.watching(),
              request.build());
      connection = Optional.of(new Connection(channel, pages));
    }
    return connection.orElseThrow();
  }

  private static void throwIfRejected(Status failure) {
    Rejection.Kind kind = REJECTIONS.get(failure.getCode());
    if (kind != null) {
      String[] parts = String.valueOf(failure.getDescription()).split(": ", 2);
      Rejection.Builder rejection = Rejection.newBuilder().setKind(kind).setField(parts[0]);
      throw new RejectedException(rejection.setProblem(parts[parts.length - 1]).build());
    }
  }
}
