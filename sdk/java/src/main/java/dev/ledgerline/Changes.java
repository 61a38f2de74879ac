package dev.ledgerline;

import dev.ledgerline.v1.ChangePage;
import java.util.List;
import java.util.UUID;

/**
 * A page of the change feed, in commit order. Nothing else has committed, or ever will, at or below
 * {@code through}, which is the cursor to save.
 */
public record Changes(List<Change> transactions, Timestamp through) {
  /** A committed transaction, with its operations on the stores that were asked for. */
  public record Change(UUID id, Timestamp timestamp, List<dev.ledgerline.v1.Op> ops) {
    private static Change of(dev.ledgerline.v1.Change it) {
      return new Change(Ids.uuid(it.getId()), new Timestamp(it.getTimestamp()), it.getOpsList());
    }
  }

  static Changes of(ChangePage page) {
    List<Change> transactions = page.getTransactionsList().stream().map(Change::of).toList();
    return new Changes(transactions, new Timestamp(page.getThrough()));
  }
}
