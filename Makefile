.PHONY: test lint promises generate

test:
	go test ./...

# bench is a module of its own, which ./... leaves out.
lint:
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	staticcheck="$$(go tool -n staticcheck)" && cd bench && go vet ./... && "$$staticcheck" ./...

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
