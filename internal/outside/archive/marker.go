package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	markerName    = "driftwood.json"
	maxMarker     = 4096
	formatVersion = 2

	watchInterval = 5 * time.Second
	retryInterval = 500 * time.Millisecond
	leaderPoll    = 20 * time.Millisecond
	watchTimeout  = 10 * time.Second
	// sharedOutage is longer than the other nodes take to notice an outage that they share.
	sharedOutage = watchInterval + watchTimeout + time.Second
)

type marker struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// ID tells this prefix from any other that the same cluster has been given. A copy of the objects keeps it.
	ID uint64 `json:"id,string"`
}

// Access is the outcome of the last look at the prefix. The archive may be nil.
func (a *Archive) Access() model.ArchiveAccess {
	if a == nil {
		return model.ArchiveAccess{}
	}
	if access := a.access.Load(); access != nil {
		return *access
	}
	return model.ArchiveAccess{Problem: a.Bucket.String() + " has not answered yet", Lasting: true, Pending: true}
}

// State is what the cluster's state says of its archive.
type State interface {
	// InUse is the archive's id once it has the only copy of a segment, and else 0. Without a leader it is not known.
	InUse() (id uint64, known bool)
	// Witnesses are some of those segments.
	Witnesses(context.Context) ([]model.Segment, error)
	// Absent returns nil if the leader counts a segment as missing from the archive for good.
	Absent(context.Context, *model.Segment) error
}

// Watch keeps Access current until ctx ends. A node that writes also claims a new prefix, and mends the marker.
func (a *Archive) Watch(ctx context.Context, writes bool) {
	var worked time.Time
	var inUse uint64
	for _, known := a.State.InUse(); writes && !known; _, known = a.State.InUse() { // until then another prefix would pass
		if !wait.Sleep(ctx, leaderPoll) {
			return
		}
	}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = retryInterval {
		before := inUse
		if inUse, _ = a.State.InUse(); a.Access().ID != 0 && inUse == before && time.Since(worked) < watchInterval {
			continue
		}
		found, err := a.look(ctx, writes)
		if err == nil {
			worked = time.Now()
		} else {
			found = model.ArchiveAccess{Problem: err.Error(), Lasting: time.Since(worked) > sharedOutage}
		}
		a.access.Store(&found)
	}
}

func (a *Archive) look(ctx context.Context, writes bool) (found model.ArchiveAccess, err error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	found.ID, err = a.Identify(ctx, writes)
	return found, err
}

// Identify returns the archive's id, and refuses another cluster's prefix. With writes it keeps the marker right.
//
// Once a segment is archived the id is the state's, and the prefix that holds the segments has it, whatever
// its marker says. Before that a store draws one. Not all servers can write conditionally, so two may both do
// so. Each reads the marker again afterwards, and the leader waits until all name the same id.
func (a *Archive) Identify(ctx context.Context, writes bool) (uint64, error) {
	id, err := a.readID(ctx)
	missing := errors.Is(err, bucket.ErrNotFound)
	switch inUse, known := a.State.InUse(); {
	case err != nil && !missing, id != 0 && id == inUse:
	case inUse != 0:
		return a.recognize(ctx, id, inUse, writes)
	case missing && known && writes:
		return a.claim(ctx)
	}
	return id, err
}

// recognize identifies a prefix by its segments, given what its marker says, or 0 if it has none.
func (a *Archive) recognize(ctx context.Context, marked, inUse uint64, writes bool) (uint64, error) {
	witnesses, err := a.State.Witnesses(ctx)
	if err == nil && len(witnesses) == 0 {
		err = errors.New("the archived segments have just expired")
	}
	for i := 0; i < len(witnesses) && err == nil; i++ {
		_, err = a.get(ctx, a.name(&witnesses[i]), 1)
	}
	switch absent := errors.Is(err, bucket.ErrNotFound); {
	case absent && marked != 0:
		return marked, nil
	case absent:
		return 0, fmt.Errorf("%s has neither %s nor the cluster's segments: correct --archive or, if they are lost for good, write that file with %s", a.Bucket, markerName, a.marker(inUse))
	case err != nil:
		return 0, fmt.Errorf("%s%s is not the cluster's marker, and its segments cannot be looked for: %w", a.Bucket, markerName, err)
	case writes:
		_ = a.Bucket.Put(ctx, markerName, a.marker(inUse)) // the next look tries again
	}
	return inUse, nil
}

func (a *Archive) claim(ctx context.Context) (uint64, error) {
	// Some servers deny an object that they have, and this one may be another cluster's.
	if has, err := a.Bucket.Has(ctx, markerName); err != nil {
		return 0, err
	} else if has {
		return a.readID(ctx)
	}
	if err := a.Bucket.Put(ctx, markerName, a.marker(rand.Uint64()|1)); err != nil {
		return 0, err
	}
	return a.readID(ctx)
}

func (a *Archive) clusterName() string { return fmt.Sprintf("%016x", a.Cluster()) }

func (a *Archive) marker(id uint64) []byte {
	text, _ := json.Marshal(marker{Format: formatVersion, Cluster: a.clusterName(), ID: id}) // it has no field that can fail
	return text
}

func (a *Archive) readID(ctx context.Context) (uint64, error) {
	found, err := a.readMarker(ctx)
	return found.ID, err
}

func (a *Archive) readMarker(ctx context.Context) (found marker, err error) {
	text, err := a.get(ctx, markerName, maxMarker)
	if err != nil {
		return marker{}, err
	}
	switch err := json.Unmarshal(text, &found); {
	case err != nil || found.ID == 0:
		return marker{}, fmt.Errorf("%s%s was not written by driftwood: choose another prefix", a.Bucket, markerName)
	case found.Format > formatVersion:
		return marker{}, fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", a.Bucket, found.Format, formatVersion)
	case found.Cluster != a.clusterName():
		return marker{}, fmt.Errorf("%s belongs to cluster %.16q, and this is %q: choose another prefix", a.Bucket, found.Cluster, a.clusterName())
	}
	return found, nil
}
