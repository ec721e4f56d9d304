// Package archive keeps a cluster's segments in an S3 bucket:
//
//	PREFIX/driftwood.json                    whose prefix it is
//	PREFIX/driftwood.lease                   the newest history of that cluster
//	PREFIX/CLUSTER/.lifetime                 for how long any history keeps an event, at most
//	PREFIX/CLUSTER/.ruled-BRANCH             the stamp of a branch's last ruling
//	PREFIX/CLUSTER/.stamp-NODE               by which other nodes see that they look at the same place as a store
//	PREFIX/CLUSTER/_backups/TIME.partN       a backup that the relay has saved, which is whole once TIME.json is there
//	PREFIX/CLUSTER/_rulings/BRANCH-...       some takedowns, bans, redactions and decisions on hosts: see RulingsObject
//	PREFIX/CLUSTER/LAST-ID-HISTORY.segment   in the order of their seqs; an empty one is a plug
//	PREFIX/CLUSTER/LAST-ID-HISTORY.records   a file of kept records, behind all of those
//
// A segment from before Version6 has no history in its name.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

// Bucket is what a *bucket.Bucket does.
type Bucket interface {
	fmt.Stringer
	Put(ctx context.Context, name string, data []byte) error
	Create(ctx context.Context, name string, data []byte) (atOnce bool, err error)
	Unanswered() uint64
	Detours() uint64
	RefusesDamage(ctx context.Context, name string) bool
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	Has(ctx context.Context, name string) (bool, error)
	Delete(ctx context.Context, name string) error
	Purge(ctx context.Context, among bucket.Names, retired func(names []string) ([]string, error)) error
	List(ctx context.Context, names bucket.Names) ([]bucket.Object, error)
}

// Archive is safe for concurrent use.
type Archive struct {
	Bucket  Bucket
	Cluster func() uint64
	State   State
	Lease   *Lease // on a store
	Reads   int    // that replays may have under way
	// Unreadable tells the leader of a segment that fails while the bucket works. It may be nil.
	Unreadable func(context.Context, *model.Segment)

	access        atomic.Pointer[model.ArchiveAccess]
	lastSuspicion atomic.Pointer[time.Time]
	refusesDamage atomic.Bool
	conditional   atomic.Pointer[bool] // whether the server refuses to create an object that it has, once that is known
	stamped       atomic.Bool          // this process has written a stamp
}

func (a *Archive) folder() string { return fmt.Sprintf("%016x/", a.Cluster()) }

func (a *Archive) name(s *model.Segment) string {
	name := fmt.Sprintf("%s%020d-%020d", a.folder(), cmp.Or(s.FileLast, s.Last), s.ID)
	if s.History != 0 {
		name += fmt.Sprintf("-%016x", s.History)
	}
	if model.IsKeptObject(s.Last) {
		return name + ".records"
	}
	return name + ".segment"
}

// ErrUnconfirmed means that the bucket does not give a segment, which may be there all the same, or yet to be copied there.
var ErrUnconfirmed = errors.New("it does not count as lost")

// Read returns a range of a segment. It gives bucket.ErrNotFound only if the leader counts the segment as absent too, and the
// bucket still shows the marker. One answer proves nothing: it may be a gateway's, or that of a server which has lost its database.
func (a *Archive) Read(ctx context.Context, s *model.Segment, offset, length uint32) ([]byte, error) {
	data, err := a.readRange(ctx, s, offset, length)
	if err != nil && a.isGivenUp(ctx, s, offset, length) {
		return nil, fmt.Errorf("%s, and was given up: %w", err.Error(), bucket.ErrNotFound)
	}
	if !isAbsence(err) && !errors.Is(err, bucket.ErrDenied) { // as some servers answer for a missing object
		return data, err
	}
	outage := a.State.Absent(ctx, s)
	if outage == nil {
		outage = a.Answers(ctx)
	}
	if outage != nil {
		return nil, fmt.Errorf("%s, but %w: %s", err.Error(), ErrUnconfirmed, outage.Error())
	}
	return nil, fmt.Errorf("%s%s: %w", a.Bucket, a.name(s), bucket.ErrNotFound)
}

// isGivenUp takes a range that could not be read, as from a server that finds its own data damaged. If it fails again while the bucket
// gives the marker, the leader is told. That may be a part of the server which will return, so only an operator can give the range up.
func (a *Archive) isGivenUp(ctx context.Context, s *model.Segment, offset, length uint32) bool {
	failsAlone := func() bool {
		if ctx.Err() != nil || a.Answers(ctx) != nil {
			return false
		}
		_, err := a.readRange(ctx, s, offset, length)
		return err != nil && !isAbsence(err) && a.Answers(ctx) == nil
	}
	switch last := a.lastSuspicion.Load(); {
	case !s.Archived || a.Unreadable == nil:
	case s.SkipsLost:
		return failsAlone()
	case last != nil && time.Since(*last) < suspicionPause:
	case a.lastSuspicion.CompareAndSwap(last, new(time.Now())) && failsAlone():
		a.Unreadable(ctx, s)
	}
	return false
}

