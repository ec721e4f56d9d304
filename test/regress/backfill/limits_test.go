//go:build regress

package backfill

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"github.com/stretchr/testify/require"
)

func noisy(chance *rand.ChaCha8, collection string, key, size int) atptest.Write {
	noise := make([]byte, size)
	_, _ = chance.Read(noise)
	return atptest.Write{Path: fmt.Sprint(collection, "/k", key), Record: atptest.Record(fmt.Sprintf("%x", noise))}
}

func TestReadersThatStallHoldLittleMemoryAndStopNobody(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice := w.old(1, likes)
	for key := range 20 {
		alice.longAgo(noisy(chance, notes, key, 450_000))
	}
	w.start(1, "--keep-records=all", "--memory=512MiB")
	w.requireFirstAnswer()
	blocks, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
	require.NoError(t, err)
	served := func() int {
		rows, err := strconv.Atoi(regexp.MustCompile(`(?m)^driftwood_backfill_rows_total (.*)`).FindStringSubmatch(w.nodes[0].Metrics(t))[1])
		require.NoError(t, err)
		return rows * 450_000
	}
	before, share := served(), memory.Least/32
	readers := share/9_000_000 + 6
	for range readers {
		conn, err := net.Dial("tcp", w.nodes[0].Listen)
		require.NoError(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "GET /xrpc/%sgetSegment?%s HTTP/1.1\r\nHost: relay\r\n\r\n", jetstream.Namespace, strings.Replace(blocks[0], "segment", "name", 1))
	}
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	alice.write(alice.put(likes, 1))
	time.Sleep(2 * time.Second)
	require.Len(t, feed.History().Of(alice.DID, harness.Commit), 1)
	require.Less(t, served()-before, share+10_000_000, "one more is made than there is room to send")
	time.Sleep(time.Duration(readers) * 5 * time.Second) // each has its grace
	require.Equal(t, readers*9_000_000, served()-before, "those that stall give way")
	w.requireSoon()
}

func TestARareCollectionIsReadFromADigest(t *testing.T) {
	w, chance := newWorld(t), rand.NewChaCha8([32]byte{})
	alice, bob := w.old(3, notes), w.old(3, notes)
	alice.longAgo(noisy(chance, likes, 0, 100_000))
	w.start(3, "--keep-records=all")
	w.requireFirstAnswer()
	tierOf := func(collection string) uint8 {
		w.requireSoon(collection)
		blocks, _, err := commitsOf(collection).Plan(t.Context(), w.nodes[0].URL)
		require.NoError(t, err)
		query, err := url.ParseQuery(blocks[0])
		require.NoError(t, err)
		return records.ParseName(query.Get("segment")).Tier
	}
	alice.write(remove(notes, 0), alice.put(notes, 1))
	require.Equal(t, []uint8{1, 0}, []uint8{tierOf(notes), tierOf(likes)})
	w.nodes[0].Do(t, "accounts", "redact", bob.DID, "--yes")
	bob.hidden = true
	require.Equal(t, []uint8{1, 0}, []uint8{tierOf(notes), tierOf(likes)})
	w.requireSoon()
}

func TestAHostThatGivesNoExportHoldsUpTheImportOnlyBriefly(t *testing.T) {
	w := newWorld(t)
	for range 400 {
		w.old(1, notes).failing = true
	}
	w.start(1, "--keep-records=all")
	time.Sleep(50 * time.Second)
	require.Equal(t, jetstream.Lacking{Accounts: 400}, w.lacking())
}
