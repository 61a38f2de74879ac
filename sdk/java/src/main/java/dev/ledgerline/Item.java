package dev.ledgerline;

import dev.ledgerline.v1.ItemPage;
import java.util.Optional;
import java.util.function.Function;

/** A key, its value or the JSON text of its document, and the commit that last changed it. */
public record Item<T>(String key, T value, Timestamp version) {
  static <T> Optional<Item<T>> ifPresent(
      String key, dev.ledgerline.v1.Item item, Function<dev.ledgerline.v1.Value, T> convert) {
    return item.hasValue()
        ? Optional.of(
            new Item<>(key, convert.apply(item.getValue()), new Timestamp(item.getVersion())))
        : Optional.empty();
  }

  static <T> Page<Item<T>> page(ItemPage page, Function<dev.ledgerline.v1.Value, T> convert) {
    return Page.of(
        page.getItemsList(),
        item -> ifPresent(item.getKey(), item, convert).orElseThrow(),
        page.getNext());
  }
}
