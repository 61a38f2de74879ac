package dev.ledgerline;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The work that a body's value carries: futures and stages, alone or in collections, maps, arrays,
 * optionals and records. Other objects stay closed, since they may lead anywhere.
 */
final class ReturnedWork {
  private ReturnedWork() {}

  /** Throws unless all of it has succeeded. */
  static void check(Object value) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> unopened = new ArrayList<>(Collections.singleton(value));
    while (!unopened.isEmpty()) {
      Object it = unopened.remove(unopened.size() - 1);
      if (it != null && !(it instanceof String || it instanceof Number) && seen.add(it)) {
        unopened.addAll(contents(it));
      }
    }
  }

  static IllegalStateException unfinished() {
    return new IllegalStateException(
        "the body returned before its work had ended, so nothing was written");
  }

  private static Collection<?> contents(Object it) {
    if (it instanceof CompletionStage<?> stage) {
      return Collections.singleton(result(futureOf(stage)));
    } else if (it instanceof Future<?> future) {
      return Collections.singleton(result(future));
    } else if (it instanceof Collection<?> collection) {
      return collection;
    } else if (it instanceof Map<?, ?> map) {
      return map.entrySet();
    } else if (it instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    } else if (it instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (it instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (it instanceof AtomicReference<?> reference) {
      return Collections.singleton(reference.get());
    }
    return it instanceof Record ? components(it) : List.of();
  }

  /** A stage need not be a future, and a minimal one throws if it is asked whether it is done. */
  private static Future<?> futureOf(CompletionStage<?> stage) {
    try {
      return stage.toCompletableFuture();
    } catch (UnsupportedOperationException unsupported) {
      CompletableFuture<Object> copy = new CompletableFuture<>();
      var unused =
          stage.handle(
              (value, failure) ->
                  failure == null ? copy.complete(value) : copy.completeExceptionally(failure));
      return copy;
    }
  }

  private static Object result(Future<?> future) {
    if (!future.isDone()) {
      throw unfinished();
    }
    try {
      return future.get();
    } catch (ExecutionException | CancellationException failure) {
      Throwable cause = failure instanceof ExecutionException ? failure.getCause() : failure;
      throw new IllegalStateException("the body's work failed, so nothing was written", cause);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted, so nothing was written", interrupt);
    }
  }

  /** None of a record that its module keeps closed. */
  private static List<Object> components(Object record) {
    List<Object> components = new ArrayList<>();
    for (Field field : record.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
        try {
          components.add(field.get(record));
        } catch (IllegalAccessException impossible) {
          throw new AssertionError("the field was made accessible", impossible);
        }
      }
    }
    return components;
  }
}
