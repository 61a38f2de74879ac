package conformance;

import dev.ledgerline.LedgerlineClient;
import dev.ledgerline.Op;
import dev.ledgerline.OutcomeUnknownException;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The bodies of test_bodies.py. Each takes a seat, and leaves the payment to other work. */
final class Bodies {
  private record Receipt(Object payment) {}

  private static final class Till {
    private final Object payment;

    Till(Object payment) {
      this.payment = payment;
    }

    @Override
    public String toString() {
      return "paid by " + payment;
    }
  }

  /** As an ORM's is, once its session has closed. */
  private static final class LazyList extends AbstractList<String> {
    @Override
    public String get(int index) {
      throw new IllegalStateException("no session");
    }

    @Override
    public int size() {
      return 1;
    }
  }

  private final CompletableFuture<Void> hasReturned = new CompletableFuture<>();
  private final ExecutorService pool = Executors.newSingleThreadExecutor(job -> new Thread(job));

  private Bodies() {}

  static Map<String, ?> run(LedgerlineClient client, String way, Op seat, Op payment)
      throws OutcomeUnknownException {
    Bodies bodies = new Bodies();
    try {
      client.transact(
          transaction -> {
            transaction.write(seat);
            return bodies.rest(way, () -> transaction.write(payment));
          });
      return Map.of("outcome", "committed");
    } finally {
      bodies.hasReturned.complete(null);
      bodies.pool.shutdown();
    }
  }

  private Object rest(String way, Runnable pay) {
    var failed = CompletableFuture.failedFuture(new IllegalStateException("no price")).thenRun(pay);
    var unfinished = new CompletableFuture<Void>().thenRun(pay);
    return switch (way) {
      case "throws" -> throw new IllegalStateException("no price");
      case "failed" -> failed;
      case "failed-in-list" -> List.of("order", failed);
      case "failed-in-map" -> Map.of("payment", Optional.of(new Object[] {failed}));
      case "failed-in-record" -> new Receipt(failed);
      case "failed-in-future" -> CompletableFuture.completedFuture(List.of(failed));
      case "failed-stage" -> failed.minimalCompletionStage();
      case "cancelled" -> {
        var task = new FutureTask<Void>(pay, null);
        task.cancel(false);
        yield List.of(task);
      }
      case "unfinished-in-list" -> List.of(unfinished);
      case "late" -> start(after(100), pay);
      case "later-than-the-call" -> start(hasReturned, pay);
      case "failed-in-object" -> new Till(failed);
      case "lazy-stream" -> Stream.of(pay).peek(Runnable::run);
      case "pool-job" -> {
        var unused = hasReturned.thenRunAsync(pay, pool);
        yield null;
      }
      case "starts-a-log-writer" -> {
        pay.run();
        yield start(hasReturned, () -> {});
      }
      case "returns-a-lazy-list" -> {
        pay.run();
        yield new LazyList();
      }
      case "finished" -> {
        var paid = CompletableFuture.runAsync(pay, pool);
        paid.join();
        yield List.of(paid, paid.minimalCompletionStage());
      }
      case "handled" -> {
        pay.run();
        yield failed.handle((value, failure) -> failure);
      }
      case "leaves-other-work" -> {
        pay.run();
        yield start(after(100), () -> {});
      }
      case "starts-a-worker" -> {
        pay.run();
        Thread worker = new Thread(hasReturned::join);
        worker.setDaemon(true);
        worker.start();
        yield null;
      }
      default -> throw new IllegalArgumentException("no such way");
    };
  }

  private static CompletableFuture<Void> after(long ms) {
    return new CompletableFuture<Void>().completeOnTimeout(null, ms, TimeUnit.MILLISECONDS);
  }

  private static String start(CompletableFuture<Void> price, Runnable work) {
    new Thread(
            () -> {
              price.join();
              var unused = CompletableFuture.runAsync(work, Runnable::run);
            })
        .start();
    return "started";
  }
}
