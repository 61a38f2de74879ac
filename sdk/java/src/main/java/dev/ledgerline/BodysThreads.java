package dev.ledgerline;

import java.lang.StackWalker.StackFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The threads that a body's own code makes. A pool's or a library's do not count: they are meant to
 * outlive whoever first needed them.
 *
 * <p>Java tells of a new thread only by asking what it inherits, and does not say which it is. But
 * ids are given in order, so it is the neighbour of one that is made at that moment.
 */
final class BodysThreads implements AutoCloseable {
  private static final InheritableThreadLocal<BodysThreads> CURRENT =
      new InheritableThreadLocal<>() {
        @Override
        protected BodysThreads childValue(BodysThreads parent) {
          return parent != null && parent.noteBirth() ? parent : null;
        }
      };

  /** Before Java 19 a thread gets its id after its inheritance, and since then before it. */
  private static final int NEIGHBOUR = Runtime.version().feature() < 19 ? 1 : -1;

  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** A thread that is made within one of these methods is a pool's, or a class's. */
  private static final Set<String> LASTING =
      Set.of("newThread", "addWorker", "createWorker", "<clinit>");

  private final boolean isDaemon = Thread.currentThread().isDaemon();
  private final BodysThreads outer = CURRENT.get();
  private final Class<?> body;
  private final Set<Long> ids = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /** Watches the calling thread, and those that it makes, until it is closed. */
  BodysThreads(Class<?> body) {
    this.body = body;
    CURRENT.set(this);
  }

  /** Returns those that have been started and have not ended. */
  List<Thread> running() {
    if (ids.isEmpty()) {
      return List.of();
    }
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    Thread[] all = new Thread[2 * root.activeCount() + 16];
    // One that has been made a daemon is meant to run in the background.
    return Arrays.stream(all, 0, root.enumerate(all))
        .filter(it -> ids.contains(it.getId()) && (isDaemon || !it.isDaemon()))
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    CURRENT.set(outer);
  }

  /**
   * The marker is made as near as can be to the thread's own id, so that no other comes between.
   */
  private boolean noteBirth() {
    long earlyId = NEIGHBOUR < 0 ? markerId() : 0;
    if (isClosed || !WALKER.walk(this::isMadeByTheApplication)) {
      return false;
    }
    ids.add((NEIGHBOUR < 0 ? earlyId : markerId()) + NEIGHBOUR);
    return true;
  }

  private static long markerId() {
    return new Thread(null, null, "ledgerline-marker", 0, false).getId();
  }

  private boolean isMadeByTheApplication(Stream<StackFrame> stack) {
    List<StackFrame> makers =
        stack
            .dropWhile(it -> it.getDeclaringClass() != Thread.class)
            .dropWhile(it -> it.getClassName().startsWith("java.lang."))
            .takeWhile(it -> it.getDeclaringClass() != Transaction.class)
            .toList();
    return !makers.isEmpty()
        && makers.get(0).getDeclaringClass().getProtectionDomain() == body.getProtectionDomain()
        && makers.stream().noneMatch(it -> LASTING.contains(it.getMethodName()));
  }
}
