TOOLS := $(CURDIR)/bin/tools

.PHONY: build release test test-packages test-tools test-arm generate simulate defects models

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

GORELEASER ?= $(or $(shell command -v goreleaser),$(TOOLS)/goreleaser)

# Writes archives, Debian packages and the Go module to dist/. A commit without a version tag gives a snapshot version.
release: $(GORELEASER)
	$(GORELEASER) release --clean $(if $(shell git tag --points-at HEAD --list 'v*'),,--snapshot)
	deploy/generate-go-proxy.sh dist/goproxy

# The output is discarded, so optimization is disabled. That saves a third of the CPU time.
cross-build:
	for platform in linux/arm64 linux/arm darwin/arm64; do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build -gcflags 'all=-N -l -dwarf=false' ./... || exit; \
	done

# The jobs of `make test`, by the CPU groups of .ci/run-job. Each is also a target of its own.
JOBS.e2e := test-e2e
JOBS.testbed := test-testbed
JOBS.unit := test-unit
JOBS.audit := test-audit test-unit-386 test-python test-benchmarks
JOBS.idle := lint cross-build test-deterministic test-deterministic-386 test-simulator-race
CPU_GROUPS := e2e testbed unit audit idle
JOBS := $(foreach group,$(CPU_GROUPS),$(JOBS.$(group)))

.PHONY: $(JOBS)

# Prints the output of each job when it ends, and then a summary. A failed job does not stop the others.
test: test-packages
	@export JOB_DIRECTORY=$$(mktemp -d); trap 'cat $$JOB_DIRECTORY/summary; rm -r $$JOB_DIRECTORY' EXIT; \
	$(MAKE) --no-print-directory --jobs --keep-going --output-sync=recurse $(addprefix job/,$(JOBS))

job/%:
	@.ci/run-job $(foreach group,$(CPU_GROUPS),$(if $(filter $*,$(JOBS.$(group))),$(group))) $*

test-packages:
	.ci/install-packages

test-tools: test-packages $(TOOLS)/grpcurl $(TOOLS)/nfpm

# benchmarks/ is a separate module, which ./... does not match.
lint: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run --allow-parallel-runners ./...
	cd benchmarks && $(TOOLS)/golangci-lint run --allow-parallel-runners ./...

test-benchmarks:
	cd benchmarks && go test ./...

# The underscore hides the directory from ./..., which other jobs expand during the installation.
PYTHON_TOOLS := $(CURDIR)/bin/_python-tools

test-python: $(PYTHON_TOOLS)/bin/mypy
	.ci/install-packages python3
	$(PYTHON_TOOLS)/bin/ruff check .
	$(PYTHON_TOOLS)/bin/ruff format --check .
	MYPYPATH=sdk/python $(PYTHON_TOOLS)/bin/mypy --explicit-package-bases --strict --python-version 3.10 sdk/python/furrow examples
	cd sdk/python && python3 -m unittest discover -s tests

$(PYTHON_TOOLS)/bin/mypy:
	.ci/install-python-tools $(PYTHON_TOOLS)

# The timeout only ends a test that hangs, and allows for a machine with two CPUs.
GO_TEST := go test -timeout 45m
# The parallel tests of a package share an address space of 4 GiB.
GO_TEST_386 := GOARCH=386 GOMEMLIMIT=2GiB $(GO_TEST) -parallel 4

# These packages start no goroutine, so the race detector would only make them four to ten times slower.
DETERMINISTIC_PACKAGES := ./internal/node/... ./internal/testing/logmodel/... ./internal/testing/simulator/...
PROCESS_PACKAGES := ./test/e2e ./test/audit ./internal/testing/testbed
UNIT_PACKAGES = $(filter-out $(shell go list $(DETERMINISTIC_PACKAGES) $(PROCESS_PACKAGES)),$(shell go list ./...))

test-deterministic:
	$(GO_TEST) $(DETERMINISTIC_PACKAGES)

test-deterministic-386:
	$(GO_TEST_386) ./internal/node/...
	FURROW_SIM_SEEDS=2 $(GO_TEST_386) -run RandomFaults ./internal/testing/simulator

# A few parallel trials of whole nodes suffice to find state that simulated worlds share.
test-simulator-race:
	FURROW_SIM_SEEDS=4 $(GO_TEST) -race -run RandomFaults ./internal/testing/simulator

test-unit: test-packages
	@$(GO_TEST) -race $(UNIT_PACKAGES)

test-unit-386: test-packages
	@$(GO_TEST_386) $(UNIT_PACKAGES)

# The results of the process tests are not cached, because the cache does not track the sources of a program that a test
# builds. A cluster gets one CPU, two under constant load, and four if its faults have a schedule.
test-e2e: test-tools
	PATH="$(TOOLS):$$PATH" $(GO_TEST) -count 1 ./test/e2e

test-audit: test-packages
	$(GO_TEST) -count 1 -parallel $$((($$(nproc) + 1) / 2)) ./test/audit

test-testbed:
	$(GO_TEST) -count 1 -parallel $$(($$(nproc) < 4 ? 1 : $$(nproc) / 4)) -race ./internal/testing/testbed

ARM_PACKAGES ?= $(UNIT_PACKAGES) ./internal/node/...

# Runs the unit tests for 64-bit and 32-bit ARM under Debian's qemu-user. It is too slow for `make test`.
# journal/decisions/arm-emulation.md lists the tests that need more than the emulator provides.
test-arm: test-packages
	@status=0; for target in arm64:qemu-aarch64 arm:qemu-arm; do \
		echo "GOARCH=$${target%:*}"; \
		CGO_ENABLED=0 GOARCH=$${target%:*} GOARM=7 $(GO_TEST) -exec $${target#*:} $(ARM_PACKAGES) || status=1; \
	done; exit $$status

SEEDS ?= 10000
FIRST_SEED ?= 1000

simulate:
	FURROW_SIM_SEEDS=$(SEEDS) FURROW_SIM_FIRST_SEED=$(FIRST_SEED) go test -v -timeout 0 -run RandomFaults ./internal/testing/simulator

# Plants each defect of test/defects in a build overlay, and requires its check to fail.
defects:
	go test -v -count 1 -timeout 30m ./test/defects -plant

# Checks the models of the log's rules at their larger bounds, and prints the state counts and the counterexamples.
models:
	GOMEMLIMIT=10GiB go test -v -count 1 -timeout 0 -p 1 -parallel 3 $(addprefix ./internal/testing/logmodel/,replication ownership availability) -deep

generate: $(addprefix $(TOOLS)/,buf protoc-gen-go protoc-gen-go-vtproto protoc-gen-connect-go)
	$(TOOLS)/buf generate

package.buf := github.com/bufbuild/buf/cmd/buf@v1.72.0
package.golangci-lint := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.13.2
package.goreleaser := github.com/goreleaser/goreleaser/v2@v2.17.0
package.grpcurl := github.com/fullstorydev/grpcurl/cmd/grpcurl@v1.9.4
package.nfpm := github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
package.protoc-gen-connect-go := connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1
package.protoc-gen-go := google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
package.protoc-gen-go-vtproto := github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0

$(TOOLS)/%:
	GOBIN=$(TOOLS) go install $(package.$*)
