TOOLS := $(CURDIR)/bin/tools

.PHONY: build release cross-build test-tools test lint test-python test-unit test-processes test-benchmarks generate simulate defects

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

# A second job uses the cores that downloads and the slowest unit tests leave idle. The process tests inject faults on
# a schedule, so nothing runs beside them.
test:
	$(MAKE) -j 2 lint test-unit cross-build test-python test-benchmarks
	$(MAKE) test-processes

lint: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run --allow-parallel-runners ./...

PYTHON_TOOLS := $(CURDIR)/bin/python-tools

test-python: $(PYTHON_TOOLS)/bin/mypy
	.ci/install-packages python3
	$(PYTHON_TOOLS)/bin/ruff check .
	$(PYTHON_TOOLS)/bin/ruff format --check .
	$(PYTHON_TOOLS)/bin/mypy --strict --python-version 3.10 sdk/python/furrow examples
	cd sdk/python && python3 -m unittest discover -s tests

$(PYTHON_TOOLS)/bin/mypy:
	.ci/install-python-tools $(PYTHON_TOOLS)

# A simulated world runs on one goroutine, and ten times slower with the race detector. A few parallel trials suffice to
# find state that worlds share.
test-unit:
	go test -race -timeout 20m $$(go list ./... | grep -v -e /furrow/test/ -e '/internal/testing/testbed$$' -e /internal/testing/simulator)
	FURROW_SIM_SEEDS=4 go test -race -run RandomFaults ./internal/testing/simulator
	go test -timeout 20m ./internal/testing/simulator/...

# These tests start clusters of real processes, so their packages run one at a time. Their results are not cached,
# because the cache does not track the sources of a program that a test builds.
test-processes: test-tools
	go test -race -count 1 ./internal/testing/testbed
	PATH="$(TOOLS):$$PATH" go test -count 1 -p 1 -timeout 30m ./test/...

# benchmarks/ is a separate module, which ./... does not match.
test-benchmarks: $(TOOLS)/golangci-lint
	cd benchmarks && $(TOOLS)/golangci-lint run --allow-parallel-runners ./...
	cd benchmarks && go test ./...

test-tools: $(TOOLS)/grpcurl $(TOOLS)/nfpm
	.ci/install-packages

SEEDS ?= 10000
FIRST_SEED ?= 1000

simulate:
	FURROW_SIM_SEEDS=$(SEEDS) FURROW_SIM_FIRST_SEED=$(FIRST_SEED) go test -v -timeout 0 -run RandomFaults ./internal/testing/simulator

# Plants each defect of test/defects in a build overlay, and requires its check to fail.
defects:
	go test -v -count 1 -timeout 30m ./test/defects -plant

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
