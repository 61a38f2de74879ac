#!/usr/bin/env python3
"""With the JDBC driver's setting `autosave=always`, a Java sale whose body hides an SQL error commits its seat without its row.

Must hold: "After an SQL error nothing has changed", and "After a hidden error that only rolls back, so check its tag" (docs/postgres.md).

What happens: the client relies on PostgreSQL's refusing everything after an error. With that setting the driver puts a savepoint
before each statement and goes back to it, so `CLOSE` and `PREPARE TRANSACTION` succeed. `Guard` sees the exception, and does not note it.

Control: the same body on a connection without that setting changes nothing.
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

            def sell(autosave):
                url = f"jdbc:{address.replace('test@', '')}?autosave={autosave}"
                told = subprocess.run([*command, url, autosave], env=built_clients.settings(cluster), stdout=subprocess.PIPE, text=True, timeout=60)
                require(told.returncode == 0, "the program failed")
                return told.stdout.strip(), cluster.must_read(kv("get", "gala/A", key=autosave))["value"]

            told, owner = sell("never")
            require(told != "committed" and owner is None, f"the control was told {told}")
            told, owner = sell("always")
            rows = query(address, "SELECT * FROM orders")
    return owner is None, f"the caller was told {told}, the seat's owner is {owner}, and the table has {rows}"


run(check, limit_s=240)
