version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: module=furrow.example/furrow
  - local: bin/tools/protoc-gen-go-vtproto
    out: .
    opt: [module=furrow.example/furrow, features=marshal+unmarshal+size]
  - local: bin/tools/protoc-gen-connect-go
    out: .
    opt: module=furrow.example/furrow
