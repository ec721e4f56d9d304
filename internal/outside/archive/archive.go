// Package archive keeps a cluster's segments in an S3 bucket:
//
//	PREFIX/driftwood.json            whose prefix it is
//	PREFIX/CLUSTER/LAST-ID.segment   in the order of their seqs
package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const (
	markerName    = "driftwood.json"
	maxMarker     = 4096
	formatVersion = 2
	nameFormat    = "%016x/%020d-%020d.segment"
	checkStep     = 8 << 20
)

// Bucket is what a *bucket.Bucket does.
type Bucket interface {
	fmt.Stringer
	Put(ctx context.Context, name string, data []byte) error
	PutIfAbsent(ctx context.Context, name string, data []byte) error
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	Delete(ctx context.Context, name string) error
	List(ctx context.Context, start string) iter.Seq2[bucket.Object, error]
}

// Archive is safe for concurrent use.
type Archive struct {
	Bucket  Bucket
	Cluster func() uint64
}

type marker struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// ID tells this prefix from any other that the same cluster has been given. A copy of the objects keeps it.
	ID uint64 `json:"id,string"`
}

// Claim returns the archive's id. It marks a new prefix as this cluster's, and refuses another's.
func (a *Archive) Claim(ctx context.Context) (uint64, error) {
	ours := marker{Format: formatVersion, Cluster: fmt.Sprintf("%016x", a.Cluster()), ID: rand.Uint64() | 1}
	text, err := a.Bucket.Get(ctx, markerName, 0, maxMarker)
	if errors.Is(err, bucket.ErrNotFound) {
		text, _ = json.Marshal(ours) // it has no field that can fail
		if err := a.Bucket.PutIfAbsent(ctx, markerName, text); err != nil && !errors.Is(err, bucket.ErrExists) {
			return 0, err
		}
		text, err = a.Bucket.Get(ctx, markerName, 0, maxMarker)
	}
	if err != nil {
		return 0, err
	}
	var found marker
	switch err := json.Unmarshal(text, &found); {
	case err != nil || found.ID == 0:
		return 0, fmt.Errorf("%s%s was not written by driftwood: choose another prefix", a.Bucket, markerName)
	case found.Format > formatVersion:
		return 0, fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", a.Bucket, found.Format, formatVersion)
	case found.Cluster != ours.Cluster:
		return 0, fmt.Errorf("%s belongs to cluster %.16q, and this is %q: choose another prefix", a.Bucket, found.Cluster, ours.Cluster)
	}
	return found.ID, nil
}

func (a *Archive) name(s *model.Segment) string {
	return fmt.Sprintf(nameFormat, a.Cluster(), cmp.Or(s.FileLast, s.Last), s.ID)
}

// Read returns a range of a segment.
func (a *Archive) Read(ctx context.Context, s *model.Segment, offset, length uint32) ([]byte, error) {
	data, err := a.Bucket.Get(ctx, a.name(s), int64(offset), int64(length))
	if err == nil && len(data) != int(length) {
		return nil, fmt.Errorf("%s%s is shorter than it was written", a.Bucket, a.name(s))
	}
	return data, err
}

// Upload returns once the bucket has given the same bytes back.
func (a *Archive) Upload(ctx context.Context, s *model.Segment, file []byte) error {
	if err := a.Bucket.Put(ctx, a.name(s), file); err != nil {
		return err
	}
	offset := uint32(0)
	for want := range slices.Chunk(file, checkStep) {
		got, err := a.Read(ctx, s, offset, uint32(len(want)))
		if err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("%s%s came back with other bytes than were written", a.Bucket, a.name(s))
		}
		offset += uint32(len(want))
	}
	return nil
}

// Delete removes a segment's object, if it has one.
func (a *Archive) Delete(ctx context.Context, s *model.Segment) error {
	return a.Bucket.Delete(ctx, a.name(s))
}

// List yields the ID, Last and Size of this cluster's objects, by Last. An error ends it.
func (a *Archive) List(ctx context.Context) iter.Seq2[model.Segment, error] {
	return func(yield func(model.Segment, error) bool) {
		for object, err := range a.Bucket.List(ctx, fmt.Sprintf("%016x/", a.Cluster())) {
			s := model.Segment{Contents: model.Contents{Size: uint32(object.Size)}}
			_, _ = fmt.Sscanf(object.Name, nameFormat, new(uint64), &s.Last, &s.ID) // a name that is not ours is not made again
			if (err != nil || a.name(&s) == object.Name) && !yield(s, err) {
				return
			}
		}
	}
}
