package bucket

import (
	"context"
	"errors"
	"iter"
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

// Purge removes what a bucket with versioning has kept of the deleted objects among some names.
// Without an error, nothing is left of those that retired has picked from their names.
// An empty object counts as deleted too, and stays, while the versions under it go. So do the old ones of a name that begins with a dot.
//
// A listing alone proves nothing: SeaweedFS shows a version that is being written as an old one.
func (b *Bucket) Purge(ctx context.Context, among Names, retired func(names []string) ([]string, error)) error {
	if b.neverVersioned(ctx) {
		return nil
	}
	start := among.Folder
	listed, err := inRanges(ctx, func(ctx context.Context, after string) iter.Seq2[version, error] {
		return b.listVersions(ctx, start, after)
	}, func(v version) string { return v.name }, among.Splits, among.End)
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
		case !unwanted && (v.latest || !strings.HasPrefix(v.name, start+".")):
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

func (b *Bucket) listVersions(ctx context.Context, folder, after string) iter.Seq2[version, error] {
	return func(yield func(version, error) bool) {
		request := &s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: aws.String(b.prefix + folder), KeyMarker: b.keyAfter(after)}
		for more := true; more; {
			pageCtx, cancel := withDeadline(ctx, 0)
			page, err := b.client.ListObjectVersions(pageCtx, request)
			cancel()
			var listed []version
			if err == nil {
				listed, err = b.versionsIn(page)
			}
			if err != nil {
				yield(version{}, err)
				return
			}
			for _, v := range listed {
				if !yield(v, nil) {
					return
				}
			}
			more, request.KeyMarker, request.VersionIdMarker = aws.ToBool(page.IsTruncated), page.NextKeyMarker, page.NextVersionIdMarker
		}
	}
}

// versionsIn returns those of a page in the order of their names.
func (b *Bucket) versionsIn(page *s3.ListObjectVersionsOutput) (listed []version, _ error) {
	if aws.ToBool(page.IsTruncated) && page.NextKeyMarker == nil {
		return nil, errOtherVersions
	}
	for _, m := range page.DeleteMarkers {
		if m.Key != nil {
			listed = append(listed, version{strings.TrimPrefix(*m.Key, b.prefix), m.VersionId, aws.ToBool(m.IsLatest), true, false})
		}
	}
	for _, v := range page.Versions {
		switch {
		case v.Key == nil:
		case v.VersionId == nil && !aws.ToBool(v.IsLatest):
			return nil, errOtherVersions
		default:
			listed = append(listed, version{strings.TrimPrefix(*v.Key, b.prefix), v.VersionId, aws.ToBool(v.IsLatest), false, v.Size != nil && *v.Size == 0})
		}
	}
	slices.SortStableFunc(listed, func(a, b version) int { return strings.Compare(a.name, b.name) })
	return listed, nil
}
