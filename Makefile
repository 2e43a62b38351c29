VERSION ?= $(shell git describe --always --dirty 2>/dev/null || echo unknown)
ARCHIVE = baltradb-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: build build-releases dev test test-invariants test-simulation test-race test-fleet test-clients test-bugs test-upgrade lint dist clean

# Writes bin/baltradb.
build:
	go build -trimpath -ldflags "-X github.com/baltra/baltradb/internal/clusterconfig.Release=$(VERSION)" -o bin/baltradb ./cmd/baltradb

# Starts a local cluster and prints a psql command line. Example: make dev ARGS="--base-port 6000"
dev: build
	bin/baltradb dev $(ARGS)

# Needs only Go and a C compiler. The end-to-end tests start clusters on loopback.
test:
	go test -timeout 30m ./...

# Evaluates the assertions of internal/invariants and of Pebble. The simulation runs on one goroutine, so it is here and not
# in test-race.
test-invariants:
	go test -timeout 30m -tags invariants ./internal/storage/simulation ./internal/storage/mvcc ./internal/sql/sqltest

# Runs whole clusters in virtual time, with the assertions and with varied thresholds. Example: make test-simulation SEED=100 SEEDS=50
SEED ?= 2
SEEDS ?= 8
test-simulation:
	go test -timeout 0 -tags invariants ./test/simulation -seed $(SEED) -seeds $(SEEDS)

# Runs the packages with shared state, and then real nodes that fail, under the race detector and with the assertions.
RACE_PACKAGES = admission eventloop backup kvclient/routing membership pgwire rawio rpc sql sqlhttp storage/concurrency storage/engine storage/replica
test-race:
	go test -timeout 30m -race $(addprefix ./internal/,$(RACE_PACKAGES))
	GOFLAGS=-race GORACE=halt_on_error=1 go test -timeout 30m ./test/fault -run 'TestKilledLeader|TestNewNodeIsFilled'

# Runs 300 storage nodes with gray failures in one process. It takes about 75 s on 20 cores.
test-fleet:
	go test -timeout 30m ./internal/storage -run Fleet -v -machines 100

# Also needs the tools and packages that .ci/run installs, and Node.js.
test-clients:
	go test -timeout 30m -tags clients ./test/clients
	go test -timeout 30m -tags clients ./test/e2e ./internal/backup -run 'SessionSurvivesCrash|InS3'

# Runs the reproductions of bugs, as root. It needs what test-clients needs. Example: make test-bugs ARGS="--jobs 12 backup"
test-bugs: build build-releases
	test -d test/clients/node/node_modules || npm ci --prefix test/clients/node
	test/bugs/run.py $(ARGS)

# The upgrade cases are skipped in a checkout without the commits of RELEASES.
RELEASES = 540daa6 b8828e1 808e25a9 063643c6 83917fea
build-releases:
	for release in $(RELEASES); do if git cat-file -e $$release; then $(MAKE) bin/baltradb-$$release || exit; fi; done

# Upgrades a cluster of PREVIOUS_COMMIT, the last at the previous cluster version, under load. It is skipped in a checkout without that commit.
PREVIOUS_COMMIT = 83917fea
test-upgrade:
	if git cat-file -e $(PREVIOUS_COMMIT); then $(MAKE) bin/baltradb-$(PREVIOUS_COMMIT) && \
		go test -timeout 30m ./test/verify -run 'RollingUpgrade|MixedBinaries' -previous-binary $(CURDIR)/bin/baltradb-$(PREVIOUS_COMMIT); fi

bin/baltradb-%:
	source=$$(mktemp -d) && git archive $* | tar -x -C $$source && go -C $$source build -trimpath -o $(CURDIR)/$@ ./cmd/baltradb && rm -r $$source

# Needs golangci-lint 2 and ruff.
lint:
	golangci-lint run --build-tags clients ./...
	ruff check --no-cache test scripts

# Writes a release archive and its checksum to dist/.
dist: build
	rm -rf dist/$(ARCHIVE)
	mkdir -p dist/$(ARCHIVE)/bin
	cp bin/baltradb dist/$(ARCHIVE)/bin/
	cp -R README.md CHANGELOG.md docs deploy dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -rf dist/$(ARCHIVE)
	cd dist && shasum -a 256 $(ARCHIVE).tar.gz > $(ARCHIVE).tar.gz.sha256

clean:
	rm -rf bin dist
