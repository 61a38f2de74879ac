/** The bodies of test_bodies.py. Each takes a seat, and leaves the payment to other work. */

import { setTimeout as sleep } from "node:timers/promises";
import type { CallOptions, Client, Op, Transaction } from "../src/index.js";

const NO_PRICE = new Error("no price");
// As a server does that logs such failures, and does not exit.
process.on("unhandledRejection", (reason) => {
  if (reason !== NO_PRICE && !String(reason).includes("has ended")) throw reason;
});

class Till {
  constructor(readonly payment: unknown) {}
}

export async function runBody(
  client: Client,
  way: string,
  ops: Op[],
  options: CallOptions,
): Promise<object> {
  let onReturn = (): void => {};
  const hasReturned = new Promise<void>((resolve) => {
    onReturn = resolve;
  });
  try {
    await client.transact((transaction) => {
      transaction.write(...ops.slice(0, 1));
      return rest(way, transaction, ops.slice(1), hasReturned);
    }, options);
    return { outcome: "committed" };
  } finally {
    onReturn();
  }
}

async function pay(transaction: Transaction, ops: Op[], price: unknown): Promise<void> {
  await null;
  if ((await price) === NO_PRICE) throw NO_PRICE;
  transaction.write(...ops);
}

function* payLazily(transaction: Transaction, ops: Op[]): Generator<void> {
  yield transaction.write(...ops);
}

async function waitFor(event: Promise<unknown>): Promise<void> {
  await event;
}

async function rest(
  way: string,
  transaction: Transaction,
  ops: Op[],
  hasReturned: Promise<void>,
): Promise<unknown> {
  switch (way) {
    case "throws":
      throw NO_PRICE;
    case "failed":
      return pay(transaction, ops, NO_PRICE);
    case "failed-in-list":
      return ["order", pay(transaction, ops, NO_PRICE)];
    case "failed-in-map":
      return new Map([["payment", new Set([pay(transaction, ops, NO_PRICE)])]]);
    case "failed-in-record":
      return { payment: pay(transaction, ops, NO_PRICE) };
    case "failed-in-future":
      return [Promise.resolve([pay(transaction, ops, NO_PRICE)])];
    case "failed-and-gathered":
      return Promise.allSettled([pay(transaction, ops, NO_PRICE)]);
    case "failed-in-object": {
      const paid = pay(transaction, ops, NO_PRICE);
      await paid.catch(() => {});
      return new Till(paid);
    }
    case "soon":
      return void pay(transaction, ops, waitFor(waitFor(waitFor(Promise.resolve()))));
    case "starts-a-log-writer":
      transaction.write(...ops);
      return void hasReturned.then(() => String(transaction));
    case "returns-a-lazy-list":
      transaction.write(...ops);
      return new Proxy([0], {
        get: (_, key) => {
          if (key !== "then") throw NO_PRICE;
        },
      });
    case "failed-unseen":
      void pay(transaction, ops, NO_PRICE);
      return sleep(20);
    case "cancelled":
      return [pay(transaction, ops, sleep(1_000, null, { signal: AbortSignal.abort() }))];
    case "unfinished-in-list":
      return [pay(transaction, ops, hasReturned)];
    case "generator":
      return [payLazily(transaction, ops)];
    case "late":
      return void pay(transaction, ops, sleep(100));
    case "later-than-the-call":
      return void pay(transaction, ops, hasReturned);
    case "finished": {
      const paid = pay(transaction, ops, sleep(1));
      await Promise.race([paid, hasReturned]);
      return [paid];
    }
    case "clears-a-timer": {
      let timer: NodeJS.Timeout | undefined;
      const limit = new Promise((resolve) => {
        timer = setTimeout(resolve, 60_000);
      });
      const paid = (async () => transaction.write(...ops))();
      await Promise.race([paid, limit.then(() => Promise.reject(NO_PRICE))]);
      return clearTimeout(timer);
    }
    case "handled":
      transaction.write(...ops);
      return [
        await pay(transaction, ops, NO_PRICE).catch((error: unknown) => error),
        { status: "rejected", reason: "no discount" },
      ];
    case "leaves-other-work":
      transaction.write(...ops);
      return void waitFor(sleep(100));
    case "starts-a-worker":
      transaction.write(...ops);
      return void waitFor(hasReturned);
    default:
      throw new Error("no such way");
  }
}