// suspicionPause bounds the requests that are added to a bucket which fails.
const suspicionPause = time.Second

func isAbsence(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrShort)
}

func (a *Archive) readRange(ctx context.Context, s *model.Segment, offset, length uint32) ([]byte, error) {
	data, err := a.Bucket.Get(ctx, a.name(s), int64(offset), int64(length))
	if err == nil && len(data) != int(length) {
		return nil, fmt.Errorf("%s%s: %w", a.Bucket, a.name(s), bucket.ErrShort)
	}
	return data, err
}

// get reads the start of an object. It gives bucket.ErrNotFound for a missing one, also from a server that only refuses it.
func (a *Archive) get(ctx context.Context, name string, limit int64) ([]byte, error) {
	data, err := a.Bucket.Get(ctx, name, 0, limit)
	if errors.Is(err, bucket.ErrDenied) {
		if has, unlisted := a.Bucket.Has(ctx, name); !has && unlisted == nil {
			return nil, fmt.Errorf("reading %s%s: %w", a.Bucket, name, bucket.ErrNotFound)
		}
	}
	return data, err
}

// Answers returns nil if the bucket gives the cluster's marker now.
func (a *Archive) Answers(ctx context.Context) error {
	_, err := a.readMarker(ctx)
	return err
}

// ErrNotListed means that a listing of the prefix proves nothing.
var ErrNotListed = errors.New("the bucket does not list objects that it gives: if the prefix of --archive has // or a part that is . or .., write it without")

// Lists returns nil if a listing shows the marker, which the bucket has just given.
func (a *Archive) Lists(ctx context.Context) error {
	has, err := a.Bucket.Has(ctx, markerName)
	if err == nil && !has {
		return ErrNotListed
	}
	return err
}

// ErrNotAlone means that another history may need the segment.
var ErrNotAlone = errors.New("another relay may use the archive")

// Delete removes a segment's object, if it has one, or gives ErrNotAlone.
func (a *Archive) Delete(ctx context.Context, s *model.Segment) error {
	if !a.Lease.Allows() {
		return ErrNotAlone
	}
	return a.Bucket.Delete(ctx, a.name(s))
}

// names are those of the objects up to a seq.
func (a *Archive) names(through model.Seq, splits []model.Seq) bucket.Names {
	after := func(last model.Seq) string { return fmt.Sprintf("%s%020d", a.folder(), uint64(last)+1) }
	names := bucket.Names{Folder: a.folder()}
	if through < math.MaxInt64 { // else it takes in the names that begin with an underscore
		names.End = after(through)
	}
	for _, last := range splits {
		names.Splits = append(names.Splits, after(last))
	}
	return names
}

// Purge removes what a bucket with versioning keeps of the deleted segments up to a seq, if unused picks them.
// Without an end it also removes what is kept of the merged objects of rulings, and of old backups.
func (a *Archive) Purge(ctx context.Context, through model.Seq, splits []model.Seq, unused func([]model.Segment) ([]model.Segment, error)) error {
	return a.Bucket.Purge(ctx, a.names(through, splits), func(names []string) (retired []string, err error) {
		var deleted []model.Segment
		for _, name := range names {
			if s, ours := a.parse(name); ours {
				deleted = append(deleted, s)
			} else if strings.HasPrefix(name, a.rulingsFolder()) || strings.HasPrefix(name, a.backupsFolder()) {
				retired = append(retired, name)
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
	_, file, _ := strings.Cut(name, "/")
	file, _, _ = strings.Cut(file, ".")
	last, file, _ := strings.Cut(file, "-")
	id, history, _ := strings.Cut(file, "-")
	number := func(text string, base int) uint64 {
		n, _ := strconv.ParseUint(text, base, 64) // a name that is not ours is not made again
		return n
	}
	s = model.Segment{Last: model.Seq(number(last, 10)), ID: model.ExtentID(number(id, 10)), History: number(cmp.Or(history, "0"), 16)}
	return s, a.name(&s) == name
}

// List returns this cluster's objects up to a seq, of which only the ID, History, Last and Size are known. The splits are as in bucket.Names.
func (a *Archive) List(ctx context.Context, through model.Seq, splits []model.Seq) ([]model.Segment, error) {
	objects, err := a.Bucket.List(ctx, a.names(through, splits))
	listed := make([]model.Segment, 0, len(objects))
	for _, object := range objects {
		if s, ours := a.parse(object.Name); ours {
			s.Size = uint32(object.Size)
			listed = append(listed, s)
		}
	}
	return listed, err
}
