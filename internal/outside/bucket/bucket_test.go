package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/johannesboyne/gofakes3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/test/fakebucket"
)

func open(t *testing.T, endpoint, address string) *bucket.Bucket {
	fakebucket.Setenv(t, endpoint)
	b, err := bucket.Open(t.Context(), address)
	require.NoError(t, err)
	return b
}

func list(t *testing.T, b *bucket.Bucket, folder string, splits ...string) (names []string) {
	objects, err := b.List(t.Context(), bucket.Names{Folder: folder, Splits: splits})
	require.NoError(t, err)
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names
}

// checkContract holds for every S3 server.
func checkContract(t *testing.T, endpoint string) {
	ctx, b, neighbour := t.Context(), open(t, endpoint, "s3://archive/relay"), open(t, endpoint, "s3://archive/relay2/")
	_, err := b.Get(ctx, "owner", 0, 10)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.NoError(t, b.Put(ctx, "owner", []byte("0123456789")))
	assert.True(t, b.RefusesDamage(ctx, "probe"))
	require.NoError(t, neighbour.Put(ctx, "owner", []byte("neighbour")))
	for want, span := range map[string][2]int64{"0123456789": {0, 100}, "234": {2, 3}, "89": {8, 100}} {
		data, err := b.Get(ctx, "owner", span[0], span[1])
		require.NoError(t, err)
		assert.Equal(t, want, string(data))
	}

	for name, want := range map[string]bool{"owner": true, "own": false, "segments/0": false} {
		has, err := b.Has(ctx, name)
		require.NoError(t, err)
		assert.Equal(t, want, has, name)
	}

	var names []string
	var writers errgroup.Group
	writers.SetLimit(8)
	for i := range 1005 { // a page holds 1,000
		name := fmt.Sprintf("segments/%04d", i)
		names = append(names, name)
		writers.Go(func() error { return b.Put(ctx, name, []byte(name)) })
	}
	require.NoError(t, writers.Wait())
	assert.Equal(t, names, list(t, b, "segments/"))
	assert.Equal(t, names, list(t, b, "segments/", "segments/00015", "segments/00016", "segments/1003", "segments/2"))
	for range 2 {
		require.NoError(t, b.Delete(ctx, "owner"))
	}
	assert.Equal(t, names, list(t, b, ""))
	assert.Equal(t, []string{"owner"}, list(t, neighbour, ""))

	checkPlug(t, neighbour)

	_, err = open(t, endpoint, "s3://absent").Get(ctx, "owner", 0, 10)
	require.Error(t, err)
	assert.NotErrorIs(t, err, bucket.ErrNotFound, "a wrong bucket is not a lost object")
}

// checkPlug holds for every S3 server with conditional writes. It leaves "p/retired" plugged.
func checkPlug(t *testing.T, b *bucket.Bucket) {
	create := func(data string) error {
		atOnce, err := b.Create(t.Context(), "p/retired", []byte(data))
		assert.Equal(t, err == nil, atOnce)
		return err
	}
	require.NoError(t, create("secret"))
	require.ErrorIs(t, create(""), bucket.ErrExists)
	require.NoError(t, b.Delete(t.Context(), "p/retired"))
	require.NoError(t, create(""))
	require.NoError(t, b.Purge(t.Context(), bucket.Names{Folder: "p/"}, everything))
	require.ErrorIs(t, create("secret"), bucket.ErrExists)
	_, err := b.Get(t.Context(), "p/retired", 0, 6)
	require.ErrorIs(t, err, bucket.ErrShort)
	objects, err := b.List(t.Context(), bucket.Names{Folder: "p/"})
	require.NoError(t, err)
	require.Equal(t, []bucket.Object{{Name: "p/retired"}}, objects)
}

func TestContract(t *testing.T) { checkContract(t, fakebucket.Start(t).URL) }

func TestServersThatRefuseExtras(t *testing.T) {
	for name, fault := range map[string]fakebucket.Fault{"Backblaze": fakebucket.LikeBackblaze, "Google": fakebucket.LikeGoogle} {
		server := fakebucket.Start(t)
		server.SetFault(fault)
		b := open(t, server.URL, "s3://archive/a b+c")
		require.NoError(t, b.Put(t.Context(), "a", []byte("whole")), name)
		_, err := b.Get(t.Context(), "a", 1, 2)
		require.NoError(t, err, name)
		assert.Equal(t, []string{"a"}, list(t, b, ""))
		require.NoError(t, b.Delete(t.Context(), "a"), name)
	}
}

