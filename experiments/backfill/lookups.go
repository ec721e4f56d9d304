package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/sim/consumer"
)

const posts, likes = "app.bsky.feed.post", "app.bsky.feed.like"

type record struct{ URI, CID string }

func (r record) query() string {
	steps := strings.Split(r.URI, "/")
	return "com.atproto.repo.getRecord?repo=" + steps[2] + "&collection=" + steps[3] + "&rkey=" + steps[4]
}

func call(relay, query string, answer any) error {
	response, err := http.Get(relay + "/xrpc/" + query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.200s", response.Status, body)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

func list(relay, did, collection, options string) (records []record, cursor string, err error) {
	var page struct {
		Records []record
		Cursor  string
	}
	err = call(relay, "com.atproto.repo.listRecords?repo="+did+"&collection="+collection+options, &page)
	return page.Records, page.Cursor, err
}

// activeAccounts gives them in a random order.
func activeAccounts(relay string) (dids []string) {
	for cursor, more := "", true; more; more = cursor != "" {
		var page struct {
			Cursor string
			Repos  []struct {
				DID    string
				Active bool
			}
		}
		check(call(relay, "com.atproto.sync.listRepos?limit=1000&cursor="+cursor, &page))
		for _, repo := range page.Repos {
			if repo.Active {
				dids = append(dids, repo.DID)
			}
		}
		cursor = page.Cursor
	}
	rand.Shuffle(len(dids), func(i, j int) { dids[i], dids[j] = dids[j], dids[i] })
	return dids
}

// pastKey is within the year of the imported records.
func pastKey() string {
	return tid.TID(time.Date(2024, 1, 2, 0, 0, rand.IntN(340*24*3600), 0, time.UTC).UnixMicro() << 10).String()
}

// largestAccount has the most rare records.
func largestAccount(relay string) string {
	counts := map[string]int{}
	queries, _, err := consumer.Snapshot{Kinds: []string{"commit"}, Collections: []string{"org.example.rare.entry"}}.Plan(context.Background(), relay)
	check(err)
	for _, query := range queries {
		fetch(relay, query, func(r *jetstream.Row) { counts[string(r.DID)]++ })
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
}

func awaitAnswer(relay, did string) {
	for _, _, err := list(relay, did, posts, ""); err != nil; _, _, err = list(relay, did, posts, "") {
		time.Sleep(100 * time.Millisecond)
	}
}

// report begins with the step's first and last second since the epoch, so that the live feed's times can be laid beside it.
func report(began time.Time, format string, args ...any) {
	fmt.Printf("@%d-%d %s\n", began.Unix(), time.Now().Unix(), fmt.Sprintf(format, args...))
}

func timeLookups(relay string, node process) {
	dids := activeAccounts(relay)
	for status, waited := (wire.Backfill{Owed: 1}), 0; status.Owed > 0 && waited < 120; waited++ { // the largest account has a gap, and so comes through the log
		time.Sleep(time.Second)
		check(call(relay, "_backfill?limit=1", &status))
	}
	large := largestAccount(relay)
	dids = slices.DeleteFunc(dids, func(did string) bool { return did == large })
	began := time.Now()
	time.Sleep(5 * time.Second)
	report(began, "at rest")
	began = time.Now()
	awaitAnswer(relay, dids[0])
	report(began, "first lookup: %.1f s", time.Since(began).Seconds())

	var mu sync.Mutex
	var sample []record
	var lists errgroup.Group
	lists.SetLimit(32)
	for _, did := range dids[:min(len(dids), 30_000)] {
		lists.Go(func() error {
			cursor := []string{"", pastKey(), pastKey(), pastKey()}[rand.IntN(4)]
			found, _, _ := list(relay, did, []string{posts, likes, likes, likes}[rand.IntN(4)], "&limit=3&cursor="+cursor) // one that is owed gives none
			mu.Lock()
			defer mu.Unlock()
			sample = append(sample, found...)
			return nil
		})
	}
	check(lists.Wait())
	for _, rate := range []int{setting("GETS", 20_000), setting("GETS", 20_000) / 10} {
		onSchedule("getRecord", rate, node, func() error { return getAndCheck(relay, sample[rand.IntN(len(sample))]) })
	}
	onSchedule("listRecords of 100", 300, node, func() error {
		_, _, err := list(relay, dids[rand.IntN(len(dids))], likes, "&limit=100")
		return err
	})
	onSchedule("of the largest account", 100, node, func() error {
		found, _, err := list(relay, large, likes, fmt.Sprint("&limit=100&reverse=", rand.IntN(2) == 0, "&cursor=", pastKey()))
		if err == nil && len(found) < 100 {
			return fmt.Errorf("it gave %d", len(found))
		}
		return err
	})
	timePlans(relay, dids, 150, 20, true)
	timePlans(relay, dids, 10_000, 2, true)
}

// getAndCheck allows for a record that has been changed or deleted since it was listed.
func getAndCheck(relay string, want record) error {
	var got record
	err := call(relay, want.query(), &got)
	if got == want || err != nil && !strings.Contains(err.Error(), "RecordNotFound") {
		return err
	}
	steps := strings.Split(want.URI, "/")
	now, _, err := list(relay, steps[2], steps[3], "&limit=1&cursor="+steps[4]+"0")
	if slices.Contains(now, want) {
		return fmt.Errorf("WRONG: %s is listed, and getRecord gave %+v", want.URI, got)
	}
	return err
}

func setting(name string, preset int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return preset
}

// onSchedule times each call from when it was due.
func onSchedule(name string, rate int, node process, call func() error) {
	const workers = 512
	length := time.Duration(setting("SECONDS_EACH", 8)) * time.Second
	times := make([]time.Duration, rate*int(length.Seconds()))
	var failures atomic.Int64
	var failure atomic.Value
	failure.Store("")
	var calls sync.WaitGroup
	began, cpu, due := time.Now(), node.cpu(), make(chan int, len(times))
	at := func(i int) time.Time { return began.Add(length * time.Duration(i) / time.Duration(len(times))) }
	for range workers {
		calls.Go(func() {
			for i := range due {
				if err := call(); err != nil {
					failures.Add(1)
					failure.Store(": " + err.Error())
				}
				times[i] = time.Since(at(i))
			}
		})
	}
	var latest time.Duration
	for i := range times {
		time.Sleep(time.Until(at(i)))
		latest = max(latest, time.Since(at(i)))
		due <- i
	}
	close(due)
	calls.Wait()
	slices.Sort(times)
	ms := func(share float64) float64 { return times[int(share*float64(len(times)-1))].Seconds() * 1000 }
	report(began, "%s, %d/s: p50 %.1f p99 %.1f max %.0f ms, due %.0f late; %.1f cores; %d failed%.90s",
		name, rate, ms(0.5), ms(0.99), ms(1), latest.Seconds()*1000, (node.cpu()-cpu)/time.Since(began).Seconds(), failures.Load(), failure.Load())
}

// timePlans takes all posts of other accounts each time. The answer's bytes are those of its rows in full blocks.
func timePlans(relay string, dids []string, accounts, times int, checks bool) {
	var took []float64
	var rows, strangers, blocks, sent, answer int
	began := time.Now()
	for range times {
		from := rand.IntN(max(len(dids)-accounts, 1))
		wanted := slices.Sorted(slices.Values(dids[from:min(from+accounts, len(dids))]))
		start := time.Now()
		queries, _, err := consumer.Snapshot{Kinds: []string{"commit"}, Collections: []string{posts}, DIDs: wanted}.Plan(context.Background(), relay)
		check(err)
		got, sizes := make([][]jetstream.Row, len(queries)), make([]int, len(queries))
		var downloads errgroup.Group
		downloads.SetLimit(parallelBlocks)
		for i, query := range queries {
			downloads.Go(func() error {
				sizes[i] = 2*len(query) + fetch(relay, query, func(r *jetstream.Row) { got[i] = append(got[i], *r) })
				return nil
			})
		}
		check(downloads.Wait())
		took, blocks = append(took, time.Since(start).Seconds()), blocks+len(queries)
		all := slices.Concat(got...)
		own := slices.DeleteFunc(slices.Clone(all), func(r jetstream.Row) bool { _, found := slices.BinarySearch(wanted, string(r.DID)); return !found })
		rows, strangers, answer = rows+len(own), strangers+len(all)-len(own), answer+packedSize(own)
		for _, size := range sizes {
			sent += size
		}
		if checks {
			checkImported(relay, wanted[0], own)
		}
	}
	slices.Sort(took)
	report(began, "posts of %d accounts, %d times: median %.2f worst %.2f s; %d rows, %d of others, %d blocks, %.2fx the bytes",
		accounts, times, took[times/2], took[times-1], rows/times, strangers/times, blocks/times, float64(sent)/float64(answer))
}

func packedSize(rows []jetstream.Row) (size int) {
	for some := range slices.Chunk(rows, 4096) {
		var b jetstream.Block
		for i := range some {
			b.Add(&some[i])
		}
		size += len(b.Frame())
	}
	return size
}

// checkImported wants each of an account's oldest posts among some rows. Those can only have been deleted since.
func checkImported(relay, did string, rows []jetstream.Row) {
	listed, _, _ := list(relay, did, posts, "&limit=100&cursor="+pastKey()) // one that is owed gives none
	for _, want := range listed {
		if !slices.ContainsFunc(rows, func(r jetstream.Row) bool { return string(r.DID) == did && string(r.Rkey) == path.Base(want.URI) }) {
			check(fmt.Errorf("WRONG: the plan lacks %s", want.URI))
		}
	}
}
