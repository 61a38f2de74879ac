package dev.ledgerline;

/** An item of a whole store, and its partition. */
public record Row<T>(String partition, Item<T> item) {
  static <T> Row<T> of(dev.ledgerline.v1.Row row, T value) {
    return new Row<>(
        row.getPartition(), new Item<>(row.getKey(), value, new Timestamp(row.getVersion())));
  }
}