func TestAWholeObjectAnswersARangeThatCoversIt(t *testing.T) {
	server := fakebucket.Start(t)
	server.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { fmt.Fprint(w, "abc"); return true })
	b := open(t, server.URL, "s3://archive")
	data, err := b.Get(t.Context(), "a", 0, 10)
	require.NoError(t, err)
	assert.Equal(t, "abc", string(data))
	_, err = b.Get(t.Context(), "a", 0, 2)
	assert.Error(t, err)
}

func everything(names []string) ([]string, error) { return names, nil }

// checkPurge holds for every S3 server with versioning.
func checkPurge(t *testing.T, endpoint string) {
	ctx, b, client := t.Context(), open(t, endpoint, "s3://archive/versioned"), fakebucket.Client(endpoint)
	require.NoError(t, b.Put(ctx, "s/0-older", []byte("from before versioning")))
	_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: aws.String(fakebucket.Name), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	for _, name := range []string{"s/1-deleted", "s/1-deleted", "s/2-replaced", "s/2-replaced", "s/3-beyond"} {
		require.NoError(t, b.Put(ctx, name, []byte(name)))
	}
	for _, name := range []string{"s/0-older", "s/1-deleted", "s/3-beyond"} {
		require.NoError(t, b.Delete(ctx, name))
	}
	require.NoError(t, b.Purge(ctx, bucket.Names{Folder: "s/", End: "s/3", Splits: []string{"s/1", "s/2", "s/4"}}, everything))
	left, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: aws.String(fakebucket.Name), Prefix: aws.String("versioned/")})
	require.NoError(t, err)
	var keys []string
	for _, v := range left.Versions {
		keys = append(keys, *v.Key)
	}
	assert.Equal(t, []string{"versioned/s/2-replaced", "versioned/s/2-replaced", "versioned/s/3-beyond"}, keys, "only deleted objects are touched")
	assert.Len(t, left.DeleteMarkers, 1)
	assert.Equal(t, []string{"s/2-replaced"}, list(t, b, "s/"))

	checkPlug(t, b)
	left, err = client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: aws.String(fakebucket.Name), Prefix: aws.String("versioned/p/")})
	require.NoError(t, err)
	require.Len(t, left.Versions, 1, "nothing is left under a plug")
	assert.Zero(t, *left.Versions[0].Size)
}

func TestPurge(t *testing.T) { checkPurge(t, fakebucket.Start(t).URL) }

// SeaweedFS lists a version that is being written as not the latest, whatever else its key has.
func TestPurgeSparesAVersionThatIsBeingWritten(t *testing.T) {
	entry := func(kind, key, id string, latest bool) string {
		return fmt.Sprintf("<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest></%[1]s>", kind, key, id, latest)
	}
	listing := entry("Version", "first-upload", "1", false) +
		entry("Version", "second-try", "2", false) + entry("Version", "second-try", "3", true) +
		entry("Version", "used-again", "4", false) + entry("DeleteMarker", "used-again", "5", true) +
		entry("Version", "retired", "6", false) + entry("DeleteMarker", "retired", "7", true)
	server := fakebucket.Start(t)
	server.KeepVersions(t)
	deleted := make(chan string, 7)
	server.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			deleted <- r.URL.Query().Get("versionId")
			w.WriteHeader(http.StatusNoContent)
		} else if r.URL.Query().Has("versions") {
			fmt.Fprintf(w, "<ListVersionsResult>%s</ListVersionsResult>", listing)
		}
		return !r.URL.Query().Has("versioning")
	})
	require.NoError(t, open(t, server.URL, "s3://archive").Purge(t.Context(), bucket.Names{}, func(names []string) ([]string, error) {
		assert.Equal(t, []string{"retired", "used-again"}, names)
		return []string{"retired"}, nil
	}))
	require.Len(t, deleted, 2)
	assert.Equal(t, []string{"6", "7"}, []string{<-deleted, <-deleted})
}

