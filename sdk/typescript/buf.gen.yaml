version: v2
clean: true
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - outputServices=grpc-js
      - forceLong=bigint
      - oneof=unions-value
      - outputJsonMethods=false
      - useExactTypes=false
      - esModuleInterop=true
      - importSuffix=.js
