FAULT_SCENARIOS := $(wildcard scenarios/faults/*.yaml)
SIMULATE := bin/driftsim run --relay-bin bin/driftwood

.PHONY: build demo test bench faults

build:
	go build -o bin/ ./cmd/...

# A three-node cluster and a simulated network on loopback, until Ctrl-C.
demo: build
	@exec $(SIMULATE) scenarios/demo.yaml

test:
	go test ./...

# The fixed benchmark. Its figures come last.
bench: build
	@$(SIMULATE) scenarios/bench.yaml

# Real processes that fail under load. Every scenario runs, even after one has failed.
faults: build
	@failed=; for scenario in $(FAULT_SCENARIOS); do \
		echo "== $$scenario"; $(SIMULATE) $$scenario || failed="$$failed $$scenario"; \
	done; \
	if [ -n "$$failed" ]; then echo "failed:$$failed"; exit 1; fi
