version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        state-machines:
          files:
            - "**/internal/node/*/**"
            - "!$test"
            - "!**/*test/*"
          deny:
            - {pkg: "os$", desc: state machines reach the outside only through platform.Env}
            - {pkg: "net$", desc: state machines reach the outside only through platform.Env}
            - {pkg: sync, desc: state machines run on one event loop}
            - {pkg: crypto/rand, desc: state machines draw from Env.Random}
            - {pkg: "furrow.example/furrow/internal/node$", desc: imports point from wiring to state machines}
            - {pkg: furrow.example/furrow/internal/server, desc: imports point from wiring to state machines}
            - {pkg: furrow.example/furrow/internal/platform/eventloop, desc: use platform.Clock}
            - {pkg: furrow.example/furrow/internal/network, desc: use platform.Network}
            - {pkg: furrow.example/furrow/internal/platform/wal, desc: use platform.Store}
        task-parts:
          files: ["**/internal/node/dataplane/**", "!$test"]
          deny:
            - {pkg: furrow.example/furrow/internal/node/dataplane/runner, desc: the runner connects the parts of a task and none of them may know it}
        checker:
          files: ["**/checker/**"]
          deny:
            - {pkg: furrow.example/furrow/internal, desc: the checker judges the product from outside}
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Sleep|After|AfterFunc|NewTimer|NewTicker)$
          msg: state machines read time from platform.Clock
    misspell:
      ignore-rules: [mosquitto]
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: internal/(node|platform/sim)/

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [furrow.example/furrow]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
