#!/usr/bin/env python3
"""A Java body that returns a future which has failed must commit nothing, as one whose future is unfinished does.

The body takes a seat, and pays once a price has come. The price's lookup fails. If it fails late (the control), nothing is
committed. If it has failed by the time that the body returns, the seat is committed without its payment.
"""

import subprocess

from built_clients import java, settings
from cluster import Cluster, kv, ledger, require, run

PROGRAM = """
import dev.ledgerline.*;
import java.util.concurrent.*;

class Program {
  static void buy(LedgerlineClient client, String seat, CompletableFuture<Long> price) {
    try {
      client.transact(transaction -> {
        transaction.write(new Kv("seats").put("gala", seat, "ann").onlyIf(Condition.ABSENT));
        return price.thenAccept(it -> transaction.write(new Ledger("payments").transfer("ann", "gala", it)));
      }).join();
      System.out.println(seat + ": bought");
    } catch (Exception failure) {
      System.out.println(seat + ": " + failure);
    }
  }

  public static void main(String[] arguments) {
    try (LedgerlineClient client = LedgerlineClient.builder().build()) {
      buy(client, "good", CompletableFuture.completedFuture(4500L));
      buy(client, "late", new CompletableFuture<Long>().orTimeout(2, TimeUnit.SECONDS));
      buy(client, "early", CompletableFuture.failedFuture(new IllegalStateException("no price")));
    }
  }
}
"""


def check():
    with Cluster() as cluster:
        cluster.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        subprocess.run(java(cluster.dir, PROGRAM), env=settings(cluster), check=True)
        good, late, early = (
            cluster.must_read(kv("get", "gala", key=it))["value"]
            for it in ("good", "late", "early")
        )
        takings = cluster.must_read(ledger("balance", "gala"))["balance"]
        require((good, late, takings) == ("ann", None, 4500), f"control: {good}, {late}, {takings}")
        return early is None, f"the seat of the failed body is {early!r}, and was not paid for"


run(check, limit_s=300)
