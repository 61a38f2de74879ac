#!/usr/bin/env python3
"""With the JDBC driver's `autosave=always`, a later return to a savepoint makes a Java sale forget an error that its body hid.

Must hold: "After an SQL error nothing has changed" (docs/postgres.md).

The body hides the failure of its order's INSERT. It then sets a savepoint for some optional work, and goes back to it.
The seat is sold without its row.

Cause: `Guard` in sdk/java clears its note of a failure at any return to a savepoint, even to one that was set after the failure.

Controls: the same body without `autosave`, and the body without its savepoint, change nothing.
"""

import subprocess
import tempfile
from pathlib import Path

import built_clients
from clients_sql import execute, postgres, start_resolver
from cluster import Cluster, kv, require, run
from mirrored import query

PROGRAM = """
import dev.ledgerline.*;
import java.sql.*;
import java.util.List;

public class Program {
  public static void main(String[] arguments) throws Exception {
    try (var client = LedgerlineClient.builder().build();
        var sales = Postgres.of(client);
        var connection = DriverManager.getConnection(arguments[0], "test", "")) {
      sales.transact(connection, it -> {
        try (var statement = it.createStatement()) {
          statement.execute("INSERT INTO orders VALUES (-1)");
        } catch (SQLException hidden) {
          // As a helper does that only logs its errors.
        }
        if (arguments[2].equals("savepoint")) {
          Savepoint optional = it.setSavepoint();
          try (var statement = it.createStatement()) {
            statement.execute("SELECT 1 / 0");
          } catch (SQLException failure) {
            it.rollback(optional);
          }
        }
        return List.of(new Kv("seats").put("gala/A", arguments[1], "ada").onlyIf(Condition.ABSENT));
      });
      System.out.println("committed");
    } catch (SQLException | LedgerlineException failure) {
      System.out.println(failure.getClass().getSimpleName());
    }
  }
}
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.java(Path(folder), PROGRAM)
        with Cluster() as cluster, postgres("-E", "UTF8") as address:
            execute(address, "CREATE TABLE orders (total int CHECK (total > 0))")
            start_resolver(cluster, address)

            def sell(autosave, then):
                url, seat = f"jdbc:{address.replace('test@', '')}?autosave={autosave}", f"{autosave}-{then}"
                told = subprocess.run([*command, url, seat, then], env=built_clients.settings(cluster), stdout=subprocess.PIPE, text=True, timeout=60)
                require(told.returncode == 0, "the program failed")
                return told.stdout.strip(), cluster.must_read(kv("get", "gala/A", key=seat))["value"]

            for control in (("never", "savepoint"), ("always", "nothing")):
                told, owner = sell(*control)
                require(told != "committed" and owner is None, f"the control {control} was told {told}")
            told, owner = sell("always", "savepoint")
            rows = query(address, "SELECT * FROM orders")
    return owner is None, f"the caller was told {told}, the seat's owner is {owner}, and the table has {rows}"


run(check, limit_s=240)
