# `make release` runs this. test/e2e builds a package from the same nfpms entry with nfpm, so its contents must use no template.
version: 2
project_name: furrow

before:
  hooks:
    - deploy/generate-completions.sh bin/completions

builds:
  - main: ./cmd/furrow
    env: [CGO_ENABLED=0]
    flags: [-trimpath]
    ldflags: [-s -w]  # `furrow version` prints the tag or commit that the go command records.
    mod_timestamp: "{{ .CommitTimestamp }}"
    targets: [linux_amd64_v1, linux_arm64, linux_arm_7, darwin_arm64]

archives:
  - files:
      - LICENSE
      - CHANGELOG.md
      - {src: bin/completions, dst: completions}

nfpms:
  - formats: [deb]
    file_name_template: "{{ .ConventionalFileName }}"
    description: Pipeline scheduler for fleets whose nodes join and leave at any time
    maintainer: The Furrow authors <maintainers@furrow.example>
    license: Apache-2.0
    section: net
    recommends: [python3]
    contents:
      - {src: deploy/agent.yaml, dst: /etc/furrow/agent.yaml, type: config|noreplace}
      - {src: deploy/furrow.service, dst: /lib/systemd/system/furrow.service}
      - {src: sdk/python/furrow/*.py, dst: /usr/lib/python3/dist-packages/furrow/}
      - {src: sdk/python/furrow/py.typed, dst: /usr/lib/python3/dist-packages/furrow/py.typed}
      - {src: deploy/prometheus/*.yaml, dst: /usr/share/doc/furrow/examples/}
      - {src: LICENSE, dst: /usr/share/doc/furrow/copyright}
      - {src: bin/completions/furrow.bash, dst: /usr/share/bash-completion/completions/furrow}
      - {src: bin/completions/furrow.zsh, dst: /usr/share/zsh/vendor-completions/_furrow}
      - {src: bin/completions/furrow.fish, dst: /usr/share/fish/vendor_completions.d/furrow.fish}
    scripts:
      postinstall: deploy/debian/postinst
      preremove: deploy/debian/prerm
      postremove: deploy/debian/postrm

# The timestamp makes apt treat a later snapshot as an upgrade.
snapshot:
  version_template: "0.0.0-dev.{{ .CommitTimestamp }}"

changelog:
  disable: true
release:
  disable: true
