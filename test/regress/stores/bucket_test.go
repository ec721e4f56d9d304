//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// editObject changes the first object whose key ends with a suffix.
func (w *world) editObject(server *fakebucket.Server, suffix string, edit func([]byte) []byte) {
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w, err)
	for _, entry := range list.Contents {
		if strings.HasSuffix(entry.Key, suffix) {
			object, err := server.Backend.GetObject(fakebucket.Name, entry.Key, nil)
			require.NoError(w, err)
			data, err := io.ReadAll(object.Contents)
			require.NoError(w, err)
			_, err = fakebucket.Client(server.URL).PutObject(w.Context(), &s3.PutObjectInput{Bucket: aws.String(fakebucket.Name), Key: &entry.Key, Body: bytes.NewReader(edit(data))})
			require.NoError(w, err)
			return
		}
	}
	w.Fatalf("no object ends with %s", suffix)
}

func TestASweepSparesAVersionThatIsNotListedAsTheLatest(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.KeepVersions(t)
	n := w.add()
	saved := w.save(3, 500)
	w.await(archived)
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		list, err := server.Backend.ListBucketVersions(fakebucket.Name, nil, nil)
		if err != nil || !r.URL.Query().Has("versions") {
			return false
		}
		fmt.Fprint(answer, "<ListVersionsResult>")
		for _, item := range list.Versions {
			if v, ok := item.(*gofakes3.Version); ok && strings.HasSuffix(v.Key, ".segment") {
				fmt.Fprintf(answer, "<Version><Key>%s</Key><VersionId>%s</VersionId><IsLatest>false</IsLatest></Version>", v.Key, v.VersionID)
			}
		}
		fmt.Fprint(answer, "</ListVersionsResult>")
		return true
	})
	n.Do(t, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes") // it ends with a sweep
	w.restart(n)
	harness.AwaitHealth(t, n)
	harness.RequireReplay(t, saved, n)
}

func TestArchivingGoesOnAfterTheMarkerWasOverwritten(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	w.save(3, 500)
	w.await(archived)
	n.Stop(t)
	var right []byte
	w.editObject(server, "driftwood.json", func(marker []byte) []byte {
		right = marker
		return regexp.MustCompile(`"id":"\d+"`).ReplaceAll(marker, []byte(`"id":"7"`))
	})
	n.Start(t)
	harness.AwaitHealth(t, n)
	w.save(3, 500)
	w.await(archived)
	require.True(t, server.Holds(t, right))
}

func TestABucketThatDeniesWhatItListsHasLostNothing(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	saved := w.save(3, 500)
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".segment")
	}))
	w.restart(n)
	harness.AwaitHealth(t, n)
	w.requireNotCalledLost(saved[0].Seq)
	server.SetFault(nil)
	harness.RequireReplay(t, saved, n)
}

func TestAGatewaysPageIsNoRottenObject(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	saved := w.save(3, 500)
	w.await(archived)
	w.restart(n)
	harness.AwaitHealth(t, n)
	w.send(1, 500)
	w.await(func(c wire.Cluster) bool { return c.Head > saved.Last().Seq+1 && c.Window.Segments > 1 && archived(c) }) // so the new leader has listed the bucket
	server.SetFault(func(answer http.ResponseWriter, _ *http.Request) bool {
		fmt.Fprint(answer, "Down for maintenance")
		return true
	})
	w.requireNotCalledLost(saved[0].Seq)
}

func TestAConsumerIsLedPastARottenObject(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	w.save(3, 500)
	saved := w.save(3, 500)
	w.await(archived)
	n.Stop(t)
	w.editObject(server, ".segment", func(data []byte) []byte { data[len(data)/2] ^= 4; return data })
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.Regexp(t, `(?s)OutdatedCursor.*lost from every store.*commit`, n.Do(t, "tail", "--cursor", "0", "-n", "1"))
	harness.Subscribe(t, n.URL, saved[2].Seq).AwaitHead(t, w.author.DID, w.author.Head.Commit.String())
}

