package dev.ledgerline;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Stands between the dispatcher and the application's executor. That may wait for room, refuse a
 * task, or run it in the caller's thread, and none of those may stop the client or fail a commit.
 */
final class Handover implements Executor {
  private final Executor target;
  private final Executor thread =
      new ThreadPoolExecutor(0, 1, 1, SECONDS, new LinkedBlockingQueue<>(), Handover::newThread);

  Handover(Executor target) {
    this.target = target;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> offer(task, Thread.currentThread()));
  }

  private void offer(Runnable task, Thread offerer) {
    // A pool that is shut down may drop a task without a word.
    boolean isGone = target instanceof ExecutorService pool && pool.isShutdown();
    try {
      (isGone ? ForkJoinPool.commonPool() : target)
          .execute(
              () -> {
                if (Thread.currentThread().equals(offerer)) {
                  ForkJoinPool.commonPool().execute(task);
                } else {
                  task.run();
                }
              });
    } catch (RuntimeException | OutOfMemoryError refusal) {
      ForkJoinPool.commonPool().execute(task);
    }
  }

  private static Thread newThread(Runnable work) {
    Thread thread = new Thread(work, "ledgerline-handover");
    thread.setDaemon(true);
    return thread;
  }
}
