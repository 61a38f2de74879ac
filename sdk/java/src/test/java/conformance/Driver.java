package conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.annotations.SerializedName;
import dev.ledgerline.AbortedException;
import dev.ledgerline.Account;
import dev.ledgerline.AccountTerms;
import dev.ledgerline.Committed;
import dev.ledgerline.Condition;
import dev.ledgerline.Documents;
import dev.ledgerline.Entry;
import dev.ledgerline.Item;
import dev.ledgerline.Kv;
import dev.ledgerline.Ledger;
import dev.ledgerline.LedgerlineClient;
import dev.ledgerline.Op;
import dev.ledgerline.OutcomeUnknownException;
import dev.ledgerline.Read;
import dev.ledgerline.Reader;
import dev.ledgerline.RejectedException;
import dev.ledgerline.Results;
import dev.ledgerline.Row;
import dev.ledgerline.Scan;
import dev.ledgerline.Timer;
import dev.ledgerline.TimerItem;
import dev.ledgerline.Timestamp;
import dev.ledgerline.Transaction;
import dev.ledgerline.UnavailableException;
import dev.ledgerline.Value;
import dev.ledgerline.v1.Reason;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The conformance suite's driver of this client. sdk/conformance/README.md has its protocol. */
public final class Driver {
  /** An operation or a read. */
  record Step(
      String op,
      String partition,
      String key,
      String value,
      String body,
      String account,
      String from,
      String to,
      String memo,
      String where,
      @SerializedName("if") String condition,
      String operand,
      long amount,
      long delta,
      long min,
      long max,
      boolean overdraft,
      String currency,
      boolean existOk,
      String after,
      String before,
      boolean reverse,
      boolean dated,
      String state,
      long afterMs,
      List<Step> ops,
      int limit,
      int count,
      Integer listIn,
      String field,
      Integer releaseIn) {}

  record Request(
      boolean placed,
      boolean wrapped,
      int n,
      String call,
      UUID id,
      List<Step> ops,
      List<Step> reads,
      String snapshot,
      String partition,
      String key,
      String sale,
      long most,
      long unixMs,
      int callers,
      int limit,
      String dsn,
      String finisher,
      String traceparent,
      List<String> sql,
      long forMs,
      long timeoutMs,
      long cancelAfterMs) {}

  private static final Gson GSON =
      new GsonBuilder()
          .serializeNulls()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .create();
  private static final Kv SEATS = new Kv("seats");
  private static final Ledger PAYMENTS = new Ledger("payments");
  private static final Documents ORDERS = new Documents("orders");

  private Driver() {}

  public static void main(String[] arguments) {
    PrintStream output = new PrintStream(System.out, true, UTF_8);
    try (LedgerlineClient client = LedgerlineClient.builder().build()) {
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(line -> start(client, GSON.fromJson(line, Request.class), output));
    }
  }

  private static void start(LedgerlineClient client, Request request, PrintStream output) {
    Thread caller =
        new Thread(
            () -> {
              Map<String, Object> said = new HashMap<>(Map.of("n", request.n()));
              try {
                LedgerlineClient traced = client.withTraceparent(request.traceparent());
                said.putAll(
                    perform(traced.withTimeout(Duration.ofMillis(request.timeoutMs())), request));
              } catch (OutcomeUnknownException | RuntimeException failure) {
                said.putAll(failure(failure));
                if (failure instanceof AbortedException abort && request.placed()) {
                  abort.at().ifPresent(at -> said.put("at", shown(at)));
                }
              }
              output.println(GSON.toJson(said));
            });
    caller.start();
    if (request.cancelAfterMs() > 0) {
      CompletableFuture.delayedExecutor(request.cancelAfterMs(), MILLISECONDS)
          .execute(caller::interrupt);
    }
  }

  private static Map<String, ?> perform(LedgerlineClient client, Request request)
      throws OutcomeUnknownException {
    List<Op> ops =
        new ArrayList<>(
            Stream.ofNullable(request.ops()).flatMap(List::stream).map(Driver::op).toList());
    return switch (request.call()) {
      case "new_id" -> Map.of("id", client.newId());
      case "commit" ->
          outcome(request.id() == null ? client.commit(ops) : client.commit(request.id(), ops));
      case "lookup" -> outcome(client.lookup(request.id()));
      case "resolve" -> outcome(client.resolve(request.id()));
      case "read" -> read(client, request);
      case "timestamp_at" ->
          Map.of(
              "timestamp", client.timestampAt(Instant.ofEpochMilli(request.unixMs())).toString());
      case "scan" -> scan(client, request.reads().get(0), ops);
      case "pin" -> Map.of("snapshot", pin(client, request).toString());
      case "unpin" -> {
        client.unpin(request.key());
        yield Map.of();
      }
      case "rows" -> rows(client.at(Timestamp.parse(request.snapshot())), request);
      case "changes" -> changes(client, request);
      case "stray" -> stray(client, request, ops);
      case "body" -> Bodies.run(client, request.key(), ops.get(0), ops.get(1));
      case "postgres" -> WithSql.run(client, request, ops);
      case "count" -> count(client, request, ops);
      default -> new Sale(client, request).run();
    };
  }

