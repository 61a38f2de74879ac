package dev.ledgerline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.util.concurrent.ThreadLocalRandom;

/** Paces new tries, each under a new id. Only an abort, which is final, allows one. */
final class Retries {
  private final long deadline;
  private int tries;
  private ByteString retryOf = ByteString.EMPTY;

  Retries(long deadline) {
    this.deadline = deadline;
  }

  /**
   * Returns 5 to 10 ms at first, doubling up to 640 ms. It is random, so that calls that were
   * refused together do not come back together.
   */
  static long backOffNanos(int tries) {
    long least = MILLISECONDS.toNanos(5) << Math.min(tries, 6);
    return least + ThreadLocalRandom.current().nextLong(least);
  }

  /** Throws the abort if there is to be no further try. */
  long pauseNanosAfter(AbortedException abort) {
    long pause = backOffNanos(tries++);
    if (!abort.isTransient() || deadline - System.nanoTime() < pause + PendingCall.ANSWER_MARGIN) {
      throw abort;
    }
    // A cluster that says where takes the link too.
    if (abort.at().isPresent() || !retryOf.isEmpty()) {
      retryOf = abort.id().map(Ids::bytes).orElse(retryOf);
    }
    return pause;
  }

  /**
   * Returns the id that the next try names, so that an explanation leads to it. It may be empty.
   */
  ByteString retryOf() {
    return retryOf;
  }

  void sleepAfter(AbortedException abort) {
    try {
      NANOSECONDS.sleep(pauseNanosAfter(abort));
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw abort;
    }
  }
}
