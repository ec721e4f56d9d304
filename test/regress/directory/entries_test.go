//go:build regress

package directory

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

// recordsReturn has accounts paused and activated, and returns how long an app then waits for all their records. Another
// account writes throughout, as does the first once it has its sync. So each piece is behind a batch that waits for the directory, which is 100 ms away.
func recordsReturn(t *testing.T, accounts, records, size int) time.Duration {
	harness.NeedsSimulation(t)
	w := &world{directory: newDirectory(t), t: t, home: harness.NewHost(t)}
	var all []*atptest.Account
	bystander := atptest.NewAccount("bystander")
	w.publish(bystander, w.home)
	for i := range accounts {
		a := atptest.NewAccount(fmt.Sprint("user", i))
		for key := range records {
			a.Commit(atptest.Write{Path: fmt.Sprint("com.example.note/k", key), Record: atptest.Record(fmt.Sprint(key, strings.Repeat("x", size)))})
		}
		w.publish(a, w.home)
		w.post(a, w.home)
		all = append(all, a)
	}
	t.Setenv("TEST_PLC_UNLIMITED", "false")
	w.nodes = harness.StartRelay(t, w.url, 1)
	harness.SetLinks(t, kernel.Link{Delay: 50 * time.Millisecond}, harness.Addresses(w.nodes...), []string{w.url})
	require.NoError(t, w.nodes[0].RequestCrawl(t.Context(), w.home.Name))
	time.Sleep(2 * time.Minute)
	app, seq := harness.NewMirror(t, "collections=com.example.note", w.nodes...), w.home.Sent().Last().Seq
	send := func(frame func(seq int64) []byte) { seq++; w.home.Send(t, frame(seq), nil) }
	for _, status := range []string{"deactivated", ""} {
		time.Sleep(time.Second)
		for _, a := range all {
			send(func(seq int64) []byte { return a.AccountFrame(seq, status == "", status) })
		}
	}
	began := time.Now()
	for count := 0; count < accounts*records; {
		require.Less(t, time.Since(began), 30*time.Second, "the app has %d records", count)
		if send(bystander.Post().Frame); len(app.Messages().Of(all[0].DID, "sync")) > 0 {
			send(all[0].Post().Frame)
		}
		time.Sleep(100 * time.Millisecond)
		count = 0
		for _, m := range app.Messages() {
			if m.Operation == "create" {
				count++
			}
		}
	}
	for _, a := range all {
		held, err := app.Messages().Copy(a.DID)
		require.NoError(t, err)
		require.Len(t, held, records)
	}
	return time.Since(began)
}

func TestALargeAccountsRecordsDoNotWaitForTheDirectoryAtEachPiece(t *testing.T) {
	took := recordsReturn(t, 1, 400, 50_000)
	t.Log(took)
	require.Less(t, took, 10*time.Second, "20 MB")
}

func TestManySmallAccountsRecordsShareThePollsOfTheDirectory(t *testing.T) {
	took := recordsReturn(t, 200, 3, 100)
	t.Log(took)
	require.Less(t, took, 15*time.Second)
}
