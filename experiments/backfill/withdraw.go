package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/sim/consumer"
)

func listAll(url string) (dids []string) {
	for cursor := ""; cursor != "" || dids == nil; {
		var page struct {
			Cursor string
			Repos  []struct{ DID string }
		}
		response, err := http.Get(url + "limit=1000&cursor=" + cursor)
		check(err)
		check(json.NewDecoder(response.Body).Decode(&page))
		if response.Body.Close(); response.StatusCode != http.StatusOK || len(dids)+len(page.Repos) == 0 {
			panic(response.Status)
		}
		for _, repo := range page.Repos {
			dids = append(dids, repo.DID)
		}
		cursor = page.Cursor
	}
	return dids
}

func members(relay, collection string) []string {
	return listAll(relay + "/xrpc/com.atproto.sync.listReposByCollection?collection=" + collection + "&")
}

func timeMembers(relay, collection string) {
	began := time.Now()
	count := len(members(relay, collection))
	fmt.Printf("%s: %d members in %.2f s\n", collection, count, time.Since(began).Seconds())
}

// withdraw times a takedown and a redaction of one account each. It then takes down one in 16, which leaves a purge work in every file.
func withdraw(relay string, node process) {
	operate := func(verb string, dids ...string) {
		if text, err := exec.Command(os.Getenv("RELAY"), append([]string{"accounts", verb, "--url", relay}, dids...)...).CombinedOutput(); err != nil {
			panic(string(text))
		}
	}
	served := func(did string) (rows int) {
		blocks, _, err := consumer.Snapshot{Kinds: []string{"commit"}, Collections: []string{"org.example.rare.entry"}}.Plan(context.Background(), relay)
		check(err)
		for _, query := range blocks {
			fetch(relay, query, func(r *jetstream.Row) {
				if string(r.DID) == did {
					rows++
				}
			})
		}
		return rows
	}
	rare := members(relay, "org.example.rare.entry")
	began := time.Now()
	for operate("takedown", rare[0]); served(rare[0]) > 0; {
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Printf("takedown: unserved after %.2f s\n", time.Since(began).Seconds())
	began, cpu := time.Now(), node.cpu()
	operate("redact", "--yes", rare[1])
	fmt.Printf("redaction: erased after %.1f s, for %.1f s of CPU; %d rows left\n", time.Since(began).Seconds(), node.cpu()-cpu, served(rare[1]))
	var some []string
	for group := range slices.Chunk(listAll(relay+"/xrpc/com.atproto.sync.listRepos?"), 16) {
		some = append(some, group[0])
	}
	var operators sync.WaitGroup
	for group := range slices.Chunk(some, len(some)/32+1) {
		operators.Go(func() { operate("takedown", group...) })
	}
	operators.Wait()
}
