package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import dev.ledgerline.v1.StoreScan;
import java.util.Optional;
import java.util.function.Function;

/** A question whose answer comes in pages. It never changes once made. */
public final class Scan<T> {
  private static final int DEFAULT_LIMIT = 100;

  record Range(Optional<String> after, Optional<String> before, boolean reverse, int limit) {}

  /** Asks for one page. */
  interface Pager<T> {
    Read<Page<T>> page(Range range);
  }

  private final Pager<T> pager;
  private final Range range;

  Scan(Pager<T> pager) {
    this(pager, new Range(Optional.empty(), Optional.empty(), false, DEFAULT_LIMIT));
  }

  private Scan(Pager<T> pager, Range range) {
    this.pager = pager;
    this.range = range;
  }

  static <T> Scan<T> ofStore(
      String store, int part, int parts, Function<dev.ledgerline.v1.Row, T> convert) {
    return new Scan<>(
        range -> {
          if (range.reverse || range.before.isPresent()) {
            throw new IllegalArgumentException(
                "a store's rows have no order, so neither before nor reverse applies");
          }
          StoreScan.Builder scan = StoreScan.newBuilder().setPart(part).setParts(parts);
          range.after.ifPresent(scan::setAfter);
          return new Read<>(
              Read.in(store).setStoreScan(scan.setLimit(range.limit)).build(),
              answer ->
                  Page.of(
                      answer.getStoreScan().getItemsList(),
                      convert,
                      answer.getStoreScan().getNext()));
        });
  }

  /** Returns the scan from after a key, or after an earlier page's {@link Page#next}. */
  public Scan<T> after(String next) {
    return new Scan<>(
        pager, new Range(Optional.of(whole(next)), range.before, range.reverse, range.limit));
  }

  /** Returns the scan up to before a key. For entries, either bound may be a timestamp's text. */
  public Scan<T> before(String key) {
    return new Scan<>(
        pager, new Range(range.after, Optional.of(whole(key)), range.reverse, range.limit));
  }

  /** Returns the scan from its end to its start. A page's next is then for {@link #before}. */
  public Scan<T> reverse() {
    return new Scan<>(pager, new Range(range.after, range.before, true, range.limit));
  }

  /** Returns the scan with at most so many items in each page. The default is 100. */
  public Scan<T> limit(int items) {
    return new Scan<>(pager, new Range(range.after, range.before, range.reverse, items));
  }

  /** Asks for the scan's first page. */
  public Read<Page<T>> page() {
    return pager.page(range);
  }

  Scan<T> from(String next) {
    return range.reverse ? before(next) : after(next);
  }
}
