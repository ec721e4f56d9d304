package bucket

import (
	"context"
	"errors"
	"maps"
	"slices"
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

type version struct {
	name                  string
	id                    *string
	latest, marker, empty bool
}

// Purge removes what a bucket with versioning has kept of the deleted objects whose names begin with start
// and sort before end. Without an error, nothing is left of those that retired has picked from their names.
// An empty object counts as deleted too, and stays, while the versions under it go. So do the old ones of a name that begins with a dot or an underscore.
//
// A listing alone proves nothing: SeaweedFS shows a version that is being written as an old one.
func (b *Bucket) Purge(ctx context.Context, start, end string, retired func(names []string) ([]string, error)) error {
	if b.neverVersioned(ctx) {
		return nil
	}
	listed, err := b.listVersions(ctx, start, end)
	// Keys that may not ask can still see whether a delete only hides.
	if answered(err, "AccessDenied") && b.Put(ctx, start+Probe, []byte(Probe)) == nil {
		if hidden, failure := b.delete(ctx, start+Probe, nil); failure == nil && !hidden {
			return nil
		}
	}
	if err != nil && !answered(err, "NotImplemented") {
		return b.failure("listing the versions of", start, err)
	}
	hidden := map[string]bool{} // by a marker, and not only by an empty object
	for _, v := range listed {
		if v.latest && (v.marker || v.empty) {
			hidden[v.name] = hidden[v.name] || v.marker
		}
	}
	names, err := retired(slices.Sorted(maps.Keys(hidden)))
	if err != nil {
		return err
	}
	slices.Sort(names)
	var old, markers []version
	for _, v := range listed {
		// Even a latest version goes: SeaweedFS calls one from before versioning so, under a marker too.
		switch _, unwanted := slices.BinarySearch(names, v.name); {
		case !unwanted && (v.latest || !strings.HasPrefix(v.name, start+".") && !strings.HasPrefix(v.name, start+"_")):
		case v.empty && !hidden[v.name]:
		case v.marker:
			markers = append(markers, v)
		default:
			old = append(old, v)
		}
	}
	// The markers go last, since an old version is current again without its marker.
	for _, versions := range [][]version{old, markers} {
		deletes, ctx := errgroup.WithContext(ctx)
		deletes.SetLimit(Parallel)
		for _, v := range versions {
			deletes.Go(func() error {
				_, err := b.delete(ctx, v.name, v.id)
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

func (b *Bucket) listVersions(ctx context.Context, start, end string) (listed []version, err error) {
	wanted := func(key *string) bool { return key != nil && *key < b.prefix+end }
	request := &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: aws.String(b.prefix + start)}
	for {
		pageCtx, cancel := withDeadline(ctx, 0)
		page, err := b.client.ListObjectVersions(pageCtx, request)
		cancel()
		if err != nil {
			return nil, err
		}
		for _, m := range page.DeleteMarkers {
			if wanted(m.Key) {
				listed = append(listed, version{strings.TrimPrefix(*m.Key, b.prefix), m.VersionId, aws.ToBool(m.IsLatest), true, false})
			}
		}
		for _, v := range page.Versions {
			switch {
			case !wanted(v.Key):
			case v.VersionId == nil && !aws.ToBool(v.IsLatest):
				return nil, errOtherVersions
			default:
				listed = append(listed, version{strings.TrimPrefix(*v.Key, b.prefix), v.VersionId, aws.ToBool(v.IsLatest), false, v.Size != nil && *v.Size == 0})
			}
		}
		more := aws.ToBool(page.IsTruncated)
		if more && page.NextKeyMarker == nil {
			return nil, errOtherVersions
		}
		if !more || !wanted(page.NextKeyMarker) {
			return listed, nil
		}
		request.KeyMarker, request.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
}
