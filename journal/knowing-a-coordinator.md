# How a client knows a coordinator from a store node

**Problem.** `init` puts store nodes on the coordinators' hosts, and every certificate names its host. A store node that had been taken over could listen on a dead coordinator's port,
and collect the token of any client that has no cluster file. The documents only warned against such layouts.

| option | verdict |
|---|---|
| Leave the host out of a store node's certificate | It would protect even `curl`, and was the first choice. But Prometheus and health checks reach store nodes by host, and would all fail. |
| Demand one fixed name in place of the host | One line in any language. But released certificates lack it, a proxy's never has it, and it would accept any coordinator of any cluster under a shared authority. |
| Mark store nodes' certificates | It protects nobody until the cluster is rekeyed. |
| **Check the host, and then refuse a node's name that is not a coordinator's** | Chosen. `init` has always named them `coordinator-N`, so it protects released clusters as they are. It needs a hook after the handshake in each language. |

Every new coordinator's certificate also has a second name, `coordinator`. That serves those that were named by hand, and nginx, which checks one name for a whole upstream. No store node is given such a name.
`curl`, browsers and generated clients still check only the host, unless they are told that name. So store nodes later got [an authority of their own](bugs/store-node-poses-as-coordinator.md).
