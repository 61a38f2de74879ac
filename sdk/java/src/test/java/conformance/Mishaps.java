package conformance;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.ledgerline.Kv;
import dev.ledgerline.LedgerlineClient;
import dev.ledgerline.Op;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;

/** Has the mishap that its argument names, and commits once more after a line of input. */
public final class Mishaps {
  private static final List<Op> SALE = List.of(new Kv("seats").add("mishaps", "sold", 1));

  private Mishaps() {}

  public static void main(String[] arguments) throws Exception {
    RejectedExecutionHandler whenFull =
        arguments[0].equals("executor-waits")
            ? Mishaps::waitForRoom
            : new ThreadPoolExecutor.CallerRunsPolicy();
    var pool = new ThreadPoolExecutor(2, 2, 0, SECONDS, new ArrayBlockingQueue<>(2), whenFull);
    try (var client =
        LedgerlineClient.builder().executor(pool).timeout(Duration.ofSeconds(30)).build()) {
      client.commit(SALE);
      if (arguments[0].equals("no-memory")) {
        fillHeapBriefly();
      } else {
        Stream.generate(() -> client.commitAsync(SALE).thenRun(() -> client.readAll(List.of())))
            .limit(100)
            .toList()
            .forEach(CompletableFuture::join);
      }
      System.out.println("ready");
      System.in.read();
      client.commit(SALE);
      System.out.println("committed");
    } finally {
      pool.shutdown();
    }
  }

  private static void waitForRoom(Runnable task, ThreadPoolExecutor pool) {
    try {
      pool.getQueue().put(task);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  private static void fillHeapBriefly() throws InterruptedException {
    Thread.sleep(1);
    Object[] report = null;
    for (int size = 1 << 20; size > 0; ) {
      try {
        Object[] more = new Object[size];
        more[0] = report;
        report = more;
      } catch (OutOfMemoryError full) {
        size /= 2;
      }
    }
    try {
      Thread.sleep(500);
    } finally {
      Reference.reachabilityFence(report);
    }
  }
}
