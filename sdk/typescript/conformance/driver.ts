/** The conformance suite's driver of this client. sdk/conformance/README.md has its protocol. */

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import * as ledgerline from "../src/index.js";
import { runBody } from "./bodies.js";

type Text =
  | "op"
  | "partition"
  | "key"
  | "value"
  | "body"
  | "account"
  | "from"
  | "to"
  | "memo"
  | "where"
  | "operand"
  | "amount"
  | "delta"
  | "min"
  | "max";

/** An operation or a read. Each has only the fields that it needs. */
interface Step extends Record<Text, string> {
  if?: "absent" | "present" | "text" | "counter" | "document" | "version";
  overdraft: boolean;
  limit: number;
  currency?: string;
  exist_ok?: boolean;
  after?: string;
  before?: string;
  reverse?: boolean;
  dated?: boolean;
  state?: "pending" | "failed";
  after_ms: number;
  ops: Step[];
  count: number;
  list_in?: number;
  field: string;
  release_in?: number;
}

interface Request extends Record<"call" | "id" | "partition" | "key" | "sale", string> {
  n: number;
  placed?: boolean;
  wrapped?: boolean;
  traceparent?: string;
  ops?: Step[];
  reads: [Step];
  snapshot?: string;
  most: number;
  unix_ms: number;
  callers: number;
  limit: number;
  for_ms: number;
  timeout_ms: number;
  cancel_after_ms?: number;
}

const seats = new ledgerline.Kv("seats");
const payments = new ledgerline.Ledger("payments");
const orders = new ledgerline.Documents("orders");
const client = new ledgerline.Client();

function condition<T>(step: Step, parse: (text: string) => T): ledgerline.Condition<T> | undefined {
  if (!step.if || step.if === "absent" || step.if === "present") return step.if;
  return step.if === "version" ? { version: step.operand } : { equals: parse(step.operand) };
}

function op(step: Step): ledgerline.Op {
  const { partition, key } = step;
  const onKey = () => ({ if: condition(step, (it) => (step.if === "counter" ? BigInt(it) : it)) });
  const onDocument = () => ({ if: condition(step, ledgerline.parseJson) });
  switch (step.op) {
    case "kv.put":
      return seats.put(partition, key, step.value, onKey());
    case "kv.delete":
      return seats.delete(partition, key, onKey());
    case "kv.check":
      return seats.check(partition, key, onKey().if ?? "present");
    case "kv.add":
      return seats.add(partition, key, BigInt(step.delta), {
        min: BigInt(step.min),
        max: BigInt(step.max),
      });
    case "kv.claim":
      return seats.claim(partition, step.count, {
        from: step.from,
        value: step.value,
        listIn: step.list_in === undefined ? undefined : { op: step.list_in, field: step.field },
        releaseIn: step.release_in,
      });
    case "doc.put":
      return orders.put(partition, key, ledgerline.parseJson(step.body), onDocument());
    case "doc.patch":
      return orders.patch(partition, key, ledgerline.parseJson(step.body), onDocument());
    case "doc.delete":
      return orders.delete(partition, key, onDocument());
    case "doc.check":
      return orders.check(partition, key, onDocument().if ?? "present");
    case "timer.set":
      return seats.setTimer(partition, key, step.after_ms, step.ops.map(op));
    case "timer.cancel":
      return seats.cancelTimer(partition, key);
    case "ledger.open":
      return payments.open(step.account, {
        overdraft: step.overdraft,
        currency: step.currency,
        existOk: step.exist_ok,
      });
    default:
      return payments.transfer(step.from, step.to, BigInt(step.amount), { memo: step.memo });
  }
}

type Found =
  | ledgerline.Item<unknown>
  | ledgerline.Entry
  | ledgerline.Timer
  | ledgerline.TimerItem
  | bigint
  | undefined;

function get({ op, partition, key, account, before }: Step): ledgerline.Read<Found> {
  if (op === "timer.get") return seats.timer(partition, key);
  if (op === "ledger.balance") return payments.balance(account, { before });
  return (op === "kv.get" ? seats : orders).get(partition, key);
}

function scan(step: Step): ledgerline.Scan<Found> {
  const { op, partition, account, where, limit, after, before, reverse } = step;
  const page = { limit, after, before, reverse };
  if (op === "ledger.entries") return payments.entries(account, page);
  if (op === "timer.scan") return seats.timers({ partition, state: step.state, limit });
  if (op === "kv.scan") return seats.scan(partition, page);
  return orders.scan(partition, { ...page, where: JSON.parse(where) });
}

function shown(step: Step, it: Found): unknown {
  if (typeof it !== "object") return it?.toString() ?? null;
  if ("due" in it) {
    const { reason = "", op = -1 } = it.failure ?? {};
    const timer = { due_ms: it.due.getTime(), version: it.version, reason, op };
    return "partition" in it ? [it.partition, it.key, timer] : timer;
  }
  if ("amount" in it && step.dated) return [it.memo, it.time?.getTime(), it.app ?? ""];
  if ("amount" in it)
    return [it.transaction, it.timestamp, `${it.amount}`, it.counterparty, it.memo];
  const { key, value, version } = it;
  if (step.op.startsWith("doc.")) return { key, version, body: ledgerline.stringifyJson(value) };
  return { key, version, [typeof value === "string" ? "text" : "counter"]: `${value}` };
}

