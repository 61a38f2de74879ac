package dev.ledgerline;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A part of a scan. A short or empty page may still have a {@code next}. The last has none. */
public record Page<T>(List<T> items, Optional<String> next) {
  static <M, T> Page<T> of(List<M> messages, Function<M, T> convert, String next) {
    return new Page<>(
        messages.stream().map(convert).toList(),
        next.isEmpty() ? Optional.empty() : Optional.of(next));
  }
}
