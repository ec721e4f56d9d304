package bucket_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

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

func list(t *testing.T, b *bucket.Bucket, start string) (names []string) {
	for object, err := range b.List(t.Context(), start) {
		require.NoError(t, err)
		names = append(names, object.Name)
	}
	return names
}

// checkContract holds for every S3 server.
func checkContract(t *testing.T, endpoint string) {
	ctx, b, neighbour := t.Context(), open(t, endpoint, "s3://archive/relay"), open(t, endpoint, "s3://archive/relay2/")
	_, err := b.Get(ctx, "owner", 0, 10)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.NoError(t, b.PutIfAbsent(ctx, "owner", []byte("0123456789")))
	require.ErrorIs(t, b.PutIfAbsent(ctx, "owner", []byte("other")), bucket.ErrExists)
	require.NoError(t, neighbour.Put(ctx, "owner", []byte("neighbour")))
	for want, span := range map[string][2]int64{"0123456789": {0, 100}, "234": {2, 3}, "89": {8, 100}} {
		data, err := b.Get(ctx, "owner", span[0], span[1])
		require.NoError(t, err)
		assert.Equal(t, want, string(data))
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
	for range 2 {
		require.NoError(t, b.Delete(ctx, "owner"))
	}
	assert.Equal(t, names, list(t, b, ""))
	assert.Equal(t, []string{"owner"}, list(t, neighbour, ""))

	_, err = open(t, endpoint, "s3://absent").Get(ctx, "owner", 0, 10)
	require.Error(t, err)
	assert.NotErrorIs(t, err, bucket.ErrNotFound, "a wrong bucket is not a lost object")
}

func TestContract(t *testing.T) { checkContract(t, fakebucket.Start(t).URL) }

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
