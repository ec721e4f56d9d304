#!/usr/bin/env bash
# Builds static programs for Linux.
#   package.sh release   this machine's architecture, with libsecp256k1, into bin/
#   package.sh dist      an archive for each architecture, and their checksums, into dist/
#   package.sh manual DIR   all of an archive but its programs, into DIR
# VERSION overrides the name that git gives the build.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$0")/.."

# Inside another project's checkout, git would describe that project.
describe() { [ -e .git ] && git describe --tags --match 'v[0-9]*' --always --dirty 2>/dev/null; }
version=${VERSION:-$(describe || echo dev)}
host_arch=$(go env GOHOSTARCH)

# compiler_for ARCH prints a C compiler that can link libsecp256k1 for it, or fails.
compiler_for() {
	local cc=${CC:-gcc}
	if [ "$(go env GOHOSTOS)/$host_arch" != "linux/$1" ]; then
		case $1 in
		amd64) cc=x86_64-linux-gnu-gcc ;;
		arm64) cc=aarch64-linux-gnu-gcc ;;
		esac
	fi
	$cc -static -x c - -o /dev/null -l:libsecp256k1.a 2>/dev/null <<<'#include <secp256k1.h>
		int main(void) { secp256k1_selftest(); }' && echo "$cc"
}

# build ARCH FOLDER [COMPILER] builds in pure Go if it is given no compiler.
build() {
	local cgo=0 tags=netgo,osusergo link="-X main.build=$version" backend="pure Go"
	if [ -n "${3:-}" ]; then
		cgo=1 tags+=,libsecp256k1 link+=" -linkmode external -extldflags -static" backend=libsecp256k1
	fi
	GOOS=linux GOARCH=$1 CGO_ENABLED=$cgo CC=${3:-} go build -trimpath -buildvcs=false -tags "$tags" -ldflags "-s $link" -o "$2/" ./cmd/...
	echo "built $version for linux/$1, with k256 signatures in $backend"
}

release() {
	local cc
	if ! cc=$(compiler_for "$host_arch"); then
		echo "A release needs gcc, a static C library, and libsecp256k1 0.2 or newer as a static library." >&2
		echo "On Debian: apt-get install gcc libc6-dev libsecp256k1-dev. For pure Go instead: make build." >&2
		exit 1
	fi
	build "$host_arch" bin "$cc"
}

# The manual links to the journal.
manual() {
	cp -R --parents LICENSE ./*.md docs journal scenarios deploy test/README.md "$1"
	rm "$1/deploy/package.sh"
}

dist() {
	rm -rf dist
	for arch in amd64 arm64; do
		local name=driftwood-$version-linux-$arch
		build "$arch" "dist/$name/bin" "$(compiler_for "$arch" || true)"
		manual "dist/$name"
		tar -C dist --owner=0 --group=0 --sort=name -czf "dist/$name.tar.gz" "$name"
		rm -r "dist/$name"
	done
	(cd dist && sha256sum ./*.tar.gz | tee SHA256SUMS)
}

case ${1:-} in
release | dist) "$1" ;;
manual) manual "${2:?give a folder}" ;;
*) echo "usage: $0 release|dist|manual DIR" >&2 && exit 2 ;;
esac
