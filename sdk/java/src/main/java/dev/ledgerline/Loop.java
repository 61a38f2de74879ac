package dev.ledgerline;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs tasks and a periodic sweep, and outlasts whatever they throw. A scheduled
 * executor would not do: it allocates in order to wait, so a moment without memory can end its
 * thread or its schedule.
 */
final class Loop implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread = new Thread(this::run, "ledgerline-dispatcher");
  private final Runnable sweep;
  private final Runnable recover;
  private boolean isStopped;
  private Throwable mishap;

  /** {@code recover} follows anything that was cut short, and is repeated until it succeeds. */
  Loop(Runnable sweep, Runnable recover) {
    this.sweep = sweep;
    this.recover = recover;
  }

  void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** Only a task may call this. */
  void stop() {
    isStopped = true;
  }

  /** Returns what was thrown. Only {@code recover} may call this. */
  Throwable mishap() {
    return mishap;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    LockSupport.unpark(thread);
  }

  private void run() {
    long nextSweep = System.nanoTime();
    while (!isStopped) {
      try {
        if (mishap != null) {
          LockSupport.parkNanos(Link.SWEEP);
          recover.run();
          mishap = null;
        } else if (System.nanoTime() - nextSweep >= 0) {
          sweep.run();
          nextSweep = System.nanoTime() + Link.SWEEP;
        } else if (tasks.isEmpty()) {
          // An interrupt that is left standing would end every wait at once.
          Thread.interrupted();
          LockSupport.parkNanos(nextSweep - System.nanoTime());
        } else {
          tasks.remove().run();
        }
      } catch (RuntimeException | Error thrown) {
        mishap = thrown;
      }
    }
  }
}
