package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

const (
	// noBody is the SHA-256 of nothing.
	noBody = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	// After a refusal, which the SDK may know how to avoid, reads go through that for restTime.
	restTime = time.Minute
)

// direct makes the first try at a read. The SDK builds its stack of middleware anew for each call, which is most of what a small read costs.
// So it only shows where the objects are, and takes over whenever a read does not simply succeed.
type direct struct {
	client      aws.HTTPClient
	credentials aws.CredentialsProvider
	region      string
	signer      *v4.Signer

	root     atomic.Pointer[string] // the URL before a key
	refused  atomic.Pointer[time.Time]
	detoured atomic.Uint64
}

// learn takes the request with which the SDK has read an object.
func (d *direct) learn(request *http.Request, key string) {
	root, plain := strings.CutSuffix(request.URL.String(), httpbinding.EscapePath(key, false))
	signedAlike := strings.Contains(request.Header.Get("Authorization"), "/"+d.region+"/s3/aws4_request")
	if refused := d.refused.Load(); plain && signedAlike && (refused == nil || time.Since(*refused) > restTime) {
		d.root.Store(&root)
	}
}

var errNoRoot = errors.New("no read has shown the way yet")

func (d *direct) get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	root := d.root.Load()
	if root == nil {
		return nil, errNoRoot
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, *root+httpbinding.EscapePath(key, false), nil)
	if err != nil {
		return nil, err
	}
	credentials, err := d.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Range": {rangeOf(offset, length)}, "X-Amz-Content-Sha256": {noBody}}
	if err := d.signer.SignHTTP(ctx, credentials, request, noBody, "s3", d.region, time.Now()); err != nil {
		return nil, err
	}
	answer, err := d.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	switch status := answer.StatusCode; {
	case status == http.StatusOK, status == http.StatusPartialContent:
		return readRange(answer.Body, answer.ContentLength, answer.Header.Get("Content-Range"), offset, length)
	case status < http.StatusNotFound:
		d.refused.Store(new(time.Now()))
		d.root.Store(nil)
	}
	_, _ = io.CopyN(io.Discard, answer.Body, 4<<10) // only to keep the connection
	return nil, errors.New(answer.Status)
}

// Detours counts the reads that were not answered at the first and cheapest try, as when the server asks for fewer.
func (b *Bucket) Detours() uint64 { return b.direct.detoured.Load() }