// lateUpload relays a record whose first upload is answered by a fault, and returns what hands that upload to the server.
func (w *world) lateUpload(server *fakebucket.Server, fault fakebucket.Fault) (secret []byte, apply func()) {
	var taken atomic.Bool
	var late *http.Request
	bodies := make(chan []byte, 1)
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		if w.unconditional && fakebucket.LikeBackblaze(answer, r) {
			return true
		}
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".segment") || taken.Swap(true) {
			return false
		}
		body, _ := io.ReadAll(r.Body) // a short one fails the check below
		late, _ = http.NewRequestWithContext(w.Context(), r.Method, server.URL+r.URL.RequestURI(), bytes.NewReader(body))
		late.Header = r.Header.Clone()
		bodies <- body
		return fault(answer, r)
	})
	secret = w.send(1, 500)
	w.eventually("the upload", func() bool { return len(bodies) > 0 })
	require.True(w, bytes.Contains(<-bodies, secret))
	return secret, func() {
		answer, err := http.DefaultClient.Do(late)
		require.NoError(w, err)
		require.NoError(w, answer.Body.Close())
		require.Contains(w, []int{http.StatusOK, http.StatusPreconditionFailed}, answer.StatusCode)
	}
}

// withoutConditions is withBucket for a server that has no conditional write.
func (w *world) withoutConditions() *fakebucket.Server {
	server := w.withBucket()
	server.SetFault(fakebucket.LikeBackblaze)
	w.unconditional = true
	return server
}

var gatewayTimeout = fakebucket.Refuse(http.StatusGatewayTimeout, "GatewayTimeout")

func hang(_ http.ResponseWriter, r *http.Request) bool { <-r.Context().Done(); return true }

// erase returns once the relay says that the author's events are erased.
func (w *world) erase() { w.first.Do(w.T, "accounts", "redact", w.author.DID, "--yes") }

// requireOutstanding redacts beside an upload that nothing can stop.
func (w *world) requireOutstanding(server *fakebucket.Server, secret []byte, apply func()) {
	_, err := w.first.Try(w.T, "accounts", "redact", w.author.DID, "--yes")
	require.ErrorContains(w, err, "got no answer")
	require.False(w, server.Holds(w, secret))
	apply()
	require.Zero(w, w.status().Window.Erased)
	_, err = w.first.Try(w.T, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes") // it ends with a sweep
	require.ErrorContains(w, err, "got no answer")
	require.False(w, server.Holds(w, secret))
}

func (w *world) crash(n *harness.Node) {
	n.Kill()
	n.Start(w.T)
	n.GiveWord(w.T)
}

func TestAnErasureNamesAnUploadThatGotNoAnswerAndCannotBeStopped(t *testing.T) {
	w := newWorld(t)
	server := w.withoutConditions()
	w.add()
	secret, apply := w.lateUpload(server, gatewayTimeout)
	w.requireOutstanding(server, secret, apply)
}

func TestAnErasureNamesTheUploadOfAKilledStoreThatCannotBeStopped(t *testing.T) {
	w := newWorld(t)
	server := w.withoutConditions()
	n := w.add()
	secret, apply := w.lateUpload(server, hang)
	w.crash(n)
	w.requireOutstanding(server, secret, apply)
}

func TestAnUploadThatArrivesAfterTheErasureIsRefused(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.KeepVersions(t)
	n := w.add()
	secret, apply := w.lateUpload(server, hang)
	w.crash(n)
	w.erase()
	n.Do(t, "accounts", "redact", atptest.NewAccount("nobody").DID, "--yes") // a later sweep must not open the way again
	apply()
	require.False(t, server.Holds(t, secret))
}

func TestAStoreThatIsRemovedInItsUploadBringsNothingBack(t *testing.T) {
	t.Parallel()
	t.Run("before the redaction", func(t *testing.T) { removeInUpload(newWorld(t), false) })
	t.Run("during the erasure", func(t *testing.T) { removeInUpload(newWorld(t), true) })
}

func removeInUpload(w *world, redactsFirst bool) {
	t := w.T
	server := w.withBucket()
	head, stores := w.add(noStore), map[string]*harness.Node{}
	for _, key := range []string{"a", "b", "c"} {
		stores[key] = w.add(storeOnly, "AWS_ACCESS_KEY_ID="+key)
	}
	var uploader *harness.Node
	paused := make(chan func(), 1)
	secret, apply := w.lateUpload(server, func(answer http.ResponseWriter, r *http.Request) bool {
		_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		uploader = stores[credential[:1]]
		paused <- uploader.Pause()
		return gatewayTimeout(answer, r)
	})
	wake := <-paused
	redact := func() { head.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait") }
	if redactsFirst {
		redact()
		w.await(func(c wire.Cluster) bool {
			return strings.Contains(c.Window.Erasing, "the store "+uploader.ClusterAddr)
		})
	}
	head.Do(t, "cluster", "remove", uploader.ClusterAddr)
	if !redactsFirst {
		redact()
	}
	w.await(func(c wire.Cluster) bool { return c.Window.Erased == 1 })

	resume := head.Pause() // so that the store has time for its next tries before it hears of its removal
	wake()
	time.Sleep(3 * time.Second)
	resume()
	uploader.AwaitEnd(t)
	require.False(t, server.Holds(t, secret), "it has sent the segment again")
	apply()
	require.False(t, server.Holds(t, secret), "its first try has arrived")
}

func TestUploadsThatWereRefusedLeaveNoDoubt(t *testing.T) {
	w := newWorld(t)
	server := w.withoutConditions()
	w.add()
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		return fakebucket.LikeBackblaze(answer, r) || strings.HasSuffix(r.URL.Path, ".segment") && fakebucket.Refuse(http.StatusForbidden, "QuotaExceeded")(answer, r)
	})
	secret := w.send(1, 500)
	w.await(hasProblem("QuotaExceeded"))
	server.SetFault(fakebucket.LikeBackblaze)
	w.await(archived)
	w.erase()
	require.False(t, server.Holds(t, secret))
}

