//go:build regress

package stores

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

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

func TestABucketThatDeniesEveryObjectHasLostNone(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	n := w.add()
	saved := w.save(3, 500)
	w.await(archived)
	// The bucket has lost its database: from the first read of a segment on, it denies every object.
	var denying atomic.Bool
	server.SetFault(fakebucket.RefuseIf(http.StatusNotFound, "NoSuchKey", func(r *http.Request) bool {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".segment") {
			denying.Store(true)
		}
		return denying.Load() && r.Method == http.MethodGet && r.Header.Get("Range") != ""
	}))
	w.restart(n)
	harness.AwaitHealth(t, n)
	w.requireNotCalledLost(saved[0].Seq)
	server.SetFault(nil)
	harness.RequireReplay(t, saved, n)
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

func TestAnErasureWaitsForAnUploadThatGotNoAnswer(t *testing.T) {
	w := newWorld(t)
	server := w.withBucket()
	var taken, landed atomic.Bool
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	server.SetFault(func(answer http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".segment") || taken.Swap(true) {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		go func() {
			<-held
			key := strings.TrimPrefix(r.URL.Path, "/"+fakebucket.Name+"/")
			_, err := server.Backend.PutObject(fakebucket.Name, key, map[string]string{}, bytes.NewReader(body), int64(len(body)), nil)
			landed.Store(err == nil)
		}()
		return fakebucket.Refuse(http.StatusGatewayTimeout, "GatewayTimeout")(answer, r)
	})
	n := w.add()
	secret := w.send(1, 500)
	w.await(archived)
	n.Do(t, "accounts", "redact", w.author.DID, "--yes", "--no-wait")
	w.await(func(c wire.Cluster) bool {
		return c.Window.Erased == 1 || strings.Contains(c.Window.Erasing, "upload") && !holds(n, secret) && archived(c)
	})
	release()
	w.eventually("the late upload", landed.Load)
	w.await(func(c wire.Cluster) bool { return c.Window.Erased == 1 })
	require.False(t, server.Holds(t, secret))
}