func TestPurgeFailsOnlyWhereVersionsMayBeLeft(t *testing.T) {
	asks := func(r *http.Request) bool { return r.URL.Query().Has("versions") || r.URL.Query().Has("versioning") }
	lists := func(body string) fakebucket.Fault {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Has("versions") {
				fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", body)
			}
			return r.URL.Query().Has("versions")
		}
	}
	for name, c := range map[string]struct {
		fault            fakebucket.Fault
		versioned, fails bool
	}{
		"a server without versions":        {fault: fakebucket.RefuseIf(501, "NotImplemented", asks)},
		"plain keys":                       {fault: fakebucket.RefuseIf(403, "AccessDenied", asks)},
		"plain keys, with versioning":      {fakebucket.RefuseIf(403, "AccessDenied", asks), true, true},
		"locked versions":                  {fakebucket.RefuseIf(403, "AccessDenied", func(r *http.Request) bool { return r.URL.Query().Has("versionId") }), true, true},
		"versions without ids":             {lists("<Version><Key>a</Key><Generation>1</Generation><IsLatest>false</IsLatest></Version>"), true, true},
		"a listing that cannot be gone on": {lists("<IsTruncated>true</IsTruncated>"), true, true},
	} {
		server := fakebucket.Start(t)
		if c.versioned {
			server.KeepVersions(t)
		}
		b := open(t, server.URL, "s3://archive")
		require.NoError(t, b.Put(t.Context(), "a", []byte("secret")))
		require.NoError(t, b.Delete(t.Context(), "a"))
		server.SetFault(c.fault)
		assert.Equal(t, c.fails, b.Purge(t.Context(), bucket.Names{}, everything) != nil, name)
	}
}

func TestASlowDownIsRetriedAndARefusalIsNamed(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive")
	var requests atomic.Int32
	server.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		return requests.Add(1) == 1 && fakebucket.Refuse(http.StatusServiceUnavailable, "SlowDown")(w, r)
	})
	require.NoError(t, b.Put(t.Context(), "a", []byte("whole")))
	data, err := b.Get(t.Context(), "a", 0, 5)
	require.NoError(t, err)
	assert.Equal(t, "whole", string(data))

	server.SetFault(fakebucket.Refuse(http.StatusForbidden, "AccessDenied"))
	_, err = b.Get(t.Context(), "a", 0, 5)
	assert.ErrorContains(t, err, "s3://archive/a")
	assert.ErrorContains(t, err, "AccessDenied")
	assert.NotContains(t, err.Error(), "arn:")
}

func TestAWrongOrCutAnswerIsAnError(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive")
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request){
		"ignores the range": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "abc") },
		"is cut": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", "bytes 2-5/9")
			w.Header().Set("Content-Length", "4")
			fmt.Fprint(w, "ab")
		},
		"hangs": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		server.SetFault(func(w http.ResponseWriter, r *http.Request) bool { fault(w, r); return true })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := b.Get(ctx, "a", 2, 4)
		cancel()
		assert.Error(t, err, name)
	}
}

func TestAddresses(t *testing.T) {
	endpoint := fakebucket.Start(t).URL
	for address, want := range map[string]string{"s3://b": "s3://b/", " S3://b/x/y//\r\n": "s3://b/x/y/", "s3://b//x": "s3://b/x/"} {
		assert.Equal(t, want, open(t, endpoint, address).String())
	}
	for _, address := range []string{"", "b/x", "https://b/x", "s3://key:hunter2@b/x", "s3://localhost:9000/b", "s3://b?region=x"} {
		_, err := bucket.Open(t.Context(), address)
		require.ErrorContains(t, err, "s3://BUCKET/PREFIX", address)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

var nextToken = regexp.MustCompile(`<NextContinuationToken>[^<]*</NextContinuationToken>`)

// truncating is a server that gives two names to a page, and no token for the next. It may ignore where a listing is to start.
func truncating(t *testing.T, ignoresStart bool) *bucket.Bucket {
	server := fakebucket.Start(t)
	whole := gofakes3.New(server.Backend, gofakes3.WithTimeSkewLimit(0)).Server()
	server.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		if !query.Has("list-type") {
			return false
		}
		query.Set("max-keys", "2")
		if ignoresStart {
			query.Del("start-after")
		}
		r.URL.RawQuery = query.Encode()
		page := httptest.NewRecorder()
		whole.ServeHTTP(page, r)
		_, _ = w.Write(nextToken.ReplaceAll(page.Body.Bytes(), nil))
		return true
	})
	b := open(t, server.URL, "s3://archive/relay")
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, b.Put(t.Context(), name, []byte(name)))
	}
	return b
}

func TestATruncatedListingWithNoTokenGoesOnBehindItsLastName(t *testing.T) {
	b := truncating(t, false)
	assert.Equal(t, []string{"a", "b", "c", "d", "e"}, list(t, b, ""))
	has, err := b.Has(t.Context(), "e")
	require.NoError(t, err)
	assert.True(t, has)
}

func TestATruncatedListingThatCannotGoOnFails(t *testing.T) {
	_, err := truncating(t, true).List(t.Context(), bucket.Names{})
	require.ErrorContains(t, err, "cuts its listing short")
}
