.PHONY: test lint generate console next release figures

test:
	go test ./...

# bench is a module of its own, which ./... leaves out.
lint:
	test -z "$$(gofmt -l .)"
	go vet ./...
	go tool staticcheck ./...
	staticcheck="$$(go tool -n staticcheck)" && cd bench && go vet ./... && "$$staticcheck" ./...

# A made-up next release, for "boreal drill change --next boreal-next".
next:
	go run ./internal/lab/launch/launchtest/next boreal-next

# Needs protoc (Debian's protobuf-compiler).
generate:
	@protoc --plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" \
		--plugin=protoc-gen-go-grpc="$$(go tool -n protoc-gen-go-grpc)" \
		--plugin=protoc-gen-go-vtproto="$$(go tool -n protoc-gen-go-vtproto)" \
		--go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. \
		--go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size:. \
		$$(find internal -name '*.proto' | sort)

# The console's map library and its data. Needs npm, and Debian's apt-get.
console:
	internal/web/console/generate/run.sh

# Static programs for Linux, with checksums, in dist/.
release:
	deploy/release.sh dist

# Every figure and plot that docs/ publishes, measured again. It takes hours: see the script.
figures:
	bench/figures.sh
