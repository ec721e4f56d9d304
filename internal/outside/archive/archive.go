// Package archive keeps a cluster's segments in an S3 bucket:
//
//	PREFIX/driftwood.json            whose prefix it is
//	PREFIX/driftwood.lease           which history of that cluster runs
//	PREFIX/CLUSTER/.level            how far its uploads have come
//	PREFIX/CLUSTER/LAST-ID.segment   in the order of their seqs; an empty one is a plug
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const nameFormat = "%016x/%020d-%020d.segment"

// Bucket is what a *bucket.Bucket does.
type Bucket interface {
	fmt.Stringer
	Put(ctx context.Context, name string, data []byte) error
	Create(ctx context.Context, name string, data []byte) (atOnce bool, err error)
	Unanswered() bool
	RefusesDamage(ctx context.Context, name string) bool
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	Delete(ctx context.Context, name string) error
	Purge(ctx context.Context, start, end string, retired func(names []string) ([]string, error)) error
	List(ctx context.Context, start string) iter.Seq2[bucket.Object, error]
}

// Archive is safe for concurrent use.
type Archive struct {
	Bucket  Bucket
	Cluster func() uint64
	State   State
	Lease   *Lease // on a store

	access        atomic.Pointer[model.ArchiveAccess]
	refusesDamage atomic.Bool
	conditional   atomic.Bool // the server refuses to create an object that it has
}

func (a *Archive) name(s *model.Segment) string {
	return fmt.Sprintf(nameFormat, a.Cluster(), cmp.Or(s.FileLast, s.Last), s.ID)
}

// Read returns a range of a segment. It gives bucket.ErrNotFound only if the segment is Absent.
func (a *Archive) Read(ctx context.Context, s *model.Segment, offset, length uint32) ([]byte, error) {
	data, err := a.Bucket.Get(ctx, a.name(s), int64(offset), int64(length))
	switch {
	case err == nil && len(data) != int(length), errors.Is(err, bucket.ErrShort):
		return nil, a.short(ctx, s, int64(offset)+int64(length))
	case !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrDenied): // as Amazon answers keys that may not list
		return data, err
	}
	doubt := a.Absent(ctx, s)
	if errors.Is(doubt, bucket.ErrDenied) {
		doubt = a.State.Absent(ctx, s)
	}
	if doubt != nil {
		return nil, fmt.Errorf("%s, but it may be there: %s", err.Error(), doubt.Error())
	}
	return nil, fmt.Errorf("%s%s: %w", a.Bucket, a.name(s), bucket.ErrNotFound)
}

// short follows an answer that ended early. That may be a gateway's page, so a listing has the last word, for keys that may list.
func (a *Archive) short(ctx context.Context, s *model.Segment, end int64) error {
	for object, err := range a.Bucket.List(ctx, a.name(s)) {
		if errors.Is(err, bucket.ErrDenied) || err == nil && object.Size < end {
			return fmt.Errorf("%s%s: %w", a.Bucket, a.name(s), bucket.ErrShort)
		}
	}
	return fmt.Errorf("%s%s: the answer ended early", a.Bucket, a.name(s))
}

// Absent returns nil if the bucket does not list a segment, and then still shows the marker. One answer
// proves nothing, since a server that has lost its own database can deny every object.
func (a *Archive) Absent(ctx context.Context, s *model.Segment) error {
	for _, err := range a.Bucket.List(ctx, a.name(s)) {
		return cmp.Or(err, errors.New("the bucket lists it"))
	}
	return a.Answers(ctx)
}

// Answers returns nil if the bucket gives the cluster's marker now, and is the place that the other nodes look at and that uploads went to.
func (a *Archive) Answers(ctx context.Context) error {
	if a.State.Split() {
		return errors.New("the nodes may have different copies of the prefix")
	}
	if _, err := a.readMarker(ctx); err != nil {
		return err
	}
	return a.upToDate(ctx)
}

func (a *Archive) folder() string { return fmt.Sprintf("%016x/", a.Cluster()) }

// Unanswered reports whether an upload that was given up on may still arrive. The archive may be nil.
func (a *Archive) Unanswered() bool { return a != nil && a.Bucket.Unanswered() }

// ErrNotAlone means that another history may need the segment.
var ErrNotAlone = errors.New("another relay may use the archive")

// Delete removes a segment's object, if it has one, or gives ErrNotAlone.
func (a *Archive) Delete(ctx context.Context, s *model.Segment) error {
	if !a.Lease.allows() {
		return ErrNotAlone
	}
	return a.Bucket.Delete(ctx, a.name(s))
}

// Purge removes what a bucket with versioning keeps of the deleted segments up to a seq, if unused picks them.
func (a *Archive) Purge(ctx context.Context, through model.Seq, unused func([]model.Segment) ([]model.Segment, error)) error {
	end := fmt.Sprintf(nameFormat, a.Cluster(), uint64(through)+1, 0)
	if through == math.MaxInt64 {
		end = a.folder() + "~" // which takes in the last level
	}
	return a.Bucket.Purge(ctx, a.folder(), end, func(names []string) (retired []string, err error) {
		var deleted []model.Segment
		for _, name := range names {
			if s, ours := a.parse(name); ours {
				deleted = append(deleted, s)
			}
		}
		deleted, err = unused(deleted)
		for _, s := range deleted {
			retired = append(retired, a.name(&s))
		}
		return retired, err
	})
}

func (a *Archive) parse(name string) (s model.Segment, ours bool) {
	_, _ = fmt.Sscanf(name, nameFormat, new(uint64), &s.Last, &s.ID) // a name that is not ours is not made again
	return s, a.name(&s) == name
}

// Object is a segment's file, of which only the ID, Last and Size are known.
type Object struct {
	model.Segment
	Modified time.Time
}

// List yields this cluster's objects, by Last. An error ends it.
func (a *Archive) List(ctx context.Context) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for object, err := range a.Bucket.List(ctx, a.folder()) {
			s, ours := a.parse(object.Name)
			s.Size = uint32(object.Size)
			if (err != nil || ours) && !yield(Object{s, object.Modified}, err) {
				return
			}
		}
	}
}
