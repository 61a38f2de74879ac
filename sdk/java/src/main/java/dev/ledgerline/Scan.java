package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import java.util.Optional;

/** A question whose answer comes in pages. It never changes once made. */
public final class Scan<T> {
  private static final int DEFAULT_LIMIT = 100;

  /** Asks for one page. */
  interface Pager<T> {
    Read<Page<T>> page(Optional<String> after, int limit);
  }

  private final Pager<T> pager;
  private final Optional<String> after;
  private final int limit;

  Scan(Pager<T> pager) {
    this(pager, Optional.empty(), DEFAULT_LIMIT);
  }

  private Scan(Pager<T> pager, Optional<String> after, int limit) {
    this.pager = pager;
    this.after = after;
    this.limit = limit;
  }

  /** Returns the scan from after a key, or after an earlier page's {@link Page#next}. */
  public Scan<T> after(String next) {
    return new Scan<>(pager, Optional.of(whole(next)), limit);
  }

  /** Returns the scan with at most so many items in each page. The default is 100. */
  public Scan<T> limit(int items) {
    return new Scan<>(pager, after, items);
  }

  /** Asks for the scan's first page. */
  public Read<Page<T>> page() {
    return pager.page(after, limit);
  }
}
