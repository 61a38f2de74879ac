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
import java.util.function.Function;

/**
 * The work that a body's value carries: futures and stages, alone or in collections, maps, arrays,
 * optionals and records. Other objects stay closed, since they may lead anywhere. So do collections
 * other than the JDK's and Guava's, which may fetch their elements from a database.
 */
final class ReturnedWork {
  private static final ClassValue<Function<Object, Collection<?>>> OPENERS =
      new ClassValue<>() {
        @Override
        protected Function<Object, Collection<?>> computeValue(Class<?> type) {
          return openerOf(type);
        }
      };

  private static final Function<Object, Collection<?>> CLOSED = ReturnedWork::nothing;

  private ReturnedWork() {}

  /** Throws unless all of it has succeeded. */
  static void check(Object value) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> unopened = new ArrayList<>(Collections.singleton(value));
    while (!unopened.isEmpty()) {
      Object it = unopened.remove(unopened.size() - 1);
      var opener = it == null ? CLOSED : OPENERS.get(it.getClass());
      if (opener != CLOSED && seen.add(it)) {
        unopened.addAll(opener.apply(it));
      }
    }
  }

  static IllegalStateException unfinished() {
    return new IllegalStateException(
        "the body returned before its work had ended, so nothing was written");
  }

  private static Function<Object, Collection<?>> openerOf(Class<?> type) {
    if (CompletionStage.class.isAssignableFrom(type)) {
      return it -> Collections.singleton(result(futureOf((CompletionStage<?>) it)));
    } else if (Future.class.isAssignableFrom(type)) {
      return it -> Collections.singleton(result((Future<?>) it));
    } else if (Object[].class.isAssignableFrom(type)) {
      return it -> Arrays.asList((Object[]) it);
    } else if (type.isRecord()) {
      List<Field> fields = componentsOf(type);
      return fields.isEmpty() ? CLOSED : it -> valuesOf(fields, it);
    } else if (!isStandard(type)) {
      return CLOSED;
    } else if (Collection.class.isAssignableFrom(type)) {
      return it -> (Collection<?>) it;
    } else if (Map.class.isAssignableFrom(type)) {
      return it ->
          List.of(((Map<?, ?>) it).keySet().toArray(), ((Map<?, ?>) it).values().toArray());
    } else if (Map.Entry.class.isAssignableFrom(type)) {
      return it ->
          Arrays.asList(((Map.Entry<?, ?>) it).getKey(), ((Map.Entry<?, ?>) it).getValue());
    } else if (type == Optional.class) {
      return it -> ((Optional<?>) it).stream().toList();
    } else if (type == AtomicReference.class) {
      return it -> Collections.singleton(((AtomicReference<?>) it).get());
    }
    return CLOSED;
  }

  private static Collection<?> nothing(Object unused) {
    return List.of();
  }

  /** A subclass of {@code ArrayList} is, but not one of {@code AbstractList}. */
  private static boolean isStandard(Class<?> type) {
    while (!type.getName().startsWith("java.")) {
      if (type.getName().startsWith("com.google.common.collect.")) {
        return true;
      }
      type = type.getSuperclass();
    }
    return type != Object.class && !Modifier.isAbstract(type.getModifiers());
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
  private static List<Field> componentsOf(Class<?> record) {
    return Arrays.stream(record.getDeclaredFields())
        .filter(it -> !it.getType().isPrimitive() && it.getType() != String.class)
        .filter(it -> !Modifier.isStatic(it.getModifiers()) && it.trySetAccessible())
        .toList();
  }

  private static List<Object> valuesOf(List<Field> fields, Object record) {
    List<Object> values = new ArrayList<>(fields.size());
    for (Field field : fields) {
      try {
        values.add(field.get(record));
      } catch (IllegalAccessException impossible) {
        throw new AssertionError("the field was made accessible", impossible);
      }
    }
    return values;
  }
}
