package dev.ledgerline;

import static dev.ledgerline.Texts.whole;

import dev.ledgerline.v1.Empty;
import dev.ledgerline.v1.Get;
import dev.ledgerline.v1.KvAdd;
import dev.ledgerline.v1.KvClaim;
import dev.ledgerline.v1.KvOp;
import dev.ledgerline.v1.TimerSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A key-value store: strings and bounded counters, ordered by key within a partition. */
public record Kv(String name) {
  /** Sets a key to a string. */
  public Op put(String partition, String key, String value) {
    return op(partition, key, KvOp.newBuilder().setPut(whole(value)));
  }

  /** Removes a key, if it exists. */
  public Op delete(String partition, String key) {
    return op(partition, key, KvOp.newBuilder().setDelete(Empty.getDefaultInstance()));
  }

  /** Changes nothing: the operation is its condition. */
  public Op check(String partition, String key, Condition condition) {
    return op(partition, key, KvOp.newBuilder().setCheck(Empty.getDefaultInstance()))
        .onlyIf(condition);
  }

  /** Adds to a counter. A missing key counts as 0. */
  public Op add(String partition, String key, long delta) {
    return op(partition, key, KvOp.newBuilder().setAdd(KvAdd.newBuilder().setDelta(delta)));
  }

  /** Adds to a counter, within inclusive bounds on the result. */
  public Op add(String partition, String key, long delta, long min, long max) {
    return op(
        partition,
        key,
        KvOp.newBuilder().setAdd(KvAdd.newBuilder().setDelta(delta).setMin(min).setMax(max)));
  }

  /**
   * Puts {@code value} in the best {@code count} adjacent seats that hold {@code from}, or aborts
   * the transaction with {@code REASON_NONE_LEFT}. It must be the first operation. {@link
   * Committed#claimed} says which seats they were. See also {@link Op#listIn} and {@link
   * Op#releaseIn}.
   */
  public Op claim(String partition, int count, String from, String value) {
    KvClaim.Builder claim = KvClaim.newBuilder().setPartition(whole(partition)).setCount(count);
    return new Op(Op.in(name).setClaim(claim.setFrom(whole(from)).setValue(whole(value))).build());
  }

  /** Asks for a key. */
  public Read<Optional<Item<Value>>> get(String partition, String key) {
    return new Read<>(
        Read.in(name).setKvGet(place(partition, key)).build(),
        answer -> Item.ifPresent(key, answer.getKvGet(), Kv::valueOf));
  }

  /** Asks for a partition's keys, in order. */
  public Scan<Item<Value>> scan(String partition) {
    return new Scan<>(
        range -> {
          var scan = dev.ledgerline.v1.Scan.newBuilder().setPartition(whole(partition));
          scan.setLimit(range.limit()).setReverse(range.reverse());
          range.after().ifPresent(scan::setAfter);
          range.before().ifPresent(scan::setBefore);
          return new Read<>(
              Read.in(name).setKvScan(scan).build(),
              answer -> Item.page(answer.getKvScan(), Kv::valueOf));
        });
  }

  /**
   * Commits the operations later, all or nothing, unless it is cancelled. The wait counts from the
   * transaction's arrival, or from its id's date if that is later. It fails if the key has a timer.
   */
  public Op setTimer(String partition, String key, Duration after, List<Op> ops) {
    if (after.isNegative()) {
      throw new IllegalArgumentException("a timer's wait must not be negative");
    }
    TimerSet.Builder set = TimerSet.newBuilder().setPartition(whole(partition)).setKey(whole(key));
    ops.forEach(op -> set.addOps(op.message()));
    return new Op(
        Op.in(name).setTimerSet(set.setAfterMs(after.plusNanos(999_999).toMillis())).build());
  }

  /** Removes a timer. It fails if the timer has fired, or there is none. */
  public Op cancelTimer(String partition, String key) {
    return new Op(Op.in(name).setTimerCancel(place(partition, key)).build());
  }

  /** Asks for a timer. The answer is empty if it has fired, was cancelled, or was never set. */
  public Read<Optional<Timer>> timer(String partition, String key) {
    return new Read<>(
        Read.in(name).setTimerGet(place(partition, key)).build(),
        answer -> Timer.of(answer.getTimer()));
  }

  /** Asks for a partition's timers, in order of key. */
  public Scan<TimerItem> timers(String partition, TimerItem.State state) {
    return TimerItem.scan(name, Optional.of(whole(partition)), state);
  }

  /** Asks for the whole store's timers, in no order. */
  public Scan<TimerItem> allTimers(TimerItem.State state) {
    return TimerItem.scan(name, Optional.empty(), state);
  }

  /**
   * Asks for one of so many parts of the whole store, counted from 0, in no order. Read the parts
   * side by side, at a snapshot from {@link LedgerlineClient#pin}.
   */
  public Scan<Row<Value>> rows(int part, int parts) {
    return Scan.ofStore(name, part, parts, row -> Row.of(row, valueOf(row.getValue())));
  }

  private static Get.Builder place(String partition, String key) {
    return Get.newBuilder().setPartition(whole(partition)).setKey(whole(key));
  }

  private Op op(String partition, String key, KvOp.Builder change) {
    return new Op(
        Op.in(name).setKv(change.setPartition(whole(partition)).setKey(whole(key))).build());
  }

  private static Value valueOf(dev.ledgerline.v1.Value value) {
    return value.hasCounter()
        ? new Value.Counter(value.getCounter())
        : new Value.Text(value.getText());
  }
}
