version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  exclusions:
    presets: [std-error-handling]
  settings:
    revive:
      rules:
        - name: package-comments
        - name: error-naming
        - name: error-return
        - name: indent-error-flow
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-declaration
        - name: var-naming
    depguard:
      rules:
        licence:
          deny:
            - pkg: github.com/cockroachdb/cockroach
              desc: its licence is not open
        sql-side:
          files: ["**/internal/sql/**", "**/internal/pgwire/**", "**/internal/sqlhttp/**", "**/internal/tenant/**", "!$test", "!**/sqltest/**"]
          deny:
            - pkg: github.com/baltra/baltradb/internal/storage
              desc: SQL reaches storage only through kv
        storage-side:
          files: ["**/internal/storage/**", "**/internal/kvclient/**", "**/internal/kv/**", "**/internal/admission/**", "**/internal/membership/**", "**/internal/rpc/**", "**/internal/keys/**"]
          deny:
            - pkg: github.com/baltra/baltradb/internal/sql/
              desc: storage knows no SQL
            - pkg: github.com/baltra/baltradb/internal/sql$
              desc: storage knows no SQL
            - pkg: github.com/baltra/baltradb/internal/pgwire
              desc: storage knows no SQL
            - pkg: github.com/baltra/baltradb/internal/tenant
              desc: imports point down the layers
            - pkg: github.com/baltra/baltradb/internal/admin
              desc: imports point down the layers
        below-storage:
          files: ["**/internal/kvclient/**", "**/internal/kv/**", "**/internal/admission/**", "**/internal/membership/**", "**/internal/rpc/**", "**/internal/keys/**", "!$test"]
          deny:
            - pkg: github.com/baltra/baltradb/internal/storage
              desc: imports point down the layers
        workload:
          files: ["**/internal/workload/**", "!$test"]
          deny:
            - pkg: github.com/baltra/baltradb/internal/storage
              desc: workloads see only what a client sees
            - pkg: github.com/baltra/baltradb/internal/sql/
              desc: workloads see only what a client sees

formatters:
  enable: [goimports]
  settings:
    goimports:
      local-prefixes: [github.com/baltra/baltradb]
