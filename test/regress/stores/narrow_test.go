//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// records replays the records feed until it has had so many #identity events.
func (w *world) records(n *harness.Node, filter string, ends int) []string {
	return w.recordsUntil(n, filter, `"kind":"identity"`, ends)
}

func (w *world) recordsUntil(n *harness.Node, filter, end string, ends int) (messages []string) {
	conn, early, _, err := ws.Dial(w.Context(), "ws://"+n.Listen+"/subscribe?cursor=0"+filter)
	require.NoError(w, err)
	defer conn.Close()
	require.NoError(w, conn.SetReadDeadline(time.Now().Add(harness.Patience)))
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if early != nil {
		stream.Reader = early
	}
	for ends > 0 {
		text, err := wsutil.ReadServerText(stream)
		require.NoError(w, err)
		ends -= strings.Count(string(text), end)
		if !strings.HasPrefix(string(text), `{"did":""`) {
			messages = append(messages, string(text))
		}
	}
	return messages
}

func (w *world) rendered(n *harness.Node) int {
	count, err := strconv.Atoi(regexp.MustCompile(`rendered\w*\{form="records"\} (\d+)`).FindStringSubmatch(n.Metrics(w.T))[1])
	require.NoError(w, err)
	return count
}

func TestNarrowReplaysGiveWhatAScanDoesThroughAnErasure(t *testing.T) {
	for _, place := range []string{"stores", "bucket"} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t)
			var bucket *fakebucket.Server
			if place == "bucket" {
				bucket = w.withBucket()
			}
			nodes := []*harness.Node{w.add(), w.add(storeOnly), w.add(storeOnly), w.add("DRIFTWOOD_ROLES=edge")}
			edge, random := nodes[3], rand.New(rand.NewPCG(1, 2))
			accounts := []*atptest.Account{w.author}
			for i := range 20 {
				accounts = append(accounts, atptest.NewAccount(fmt.Sprint("narrow", i)))
				w.directory.Publish(accounts[i+1].DID, accounts[i+1].Document(w.host.URL))
			}
			culprit, others := accounts[1], accounts[2:]
			anyone := func() *atptest.Account { return others[random.IntN(len(others))] }
			collection := func() string { return fmt.Sprintf("test.app.kind%d", int(3*random.ExpFloat64())) }
			write := func(a *atptest.Account, collection string, record []byte) {
				seq := w.host.Sent().Last().Seq + 1
				w.host.Send(t, a.Commit(atptest.Write{Path: fmt.Sprint(collection, "/", seq), Record: record}).Frame(seq), nil)
			}
			record, secret := noise(40)
			for second := range 150 { // a segment each, so that two carry guides
				if second == 20 {
					write(culprit, "test.rare.kind", record)
					w.send(1, 60_000) // beside which it is worth a copy
				}
				for range 3 {
					write(anyone(), collection(), atptest.Record(anyone().DID))
				}
				time.Sleep(1200 * time.Millisecond)
			}
			check := func(ends int) {
				w.send(1, 40)
				w.relayed()
				w.awaitSegments()
				time.Sleep(time.Minute) // the newest events are always scanned
				all := w.records(w.first, "", ends)
				w.restart(edge)
				harness.AwaitHealth(t, edge)
				require.Len(t, w.records(edge, "&wantedCollections=test.rare.kind", ends), 2*ends)
				require.Less(t, w.rendered(edge), 10)
				for i := range 15 {
					did, kind := anyone().DID, collection()
					filter := []string{"&wantedDids=" + did + "&wantedDids=" + w.author.DID, "&wantedCollections=" + kind, "&wantedSubjects=" + did}[i%3]
					wanted := regexp.MustCompile([]string{`^{"did":"(` + did + "|" + w.author.DID + `)"`, `"` + kind + `"|"kind":"[ais]`, `"text":"` + did + `"|"kind":"[ais]`}[i%3])
					got := w.records(edge, filter, ends)
					require.Equal(t, slices.DeleteFunc(slices.Clone(all), func(m string) bool { return !wanted.MatchString(m) }), got, filter)
				}
			}
			end := func() { w.host.Send(t, w.author.IdentityFrame(w.host.Sent().Last().Seq+1, ""), nil) }
			end()
			check(1)
			copies := func() (count int) {
				for _, name := range files(nodes[1]) {
					data, _ := os.ReadFile(name)
					count += bytes.Count(data, secret)
				}
				return count
			}
			require.True(t, bucket != nil || copies() == 3, "%d copies, and not those of a block and two guides", copies())
			w.first.Do(t, "accounts", "redact", culprit.DID, "--yes")
			require.False(t, copies() > 0 || bucket != nil && bucket.Holds(t, secret))
			end()
			check(2)
		})
	}
}
