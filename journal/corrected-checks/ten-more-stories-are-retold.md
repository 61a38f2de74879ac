# Ten more stories are retold

[Their planted bugs survived](../runs/plants-and-seeds-on-8d7ad85c.md). Seven are now also told with the tallies kept from the shards, and three also at the version before pledges. The plants name those tellings.
Each story still runs as it did, with the same assertions and seed. The three show that their rules work at an earlier version, not that they are needed at the newest.

Nobody has reviewed this.
