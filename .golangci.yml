version: "2"
run:
  tests: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, misspell, nolintlint, unconvert, usestdlibvars]
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use bubble.Test, or the race detector crashes now and then
        - pattern: ^rapid\.Check$
          msg: use suite.Check, whose seed is fixed
        - pattern: ^rand\.(N|U?[iI]nt(32|64)?N?|Float(32|64)|NormFloat64|ExpFloat64|Perm|Shuffle)$
          msg: a test draws from suite.Rand, whose seed is fixed
  exclusions:
    presets: [std-error-handling]
    rules:
      - path-except: _test\.go$
        text: a test draws from suite.Rand
      - path: internal/bench/headroom/ # benchmarks, which judge nothing
        text: a test draws from suite.Rand
formatters:
  enable: [gofmt]
