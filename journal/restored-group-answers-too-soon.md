# A restored decision group answered before the shards had
