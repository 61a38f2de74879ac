package dev.ledgerline;

import dev.ledgerline.v1.TimerScan;
import java.util.Optional;

/** A timer, and where it is. */
public record TimerItem(String partition, String key, Timer timer) {
  /** Which timers a scan lists. A timer has failed if its transaction was refused. */
  public enum State {
    ANY,
    PENDING,
    FAILED
  }

  static Scan<TimerItem> scan(String store, Optional<String> partition, State state) {
    return new Scan<>(
        range -> {
          if (range.reverse() || range.before().isPresent()) {
            throw new IllegalArgumentException("neither before nor reverse applies to timers");
          }
          TimerScan.Builder scan = TimerScan.newBuilder().setLimit(range.limit());
          partition.ifPresent(scan::setPartition);
          range.after().ifPresent(scan::setAfter);
          if (!state.equals(State.ANY)) {
            scan.setFailed(state.equals(State.FAILED));
          }
          return new Read<>(
              Read.in(store).setTimerScan(scan).build(),
              answer ->
                  Page.of(
                      answer.getTimerScan().getItemsList(),
                      TimerItem::of,
                      answer.getTimerScan().getNext()));
        });
  }

  private static TimerItem of(dev.ledgerline.v1.TimerItem item) {
    Timer timer = Timer.of(item.getTimer()).orElseThrow();
    return new TimerItem(item.getPartition(), item.getKey(), timer);
  }
}
