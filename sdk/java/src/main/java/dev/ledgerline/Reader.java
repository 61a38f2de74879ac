package dev.ledgerline;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Answers reads: a client, a client at a snapshot, or a transaction. */
public abstract class Reader {
  Reader() {}

  /** Answers every read as of one instant. */
  public abstract Results readAll(List<? extends Read<?>> reads);

  /** Answers one read. */
  public final <T> T read(Read<T> read) {
    return readAll(List.of(read)).get(read);
  }

  /** Returns the items of every page, as of the first. Later pages are read as they are needed. */
  public final <T> Stream<T> scan(Scan<T> scan) {
    Read<Page<T>> first = scan.page();
    Results results = readAll(List.of(first));
    Reader rest = pinned(results.snapshot());
    return Stream.iterate(
            results.get(first),
            Objects::nonNull,
            page -> page.next().map(next -> rest.read(scan.from(next).page())).orElse(null))
        .flatMap(page -> page.items().stream());
  }

  /** Returns a reader that goes on at the snapshot of one of this reader's answers. */
  Reader pinned(Timestamp snapshot) {
    return this;
  }
}