func (w *world) copyObjects(from, to *fakebucket.Server) {
	list, err := from.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(w, err)
	for _, entry := range list.Contents {
		object, err := from.Backend.GetObject(fakebucket.Name, entry.Key, nil)
		require.NoError(w, err)
		_, err = to.Backend.PutObject(fakebucket.Name, entry.Key, map[string]string{}, object.Contents, object.Size, nil)
		require.NoError(w, err)
	}
}

func TestARelayOnAnOldCopyOfItsBucketUploadsNothingAndCallsNothingLost(t *testing.T) {
	w := newWorld(t)
	current, old := w.withBucket(), fakebucket.Start(t)
	n := w.add()
	w.save(3, 500)
	w.await(archived)
	w.copyObjects(current, old)
	saved := w.save(3, 500)
	before := w.await(archived).Window.Archived

	w.restart(n, fakebucket.Env(old.URL)...)
	secret := w.send(1, 500)
	w.await(func(c wire.Cluster) bool {
		return c.Window.Archived > before || c.Window.Segments > before && hasProblem("an old copy of the archive")(c)
	})
	w.requireNotCalledLost(saved[3].Seq)
	require.False(t, old.Holds(t, secret))

	w.restart(n, fakebucket.Env(current.URL)...)
	w.await(archived)
	n.AwaitEdge(t)
	harness.RequireReplay(t, saved, n)
}

func TestNothingIsUploadedWhileANodeHasACopyOfThePrefix(t *testing.T) {
	w := newWorld(t)
	server, stale := w.withBucket(), fakebucket.Start(t)
	w.add(noStore)
	w.add(storeOnly)
	missed := w.add(storeOnly)
	w.save(3, 500)
	before := w.await(archived).Window.Archived
	w.copyObjects(server, stale)
	w.restart(missed, fakebucket.Env(stale.URL)...)
	harness.AwaitHealth(t, missed)
	saved := w.save(3, 500)
	status := w.await(func(c wire.Cluster) bool { return archived(c) || hasProblem("different copies of the archive")(c) })
	require.Equal(t, before, status.Window.Archived)

	live := harness.Subscribe(t, w.first.URL, saved.Last().Seq) // the oldest events are only in the bucket
	server.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	w.await(func(c wire.Cluster) bool { return archived(c) || hasProblem("SlowDown")(c) })
	w.send(1, 500)
	live.AwaitHead(t, w.author.DID, w.author.Head.Commit.String())
	w.awaitSegments()
	require.Equal(t, before, w.status().Window.Archived, "the others have not come to agree")
	server.SetFault(nil)

	w.restart(missed, fakebucket.Env(server.URL)...)
	w.await(archived)
	w.restart(w.first)
	harness.AwaitHealth(t, w.first)
	harness.RequireReplay(t, saved, w.first)
}

func TestAnErasureFailsWithTheReasonIfTheLeaseIsDenied(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, ".lease") }))
	n := w.add()
	w.save(3, 500)
	w.await(archived)
	_, err := n.Try(t, "accounts", "redact", w.author.DID, "--yes")
	require.ErrorContains(t, err, "driftwood.lease")
	w.await(hasProblem("driftwood.lease"))
}

