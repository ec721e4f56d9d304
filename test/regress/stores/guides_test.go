//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

func (w *world) accounts(count int) (accounts []*atptest.Account) {
	for i := range count {
		accounts = append(accounts, atptest.NewAccount(fmt.Sprint("guided", i)))
		w.directory.Publish(accounts[i].DID, accounts[i].Document(w.host.URL))
	}
	return accounts
}

func (w *world) write(a *atptest.Account, collection string, record []byte) {
	seq := w.host.Sent().Last().Seq + 1
	w.host.Send(w.T, a.Commit(atptest.Write{Path: fmt.Sprint(collection, "/", seq), Record: record}).Frame(seq), nil)
}

func TestTheNameOfACollectionIsErasedWithItsLastAccount(t *testing.T) {
	for name, each := range map[string]int{"rare": 10, "common": 40} {
		t.Run(name, func(t *testing.T) {
			const secret = "test.secret.name"
			w := newWorld(t, "DRIFTWOOD_REWRITE_AFTER=10s")
			n, culprits := w.add(), w.accounts(3)
			for i := range each * len(culprits) {
				w.write(culprits[i%len(culprits)], secret, atptest.Record(""))
			}
			w.save(1, 500)
			for _, a := range culprits {
				require.True(t, holds(n, []byte(secret)))
				n.Do(t, "accounts", "redact", a.DID, "--yes")
			}
			require.False(t, holds(n, []byte(secret)))
		})
	}
}

func TestGuidesStayTrueThroughJumpsExpiryAndErasuresThatOverlapThem(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	nodes := []*harness.Node{w.add("DRIFTWOOD_ZONE=a"), w.add(storeOnly, "DRIFTWOOD_ZONE=b"), w.add(storeOnly, "DRIFTWOOD_ZONE=c")}
	accounts, random := w.accounts(20), rand.New(rand.NewPCG(harness.Seed(), 0))
	culprits, others := accounts[:6], accounts[6:]
	anyone := func() *atptest.Account { return others[random.IntN(len(others))] }
	collection := func() string { return fmt.Sprintf("test.app.kind%d", int(3*random.ExpFloat64())) }
	began, steps, secrets := time.Now(), map[int][]func(){}, make([][]byte, len(culprits))
	at := func(second int, step func()) { steps[second] = append(steps[second], step) }
	for i, a := range culprits {
		wrote := random.IntN(25 * (len(culprits) - i))
		at(wrote, func() {
			var record []byte
			record, secrets[i] = noise(40)
			w.write(a, collection(), record)
			w.write(a, collection(), atptest.Record(anyone().DID))
			w.send(1, 60_000) // beside which they are worth a copy
		})
		if i < 4 {
			at(wrote+3+random.IntN(196-wrote), func() { w.first.Do(t, "accounts", "redact", a.DID, "--yes", "--no-wait") })
		}
	}
	for _, n := range []*harness.Node{nodes[0], nodes[0], nodes[1]} {
		at(random.IntN(200), func() { n.CutPower(t); n.Start(t); harness.AwaitHealth(t, n) })
	}
	for second := range 200 { // a segment each
		for _, step := range steps[second] {
			step()
		}
		for range 3 {
			w.write(anyone(), collection(), atptest.Record(anyone().DID))
		}
		w.send(1, random.IntN(20_000)+40)
		time.Sleep(1200 * time.Millisecond)
	}
	w.host.Send(t, w.author.IdentityFrame(w.host.Sent().Last().Seq+1, ""), nil)
	const warning = 5 * time.Minute // before a lower retention applies
	w.restart(w.first, fmt.Sprint("DRIFTWOOD_RETENTION=", (time.Since(began)+warning-time.Minute).Round(time.Second)))
	time.Sleep(warning + 10*time.Second)
	w.restart(w.first, "DRIFTWOOD_RETENTION=1h")
	harness.AwaitHealth(t, w.first)
	for _, a := range culprits[4:] {
		w.first.Do(t, "accounts", "redact", a.DID, "--yes")
	}
	for _, n := range nodes {
		require.False(t, slices.ContainsFunc(secrets, func(secret []byte) bool { return holds(n, secret) }))
	}

	all := w.records(w.first, "", 1)
	require.InDelta(t, 650, len(all), 130, "a part of the first carrier's run has expired")
	for i := range 30 {
		did, kind := accounts[random.IntN(len(accounts))].DID, collection()
		filter := []string{"&wantedDids=" + did + "&wantedDids=" + w.author.DID, "&wantedCollections=" + kind, "&wantedSubjects=" + did}[i%3]
		wanted := regexp.MustCompile([]string{`^{"did":"(` + did + "|" + w.author.DID + `)"`, `"` + kind + `"|"kind":"[ais]`, `"text":"` + did + `"|"kind":"[ais]`}[i%3])
		require.Equal(t, slices.DeleteFunc(slices.Clone(all), func(m string) bool { return !wanted.MatchString(m) }), w.records(w.first, filter, 1), filter)
	}
}

