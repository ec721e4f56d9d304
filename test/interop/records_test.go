//go:build interop

package interop

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestClientsGetWhatJetstreamGaveForTheSample(t *testing.T) {
	relay, _, _ := harness.RelaySample(t)
	for name, client := range startRecordClients(t, relay.URL) {
		t.Run(name, func(t *testing.T) {
			const records = 152
			harness.Await(t, func() error {
				if n := len(printed(client)); n < records {
					return fmt.Errorf("it has %d records", n)
				}
				return nil
			})
			atptest.RequireSampleRecords(t, printed(client))
		})
	}
}

// The clients' node is killed while events flow. They go on at another, or at the same once it is back.
func TestClientsThroughAFailover(t *testing.T) {
	harness.OnBothShapes(t, func(t *testing.T, nodeCount int) {
		const wantedCollection, deflate = "test.driftwood.wanted", "--deflate=always"
		directory, host, account := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("writer")
		directory.Publish(account.DID, account.Document(host.URL))
		nodes := harness.StartRelay(t, directory.URL, nodeCount, deflate)
		require.NoError(t, nodes[0].RequestCrawl(t.Context(), host.Name))
		front := startBalancer(t, nodes[0])
		clients, whole := startRecordClients(t, front.URL, wantedCollection), startNode(t, "consumer.js", front.URL, directory.URL)

		var wanted []string
		seq := int64(0)
		write := func(commits int) {
			for range commits {
				seq++
				var writes []atptest.Write
				for i, collection := range []string{wantedCollection, "test.driftwood.other", wantedCollection} {
					key := fmt.Sprint(seq, "-", i)
					writes = append(writes, atptest.Write{Path: collection + "/" + key, Record: atptest.Record(key)})
					if collection == wantedCollection {
						wanted = append(wanted, key)
					}
				}
				host.Send(t, account.Commit(writes...).Frame(seq), nil)
			}
		}
		check := func(node *harness.Node) {
			history := harness.Subscribe(t, node.URL, 0).AwaitHead(t, account.DID, host.Sent().Last().Head.CID)
			(&network{consumer: whole}).awaitConsumer(t, history)
			times := map[string]int64{}
			for name, client := range clients {
				client.AwaitOutput(t, fmt.Sprintf(`"rkey":"%s"`, wanted[len(wanted)-1]))
				require.Equal(t, wanted, keysInOrder(t, printed(client), times), name)
			}
			listing := node.Do(t, "consumers")
			require.Equal(t, len(clients)-1, strings.Count(listing, "records+deflate"), listing)
			require.Contains(t, listing, "records-v2")
			require.Contains(t, listing, "frames+deflate")
		}

		write(20)
		check(nodes[0])
		write(20)
		nodes[0].Kill()
		write(20)
		next := nodes[nodeCount-1]
		front.target.Store(next)
		if nodeCount == 1 {
			next.Start(t, deflate)
		}
		harness.AwaitHealth(t, next)
		write(20)
		check(next)
	})
}

// keysInOrder checks that times rise, and agree with those that other clients got. A
// client that resumes with its last time gets that record again, which is left out.
func keysInOrder(t *testing.T, events []string, times map[string]int64) (keys []string) {
	last := int64(0)
	for _, text := range slices.Compact(events) {
		var e struct {
			Micros int64 `json:"time_us"`
			Commit struct{ Rkey string }
		}
		require.NoError(t, json.Unmarshal([]byte(text), &e))
		require.Greater(t, e.Micros, last, text)
		if known, ok := times[e.Commit.Rkey]; ok {
			require.Equal(t, known, e.Micros, text)
		}
		keys, last, times[e.Commit.Rkey] = append(keys, e.Commit.Rkey), e.Micros, e.Micros
	}
	return keys
}
