#!/usr/bin/env bash
# Installs the reference servers and consumer into testdata/node_modules, and tap into testdata/bin, unless they are there and current.
set -euo pipefail
cd "$(dirname "$0")/testdata"

indigo=github.com/bluesky-social/indigo
version=$(go list -m -f '{{.Version}}' $indigo)
[[ $(go version -m bin/tap 2>/dev/null) == *"$version"* ]] || GOBIN=$PWD/bin go install "$indigo/cmd/tap@$version"

if ! node -e 'process.exit(parseInt(process.versions.node) < 22 ? 1 : 0)' 2>/dev/null; then
	echo "The reference servers need Node.js 22 or newer, and PATH has $(node --version 2>/dev/null || echo none)." >&2
	echo "Install it with its C headers (for example: micromamba create -p DIR -c conda-forge nodejs=22), and put its bin folder first in PATH." >&2
	exit 1
fi

wanted="$(node --version) $(cksum <package-lock.json)"
if [ "$(cat node_modules/.installed 2>/dev/null)" = "$wanted" ]; then exit; fi

prefix=$(node -p 'path.resolve(process.execPath, "../..")')
if [ ! -f "$prefix/include/node/node.h" ]; then
	echo "The PDS's SQLite module is compiled against Node's C headers, which are not in $prefix/include/node. Install them." >&2
	exit 1
fi

echo "Installing the reference servers. This takes a few minutes, a C++ compiler and Python 3."
npm ci --ignore-scripts --no-audit --no-fund
npm_config_nodedir=$prefix npm_config_build_from_source=true JOBS=max npm rebuild better-sqlite3
echo "$wanted" >node_modules/.installed
