FAULT_SCENARIOS := $(wildcard scenarios/faults/*.yaml)
LONG_TESTS := ./test/blackbox ./test/dst/...
SIMULATE := bin/driftsim run --relay-bin bin/driftwood

.PHONY: build shifted demo test bench bench-full bench-segments bench-tune faults strangers regress record coverage interop upgrade lint release dist

build:
	go build -o bin/ ./cmd/...

# A relay whose wall clock the fault clock_jump can move.
shifted:
	test/clock/build.sh bin/driftwood-shifted

# A three-node cluster and a simulated network on loopback, until Ctrl-C.
demo: build
	@exec $(SIMULATE) scenarios/demo.yaml

# All but the long tests, which `make regress` runs. Many wait, so at least four packages run at a time, and four tests of each.
test:
	@go test -p $$(($$(nproc) > 4 ? $$(nproc) : 4)) -parallel 4 $(filter-out $(shell go list $(LONG_TESTS)),$(shell go list ./...))

# The fixed benchmark. Its figures come last.
bench: build
	@$(SIMULATE) scenarios/bench.yaml

# The headline benchmark, and a shorter one for tuning, with a new load each time. For an older relay: RELAY=FILE FLAGS=--no-tls.
# The first run keeps the relay's import of the directory in IMPORTED, and later ones start from it.
RELAY ?= bin/driftwood
IMPORTED ?= $(RELAY).imported
LISTEN ?= 127.77.0.1:4000
bench-full bench-segments bench-tune: build
	@bin/driftsim run --relay-bin $(RELAY) --imported $(IMPORTED) --listen $(LISTEN) --load-seed $$(date +%s) $(FLAGS) scenarios/$@.yaml

# Real processes that fail under load. Every scenario runs, even after one has failed.
faults: build shifted
	@failed=; for scenario in $(FAULT_SCENARIOS); do \
		relay=bin/driftwood; grep -q 'kind: clock_jump' $$scenario && relay=bin/driftwood-shifted; \
		echo "== $$scenario"; bin/driftsim run --relay-bin $$relay $$scenario || failed="$$failed $$scenario"; \
	done; \
	if [ -n "$$failed" ]; then echo "failed:$$failed"; exit 1; fi

# Greedy, slow and broken hosts and clients against a node with 1 GiB. Every scenario runs, even after one has failed.
strangers: build
	@failed=; for scenario in scenarios/strangers/*.yaml; do \
		echo "== $$scenario"; $(SIMULATE) $$scenario || failed="$$failed $$scenario"; \
	done; \
	if [ -n "$$failed" ]; then echo "failed:$$failed"; exit 1; fi

# The reference PDS, directory and consumer, and Jetstream's clients, against one node and three. It needs Node.js 22, Chromium and SeaweedFS.
interop:
	@test/interop/install.sh
	go test -tags interop -count=1 -timeout 30m -v ./test/interop ./internal/outside/bucket
	go test -tags interop -count=1 -run SeaweedFS ./test/blackbox

# The seeded simulations, the built program from outside, and the staged faults behind fixed bugs.
REGRESS ?= $(LONG_TESTS) ./test/regress/...
regress:
	test/simulate -count=1 -timeout 30m $(REGRESS)

# A record of real processes under load and faults, judged against the promises. RECORD takes its flags, such as -from PROGRAM.
RECORD ?=
record:
	go test -tags regress -count=1 -timeout 1h -v ./test/regress/record -run Long -rate 1000 $(RECORD)

# The share of the relay's statements that those simulations run. It fails under the goal.
coverage:
	@test/coverage $(REGRESS)

# From the earlier releases, which it builds from git history, to this tree. UPGRADE may choose tests, with -run or -skip.
UPGRADE ?=
upgrade:
	go test -tags upgrade -count=1 -timeout 30m ./test/upgrade $(UPGRADE)

# Twice, since a build tag swaps files in and out. The second pass needs libsecp256k1-dev.
lint:
	golangci-lint run --build-tags interop,upgrade,regress ./...
	golangci-lint run --build-tags libsecp256k1 ./internal/atproto/...
	go vet -tags interop,upgrade,regress ./...

# Static programs in bin/ that check signatures with libsecp256k1.
release:
	@deploy/package.sh release

# Archives for linux/amd64 and linux/arm64 in dist/.
dist:
	@deploy/package.sh dist
