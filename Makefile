.PHONY: test lint promises generate fixture frozen-rules next-ledger release

test:
	go test ./...

# Needs Debian's shellcheck. bench is a module of its own, which ./... leaves out.
lint:
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	staticcheck="$$(go tool -n staticcheck)" && cd bench && go vet ./... && "$$staticcheck" ./...
	shellcheck --severity warning $$(git grep -l '^#!/.*sh$$' -- ':!*.go' ':!*.md')

# Plays seeds that CI doesn't: SEEDS of the simulator, a tenth as many with liars, and as many cases of each property test.
# FROM is the first seed. Pin whatever fails (see internal/lab/seeds).
.PHONY: soak
SEEDS = 3000
soak: FROM := $(shell shuf -i 1-4000000000 -n 1)
soak:
	failed=0; \
		go run ./cmd/boreal simulate --seed $(FROM) --seeds $(SEEDS) || failed=1; \
		go run ./cmd/boreal simulate --seed $$((1000000000000 + $(FROM))) --seeds $$(($(SEEDS) / 10 + 1)) || failed=1; \
		RAPID_SEED=$(FROM) RAPID_CHECKS=$(SEEDS) go test -count 1 -timeout 0 \
			$$(git grep -l 'seeds\.Check(' -- '*_test.go' | xargs dirname | sort -u | sed 's|^|./|') || failed=1; \
		exit $$failed

# Judges the promises of bench/promises/promises.md from outside. ARGS may choose scenarios and a seed.
promises:
	go build -o bin/boreal ./cmd/boreal
	bench/promises/run bin/boreal $(ARGS)

# Needs protoc (Debian's protobuf-compiler).
generate:
	@protoc --plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" \
		--plugin=protoc-gen-go-grpc="$$(go tool -n protoc-gen-go-grpc)" \
		--plugin=protoc-gen-go-vtproto="$$(go tool -n protoc-gen-go-vtproto)" \
		--go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. \
		--go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size:. \
		$$(find internal -name '*.proto' | sort)

# Saves what this release stores, for every later one to open. See docs/upgrades.md.
ledger := $(shell awk '$$1 == "Ledger" { print $$3 }' internal/world/release/release.go)
fixture:
	protoc -o internal/lint/testdata/ledger-$(ledger).binpb $$(find internal -name '*.proto' -not -path '*/compat/*' | sort)
	BOREAL_LONG=1 go test ./internal/lab/drill -count 1 -run GoesOn/ledger-$(ledger) -new-fixture

# Copies the rules of the release whose commit is RELEASED into internal/compat.
released = $(shell git show $(or $(RELEASED),$(error give RELEASED=COMMIT)):internal/world/release/release.go | awk '$$1 == "Ledger" { print $$3 }')
frozen-rules:
	source="$$(mktemp -d)" && trap 'rm -r "$$source"' EXIT && git archive $(RELEASED) | tar -xC "$$source" && \
		$(foreach mend,$(wildcard internal/compat/mends/*$(released)-*),git -C "$$source" apply < $(mend) &&) \
		go run ./internal/compat/freeze "$$source" internal/compat

# Begins a release with other rules than the last one's.
next-ledger:
	test "$(released)" = $(ledger)
	$(MAKE) frozen-rules
	sed -i "s/\bLedger = $(released)$$/Ledger = $$(($(released) + 1))/" internal/world/release/release.go
	$(MAKE) fixture

# Static programs for Linux and what an operator installs, with checksums, in dist/.
release:
	deploy/release.sh dist