func TestAnEdgeThatMayOnlyGetIsLedPastAGoneSegment(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	w.add()
	w.save(3, 500)
	w.save(3, 500)
	w.await(archived)
	list, err := server.Backend.ListBucket(fakebucket.Name, nil, gofakes3.ListBucketPage{})
	require.NoError(t, err)
	gone := list.Contents[slices.IndexFunc(list.Contents, func(c *gofakes3.Content) bool { return strings.HasSuffix(c.Key, ".segment") })].Key
	_, err = server.Backend.DeleteObject(fakebucket.Name, gone)
	require.NoError(t, err)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		return strings.Contains(r.Header.Get("Authorization"), "Credential=reader/") && (r.Header.Get("Range") == "" || strings.HasSuffix(r.URL.Path, gone))
	}))
	edge := w.add("DRIFTWOOD_ROLES=edge", "AWS_ACCESS_KEY_ID=reader")
	require.Regexp(t, `(?s)OutdatedCursor.*lost from every store.*commit`, edge.Do(t, "tail", "--cursor", "0", "-n", "1"))
}

func TestAWrongAnswerIsNotUploadedOverTheOnlyCopy(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	isUpload := func(r *http.Request) bool {
		return r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".segment")
	}
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "AccessDenied", isUpload))
	saved, backup := w.save(3, 500), filepath.Join(t.TempDir(), "backup")
	n.Do(t, "backup", backup)
	server.SetFault(nil)
	w.await(func(c wire.Cluster) bool { return archived(c) && c.Nodes[0].Stored == 0 })
	w.destroy(n)
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)

	var garbled atomic.Bool
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		object, err := server.Backend.GetObject(fakebucket.Name, strings.TrimPrefix(r.URL.Path, "/"+fakebucket.Name+"/"), nil)
		if err != nil || r.Header.Get("Range") != fmt.Sprint("bytes=0-", object.Size-1) || garbled.Swap(true) {
			return false
		}
		answer.Header().Set("Content-Length", fmt.Sprint(object.Size))
		_, _ = answer.Write(make([]byte, object.Size))
		return true
	})
	n.Start(t)
	w.await(func(c wire.Cluster) bool { return c.Window.Segments > 0 && c.Window.Archived == c.Window.Segments })
	require.True(t, garbled.Load())
	harness.AwaitHealth(t, n)
	harness.RequireReplay(t, saved, n)
}

func TestAnEdgeThatCannotReachTheBucketStopsNoUpload(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	w.add(noStore)
	store := w.add(storeOnly)
	edge := w.add("DRIFTWOOD_ROLES=edge", "AWS_ACCESS_KEY_ID=expired")
	w.save(3, 500)
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "ExpiredToken", func(r *http.Request) bool {
		return strings.Contains(r.Header.Get("Authorization"), "Credential=expired/")
	}))
	w.restart(store) // which writes a stamp that the edge cannot read
	w.save(3, 500)
	w.await(archived)
	w.eventually("the edge to be unhealthy", func() bool { return edge.Health(t.Context()) != nil })
}

func TestABucketThatTakesNoPlugUntilItHasRoomIsPurgedFirst(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	server.KeepVersions(t)
	n := w.add()
	secret, apply := w.lateUpload(server, fakebucket.Refuse(http.StatusInternalServerError, "InternalError"))
	w.await(archived)
	server.SetFault(fakebucket.RefuseIf(http.StatusForbidden, "QuotaExceeded", func(r *http.Request) bool {
		return r.Method == http.MethodPut && r.ContentLength == 0 && server.Holds(t, secret)
	}))
	n.Do(t, "accounts", "redact", w.author.DID, "--yes")
	apply()
	require.False(t, server.Holds(t, secret))
}

func TestObjectsThatExpiredWhileTheBucketWasDownAreDeletedUnread(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, "DRIFTWOOD_RETENTION=1m")
	bucket, n := w.withBucket(), w.add()
	secret := w.send(3, 100)
	w.await(archived)
	bucket.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown"))
	time.Sleep(2 * time.Minute)
	n.Stop(t)
	bucket.SetFault(fakebucket.RefuseIf(http.StatusServiceUnavailable, "SlowDown", func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".segment")
	}))
	require.True(t, bucket.Holds(t, secret))
	n.Start(t)
	w.eventually("the sweep", func() bool { return !bucket.Holds(t, secret) })
}
