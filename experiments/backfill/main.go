// Command backfill measures what backfills from a running relay cost. See README.md.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/sim/consumer"
)

// A backfill is timed over its first timedBlocks, which have about 30 M rows.
const parallelBlocks, timedBlocks, sampledRows = 8, 12_000, 1_000_000

func main() {
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost, http.DefaultTransport.(*http.Transport).MaxIdleConns = 1024, 0
	relay, node := os.Args[1], process(os.Args[2])
	for _, collection := range os.Args[3:] {
		if collection == "import" {
			watchImport(relay, node)
			continue
		} else if collection == "withdraw" {
			withdraw(relay, node)
			continue
		} else if collection == "members" {
			timeMembers(relay, "org.example.rare.entry")
			timeMembers(relay, "app.bsky.feed.post")
			continue
		} else if collection == "lookups" {
			timeLookups(relay, node)
			continue
		} else if collection == "plans" {
			timePlans(relay, activeAccounts(relay), 150, 3, false)
			continue
		} else if collection == "crowd" {
			crowd(relay)
			continue
		}
		cpu, read := node.cpu(), node.read()
		asked := consumer.Snapshot{Kinds: []string{"commit"}}
		if collection != "all" {
			asked.Collections = []string{collection}
		}
		began := time.Now()
		blocks, _, err := asked.Plan(context.Background(), relay)
		check(err)
		planned := time.Since(began)
		blocks = blocks[:min(len(blocks), timedBlocks)]
		var rows, sent atomic.Int64
		var downloads errgroup.Group
		downloads.SetLimit(parallelBlocks)
		for _, query := range blocks {
			downloads.Go(func() error {
				count := int64(0)
				sent.Add(int64(fetch(relay, query, func(*jetstream.Row) { count++ })))
				rows.Add(count)
				return nil
			})
		}
		check(downloads.Wait())
		took := time.Since(began).Seconds()
		fmt.Printf("%s: %d rows in %d blocks, %.1f bytes each; plan %.2f s, in all %.2f s, %.0f rows/s\n",
			collection, rows.Load(), len(blocks), float64(sent.Load())/float64(rows.Load()), planned.Seconds(), took, float64(rows.Load())/took)
		fmt.Printf("  for each row the node took %.2f µs, and read %.0f bytes\n", (node.cpu()-cpu)*1e6/float64(rows.Load()), (node.read()-read)/float64(rows.Load()))
		if compare(relay, blocks); collection != "all" {
			if alone, among := imported(relay, collection), imported(relay, collection, "app.bsky.graph.block"); !slices.Equal(alone, among) {
				check(fmt.Errorf("the digests give %d rows, and the files %d or others", len(alone), len(among)))
			}
		}
	}
}

// imported returns the seqs of the first collection's imported rows. With a common one beside it, no digest is used.
func imported(relay string, collections ...string) (seqs []int64) {
	blocks, _, err := consumer.Snapshot{Kinds: []string{"commit"}, Collections: collections}.Plan(context.Background(), relay)
	check(err)
	for _, query := range blocks {
		fetch(relay, query, func(r *jetstream.Row) {
			if string(r.Collection) == collections[0] && r.Seq < model.FirstLogRow {
				seqs = append(seqs, r.Seq)
			}
		})
	}
	return seqs
}

// crowd has 20 clients fetch all posts over and over for 20 s, each as fast as it can.
func crowd(relay string) {
	const clients, duration = 20, 20 * time.Second
	var rows atomic.Int64
	var all sync.WaitGroup
	end := time.Now().Add(duration)
	for range clients {
		all.Go(func() {
			for time.Now().Before(end) {
				blocks, _, err := consumer.Snapshot{Kinds: []string{"commit"}, Collections: []string{"app.bsky.feed.post"}}.Plan(context.Background(), relay)
				check(err)
				var downloads errgroup.Group
				downloads.SetLimit(parallelBlocks)
				for i := 0; i < len(blocks) && time.Now().Before(end); i++ {
					downloads.Go(func() error { fetch(relay, blocks[i], func(*jetstream.Row) { rows.Add(1) }); return nil })
				}
				check(downloads.Wait())
			}
		})
	}
	all.Wait()
	fmt.Printf("%d backfills took %.0f rows/s in all\n", clients, float64(rows.Load())/duration.Seconds())
}

// compare sizes the first rows as the JSON of their records alone, and as Jetstream lays an import out: by account.
func compare(relay string, blocks []string) {
	var rows []jetstream.Row
	var sent, text, byAccount int
	for ; len(blocks) > 0 && len(rows) < sampledRows; blocks = blocks[1:] {
		sent += fetch(relay, blocks[0], func(r *jetstream.Row) {
			json, _ := cbor.AppendJSON(nil, r.Payload, 1<<24) // a delete has none
			rows, text = append(rows, *r), text+len(json)
		})
	}
	slices.SortStableFunc(rows, func(a, b jetstream.Row) int { return bytes.Compare(a.DID, b.DID) })
	for some := range slices.Chunk(rows, 4096) {
		var b jetstream.Block
		for i := range some {
			b.Add(&some[i])
		}
		b.Renumber(some[0].Seq)
		byAccount += len(b.Frame())
	}
	n := float64(len(rows))
	fmt.Printf("  of its first %d rows, bytes each: %.1f sent, %.1f by account, %.1f as JSON\n", len(rows), float64(sent)/n, float64(byAccount)/n, float64(text)/n)
}

func fetch(relay, query string, visit func(*jetstream.Row)) (size int) {
	response, err := http.Get(relay + "/xrpc/" + jetstream.Namespace + "getBlock?" + query)
	check(err)
	defer response.Body.Close()
	frame, err := io.ReadAll(response.Body)
	check(err)
	rows, err := jetstream.ReadBlock(frame)
	check(err)
	for r := range rows {
		visit(r)
	}
	return len(frame)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
