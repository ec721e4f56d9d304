package bucket

import (
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
)

// Parallel is how many requests at once hide the round trips to a bucket.
const Parallel = 16

// Probe names the object with which a server is tried out. It sorts before letters and digits.
const Probe = ".probe"

// errOtherVersions is how Google's server with versioning shows.
var errOtherVersions = errors.New("the server does not list versions as S3 does")

type version struct{ key, id *string }

// Purge removes what a bucket with versioning has kept of the deleted and replaced objects
// whose names begin with start and sort before end. Without an error, nothing of them is left.
func (b *Bucket) Purge(ctx context.Context, start, end string) error {
	if b.neverVersioned(ctx) {
		return nil
	}
	old, markers, err := b.listVersions(ctx, start, end)
	// Keys that may not ask can still see whether a delete only hides.
	if answered(err, "AccessDenied") && b.Put(ctx, start+Probe, []byte(Probe)) == nil {
		if hidden, failure := b.delete(ctx, start+Probe, nil); failure == nil && !hidden {
			return nil
		}
	}
	if err != nil && !answered(err, "NotImplemented") {
		return b.failure("listing the versions of", start, err)
	}
	// The markers go last, since an old version is current again without its marker.
	for _, versions := range [][]version{old, markers} {
		deletes, ctx := errgroup.WithContext(ctx)
		deletes.SetLimit(Parallel)
		for _, v := range versions {
			deletes.Go(func() error {
				_, err := b.delete(ctx, strings.TrimPrefix(*v.key, b.prefix), v.id)
				return err
			})
		}
		if err := deletes.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bucket) neverVersioned(ctx context.Context) bool {
	ctx, cancel := withDeadline(ctx, 0)
	defer cancel()
	setting, err := b.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name})
	return err == nil && setting.Status == ""
}

func (b *Bucket) listVersions(ctx context.Context, start, end string) (old, markers []version, err error) {
	wanted := func(key *string) bool { return key != nil && *key < b.prefix+end }
	deleted := map[string]bool{}
	request := &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: aws.String(b.prefix + start)}
	for {
		pageCtx, cancel := withDeadline(ctx, 0)
		page, err := b.client.ListObjectVersions(pageCtx, request)
		cancel()
		if err != nil {
			return nil, nil, err
		}
		for _, m := range page.DeleteMarkers {
			if wanted(m.Key) {
				markers, deleted[*m.Key] = append(markers, version{m.Key, m.VersionId}), deleted[*m.Key] || aws.ToBool(m.IsLatest)
			}
		}
		for _, v := range page.Versions {
			switch { // SeaweedFS calls an object from before versioning the latest, even under a marker
			case !wanted(v.Key) || (aws.ToBool(v.IsLatest) && !deleted[*v.Key]):
			case v.VersionId == nil:
				return nil, nil, errOtherVersions
			default:
				old = append(old, version{v.Key, v.VersionId})
			}
		}
		more := aws.ToBool(page.IsTruncated)
		if more && page.NextKeyMarker == nil {
			return nil, nil, errOtherVersions
		}
		if !more || !wanted(page.NextKeyMarker) {
			return old, markers, nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}