async function perform(request: Request): Promise<object> {
  const { id, reads, cancel_after_ms } = request;
  const ops = request.ops?.map(op) ?? [];
  const signal = cancel_after_ms ? AbortSignal.timeout(cancel_after_ms) : undefined;
  const options = { timeoutMs: request.timeout_ms, signal };
  const committing = { ...options, id, traceparent: request.traceparent };
  switch (request.call) {
    case "new_id":
      return { id: client.newId() };
    case "commit":
      return { outcome: "committed", ...(await client.commit(ops, committing)) };
    case "lookup":
    case "resolve":
      return { outcome: "committed", ...(await client[request.call](id, options)) };
    case "read": {
      const at = { ...options, snapshot: request.snapshot };
      const { snapshot, results } = await client.readAll(reads.map(get), at);
      return { snapshot, results: reads.map((step, index) => shown(step, results[index])) };
    }
    case "timestamp_at":
      return { timestamp: await client.timestampAt(new Date(request.unix_ms), options) };
    case "scan": {
      const results = [];
      for await (const item of client.scan(scan(reads[0]), options)) {
        if (ops.length > 0) await client.commit(ops.splice(0), options);
        results.push(shown(reads[0], item));
      }
      return { results };
    }
    case "pin": {
      const at = { ...options, snapshot: request.snapshot };
      return { snapshot: await client.pin(request.key, request.for_ms, at) };
    }
    case "unpin":
      await client.unpin(request.key, options);
      return {};
    case "rows":
      return { results: await rows(request, { ...options, snapshot: request.snapshot }) };
    case "changes": {
      const results = [];
      for await (const { transactions } of client.changes({
        ...options,
        after: request.snapshot,
        partitionPrefix: request.partition,
      })) {
        results.push(...transactions.map((it) => [it.id, it.ops.length]));
        if (transactions.some((it) => it.id === id)) break;
      }
      return { results };
    }
    case "stray":
      return client.transact((transaction) => {
        transaction.write(...ops);
        transaction.readAll([]).catch(() => {});
        return sleep(request.for_ms, { outcome: "committed" });
      }, options);
    case "body":
      return runBody(client, request.key, ops, options);
    case "count": {
      const value = await client.transact((it) => count(it, request, ops), committing);
      return { outcome: "committed", value: value ?? null };
    }
    default:
      return sell(request);
  }
}

async function rows({ key: name, limit }: Request, at: ledgerline.ReadOptions): Promise<unknown[]> {
  const store = name === "seats" ? seats : name === "orders" ? orders : payments;
  const text = name === "orders" ? ledgerline.stringifyJson : String;
  const found = [];
  for (const part of [0, 1, 2]) {
    const scan = store.rows({ part, parts: 3, limit });
    for await (const it of client.scan<ledgerline.Row<unknown> | ledgerline.Account>(scan, at)) {
      if ("account" in it)
        found.push([it.account, it.currency ?? "", `${it.balance}`, it.overdraft]);
      else found.push([it.partition, it.key, text(it.value), it.version]);
    }
  }
  return found;
}

async function count(
  transaction: ledgerline.Transaction,
  { partition, key, most, wrapped }: Request,
  meanwhile: ledgerline.Op[],
): Promise<number> {
  const fields = (await transaction.read(orders.get(partition, key)))?.value as { count: number };
  if (fields.count >= most) throw new Error("sold out");
  fields.count++;
  transaction.write(orders.put(partition, key, fields));
  if (meanwhile.length > 0) await client.commit(meanwhile.splice(0));
  if (wrapped) await Promise.any([transaction.read(orders.get(partition, key))]);
  return fields.count;
}

async function sell({ sale, callers, for_ms }: Request): Promise<object> {
  const tally = { committed: 0, failures: [] as object[] };
  const end = Date.now() + for_ms;
  async function buy(caller: number): Promise<void> {
    for (let n = 0; Date.now() < end; n++) {
      const event = `${sale}/event-${Math.floor(64 * Math.random() ** 3)}`;
      const buyer = `${sale}/buyer-${Math.floor(1000 * Math.random())}`;
      const order = `${caller}-${n}`;
      try {
        await client.commit([
          seats.put(event, order, buyer, { if: "absent" }),
          payments.transfer(buyer, event, 4500),
          orders.put(buyer, order, { event, total: 4500 }, { if: "absent" }),
        ]);
        tally.committed++;
      } catch (error) {
        tally.failures.push(failure(error as Error));
      }
    }
  }
  await Promise.all(Array.from({ length: callers }, (_, caller) => buy(caller)));
  return tally;
}

function failure(error: Error): object {
  const detail = error.message;
  if (error instanceof ledgerline.AbortedError) {
    return { outcome: "aborted", reason: error.reason, op: error.op ?? -1 };
  }
  if (error instanceof ledgerline.RejectedError) return { outcome: "rejected", field: error.field };
  if (error instanceof ledgerline.OutcomeUnknownError)
    return { outcome: "unknown", id: error.id, detail };
  return error instanceof ledgerline.UnavailableError
    ? { outcome: "unavailable", detail }
    : { outcome: detail };
}

for await (const line of createInterface({ input: process.stdin })) {
  const request: Request = JSON.parse(line);
  perform(request)
    .catch((error) => ({ ...failure(error), at: request.placed ? error.at : undefined }))
    .then((said) => console.log(JSON.stringify({ ...said, n: request.n })));
}
client.close();
