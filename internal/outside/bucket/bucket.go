// Package bucket keeps objects under one prefix of an S3 bucket. It takes its
// credentials, region and endpoint from the usual AWS variables and files.
//
// Each call is tried a few times, and ends with its context or once it is slower
// than any working store. Whether to try again later is the caller's decision.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/work"
)

var (
	// ErrNotFound means that the bucket answered, and has no such object.
	ErrNotFound = errors.New("no such object")
	// ErrDenied means that the keys may not do this.
	ErrDenied = errors.New(`the server answers "AccessDenied"`)
	// ErrShort means that an object ends before the range that was asked for.
	ErrShort = errors.New("the object is shorter than it was written")
	// ErrExists means that Create has left an object as it was.
	ErrExists = errors.New("the object exists")
)

const (
	answerTimeout = 10 * time.Second
	callTimeout   = 45 * time.Second
	slowestRate   = 512 << 10 // bytes a second
	hashStep      = 512 << 10
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client       *s3.Client
	name, prefix string
	tries        *tries
	direct       *direct
}

// Object is one entry of a listing. Its name is without the prefix.
type Object struct {
	Name string
	Size int64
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
			t.MaxIdleConns, t.MaxIdleConnsPerHost = files.MostBucket, files.MostBucket
			t.ResponseHeaderTimeout, t.DisableCompression = answerTimeout, true
		})),
		config.WithRetryer(func() aws.Retryer {
			return retry.NewStandard(func(o *retry.StandardOptions) { o.MaxBackoff, o.RateLimiter = time.Second, ratelimit.None })
		}),
	)
	if err != nil {
		return nil, fmt.Errorf("reading the AWS settings: %w", err)
	}
	// A server of one's own seldom has a DNS name for each bucket.
	writes := &tries{HTTPClient: settings.HTTPClient}
	client := s3.NewFromConfig(settings, func(o *s3.Options) {
		o.HTTPClient = writes
		o.UsePathStyle, o.APIOptions = o.BaseEndpoint != nil, append(o.APIOptions, omitExtras)
	})
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	reads := &direct{client: settings.HTTPClient, credentials: settings.Credentials, region: settings.Region, signer: signer}
	return &Bucket{client: client, tries: writes, direct: reads, name: u.Host, prefix: strings.TrimLeft(strings.TrimRight(u.Path, "/")+"/", "/")}, nil
}

// omitExtras leaves out what no server needs and Google's refuses: a signed Accept-Encoding, and the parameter x-id.
func omitExtras(stack *middleware.Stack) error {
	omit := func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		if request, ok := in.Request.(*smithyhttp.Request); ok {
			query := request.URL.Query()
			query.Del("x-id")
			request.URL.RawQuery = query.Encode()
			request.Header.Del("Accept-Encoding")
		}
		return next.HandleFinalize(ctx, in)
	}
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("OmitExtras", omit), "Signing", middleware.Before)
}

// String is the address, spelled one way.
func (b *Bucket) String() string { return "s3://" + b.name + "/" + b.prefix }

func withDeadline(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, callTimeout+time.Duration(size/slowestRate)*time.Second)
}

// answered reports whether the server refused with one of these codes.
func answered(err error, codes ...string) bool {
	refusal, ok := errors.AsType[smithy.APIError](err)
	return ok && slices.Contains(codes, refusal.ErrorCode())
}

func (b *Bucket) failure(action, name string, err error) error {
	if err == nil {
		return nil
	}
	if answered(err, "NoSuchKey") {
		err = ErrNotFound
	} else if answered(err, "AccessDenied") {
		err = ErrDenied
	} else if answered(err, "InvalidRange") {
		err = ErrShort
	} else if answered(err, "PreconditionFailed") {
		err = ErrExists
	} else if refusal, ok := errors.AsType[smithy.APIError](err); ok { // its text may name accounts and keys, and health is public
		err = fmt.Errorf("the server answers %.60q", refusal.ErrorCode())
	}
	return fmt.Errorf("%s %s%s: %w", action, b, name, err)
}

// Put writes an object, of at most 5 GB, with its checksum. Readers see all of it or none.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.put(ctx, name, data, checksum(data), nil)
	return b.failure("writing", name, err)
}

// Create is Put for a name that no object has. Some servers refuse the condition, and some ignore it.
// Unless it has succeeded at once, a try may still be on its way.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) (atOnce bool, err error) {
	answer, err := b.put(ctx, name, data, checksum(data), aws.String("*"))
	if err != nil {
		return false, b.failure("writing", name, err)
	}
	tries, _ := retry.GetAttemptResults(answer.ResultMetadata)
	return len(tries.Results) == 1, nil
}

// checksum is the only one that all servers take.
func checksum(data []byte) []byte {
	sum := md5.New()
	for part := range slices.Chunk(data, hashStep) {
		work.Do(work.Upkeep, func() { sum.Write(part) })
	}
	return sum.Sum(nil)
}

// RefusesDamage writes an object with a wrong checksum, and reports whether the server refused it for that.
func (b *Bucket) RefusesDamage(ctx context.Context, name string) bool {
	_, err := b.put(ctx, name, []byte("damaged"), checksum([]byte("sent")), nil)
	return answered(err, "BadDigest", "InvalidDigest")
}