func TestNoGuideLeadsPastALostSegment(t *testing.T) {
	for name, lostAt := range map[string]int{"before its carrier": 30, "after it": 75} {
		t.Run(name, func(t *testing.T) {
			harness.NeedsSimulation(t)
			w := newWorld(t)
			n, accounts := w.add(), w.accounts(2)
			victim, culprit := accounts[0], accounts[1]
			record, _ := noise(40)
			secretRecord, secret := noise(40)
			var path string
			var file, mark []byte
			for second := range 80 { // a segment each
				switch second {
				case 10:
					w.write(victim, "test.rare.kind", record)
					w.write(culprit, "test.rare.kind", secretRecord)
					mark = w.send(1, 60_000)
				case lostAt:
					require.True(t, slices.ContainsFunc(files(n), func(name string) bool {
						path = name
						file, _ = os.ReadFile(name) // it may have just been deleted
						return bytes.Contains(file, mark)
					}))
					require.NoError(t, os.Remove(path))
					n.Do(t, "accounts", "redact", culprit.DID, "--yes", "--no-wait")
					w.await(hasLost)
					n.Do(t, "cluster", "skip-lost", "--yes")
				}
				w.send(1, 2000)
				time.Sleep(1200 * time.Millisecond)
			}
			w.host.Send(t, w.author.IdentityFrame(w.host.Sent().Last().Seq+1, ""), nil)
			time.Sleep(time.Minute)
			require.False(t, holds(n, secret))
			filters := []string{"&wantedCollections=test.rare.kind", "&wantedDids=" + victim.DID + "&wantedDids=" + w.author.DID}
			w.restart(n)
			n.AwaitEdge(t)
			for _, filter := range filters {
				require.NotContains(t, fmt.Sprint(w.recordsUntil(n, filter, "OutdatedCursor", 1)), "identity")
			}

			require.NoError(t, os.WriteFile(path, file, 0o600))
			time.Sleep(70 * time.Second)
			require.False(t, holds(n, secret))
			for _, filter := range append(filters, "") {
				require.NotContains(t, fmt.Sprint(w.records(n, filter, 1)), victim.DID, "what is given up stays so")
			}
		})
	}
}

func TestAGuideThatCouldNotBeMadeIsMadeLater(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t)
	bucket := w.withBucket()
	n, culprit := w.add(), w.accounts(1)[0]
	record, secret := noise(40)
	for second := range 110 { // a segment each
		switch second {
		case 10:
			w.write(culprit, "test.rare.kind", record)
			w.send(1, 60_000) // beside which it is worth a copy
		case 50:
			bucket.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
		}
		w.send(1, 2000)
		time.Sleep(1200 * time.Millisecond)
	}
	holders := func() (count int) {
		listed, err := bucket.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
		require.NoError(t, err)
		for _, item := range listed.Contents {
			object, err := bucket.Backend.GetObject(fakebucket.Name, item.Key, nil)
			require.NoError(t, err)
			if data, _ := io.ReadAll(object.Contents); bytes.Contains(data, secret) {
				count++
			}
		}
		return count
	}
	require.False(t, holds(n, secret), "the carrier is on the store, without its guide")
	require.Equal(t, 1, holders())
	bucket.SetFault(nil)
	time.Sleep(2 * time.Minute)
	require.Equal(t, 2, holders())
	n.Do(t, "accounts", "redact", culprit.DID, "--yes")
	require.Zero(t, holders())
}
