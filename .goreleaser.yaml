# .ci/release builds these into dist/. To publish, tag a commit and run `goreleaser release`, which refuses a Go with known faults.
version: 2
project_name: korvane

env:
  - CGO_ENABLED=0

before:
  hooks:
    - "{{ if .IsSnapshot }}true{{ else }}.ci/check-go{{ end }}"
    - .ci/notices bin/THIRD-PARTY-NOTICES

builds:
  - main: ./cmd/korvane
    goos: [linux]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    # Symbols stay in, for profiles and crashes.
    ldflags: ["-X main.release={{ .Version }}"]

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    files:
      - README.md
      - CHANGELOG.md
      - SECURITY.md
      - docs
      - spec
      - deploy/*.{service,yml}
      - src: bin/THIRD-PARTY-NOTICES
        strip_parent: true

nfpms:
  - formats: [deb]
    maintainer: Korvane maintainers
    description: Clearing and atomic settlement of tokenized bonds on two ledgers
    section: misc
    dependencies: [passwd]
    scripts:
      postinstall: deploy/debian/postinst
    contents:
      - {src: "deploy/*.service", dst: /usr/lib/systemd/system/}
      - {src: "deploy/*.yml", dst: /usr/share/korvane/}
      - {src: docs, dst: /usr/share/doc/korvane/docs, type: tree}
      - {src: spec, dst: /usr/share/doc/korvane/spec, type: tree}
      - {src: "{README,CHANGELOG,SECURITY}.md", dst: /usr/share/doc/korvane/}
      - {src: bin/THIRD-PARTY-NOTICES, dst: /usr/share/doc/korvane/THIRD-PARTY-NOTICES}

snapshot:
  version_template: "0.1.0-pre.{{ .Env.COMMIT }}"

changelog:
  disable: true
