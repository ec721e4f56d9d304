// Package bucket keeps objects under one prefix of an S3 bucket. It takes its
// credentials, region and endpoint from the usual AWS variables and files.
//
// Each call is tried a few times, and ends with its context or once it is slower
// than any working store. Whether to try again later is the caller's decision.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
)

var (
	// ErrNotFound means that the bucket answered, and has no such object.
	ErrNotFound = errors.New("no such object")
	// ErrExists means that PutIfAbsent found an object of that name.
	ErrExists = errors.New("the object exists")
)

const (
	answerTimeout = 10 * time.Second
	callTimeout   = 45 * time.Second
	slowestRate   = 512 << 10 // bytes a second
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client       *s3.Client
	name, prefix string
}

// Object is one entry of a listing. Its name is without the prefix.
type Object struct {
	Name     string
	Size     int64
	Modified time.Time
}

// Open prepares a client for s3://BUCKET/PREFIX. It sends no request.
func Open(ctx context.Context, address string) (*Bucket, error) {
	u, err := url.Parse(strings.TrimSpace(address))
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.Port() != "" || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return nil, errors.New("the address must be s3://BUCKET/PREFIX; a server goes in AWS_ENDPOINT_URL, and keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithDefaultRegion("us-east-1"),
		config.WithLogger(logging.Nop{}),
		// Many S3-compatible servers reject the trailing checksums that the client adds by default.
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired),
		config.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.MaxIdleConnsPerHost, t.ResponseHeaderTimeout = t.MaxIdleConns, answerTimeout
		})),
		config.WithRetryer(func() aws.Retryer {
			return retry.NewStandard(func(o *retry.StandardOptions) { o.MaxBackoff, o.RateLimiter = time.Second, ratelimit.None })
		}),
	)
	if err != nil {
		return nil, fmt.Errorf("reading the AWS settings: %w", err)
	}
	// A server of one's own seldom has a DNS name for each bucket.
	client := s3.NewFromConfig(settings, func(o *s3.Options) { o.UsePathStyle = o.BaseEndpoint != nil })
	return &Bucket{client: client, name: u.Host, prefix: strings.TrimLeft(strings.TrimRight(u.Path, "/")+"/", "/")}, nil
}

// String is the address, spelled one way.
func (b *Bucket) String() string { return "s3://" + b.name + "/" + b.prefix }

func withDeadline(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, callTimeout+time.Duration(size/slowestRate)*time.Second)
}

func (b *Bucket) failure(action, name string, err error) error {
	if err == nil {
		return nil
	}
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		err = ErrNotFound
	} else if answer, ok := errors.AsType[*awshttp.ResponseError](err); ok && answer.HTTPStatusCode() == http.StatusPreconditionFailed {
		err = ErrExists
	}
	return fmt.Errorf("%s %s%s: %w", action, b, name, err)
}

// Put writes an object, of at most 5 GB. Readers see all of it or none.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, nil)
}

// PutIfAbsent is Put, unless the object exists. A retry may meet its own first
// try, so ErrExists does not say who wrote it.
func (b *Bucket) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, aws.String("*"))
}

func (b *Bucket) put(ctx context.Context, name string, data []byte, ifNoneMatch *string) error {
	ctx, cancel := withDeadline(ctx, int64(len(data)))
	defer cancel()
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: aws.String(b.prefix + name), Body: bytes.NewReader(data), IfNoneMatch: ifNoneMatch})
	return b.failure("writing", name, err)
}

// Get reads length bytes from an offset, or fewer where the object ends first.
func (b *Bucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := withDeadline(ctx, length)
	defer cancel()
	answer, err := b.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &b.name, Key: aws.String(b.prefix + name), Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if err != nil {
		return nil, b.failure("reading", name, err)
	}
	defer answer.Body.Close()
	size := aws.ToInt64(answer.ContentLength)
	if size <= 0 || size > length || !strings.HasPrefix(aws.ToString(answer.ContentRange), fmt.Sprintf("bytes %d-", offset)) {
		return nil, b.failure("reading", name, errors.New("the server sent another range than was asked for"))
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(answer.Body, data); err != nil {
		return nil, b.failure("reading", name, err)
	}
	return data, nil
}

// Delete removes an object. One that is already gone is no error.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := withDeadline(ctx, 0)
	defer cancel()
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: aws.String(b.prefix + name)})
	if err = b.failure("deleting", name, err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// List yields the objects whose names begin with start, in order, page after page. An error ends it.
func (b *Bucket) List(ctx context.Context, start string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: aws.String(b.prefix + start)})
		for pages.HasMorePages() {
			pageCtx, cancel := withDeadline(ctx, 0)
			page, err := pages.NextPage(pageCtx)
			cancel()
			if err != nil {
				yield(Object{}, b.failure("listing", start, err))
				return
			}
			for _, o := range page.Contents {
				if !yield(Object{Name: strings.TrimPrefix(aws.ToString(o.Key), b.prefix), Size: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified)}, nil) {
					return
				}
			}
		}
	}
}
