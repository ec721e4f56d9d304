//go:build regress

package backfill

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// startWithBucket returns once the import has moved there.
func (w *world) startWithBucket(nodes int, env ...string) {
	w.beginWithBucket(nodes, env...)
	w.requireFirstAnswer()
	w.requireMoved()
}

// beginWithBucket takes settings that outlast a restart.
func (w *world) beginWithBucket(nodes int, env ...string) {
	w.bucket = fakebucket.Start(w.t)
	env = append(append(fakebucket.Env(w.bucket.URL), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay", "DRIFTWOOD_KEEP_RECORDS=all", "DRIFTWOOD_REWRITE_AFTER=5s"), env...)
	for range nodes {
		n := harness.NewNode(w.t, w.directory.URL)
		w.nodes, n.Env = append(w.nodes, n), append(n.Env, env...)
	}
	harness.Link(w.nodes...)
	w.startCluster()
}

func (w *world) requireMoved() {
	w.t.Helper()
	time.Sleep(80 * time.Second)
	require.Empty(w.t, len(w.keptFiles()), "on the stores")
	require.NotEmpty(w.t, len(w.keptObjects()))
}

func (w *world) keptObjects() map[string][]byte {
	list, err := w.bucket.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w.t, err)
	objects := map[string][]byte{}
	for _, entry := range list.Contents {
		if object, err := w.bucket.Backend.GetObject(fakebucket.Name, entry.Key, nil); err == nil && entry.Size > 0 && strings.HasSuffix(entry.Key, ".records") {
			objects[entry.Key], err = io.ReadAll(object.Contents)
			require.NoError(w.t, err)
		}
	}
	return objects
}

// objectsWith returns those that have such a row, and leaves out digests unless it is told otherwise.
func (w *world) objectsWith(has func(*jetstream.Row) bool, digests bool) map[string][]byte {
	objects := w.keptObjects()
	for key, file := range objects {
		var found, digest bool
		w.eachRow(file, func(topic string, r *jetstream.Row) {
			found, digest = found || has(r), digest || topic == records.RostersTopic
		})
		if !found || digest && !digests {
			delete(objects, key)
		}
	}
	return objects
}

// setObject deletes it if there are no bytes.
func (w *world) setObject(key string, data []byte) {
	_, err := w.bucket.Backend.DeleteObject(fakebucket.Name, key)
	if data != nil {
		_, err = fakebucket.Client(w.bucket.URL).PutObject(w.t.Context(), &s3.PutObjectInput{Bucket: aws.String(fakebucket.Name), Key: &key, Body: bytes.NewReader(data)})
	}
	require.NoError(w.t, err)
}

func (a *account) owns(r *jetstream.Row) bool {
	return string(r.DID) == a.DID && r.Kind != jetstream.AccountRow
}

func TestKeptRecordsAreMergedPurgedAndErasedInTheBucket(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 0))
	for range 8 {
		w.old(3, notes, likes)
	}
	w.startWithBucket(3)
	w.bucket.KeepVersions(t)
	for range 3 {
		w.churn(chance)
		w.awaitTruth() // a second resync of one account waits its turn, and then makes a file
		w.requireMoved()
		w.requireSoon()
	}
	redacted, deleted := w.old(2, notes), w.old(2, notes)
	redacted.write(redacted.put(notes, 3))
	deleted.write(deleted.put(notes, 3))
	w.requireMoved()
	before := w.objectsWith(redacted.owns, true)
	require.NotEmpty(t, len(before))
	w.nodes[0].Do(t, "accounts", "redact", redacted.DID, "--yes")
	redacted.hidden = true
	require.Empty(t, len(w.objectsWith(redacted.owns, true)))
	for _, file := range before {
		require.False(t, w.bucket.Holds(t, file), "in an old version")
	}
	ofDeleted := func(r *jetstream.Row) bool { return deleted.owns(r) && len(r.Collection) > 0 }
	deleted.setStatus("deleted")
	w.requireMoved()
	require.NotEmpty(t, len(w.objectsWith(ofDeleted, true)))

	harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
	w.nodes[0].Do(t, "accounts", "takedown", deleted.DID) // an event brings the purge due
	w.requireMoved()
	harness.Leap(t, 65*time.Minute, 65*time.Minute, w.nodes...)
	w.requireMoved()
	require.Empty(t, len(w.objectsWith(ofDeleted, true)))
	w.requireSoon()
}

func TestAnObjectThatIsLostOrDamagedCostsOnlyItsAccounts(t *testing.T) {
	for name, harm := range map[string]func([]byte) []byte{
		"lost":         func([]byte) []byte { return nil },
		"in a page":    func(file []byte) []byte { file[len(file)-20] ^= 1; return file },
		"in its topic": func(file []byte) []byte { return bytes.Replace(file, []byte(notes), []byte("com.example.nose"), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.old(3, notes).longAgo(noisy(rand.NewChaCha8([32]byte{}), notes, 9, 30_000)) // too large for a digest
			w.startWithBucket(1)
			late := w.old(3, notes)
			late.write(late.put(notes, 5))
			if name != "lost" {
				w.restart() // which forgets the directories
			}
			w.requireMoved()
			for key, file := range w.objectsWith(imported, false) {
				w.setObject(key, harm(file))
			}
			blocks, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
			if err == nil {
				_, err = consumer.FetchBlock(t.Context(), w.nodes[0].URL, blocks[0])
			}
			require.ErrorContains(t, err, "503")
			time.Sleep(2 * time.Minute)
			w.requireSoon()
			require.Equal(t, []int{2, 1}, w.exports())
		})
	}
}