  private static Timestamp pin(LedgerlineClient client, Request request) {
    Duration ttl = Duration.ofMillis(request.forMs());
    return request.snapshot() == null
        ? client.pin(request.key(), ttl)
        : client.pin(request.key(), ttl, Timestamp.parse(request.snapshot()));
  }

  private static Map<String, ?> rows(Reader reader, Request request) {
    List<List<?>> rows = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      Scan<?> scan =
          switch (request.key()) {
            case "seats" -> SEATS.rows(part, 3);
            case "orders" -> ORDERS.rows(part, 3);
            default -> PAYMENTS.rows(part, 3);
          };
      reader.scan(scan.limit(request.limit())).forEach(it -> rows.add(row(it)));
    }
    return Map.of("results", rows);
  }

  private static List<?> row(Object found) {
    if (found instanceof Account it) {
      String balance = Long.toString(it.balance());
      return List.of(it.name(), it.currency().orElse(""), balance, it.overdraft());
    }
    Row<?> row = (Row<?>) found;
    Object value = row.item().value();
    if (value instanceof Value.Counter counter) {
      value = Long.toString(counter.count());
    } else if (value instanceof Value.Text text) {
      value = text.text();
    }
    return List.of(row.partition(), row.item().key(), value, row.item().version().toString());
  }

  private static Map<String, ?> changes(LedgerlineClient client, Request request) {
    List<List<?>> heard = new ArrayList<>();
    Timestamp after = Timestamp.parse(request.snapshot());
    String prefix = request.partition();
    try (var feed = prefix == null ? client.changes(after) : client.changesWithin(after, prefix)) {
      while (heard.stream().noneMatch(it -> it.contains(request.id()))) {
        feed.next().transactions().forEach(it -> heard.add(List.of(it.id(), it.ops().size())));
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    return Map.of("results", heard);
  }

  static Map<String, ?> outcome(Committed committed) {
    Map<String, Object> said = new HashMap<>(Map.of("outcome", "committed", "id", committed.id()));
    said.put("timestamp", committed.timestamp().toString());
    if (!committed.claimed().isEmpty()) {
      said.put("claimed", committed.claimed());
    }
    return said;
  }

  private static Map<String, ?> shown(dev.ledgerline.v1.At at) {
    return Map.of(
        "store",
        at.getStore(),
        "shard",
        at.getShard(),
        "partition",
        at.getPartition(),
        "key",
        at.getKey());
  }

  private static Map<String, ?> failure(Throwable failure) {
    String detail = String.valueOf(failure.getMessage());
    if (failure instanceof AbortedException abort) {
      String reason = named(abort.reason());
      return Map.of("outcome", "aborted", "reason", reason, "op", abort.op().orElse(-1));
    } else if (failure instanceof RejectedException rejection) {
      return Map.of("outcome", "rejected", "field", rejection.field());
    } else if (failure instanceof OutcomeUnknownException unknown) {
      return Map.of("outcome", "unknown", "id", unknown.id(), "detail", detail);
    } else if (failure instanceof UnavailableException) {
      return Map.of("outcome", "unavailable", "detail", detail);
    }
    return Map.of("outcome", detail);
  }

  private static String named(Reason reason) {
    return reason.name().replace("REASON_", "").toLowerCase(Locale.ROOT);
  }

  private static Op op(Step step) {
    String partition = step.partition();
    String key = step.key();
    Op op =
        switch (step.op()) {
          case "kv.put" -> SEATS.put(partition, key, step.value());
          case "kv.delete" -> SEATS.delete(partition, key);
          case "kv.check" -> SEATS.check(partition, key, condition(step));
          case "kv.add" -> SEATS.add(partition, key, step.delta(), step.min(), step.max());
          case "kv.claim" -> claim(step);
          case "doc.put" -> ORDERS.put(partition, key, step.body());
          case "doc.patch" -> ORDERS.patch(partition, key, step.body());
          case "doc.delete" -> ORDERS.delete(partition, key);
          case "doc.check" -> ORDERS.check(partition, key, condition(step));
          case "ledger.open" -> open(step);
          case "timer.set" ->
              SEATS.setTimer(
                  partition,
                  key,
                  Duration.ofMillis(step.afterMs()),
                  step.ops().stream().map(Driver::op).toList());
          case "timer.cancel" -> SEATS.cancelTimer(partition, key);
          default -> PAYMENTS.transfer(step.from(), step.to(), step.amount(), step.memo());
        };
    return step.condition() == null || step.op().endsWith("check")
        ? op
        : op.onlyIf(condition(step));
  }

  private static Op claim(Step step) {
    Op claim = SEATS.claim(step.partition(), step.count(), step.from(), step.value());
    claim = step.listIn() == null ? claim : claim.listIn(step.listIn(), step.field());
    return step.releaseIn() == null ? claim : claim.releaseIn(step.releaseIn());
  }

  private static Op open(Step step) {
    if (step.currency() == null) {
      return step.overdraft()
          ? PAYMENTS.openWithOverdraft(step.account())
          : PAYMENTS.open(step.account());
    }
    AccountTerms terms = AccountTerms.PLAIN.withCurrency(step.currency());
    terms = step.overdraft() ? terms.withOverdraft() : terms;
    return PAYMENTS.open(step.account(), step.existOk() ? terms.orExisting() : terms);
  }

  private static Condition condition(Step step) {
    return switch (step.condition()) {
      case "absent" -> Condition.ABSENT;
      case "present" -> Condition.PRESENT;
      case "counter" -> Condition.equalTo(Long.parseLong(step.operand()));
      case "version" -> Condition.version(Timestamp.parse(step.operand()));
      default -> Condition.equalTo(step.operand());
    };
  }

  private static Map<String, ?> read(LedgerlineClient client, Request request) {
    List<Read<?>> reads = new ArrayList<>();
    for (Step step : request.reads()) {
      reads.add(
          switch (step.op()) {
            case "kv.get" -> SEATS.get(step.partition(), step.key());
            case "timer.get" -> SEATS.timer(step.partition(), step.key());
            case "doc.get" -> ORDERS.get(step.partition(), step.key());
            default ->
                step.before() == null
                    ? PAYMENTS.balance(step.account())
                    : PAYMENTS.balanceBefore(step.account(), Timestamp.parse(step.before()));
          });
    }
    Reader reader =
        request.snapshot() == null ? client : client.at(Timestamp.parse(request.snapshot()));
    Results results = reader.readAll(reads);
    return Map.of(
        "snapshot",
        results.snapshot().toString(),
        "results",
        reads.stream().map(read -> shown(results.get(read))).toList());
  }

  private static Object shown(Object found) {
    if (found instanceof Optional<?> optional) {
      return optional.map(Driver::shown).orElse(null);
    } else if (found instanceof OptionalLong balance) {
      return balance.isPresent() ? Long.toString(balance.getAsLong()) : null;
    } else if (found instanceof TimerItem item) {
      return List.of(item.partition(), item.key(), shown(item.timer()));
    } else if (found instanceof Timer timer) {
      String reason = timer.failure().map(it -> named(it.getReason())).orElse("");
      int op = timer.failure().map(it -> it.getOp()).orElse(-1);
      String version = timer.version().toString();
      return Map.of(
          "due_ms", timer.due().toEpochMilli(), "version", version, "reason", reason, "op", op);
    } else if (found instanceof Entry entry) {
      return Stream.of(
              entry.transaction(),
              entry.timestamp(),
              entry.amount(),
              entry.counterparty(),
              entry.memo().orElseThrow())
          .map(Object::toString)
          .toList();
    }
    Item<?> item = (Item<?>) found;
    Map<String, Object> shown =
        new HashMap<>(Map.of("key", item.key(), "version", item.version().toString()));
    if (item.value() instanceof Value.Counter counter) {
      shown.put("counter", Long.toString(counter.count()));
    } else if (item.value() instanceof Value.Text text) {
      shown.put("text", text.text());
    } else {
      shown.put("body", item.value());
    }
    return shown;
  }

  private static Map<String, ?> scan(LedgerlineClient client, Step step, List<Op> meanwhile)
      throws OutcomeUnknownException {
    Scan<?> scan =
        switch (step.op()) {
          case "timer.scan" -> timers(step);
          case "kv.scan" -> SEATS.scan(step.partition());
          case "doc.scan" -> ORDERS.scan(step.partition(), step.where());
          default -> PAYMENTS.entries(step.account());
        };
    scan = step.after() == null ? scan : scan.after(step.after());
    scan = step.before() == null ? scan : scan.before(step.before());
    scan = step.reverse() ? scan.reverse() : scan;
    Stream<?> items = client.scan(scan.limit(step.limit()));
    commitOnce(client, meanwhile);
    return Map.of(
        "results", items.map(it -> step.dated() ? dated((Entry) it) : shown(it)).toList());
  }

  private static Scan<TimerItem> timers(Step step) {
    String name = step.state() == null ? "ANY" : step.state().toUpperCase(Locale.ROOT);
    TimerItem.State state = TimerItem.State.valueOf(name);
    return step.partition() == null
        ? SEATS.allTimers(state)
        : SEATS.timers(step.partition(), state);
  }

  private static Object dated(Entry entry) {
    return List.of(
        entry.memo().orElseThrow(),
        entry.time().orElseThrow().toEpochMilli(),
        entry.app().orElse(""));
  }

  private static Map<String, ?> count(LedgerlineClient client, Request request, List<Op> meanwhile)
      throws OutcomeUnknownException {
    Transaction.Body<Long, OutcomeUnknownException> body =
        transaction -> {
          String text =
              transaction
                  .read(ORDERS.get(request.partition(), request.key()))
                  .orElseThrow()
                  .value();
          // Gson cannot read a number of thousands of digits, so the text is edited in place.
          MatchResult found =
              Pattern.compile("(?<=\"count\":)[0-9]+")
                  .matcher(text)
                  .results()
                  .findFirst()
                  .orElseThrow();
          long count = Long.parseLong(found.group()) + 1;
          if (count > request.most()) {
            throw new IllegalStateException("sold out");
          }
          String edited = text.substring(0, found.start()) + count + text.substring(found.end());
          transaction.write(ORDERS.put(request.partition(), request.key(), edited));
          commitOnce(client, meanwhile);
          if (request.wrapped()) {
            var read = ORDERS.get(request.partition(), request.key());
            CompletableFuture.runAsync(() -> transaction.read(read), Runnable::run).join();
          }
          return count;
        };
    Map<String, Object> said = new HashMap<>(Map.of("outcome", "committed"));
    said.put(
        "value",
        request.id() == null
            ? client.transact(body)
            : client.transact(request.id(), body).orElse(null));
    return said;
  }

  private static Map<String, ?> stray(LedgerlineClient client, Request request, List<Op> ops)
      throws OutcomeUnknownException {
    return client.transact(
        transaction -> {
          ops.forEach(transaction::write);
          var unused = CompletableFuture.runAsync(() -> transaction.readAll(List.of()));
          return new CompletableFuture<Map<String, ?>>()
              .completeOnTimeout(Map.of("outcome", "committed"), request.forMs(), MILLISECONDS)
              .join();
        });
  }

  private static void commitOnce(LedgerlineClient client, List<Op> ops)
      throws OutcomeUnknownException {
    if (!ops.isEmpty()) {
      client.commit(ops);
      ops.clear();
    }
  }

  private static final class Sale {
    private final LedgerlineClient client;
    private final Request request;
    private final long endMs;
    private final LongAdder committed = new LongAdder();
    private final Queue<Map<String, ?>> failures = new ConcurrentLinkedQueue<>();
    private final Semaphore finished = new Semaphore(0);

    Sale(LedgerlineClient client, Request request) {
      this.client = client;
      this.request = request;
      endMs = System.currentTimeMillis() + request.forMs();
    }

    Map<String, ?> run() {
      IntStream.range(0, request.callers()).forEach(caller -> buy(caller, 0));
      finished.acquireUninterruptibly(request.callers());
      return Map.of("committed", committed.sum(), "failures", failures);
    }

    private void buy(int caller, int n) {
      if (System.currentTimeMillis() >= endMs) {
        finished.release();
        return;
      }
      ThreadLocalRandom random = ThreadLocalRandom.current();
      String event = request.sale() + "/event-" + (int) (64 * Math.pow(random.nextDouble(), 3));
      String buyer = request.sale() + "/buyer-" + random.nextInt(1000);
      String order = caller + "-" + n;
      String body = GSON.toJson(Map.of("event", event, "total", 4500));
      List<Op> checkout =
          List.of(
              SEATS.put(event, order, buyer).onlyIf(Condition.ABSENT),
              PAYMENTS.transfer(buyer, event, 4500),
              ORDERS.put(buyer, order, body).onlyIf(Condition.ABSENT));
      var unused =
          client
              .commitAsync(checkout)
              .whenComplete(
                  (done, failure) -> {
                    if (failure == null) {
                      committed.increment();
                    } else {
                      failures.add(failure(failure.getCause()));
                    }
                    buy(caller, n + 1);
                  });
    }
  }
}
