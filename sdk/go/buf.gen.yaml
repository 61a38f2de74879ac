# Run by `cargo xtask generate`, which says where the output goes.
version: v2
plugins:
  - local: [go, -C, tools, tool, protoc-gen-go]
    out: .
    opt: module=ledgerline
  - local: [go, -C, tools, tool, protoc-gen-go-grpc]
    out: .
    opt: module=ledgerline