func TestWhatAnUnfinishedCopyOfThePrefixLacksWaitsForTheOperator(t *testing.T) {
	w := newWorld(t)
	w.old(3, notes)
	w.startWithBucket(1)
	relay, objects := w.nodes[0], w.objectsWith(imported, false)
	for _, putBack := range []bool{true, false} {
		relay.Stop(t)
		for key := range objects {
			w.setObject(key, nil)
		}
		relay.Start(t)
		time.Sleep(3 * time.Minute)
		status, _ := relay.Try(t, "cluster", "status")
		require.Contains(t, status, "the bucket lacks 1 files of kept records")
		require.Equal(t, []int{1}, w.exports())
		for key, file := range objects {
			if putBack {
				w.setObject(key, file)
			} else {
				relay.Do(t, "cluster", "skip-lost", "--yes")
			}
		}
		time.Sleep(2 * time.Minute)
		require.NotContains(t, relay.Do(t, "cluster", "status"), "lacks")
		w.requireSoon()
	}
	require.Equal(t, []int{2}, w.exports())
}

func TestABackupAndTheBucketBringKeptRecordsBackWithNoExport(t *testing.T) {
	w := newWorld(t)
	alice, bob := w.old(30, notes), w.old(3, notes)
	w.startWithBucket(1)
	relay, backup, indexer := w.nodes[0], filepath.Join(t.TempDir(), "backup"), newApp()
	require.NoError(t, indexer.catchUp(t, relay, consumer.Snapshot{}))
	for i := range 25 { // the backup names files that are merged away, and some that have yet to move
		alice.write(remove(notes, i))
		bob.write(bob.put(likes, i))
		if time.Sleep(20 * time.Second); i == 5 {
			relay.Do(t, "backup", backup)
		}
	}
	w.restart() // a start sweeps the bucket
	time.Sleep(80 * time.Second)
	relay.Stop(t)
	require.NoError(t, os.RemoveAll(relay.Data))
	_, err := harness.Run(t, nil, "restore", "--data", relay.Data, backup)
	require.NoError(t, err)
	relay.Start(t)
	time.Sleep(5 * time.Minute)
	w.requireSoon()
	require.Equal(t, []int{1, 1}, w.exports())
	require.ErrorContains(t, indexer.catchUp(t, relay, consumer.Snapshot{}), "gone back to a backup")

	relay.Do(t, "cluster", "adopt-archive", "--yes")
	relay.Do(t, "accounts", "redact", bob.DID, "--yes")
	require.Empty(t, len(w.objectsWith(bob.owns, true)), "also in those that the backup does not know")
}

func TestABucketThatIsAwayCostsNeitherTheFeedNorAnImport(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.startWithBucket(1)
	w.requireSoon()
	w.bucket.SetFault(fakebucket.Refuse(http.StatusNotFound, "NoSuchKey"))
	feed := harness.Subscribe(t, w.nodes[0].URL, 0)
	for i := range 100 {
		alice.write(alice.put(notes, i))
		time.Sleep(2 * time.Second)
		require.Equal(t, i+1, len(feed.History().Of(alice.DID, harness.Commit)))
	}
	_, _, err := commitsOf(notes).Plan(t.Context(), w.nodes[0].URL)
	require.ErrorContains(t, err, "503", "a client may skip a block that is refused, so the plan must be")
	require.NotContains(t, err.Error(), "arn:aws")
	w.bucket.SetFault(nil)
	w.requireMoved()
	w.requireSoon()
	require.Equal(t, []int{1}, w.exports())
}

func TestAnUploadOfKeptRecordsThatArrivesAfterTheErasureIsRefused(t *testing.T) {
	w := newWorld(t)
	alice := w.old(3, notes)
	w.startWithBucket(1)
	late := make(chan *http.Request, 1)
	w.bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".records") || r.ContentLength == 0 {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		again, _ := http.NewRequest(r.Method, w.bucket.URL+r.RequestURI, bytes.NewReader(body))
		if again.Header = r.Header.Clone(); len(late) == 0 {
			late <- again
		}
		panic(http.ErrAbortHandler)
	})
	alice.write(alice.put(notes, 5))
	upload := <-late
	w.nodes[0].Do(t, "accounts", "redact", alice.DID, "--yes")
	w.bucket.SetFault(nil)
	answer, err := http.DefaultClient.Do(upload)
	require.NoError(t, err)
	defer answer.Body.Close()
	require.Equal(t, http.StatusPreconditionFailed, answer.StatusCode)
	require.Empty(t, len(w.objectsWith(alice.owns, true)))
}
