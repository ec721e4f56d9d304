//go:build regress

// Package random draws relays, troubled hosts and faults from a seed, and has the simulator's checker judge each run.
package random

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestALoneNode(t *testing.T)             { run(t, "[{count: 1}]", false) }
func TestALoneNodeWithABucket(t *testing.T)  { run(t, "[{count: 1}]", true) }
func TestThreeNodes(t *testing.T)            { run(t, "[{count: 3}]", false) }
func TestThreeNodesWithABucket(t *testing.T) { run(t, "[{count: 3}]", true) }

// This is enough for nodes to keep the beat, and for edges to share blocks.
func TestThreeBusyNodes(t *testing.T) {
	runWith(t, scenario, "rate: 250, record_bytes: 4500", "[{count: 3}]", false, "\n  - {name: deflated, count: 2, compress: deflate}")
}

func TestALoneNodeWithinThePublicLimit(t *testing.T)  { runPaced(t, "[{count: 1}]") }
func TestThreeNodesWithinThePublicLimit(t *testing.T) { runPaced(t, "[{count: 3}]") }

// runPaced has the default fence, and always some moves.
func runPaced(t *testing.T, nodes string) {
	paced := strings.NewReplacer("--plc-unlimited, ", "", "misbehaviour:%s", "misbehaviour:%s\n  - {kind: migrate, count: 27, at: 8s, over: 70s}")
	runWith(t, paced.Replace(scenario), "rate: 20", nodes, false)
}

func TestThreeZones(t *testing.T) {
	run(t, "[{count: 6, zones: [a, b, c]}]", false)
}

func TestNodesOfOneRoleOrTwo(t *testing.T) {
	run(t, "[{count: 3, roles: [sequencer, store]}, {count: 2, roles: [ingest]}, {count: 2, roles: [edge]}]", false)
}

// Most of these sleep through most faults, and some come back together from behind.
func TestANarrowCrowd(t *testing.T) {
	run(t, "[{count: 3}]", false, `
  - {name: one-account, count: 8, records: true, dids: 1}
  - {name: one-chain, count: 4, dids: 1}
  - {name: subjects, count: 4, records: true, compress: zstd, subjects: 100}
  - {name: sharded-blocks, count: 3, shards: 3, records: true, compress: deflate, collections: [app.bsky.graph.block]}
  - {name: returning, count: 8, records: true, dids: 3, reconnect_at: [20s, 60s], away: 10s}
  - {name: returning-graph, count: 4, records: true, collections: ["app.bsky.graph.*"], reconnect_at: [20s, 60s], away: 10s}
apps:
  - {name: follows, collections: [app.bsky.graph.follow]}`)
}

// troubles are what the hosts, their accounts and the directory may do, with how many of them do it.
var troubles = []string{
	"migrate, count: 9", "identity, count: 4", "chain, count: 5", "status, count: 3", "export, count: 4", "host, count: 6",
	"habit, count: 10", "software, count: 3", "lag, count: 2", "forgery, count: 5", "late, count: 2", "directory, count: 3",
}

// The redactions begin before any trouble, since the checker expects all their accounts' commits. Their erasure meets the faults.
const scenario = `name: random
network: {hosts: 24, accounts: 400, repo_records: 100, directory_feed: %s, replay_memory: 320MiB, replay_disk: 0}
load: {%s, duration: 90s}
relay: {nodes: %s, bucket: %t, retention: %s, flags: [--plc-unlimited, --rewrite-after=%s, --repair-after=%s, --sweep-interval=%s, --memory=1GiB]}
consumers:
  - {name: live, count: 2}
  - {name: records, records: true, compress: deflate}
  - {name: posts, records: true, compress: zstd, collections: [app.bsky.feed.post]}
  - {name: chains, compress: deflate, dids: 20}
  - {name: late, count: 2, join: 60s, behind: 50s, spread: true}
  - {name: late-records, records: true, join: 80s, cursor: 0}%s
redactions: [%s]
misbehaviour:%s
expect: {p99: 0s, settle: 150s}`

func run(t *testing.T, nodes string, bucket bool, moreConsumers ...string) {
	runWith(t, scenario, "rate: 20", nodes, bucket, moreConsumers...)
}

func runWith(t *testing.T, scenario, traffic, nodes string, bucket bool, moreConsumers ...string) {
	name := fnv.New64()
	name.Write([]byte(t.Name()))
	random := rand.New(rand.NewPCG(harness.Seed(), name.Sum64()))
	var misbehaviour strings.Builder
	for _, i := range random.Perm(len(troubles))[:4] {
		fmt.Fprintf(&misbehaviour, "\n  - {kind: %s, at: 8s, over: 70s, for: %s}", troubles[i], pick(random, "2s", "10s", "40s"))
	}
	yaml := fmt.Sprintf(scenario, pick(random, "stream", "stream", "polls"), traffic, nodes, bucket, pick(random, "72h", "72h", "60s"),
		pick(random, "1s", "5s", "30s"), pick(random, "5s", "30s"), pick(random, "15s", "1h"), strings.Join(moreConsumers, ""),
		pick(random, "", "7s", "6s, 7s"), &misbehaviour)
	load.Run(t, yaml, func(w *load.World) {
		time.Sleep(5 * time.Second)
		(&story{t: t, World: w, random: random}).tell()
	})
}

func pick[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }
