# Built from packaging/Containerfile. Required.
image: ""
# The text of the file that `ledgerline init` wrote: --set-file cluster=cluster.toml. Required.
cluster: ""
# The Secret that has NAME.crt and NAME.key of every node. A container sees only its own.
keysSecret: ledgerline-keys
# Each host has one volume.
storage:
  size: 100Gi
  className: null
# Of each node. Set no CPU limit: a leader that is throttled for 250 ms is replaced.
resources:
  requests: {cpu: 500m, memory: 4Gi}
# Of each coordinator, if they differ. A busy one in twelve groups should have 12Gi.
coordinatorResources: {}
# Each node's memory budget. The rest of its request is for the page cache. A coordinator gets at least 832 for each group
# that `groups grow` could give it.
memoryMib: 2048
