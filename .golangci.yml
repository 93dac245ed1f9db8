# .ci/lint runs golangci-lint with this file.
version: "2"

run:
  build-tags: [long] # so that the long suites are checked too

linters:
  # .ci/lint runs go vet and staticcheck itself, at the versions that go.mod names.
  default: none
  enable:
    - asasalint # a slice passed as one argument of a variadic function
    - bidichk # characters that make source text read differently from how it compiles
    - bodyclose
    - copyloopvar
    - durationcheck
    - errcheck
    - gocheckcompilerdirectives
    - gocritic
    - ineffassign
    - makezero
    - misspell
    - nilnesserr # returning an error that is known to be nil
    - nolintlint
    - nosprintfhostport # an address that would break for IPv6
    - reassign
    - usestdlibvars
  settings:
    errcheck:
      exclude-functions:
        # Its error is only the context's, which the loop around it looks at.
        - korvane.example/korvane/internal/base/idle.For
        - korvane.example/korvane/internal/base/idle.Beat
        - (*korvane.example/korvane/internal/base/idle.Pulse).Beat
        # These fail only on a closed connection, which the next read or write reports.
        - (net.Conn).SetDeadline
        - (*net.TCPConn).SetLinger
    gocritic:
      disabled-checks:
        - appendAssign # Encoders append to a buffer and keep the result under another name.
        - ifElseChain
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    rules:
      # A test may drop what it does not judge.
      - path: _test\.go$
        linters: [bodyclose, durationcheck, errcheck]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