func (b *Bucket) put(ctx context.Context, name string, data, sum []byte, ifNoneMatch *string) (*s3.PutObjectOutput, error) {
	ctx, cancel := withDeadline(ctx, int64(len(data)))
	defer cancel()
	return b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: aws.String(b.prefix + name), Body: bytes.NewReader(data), ContentMD5: aws.String(base64.StdEncoding.EncodeToString(sum)),
		IfNoneMatch: ifNoneMatch,
	})
}

// Get reads length bytes from an offset, or fewer where the object ends first.
func (b *Bucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := access.ChargeBucket(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := withDeadline(ctx, length)
	defer cancel()
	key, tries := b.prefix+name, retry.DefaultMaxAttempts
	if data, err := b.direct.get(ctx, key, offset, length); err == nil {
		return data, nil
	} else if !errors.Is(err, errNoRoot) {
		tries--
	}
	if ctx.Err() == nil {
		b.direct.detoured.Add(1)
	}
	answer, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key, Range: aws.String(rangeOf(offset, length))},
		func(o *s3.Options) { o.RetryMaxAttempts = tries })
	if err != nil {
		return nil, b.failure("reading", name, err)
	}
	defer answer.Body.Close()
	data, err := readRange(answer.Body, aws.ToInt64(answer.ContentLength), aws.ToString(answer.ContentRange), offset, length)
	if raw, ok := awsmiddleware.GetRawResponse(answer.ResultMetadata).(*smithyhttp.Response); ok && err == nil && raw.Request != nil {
		b.direct.learn(raw.Request, key)
	}
	return data, b.failure("reading", name, err)
}

func rangeOf(offset, length int64) string { return fmt.Sprintf("bytes=%d-%d", offset, offset+length-1) }

func readRange(body io.Reader, size int64, sent string, offset, length int64) ([]byte, error) {
	sent = cmp.Or(sent, "bytes 0-") // an answer without a range is the whole object
	if size <= 0 || size > length || !strings.HasPrefix(sent, fmt.Sprintf("bytes %d-", offset)) {
		return nil, errors.New("the server sent another range than was asked for")
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, err
	}
	return data, nil
}

// Delete removes an object, though a bucket with versioning only hides it until Purge. One that is already gone is no error.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	_, err := b.delete(ctx, name, nil)
	return err
}

func (b *Bucket) delete(ctx context.Context, name string, version *string) (hidden bool, err error) {
	ctx, cancel := withDeadline(ctx, 0)
	defer cancel()
	answer, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: aws.String(b.prefix + name), VersionId: version})
	if answered(err, "NoSuchKey", "NoSuchVersion") {
		return false, nil
	}
	return err == nil && aws.ToBool(answer.DeleteMarker), b.failure("deleting", name, err)
}

// Names are those that a listing takes.
type Names struct {
	// Folder is "" or ends in a slash, since some servers list nothing else.
	Folder string
	// End sorts after them all, unless it is "".
	End string
	// Splits only make a listing quicker. They rise, and have at best just under a page of 1,000 between them.
	Splits []string
}

// List returns the objects in the order of their names.
func (b *Bucket) List(ctx context.Context, names Names) ([]Object, error) {
	return inRanges(ctx, func(ctx context.Context, after string) iter.Seq2[Object, error] {
		return b.list(ctx, names.Folder, nil, b.keyAfter(after))
	}, func(o Object) string { return o.Name }, names.Splits, names.End)
}

func (b *Bucket) keyAfter(name string) *string {
	if name == "" {
		return nil
	}
	return aws.String(b.prefix + name)
}

// Has asks a listing whether there is an object. Some servers deny one that they have, and some refuse to say that one is missing.
func (b *Bucket) Has(ctx context.Context, name string) (bool, error) {
	folder, _ := path.Split(name)
	for object, err := range b.list(ctx, folder, aws.String("/"), nil) {
		if err != nil || object.Name == name {
			return err == nil, err
		}
	}
	return false, nil
}

// What a listing leaves out counts as lost or erased, so one that is cut short must not pass for whole.
var errCutShort = errors.New("the server cuts its listing short, and gives no way to go on")

func (b *Bucket) list(ctx context.Context, folder string, delimiter, after *string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		request := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: aws.String(b.prefix + folder), Delimiter: delimiter, StartAfter: after}
		for more := true; more; {
			pageCtx, cancel := withDeadline(ctx, 0)
			page, err := b.client.ListObjectsV2(pageCtx, request)
			cancel()
			if err == nil {
				more, err = turnPage(request, page)
			}
			if err != nil {
				yield(Object{}, b.failure("listing", folder, err))
				return
			}
			for _, o := range page.Contents {
				if !yield(Object{Name: strings.TrimPrefix(aws.ToString(o.Key), b.prefix), Size: aws.ToInt64(o.Size)}, nil) {
					return
				}
			}
		}
	}
}

// turnPage makes a request ask for what follows a page, and reports whether anything does.
func turnPage(request *s3.ListObjectsV2Input, page *s3.ListObjectsV2Output) (more bool, _ error) {
	if !aws.ToBool(page.IsTruncated) {
		return false, nil
	}
	if token := aws.ToString(page.NextContinuationToken); token != "" && token != aws.ToString(request.ContinuationToken) {
		request.ContinuationToken = &token
		return true, nil
	}
	if len(page.Contents) == 0 || aws.ToString(page.Contents[0].Key) <= aws.ToString(request.StartAfter) {
		return false, errCutShort
	}
	request.ContinuationToken, request.StartAfter = nil, page.Contents[len(page.Contents)-1].Key
	return true, nil
}
